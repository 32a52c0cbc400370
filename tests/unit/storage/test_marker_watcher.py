"""A running node repeats a refused `empty_start`, and commits one when its marker disappears."""

import asyncio
from unittest import mock

import pytest

from fedvault.errors import RefusedError, UnavailableError
from fedvault.services.owner_marker import MARKER_NAME, DirectoryOwner, read_marker, write_marker
from fedvault.services.storage import stale_receipts
from fedvault.services.storage.stale_receipts import MarkerWatcher, void_receipts

OWNER = DirectoryOwner("00", "member-00", "storage-0")


@pytest.fixture
def node(tmp_path, monkeypatch):
    monkeypatch.setattr(stale_receipts, "MARKER_CHECK_SECONDS", 0)
    node = mock.MagicMock(has_stale_receipts=False, ledger=mock.AsyncMock(), follower=mock.AsyncMock())
    node.files.directory, node.replica.config.version = tmp_path / "shards", 3
    return node


def test_marker_is_written_only_after_the_refused_record_commits(node, tmp_path):
    refusal = RefusedError("the budget is exhausted")
    node.ledger.submit_record.side_effect = refusal, refusal, mock.Mock()
    asyncio.run(void_receipts(node))
    watcher = MarkerWatcher(node, OWNER)
    asyncio.run(watcher.watch_marker())
    assert (node.has_stale_receipts, read_marker(tmp_path)) == (True, None)
    for _ in range(2):
        asyncio.run(watcher.watch_marker())
        assert (node.has_stale_receipts, read_marker(tmp_path)) == (False, OWNER)


def test_lost_marker_commits_one_record_once_the_ledger_answers(node, tmp_path):
    write_marker(tmp_path, OWNER)
    watcher = MarkerWatcher(node, OWNER)
    asyncio.run(watcher.watch_marker())
    node.ledger.submit_record.assert_not_called()
    (tmp_path / MARKER_NAME).unlink()
    node.ledger.submit_record.side_effect = UnavailableError("no quorum"), mock.Mock()
    with pytest.raises(UnavailableError):
        asyncio.run(watcher.watch_marker())
    for _ in range(2):
        asyncio.run(watcher.watch_marker())
    assert (node.ledger.submit_record.call_count, read_marker(tmp_path)) == (2, None)
