"""A chain that release 0.1 wrote, with every kind of record, executes and upgrades."""

import pytest
from msgspec.structs import replace

from fedvault.doctor.checks import check_risks
from fedvault.errors import InvalidInputError, UnavailableError
from fedvault.formats.blobs import Code
from fedvault.formats.config import GroupKey
from fedvault.formats.governance import ApprovalRecord, RevokeUpdate, RollBack, SetParameters
from fedvault.formats.round_records import RevocationRecord
from fedvault.formats.v1 import UpgradeRecord
from fedvault.ledger.access.group_keys import build_group_key_row
from fedvault.ledger.chain import Ledger
from fedvault.ledger.tables import Tables
from fedvault.ledger.training.retractions import iterate_revocations
from fedvault.ledger.v1.upgrade import derive_upgrade_record
from tests.compatibility.stored_chains import read_chain
from tests.support.consortium import Consortium, create_member, get_key
from tests.support.governance import commit_changes, create_key_rotation
from tests.support.memory_store import MemoryStore
from tests.support.repair import get_entry

GENESIS, BATCH = read_chain("0.1.0")


@pytest.fixture
def consortium():
    consortium = Consortium(7, version=1)
    assert consortium.genesis == GENESIS
    # The chain also names these keys.
    create_member(7), get_key("member-04", "validator/0"), get_key("new", "storage")
    return consortium


@pytest.fixture
def ledger():
    ledger = Ledger(GENESIS, MemoryStore())
    ledger.apply_batch(BATCH)
    return ledger


def create_upgrade(ledger):
    return derive_upgrade_record(Tables(ledger.tables.read_value), ledger.head.state.round)


def test_validator_accepts_no_new_version_1_block():
    ledger, block = Ledger(GENESIS, MemoryStore()), BATCH.blocks[0]
    with pytest.raises(UnavailableError, match="version 1"):
        ledger.check_record(block.records[0])
    with pytest.raises(UnavailableError, match="version 1"):
        ledger.execute_block(ledger.head, block)
    assert ledger.build_block(ledger.head, 0, 1, block.records).block.records == ()


def test_upgrade_ends_the_epoch_and_the_round_and_keeps_updates_and_keys(consortium, ledger):
    before, saved = ledger.head, get_entry(ledger, 4, "member-00")
    after = consortium.commit(ledger, create_upgrade(ledger))
    assert (after.state.epoch, after.state.round.number) == (before.state.epoch + 1, 5)
    assert (after.state.round.parent, after.state.proposals) == (
        before.state.round.parent,
        before.state.proposals,
    )
    assert before.state.pending_keys and not after.state.pending_keys
    assert saved and get_entry(ledger, 4, "member-00") == saved
    for key in before.config.group_keys:
        assert ledger.tables.get(build_group_key_row(key.key_id), GroupKey) == key
    consortium.commit_upgrades(ledger)
    with pytest.raises(UnavailableError, match="new group keys"):
        ledger.check_record(consortium.create_update(after, "member-00"))
    consortium.rotate_due_keys(ledger)
    assert [(key.version, key.generation) for key in ledger.head.round_config.group_keys] == [(2, 1), (2, 18)]
    consortium.commit(
        ledger, consortium.create_update(ledger.head, "member-00", fingerprint=saved.fingerprint)
    )
    consortium.commit(ledger, create_key_rotation(consortium, ledger.head, "member-01", "submit"))


def test_upgrade_before_model_0_keeps_round_0(consortium):
    ledger = Ledger(GENESIS, MemoryStore())
    consortium.commit_upgrades(ledger)
    with pytest.raises(UnavailableError, match="new group keys"):
        ledger.check_record(consortium.create_model(ledger.head))
    consortium.rotate_due_keys(ledger)
    consortium.commit(ledger, consortium.create_model(ledger.head))
    consortium.run_round(ledger)
    assert ledger.head.state.round.parent.round_number == 1


def test_upgrade_commits_to_the_revocations_and_rollbacks_of_version_1(consortium, ledger):
    with pytest.raises(InvalidInputError, match="revocations and rollbacks"):
        ledger.check_record(UpgradeRecord(2))
    state = consortium.commit(ledger, create_upgrade(ledger)).state
    records = [record for block in BATCH.blocks for record in block.records]
    changes = {
        item for record in records if isinstance(record, ApprovalRecord) for item in record.proposal.changes
    }
    expected = [record.revocation for record in records if isinstance(record, RevocationRecord)]
    expected += [change for change in changes if isinstance(change, RevokeUpdate)]
    entries = iterate_revocations(ledger.tables, state.last_revocation, 0)
    assert {entry.fingerprint for entry in entries} == {item.fingerprint for item in expected}
    (rollback,) = state.rollbacks
    (change,) = (
        item for item in records[rollback.ledger_index].proposal.changes if isinstance(item, RollBack)
    )
    assert rollback.restored_round == change.round_number


def test_upgrade_records_exactly_the_codes_of_stored_blobs(consortium, ledger):
    upgrade = create_upgrade(ledger)
    for codes in (upgrade.codes[1:], (*upgrade.codes, Code(32, 32))):
        with pytest.raises(InvalidInputError, match="codes"):
            ledger.check_record(replace(upgrade, codes=codes))
    assert consortium.commit(ledger, upgrade).config.earlier_codes == (Code(2, 1),)


def test_risks_of_a_version_1_config_are_reported_and_block_no_other_change(consortium, ledger):
    consortium.commit_upgrades(ledger)
    commit_changes(consortium, ledger, SetParameters(deadline_seconds=60.0))
    commit_changes(consortium, ledger, SetParameters(min_updates=3))
    privacy, redundancy = check_risks(ledger.head.config)
    assert "the update of member-00 from" in privacy.message
    assert "2+1 keep 3 of their 3 shards on active nodes, and survive the loss of 0" in redundancy.message
