"""The collection of a validator quorum's signatures of one value, each with its signer's time."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress

from fedvault.errors import FedvaultError, UnavailableError
from fedvault.formats.config import Config, Endpoint
from fedvault.formats.encoding import Tag
from fedvault.formats.signatures import is_signature_valid
from fedvault.formats.statements import ValidatorSignatures
from fedvault.formats.storage_requests import TimedVote
from fedvault.formats.thresholds import compute_quorum
from fedvault.runtime.tasks import start_tasks


async def collect_timed_votes(
    consortium_id: bytes,
    config: Config,
    tag: Tag,
    value: object,
    request_vote: Callable[[Endpoint], Awaitable[TimedVote | None]],
) -> tuple[ValidatorSignatures, tuple[int, ...]]:
    """Ask every validator, and return the first quorum's signatures and times; raise UnavailableError."""
    endpoints, votes = list(config.validator_endpoints.values()), dict[int, TimedVote]()
    quorum = compute_quorum(len(endpoints))

    async def add_vote(index: int) -> None:
        with suppress(FedvaultError):
            vote, key = await request_vote(endpoints[index]), endpoints[index].public_key
            if vote and is_signature_valid(key, tag, consortium_id, (value, vote.time_ms), vote.signature):
                votes[index] = vote

    async with start_tasks(*map(add_vote, range(len(endpoints)))) as tasks:
        pending = set(tasks)
        while pending and len(votes) < quorum:
            _, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
    if len(votes) < quorum:
        raise UnavailableError(f"got {len(votes)} {tag.name} votes, expected {quorum}", "no_quorum")
    signatures = ValidatorSignatures.from_mapping({index: vote.signature for index, vote in votes.items()})
    return signatures, tuple(votes[index].time_ms for index in signatures.signers)
