"""An erasure also deletes the trash's shards of its sender's uncertified uploads, and nothing else."""

from unittest import mock

from fedvault.errors import UnavailableError
from fedvault.services.storage.erased_uploads import UploadEraser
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
