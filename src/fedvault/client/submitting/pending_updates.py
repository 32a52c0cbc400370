"""Reads the update that an earlier call has left unsaved."""

import logging
from contextlib import suppress
from functools import partial
from typing import TYPE_CHECKING

from fedvault.client.downloads.blob_reads import derive_own_content_keys
from fedvault.client.session import Session
from fedvault.client.submitting.updates import NewUpdate, Origin
from fedvault.errors import IntegrityError, InvalidInputError, UnavailableError
from fedvault.formats.round_ids import RoundId, split_round_id
from fedvault.home.outbox import OutboxFile
from fedvault.home.signing_log import StoredUpdate
from fedvault.remote.keyring import try_content_keys
from fedvault.remote.payload_drafts import PayloadDraft
from fedvault.remote.shard_reader import BlobSource, get_endpoints
from fedvault.remote.stored_shards import is_blob_lost
from fedvault.shards.errors import InvalidBlobError

if TYPE_CHECKING:
    from fedvault.adapters.payload import PayloadBytes

logger = logging.getLogger(__name__)


def _create_origin(
    round_id: RoundId, parent: bytes, reference: str, payload: "PayloadBytes | None"
) -> Origin:
    task, number = split_round_id(round_id)
    return Origin(None, (parent,), task, reference, number, payload)


def read_pending_update(
    session: Session, round_id: RoundId, parent: bytes, parent_payload: "PayloadBytes | None"
) -> NewUpdate | None:
    """Return the verified update in the round's outbox file. `parent` is the round's parent's fingerprint.

    A file is removed if it is damaged, as after a power loss during the upload, or if it has another parent,
    as after the ledger is restored from a backup.
    """
    file = OutboxFile(session.home, round_id)
    if (opened := file.open_update()) is None:
        return None
    header, payload = opened
    if header and header.parent == parent:
        with suppress(InvalidInputError):
            origin = _create_origin(round_id, parent, header.reference, parent_payload)
            if (update := NewUpdate(session.genesis, payload, origin)).fingerprint == header.fingerprint:
                return update
    cause = "has another parent" if header and header.parent != parent else "is damaged"
    logger.warning("discarding the update in %s, which %s", file.path, cause)
    file.remove(header.fingerprint if header else None)
    return None


async def fetch_signed_update(session: Session, stored: StoredUpdate) -> NewUpdate | None:
    """Read an update that has no outbox file from its holders. Return None if it is masked or lost."""
    statement, config = stored.statement, session.ledger.head.config
    if statement.masking:
        return None
    source = BlobSource(statement.blob, get_endpoints(config, stored.holders))
    payload = session.buffers.allocate(statement.blob.header.length)
    read = partial(
        session.update_reader.read_payload, source, statement.fingerprint, PayloadDraft.from_buffer(payload)
    )
    try:
        await try_content_keys(derive_own_content_keys(session, statement), read)
    except InvalidBlobError:
        return None
    except (IntegrityError, UnavailableError) as error:
        if await is_blob_lost(session.pool, config, statement.blob, stored.holders):
            return None
        raise UnavailableError(f"cannot read the update that this home has signed before: {error}") from error
    origin = _create_origin(statement.round_id, statement.parent, stored.reference, None)
    return NewUpdate(session.genesis, payload, origin)
