"""The calls to a round's inspectors. One that is down or lies delays only an approval, and briefly.

The functions retry until they are cancelled. `round_config` is the config that the round pins.
"""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from contextlib import asynccontextmanager, suppress
from typing import Any, TypeAlias

from fedvault.errors import (
    FedvaultError,
    IntegrityError,
    InvalidInputError,
    RefusedError,
    UnavailableError,
    create_error,
)
from fedvault.formats.config import Config, Endpoint
from fedvault.formats.encoding import Name, Signature, Tag
from fedvault.formats.inspector_requests import GetInvestigatedSeeds, GetReleasedSeeds, InspectUpdate
from fedvault.formats.masking import Masking, SeedList
from fedvault.formats.signatures import is_signature_valid
from fedvault.formats.statements import MemberSignature, SignedStatement, Statement
from fedvault.formats.thresholds import compute_majority
from fedvault.ledger.access.authorization import check_sender
from fedvault.ledger.inspector_endpoints import get_inspector_endpoint
from fedvault.masking.rounds import MaskParameters
from fedvault.masking.seeds import hash_seeds, is_release_valid, list_released_seeds
from fedvault.network.pool import ConnectionPool
from fedvault.remote.ledger_client import LedgerClient
from fedvault.runtime.tasks import (
    set_timeout_cause,
    start_background_task,
    start_tasks,
    wait_at_most,
    wait_for_first,
)

# A repeated request joins the work of the first one, so this timeout only detects a lost connection.
ATTEMPT_SECONDS = 60.0
MIN_RETRY_SECONDS, MAX_RETRY_SECONDS = 0.05, 1.0
# The standbys are asked no sooner than this long after the first approval, unless an inspector fails.
MIN_STANDBY_SECONDS = 0.5
# An inspector whose copy of the ledger lags gives these refusals to a correct caller.
_TEMPORARY_REFUSAL_CODES = ("unauthorized", "round_not_open")

# An inspector's name, and its reply or error.
_Outcome: TypeAlias = tuple[str, Any]


def _is_refusal(outcome: object) -> bool:
    return isinstance(outcome, RefusedError | InvalidInputError)


def _get_endpoint(ledger: LedgerClient, round_config: Config, name: str) -> Endpoint:
    return get_inspector_endpoint(ledger.shared.head.config, round_config, name)


async def _follow_heads(ledger: LedgerClient, signed: SignedStatement, has_failure: asyncio.Event) -> None:
    """An inspector that cannot be reached may have a new address or key.

    Raise RefusedError once a quorum refuses the caller or the submit key of `signed`, since then no
    inspector's refusal is temporary.
    """
    await has_failure.wait()
    while True:
        with suppress(FedvaultError):
            head = await ledger.resolve_task()
            while True:
                check_sender(ledger.genesis, head.config, signed)
                head = await ledger.wait_for_head(head.header.height + 1)
        with suppress(UnavailableError, IntegrityError):
            check_sender(ledger.genesis, (await ledger.read_barrier()).config, signed)
        await asyncio.sleep(MAX_RETRY_SECONDS)


@asynccontextmanager
async def _poll_inspectors(
    pool: ConnectionPool, ledger: LedgerClient, round_config: Config, request: object, reply_type: Any
) -> AsyncIterator[Callable[[], Awaitable[_Outcome]]]:
    """Repeat `request` to each inspector during the block. Yield the function that awaits an outcome."""
    outcomes: asyncio.Queue[_Outcome] = asyncio.Queue(len(round_config.active_inspectors))

    async def poll(name: str) -> None:
        delay = MIN_RETRY_SECONDS
        while True:
            endpoint = _get_endpoint(ledger, round_config, name)
            try:
                outcome = await pool.call(endpoint, request, reply_type, timeout=ATTEMPT_SECONDS)
            except FedvaultError as error:
                set_timeout_cause(f"the inspector {name!r}: {error}")
                outcome = error
            await outcomes.put((name, outcome))
            await asyncio.sleep(delay)
            delay = min(2 * delay, MAX_RETRY_SECONDS)

    async with start_tasks(*map(poll, round_config.active_inspectors)):
        yield outcomes.get


def _combine_refusals(subject: str, refusals: Mapping[str, FedvaultError]) -> FedvaultError:
    code = Counter(error.code for error in refusals.values()).most_common(1)[0][0]
    causes = "; ".join(f"{name}: {error}" for name, error in sorted(refusals.items()))
    return create_error(code, f"the inspectors refuse {subject} ({causes})")


def list_standbys(round_config: Config, statement: Statement) -> list[str]:
    """Return the inspectors that a majority does not need. They rotate over the senders and the rounds."""
    names = sorted(round_config.active_inspectors)
    start = statement.round_number + sum(name < statement.member for name in round_config.trainers)
    indexes = range(start, start + len(names) - compute_majority(len(names)))
    return [names[index % len(names)] for index in indexes]


async def _wait_until_late(has_approval: asyncio.Event, is_needed: asyncio.Event | None) -> None:
    """Every majority has a correct inspector, so the first approval is no later than a correct one."""
    loop = asyncio.get_running_loop()
    start_time = loop.time()
    await has_approval.wait()
    approval_seconds = loop.time() - start_time
    await asyncio.sleep(MIN_STANDBY_SECONDS)
    if is_needed:
        await wait_at_most(is_needed.wait(), approval_seconds)


async def collect_approvals(
    pool: ConnectionPool,
    ledger: LedgerClient,
    round_config: Config,
    signed: SignedStatement,
    seeds: bytes,
    report_cause: Callable[[str], None] = set_timeout_cause,
    is_needed: asyncio.Event | None = None,
) -> tuple[MemberSignature, ...]:
    """Return the `approvals` of a MaskedUpdateRecord.

    A standby stores the seeds, and expands them only once another inspector has failed or is late, and on
    cores that its own senders leave idle. Until `is_needed` is set, the caller has other work, and an
    inspector may take twice as long as the first.
    Raise the inspectors' RefusedError or InvalidInputError once their refusals leave no majority.
    """
    claim = signed.statement.inspection_claim
    inspectors, consortium_id = round_config.active_inspectors, ledger.genesis.consortium_id
    required_count = compute_majority(len(inspectors))
    approvals: dict[str, bytes] = {}
    refusals: dict[str, FedvaultError] = {}
    is_settled, has_approval, has_failure = asyncio.Event(), asyncio.Event(), asyncio.Event()

    async def send_request(name: str, is_standby: bool) -> None:
        endpoint = _get_endpoint(ledger, round_config, name)
        request = InspectUpdate(signed, seeds, is_standby)
        signature = await pool.call(endpoint, request, Signature | None, timeout=ATTEMPT_SECONDS)
        if is_standby:
            return
        if not signature or not is_signature_valid(
            inspectors[name].endpoint.public_key, Tag.INSPECTION, consortium_id, claim, signature
        ):
            raise IntegrityError("its signature is invalid")
        approvals[name] = signature
        has_approval.set()

    async def repeat_request(name: str, is_standby: bool) -> None:
        delay = MIN_RETRY_SECONDS
        while not is_settled.is_set():
            try:
                await send_request(name, is_standby)
                break
            except FedvaultError as error:
                is_final = _is_refusal(error) and error.code not in _TEMPORARY_REFUSAL_CODES
                if not is_standby:
                    has_failure.set()
                    # A refusal is not repeated, so another inspector's retries must not hide it.
                    causes = (refusals | {name: error}).items()
                    report_cause("; ".join(f"the inspector {key!r}: {cause}" for key, cause in causes))
                    if is_final:
                        refusals[name] = error
                if is_final:
                    break
            await wait_at_most(is_settled.wait(), delay)
            delay = min(2 * delay, MAX_RETRY_SECONDS)
        if len(approvals) >= required_count or len(inspectors) - len(refusals) < required_count:
            is_settled.set()

    async def send_seeds(name: str) -> None:
        with suppress(FedvaultError):
            await send_request(name, True)

    if not inspectors:
        raise InvalidInputError(f"round {signed.statement.round_id} pins no inspector")
    standbys = list_standbys(round_config, signed.statement)
    seed_tasks = [start_background_task(repeat_request(name, True)) for name in standbys]
    asked_names = [name for name in inspectors if name not in standbys]
    try:
        async with start_tasks(*(repeat_request(name, False) for name in asked_names)) as tasks:
            tasks.append(follower := asyncio.create_task(_follow_heads(ledger, signed, has_failure)))
            follower.add_done_callback(lambda _: is_settled.set())
            await wait_for_first(
                is_settled.wait(), has_failure.wait(), _wait_until_late(has_approval, is_needed)
            )
            if not is_settled.is_set():
                tasks += [asyncio.create_task(repeat_request(name, False)) for name in standbys]
                await is_settled.wait()
            if follower.done() and len(approvals) < required_count:
                await follower
    finally:
        if len(approvals) < required_count:
            for task in seed_tasks:
                task.cancel()
    if len(approvals) < required_count:
        raise _combine_refusals("the update", refusals)
    # A cancelled request ends a late inspector's expansion. Its seeds are one more source for their release.
    for name in set(asked_names) - approvals.keys() - refusals.keys():
        start_background_task(send_seeds(name))
    return tuple(MemberSignature(*item) for item in sorted(approvals.items())[:required_count])


async def fetch_released_seeds(
    pool: ConnectionPool,
    ledger: LedgerClient,
    round_config: Config,
    parameters: MaskParameters,
    inputs: Mapping[str, Masking] | Awaitable[Mapping[str, Masking]],
    decision: bytes | None = None,
) -> bytes:
    """Return the verified ReleasedSeeds of the decision with `inputs` and the DECISION digest `decision`.

    With an awaitable for `inputs`, the call can start before the decision, which saves a round trip.
    """
    request = GetReleasedSeeds(parameters.masked_round.round_id, decision)
    async with _poll_inspectors(pool, ledger, round_config, request, dict[Name, SeedList]) as get_outcome:
        maskings = inputs if isinstance(inputs, Mapping) else await inputs
        indexes = list_released_seeds(parameters, maskings)
        parts: dict[str, bytes] = {}
        while missing := indexes.keys() - parts.keys():
            _, reply = await get_outcome()
            for member in missing.intersection(() if isinstance(reply, FedvaultError) else reply):
                if is_release_valid(maskings[member], indexes[member], reply[member]):
                    parts[member] = reply[member]
    return b"".join(parts[member] for member in indexes)


async def fetch_investigated_seeds(
    pool: ConnectionPool, ledger: LedgerClient, round_config: Config, statement: Statement
) -> bytes:
    """Return the verified SeedList of the certified, masked `statement`, for the investigation's auditor.

    Raise the inspectors' RefusedError or InvalidInputError once all of them have refused.
    """
    assert statement.masking is not None
    request = GetInvestigatedSeeds(statement.round_id, statement.member)
    current = ledger.shared.head.config.active_inspectors
    # A removed inspector may never answer, so only the current ones' refusals are awaited.
    awaited_names = round_config.active_inspectors.keys() & current.keys()
    refusals: dict[str, FedvaultError] = {}
    async with _poll_inspectors(pool, ledger, round_config, request, SeedList) as get_outcome:
        while not (refusals and awaited_names <= refusals.keys()):
            name, reply = await get_outcome()
            if isinstance(reply, bytes):
                if hash_seeds(reply) == statement.masking.seed_hashes[0]:
                    return reply
                refusals[name] = RefusedError("its seeds do not match the seed_hashes", "not_found")
            elif _is_refusal(reply):
                refusals[name] = reply
    raise _combine_refusals(f"the seeds of {statement.member!r} in round {statement.round_id}", refusals)
