"""What the client adds to a proposal, and how it shows one."""

from typing import get_args

import pytest
from msgspec.structs import replace

from fedvault.errors import InvalidInputError
from fedvault.formats import governance as formats
from fedvault.formats.audits import Dispute
from fedvault.formats.blobs import Blob, BlobHeader, Code
from fedvault.formats.config import Endpoint, Inspector, Task, TaskParticipant
from fedvault.formats.definitions import TaskDefinition
from fedvault.governance.drafts import parse_parameters
from fedvault.governance.proposals import add_threshold_changes
from fedvault.ledger.proposals.descriptions import describe_change
from fedvault.ledger.proposals.governance_changes import apply_changes
from tests.support.consortium import create_genesis, create_member
from tests.support.governance import create_auditor

CONFIG = create_genesis(7).config
REMOVAL = formats.SetState("member-06", "removed")


@pytest.mark.parametrize(
    ("threshold", "change", "expected"),
    [
        (5, formats.AddMember(create_member(7)), {"governance_threshold": 6}),
        (7, formats.AddMember(create_member(7)), {}),
        (4, formats.AddMember(create_member(7)), {"governance_threshold": 5}),
        (5, REMOVAL, {"min_updates": 3}),
        (7, REMOVAL, {"governance_threshold": 6, "min_updates": 3}),
        (5, formats.SetAggregators(added=("member-04",)), {"aggregator_threshold": 3}),
        (5, formats.SetWeight("member-04", 2), {}),
    ],
)
def test_default_thresholds_follow_the_counts_and_others_stay_in_range(threshold, change, expected):
    changes = add_threshold_changes(replace(CONFIG, governance_threshold=threshold), [change])
    assert changes == ([formats.SetParameters(**expected), change] if expected else [change])


def test_suspensions_never_let_a_model_have_one_of_several_members_as_its_only_input():
    config = create_genesis(4).config
    for member, state, expected in [
        ("member-03", "suspended", 3),
        ("member-02", "suspended", 2),
        ("member-02", "active", 3),
    ]:
        changes = add_threshold_changes(config, [formats.SetState(member, state)])
        config = apply_changes(config, config, changes)
        assert config.rounds.min_updates == expected


@pytest.mark.parametrize(
    ("old_count", "threshold", "new_count", "expected"),
    [
        (3, 2, None, 3),
        (7, 4, None, 3),
        (7, 5, None, 5),
        (None, 3, 7, 4),
        (None, 3, 3, 2),
        (6, 3, 7, 3),
        (3, 3, 7, 4),
    ],
)
def test_aggregator_threshold_follows_a_switch_between_names_and_members(
    old_count, threshold, new_count, expected
):
    old, new = (
        formats.ReplaceAggregators(count and tuple(CONFIG.trainers)[:count])
        for count in (old_count, new_count)
    )
    config = replace(apply_changes(CONFIG, CONFIG, [old]), aggregator_threshold=threshold)
    assert (
        apply_changes(config, config, add_threshold_changes(config, [new])).aggregator_threshold == expected
    )


def test_new_member_shows_its_link_rate_and_every_aggregator_machine():
    member = create_member(7)
    member = replace(member, link_mbit=200, aggregator=replace(member.aggregator, other_addresses=("a:1",)))
    expected = ["aggregator machine member-07-aggregator-1 at a:1", "link_mbit = 200"]
    assert describe_change(formats.AddMember(member))[-2:] == expected


def test_explicit_parameter_replaces_the_derived_one():
    changes = [REMOVAL, formats.SetParameters(min_updates=5)]
    assert add_threshold_changes(CONFIG, changes) == changes


def test_parameters_are_converted_from_text():
    assignments = [("close_early", "false"), ("grace_seconds", "30"), ("parity_shards", "3")]
    expected = formats.SetParameters(close_early=False, grace_seconds=30.0, code=Code(2, 3))
    assert parse_parameters(CONFIG, assignments) == expected


@pytest.mark.parametrize(
    ("typed", "canonical"),
    [
        (("rounds.deadline_seconds", "10m"), ("deadline_seconds", "600")),
        (("Aggregation.Rule", "Trimmed_Mean"), ("rule", "trimmed_mean")),
        (("aggregation.threshold", "3"), ("aggregator_threshold", "3")),
        (("governance.threshold", "6"), ("governance_threshold", "6")),
        (("storage.parity_shards", " 3"), ("parity_shards", "3")),
        (("node-capacity-bytes", "2TB"), ("node_capacity_bytes", "2000000000000")),
    ],
)
def test_other_spelling_gives_the_same_parameters(typed, canonical):
    assert parse_parameters(CONFIG, [typed]) == parse_parameters(CONFIG, [canonical])


@pytest.mark.parametrize(
    "assignments",
    [
        [("rule", "median")],
        [("deadline_seconds", "nan")],
        [("min_updates", "0")],
        [("min_updates", "null")],
        [("code", "10+4")],
        [("type", "roll_back")],
        [("min_updates", "3"), ("min_updates", "4")],
        [("min_updates", "3"), ("rounds.min_updates", "4")],
    ],
)
def test_invalid_parameter_is_named(assignments):
    with pytest.raises(InvalidInputError, match=assignments[0][0]):
        parse_parameters(CONFIG, assignments)


def test_every_kind_of_change_shows_its_keys_and_fingerprints():
    member, value = create_member(7), bytes(range(32))
    endpoint = replace(member.validator, public_key=value)
    genesis = create_genesis(4)
    config, definition = genesis.config, TaskDefinition.from_spec(genesis.spec, value)
    changes = [
        formats.AddMember(replace(member, validator=endpoint)),
        formats.AddAuditor(replace(create_auditor("other"), decryption_key=value)),
        formats.EditOrganization("north", (formats.SetKey("admin", value),)),
        formats.EditOrganization("north", (formats.AddStorageNode(1, endpoint),)),
        formats.EditOrganization(
            "north", (formats.RegisterAggregator(replace(member.aggregator, decryption_key=value)),)
        ),
        formats.EditOrganization("north", (formats.RegisterValidator(endpoint),)),
        formats.RevokeUpdate(1, "north", value),
        formats.AnnulRevocation(1, "north", value),
        formats.EraseUpdate(Blob(BlobHeader(1, "north", 1, Code(2, 1)), bytes(32)), value),
        formats.RollBack(1, value),
        formats.TagModel("b", "v1", 1, value),
        formats.CreateTask(replace(config.selected_task, task=Task("b", definition=definition))),
    ]
    assert all(value.hex() in "".join(describe_change(change)) for change in changes)
    others = {
        REMOVAL: ["remove member-06"],
        formats.Redundancy(Code(10, 4), 5, 0, 0): [
            "RISK: stored blobs of the code 10+4 keep 9 of their 14 shards on active nodes, "
            "and are unreadable once the other nodes stop"
        ],
        formats.Exposure(("north",), 99): [
            "RISK: members can recover the update of north from a model of min_updates inputs, "
            "of which one update can make up 99%"
        ],
        formats.ApproveAuditors("b", ("audit-co",), ("east", "north")): [
            "let audit-co read every update and model in the task 'b'",
            "it has finished, and its participants are east, north",
        ],
        formats.AggregatorTolerance("b", 0): [
            "RISK: rounds in the task 'b' stop if 1 of their aggregators fail(s)"
        ],
        formats.TaskFinish("b"): [
            "RISK: the task 'b' is finished permanently, because the rollback ends its last round and "
            "plan.last_round is not raised"
        ],
        formats.KeyLoss("audit-co"): [
            "RISK: the decryption key of audit-co is replaced while no other auditor has confirmed that it "
            "reads every round, so earlier rounds depend on the old key or on former aggregators"
        ],
        formats.KeyReplacement("north", 90): [
            "RISK: whoever got the keys of north by the proposal executed at ledger index 90 reads updates "
            "or models, so north must first confirm over another channel that it has every key in "
            "`fedvault keys list`"
        ],
        formats.Restoration("b", 4, 90): [
            "RISK: model 4 in the task 'b' is in force again, although the rollback at ledger index 90 "
            "abandoned it"
        ],
        formats.SetRoles("north", ("storage",), ("trainer",)): [
            "change the roles of north",
            "add storage",
            "remove trainer",
        ],
        formats.ReplaceAggregators(None): [
            "replace the aggregators, which read the updates of plaintext tasks",
            "appoint every present and future trainer that runs servers",
        ],
        formats.SetAggregatorMachines("north", 2, ("a:1",)): [
            "change the aggregator machines of north",
            "keep only the first 2",
            "add a:1",
        ],
        formats.DismissDispute(Dispute("b", "other", 3, 5)): [
            "dismiss a dispute: the auditor other disputes rounds from 3 to 5 in the task 'b'"
        ],
        formats.SetLinkRate("north", 200): ["set the link_mbit of north to 200"],
        formats.SetPlan("b", (("steps", None), ("hyperparameters.a", "1"))): [
            "change the plan in the task 'b'",
            "steps = null",
            'hyperparameters.a = "1"',
        ],
        formats.SetMinWeightShare("default", 0.5): ["set min_weight_share = 0.5"],
        formats.SetWeight("north", 2): ["set the weight of north to 2"],
        formats.SetParameters(close_early=False): ["set close_early = False"],
        formats.SetTaskParameters("b", formats.SetParameters(rule="mean")): [
            "set rule = mean in the task 'b'"
        ],
        formats.SetTaskParameters("b", formats.SetParameters(min_updates=3, member_cap=9)): [
            "set min_updates = 3 in the task 'b'",
            "set member_cap = 9 for the whole consortium",
        ],
        formats.SetTaskParameters("b", formats.SetParameters(code=Code(1, 1))): [
            "set data_shards = 1, parity_shards = 1 for the whole consortium"
        ],
        formats.SetTaskState("b", "paused"): ["pause the task b"],
        formats.SetParticipants("b", (TaskParticipant("north", 2),), ("south",)): [
            "change the participants, which read the models in the task 'b'",
            "add the participant north with weight 2",
            "remove south",
        ],
        formats.AddInspector(Inspector("north", Endpoint("a:1", bytes(32)))): [
            "add the inspector of north, which gets the seeds of every masked update",
            f"inspector key {'00' * 32} at a:1",
        ],
        formats.RemoveInspector("north"): ["remove the inspector north"],
        formats.SetPrivacy("b", "masked", 0.5, "audit-co"): [
            "set privacy = masked, initial_bound = 0.5, replayer = audit-co in the task 'b'",
            "from the next round on, and permanently",
        ],
        formats.Investigate("b", 4, "north", "audit-co", ("east", "north")): [
            "let audit-co unmask and read the update of north in round 4 in the task 'b'",
            "the round's trainers are east, north",
        ],
        formats.InspectorAccess("b", "north"): [
            "RISK: north can read every masked update in the task 'b' that it inspects, because it can also "
            "get the models key"
        ],
        formats.RotateGroupKey("models"): ["rotate the models key"],
        formats.SetAggregators(("north",)): [
            "change the aggregators, which read the updates of plaintext tasks",
            "add north",
        ],
    }
    assert {change: describe_change(change) for change in others} == others
    assert {type(change) for change in (*changes, *others)} == set(get_args(formats.Change))
