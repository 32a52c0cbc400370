"""Client timeouts that start at an event, so that no call has to reach that event within its `timeout`."""

import asyncio
from contextlib import asynccontextmanager, contextmanager
from unittest import mock

from fedvault.client import api
from fedvault.runtime.tasks import run_with_timeout, start_tasks
from tests.cluster.harness import TIMEOUT

POLL_SECONDS = 0.02


class _DeferredSeconds(float):
    """The `timeout` of a Client method. The client's internal timeouts are plain floats, and stay as is."""


@contextmanager
def defer_timeouts(has_event):
    """Start the `timeout` of each Client call in the block only once `has_event(stages)` is true.

    `stages` has the `on_progress` descriptions of those calls. Without the event, a call ends after TIMEOUT,
    and the block raises AssertionError.
    """
    stages, create_timer = [], asyncio.timeout

    async def start_timer(timer, seconds):
        while not has_event(stages):
            await asyncio.sleep(POLL_SECONDS)
        timer.reschedule(asyncio.get_running_loop().time() + seconds)

    @asynccontextmanager
    async def create_deferred_timer(seconds):
        timer = create_timer(TIMEOUT)
        async with timer, start_tasks(start_timer(timer, seconds)):
            yield timer

    def select_timer(seconds):
        return (create_deferred_timer if isinstance(seconds, _DeferredSeconds) else create_timer)(seconds)

    def run_operation(operation, timeout, listener, elapsed_seconds=0.0):
        """The whole `timeout` follows the event, so `elapsed_seconds` do not count."""
        assert listener is None, "defer_timeouts does not support a Client with on_progress"
        deferred = None if timeout is None else _DeferredSeconds(timeout)
        return run_with_timeout(operation, deferred, stages.append)

    with (
        mock.patch.object(asyncio, "timeout", select_timer),
        mock.patch.object(api, "run_with_stage_log", run_operation),
    ):
        yield
    assert has_event(stages), f"has_event is false after {stages=}"


def defer_timeouts_to_stage(text):
    """Like `defer_timeouts`, where the event is a stage whose description contains `text`."""
    return defer_timeouts(lambda stages: any(text in stage for stage in stages))
