"""The ledger access of a removed member's lost nodes, which ends once their last shard has moved."""

from fedvault.formats.config import Identity
from fedvault.formats.encoding import decode
from fedvault.formats.state import BlobEntry
from fedvault.ledger.chain import Ledger
from fedvault.ledger.health import PAGE_SIZE
from fedvault.ledger.tables import Table, build_end_key, build_key


class RetiredNodeAccess:
    """A node serves its shards only while it can follow the ledger.

    A retired node never gains a shard, so the searches for its remaining ones read the table of blobs once.
    """

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        # By node id: a key of Table.BLOB, below which the node holds no shard.
        self._start_keys: dict[int, bytes] = {}

    def _find_next_shard(self, node_id: int, row_count: int) -> bool:
        """Return whether the node holds a shard of one of the next `row_count` blobs."""
        start = self._start_keys.get(node_id, build_key(Table.BLOB))
        for key, value in self._ledger.store.scan_values(start, build_end_key(Table.BLOB), row_count):
            if node_id in decode(value, BlobEntry).holders:
                self._start_keys[node_id] = key
                return True
            self._start_keys[node_id] = key + b"\0"
        return False

    def find_identity(self, public_key: bytes) -> Identity | None:
        """Each call searches one page. A node that is refused before its shard is found connects again."""
        config = self._ledger.head.config
        node_id = config.retired_node_ids.get(public_key)
        if node_id is None or self._find_next_shard(node_id, 1) or self._find_next_shard(node_id, PAGE_SIZE):
            return config.all_identities.get(public_key)
        return None
