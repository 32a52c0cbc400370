"""An erasure also deletes the shards of its sender's uncertified uploads, and nothing else."""

import asyncio
from unittest import mock

import pytest

from fedvault.errors import InvalidInputError, RefusedError, UnavailableError
from fedvault.formats.requests import StoreShard
from fedvault.services.storage.ingest.uploads import Uploads
from fedvault.services.storage.maintenance.collector import Collector
from fedvault.services.storage.maintenance.erased_uploads import UploadEraser
from fedvault.services.storage.shard_files import DamagedShardError
from fedvault.shards.file_layout import HEADER_BYTES
from tests.support.uncertified_uploads import SENDER, UncertifiedUploads, erase_uploads


def test_only_the_senders_uncertified_uploads_until_the_erasure_are_deleted(tmp_path):
    scenario = UncertifiedUploads(tmp_path)
    erased = [scenario.write_shard(round_number, SENDER) for round_number in (1, 2, 3, 4)]
    spared = {
        scenario.certified_keys[1],
        scenario.write_shard(1, "member-02"),
        scenario.write_shard(5, SENDER),
    }
    for key in (*erased, *spared):
        scenario.files.move_to_trash(key)
    erase_uploads(UploadEraser(scenario.erase_update()))
    assert scenario.files.list_trash_keys() == spared


def test_upload_that_is_collected_after_the_erasure_is_deleted(tmp_path):
    scenario = UncertifiedUploads(tmp_path)
    key, node = scenario.write_shard(3, SENDER), scenario.erase_update()
    erase_uploads(eraser := UploadEraser(node))
    assert scenario.files.move_to_trash(key)
    node.counters["collected_shards"] += 1
    erase_uploads(eraser)
    assert scenario.files.list_trash_keys() == set()


def test_upload_stays_until_the_validators_confirm_that_it_is_uncertified(tmp_path):
    scenario = UncertifiedUploads(tmp_path)
    scenario.files.move_to_trash(key := scenario.write_shard(3, SENDER))
    eraser = UploadEraser(node := scenario.erase_update())
    with mock.patch.object(
        node.ledger, "run_query", mock.AsyncMock(side_effect=UnavailableError("no quorum"))
    ):
        erase_uploads(eraser)
    assert scenario.files.list_trash_keys() == {key}
    erase_uploads(eraser)
    assert scenario.files.list_trash_keys() == set()


@pytest.mark.parametrize(("round_number", "sender"), [(4, SENDER), (4, None), (9, None)])
def test_only_uploads_with_the_erased_fingerprint_are_deleted_at_once(tmp_path, round_number, sender):
    """Round 4 is open. A file without a sender is one that the node found after it had lost its database."""
    scenario = UncertifiedUploads(tmp_path)
    erased, other = scenario.fingerprints
    erased_key = scenario.write_shard(round_number, SENDER, 0, erased)
    spared = {
        scenario.write_shard(round_number, SENDER, 1, other),
        scenario.write_shard(round_number, SENDER, 2),
        scenario.write_shard(round_number, "member-02", 0, erased),
        # The sender has certified this blob with another fingerprint than that of its upload.
        scenario.write_shard(2, SENDER, 1, erased),
    }
    node = scenario.erase_update(later_round_count=0)
    for key in (erased_key, *spared):
        node.database.add_unassigned(key, 1, sender, 0)
    erase_uploads(UploadEraser(node))
    assert set(scenario.files.list_keys()) == {*spared, *scenario.certified_keys}
    assert erased_key not in node.database.list_keys_without_entry()
    assert not scenario.files.list_trash_keys()


def test_uploads_that_have_returned_from_the_trash_are_deleted_or_reported(tmp_path, caplog):
    """An adoption restores the trash. The collector keeps such files, because they have no sender."""
    scenario = UncertifiedUploads(tmp_path)
    erased_fingerprint, other_fingerprint = scenario.fingerprints
    erased, reported = (
        [scenario.write_shard(3, SENDER, 0, erased_fingerprint)],
        scenario.write_shard(3, SENDER, 2),
    )
    spared = {
        reported,
        scenario.write_shard(3, SENDER, 1, other_fingerprint),
        scenario.write_shard(3, "member-02", 0, erased_fingerprint),
        scenario.write_shard(3, "member-02", 1),
        scenario.write_shard(2, SENDER, 1, erased_fingerprint),
        scenario.write_shard(5, SENDER),
        *scenario.certified_keys,
    }
    assert all(map(scenario.files.move_to_trash, (*erased, *spared)))
    scenario.files.restore_trash()
    node = scenario.erase_update()
    for key in (*erased, *spared):
        node.database.add_unassigned(key, 1, None, 0)
    eraser = UploadEraser(node)
    for _ in range(2):
        erase_uploads(eraser)
    assert set(scenario.files.list_keys()) == spared
    (warning,) = (record.getMessage() for record in caplog.records if record.levelname == "WARNING")
    assert str(scenario.files.get_path(reported)) in warning


def test_upload_with_the_erased_fingerprint_is_deleted_from_the_trash_whatever_its_round(tmp_path):
    scenario = UncertifiedUploads(tmp_path)
    erased, other = (scenario.write_shard(5, SENDER, *item) for item in enumerate(scenario.fingerprints))
    assert all(map(scenario.files.move_to_trash, (erased, other)))
    erase_uploads(UploadEraser(scenario.erase_update()))
    assert scenario.files.list_trash_keys() == {other}


def test_changed_byte_of_a_fingerprint_is_damage(tmp_path):
    scenario = UncertifiedUploads(tmp_path)
    files, key = scenario.files, scenario.write_shard(3, SENDER, 0, fingerprint := scenario.fingerprints[0])
    (_, blob), intact = files.read_metadata(key), files.get_path(key).read_bytes()
    assert files.read_fingerprint(blob, key) == fingerprint and files.read(blob, key, range(1)).data
    for offset in range(HEADER_BYTES - 65, HEADER_BYTES):
        files.get_path(key).write_bytes(intact[:offset] + bytes([intact[offset] ^ 1]) + intact[offset + 1 :])
        with pytest.raises(DamagedShardError):
            files.read(blob, key, range(1))


def test_node_refuses_an_upload_with_an_erased_fingerprint(tmp_path):
    """Its sender could otherwise certify the blob with another fingerprint, after the nodes' deletions."""
    scenario = UncertifiedUploads(tmp_path)
    node = scenario.erase_update(later_round_count=0)
    identities = node.genesis.config.identities.values()
    peer = next(item for item in identities if (item.role, item.organization) == ("member", SENDER))

    def authorize_upload(fingerprint):
        request = StoreShard(authorization=scenario.sign_upload(fingerprint), shard_index=0, table=b"")
        asyncio.run(Uploads(node).authorize(peer, request))

    with pytest.raises(InvalidInputError, match="table"):
        authorize_upload(bytes(32))
    with pytest.raises(RefusedError, match="it was erased"):
        authorize_upload(scenario.fingerprints[0])


@pytest.mark.parametrize("is_collected", [False, True])
def test_erasure_deletes_an_upload_of_version_2_only_if_the_database_records_it(tmp_path, is_collected):
    """Such a file has no fingerprint, and one without a sender may be of a saved update in a lost block."""
    scenario = UncertifiedUploads(tmp_path)
    recorded, found = (scenario.write_shard(3, SENDER, variant) for variant in range(2))
    node = scenario.erase_update()
    for key, sender in ((recorded, SENDER), (found, None)):
        node.database.add_unassigned(key, 1, sender, 0)
    if is_collected:
        asyncio.run(Collector(node).collect_garbage())
    erase_uploads(UploadEraser(node))
    assert scenario.files.get_size(recorded) is None and not scenario.files.list_trash_keys()
    assert scenario.files.get_size(found)


@pytest.mark.parametrize("sender", [SENDER, None])
def test_erasure_that_release_0_2_has_recorded_covers_unassigned_files(tmp_path, caplog, sender):
    """That release wrote no `erased_fingerprint/` row, and the upgrade keeps its database."""
    scenario = UncertifiedUploads(tmp_path)
    key, node = scenario.write_shard(1, SENDER), scenario.erase_update()
    node.replica.erased_fingerprints.clear()
    node.database.add_unassigned(key, 1, sender, 0)
    erase_uploads(UploadEraser(node))
    is_reported = f"keeping {scenario.files.get_path(key)}" in caplog.text
    assert (bool(scenario.files.get_size(key)), is_reported) == (sender is None, sender is None)
