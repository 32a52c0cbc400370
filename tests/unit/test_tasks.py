"""No exception of a task is lost."""

import asyncio
import errno
from unittest import mock

import pytest

from fedvault.errors import UnavailableError
from fedvault.runtime.loop import run_event_loop
from fedvault.runtime.tasks import (
    gather_all,
    run_with_timeout,
    sleep_until_tick,
    start_background_task,
    start_tasks,
    wait_at_most,
)


async def raise_error(error):
    raise error


def test_failure_of_a_background_task_is_logged_while_it_is_referenced(caplog):
    async def run_task():
        task = start_background_task(raise_error(KeyError("planted bug")))
        await asyncio.wait([task])
        assert "planted bug" in caplog.text

    run_event_loop(run_task())


@pytest.mark.parametrize(
    ("error", "expected_count"),
    [(KeyError(), 1), (UnavailableError(""), 0), (ExceptionGroup("", [UnavailableError("")]), 0)],
)
def test_only_an_unexpected_failure_of_a_discarded_task_is_logged(caplog, error, expected_count):
    async def discard_task():
        async with start_tasks(raise_error(error)):
            await asyncio.sleep(0)

    run_event_loop(discard_task())
    assert len(caplog.records) == expected_count


def test_failure_that_reaches_the_caller_is_not_logged(caplog):
    with pytest.raises(KeyError):
        run_event_loop(gather_all(raise_error(KeyError()) for _ in range(2)))
    assert not caplog.records


@pytest.mark.parametrize("timeout", [600, None])
@pytest.mark.parametrize("run_operation", [run_with_timeout, wait_at_most])
def test_etimedout_of_a_system_call_is_not_the_callers_timeout(run_operation, timeout):
    operation = raise_error(OSError(errno.ETIMEDOUT, "Connection timed out", "/mnt/home"))
    with pytest.raises(UnavailableError, match="Connection timed out: '/mnt/home'"):
        run_event_loop(run_operation(operation, timeout))


@pytest.mark.parametrize(
    ("start_time", "max_seconds", "expected_end_time"),
    [
        (100.3, 2.0, 102.0),
        (101.9, 2.0, 102.0),
        (101.999, 2.0, 104.0),
        (100.3, 5.0, 104.0),
        (100.3, 1.0, 101.0),
        (100.3, 0.5, 100.8),
    ],
)
def test_periodic_step_resumes_at_the_last_tick_within_its_interval(
    monkeypatch, start_time, max_seconds, expected_end_time
):
    monkeypatch.setattr(asyncio, "sleep", sleep := mock.AsyncMock())

    class FixedClockLoop(asyncio.SelectorEventLoop):
        def time(self):
            return start_time

    with asyncio.Runner(loop_factory=FixedClockLoop) as runner:
        runner.run(sleep_until_tick(max_seconds))
    assert start_time + sleep.await_args.args[0] == pytest.approx(expected_end_time)
