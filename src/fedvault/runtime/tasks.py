"""Timeouts that name what they waited for, waits for conditions, and the lifetime of concurrent tasks."""

import asyncio
import sys
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Coroutine, Iterable
from contextlib import asynccontextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Any, TypeVar

from fedvault.errors import FedvaultError, UnavailableError

T = TypeVar("T")

TICK_SECONDS = (1.0, 2.0)
# The event loop rounds its timers, so a step can resume just before its tick.
TIMER_JITTER_SECONDS = 0.005


@dataclass(slots=True)
class _Stage:
    description: str
    code: str
    listener: Callable[[str], None] | None
    cause: str = ""


_stage: ContextVar[_Stage | None] = ContextVar("stage", default=None)
# The event loop keeps only a weak reference to a task.
_background_tasks: set["asyncio.Task[None]"] = set()


def set_stage(description: str, code: str = "timeout") -> None:
    """Say what the enclosing `run_with_timeout` is waiting for, and which error code its timeout has."""
    if stage := _stage.get():
        stage.description, stage.code = description, code
        if stage.listener:
            stage.listener(description)


def set_timeout_cause(cause: str, code: str | None = None) -> None:
    """Name a failure that is being retried, for the error of the enclosing `run_with_timeout`.

    `code` replaces the error code of the current stage.
    """
    if stage := _stage.get():
        stage.cause, stage.code = f"; {cause}", code or stage.code


def _check_not_system_timeout(error: TimeoutError) -> None:
    """ETIMEDOUT of a system call, as on a soft NFS mount, is a TimeoutError too. asyncio's has no errno."""
    if error.errno is not None:
        raise UnavailableError(str(error)) from error


async def run_with_timeout(
    operation: Awaitable[T],
    timeout: float | None,
    listener: Callable[[str], None] | None = None,
    elapsed_seconds: float = 0.0,
) -> T:
    """Raise UnavailableError after `timeout` seconds, of which earlier steps have used `elapsed_seconds`.

    `listener` is called with each stage.
    """
    stage = _Stage("starting", "timeout", listener)
    token = _stage.set(stage)
    try:
        async with asyncio.timeout(timeout - elapsed_seconds if timeout and elapsed_seconds else timeout):
            return await operation
    except TimeoutError as error:
        _check_not_system_timeout(error)
        message = f"timeout after {timeout:g} s while {stage.description}{stage.cause}"
        raise UnavailableError(message, stage.code) from None
    finally:
        _stage.reset(token)


async def run_without_stage(operation: Awaitable[T]) -> T:
    """Keep the stage of the enclosing `run_with_timeout`, which describes a concurrent operation."""
    token = _stage.set(None)
    try:
        return await operation
    finally:
        _stage.reset(token)


async def wait_at_most(operation: Awaitable[object], timeout: float | None) -> None:
    """Cancel `operation` after `timeout` seconds. Python 3.11's `wait_for` can lose a cancellation."""
    try:
        async with asyncio.timeout(timeout):
            await operation
    except TimeoutError as error:
        _check_not_system_timeout(error)


def compute_tick_delay(max_seconds: float) -> float:
    """Return the seconds until the last tick within `max_seconds`.

    A wakeup costs more than an idle step, so all steps of a process share one (journal/2171). A tick is a
    loop time that is a multiple of the longest of TICK_SECONDS that fits. A shorter `max_seconds` is exact.
    """
    if tick_seconds := max((seconds for seconds in TICK_SECONDS if seconds <= max_seconds), default=0):
        end_time = asyncio.get_running_loop().time() + max_seconds
        max_seconds -= (end_time + TIMER_JITTER_SECONDS) % tick_seconds - TIMER_JITTER_SECONDS
    return max_seconds


async def sleep_until_tick(max_seconds: float) -> None:
    """Pause a periodic step for `compute_tick_delay(max_seconds)`."""
    await asyncio.sleep(compute_tick_delay(max_seconds))


class ConditionWaiters:
    """Tasks that wait for predicates of some state. Its owner calls `notify` after each change."""

    def __init__(self) -> None:
        self._predicates: dict[asyncio.Future[None], Callable[[], bool]] = {}
        # `is_waiting` is set while some task's predicate is false.
        self.is_waiting = asyncio.Event()

    async def wait_until(self, predicate: Callable[[], bool], timeout: float | None) -> bool:
        """Return whether `predicate` holds within `timeout` seconds."""
        if predicate():
            return True
        future: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._predicates[future] = predicate
        self.is_waiting.set()
        try:
            await wait_at_most(future, timeout)
        finally:
            del self._predicates[future]
            self._clear_if_idle()
        return predicate()

    def notify(self) -> None:
        for future, predicate in self._predicates.items():
            if not future.done() and predicate():
                future.set_result(None)
        self._clear_if_idle()

    def _clear_if_idle(self) -> None:
        if all(future.done() for future in self._predicates):
            self.is_waiting.clear()


def _report_failure(task: "asyncio.Future[Any]", error: BaseException) -> None:
    context = {"message": "a task failed, and no caller awaits it", "exception": error, "future": task}
    task.get_loop().call_exception_handler(context)


def start_background_task(coroutine: Coroutine[Any, Any, None]) -> "asyncio.Task[None]":
    """Start a task whose result nobody awaits. Its exception goes to the loop's handler at once."""

    def finish_task(task: "asyncio.Task[None]") -> None:
        _background_tasks.discard(task)
        if not task.cancelled() and (error := task.exception()):
            _report_failure(task, error)

    task = asyncio.create_task(coroutine)
    _background_tasks.add(task)
    task.add_done_callback(finish_task)
    return task


def _is_expected(error: BaseException) -> bool:
    """Return whether `error` is a FedvaultError, or is of the type that the caller is already raising."""
    if isinstance(error, FedvaultError) or type(error) is type(sys.exception()):
        return True
    return isinstance(error, BaseExceptionGroup) and all(map(_is_expected, error.exceptions))


async def cancel_tasks(tasks: Collection["asyncio.Future[Any]"]) -> None:
    """Cancel `tasks` and wait until they have ended, so that none still uses a buffer.

    Their results are discarded. An unexpected exception goes to the loop's handler.
    """
    if not (tasks := list(tasks)):
        return
    for task in tasks:
        task.cancel()
    try:
        await wait_uninterrupted(asyncio.gather(*tasks, return_exceptions=True))
    finally:
        for task in tasks:
            error = task.exception() if task.done() and not task.cancelled() else None
            if error and not _is_expected(error):
                _report_failure(task, error)


async def wait_uninterrupted(future: "asyncio.Future[Any]") -> None:
    """Wait until `future` is done. A cancellation is delivered only then."""
    cancellation = None
    while not future.done():
        try:
            await asyncio.wait([future])
        except asyncio.CancelledError as error:
            cancellation = error
    if cancellation:
        raise cancellation


@asynccontextmanager
async def start_tasks(*coroutines: Coroutine[Any, Any, T]) -> AsyncIterator[list["asyncio.Task[T]"]]:
    """Run `coroutines` for the duration of the block. Tasks appended to the list are cancelled with them."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        yield tasks
    finally:
        await cancel_tasks(tasks)


@asynccontextmanager
async def open_task_group() -> AsyncIterator[asyncio.TaskGroup]:
    """A TaskGroup whose errors never hide a cancellation, as they do in Python 3.11."""
    try:
        async with asyncio.TaskGroup() as group:
            yield group
    except ExceptionGroup as errors:
        if (task := asyncio.current_task()) and task.cancelling():
            raise asyncio.CancelledError from errors
        raise


async def gather_all(coroutines: Iterable[Coroutine[Any, Any, T]]) -> list[T]:
    """Like asyncio.gather, but the first failure cancels the others and waits for them."""
    async with start_tasks(*coroutines) as tasks:
        return await asyncio.gather(*tasks)


async def wait_for_first(*coroutines: Coroutine[Any, Any, T]) -> T:
    """Return or raise the outcome of the first to end, and cancel the others. Their order breaks a tie."""
    async with start_tasks(*coroutines) as tasks:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return next(task for task in tasks if task.done()).result()
