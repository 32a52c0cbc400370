"""The ledger's rules for masked rounds. Each commit is also replayed without history."""

import pytest
from msgspec.structs import replace

from fedvault.audit.record_descriptions import describe_record
from fedvault.errors import InvalidInputError
from fedvault.formats.blocks import MAX_BLOCK_BYTES
from fedvault.formats.encoding import encode
from fedvault.formats.governance import RollBack, RotateGroupKey, SetState, SetTaskState
from fedvault.formats.masking import RoundNorms
from fedvault.formats.records import get_record_kind
from fedvault.formats.round_records import MaskedModelRecord, MaskedUpdateRecord, ModelRecord, UpdateRecord
from fedvault.formats.statements import Exclusion, MaskedMethod, MemberSignature
from fedvault.ledger.training.masked_rows import find_masked_round
from fedvault.masking.seeds import hash_seeds
from tests.support.consortium import create_digest, create_seeds
from tests.support.governance import build_task_creation
from tests.support.ledger_scenario import Scenario
from tests.support.masked_scenario import NORM, MaskedScenario
from tests.unit.ledger.support import MEMBER, get_outcome


@pytest.fixture
def scenario():
    return MaskedScenario()


def test_each_round_pins_a_new_context_and_the_parents_norms(scenario):
    assert scenario.state.masked_round.baseline is None
    contexts = {scenario.state.masked_round.context}
    for norm, growth in ((NORM, 4), (2 * NORM, 2), (NORM, 1)):
        scenario.run_masked_round(norm)
        contexts.add(scenario.state.masked_round.context)
        norms = tuple((member, norm) for member in scenario.members)
        assert scenario.state.masked_round.baseline == RoundNorms(norms, growth)
    assert len(contexts) == 4


def test_statement_must_fit_its_round(scenario):
    consortium, head = scenario.consortium, scenario.ledger.head
    statement = scenario.create_update(MEMBER).signed.statement
    header = replace(statement.blob.header, size=replace(consortium.genesis.masked_shape, element_count=8))
    statements = {
        "only masked": replace(statement, protection=bytes(80)),
        "the masked update has": replace(statement, blob=replace(statement.blob, header=header)),
        "key_generation": replace(statement, key_generation=1),
    }
    for message, item in statements.items():
        scenario.assert_refused(consortium.create_update_record(head, item), InvalidInputError, message)
    claims = {
        "context": {"context": bytes(32)},
        "significant bits": {"norm": NORM * (1 + 2**-5)},
        "clip_factor": {"norm": 1.0, "clip_factor": 1.0},
        "seed_hashes": {"seed_hashes": (bytes(32),)},
    }
    for message, fields in claims.items():
        scenario.assert_refused(scenario.create_update(MEMBER, **fields), InvalidInputError, message)


def test_masked_update_is_under_the_models_key(scenario):
    scenario.commit_changes(RotateGroupKey("models"))
    scenario.run_masked_round()
    scenario.consortium.rotate_due_keys(scenario.ledger)
    update = scenario.create_update(MEMBER)
    assert update.signed.statement.key_generation == 1
    assert scenario.ledger.head.round_config.get_group_key("updates").generation == 0
    scenario.commit(update)


def test_update_needs_a_majority_of_the_rounds_inspectors(scenario):
    update = scenario.create_update(MEMBER)

    def approve(*names):
        statement = update.signed.statement
        approvals = scenario.consortium.sign_as_inspectors(scenario.ledger.head, statement, names)
        return replace(update, approvals=approvals)

    refused = [
        UpdateRecord(update.signed, update.receipts),
        approve(),
        approve("inspector-0"),
        approve("inspector-0", "inspector-0"),
        approve("inspector-1", "inspector-0"),
        approve("inspector-0", "inspector-3"),
        replace(
            update,
            approvals=(update.approvals[0], MemberSignature("inspector-1", update.approvals[0].signature)),
        ),
    ]
    assert {get_outcome(scenario.ledger, record) for record in refused} == {"unauthorized"}
    scenario.commit(approve("inspector-1", "inspector-2"))


def test_inspectors_approve_one_seed_list(scenario):
    """The sender gives each inspector another list, so that no majority holds the certified one."""
    seeds = create_seeds(scenario.ledger.head, MEMBER)
    first, second = (scenario.create_update(MEMBER, seeds=item) for item in (seeds, seeds[::-1]))
    assert first.signed.statement.fingerprint == second.signed.statement.fingerprint
    for record in (first, second):
        scenario.assert_refused(replace(record, approvals=(first.approvals[0], second.approvals[1])))
    scenario.commit(first)
    assert get_outcome(scenario.ledger, second) == "duplicate"


def test_approval_does_not_transfer_to_another_payload_or_member(scenario):
    update = scenario.create_update(MEMBER)
    statement = update.signed.statement
    other_blob = scenario.create_update("member-01").signed.statement.blob
    for fields in ({"fingerprint": create_digest("other")}, {"blob": other_blob}):
        other = scenario.consortium.create_update_record(scenario.ledger.head, replace(statement, **fields))
        scenario.ledger.check_record(other)
        scenario.assert_refused(replace(other, approvals=update.approvals), match="INSPECTION")


def test_second_masked_payload_of_one_adapter_is_a_conflict(scenario):
    fields = {"adapter_fingerprint": create_digest("adapter")}
    scenario.commit(scenario.create_update(MEMBER, **fields))
    assert get_outcome(scenario.ledger, scenario.create_update(MEMBER, 1, **fields)) == "conflict"


def test_plaintext_round_takes_no_masked_record(scenario):
    plain = Scenario(inspector_count=3)
    consortium, ledger = plain.consortium, plain.ledger
    update = consortium.create_update(ledger.head, MEMBER)
    statement = update.signed.statement
    approvals = consortium.sign_as_inspectors(ledger.head, statement)
    masked = replace(statement, protection=scenario.create_update(MEMBER).signed.statement.protection)
    plain.assert_refused(MaskedUpdateRecord(update.signed, update.receipts, approvals), InvalidInputError)
    plain.assert_refused(consortium.create_update_record(ledger.head, masked), InvalidInputError)
    plain.commit(*(consortium.create_update(ledger.head, member) for member in plain.config.trainers))
    plain.commit(consortium.create_close(ledger.head))
    manifest = consortium.create_manifest(ledger.head)
    changes = [{"method": MaskedMethod(manifest.rule, RoundNorms((), 1.0))}]
    changes += (
        {"inputs": manifest.inputs[1:], "excluded": (Exclusion(MEMBER, reason),)}
        for reason in ("projection_mismatch", "seed_mismatch", "over_bound")
    )
    for fields in changes:
        decision = consortium.create_decision(ledger.head, replace(manifest, **fields))
        plain.assert_refused(decision, InvalidInputError, "plaintext round")
    plain.commit(consortium.create_decision(ledger.head))
    model = consortium.create_model(ledger.head)
    plain.assert_refused(MaskedModelRecord(model.attested, model.receipts, b""), InvalidInputError, "seeds")
    plain.assert_refused(consortium.create_failure(ledger.head), InvalidInputError, "not masked")


def test_decision_must_follow_from_the_statements(scenario):
    consortium, members = scenario.consortium, scenario.members
    scenario.commit(scenario.create_update(members[0], norm=2.0**-10))
    scenario.commit(scenario.create_update(members[1], seeds=bytes(32 * len(members))))
    scenario.commit(scenario.create_update(members[2], norm=2.0**-5))
    head = scenario.close_round(2.0**-10, members[3:])
    manifest = consortium.create_manifest(head)
    assert manifest.excluded == (Exclusion(members[1], "seed_mismatch"), Exclusion(members[2], "over_bound"))
    inputs, norms = manifest.inputs, manifest.norms
    changes = [
        {"method": manifest.rule},
        {"method": MaskedMethod(manifest.rule, replace(norms, growth=1.0))},
        {"method": MaskedMethod(manifest.rule, replace(norms, norms=norms.norms[1:]))},
        {"inputs": (replace(inputs[0], clip_factor=0.5), *inputs[1:])},
        {
            "excluded": manifest.excluded[:1],
            "inputs": (inputs[0], scenario.build_input(members[2]), *inputs[1:]),
        },
        *(
            {"inputs": inputs[1:], "excluded": (Exclusion(members[0], reason), *manifest.excluded)}
            for reason in ("over_bound", "seed_mismatch", "non_finite", "projection_mismatch")
        ),
    ]
    for fields in changes:
        decision = consortium.create_decision(head, replace(manifest, **fields))
        assert get_outcome(scenario.ledger, decision) == "invalid_input", fields
    measured = consortium.create_manifest(head, {members[0]: "projection_mismatch"})
    scenario.commit(consortium.create_decision(head, measured))
    assert [name for name, _ in scenario.state.masked_round.decided_norms.norms] == members[2:]


def test_false_norms_round_no_input_to_zero():
    """13 of 40 senders declare the largest norm, and the first committee tries to list it for the others."""
    scenario = MaskedScenario(40)
    consortium, liars, others = scenario.consortium, scenario.members[:13], scenario.members[13:]
    for _ in range(3):
        scenario.commit(*(scenario.create_update(member, norm=2.0**64) for member in liars))
        head = scenario.close_round(NORM, others)
        manifest = consortium.create_manifest(head)
        inflated = replace(manifest.norms, norms=tuple((member, 2.0**64) for member in scenario.members))
        forged = replace(manifest, method=MaskedMethod(manifest.rule, inflated))
        scenario.assert_refused(consortium.create_decision(head, forged), InvalidInputError)
        scenario.commit(consortium.create_model(head))
        parameters = consortium.get_mask_parameters(scenario.ledger.head)
        # Weights span 40:1, a bound is at most 8 median norms, and the heaviest one has 2**24 steps.
        for member in others:
            factor = parameters.select_clip_factor(member, NORM)
            assert factor == 1 and NORM * parameters.compute_multiplier(member, factor) >= 2**24 / 40 / 8


def test_model_needs_exactly_the_released_seeds(scenario):
    head = scenario.close_round(NORM, scenario.members[1:])
    scenario.commit(scenario.consortium.create_decision(head))
    model = scenario.consortium.create_model(head)
    assert len(model.seeds) == 6 * 2 * 32
    scenario.assert_refused(ModelRecord(model.attested, model.receipts), InvalidInputError, "seeds")
    for seeds in (b"", model.seeds[:-32], model.seeds + bytes(32), model.seeds[32:] + model.seeds[:32]):
        scenario.assert_refused(replace(model, seeds=seeds), InvalidInputError, "released seeds")
    scenario.commit(model)


def test_round_without_a_model_publishes_no_seed_and_its_norms_become_the_baseline(scenario):
    """An exclusion would otherwise repeat in every round."""
    scenario.run_masked_round(2.0**-12)
    parent_norms = scenario.state.masked_round.baseline
    scenario.commit(scenario.create_update(MEMBER, norm=2.0**-10))
    head = scenario.close_round(2.0**-14, scenario.members[1:5])
    record = scenario.consortium.create_model(head)
    assert record.attested.manifest.model is None
    scenario.commit(scenario.consortium.create_decision(head))
    scenario.assert_refused(MaskedModelRecord(record.attested, (), bytes(32)), InvalidInputError, "seeds")
    scenario.commit(record)
    masked_round = scenario.state.masked_round
    assert (masked_round.parent_norms, masked_round.baseline) == (
        parent_norms,
        record.attested.manifest.norms,
    )


def test_failure_needs_the_first_committee_and_the_decision(scenario):
    consortium, parent = scenario.consortium, scenario.state.round.parent
    assert get_outcome(scenario.ledger, consortium.create_failure(scenario.ledger.head)) == "round_not_open"
    early = consortium.create_failure(head := scenario.close_round())
    assert get_outcome(scenario.ledger, early) == "round_not_open"
    scenario.commit(consortium.create_decision(head))
    failure = consortium.create_failure(scenario.ledger.head)
    for record in (
        early,
        replace(failure, reason="missing_seed"),
        replace(failure, signatures=failure.signatures[1:]),
    ):
        scenario.assert_refused(record, match="ROUND_FAILURE")
    scenario.commit(failure)
    assert (scenario.state.round.number, scenario.state.round.parent) == (2, parent)
    assert get_outcome(scenario.ledger, failure) == "duplicate"
    assert get_outcome(scenario.ledger, consortium.create_model(head)) == "round_closed"


def test_rollback_takes_the_restored_models_norms_as_the_baseline(scenario):
    scenario.run_masked_round(NORM)
    model, norms = scenario.state.round.parent, scenario.state.masked_round.baseline
    scenario.run_masked_round(NORM / 4)
    for forged in (None, scenario.state.masked_round.baseline):
        with pytest.raises(InvalidInputError, match="norms"):
            scenario.commit_changes(RollBack(1, model.fingerprint, norms=forged))
    scenario.commit_changes(RollBack(1, model.fingerprint, norms=norms))
    assert scenario.state.masked_round.baseline == norms
    scenario.commit_changes(RollBack(0, create_digest("model", 0)))
    assert scenario.state.masked_round.baseline is None


def test_decision_with_fewer_than_min_updates_norms_is_no_baseline(scenario):
    members = scenario.members[: scenario.ledger.head.config.rounds.min_updates - 1]
    scenario.run_masked_round(members=members)
    assert (scenario.state.round.number, scenario.state.masked_round.baseline) == (2, None)


def test_new_group_keys_keep_the_context():
    scenario = MaskedScenario(10, min_updates=7)
    before = scenario.state
    scenario.commit_changes(SetState("member-09", "suspended"))
    scenario.consortium.rotate_due_keys(scenario.ledger)
    assert scenario.state.round.config_digest != before.round.config_digest
    assert scenario.state.masked_round == before.masked_round
    scenario.run_masked_round(members=scenario.members[:9])
    assert scenario.state.round.parent.round_number == 1


def test_task_is_masked_from_round_1_until_it_finishes(scenario):
    scenario.commit_changes(build_task_creation(scenario.ledger.head, "another"))
    assert scenario.state.for_task("another").masked_round is None
    for _ in range(2):
        scenario.consortium.run_round(scenario.ledger, "another")
    rounds = [(item.task, item.round_number) for item in scenario.state.masked_rounds]
    assert rounds == [("another", 2), ("default", 1)]
    scenario.commit_changes(SetTaskState("another", "finished"), SetTaskState("default", "finished"))
    assert scenario.state.masked_rounds == ()


def test_query_ignores_later_records(scenario):
    """Validators at different heights must give one answer."""
    states = [scenario.state]
    scenario.commit(scenario.consortium.create_decision(scenario.close_round()))
    states.append(scenario.state)
    scenario.commit(scenario.consortium.create_model(scenario.ledger.head))
    assert states[1].masked_round.decided_norms
    for state in states:
        answers = [
            find_masked_round(scenario.ledger.tables, number, state.record_count) for number in range(3)
        ]
        assert answers == [None, state.masked_round, None]


def test_records_of_100_trainers_fit_a_block_with_the_most_seeds():
    """Each input disagrees with 49 of the other 99, which is the most that is no `seed_mismatch`."""
    scenario = MaskedScenario(100)
    head, updates = scenario.ledger.head, []
    for index, member in enumerate(scenario.members):
        seeds = create_seeds(head, member)
        is_wrong = [(peer - index) % 100 in (*range(1, 25), 50) for peer in range(100)]
        parts = (
            create_digest(member, peer) if is_wrong[peer] else seeds[32 * peer :][:32] for peer in range(100)
        )
        updates.append(scenario.create_update(member, seeds=b"".join(parts)))
    assert updates[0].signed.statement.masking.seed_hashes != (hash_seeds(create_seeds(head, MEMBER)),)
    scenario.commit(*updates, scenario.consortium.create_close(head))
    model = scenario.consortium.create_model(scenario.ledger.head)
    assert len(model.seeds) == 100 * 50 * 32
    assert len(encode(replace(model, seeds=bytes(100 * 100 * 32)))) < MAX_BLOCK_BYTES / 2
    scenario.commit(model)
    assert scenario.state.round.parent.round_number == 1


def test_log_describes_masked_records_under_the_kinds_that_they_extend(scenario):
    update, consortium = scenario.create_update(MEMBER), scenario.consortium
    scenario.commit(consortium.create_decision(scenario.close_round()))
    records = (
        update,
        consortium.create_model(scenario.ledger.head),
        consortium.create_failure(scenario.ledger.head),
    )
    assert list(map(get_record_kind, records)) == ["update", "model", "failure"]
    assert list(map(describe_record, records)) == [
        ["masked, with norm 0.0156 and clip factor 1", "approved by inspector-0, inspector-1"],
        ["masked, with 7 released seeds"],
        ["the first committee ends the round without a model: oversized_sum"],
    ]
