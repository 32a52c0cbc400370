"""Creation and confirmation of the group keys' generations."""

import asyncio
import logging
import secrets
from contextlib import suppress

from msgspec.structs import replace

from fedvault.errors import FedvaultError, IntegrityError, RefusedError, UnavailableError
from fedvault.formats.aggregator_requests import ConfirmGroupKey
from fedvault.formats.config import GROUPS, Endpoint, GroupKey
from fedvault.formats.encoding import Signature, Tag
from fedvault.formats.key_records import KeyGenerationRecord
from fedvault.formats.round_ids import describe_task
from fedvault.formats.statements import MemberSignature
from fedvault.ledger.access.group_keys import build_confirmation, check_next_generation
from fedvault.ledger.access.readers import list_reader_keys
from fedvault.remote.ledger_client import Head
from fedvault.runtime.tasks import start_tasks
from fedvault.services.aggregator.context import AggregatorContext
from fedvault.shards.keys import KEY_BYTES, build_group_key

CONFIRMATION_TIMEOUT_SECONDS = 10.0

logger = logging.getLogger(__name__)


async def confirm_group_key(context: AggregatorContext, proposer: str, request: ConfirmGroupKey) -> bytes:
    """Sign a generation that is due, if every reader's wrapped secret is the one that the secret gives."""
    ledger, key = context.ledger, request.key
    await ledger.wait_for_known_height(request.height, CONFIRMATION_TIMEOUT_SECONDS)
    config = ledger.head.config.for_task(key.task)
    # The proposer knows the secret, so it must be among the very readers for which this signature is valid.
    if proposer not in config.active_aggregators:
        raise RefusedError(f"{proposer} is not an aggregator")
    check_next_generation(config, key)
    secret = context.keyring.unwrap_secret(key)
    if secret is None or key != build_group_key(secret, key.key_id, list_reader_keys(config, key.group)):
        raise IntegrityError(
            f"generation {key.generation} of the {key.group} key has an invalid wrapped secret"
        )
    return context.sign(Tag.KEY_GENERATION, build_confirmation(config, key))


async def _collect_confirmations(
    context: AggregatorContext, head: Head, key: GroupKey
) -> KeyGenerationRecord:
    request, value = ConfirmGroupKey(key, head.header.height), build_confirmation(head.config, key)

    async def request_signature(name: str, endpoint: Endpoint) -> MemberSignature:
        if name == context.home.name:
            return MemberSignature(name, await confirm_group_key(context, name, request))
        signature = await context.pool.call(
            endpoint, request, Signature, timeout=CONFIRMATION_TIMEOUT_SECONDS
        )
        return MemberSignature(name, signature)

    signatures, threshold = list[MemberSignature](), head.config.aggregator_threshold
    calls = (request_signature(name, item.endpoint) for name, item in head.config.active_aggregators.items())
    async with start_tasks(*calls) as tasks:
        for reply in asyncio.as_completed(tasks):
            with suppress(FedvaultError):
                item = await reply
                if context.is_signed_by(item.member, Tag.KEY_GENERATION, value, item.signature):
                    signatures.append(item)
            if len(signatures) == threshold:
                return KeyGenerationRecord(key, tuple(sorted(signatures, key=lambda item: item.member)))
            # Another aggregator may have been faster, or the readers may have changed.
            check_next_generation(context.ledger.head.config, key)
    raise UnavailableError(
        f"{len(signatures)} aggregators confirmed the new {key.group} key, expected {threshold}"
    )


async def rotate_due_keys(context: AggregatorContext) -> None:
    """Commit a new generation of each group key that needs one."""
    for group in GROUPS:
        head = await context.ledger.read_barrier()
        current = head.config.get_group_key(group)
        if current.needs_rotation:
            key_id = replace(current.key_id, generation=current.generation + 1)
            key = build_group_key(
                secrets.token_bytes(KEY_BYTES), key_id, list_reader_keys(head.config, group)
            )
            await context.ledger.submit_record(await _collect_confirmations(context, head, key))
            logger.info(
                "created generation %d of the %s key%s", key.generation, group, describe_task(key.task)
            )
