"""Replays, revocations and erasures of an adapter that has another masked payload in each round."""

import pytest
from msgspec.structs import replace

from fedvault.errors import RefusedError
from fedvault.formats.governance import AnnulRevocation, EraseUpdate, RollBack, SetPrivacy
from fedvault.formats.round_records import RestartRecord
from fedvault.ledger.restarts import create_restart_record
from tests.support.consortium import MASKABLE_COLUMN_COUNT, create_digest, get_key
from tests.support.governance import build_task_creation
from tests.support.ledger_scenario import Scenario
from tests.support.masked_scenario import MaskedScenario, create_log_loss
from tests.unit.ledger.support import MEMBER, get_outcome

ADAPTER = create_digest("adapter")
TASK = "second"


@pytest.fixture
def scenario():
    return MaskedScenario()


def create_update(scenario, member=MEMBER):
    return scenario.create_update(member, adapter_fingerprint=ADAPTER)


def end_without_model(scenario):
    scenario.commit(scenario.consortium.create_model(scenario.close_round(members=())))


def fail_round(scenario):
    scenario.commit(scenario.consortium.create_failure(scenario.ledger.head))
    return scenario.ledger.head


def roll_back(scenario):
    scenario.commit(scenario.consortium.create_model(scenario.ledger.head))
    scenario.commit_changes(RollBack(0, create_digest("model", 0)))
    return scenario.ledger.head


def create_second_task(scenario):
    consortium, ledger, fingerprint = scenario.consortium, scenario.ledger, create_digest("model", 0)
    scenario.commit_changes(build_task_creation(ledger.head, TASK, model_fingerprint=fingerprint))
    consortium.rotate_due_keys(ledger, TASK)
    manifest = consortium.create_manifest(ledger.head.for_task(TASK))
    manifest = replace(manifest, model=replace(manifest.model, fingerprint=fingerprint))
    scenario.commit(consortium.create_model(ledger.head.for_task(TASK), manifest))
    return ledger.head.for_task(TASK)


@pytest.mark.parametrize("open_next_round", [fail_round, roll_back, create_second_task])
def test_decided_adapter_is_never_summed_again(scenario, open_next_round):
    parent, consortium = scenario.state.round.parent, scenario.consortium
    scenario.commit(create_update(scenario))
    scenario.commit(consortium.create_decision(scenario.close_round()))
    head = open_next_round(scenario)
    assert head.state.round.parent == parent
    repeated = consortium.create_update(head, MEMBER, adapter_fingerprint=ADAPTER)
    scenario.assert_refused(repeated, match="became an input of a model")
    scenario.commit(consortium.create_update(head, MEMBER))


def test_masked_adapter_never_enters_a_plaintext_round():
    scenario = Scenario(inspector_count=3, column_count=MASKABLE_COLUMN_COUNT)
    consortium, ledger = scenario.consortium, scenario.ledger
    plaintext_head = create_second_task(scenario)
    scenario.commit_changes(SetPrivacy("default", "masked"), RollBack(0, create_digest("model", 0)))
    consortium.rotate_due_keys(ledger)
    scenario.commit(consortium.create_update(ledger.head, MEMBER, adapter_fingerprint=ADAPTER))
    assert plaintext_head.state.masked_round is None
    repeated = consortium.create_update(plaintext_head, MEMBER, fingerprint=ADAPTER)
    scenario.assert_refused(repeated, match="belongs to the task")


def test_adapter_is_in_one_task_at_a_time(scenario):
    head = create_second_task(scenario)
    scenario.commit(create_update(scenario))
    repeated = scenario.consortium.create_update(head, MEMBER, adapter_fingerprint=ADAPTER)
    scenario.assert_refused(repeated, match="belongs to the task")


def test_adapter_may_follow_a_round_without_a_model_under_new_masks_only(scenario):
    scenario.commit(first := create_update(scenario))
    end_without_model(scenario)
    repeated = scenario.create_update(MEMBER, fingerprint=first.signed.statement.fingerprint)
    assert get_outcome(scenario.ledger, repeated) == "replay"
    scenario.commit(create_update(scenario))


def test_claims_of_a_liar_block_no_other_member(scenario):
    """The liar's update has the victim's fingerprints, comes first, becomes an input and is revoked."""
    fingerprint = create_digest("masked payload")
    copy = scenario.create_update("member-01", fingerprint=fingerprint, adapter_fingerprint=ADAPTER)
    scenario.commit(copy)
    scenario.run_masked_round()
    scenario.commit(scenario.consortium.create_revocation(scenario.ledger.head, copy))
    scenario.commit(scenario.create_update(MEMBER, fingerprint=fingerprint, adapter_fingerprint=ADAPTER))
    assert MEMBER in [entry.member for entry in scenario.close_round().state.round.get_input_set()]


def test_revoked_adapter_is_refused_until_an_annulment(scenario):
    scenario.commit(update := create_update(scenario))
    end_without_model(scenario)
    scenario.commit(scenario.consortium.create_revocation(scenario.ledger.head, update))
    scenario.assert_refused(create_update(scenario), match="was revoked")
    scenario.commit_changes(AnnulRevocation(1, MEMBER, update.signed.statement.fingerprint))
    scenario.commit(create_update(scenario))


def test_no_revocation_commits_while_a_later_certificate_of_its_adapter_stands(scenario):
    scenario.commit(first := create_update(scenario))
    end_without_model(scenario)
    scenario.commit(second := create_update(scenario))
    revocations = [
        scenario.consortium.create_revocation(scenario.ledger.head, item) for item in (first, second)
    ]
    scenario.assert_refused(revocations[0], match="again in round 2")
    scenario.commit(*reversed(revocations))
    assert scenario.state.round.get_input_set() == []


def test_erasure_covers_each_masked_payload_of_the_adapter():
    scenario = MaskedScenario(allows_erasure=True)
    erasures = []
    for _ in range(2):
        scenario.commit(update := create_update(scenario))
        end_without_model(scenario)
        erasures.insert(0, EraseUpdate(update.signed.statement.blob, update.signed.statement.fingerprint))
    with pytest.raises(RefusedError, match="round 1 has the same adapter"):
        scenario.commit_changes(erasures[0])
    scenario.commit_changes(*erasures)


def test_recovery_ends_every_masked_round_and_its_adapters(scenario):
    """7 validators tolerate 2 liars."""
    create_second_task(scenario)
    scenario.commit(create_update(scenario))
    for variant in range(2):
        scenario.commit(*(create_log_loss(scenario, index, True, variant) for index in (0, 1)))
    assert [item.round_number for item in scenario.state.masked_rounds] == [1, 1]
    scenario.commit(create_log_loss(scenario, 2))
    assert [item.round_number for item in scenario.state.masked_rounds] == [2, 2]
    assert scenario.state.log_losses == ()
    assert get_outcome(scenario.ledger, create_update(scenario)) == "replay"


def test_no_round_after_a_recovery_has_the_context_of_another_history():
    """A repeated pair seed would open an input of the lost round whose sender misses the repeated one."""
    contexts = []
    for variant in (None, 0, 1):
        scenario = MaskedScenario()
        if variant is None:
            scenario.commit(create_log_loss(scenario, 6))
            end_without_model(scenario)
        else:
            for index in range(3):
                scenario.commit(create_log_loss(scenario, index, True, variant))
        contexts.append(scenario.state.masked_round.context)
        end_without_model(scenario)
        contexts.append(scenario.state.masked_round.context)
        assert scenario.state.round.number == 3
    assert len(set(contexts)) == len(contexts)


def test_false_claims_of_a_recovery_and_a_rolling_restart_end_no_round(scenario):
    consortium_id, nonce = scenario.consortium.consortium_id, create_digest("restart")
    for index in range(2):
        scenario.commit(create_log_loss(scenario, index, True))
    for member in (f"member-{index:02}" for index in range(2, 7)):
        key = get_key(member, "validator")
        scenario.commit(create_restart_record(consortium_id, scenario.ledger.tables, member, key, nonce))
    assert scenario.state.round.number == 1


def test_lost_logs_without_a_recovery_end_no_round(scenario):
    for index in range(7):
        scenario.commit(create_log_loss(scenario, index))
    assert scenario.state.round.number == 1


def test_log_loss_cannot_be_converted_or_forged(scenario):
    record = create_log_loss(scenario, 0)
    for forged in (
        replace(record, is_recovery=True),
        RestartRecord(record.member, record.nonce, record.signature),
    ):
        scenario.assert_refused(forged, match="signature")
