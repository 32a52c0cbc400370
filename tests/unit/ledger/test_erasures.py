"""The inputs that must be erased together, so that a model and its other inputs determine none of them."""

import pytest
from msgspec.structs import replace

from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.governance import AnnulRevocation, EraseUpdate, RevokeUpdate, RollBack
from fedvault.ledger.training.erasures import select_further_inputs
from tests.support.consortium import create_digest
from tests.support.erasures import list_erasures
from tests.support.ledger_scenario import Scenario


@pytest.mark.parametrize(
    ("weights", "erased", "expected"),
    [
        ([1, 1, 1, 1, 1], "", ""),
        ([1, 1, 1, 1, 1], "c", "ab"),
        ([1, 1, 1, 1, 1], "ce", "a"),
        ([1, 1, 1, 1, 1], "bce", ""),
        ([1, 1], "a", "b"),
        ([100, 1, 5000, 120, 80], "a", "de"),
        ([1, 1, 60, 1, 1, 1], "c", "abde"),
        ([1, 1, 9000, 1], "c", "abd"),
    ],
)
def test_erased_inputs_are_at_least_three_and_none_dominates_their_sum(weights, erased, expected):
    assert select_further_inputs(dict(zip("abcdef", weights, strict=False)), erased) == list(expected)


@pytest.fixture
def scenario():
    scenario = Scenario()
    consortium = scenario.consortium
    consortium.genesis = replace(consortium.genesis, allows_erasure=True)
    consortium.consortium_id = consortium.genesis.consortium_id
    scenario.ledger = consortium.create_ledger()
    return scenario


def test_erasure_fails_if_the_update_is_certified_again_before_the_last_approval(scenario):
    consortium, ledger = scenario.consortium, scenario.ledger

    def certify_update(fingerprint=None):
        scenario.commit(update := consortium.create_update(ledger.head, "member-06", fingerprint=fingerprint))
        return EraseUpdate(update.signed.statement.blob, update.signed.statement.fingerprint)

    def end_round():
        scenario.commit(consortium.create_close(ledger.head))
        scenario.commit(*consortium.create_ending_records(ledger.head))

    erasure = certify_update()
    end_round()
    *records, last_approval = scenario.create_approved_proposal(erasure)
    scenario.commit(*records)
    copy_erasure = certify_update(erasure.fingerprint)
    scenario.assert_refused(last_approval, RefusedError, "round 2 has also certified")
    end_round()
    scenario.assert_refused(last_approval, RefusedError, "round 2 has also certified")
    scenario.assert_refused(
        scenario.create_proposal(copy_erasure), RefusedError, "round 1 has also certified"
    )
    scenario.commit_changes(erasure, copy_erasure)


@pytest.mark.parametrize("last_step", ["close", "decision", "model"])
def test_ledger_refuses_an_erasure_that_a_decided_model_would_undo(scenario, last_step):
    consortium, ledger = scenario.consortium, scenario.ledger
    updates = [consortium.create_update(ledger.head, name) for name in scenario.config.trainers]
    scenario.commit(*updates, consortium.create_revocation(ledger.head, updates[0]))
    scenario.commit(consortium.create_close(ledger.head))
    if last_step != "close":
        scenario.commit(consortium.create_decision(ledger.head))
    if last_step == "model":
        scenario.commit(consortium.create_model(ledger.head))
    rollback = RollBack(0, create_digest("model", 0))
    unused, *inputs = (
        EraseUpdate(item.signed.statement.blob, item.signed.statement.fingerprint) for item in updates
    )
    ledger.check_record(scenario.create_proposal(rollback, unused))
    if last_step == "close":
        scenario.commit_changes(rollback, inputs[0])
        return
    for erasures in (inputs[:1], [unused, *inputs[:2]]):
        scenario.assert_refused(
            scenario.create_proposal(rollback, *erasures), InvalidInputError, "also erase"
        )
    scenario.commit_changes(rollback, *inputs[:3])
    scenario.commit_changes(inputs[3])


def test_open_erasure_does_not_undo_a_later_annulment(scenario):
    scenario.run_round()
    erasures = list_erasures(scenario.ledger, 1, "member-06")
    update = 1, "member-06", erasures[0].fingerprint
    scenario.commit(*scenario.create_approved_proposal(RevokeUpdate(*update)))
    *records, last_approval = scenario.create_approved_proposal(*erasures)
    scenario.commit(*records)
    scenario.commit(*scenario.create_approved_proposal(AnnulRevocation(*update)))
    scenario.assert_refused(last_approval, RefusedError, "outdated, .* the revocation of")
