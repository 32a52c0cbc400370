"""The threads that expand and project masks (journal/2050)."""

import asyncio
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from fedvault.formats.statements import Statement
from fedvault.masking.inspection import inspect_update
from fedvault.masking.rounds import MaskParameters


class Expander:
    """Runs inspections in the order of their arrival, each on all threads of `workers`.

    A burst's first senders therefore continue at once, instead of all finishing together at its end.
    """

    def __init__(self, coordinators: ThreadPoolExecutor, workers: ThreadPoolExecutor) -> None:
        self._coordinators, self._workers = coordinators, workers
        self.pending_count = 0

    async def inspect_update(self, parameters: MaskParameters, statement: Statement, seeds: bytes) -> None:
        assert statement.masking is not None
        arguments = parameters, statement.member, statement.fingerprint, statement.masking, seeds
        self.pending_count += 1
        try:
            await asyncio.wrap_future(
                self._coordinators.submit(inspect_update, *arguments, self._workers.map)
            )
        finally:
            self.pending_count -= 1


@contextmanager
def start_expander(thread_count: int) -> Iterator[Expander]:
    """A coordinator only waits for its inspection's parts. A small model has only one part."""
    workers = ThreadPoolExecutor(thread_count, "expansion")
    with ThreadPoolExecutor(thread_count + 1, "inspection") as coordinators:
        try:
            yield Expander(coordinators, workers)
        finally:
            workers.shutdown(cancel_futures=True)
