"""Direct calls to a server with a chosen key."""

from fedvault.errors import FedvaultError
from fedvault.network.pool import ConnectionPool
from fedvault.runtime.loop import run_event_loop
from tests.cluster.harness import TIMEOUT


def get_error_code(key, endpoint, request):
    """Return None if the server answers."""

    async def call():
        pool = ConnectionPool(key)
        try:
            await pool.call(endpoint, request, object, timeout=TIMEOUT)
        except FedvaultError as error:
            return error.code
        finally:
            await pool.close()

    return run_event_loop(call())
