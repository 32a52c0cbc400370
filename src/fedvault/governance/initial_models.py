"""Sending a new task's model 0 to its aggregators, which keep it until the proposal has its approvals."""

import asyncio
import time
from collections import deque

from fedvault.adapters.payload import PayloadBytes
from fedvault.adapters.payload_files import read_model_fingerprint
from fedvault.aggregation.partitions import plan_partitions
from fedvault.client.session import Session
from fedvault.errors import FedvaultError, InvalidInputError, UnavailableError
from fedvault.formats.config import Config
from fedvault.formats.model_requests import INITIAL_MODEL_PART_BYTES, StoreInitialModel
from fedvault.formats.spec import AdapterSpec
from fedvault.remote.task_history import fetch_creation_digest
from fedvault.remote.transfers import MIN_HOLDER_BYTES_PER_SECOND, compute_transfer_timeout
from fedvault.runtime.tasks import set_stage, start_tasks

MIN_GRACE_SECONDS = 1.0


async def upload_initial_model(
    session: Session, config: Config, proposal_digest: bytes, payload: PayloadBytes
) -> list[str]:
    """Send it to a committee of the task that `config` selects, and return the members that have it.

    Another aggregator replaces one that fails. Raise UnavailableError unless the holders are the threshold,
    which includes a correct one. The others ask them.
    """
    fingerprint = session.genesis.get_definition(config).model_fingerprint
    threshold = config.aggregator_threshold
    holders, errors = list[str](), list[str]()
    has_threshold = asyncio.Event()

    async def send_model(name: str) -> bool:
        try:
            for index, start in enumerate(range(0, len(payload), INITIAL_MODEL_PART_BYTES)):
                data = payload[start : start + INITIAL_MODEL_PART_BYTES]
                request = StoreInitialModel(proposal_digest, fingerprint, index)
                endpoint = config.active_aggregators[name].endpoint
                timeout = compute_transfer_timeout(len(committee) * len(data))
                await pool.call(
                    endpoint,
                    request,
                    None,
                    body=data,
                    timeout=timeout,
                    min_byte_rate=MIN_HOLDER_BYTES_PER_SECOND,
                )
        except FedvaultError as error:
            errors.append(f"{name}: {error}")
            return False
        holders.append(name)
        return True

    async def send_with_substitutes(first_name: str) -> None:
        name = first_name
        while not await send_model(name) and substitutes:
            name = substitutes.popleft()
        unfinished.remove(first_name)
        if len(holders) >= threshold or not unfinished:
            has_threshold.set()

    set_stage("sending model 0 to the aggregators")
    committee = [item.organization for item in plan_partitions(session.genesis, config)[0].committee]
    substitutes = deque(name for name in config.active_aggregators if name not in committee)
    unfinished, start_time = [*committee], time.monotonic()
    pool = session.create_proposer_pool()
    try:
        async with start_tasks(*map(send_with_substitutes, committee)) as uploads:
            await has_threshold.wait()
            await asyncio.wait(uploads, timeout=max(time.monotonic() - start_time, MIN_GRACE_SECONDS))
    finally:
        await pool.close()
    if len(holders) < threshold:
        raise UnavailableError(
            f"{len(holders)} aggregators took model 0, expected {threshold}; {'; '.join(errors)}"
        )
    return sorted(holders)


async def upload_model_again(session: Session, spec: AdapterSpec, payload: PayloadBytes) -> list[str]:
    """Like `upload_initial_model`, for the session's task while it is in round 0."""
    head = await session.ledger.read_barrier()
    proposal_digest = await fetch_creation_digest(session.ledger, head.state.round)
    head.config.get_active_member(session.home.name).check_role("validator")
    if (actual := read_model_fingerprint(payload, spec)) != (
        expected := session.definition.model_fingerprint
    ):
        raise InvalidInputError(f"the model has the fingerprint {actual.hex()}, expected {expected.hex()}")
    return await upload_initial_model(session, head.config, proposal_digest, payload)
