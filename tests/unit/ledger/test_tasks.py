"""The rules that create, separate and finish tasks."""

import zlib

import pytest
from msgspec.structs import replace

from fedvault.errors import IntegrityError, InvalidInputError, RefusedError, UnavailableError
from fedvault.formats import governance as formats
from fedvault.formats.config import KeyId, TaskParticipant, WrappedSecret
from fedvault.formats.definitions import TaskDefinition
from fedvault.formats.encoding import decode, encode
from fedvault.formats.key_records import SecretShare
from fedvault.formats.model_requests import GetModelTable
from fedvault.formats.round_ids import TaskRound
from fedvault.formats.round_records import EvidenceRecord
from fedvault.formats.spec import TensorSpec
from fedvault.ledger.budgets import GOVERNANCE_BYTES
from fedvault.ledger.chain import Ledger
from fedvault.ledger.proofs import verify_state
from fedvault.ledger.proposals.task_changes import MAX_TASK_COUNT
from fedvault.ledger.transition import find_finished_task
from tests.support.consortium import create_digest
from tests.support.governance import TASK_SPEC, build_task_creation, create_auditor
from tests.support.ledger_scenario import Scenario
from tests.unit.ledger.support import get_outcome
from tests.unit.ledger.task_scenario import PARTICIPANTS, TASK, TaskScenario

MEMBER = PARTICIPANTS[0]


@pytest.fixture
def scenario():
    return TaskScenario()


def test_selection_changes_no_digest_and_survives_a_restart(scenario):
    head, selected = scenario.ledger.head, scenario.task_head
    assert (selected.state.compute_digest(), selected.config.digest) == (
        head.header.state_digest,
        head.config.digest,
    )
    assert selected.for_task("default") == head.for_task("default")
    assert (
        list(selected.config.trainers) == PARTICIPANTS
        and selected.config.identities == head.config.identities
    )
    assert Ledger(scenario.consortium.genesis, scenario.ledger.store).head.for_task(TASK) == selected
    with pytest.raises(IntegrityError):
        verify_state(head.header, selected.state)


@pytest.mark.parametrize("round_id", [["default", 1], ["", 1], ["a/b", 1], ["a\n", 1], ["a" * 65, 1]])
def test_round_id_has_one_encoding_and_a_safe_name(round_id):
    with pytest.raises(InvalidInputError):
        decode(encode([round_id]), GetModelTable)


def test_signed_records_do_not_move_between_tasks(scenario):
    consortium, ledger, round_id = scenario.consortium, scenario.ledger, TaskRound(TASK, 1)
    foreign = consortium.create_update(ledger.head, MEMBER)
    own = consortium.create_update(
        scenario.task_head, MEMBER, fingerprint=foreign.signed.statement.fingerprint
    )
    assert get_outcome(ledger, own) == "valid"
    assert (
        get_outcome(ledger, replace(own, signed=replace(own.signed, signature=foreign.signed.signature)))
        == "unauthorized"
    )
    blob = replace(own.signed.statement.blob, header=replace(own.signed.statement.blob.header, round_id=1))
    receipts = consortium.create_receipts(ledger.head, blob, own.signed.holders)
    assert get_outcome(ledger, replace(own, receipts=receipts)) == "unavailable"
    assert (
        get_outcome(ledger, replace(consortium.create_close(ledger.head), round_id=round_id)) == "integrity"
    )
    assert (
        get_outcome(
            ledger,
            EvidenceRecord(foreign.signed, consortium.create_update(scenario.task_head, MEMBER).signed),
        )
        == "invalid_input"
    )
    assert get_outcome(ledger, consortium.create_update(scenario.task_head, "member-00")) == "unauthorized"


def test_member_has_one_update_in_each_task(scenario):
    consortium = scenario.consortium
    scenario.commit(*(consortium.create_update(head, MEMBER) for head in scenario.ledger.head.list_tasks()))
    for head in scenario.ledger.head.list_tasks():
        assert get_outcome(scenario.ledger, consortium.create_update(head, MEMBER, variant=1)) == "conflict"


def test_revoked_fingerprint_is_refused_in_another_task_with_the_same_parent(scenario):
    consortium, ledger = scenario.consortium, scenario.ledger
    scenario.commit_changes(
        build_task_creation(ledger.head, "copy", model_fingerprint=create_digest("model", 0))
    )
    consortium.rotate_due_keys(ledger, "copy")
    manifest = consortium.create_manifest(ledger.head.for_task("copy"))
    manifest = replace(manifest, model=replace(manifest.model, fingerprint=create_digest("model", 0)))
    scenario.commit(consortium.create_model(ledger.head.for_task("copy"), manifest))
    update = consortium.create_update(ledger.head, MEMBER)
    scenario.commit(update, consortium.create_revocation(ledger.head, update))
    repeated = consortium.create_update(
        ledger.head.for_task("copy"), MEMBER, fingerprint=update.signed.statement.fingerprint
    )
    scenario.assert_refused(repeated, match="was revoked")


def test_models_of_two_tasks_share_a_block_that_takes_no_other_record(scenario):
    consortium, ledger = scenario.consortium, scenario.ledger
    scenario.close_task_round()
    scenario.commit(consortium.create_close(ledger.head))
    scenario.commit(*map(consortium.create_decision, ledger.head.list_tasks()))
    models = [consortium.create_model(head) for head in ledger.head.list_tasks()]
    candidates = [models[0], scenario.create_tick(), models[1]]
    assert ledger.build_block(ledger.head, 0, 99, candidates).block.records == tuple(models)
    scenario.commit(*models)
    assert [item.number for item in scenario.state.current_rounds.values()] == [2, 2]


def test_paused_task_takes_no_update_or_close(scenario):
    records = (
        scenario.consortium.create_update(scenario.task_head, MEMBER),
        scenario.consortium.create_close(scenario.task_head),
    )
    scenario.commit_changes(formats.SetTaskState(TASK, "paused"))
    for record in records:
        scenario.assert_refused(record, UnavailableError, "paused")
    scenario.run_round()
    scenario.commit_changes(formats.SetTaskState(TASK, "running"))
    scenario.commit(records[0], scenario.consortium.create_close(scenario.task_head))


def test_decided_round_of_a_finished_task_gets_its_model(scenario):
    consortium = scenario.consortium
    scenario.close_task_round()
    scenario.commit(consortium.create_decision(scenario.task_head))
    scenario.commit_changes(formats.SetTaskState(TASK, "finished"))
    scenario.commit(consortium.create_model(scenario.task_head))
    assert scenario.state.task_names == scenario.config.task_names == ["default"]
    assert find_finished_task(scenario.ledger.tables, TASK).state.round.parent.round_number == 1


def test_decided_round_of_a_finished_task_keeps_its_aggregators(scenario):
    scenario.commit_changes(formats.SetParameters(aggregator_threshold=3))
    proposal = scenario.create_proposal(
        formats.ReplaceAggregators(None), formats.AggregatorTolerance(TASK, 1)
    )
    scenario.commit(proposal)
    scenario.approve(proposal, *range(1, 6))
    scenario.consortium.rotate_due_keys(scenario.ledger, TASK)
    scenario.close_task_round()
    scenario.commit(scenario.consortium.create_decision(scenario.task_head))
    changes = formats.SetParticipants(TASK, (), tuple(PARTICIPANTS)), formats.SetTaskState(TASK, "finished")
    scenario.assert_refused(scenario.create_proposal(*changes), match="too few aggregators")
    rollback = formats.RollBack(0, create_digest("model", TaskRound(TASK, 0)), TASK)
    scenario.commit(proposal := scenario.create_proposal(*changes, rollback))
    scenario.approve(proposal, *range(1, 6))
    assert scenario.state.task_names == ["default"]


def test_finished_task_takes_only_revocations_and_evidence(scenario):
    consortium, head = scenario.consortium, scenario.task_head
    first, second = (consortium.create_update(head, MEMBER, variant) for variant in range(2))
    scenario.commit(first)
    scenario.commit_changes(formats.SetTaskState(TASK, "finished"))
    for record in (consortium.create_update(head, PARTICIPANTS[1]), consortium.create_close(head)):
        assert get_outcome(scenario.ledger, record) == "task_finished"
    scenario.commit(consortium.create_revocation(head, first), EvidenceRecord(first.signed, second.signed))
    for change in (
        formats.SetTaskState(TASK, "running"),
        build_task_creation(scenario.ledger.head, TASK.upper()),
    ):
        scenario.assert_refused(scenario.create_proposal(change), (RefusedError, InvalidInputError))


def test_finished_default_task_leaves_the_others_and_governance_running(scenario):
    update = scenario.consortium.create_update(scenario.ledger.head, MEMBER)
    scenario.commit_changes(formats.RotateGroupKey("updates"), formats.SetTaskState("default", "finished"))
    assert not scenario.ledger.head.round_config.awaits_keys
    wrapped = WrappedSecret(scenario.config.auditors[0].decryption_key, bytes(80))
    shares = scenario.create_shares(MEMBER, SecretShare(KeyId("default", "models", 0), wrapped))
    assert get_outcome(scenario.ledger, shares) == "valid"
    assert get_outcome(scenario.ledger, update) == "task_finished"
    scenario.commit_changes(formats.SetWeight(MEMBER, 2, TASK))
    scenario.consortium.run_round(scenario.ledger, TASK)
    assert (scenario.state.round.number, scenario.task_head.round_config.weights[MEMBER]) == (2, 2)


def test_100_finished_tasks_leave_the_config_and_the_state_as_they_were():
    scenario = Scenario()
    config = scenario.config.replace_tasks(past_participants=tuple(scenario.config.trainers))
    state = replace(scenario.state, config_digest=config.digest)
    for batch in range(10):
        names = [f"task-{batch}-{index}" for index in range(10)]
        scenario.commit_changes(*(build_task_creation(scenario.ledger.head, name) for name in names))
        for name in names:
            scenario.consortium.run_round(scenario.ledger, name)
        scenario.commit_changes(*(formats.SetTaskState(name, "finished") for name in names))
    assert (scenario.config, replace(scenario.state, record_count=state.record_count)) == (config, state)


def test_specs_of_one_proposal_share_their_size_limit(scenario):
    spec = replace(TASK_SPEC, adapter_config=" " * 600_000)
    changes = [build_task_creation(scenario.ledger.head, name, spec=spec) for name in ("first", "second")]
    assert get_outcome(scenario.ledger, scenario.create_proposal(changes[0])) == "valid"
    scenario.assert_refused(scenario.create_proposal(*changes), InvalidInputError)


def test_task_count_is_limited(scenario):
    changes = [
        build_task_creation(scenario.ledger.head, f"task-{index}") for index in range(MAX_TASK_COUNT - 1)
    ]
    scenario.commit_changes(*changes[:-1])
    scenario.assert_refused(scenario.create_proposal(changes[-1]), InvalidInputError, "limit of 16 tasks")


@pytest.mark.parametrize(
    "fields",
    [
        {"name": "Default"},
        {"state": "finished"},
        {"definition": None},
        {"participants": None},
        {"participants": (TaskParticipant("auditor-0", 1),) * 3},
        {"participants": (TaskParticipant(MEMBER, 1),) * 3},
        *(
            {"definition": TaskDefinition(data, bytes(32), len(encode(TASK_SPEC)) + size_error)}
            for data, size_error in (
                (b"no stream", 0),
                (zlib.compress(encode(TASK_SPEC)) + b"\0", 0),
                (zlib.compress(bytes(2**24)), 0),
                (zlib.compress(encode(TASK_SPEC)), -1),
                (zlib.compress(encode(TASK_SPEC)), 1),
            )
        ),
        *(
            {"definition": TaskDefinition.from_spec(replace(TASK_SPEC, tensors=tensors), bytes(32))}
            for tensors in ((), TASK_SPEC.tensors * 2, (TensorSpec("a", (2**20, 2**20)),))
        ),
        {
            "definition": TaskDefinition.from_spec(
                replace(TASK_SPEC, adapter_config='{"fedvault_format": {"configs": {"../a.py": {}}}}'),
                bytes(32),
            )
        },
    ],
)
def test_invalid_task_is_refused_at_once(scenario, fields):
    config = build_task_creation(scenario.ledger.head, "new").config
    change = formats.CreateTask(replace(config, task=replace(config.task, **fields)))
    scenario.assert_refused(scenario.create_proposal(change), InvalidInputError)


@pytest.mark.parametrize(
    "change",
    [
        formats.SetParticipants(TASK, (TaskParticipant("member-00", 1),)),
        formats.SetTaskParameters(TASK, formats.SetParameters(update_readers="members")),
        formats.AddAuditor(create_auditor("auditor-1")),
        formats.SetAggregators(("member-06",), ("member-00",)),
    ],
    ids=["participant", "update_readers", "auditor", "aggregator"],
)
def test_new_reader_needs_two_thirds_of_the_participants(scenario, change):
    config = scenario.config
    scenario.commit(proposal := scenario.create_proposal(change))
    scenario.approve(proposal, 1, 2, 3, 4)
    assert scenario.config is config
    scenario.approve(proposal, 5)
    assert scenario.config != config


def test_suspension_rotates_the_keys_and_lowers_min_updates_of_its_tasks_only(scenario):
    others = [f"member-{index:02}" for index in range(3)]
    scenario.commit_changes(
        build_task_creation(scenario.ledger.head, "all"),
        build_task_creation(scenario.ledger.head, "others", others),
    )
    for name in ("all", "others"):
        scenario.consortium.run_round(scenario.ledger, name)
    scenario.commit_changes(formats.SetState("member-06", "suspended"))
    configs = [scenario.config.for_task(name) for name in ("all", TASK, "others")]
    assert [item.rounds.min_updates for item in configs] == [3, 3, 3]
    assert [item.get_group_key("models").needs_rotation for item in configs] == [True, True, False]
    removal = formats.SetParticipants(TASK, removed=(MEMBER,))
    scenario.assert_refused(scenario.create_proposal(removal), InvalidInputError, "in the task 'second'")


def test_rollback_concerns_only_its_task(scenario):
    scenario.consortium.run_round(scenario.ledger, TASK)
    scenario.commit_changes(formats.RollBack(0, create_digest("model", TaskRound(TASK, 0)), TASK))
    assert (scenario.state.round.number, scenario.state.rollbacks) == (1, ())
    assert (scenario.task_head.state.round.number, scenario.task_head.state.round.parent.round_number) == (
        3,
        0,
    )
    scenario.commit_changes(formats.SetTaskState(TASK, "finished"))
    assert [entry.restored_round for entry in scenario.state.list_rollbacks(TASK)] == [0]


def test_ticks_expire_proposals_and_refill_budgets_while_no_other_task_can(scenario):
    scenario.commit(proposal := scenario.create_proposal(formats.SetWeight(MEMBER, 2), round_count=2))
    for _ in range(3):
        scenario.consortium.run_round(scenario.ledger, TASK)
    assert get_outcome(scenario.ledger, scenario.create_approval(proposal, MEMBER)) == "valid"
    assert get_outcome(scenario.ledger, scenario.create_tick(signers=range(4))) == "integrity"
    balance = GOVERNANCE_BYTES.get_balance(scenario.ledger.tables, scenario.state.period, "member-00")
    for _ in range(2):
        scenario.commit(tick := scenario.create_tick())
        assert get_outcome(scenario.ledger, tick) == "replay"
    assert get_outcome(scenario.ledger, scenario.create_approval(proposal, MEMBER)) == "not_found"
    assert GOVERNANCE_BYTES.get_balance(scenario.ledger.tables, scenario.state.period, "member-00") > balance
