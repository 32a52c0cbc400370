"""A further machine of an inspector. It has that inspector's key, no state and no port (journal/2522)."""

import asyncio
import logging
from collections.abc import Sequence
from functools import partial

from fedvault.errors import FedvaultError
from fedvault.formats.config import Endpoint
from fedvault.formats.inspector_requests import JOB_WAIT_SECONDS, ExchangeJob, ExpansionJob, ExpansionResult
from fedvault.formats.requests import GetStatus, Status
from fedvault.formats.signatures import SigningKey
from fedvault.home.directory import Home
from fedvault.network.pool import ConnectionPool
from fedvault.runtime.buffers import retain_freed_memory
from fedvault.runtime.loop import run_event_loop
from fedvault.runtime.tasks import gather_all
from fedvault.services.inspector.expansion import compute_worker_count, run_job
from fedvault.services.serving import run_until_signal
from fedvault.services.workers import Worker, start_workers, watch_workers

RETRY_SECONDS = 1.0
CALL_TIMEOUT_SECONDS = JOB_WAIT_SECONDS + 5

logger = logging.getLogger(__name__)


async def _run_jobs(pool: ConnectionPool, endpoint: Endpoint, worker: Worker) -> None:
    result = None
    while True:
        request, result = ExchangeJob(result), None
        if job := await pool.call(endpoint, request, ExpansionJob | None, timeout=CALL_TIMEOUT_SECONDS):
            result = ExpansionResult(job.challenge, job.first_index, await worker.submit_call(run_job, job))


async def _serve_with_key(key: SigningKey, address: str, workers: Sequence[Worker]) -> None:
    """Both ends prove `key`. Raise FedvaultError when a call fails."""
    pool, endpoint = ConnectionPool(key), Endpoint(address, key.public_key)
    try:
        await pool.call(endpoint, GetStatus(), Status, timeout=CALL_TIMEOUT_SECONDS)
        logger.info("connected to the inspector", extra={"address": address, "worker_count": len(workers)})
        await gather_all(_run_jobs(pool, endpoint, worker) for worker in workers)
    finally:
        await pool.close()


async def _serve_inspector(home: Home, address: str, workers: Sequence[Worker]) -> None:
    """During a rotation, the inspector may use any key of the file."""
    while True:
        for key in reversed(home.load_signing_keys("inspector")):
            try:
                await _serve_with_key(key, address, workers)
            except FedvaultError as error:
                logger.warning("cannot get jobs with public_key=%s: %s", key.public_key.hex(), error)
        await asyncio.sleep(RETRY_SECONDS)


async def _run_workers(home: Home, address: str) -> None:
    with start_workers(compute_worker_count(1), int) as workers:
        await gather_all([_serve_inspector(home, address, workers), watch_workers(workers)])


def run_worker_machine(home: Home, address: str) -> None:
    """Run the jobs of the inspector at `address` until SIGTERM or SIGINT."""
    home.load_secrets("inspector")
    retain_freed_memory()
    run_event_loop(run_until_signal(partial(_run_workers, home, address)))
