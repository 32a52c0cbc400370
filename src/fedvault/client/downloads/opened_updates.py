"""Unmasks a certified update, for its sender or for the auditor of an approved investigation."""

import asyncio
from dataclasses import dataclass

import numpy as np

from fedvault.adapters.payload import Array
from fedvault.adapters.payload_elements import PayloadElements
from fedvault.client import results
from fedvault.client.downloads.blob_reads import fetch_update, read_model
from fedvault.client.queries.ledger_reads import get_round_state
from fedvault.client.session import Session
from fedvault.client.submitting.masked_updates import fetch_pinned_round
from fedvault.client.submitting.signing_keys import find_decryption_secret
from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.round_records import UpdateRecord
from fedvault.masking.layout import SliceLayout
from fedvault.masking.seeds import check_seeds, derive_seeds
from fedvault.masking.sender import open_update
from fedvault.remote.blob_lookup import find_certified
from fedvault.remote.inspectors import fetch_investigated_seeds
from fedvault.runtime.spools import Spool, map_spool, open_spool
from fedvault.runtime.tasks import set_stage, start_tasks


@dataclass(frozen=True, slots=True)
class _Words:
    """The words of a masked payload, which follow `header_bytes`."""

    payload: Spool
    header_bytes: int

    def __len__(self) -> int:
        return (len(self.payload) - self.header_bytes) // 4

    def __getitem__(self, indexes: slice, /) -> Array:
        start, stop = (self.header_bytes + 4 * index for index in indexes.indices(len(self))[:2])
        return np.frombuffer(self.payload[start:stop], "<u4")


async def fetch_opened_update(
    session: Session, round_number: int, member: str, *, retries: bool = True
) -> results.OpenedUpdate:
    ledger, home = session.ledger, session.home
    if member != home.name and home.identity.kind != "auditor":
        raise RefusedError(f"{home.name!r} is no auditor, and may open only its own updates")
    record = (await find_certified(ledger, round_number, member)).proof.record
    assert isinstance(record, UpdateRecord)
    statement = record.signed.statement
    if (masking := statement.masking) is None:
        raise InvalidInputError(
            f"the update of {member!r} in round {statement.round_id} is not masked; read it with `update get`"
        )
    head = await ledger.wait_for_head(min_round=round_number)
    pinned = await fetch_pinned_round(session, head, await get_round_state(ledger, head, round_number))
    parameters, parent = pinned.get_mask_parameters(session), pinned.state.parent
    assert parent is not None
    if member == home.name:
        secret = find_decryption_secret(home, parameters.public_keys[member], "that the round pins")
        check_seeds(member, masking, seeds := derive_seeds(parameters, member, secret, masking.salt))
    else:
        set_stage("waiting for an inspector to send the update's seeds", "unavailable")
        seeds = await fetch_investigated_seeds(session.pool, ledger, pinned.config, statement)
    async with start_tasks(read_model(session, parent.round_number)) as (parent_read,):
        update = await fetch_update(session, round_number, member, retries=retries, uses_home=True)
        parent_payload = (await parent_read).payload
    set_stage("unmasking the update")
    definition, spec, header = session.definition, session.definition.spec, session.model_layout.header
    if len(update.payload) != definition.masked_shape.length:
        raise InvalidInputError(f"update {update.fingerprint} lacks the length of a masked payload")
    words = _Words(open_spool(update.payload), definition.masked_shape.header_bytes)
    parent_elements = PayloadElements(session.model_layout, open_spool(parent_payload))
    output = session.create_spool(definition.model_shape.length)

    def write_payload() -> None:
        output.write_bytes(0, memoryview(header))
        offset, layout = len(header), SliceLayout(spec.element_count)
        for values in open_update(parameters, layout, member, seeds, words, parent_elements):
            output.write_bytes(offset, values.view(np.uint8).data)
            offset += values.nbytes

    await asyncio.to_thread(write_payload)
    return results.OpenedUpdate(
        round_number,
        member,
        update.fingerprint,
        update.ledger_index,
        masking.norm,
        masking.clip_factor,
        map_spool(output),
        spec,
        update.task,
    )
