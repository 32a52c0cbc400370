"""Reads an update back from its holders, after its submission has reserved the round and then ended."""

from functools import partial

from fedvault.client.blob_reads import derive_own_content_keys
from fedvault.client.session import Session
from fedvault.client.updates import NewUpdate, Origin
from fedvault.home.signing_log import StoredUpdate
from fedvault.remote.keyring import try_content_keys
from fedvault.remote.shard_reader import BlobSource, get_endpoints
from fedvault.shards.errors import InvalidBlobError


async def fetch_interrupted_update(session: Session, stored: StoredUpdate) -> NewUpdate:
    """Raise InvalidBlobError if no secret of the home opens it, and else the errors of a ShardReader."""
    statement = stored.statement
    if statement.masking:
        raise InvalidBlobError("its holders have only the masked update")
    source = BlobSource(statement.blob, get_endpoints(session.ledger.head.config, stored.holders))
    payload = session.buffers.allocate(statement.blob.header.length)
    read = partial(session.update_reader.read_payload, source, statement.fingerprint, payload)
    await try_content_keys(derive_own_content_keys(session, statement), read)
    origin = Origin(None, (statement.parent,), statement.task, stored.reference, statement.round_number)
    return NewUpdate(session.genesis, payload, origin)
