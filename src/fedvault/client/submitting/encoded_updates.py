"""An update's shards and statement. Each slice is masked, encrypted and coded while it is in the cache."""

from collections.abc import Callable, Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from typing import TYPE_CHECKING

from msgspec.structs import replace

from fedvault.client.downloads.blob_reads import derive_own_content_keys
from fedvault.client.queries.ledger_reads import get_round_state
from fedvault.client.session import Session
from fedvault.client.submitting.adapter_tags import has_adapter
from fedvault.client.submitting.kernel_threads import BACKGROUND_THREAD_COUNT, MAX_THREAD_COUNT, MapFunction
from fedvault.client.submitting.masked_updates import PinnedRound, create_masker, fetch_pinned_round
from fedvault.client.submitting.signing_keys import load_decryption_secret
from fedvault.client.submitting.updates import NewUpdate
from fedvault.formats.blobs import Blob, BlobHeader
from fedvault.formats.masking import Masking
from fedvault.formats.statements import MaskedProtection, Statement
from fedvault.formats.storage_requests import MAX_SHARD_BODY_BYTES
from fedvault.ledger.heads import Head
from fedvault.runtime.spools import Spool
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.codec import encode_stripe
from fedvault.shards.fingerprints import combine_slice_hashes, hash_slice
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import compute_shard_root
from fedvault.shards.keys import derive_content_key, wrap_content_key

if TYPE_CHECKING:
    from fedvault.masking.sender import UpdateMasker
    from fedvault.masking.streams import Words


def has_large_shards(header: BlobHeader) -> bool:
    return Geometry(header).shard_bytes > MAX_SHARD_BODY_BYTES


class Shards:
    """The shards of the blob that `cipher` encrypts, one after another in a spool."""

    def __init__(self, session: Session, cipher: BlobCipher) -> None:
        self._cipher, self.geometry = cipher, cipher.geometry
        self.spool: Spool = session.create_spool(self.geometry.shard_count * self.geometry.shard_bytes)
        self.table = b""

    def _locate_chunks(self, stripe: int, shard_count: int) -> list[tuple[int, int]]:
        shard_bytes, chunk_bytes = self.geometry.shard_bytes, self.geometry.chunk_bytes
        starts = (index * shard_bytes + stripe * chunk_bytes for index in range(shard_count))
        return [(start, start + chunk_bytes) for start in starts]

    def encode_slices(
        self, read_slice: Callable[[int], tuple[Sequence[memoryview], bytes]], map_function: MapFunction
    ) -> list[bytes]:
        """Fill the shards and `table` from each slice's parts and hash. Return those hashes."""

        def encode_slice(stripe: int) -> tuple[bytes, bytes]:
            parts, slice_hash = read_slice(stripe)
            with ExitStack() as stack:
                offsets = self._locate_chunks(stripe, self.geometry.shard_count)
                chunks = [stack.enter_context(self.spool.write_range(*item)) for item in offsets]
                return encode_stripe(self._cipher, stripe, parts, slice_hash, chunks), slice_hash

        rows, slice_hashes = zip(*map_function(encode_slice, self.geometry.stripes), strict=True)
        self.table = b"".join(rows)
        return list(slice_hashes)

    def read_range(self, shard_index: int, start: int, end: int) -> memoryview:
        offset = shard_index * self.geometry.shard_bytes
        return self.spool.read_range(offset + start, offset + end)

    def decrypt_words(self, stripe: int) -> "Words":
        """Return the words of a slice of a masked payload, which the thread's next call overwrites."""
        import numpy as np

        from fedvault.masking.scratch import get_scratch

        elements, header = self.geometry.locate_plaintext(stripe)
        words = get_scratch("words", len(elements) // 4, np.uint32)
        chunks = [
            self.spool.read_range(*item) for item in self._locate_chunks(stripe, self.geometry.data_shards)
        ]
        parts = words.view(np.uint8).data, memoryview(bytearray(len(header)))
        self._cipher.decrypt_stripe(self.table, stripe, chunks, parts)
        return words


@dataclass(frozen=True, slots=True)
class EncodedUpdate:
    """An update's shards, and the caller's `reference`.

    If the update has a `masker`, its `statement` suffices for the upload, and lacks the projection.
    """

    statement: Statement
    shards: Shards
    reference: str
    masker: "UpdateMasker | None" = None

    @property
    def is_large(self) -> bool:
        """Whether the update is masked, and its shards are always sent in pieces."""
        return self.masker is not None and has_large_shards(self.statement.blob.header)

    async def complete_statement(self, session: Session) -> Statement:
        from fedvault.runtime.blas import limit_blas_threads

        statement, masker = self.statement, self.masker
        if masker is None:
            return statement

        def add_projection(map_function: MapFunction) -> Masking:
            with limit_blas_threads():
                return masker.add_projection(statement.fingerprint, self.shards.decrypt_words, map_function)

        masking = await session.kernel_threads.run_kernel(add_projection, BACKGROUND_THREAD_COUNT)
        return replace(statement, protection=MaskedProtection(statement.wrapped_key, masking))


async def _encode_shards(
    session: Session, update: NewUpdate, masker: "UpdateMasker | None", header: BlobHeader, content_key: bytes
) -> tuple[Blob, bytes, Shards]:
    """Return the blob, its payload's fingerprint and its shards."""

    def read_slice(index: int) -> tuple[list[memoryview], bytes]:
        if masker:
            return (parts := masker.mask_slice(index)), hash_slice(parts)
        return update.read_slice(index), update.slice_hashes[index]

    consortium_id = session.genesis.consortium_id
    shards = Shards(session, BlobCipher(consortium_id, header, content_key))
    is_parallel = update.has_large_slices or (masker is not None and not masker.has_pair_words)
    encode = partial(shards.encode_slices, read_slice)
    slice_hashes = await session.kernel_threads.run_kernel(encode, MAX_THREAD_COUNT if is_parallel else 1)
    blob = Blob(header, compute_shard_root(consortium_id, header, shards.table))
    return blob, combine_slice_hashes((masker or update).shape, slice_hashes), shards


async def encode_again(session: Session, update: NewUpdate, statement: Statement) -> EncodedUpdate | None:
    """Return the shards of `statement`, or None if it is of version 1 or the home lacks its secret."""
    ledger, masker = session.ledger, None
    if not has_adapter(session.home, statement, update.fingerprint):
        return None
    if statement.masking:
        head = await ledger.wait_for_head(min_round=statement.round_number)
        state = await get_round_state(ledger, head, statement.round_number)
        masker = await create_masker(session, await fetch_pinned_round(session, head, state), update)
    for content_key in derive_own_content_keys(session, statement):
        blob, _, shards = await _encode_shards(session, update, masker, statement.blob.header, content_key)
        if blob == statement.blob:
            return EncodedUpdate(statement, shards, update.origin.reference)
    return None


async def encode_update(
    session: Session, head: Head, update: NewUpdate, pinned: PinnedRound
) -> EncodedUpdate:
    """Mask, encrypt and encode `update` for the round `pinned`, with the member's secret at `head`."""
    consortium_id, parent = session.genesis.consortium_id, pinned.state.parent
    assert parent is not None
    masker = await create_masker(session, pinned, update) if pinned.masked_round else None
    shape, key_context = (masker.shape, masker.masking.salt) if masker else (update.shape, update.fingerprint)
    header = BlobHeader(pinned.state.round_id, session.home.name, shape, pinned.config.storage.code)
    group_key = pinned.config.get_group_key("models" if masker else "updates")
    secret = load_decryption_secret(session, head)
    content_key = derive_content_key(secret, consortium_id, header, group_key.generation, key_context)
    blob, fingerprint, shards = await _encode_shards(session, update, masker, header, content_key)
    public_key = group_key.public_key if masker else group_key.get_round_key(header.round_number)
    wrapped_key = wrap_content_key(content_key, public_key, consortium_id, header)
    statement = Statement(
        blob,
        fingerprint,
        parent.fingerprint,
        session.definition.spec_digest,
        group_key.generation,
        MaskedProtection(wrapped_key, masker.masking) if masker else wrapped_key,
    )
    return EncodedUpdate(statement, shards, update.origin.reference, masker)
