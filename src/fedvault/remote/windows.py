"""The sizes of a resumable transfer's windows. A killed process loses the windows that are in flight."""

import asyncio
import math
from collections import deque
from collections.abc import Awaitable, Callable, Iterable

from fedvault.runtime.tasks import gather_all

# Concurrent windows share the link, so together they have the bytes of this duration.
WINDOW_SECONDS = 1.0
MIN_WINDOW_BYTES = 2**17


async def transfer_windows(
    windows: Iterable[range],
    stripe_bytes: int,
    concurrency: int,
    transfer: Callable[[range], Awaitable[object]],
    *,
    is_resumable: bool = True,
) -> None:
    """Call `transfer` for the stripes of `windows`, in their order.

    If it `is_resumable`, the windows are split to last about WINDOW_SECONDS. The link's rate is unknown at
    first, so they start at MIN_WINDOW_BYTES.
    """
    remaining, loop = deque(windows), asyncio.get_running_loop()
    min_count = math.ceil(MIN_WINDOW_BYTES / stripe_bytes)

    async def transfer_remaining() -> None:
        max_count = min_count
        while remaining:
            stripes, start_time = remaining.popleft(), loop.time()
            if is_resumable and len(stripes) > max_count:
                remaining.appendleft(stripes[max_count:])
                stripes = stripes[:max_count]
            await transfer(stripes)
            count = len(stripes) * WINDOW_SECONDS / max(loop.time() - start_time, 1e-3)
            max_count = max(round(count), min_count)

    await gather_all(transfer_remaining() for _ in range(concurrency))
