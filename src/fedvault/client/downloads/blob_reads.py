"""Verified reads of updates and models."""

import asyncio
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, nullcontext, suppress
from functools import partial
from typing import Literal, NamedTuple

from fedvault.audit.record_descriptions import quote_text
from fedvault.client import results
from fedvault.client.downloads.early_downloads import EarlyDownload, download_certified_delta
from fedvault.client.queries.ledger_reads import fetch_erasures, read_recent_head
from fedvault.client.session import Session
from fedvault.errors import IntegrityError, RefusedError, UnavailableError
from fedvault.formats import requests
from fedvault.formats.blobs import MODEL_MEMBER, Blob
from fedvault.formats.blocks import Header
from fedvault.formats.round_records import ModelRecord, UpdateRecord
from fedvault.formats.statements import Manifest, Statement, StoredModel
from fedvault.remote.blob_lookup import check_stored, find_certified, locate_blob
from fedvault.remote.keyring import check_auditor_approval, try_content_keys
from fedvault.remote.ledger_client import LedgerClient
from fedvault.remote.new_models import connect_sources
from fedvault.remote.payload_drafts import PayloadDraft
from fedvault.remote.shard_reader import BlobSource, get_endpoints, list_spare_sources
from fedvault.runtime.tasks import set_stage, start_tasks
from fedvault.shards.errors import InvalidBlobError, describe_blob
from fedvault.shards.geometry import Geometry
from fedvault.shards.keys import derive_content_key

READ_RETRY_SECONDS = 0.5


class CertifiedModel(NamedTuple):
    """A verified model. `header` is that of the block with its record."""

    manifest: Manifest
    header: Header
    payload: memoryview


@contextmanager
def _open_draft(session: Session, kind: Literal["model", "update"], length: int) -> Iterator[PayloadDraft]:
    """Yield a draft that continues the home's interrupted download. Any refusal deletes it.

    No erasure reaches a home, so an update that can be erased leaves no file.
    """
    prefix = session.home.directory / "cache" / "downloads" / f"{session.ledger.task}.{kind}"
    is_transient = kind == "update" and session.genesis.allows_erasure
    draft, is_interrupted = PayloadDraft(length, session.buffers, prefix, is_transient=is_transient), False
    try:
        yield draft
    except (UnavailableError, asyncio.CancelledError):
        is_interrupted = True
        raise
    finally:
        draft.close(keeps_file=is_interrupted)


def _check_participant(session: Session, owner: str) -> None:
    """A former participant still has the key, but every holder would refuse it until the timeout."""
    name, config = session.home.name, session.ledger.head.config
    if name != owner and name in config.members_by_name:
        config.get_trainer(name)


async def _read_payload(
    session: Session,
    blob: Blob,
    holders: Sequence[int],
    fingerprint: bytes,
    retries: bool,
    draft: PayloadDraft,
    content_key: bytes,
) -> memoryview:
    """Return the bytes with `fingerprint`. If `holders` fail, the blob is located again.

    Without `retries`, the failure of those holders is final.
    """
    header = blob.header
    # All members read a model at once, so they spread evenly over its holders.
    names = [*session.ledger.head.config.active_members, session.home.name]
    first_shard = names.index(session.home.name) * header.code.data_shards if header.is_model else 0
    reader = session.model_reader if header.is_model else session.update_reader
    set_stage(f"reading {describe_blob(header)}")
    source = BlobSource(blob, get_endpoints(session.ledger.head.config, holders), first_shard)
    is_located = False
    while True:
        try:
            await reader.read_payload(source, fingerprint, draft, content_key)
            return draft.get_payload()
        except (IntegrityError, UnavailableError) as error:
            if isinstance(error, InvalidBlobError) or (
                is_located and (isinstance(error, IntegrityError) or not retries)
            ):
                raise
            _, entry = await locate_blob(session.ledger, header.round_number, header.member)
            check_stored(entry)
            config = session.ledger.head.config
            endpoints, spares = get_endpoints(config, entry.holders), list_spare_sources(config, entry)
            source = BlobSource(blob, endpoints, first_shard, spare_sources=spares)
            session.check_client_key()
            _check_participant(session, header.member)
            await check_auditor_approval(session.ledger, session.home.name)
            set_stage(f"retrying: {error}", "unavailable")
            await asyncio.sleep(READ_RETRY_SECONDS if is_located else 0)
            is_located = True


async def read_model_payload(
    session: Session,
    model: StoredModel,
    holders: Sequence[int],
    *,
    retries: bool = True,
    draft: PayloadDraft | None = None,
) -> memoryview:
    """Without a `draft`, the payload is only in memory."""
    draft = draft or PayloadDraft(model.blob.header.length, session.buffers)
    content_keys = await session.keyring.wait_for_content_keys(session.ledger, model)
    read = partial(_read_payload, session, model.blob, holders, model.fingerprint, retries, draft)
    # The data connections open while the hash table is read. About half of a shard is in transfer at a time.
    peers = filter(None, get_endpoints(session.ledger.head.config, holders))
    body_bytes = dict.fromkeys(peers, Geometry(model.blob.header).shard_bytes // 2)
    async with start_tasks(connect_sources(session.pool, body_bytes)):
        return await try_content_keys(content_keys, read)


async def _wait_for_height(ledger: LedgerClient, height: int) -> None:
    if ledger.head.header.height < height:
        await ledger.wait_for_head(height)


async def _read_certified_model(
    session: Session,
    located: requests.LocatedRecord,
    draft: PayloadDraft,
    early: EarlyDownload | None,
    uses_cache: bool,
) -> CertifiedModel:
    """Return the record's model. The session's head is then as new as the record's proof."""
    assert isinstance(located.proof.record, ModelRecord)
    manifest, ledger = located.proof.record.attested.manifest, session.ledger
    round_number = manifest.round_number
    if (model := manifest.model) is None:
        raise RefusedError(
            f"round {round_number} ended without a model: it had {len(manifest.inputs)} usable updates",
            "not_found",
        )
    height = located.proof.anchor.commit.header.height
    async with start_tasks(_wait_for_height(ledger, height)) as (head_read,):
        set_stage(f"reading {describe_blob(model.blob.header)}")
        payload = cached = await session.model_cache.load_model(model.fingerprint) if uses_cache else None
        if payload is None and early and early.has_started:
            payload = await early.finish(model)
        # An early download can fail only because the attestation was late. The model is certified now, so
        # the aggregators have the delta, and a second request is cheaper than a read of the whole model.
        if payload is None and (not (early and early.has_started) or early.has_failed):
            payload = await download_certified_delta(session, manifest, head_read, draft)
        if payload is None:
            payload = await read_model_payload(session, model, located.holders, draft=draft)
        await head_read
    if not session.model_layout.matches(payload):
        raise IntegrityError(f"the certified model of round {round_number} does not match the adapter spec")
    if cached is None and draft.is_large:
        await session.model_cache.save_large_model(ledger.head, model, draft)
    elif cached is None:
        session.model_cache.save_model(ledger.head, model, payload, draft.copy)
    return CertifiedModel(manifest, located.proof.header, payload)


async def read_model(session: Session, round_number: int, *, uses_cache: bool = True) -> CertifiedModel:
    """Return the model of an ended round, in a buffer of the caller's own.

    Without `uses_cache`, the servers must send it even if the home has it.
    """
    located = await find_certified(session.ledger, round_number, MODEL_MEMBER)
    with _open_draft(session, "model", session.definition.model_shape.length) as draft:
        return await _read_certified_model(session, located, draft, None, uses_cache)


async def read_new_model(session: Session, round_number: int) -> CertifiedModel:
    """Return the round's model as soon as it is certified."""
    with _open_draft(session, "model", session.definition.model_shape.length) as draft:
        async with EarlyDownload(session, round_number, draft).start_at_decision() as early:
            located = await find_certified(session.ledger, round_number, MODEL_MEMBER, wait=True)
            if not early.has_started:
                await early.cancel()
            return await _read_certified_model(session, located, draft, early, uses_cache=False)


def derive_own_content_keys(session: Session, statement: Statement) -> list[bytes]:
    """Return the content key that each of the home's secrets gives for its update, the newest first."""
    context = (
        session.genesis.consortium_id,
        statement.blob.header,
        statement.key_generation,
        statement.key_context,
    )
    return [derive_content_key(item, *context) for item in reversed(session.home.load_secrets("decryption"))]


async def _read_update_payload(
    session: Session, statement: Statement, holders: Sequence[int], retries: bool, draft: PayloadDraft
) -> memoryview:
    """A sender derives its own content key from one of its secrets, unless it has lost that secret."""
    read = partial(_read_payload, session, statement.blob, holders, statement.fingerprint, retries, draft)
    is_own = statement.member == session.home.name
    if is_own:
        with suppress(InvalidBlobError):
            return await try_content_keys(derive_own_content_keys(session, statement), read)
    try:
        content_keys = await session.keyring.wait_for_content_keys(session.ledger, statement)
    except RefusedError as error:
        if not is_own:
            raise
        raise RefusedError(
            f"no secret in {session.home.get_key_path('decryption')} opens this update; "
            "restore the key file that submitted it, or ask an auditor for the update"
        ) from error
    return await try_content_keys(content_keys, read)


async def _check_not_erased(ledger: LedgerClient, statement: Statement, ledger_index: int) -> None:
    """The holders may not have seen the erasure yet."""
    state = (await read_recent_head(ledger)).state
    if entry := (await fetch_erasures(ledger, state, statement.round_id, ledger_index)).get(statement.member):
        raise RefusedError(
            f"the proposal executed at ledger index {entry.ledger_index} has erased "
            f"{describe_blob(statement.blob.header)}, with the reason {quote_text(entry.reason)}",
            "erased",
        )


async def fetch_update(
    session: Session, round_number: int, member: str, *, retries: bool = True, uses_home: bool = False
) -> results.Update:
    """With `uses_home`, a large or interrupted download has a file in the home."""
    if member == MODEL_MEMBER:
        raise RefusedError("no member has an empty name", "not_found")
    located = await find_certified(session.ledger, round_number, member)
    assert isinstance(located.proof.record, UpdateRecord)
    statement, name = located.proof.record.signed.statement, session.home.name
    # A former reader still has the key, but every holder would refuse it until the timeout.
    is_other_member = name != member and name in session.ledger.head.config.members_by_name
    is_restricted = is_other_member and not statement.masking
    if is_restricted and (await session.ledger.read_barrier()).config.update_readers != "members":
        raise RefusedError(f"{name!r} may not read updates other than its own")
    length = statement.blob.header.length
    with (
        _open_draft(session, "update", length)
        if uses_home
        else nullcontext(PayloadDraft(length, session.buffers)) as draft
    ):
        if session.genesis.allows_erasure:
            await _check_not_erased(session.ledger, statement, located.proof.ledger_index)
        payload = await _read_update_payload(session, statement, located.holders, retries, draft)
    fingerprint, ledger_index = statement.fingerprint.hex(), located.proof.ledger_index
    spec, size = session.definition.spec, statement.blob.header.size
    return results.Update(
        round_number,
        member,
        fingerprint,
        ledger_index,
        payload,
        spec,
        statement.task,
        size,
        statement.masking,
    )
