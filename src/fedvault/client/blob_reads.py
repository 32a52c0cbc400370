"""Verified reads of updates and models."""

import asyncio
from collections.abc import Awaitable, Sequence
from contextlib import suppress
from functools import partial

from fedvault.audit.record_descriptions import quote_text
from fedvault.client import results
from fedvault.client.ledger_reads import fetch_erasures, read_recent_head
from fedvault.client.progress import wait_with_progress
from fedvault.client.session import Session
from fedvault.client.stage_log import logger
from fedvault.errors import FedvaultError, IntegrityError, RefusedError, UnavailableError
from fedvault.formats import requests
from fedvault.formats.blobs import MODEL_MEMBER, Blob
from fedvault.formats.plans import parse_plan
from fedvault.formats.round_records import ModelRecord, UpdateRecord
from fedvault.formats.statements import Manifest, Statement, StoredModel
from fedvault.home.training_log import TrainingLog
from fedvault.ledger.audits import list_model_disputes
from fedvault.ledger.retractions import find_rollback_index
from fedvault.remote.blob_lookup import check_stored, find_certified, locate_blob
from fedvault.remote.keyring import try_content_keys
from fedvault.remote.ledger_client import Head, LedgerClient
from fedvault.remote.new_models import download_model, fetch_model_table
from fedvault.remote.shard_reader import BlobSource, get_endpoints
from fedvault.runtime.tasks import set_stage, start_tasks
from fedvault.shards.errors import InvalidBlobError, describe_blob
from fedvault.shards.keys import derive_content_key
from fedvault.transfers.model_routes import ModelRoutes

READ_RETRY_SECONDS = 0.5


class _EarlyDownload:
    """The download of a round's model from its aggregators and relays, while the holders store it."""

    def __init__(self, session: Session) -> None:
        self._session = session
        # The attested model, once its download has begun.
        self.model: StoredModel | None = None

    async def run(self, round_number: int) -> memoryview | None:
        """Return the bytes of `model`, or None if they have to come from the holders."""
        session, genesis = self._session, self._session.genesis
        with suppress(FedvaultError):
            head = await wait_with_progress(
                session.ledger,
                f"round {round_number} to end",
                session.ledger.wait_for_head(decided_round=round_number),
            )
            if head.state.round.number != round_number:
                return None
            set_stage(f"waiting for the aggregators to attest the model of round {round_number}")
            model, table = await fetch_model_table(session.downloads, genesis, head)
            self.model, header = model, model.blob.header
            set_stage(f"reading {describe_blob(header)}")
            cipher = await session.keyring.wait_for_model_cipher(session.ledger, header, model.key_generation)
            routes = ModelRoutes(genesis, head.config, head.state.absent_aggregators)
            payload = session.buffers.allocate(header.length)
            await download_model(session.downloads, routes, session.home.name, cipher, table, payload)
            cipher.verify_fingerprint(table.hashes, model.fingerprint)
            set_stage(f"waiting for the ledger to certify {describe_blob(header)}")
            return payload
        return None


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
    content_key: bytes,
) -> memoryview:
    """Return the bytes with `fingerprint`. If `holders` fail, the blob is located again.

    Without `retries`, the failure of those holders is final.
    """
    header = blob.header
    # All members read a model at once, so they spread evenly over its holders.
    names = [*session.ledger.head.config.active_members, session.home.name]
    first_shard = names.index(session.home.name) * header.code.data_shards if header.is_model else 0
    set_stage(f"reading {describe_blob(header)}")
    payload, is_located = session.buffers.allocate(header.length), False
    while True:
        source = BlobSource(blob, get_endpoints(session.ledger.head.config, holders), first_shard)
        try:
            await session.reader.read_payload(source, fingerprint, payload, content_key)
            return payload
        except (IntegrityError, UnavailableError) as error:
            if isinstance(error, InvalidBlobError) or (
                is_located and (isinstance(error, IntegrityError) or not retries)
            ):
                raise
            _, entry = await locate_blob(session.ledger, header.round_number, header.member)
            check_stored(entry)
            holders = entry.holders
            session.check_client_key()
            _check_participant(session, header.member)
            set_stage(f"retrying: {error}", "unavailable")
            await asyncio.sleep(READ_RETRY_SECONDS if is_located else 0)
            is_located = True


async def read_model_payload(
    session: Session, model: StoredModel, holders: Sequence[int], *, retries: bool = True
) -> memoryview:
    content_keys = await session.keyring.wait_for_content_keys(session.ledger, model)
    read = partial(_read_payload, session, model.blob, holders, model.fingerprint, retries)
    return await try_content_keys(content_keys, read)


async def _wait_for_height(ledger: LedgerClient, height: int) -> None:
    if ledger.head.header.height < height:
        await ledger.wait_for_head(height)


async def _download_model(
    session: Session, located: requests.LocatedRecord, download: Awaitable[memoryview | None] | None = None
) -> tuple[Manifest, memoryview]:
    """Return the record's manifest and model. The session's head is then as new as the record's proof."""
    assert isinstance(located.proof.record, ModelRecord)
    manifest = located.proof.record.attested.manifest
    round_number = manifest.round_number
    if (model := manifest.model) is None:
        raise RefusedError(
            f"round {round_number} ended without a model: it had {len(manifest.inputs)} usable updates",
            "not_found",
        )
    height = located.proof.anchor.commit.header.height
    async with start_tasks(_wait_for_height(session.ledger, height)) as (head_read,):
        set_stage(f"reading {describe_blob(model.blob.header)}")
        payload = await download if download else None
        if payload is None:
            payload = await read_model_payload(session, model, located.holders)
        await head_read
    if not session.model_layout.matches(payload):
        raise IntegrityError(f"the certified model of round {round_number} does not match the adapter spec")
    return manifest, payload


async def read_model(session: Session, round_number: int) -> tuple[Manifest, memoryview]:
    """Return the manifest and the model of an ended round, without an entry in the training log."""
    return await _download_model(session, await find_certified(session.ledger, round_number, MODEL_MEMBER))


async def fetch_model(session: Session, round_number: int) -> results.Model:
    await read_recent_head(session.ledger)
    located = await find_certified(session.ledger, round_number, MODEL_MEMBER)
    return await _complete_model_read(session, located)


async def wait_for_model(session: Session, round_number: int) -> results.Model:
    early = _EarlyDownload(session)
    async with start_tasks(early.run(round_number)) as (download,):
        located = await find_certified(session.ledger, round_number, MODEL_MEMBER, wait=True)
        assert isinstance(located.proof.record, ModelRecord)
        is_certified_model = early.model == located.proof.record.attested.manifest.model
        if not is_certified_model:
            download.cancel()
        model = await _complete_model_read(session, located, download if is_certified_model else None)
    session.prepare_next_submission()
    return model


async def fetch_latest_model(session: Session) -> results.Model:
    """Return the model that the current round starts from."""
    head = await session.ledger.read_barrier()
    if (parent := head.state.round.parent) is None:
        return await wait_for_model(session, 0)
    located = await find_certified(session.ledger, parent.round_number, MODEL_MEMBER)
    return await _complete_model_read(session, located, head=head)


async def _complete_model_read(
    session: Session,
    located: requests.LocatedRecord,
    download: Awaitable[memoryview | None] | None = None,
    head: Head | None = None,
) -> results.Model:
    """Return the model as of `head`, by default the newest, and add the read to a member's training log."""
    manifest, payload = await _download_model(session, located, download)
    assert manifest.model
    ledger, head = session.ledger, head or session.ledger.head
    state = next_state = head.state
    number, parent = manifest.round_number, state.round.parent
    is_parent = parent is not None and parent.round_number == number
    if (state.round.number, state.round.close_index) != (number + 1, None):
        next_state = (await ledger.get_opening_state(number + 1, located.proof.header)).for_task(ledger.task)
    next_config = head.round_config if is_parent else await ledger.get_config(next_state.round.config_digest)
    if session.home.identity.kind == "member":
        TrainingLog(session.home, state.task).record_read(number, state.rollbacks, is_parent)
    # One lying auditor must not stop the training, so a dispute does not refuse the model.
    disputes = list_model_disputes(state, manifest.round_id)
    for dispute in disputes:
        logger.warning("model %s may be wrong: %s", manifest.round_id, dispute.describe())
    return results.Model(
        number,
        manifest.model.fingerprint.hex(),
        state.round.number if is_parent else number + 1,
        results.Manifest.from_certified(manifest),
        payload,
        session.model_layout.get_tensors(payload),
        session.definition.spec,
        find_rollback_index(state.rollbacks, number),
        parse_plan(next_config.for_task(ledger.task).task.plan),
        is_parent and state.is_finished,
        results.convert_time(next_state.last_close_ms),
        ledger.task,
        session.genesis.name,
        session.genesis.consortium_id.hex(),
        disputes,
    )


async def _read_update_payload(
    session: Session, statement: Statement, holders: Sequence[int], retries: bool
) -> memoryview:
    """A sender derives its own content key from one of its secrets, unless it has lost that secret."""
    read = partial(_read_payload, session, statement.blob, holders, statement.fingerprint, retries)
    is_own = statement.member == session.home.name
    if is_own:
        context = (
            session.genesis.consortium_id,
            statement.blob.header,
            statement.key_generation,
            statement.fingerprint,
        )
        own_secrets = reversed(session.home.load_secrets("decryption"))
        with suppress(InvalidBlobError):
            return await try_content_keys(
                [derive_content_key(secret, *context) for secret in own_secrets], read
            )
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
    session: Session, round_number: int, member: str, *, retries: bool = True
) -> results.Update:
    if member == MODEL_MEMBER:
        raise RefusedError("no member has an empty name", "not_found")
    located = await find_certified(session.ledger, round_number, member)
    assert isinstance(located.proof.record, UpdateRecord)
    statement, name = located.proof.record.signed.statement, session.home.name
    # A former reader still has the key, but every holder would refuse it until the timeout.
    is_other_member = name != member and name in session.ledger.head.config.members_by_name
    if is_other_member and (await session.ledger.read_barrier()).config.update_readers != "members":
        raise RefusedError(f"{name!r} may not read updates other than its own")
    if session.genesis.allows_erasure:
        await _check_not_erased(session.ledger, statement, located.proof.ledger_index)
    payload = await _read_update_payload(session, statement, located.holders, retries)
    fingerprint, ledger_index = statement.fingerprint.hex(), located.proof.ledger_index
    return results.Update(round_number, member, fingerprint, ledger_index, payload, session.definition.spec)
