"""The read barriers that prove a storage node's replica recent. An idle node runs none (journal/530)."""

import asyncio
import math
from collections.abc import Callable, Coroutine
from typing import Any

from fedvault.errors import FedvaultError
from fedvault.remote.ledger_client import LedgerClient
from fedvault.services.storage.follower import LedgerFollower

MAX_BARRIER_AGE_SECONDS = 10.0
# The next barrier starts while the previous one is still valid, so that a sequence of reads never waits.
RENEWAL_SECONDS = 5.0


class ReplicaFreshness:
    """The result of a node's latest read barrier. `start_task` runs a coroutine until the node stops."""

    def __init__(
        self,
        ledger: LedgerClient,
        follower: LedgerFollower,
        start_task: Callable[[Coroutine[Any, Any, None]], object],
    ) -> None:
        self._ledger, self._follower, self._start_task = ledger, follower, start_task
        # The start of the latest barrier if a quorum answered it, and otherwise its end.
        self._result_time, self._has_quorum = -math.inf, False
        self._is_idle = asyncio.Event()
        self._is_idle.set()

    def start_barrier(self) -> None:
        """Start a barrier in the background, unless one is running or has run within RENEWAL_SECONDS."""
        now = asyncio.get_running_loop().time()
        if self._is_idle.is_set() and now >= self._result_time + RENEWAL_SECONDS:
            self._is_idle.clear()
            self._start_task(self._run_barrier(now))

    async def _run_barrier(self, start_time: float) -> None:
        try:
            head = await self._ledger.find_confirmed_head()
        except FedvaultError:
            head = None
        if head:
            await self._follower.wait_for_height(head.header.height, None)
        self._has_quorum = head is not None
        self._result_time = start_time if head else asyncio.get_running_loop().time()
        self._is_idle.set()

    async def wait_until_recent(self) -> bool:
        """Wait until the replica has every block that committed MAX_BARRIER_AGE_SECONDS before this call.

        Return False if no quorum confirms that.
        """
        min_time = asyncio.get_running_loop().time() - MAX_BARRIER_AGE_SECONDS
        while True:
            self.start_barrier()
            if self._result_time >= min_time:
                return self._has_quorum
            await self._is_idle.wait()
