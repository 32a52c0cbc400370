"""A bound on the unsent replies to one peer, and so on the memory that it can occupy."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager


@asynccontextmanager
async def acquire_reply_slot(slots: asyncio.Semaphore | asyncio.Lock) -> AsyncIterator[Callable[[], None]]:
    """Yield the `on_sent` of the block's Reply, which releases the slot. An exception releases it too."""
    await slots.acquire()
    try:
        yield slots.release
    except BaseException:
        slots.release()
        raise
