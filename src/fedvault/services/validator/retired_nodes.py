"""The ledger access of a removed member's lost nodes, which ends once their last shard has moved."""

from fedvault.formats.config import Identity
from fedvault.formats.encoding import decode
from fedvault.formats.state import BlobEntry
from fedvault.ledger.chain import Ledger
from fedvault.ledger.storage.health import PAGE_SIZE
from fedvault.ledger.tables import Table, build_end_key, build_key
from fedvault.runtime.tasks import sleep_until_tick

PAGE_PAUSE_SECONDS = 0.02
POLL_SECONDS = 1.0
_FIRST_KEY, _END_KEY = build_key(Table.BLOB), build_end_key(Table.BLOB)


class RetiredNodeAccess:
    """A node serves its shards only while it can follow the ledger.

    A retired node never gains a shard, so the searches for its remaining ones read the table of blobs once.
    The constructor finds each node's first shard, and `run` the next one whenever that has moved.
    """

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        # By node id: a key of Table.BLOB, below which the node holds no shard.
        self._start_keys: dict[int, bytes] = {}
        while self._search_next_page():
            pass

    def _get_start_key(self, node_id: int) -> bytes:
        return self._start_keys.get(node_id, _FIRST_KEY)

    def _find_holders(self, node_ids: set[int], row_count: int) -> set[int]:
        """Return those of `node_ids` with a shard in the `row_count` blobs from their lowest start key."""
        start = min(map(self._get_start_key, node_ids))
        rows, remaining = self._ledger.store.scan_values(start, _END_KEY, row_count), set(node_ids)
        for key, value in rows:
            for node_id in remaining.intersection(decode(value, BlobEntry).holders):
                self._start_keys[node_id] = key
                remaining.remove(node_id)
        next_key = rows[-1][0] + b"\0" if len(rows) == row_count else _END_KEY
        for node_id in remaining:
            self._start_keys[node_id] = max(self._get_start_key(node_id), next_key)
        return node_ids - remaining

    def _search_next_page(self) -> bool:
        """Search one page for all nodes whose next shard is unknown. Return False if there is none."""
        node_ids = {
            node_id
            for node_id in self._ledger.head.config.retired_node_ids.values()
            if not self._find_holders({node_id}, 1) and self._get_start_key(node_id) != _END_KEY
        }
        if node_ids:
            self._find_holders(node_ids, PAGE_SIZE)
        return bool(node_ids)

    async def run(self) -> None:
        while True:
            await sleep_until_tick(PAGE_PAUSE_SECONDS if self._search_next_page() else POLL_SECONDS)

    def find_identity(self, public_key: bytes) -> Identity | None:
        """Each call searches at most one page, so a node is refused while `run` searches a longer gap."""
        config = self._ledger.head.config
        node_id = config.retired_node_ids.get(public_key)
        if node_id is None or self._find_holders({node_id}, 1) or self._find_holders({node_id}, PAGE_SIZE):
            return config.all_identities.get(public_key)
        return None
