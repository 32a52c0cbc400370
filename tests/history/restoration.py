"""Observes on a damaged node's disk how its shards return, and in the ledger whether it is declared lost."""

import time
from contextlib import suppress

from fedvault import FedvaultError

POLL_SECONDS = 0.5


def list_shard_files(data_directory):
    """Return the (size, modification time) of each shard file, by path."""
    files = {}
    for path in data_directory.glob("shards/*/*.shard"):
        with suppress(FileNotFoundError):
            status = path.stat()
            files[path] = status.st_size, status.st_mtime_ns
    return files


class Restoration:
    """The shard files that were deleted or modified between a node's kill and its start."""

    def __init__(self, data_directory, files_at_kill):
        self._directory, self._files_at_start = data_directory, list_shard_files(data_directory)
        self.sizes = {path: size for path, (size, _) in files_at_kill.items() - self._files_at_start.items()}

    def _list_rewritten(self):
        changed = list_shard_files(self._directory).items() - self._files_at_start.items()
        return {path for path, (size, _) in changed if size == self.sizes.get(path)}

    def wait_for_declaration(self, read_node_state, is_running, stopped):
        """Return the progress at the node's declaration; None once all files are back or `stopped` is set.

        `read_node_state` returns the node's state and the ledger's record count, or raises FedvaultError.
        """
        restored, active_seconds, first_index = set(), 0.0, None
        while not stopped.is_set():
            poll_time, state = time.monotonic(), None
            # A power loss can unmount the directory during the listing.
            with suppress(OSError):
                rewritten = self._list_rewritten() if is_running() else set()
                if rewritten == self.sizes.keys():
                    break
                restored |= rewritten
            with suppress(FedvaultError):
                state, record_count = read_node_state()
                if state == "lost":
                    return {
                        "index_range": [record_count if first_index is None else first_index, record_count],
                        "restored_bytes": sum(map(self.sizes.get, restored)),
                        "active_seconds": active_seconds,
                    }
                first_index = record_count
            stopped.wait(POLL_SECONDS)
            if state == "active":
                active_seconds += time.monotonic() - poll_time
        return None
