"""Verified reads of many payloads from a running cluster, in several processes.

One event loop receives, decrypts and re-encodes a few hundred MB a second, so each worker has its own client.
A worker also consumes what it reads, and only the consumer's small result returns to the caller.
"""

import os
import threading
from collections.abc import Callable, Collection
from concurrent.futures import BrokenExecutor, as_completed
from contextlib import closing
from functools import cache, partial
from multiprocessing import Pipe
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Self, TypeVar

from fedvault.audit.online.live import LiveCluster
from fedvault.audit.payloads import (
    compute_round_bytes,
    create_lost_worker_error,
    get_stored_length,
    start_processes,
)
from fedvault.audit.rounds import PayloadKey
from fedvault.client.api import Client
from fedvault.client.downloads import blob_reads
from fedvault.client.session import Session
from fedvault.errors import IntegrityError
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.formats.round_records import ModelRecord
from fedvault.home.directory import Home
from fedvault.remote import blob_lookup
from fedvault.runtime.worker_processes import initialize_worker

T = TypeVar("T")

MAX_CONCURRENT_READS = 6
MAX_CONCURRENT_READ_BYTES = 2**28


async def read_payload(session: Session, key: PayloadKey, retries: bool) -> tuple[PayloadKey, memoryview]:
    """Return the certified bytes without parsing them, as a wrong model need not match the spec."""
    round_number, member = key
    if member != MODEL_MEMBER:
        return key, (await blob_reads.fetch_update(session, round_number, member, retries=retries)).payload
    located = await blob_lookup.find_certified(session.ledger, round_number, MODEL_MEMBER)
    record = located.proof.record
    if not isinstance(record, ModelRecord) or (model := record.attested.manifest.model) is None:
        raise IntegrityError(f"round {round_number} is named as a parent, but has no model")
    return key, await blob_reads.read_model_payload(session, model, located.holders, retries=retries)


def _initialize_reader(stop_receiver: Connection) -> None:
    def exit_when_stopped() -> None:
        stop_receiver.poll(None)
        os._exit(0)

    initialize_worker()
    threading.Thread(target=exit_when_stopped, daemon=True).start()


@cache
def _get_worker_client(home_directory: Path, task: str, gateway: str, addresses: tuple[str, ...]) -> Client:
    client = Client(home_directory, task=task, gateway=gateway)
    client.session.ledger.validators.set_bootstrap_addresses(addresses)
    # The first touch of huge pages costs more than a short-lived worker gains (journal/97-command-times.md).
    client.session.buffers.uses_huge_pages = False
    return client


def _consume_in_worker(
    home_directory: Path,
    task: str,
    gateway: str,
    addresses: tuple[str, ...],
    get_timeout: Callable[[], float],
    retries: bool,
    consume: Callable[[PayloadKey, memoryview], T],
    key: PayloadKey,
) -> T:
    client = _get_worker_client(home_directory, task, gateway, addresses)
    return consume(*client.run(read_payload(client.session, key, retries), get_timeout()))


class Readers:
    """The workers that read a round's updates for a replay.

    Create it before any client, so that its processes can fork. Small rounds use no processes.

    Without `retries`, a read fails as soon as the blob's current holders have failed.
    """

    def __init__(
        self, home: Home, worker_count: int | None = None, task: str = DEFAULT_TASK, *, retries: bool = True
    ) -> None:
        self.retries = retries
        self.worker_count, self._home_directory = worker_count, home.directory
        self._stop_receiver, self._stop_sender = Pipe(duplex=False)
        initializer = partial(_initialize_reader, self._stop_receiver)
        # Only the ledger has the size of another task.
        round_bytes = compute_round_bytes(home.genesis, home.genesis.config) if task == DEFAULT_TASK else None
        self._processes = start_processes(round_bytes, worker_count, initializer)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._stop_processes()
        self._stop_sender.close()
        self._stop_receiver.close()

    def _stop_processes(self) -> None:
        """Return once no worker runs, also one that waits for a holder."""
        self._stop_sender.send_bytes(b"")
        if self._processes:
            self._processes.shutdown(cancel_futures=True)

    def read_payloads(
        self,
        cluster: LiveCluster,
        keys: Collection[PayloadKey],
        consume: Callable[[PayloadKey, memoryview], T],
    ) -> dict[PayloadKey, T]:
        """Return the result of `consume`, which must be picklable, for each payload.

        No call of `consume` outlasts this method. After an exception, the readers are unusable.
        """
        results: dict[PayloadKey, T] = {}
        if self._processes is None:
            length = get_stored_length(cluster.session.definition, cluster.ledger.head.config)
            window_size = min(MAX_CONCURRENT_READ_BYTES // length, MAX_CONCURRENT_READS)
            reads = (partial(read_payload, cluster.session, key, self.retries) for key in keys)
            with closing(cluster.run_ahead(reads, max(window_size, 1))) as payloads:
                for key, payload in payloads:
                    results[key] = consume(key, payload)
                    cluster.report_progress(len(results), len(keys))
            return results
        task = partial(
            _consume_in_worker,
            self._home_directory,
            cluster.ledger.task,
            cluster.session.gateway,
            cluster.ledger.validators.list_addresses(),
            cluster.get_timeout,
            self.retries,
            consume,
        )
        try:
            try:
                futures = {self._processes.submit(task, key): key for key in keys}
            except (OSError, ValueError) as error:
                # `submit` starts workers, and the death of another one closes the queues that they inherit.
                raise BrokenExecutor from error
            for future in as_completed(futures):
                results[futures[future]] = future.result()
                cluster.report_progress(len(results), len(keys))
        except BaseException as error:
            self._stop_processes()
            if isinstance(error, BrokenExecutor):
                raise create_lost_worker_error() from error
            raise
        return results
