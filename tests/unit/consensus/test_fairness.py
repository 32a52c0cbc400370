"""What one member sends neither starves another's record nor takes unbounded CPU time."""

import pytest
from msgspec.structs import replace

from fedvault.consensus import settings
from fedvault.consensus.effects import RecordRefused
from fedvault.consensus.events import RecordSubmitted
from fedvault.consensus.messages import PendingRecords
from fedvault.consensus.quotas import PoolQuota, Sender
from fedvault.errors import UnavailableError
from fedvault.formats.encoding import encode
from fedvault.formats.governance import RollBack, SetWeight
from fedvault.formats.round_records import Revocation, RevocationRecord, UpdateRecord
from fedvault.formats.spec import TensorSpec
from tests.support import governance
from tests.support.consortium import create_digest, get_key
from tests.support.replica_harness import ReplicaHarness, create_restart

FALSE_HEIGHT = 2**40


@pytest.fixture
def harness():
    harness = ReplicaHarness(10)
    harness.commit()
    harness.effects.clear()
    return harness


def submit_records(harness, member, *records, key_name="client"):
    sender = get_key(member, key_name).public_key
    harness.handle_events(*(RecordSubmitted(sender, record) for record in records))


def get_refusal_codes(harness):
    return [effect.error.code for effect in harness.effects if isinstance(effect, RecordRefused)]


def create_proposals(harness, member, count, *changes):
    changes = changes or (SetWeight(member, 1),)
    return [
        governance.create_proposal(
            harness.consortium, harness.ledger.head, *changes, proposer=member, variant=index
        )
        for index in range(count)
    ]


def create_large_proposal(harness):
    (record,) = create_proposals(harness, "member-02", 1, *[SetWeight("member-02", 1)] * 128)
    assert len(encode(record)) > settings.BACKGROUND_BYTES_PER_ROUND_BLOCK
    return record


def create_invalid_proposals(harness, count):
    return create_proposals(harness, "member-01", count, RollBack(99, bytes(32)))


def create_invalid_revocation(index=0):
    return RevocationRecord(Revocation(1, f"member-{index:02}", create_digest(index), ""), bytes(64))


@pytest.mark.parametrize("is_valid", [False, True])
def test_large_record_enters_a_block_despite_a_pending_revocation(harness, is_valid):
    harness.commit(update := harness.create_update(1))
    revocation = harness.consortium.create_revocation(harness.ledger.head, update)
    harness.receive(
        1, PendingRecords(FALSE_HEIGHT, (revocation if is_valid else create_invalid_revocation(),))
    )
    submit_records(harness, "member-02", record := create_large_proposal(harness))
    harness.become_leader()
    assert record in harness.get_proposed_records()


def test_deferred_record_leaves_the_background_budget_unchanged(harness):
    harness.receive(1, PendingRecords(FALSE_HEIGHT, (create_invalid_revocation(),)))
    records = [item for index in range(10) for item in create_proposals(harness, f"member-{index:02}", 4)]
    submit_records(harness, "member-02", *records)
    harness.become_leader()
    assert harness.get_proposed_records() == records


def test_record_overtakes_the_backlog_of_another_organization(harness):
    submit_records(harness, "member-01", *create_proposals(harness, "member-01", 250))
    (record,) = create_proposals(harness, "member-02", 1)
    submit_records(harness, "member-02", record)
    harness.become_leader()
    assert record in harness.get_proposed_records()


def test_key_generation_overtakes_the_backlog_of_its_forwarder(harness):
    consortium = harness.consortium
    harness.commit(governance.create_key_rotation(consortium, harness.ledger.head, "member-03", "decryption"))
    record = consortium.create_key_generation(harness.ledger.head, "models")
    harness.receive(1, PendingRecords(0, tuple(create_proposals(harness, "member-01", 512))))
    harness.receive(1, PendingRecords(0, (record,)))
    harness.become_leader()
    assert harness.get_proposed_records()[0] == record


def test_update_overtakes_revocations_of_old_rounds(harness):
    consortium, updates = harness.consortium, []
    for _ in range(3):
        harness.commit(update := harness.create_update(1), consortium.create_close(harness.ledger.head))
        harness.commit(consortium.create_model(harness.ledger.head))
        updates.append(update)
    revocations = [consortium.create_revocation(harness.ledger.head, item) for item in updates[:2]]
    harness.receive(1, PendingRecords(0, (*revocations, update := harness.create_update(2))))
    harness.become_leader()
    assert harness.get_proposed_records() == [update, *revocations]


def test_keys_of_one_organization_share_a_quota(harness):
    *records, last = create_proposals(harness, "member-01", settings.MAX_PENDING_RECORDS_PER_SENDER + 1)
    submit_records(harness, "member-01", *records, key_name="storage-0")
    submit_records(harness, "member-01", last, key_name="storage-1")
    submit_records(harness, "member-01", harness.create_update(1))
    submit_records(harness, "member-02", last)
    assert get_refusal_codes(harness) == ["unavailable"]


def test_one_submitter_cannot_fill_the_quota_of_its_forwarder(harness):
    records = create_proposals(harness, "member-01", settings.MAX_PENDING_RECORDS_PER_SENDER)
    harness.receive(3, PendingRecords(0, (*records, create_large_proposal(harness))))
    assert harness.replica.get_gauges()["pending_records"] == len(records) + 1


def test_few_variants_of_one_update_are_checked_and_forwarded(harness):
    submit_records(harness, "member-01", *(harness.create_update(1, variant) for variant in range(100)))
    submit_records(harness, "member-01", harness.create_update(2))
    forwarded = {record for message in harness.get_sent(PendingRecords) for record in message.records}
    assert sum(isinstance(record, UpdateRecord) for record in forwarded) == settings.MAX_PENDING_VARIANTS + 1


def test_compressed_spec_counts_with_its_whole_size(harness):
    spec = replace(governance.TASK_SPEC, tensors=(TensorSpec("", ()),) * 200_000)
    creation = governance.build_task_creation(harness.ledger.head, "new", spec=spec)
    records = create_proposals(harness, "member-01", 2, creation)
    assert len(encode(records[0])) < 2000
    submit_records(harness, "member-01", *records)
    assert get_refusal_codes(harness) == ["invalid_input", "unavailable"]


def test_invalid_records_throttle_only_their_organization_until_the_refill(harness):
    records = create_invalid_proposals(harness, 400)
    submit_records(harness, "member-01", *records)
    submit_records(harness, "member-01", records[0], key_name="storage-0")
    assert get_refusal_codes(harness)[0] == "not_found"
    assert set(get_refusal_codes(harness)[256:]) == {"unavailable"}
    harness.effects.clear()
    submit_records(harness, "member-01", harness.create_update(1))
    submit_records(harness, "member-02", records[0])
    harness.advance_time(100)
    submit_records(harness, "member-01", records[0])
    assert get_refusal_codes(harness) == ["not_found"] * 2


@pytest.mark.parametrize("sender_height", [0, FALSE_HEIGHT])
def test_checks_of_invalid_forwarded_records_are_bounded(harness, monkeypatch, sender_height):
    checked_records, check_record = [], harness.own_ledger.check_record
    monkeypatch.setattr(
        harness.own_ledger,
        "check_record",
        lambda record: checked_records.append(record) or check_record(record),
    )
    records = tuple(map(create_invalid_revocation, range(200)))
    for _ in range(6):
        harness.receive(1, PendingRecords(sender_height, records))
        harness.commit()
    assert 200 <= len(checked_records) <= 512 + 200


def test_unchecked_records_are_not_passed_on(harness):
    records = create_proposals(harness, "member-01", 250)
    forged = replace(records[-1], signature=bytes(64))
    harness.receive(1, PendingRecords(0, (*records, forged)))
    harness.advance_time(1100)
    forwarded = [record for message in harness.get_sent(PendingRecords) for record in message.records]
    forwarded += harness.get_offered_records()
    assert records[0] in forwarded
    assert forged not in forwarded


def forward_restarts(harness, forwarder, member, count):
    records = tuple(create_restart(harness.ledger, member, create_digest(forwarder, i)) for i in range(count))
    harness.receive(forwarder, PendingRecords(harness.ledger.head.header.height, records))
    return harness.replica.get_gauges()["pending_records"]


def test_other_validators_do_not_multiply_a_members_pending_records(harness):
    """member-01 gives each other validator a full quota of different valid records, which it forwards."""
    limit = settings.MAX_PENDING_RECORDS_PER_SENDER
    counts = [forward_restarts(harness, forwarder, "member-01", limit) for forwarder in range(2, 10)]
    assert counts == [256, *(512 + 16 * index for index in range(7))]
    assert forward_restarts(harness, 1, "member-02", 1) == counts[-1] + 1


def test_forwarder_gets_128_kib_once_the_others_have_forwarded_4_mib(harness):
    own, other = quotas = [PoolQuota(Sender(name, True, True), 0) for name in ("member-02", "member-03")]
    record = create_restart(harness.ledger, "member-01", bytes(32))
    other.add_record(record, 4 * 2**20 - 1)
    own.check_forwarder_share(2**20, quotas)
    other.add_record(record, 1)
    own.check_forwarder_share(2**17 - 1, quotas)
    with pytest.raises(UnavailableError, match="has forwarded its share"):
        own.check_forwarder_share(2**17, quotas)
