"""A validator key's restart records are limited, and a validator that lost its vote log still recovers."""

import pytest

from fedvault.consensus.messages import PendingRecords
from fedvault.consensus.restart import RESERVED_RESTARTS
from fedvault.errors import RefusedError
from fedvault.formats.round_records import RestartRecord
from fedvault.ledger.budgets import RESTARTS
from tests.support import governance
from tests.support.consortium import Consortium, create_digest
from tests.support.replica_harness import ReplicaHarness, create_restart

MEMBER = "member-00"


def commit_restarts(consortium, ledger, count, key_name="validator"):
    for _ in range(count):
        consortium.commit(ledger, create_restart(ledger, MEMBER, ledger.head.digest, key_name))


def test_budget_is_refilled_by_a_round_and_by_a_new_key():
    consortium = Consortium()
    ledger = consortium.create_ledger()
    commit_restarts(consortium, ledger, RESTARTS.capacity)
    with pytest.raises(RefusedError, match="restart records left"):
        commit_restarts(consortium, ledger, 1)
    consortium.run_round(ledger)
    commit_restarts(consortium, ledger, RESTARTS.refill)
    with pytest.raises(RefusedError, match="restart records left"):
        commit_restarts(consortium, ledger, 1)
    consortium.commit(ledger, governance.create_key_rotation(consortium, ledger.head, MEMBER, "validator"))
    commit_restarts(consortium, ledger, RESTARTS.capacity, "validator/0")


def test_only_one_withheld_record_of_earlier_starts_commits():
    consortium = Consortium()
    ledger = consortium.create_ledger()
    records = [create_restart(ledger, MEMBER, create_digest(index)) for index in range(100)]
    assert ledger.build_block(ledger.head, 0, 2, records).block.records == (records[0],)


def test_restarts_with_a_vote_log_leave_a_reserve_for_its_loss():
    harness = ReplicaHarness()
    for _ in range(RESTARTS.capacity + 1):
        harness.start()
        harness.answer_probe()
        assert harness.replica.is_ready
        harness.commit()
    for _ in range(RESERVED_RESTARTS):
        harness.log = None
        harness.start()
        assert not harness.replica.is_ready
        harness.commit()
        assert harness.replica.is_ready


def test_validator_without_a_log_or_a_balance_recovers_in_the_next_round():
    harness = ReplicaHarness()
    for _ in range(RESTARTS.capacity + 1):
        harness.log = None
        harness.start()
        harness.commit()
    assert not harness.replica.is_ready
    harness.commit(harness.consortium.create_close(harness.ledger.head))
    harness.commit(harness.consortium.create_model(harness.ledger.head))
    harness.commit()
    assert harness.replica.is_ready


def test_validator_signs_its_nonce_again_after_a_record_of_an_earlier_start():
    harness = ReplicaHarness()
    earlier = create_restart(harness.ledger, MEMBER, harness.nonce)
    harness.log = None
    harness.start()
    harness.effects.clear()
    harness.commit(earlier)
    assert not harness.replica.is_ready
    (record,) = harness.get_sent(PendingRecords)[0].records
    assert isinstance(record, RestartRecord)
    harness.commit()
    assert harness.replica.is_ready
