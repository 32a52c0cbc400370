"""The check that an aggregator is up. Aggregators and validators send it."""

from fedvault.errors import FedvaultError
from fedvault.formats.config import Aggregator
from fedvault.formats.requests import GetStatus, Status
from fedvault.network.pool import ConnectionPool
from fedvault.runtime.tasks import gather_all

PROBE_TIMEOUT_SECONDS = 2.0


async def is_aggregator_ready(pool: ConnectionPool, aggregator: Aggregator) -> bool:
    """Return whether each of the aggregator's machines reports in time that it is ready."""
    calls = (
        pool.call(item, GetStatus(), Status, timeout=PROBE_TIMEOUT_SECONDS) for item in aggregator.endpoints
    )
    try:
        return all(status.state == "ready" for status in await gather_all(calls))
    except FedvaultError:
        return False
