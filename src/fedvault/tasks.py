"""Timeouts that name what they waited for, and the lifetime of concurrent attempts."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Coroutine, Iterable
from contextlib import asynccontextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Any, TypeVar

from fedvault.errors import UnavailableError

T = TypeVar("T")


@dataclass(slots=True)
class _Stage:
    description: str
    code: str
    listener: Callable[[str], None] | None


_stage: ContextVar[_Stage | None] = ContextVar("stage", default=None)


def set_stage(description: str, code: str = "timeout") -> None:
    """Say what the enclosing `run_with_timeout` is waiting for, and which error code its timeout has."""
    if stage := _stage.get():
        stage.description, stage.code = description, code
        if stage.listener:
            stage.listener(description)


async def run_with_timeout(
    operation: Awaitable[T], timeout: float | None, listener: Callable[[str], None] | None = None
) -> T:
    """Raise UnavailableError after `timeout` seconds. `listener` is called with each stage."""
    stage = _Stage("starting", "timeout", listener)
    token = _stage.set(stage)
    try:
        async with asyncio.timeout(timeout):
            return await operation
    except TimeoutError:
        raise UnavailableError(f"timeout after {timeout:g} s while {stage.description}", stage.code) from None
    finally:
        _stage.reset(token)


async def cancel_tasks(tasks: Collection["asyncio.Future[Any]"]) -> None:
    """Cancel `tasks` and wait until they have ended, so that none still uses a buffer."""
    for task in tasks:
        task.cancel()
    if tasks:
        await wait_uninterrupted(asyncio.gather(*tasks, return_exceptions=True))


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
