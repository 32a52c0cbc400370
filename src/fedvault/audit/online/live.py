"""Blocking, verified reads from a running cluster, for audits that may take hours."""

import asyncio
import time
from collections import deque
from collections.abc import Callable, Coroutine, Generator, Iterable, Iterator
from functools import partial
from typing import Any, TypeVar

from fedvault.audit import writer
from fedvault.audit.bundle import Opening, Retractions
from fedvault.audit.chain import create_genesis_opening
from fedvault.client.api import DEFAULT_TIMEOUT_SECONDS, Client
from fedvault.client.queries import ledger_reads
from fedvault.errors import RefusedError
from fedvault.formats import requests
from fedvault.formats.blocks import BlockBatch, Header
from fedvault.formats.config import Endpoint
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.formats.state import RoundState
from fedvault.ledger import proofs
from fedvault.remote.ledger_client import HEDGE_SECONDS, Head
from fedvault.runtime.tasks import cancel_tasks, run_with_timeout, set_stage

T = TypeVar("T")


def _compute_timeout(read_timeout: float, deadline: float | None) -> float:
    return read_timeout if deadline is None else round(max(deadline - time.monotonic(), 0.0), 1)


class LiveCluster:
    """An audit's blocking reads from a running cluster.

    `total_timeout` bounds all reads together. Without it, `read_timeout` bounds each one.
    """

    def __init__(
        self,
        client: Client,
        read_timeout: float = DEFAULT_TIMEOUT_SECONDS,
        total_timeout: float | None = None,
        on_progress: Callable[[int, int], None] = lambda completed, total: None,
    ) -> None:
        self._client, self.report_progress = client, on_progress
        deadline = None if total_timeout is None else time.monotonic() + total_timeout
        # `get_timeout` is picklable, for worker processes, which have the same monotonic clock.
        self.get_timeout = partial(_compute_timeout, read_timeout, deadline)
        self.session = client.session
        self.ledger = client.session.ledger
        self.genesis = client.session.genesis

    def run(self, operation: Coroutine[Any, Any, T]) -> T:
        async def run_stage() -> T:
            set_stage("reading the ledger")
            return await operation

        return self._client.run(run_stage(), self.get_timeout())

    def run_ahead(
        self, operations: Iterable[Callable[[], Coroutine[Any, Any, T]]], window_size: int
    ) -> Generator[T, None, None]:
        """Yield the results in order, with up to `window_size` operations started. Close the iterator."""
        pending: deque[asyncio.Task[T]] = deque()

        async def start(operation: Callable[[], Coroutine[Any, Any, T]]) -> None:
            async def run_operation() -> T:
                return await run_with_timeout(operation(), self.get_timeout())

            pending.append(asyncio.create_task(run_operation()))

        async def finish() -> T:
            return await pending.popleft()

        try:
            for operation in operations:
                if len(pending) == window_size:
                    yield self._client.run(finish(), None)
                self._client.run(start(operation), None)
            while pending:
                yield self._client.run(finish(), None)
        finally:
            self._client.run(cancel_tasks(pending), None)

    def get_head_after(self, round_number: int) -> Head:
        """Return a head at which the round has ended. Only a refusal needs a quorum."""
        head = self.run(self.ledger.wait_for_head())
        if head.state.round.number <= round_number:
            head = self.run(self.ledger.read_barrier())
        if (current := head.state.round.number) <= round_number:
            raise RefusedError(
                f"round {round_number} has not ended; the current round is {current}", "not_found"
            )
        return head

    def get_round_state(self, head: Head, round_number: int) -> RoundState:
        return self.run(ledger_reads.get_round_state(self.ledger, head, round_number))

    def fetch_opening(self, head: Head, round_number: int) -> Opening:
        """Return the opening of a round that opened before `head`."""
        if (head.state.task, round_number) == (DEFAULT_TASK, 0):
            return create_genesis_opening(self.genesis)
        ledger, height = self.ledger, self.get_round_state(head, round_number).open_height

        async def fetch_block(endpoint: Endpoint, wait_ms: int) -> BlockBatch | None:
            request = requests.GetBlocks(height, ledger.verifier.epoch, last_height=height)
            batch: BlockBatch | None = await ledger.validators.call(endpoint, request, BlockBatch | None)
            # Only a path to a later block has the history peaks.
            if batch is None or len(batch.blocks) != 1 or not batch.history_path:
                return None
            ledger.verifier.verify_batch(batch, height)
            return batch

        batch = self.run(ledger.validators.ask_any(fetch_block, HEDGE_SECONDS))
        state = self.run(ledger.get_opening_state(round_number, batch.blocks[0].header))
        digests = state.list_config_digests()
        return writer.create_opening(
            batch, state, [self.run(ledger.get_config(digest)) for digest in digests]
        )

    def fetch_retractions(
        self, header: Header, first_index: int
    ) -> tuple[requests.AncestorProof, Retractions]:
        """Return a current anchor of `header`, and its retractions from `first_index` on.

        Without a quorum, the anchor is that of one validator, and the retractions say so.
        """
        ledger = self.ledger
        is_unconfirmed = self.run(ledger.find_confirmed_head()) is None
        recent = ledger.head

        async def fetch_proof(endpoint: Endpoint, wait_ms: int) -> requests.AncestorProof | None:
            request = requests.GetAncestorProof(header.height, ledger.verifier.epoch)
            proof: requests.AncestorProof | None = await ledger.validators.call(
                endpoint, request, requests.AncestorProof | None
            )
            if proof is None or proof.head.anchor.commit.header.height < recent.header.height:
                return None
            committed = ledger.verifier.verify_anchor(proof.head.anchor)
            proofs.verify_state(committed, proof.head.state)
            proofs.verify_ancestor(header, proof.history_path, committed)
            return proof

        proof = self.run(ledger.validators.ask_any(fetch_proof, HEDGE_SECONDS))
        revocations = self.run(ledger_reads.fetch_revocations(ledger, proof.head.state, first_index))
        return proof, Retractions(proof.head.state, tuple(revocations), is_unconfirmed=is_unconfirmed)

    def iterate_batches(self, first_height: int, last_height: int) -> Iterator[proofs.VerifiedBatch]:
        while first_height <= last_height:
            self.report_progress(first_height, last_height)
            batch = self.run(self.ledger.fetch_batch(first_height, last_height))
            first_height += len(batch.blocks)
            yield batch
