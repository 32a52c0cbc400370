"""Logs what a slow call is waiting for."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from typing import TypeVar

from fedvault.runtime.tasks import run_with_timeout, start_tasks

T = TypeVar("T")

LOG_INTERVAL_SECONDS = 3.0
WARNING_INTERVAL_COUNT = 20

logger = logging.getLogger("fedvault.client")
# For the warnings that a call's result also has.
result_logger = logger.getChild("results")


async def run_with_stage_log(
    operation: Awaitable[T],
    timeout: float | None,
    listener: Callable[[str], None] | None,
    elapsed_seconds: float = 0.0,
) -> T:
    """Like run_with_timeout. Each interval logs a new stage as INFO; a lasting one repeats as WARNING."""
    stage = ""

    def store_stage(description: str) -> None:
        nonlocal stage
        stage = description
        if listener:
            listener(description)

    async def log_stages() -> None:
        logged_stage, interval_count = "", 0
        while True:
            await asyncio.sleep(LOG_INTERVAL_SECONDS)
            interval_count += 1
            if stage != logged_stage:
                logged_stage, interval_count = stage, 0
                logger.info("%s", stage)
            elif stage and interval_count % WARNING_INTERVAL_COUNT == 0:
                logger.warning("for %d s: %s", interval_count * LOG_INTERVAL_SECONDS, stage)

    async with start_tasks(log_stages()):
        return await run_with_timeout(operation, timeout, store_stage, elapsed_seconds)
