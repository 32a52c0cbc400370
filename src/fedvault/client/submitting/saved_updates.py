"""The checks between an update's certificate and the report that it is saved."""

import asyncio
from contextlib import suppress

from fedvault.client.results import Certificate
from fedvault.client.session import Session
from fedvault.client.submitting.encoded_updates import EncodedUpdate, encode_again
from fedvault.client.submitting.signed_updates import send_shard
from fedvault.client.submitting.signing_keys import load_submit_key
from fedvault.client.submitting.updates import NewUpdate
from fedvault.errors import InvalidInputError, RefusedError, UnavailableError
from fedvault.formats.blobs import list_holders
from fedvault.formats.blocks import RecordProof
from fedvault.formats.config import StorageNode
from fedvault.formats.requests import BlobQuery, FingerprintQuery
from fedvault.formats.round_records import UpdateRecord
from fedvault.formats.state import BlobEntry, FingerprintEntry
from fedvault.formats.statements import CertificationRequest, Statement, sign_statement
from fedvault.ledger.heads import Head
from fedvault.remote.blob_lookup import check_stored
from fedvault.remote.stored_shards import confirm_shards
from fedvault.runtime.tasks import set_stage
from fedvault.shards.errors import describe_blob

RETRY_SECONDS = 0.5


class _ShardResender:
    """Sends the shards of the certified `statement`. It encodes them only if a holder lacks one."""

    def __init__(
        self, session: Session, update: NewUpdate, statement: Statement, encoded: EncodedUpdate | None
    ) -> None:
        self._session, self._update, self._statement = session, update, statement
        self._encoded = encoded if encoded and encoded.statement.blob == statement.blob else None
        self._lock = asyncio.Lock()

    async def send_shard(self, node: StorageNode, index: int) -> None:
        session = self._session
        async with self._lock:
            self._encoded = self._encoded or await encode_again(session, self._update, self._statement)
        if self._encoded is None:
            raise UnavailableError("no decryption key of the home gives the certified shards")
        key = load_submit_key(session, session.ledger.head)
        signed = sign_statement(key, session.genesis.consortium_id, self._statement)
        await send_shard(session.pool, self._encoded, signed, node, index)


async def _fetch_holders(
    session: Session, head: Head, update: NewUpdate, statement: Statement
) -> tuple[int, ...]:
    """Return the update's holders at `head`; raise RefusedError if it is erased, or revoked in any round."""
    ledger, member = session.ledger, statement.member
    query = BlobQuery(statement.round_id, member)
    entry: BlobEntry | None = await ledger.run_query(query, BlobEntry | None, head)
    if entry is None or entry.fingerprint != statement.fingerprint:
        raise UnavailableError(
            f"update {statement.fingerprint.hex()} is not saved: the ledger of epoch {head.state.epoch} "
            "lacks the certificate that earlier validators committed; submit it again"
        )
    check_stored(entry)
    others = (statement.adapter_fingerprint,) if statement.masking else update.fingerprints
    for fingerprint in {statement.fingerprint, *others}:
        use = await ledger.run_query(FingerprintQuery(member, fingerprint), FingerprintEntry | None, head)
        if use and use.is_revoked:
            raise RefusedError(
                f"update {statement.fingerprint.hex()} was certified in round {statement.round_id}, and has "
                "been revoked since; no round takes it again",
                "replay",
            )
    return entry.holders


async def confirm_saved(
    session: Session,
    update: NewUpdate,
    proof: RecordProof,
    encoded: EncodedUpdate | None,
    head: Head | None = None,
) -> Certificate:
    """Return the certificate of `proof` once the holders have confirmed their shards after the commit.

    For a record that an earlier call has committed, `head` is that of a read barrier.

    A quorum with old disks can commit in an epoch that has ended. So if a server proves a later epoch than
    the certificate's, the validators of that epoch must have the certificate too.
    """
    record, ledger = proof.record, session.ledger
    assert isinstance(record, UpdateRecord)
    statement, holders = record.signed.statement, list_holders(record.receipts)
    blob, resender = statement.blob, _ShardResender(session, update, statement, encoded)
    pool = session.query_pool
    with suppress(RefusedError, InvalidInputError):
        session.check_client_key()
        pool = session.pool
    set_stage("waiting for the holders to confirm the shards of the certified update")
    while True:
        if head:
            holders = await _fetch_holders(session, head, update, statement)
        epoch = head.state.epoch if head else proof.anchor.commit.header.epoch
        count = await confirm_shards(
            pool, ledger.head.config, blob, holders, resender.send_shard, ledger.verifier
        )
        if count < blob.header.code.data_shards:
            cause = f"{count} holders confirm their shards, expected {blob.header.code.data_shards}"
        elif ledger.verifier.epoch > epoch:
            cause = f"its epoch, {epoch}, has ended"
        else:
            break
        try:
            head = await ledger.read_barrier()
        except RefusedError as error:
            raise UnavailableError(
                f"the update may have been certified without being saved: {cause}, and the validators now "
                f"refuse {statement.member!r}: {error}"
            ) from error
        set_stage(f"retrying: {describe_blob(blob.header)} is certified, but {cause}", "unavailable")
        await asyncio.sleep(RETRY_SECONDS)
    reference = record.signed.reference if isinstance(record.signed, CertificationRequest) else ""
    if update.origin.reference not in ("", reference):
        raise RefusedError(
            f"{describe_blob(blob.header)} is saved with reference={reference!r}, which cannot change",
            "conflict",
        )
    return Certificate.from_statement(statement, proof.ledger_index)
