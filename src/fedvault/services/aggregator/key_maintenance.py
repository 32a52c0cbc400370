"""An aggregator's background task for the group keys: it rotates them, and shares them with new readers."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from functools import partial

from fedvault.errors import FedvaultError
from fedvault.formats.state import RollbackEntry
from fedvault.ledger.config_rules import has_committee
from fedvault.remote.key_sharing import KeySharer
from fedvault.remote.ledger_client import Head
from fedvault.runtime.tasks import gather_all
from fedvault.services.aggregator.context import AggregatorContext
from fedvault.services.aggregator.key_rotation import rotate_due_keys

RETRY_SECONDS = 1.0
STAGGER_SECONDS = 0.5

logger = logging.getLogger(__name__)


async def _repeat_when_due(
    context: AggregatorContext,
    wait_for_change: Callable[[], Awaitable[None]],
    is_due: Callable[[Head], Awaitable[object]],
    action: Callable[[], Awaitable[None]],
) -> None:
    """An aggregator first waits in proportion to its rank, so that usually only one runs `action`."""
    while True:
        head, name = context.ledger.head, context.home.name
        try:
            if head.config.version > 1 and name in head.config.active_aggregators and await is_due(head):
                names = list(head.config.active_aggregators)
                await asyncio.sleep(
                    (context.machine.machine_index * len(names) + names.index(name)) * STAGGER_SECONDS
                )
                await action()
            if context.ledger.head is head:
                await wait_for_change()
        except FedvaultError as error:
            logger.warning("cannot maintain the group keys: %s", error)
            await asyncio.sleep(RETRY_SECONDS)


async def share_final_keys(context: AggregatorContext) -> None:
    """Run until cancelled. After a rollback, a finished task's final model can predate a participant."""
    ledger, shared_indexes = context.ledger, set[int]()

    async def list_due_rollbacks(head: Head) -> list[RollbackEntry]:
        running = {name for name, item in head.state.current_rounds.items() if item.phase != "ended"}
        latest = {item.task: item for item in head.state.all_rollbacks if item.task not in running}
        return [item for item in latest.values() if item.ledger_index not in shared_indexes]

    async def share_keys() -> None:
        for rollback in await list_due_rollbacks(ledger.head):
            sharer = KeySharer(ledger.for_task(rollback.task), context.keyring, lambda: [context.key])
            await sharer.share_current_keys()
            shared_indexes.add(rollback.ledger_index)

    async def wait_for_change() -> None:
        await ledger.wait_for_known_height(ledger.head.header.height + 1, None)

    await _repeat_when_due(context, wait_for_change, list_due_rollbacks, share_keys)


async def maintain_group_keys(
    context: AggregatorContext, wait_for_change: Callable[[], Awaitable[None]]
) -> None:
    """Run until cancelled. `wait_for_change` returns once the ledger's head may be newer."""
    sharer = KeySharer(context.ledger, context.keyring, lambda: [context.key])

    async def is_rotation_due(head: Head) -> bool:
        return head.config.awaits_keys and has_committee(head.config)

    repeat = partial(_repeat_when_due, context, wait_for_change)
    await gather_all(
        [
            repeat(is_rotation_due, partial(rotate_due_keys, context)),
            repeat(sharer.list_current_shares, sharer.share_current_keys),
        ]
    )
