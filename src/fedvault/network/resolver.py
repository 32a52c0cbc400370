"""Name lookups in which one host's unresponsive DNS servers delay no other host."""

import asyncio
import socket
import threading
from collections import OrderedDict
from collections.abc import Callable
from contextlib import suppress

from fedvault.network.limits import DEFAULT_LIMITS, Limits


def look_up_host(host: str, flags: int = 0) -> list[str]:
    """Return the IP addresses of `host` in the system's order of preference, or raise OSError. It blocks."""
    # A host given as bytes skips the IDNA codec, which takes longer to import than a handshake takes.
    entries = socket.getaddrinfo(host.encode(), None, type=socket.SOCK_STREAM, flags=flags)
    return list(dict.fromkeys(str(entry[4][0]) for entry in entries))


class Resolver:
    """The name lookups of one event loop, with one thread for each name that is being looked up.

    A lookup cannot be interrupted, so the unanswered ones would fill a thread pool of any fixed size. The
    threads are daemons, and so do not delay the exit of the process.
    """

    def __init__(
        self, look_up: Callable[[str], list[str]] = look_up_host, limits: Limits = DEFAULT_LIMITS
    ) -> None:
        self._look_up, self._limits = look_up, limits
        # A failure is a result too, because a lookup may outlive all of its waiters.
        self._lookups: dict[str, asyncio.Future[list[str] | Exception]] = {}
        self._last_addresses: OrderedDict[str, list[str]] = OrderedDict()

    async def resolve_host(self, host: str) -> list[str]:
        """Return the IP addresses of `host`, or its last ones if the lookup fails. Raise OSError if none."""
        with suppress(socket.gaierror):
            return look_up_host(host, socket.AI_NUMERICHOST)
        lookup = self._lookups.get(host) or self._start_lookup(host)
        last_addresses = self._last_addresses.get(host)
        timeout = self._limits.repeated_lookup_timeout if last_addresses else self._limits.lookup_timeout
        await asyncio.wait([lookup], timeout=timeout)
        outcome = lookup.result() if lookup.done() else TimeoutError(f"no answer within {timeout} s")
        if isinstance(outcome, list):
            return outcome
        if not isinstance(outcome, OSError):
            raise outcome
        if not last_addresses:
            raise OSError(f"the lookup of host={host} failed: {outcome}")
        return last_addresses

    def _start_lookup(self, host: str) -> asyncio.Future[list[str] | Exception]:
        loop = asyncio.get_running_loop()

        def run_lookup() -> None:
            outcome: list[str] | Exception
            try:
                outcome = self._look_up(host)
            except Exception as error:
                outcome = error
            # RuntimeError means that the loop has closed, and then no caller waits.
            with suppress(RuntimeError):
                loop.call_soon_threadsafe(self._finish_lookup, host, outcome)

        threading.Thread(target=run_lookup, name="fedvault-resolver", daemon=True).start()
        return self._lookups.setdefault(host, loop.create_future())

    def _finish_lookup(self, host: str, outcome: list[str] | Exception) -> None:
        self._lookups.pop(host).set_result(outcome)
        if isinstance(outcome, list):
            self._last_addresses[host] = outcome
            self._last_addresses.move_to_end(host)
            if len(self._last_addresses) > self._limits.max_endpoints:
                self._last_addresses.popitem(last=False)
