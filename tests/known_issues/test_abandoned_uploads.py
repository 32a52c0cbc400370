"""A known issue of the collector."""

import asyncio
from unittest import mock

from fedvault.services.storage.maintenance.collector import Collector
from fedvault.services.storage.shard_files import ShardKey
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.blocks import list_committed_blocks
from tests.support.consortium import Consortium
from tests.support.repair import create_update_on_nodes, get_entry
from tests.support.storage_node import create_node


@known_issue
def test_abandoned_upload_is_collected_after_a_power_loss(tmp_path):
    """The file is synced, but the row with its sender is not. The inventory adds a row without one."""
    consortium, node = Consortium(4), create_node(tmp_path, round_number=0)
    ledger = consortium.create_ledger()
    for member in ledger.head.config.trainers:
        consortium.commit(ledger, create_update_on_nodes(consortium, ledger.head, member, [2, 4, 6]))
    consortium.commit(ledger, consortium.create_close(ledger.head))
    consortium.commit(ledger, consortium.create_model(ledger.head))
    node.replica.apply_blocks(list_committed_blocks(ledger, 1))
    node.fetch_entry = mock.AsyncMock(return_value=None)

    def is_collected(shard_index, sender):
        key = ShardKey.from_blob(get_entry(ledger, 1, "member-01").blob, shard_index, 0)
        (path := node.files.get_path(key)).parent.mkdir(exist_ok=True)
        path.touch()
        node.database.add_unassigned(key, 1, sender, 0)
        asyncio.run(Collector(node).collect_garbage())
        return not path.exists()

    assert is_collected(0, "member-01 (update)")
    if not is_collected(1, None):
        raise KnownIssueError("the file stays")
