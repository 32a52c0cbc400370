"""Reads the adapter and the parent that a caller submits. A large one is never whole in memory."""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial

from msgspec.structs import replace

from fedvault.adapters.payload import PayloadBytes
from fedvault.adapters.payload_files import read_fingerprint
from fedvault.adapters.payload_reader import PayloadReader
from fedvault.adapters.reader import open_payload, read_saved_fingerprint
from fedvault.client.results import Model
from fedvault.client.session import Session
from fedvault.client.submitting.kernel_threads import MAX_THREAD_COUNT
from fedvault.client.submitting.updates import list_version_1_fingerprints
from fedvault.errors import InvalidInputError
from fedvault.formats.blobs import PayloadShape
from fedvault.home.outbox import stage_payload
from fedvault.runtime import spools
from fedvault.runtime.arguments import Adapter
from fedvault.shards.fingerprints import hash_slice


def _hash_payload(session: Session, payload: PayloadBytes, size: int | PayloadShape) -> bytes:
    map_items = partial(session.kernel_threads.map_items, thread_count=MAX_THREAD_COUNT)
    return read_fingerprint(payload, size, map_items)


def read_parent(
    session: Session, parent: Adapter | Model | None
) -> tuple[tuple[bytes, ...], PayloadBytes | None]:
    """Return the fingerprints of `parent`, and its payload unless that was changed in place or rounded."""
    definition = session.definition
    payload: PayloadBytes
    if parent is None:
        return (), None
    if isinstance(parent, Model):
        fingerprint, payload = bytes.fromhex(parent.fingerprint), spools.open_spool(parent.payload)
        is_unchanged = (
            _hash_payload(session, payload, parent.blob_size or definition.model_shape) == fingerprint
        )
        return (fingerprint,), payload if is_unchanged else None
    if (saved_fingerprint := read_saved_fingerprint(parent, definition.spec)) is None:
        return _read_parent_values(session, parent)
    if definition.spec.dtype == "float32":
        with suppress(InvalidInputError):
            fingerprints, payload = _read_parent_values(session, parent)
            if saved_fingerprint in fingerprints:
                return (saved_fingerprint,), payload
    return (saved_fingerprint,), None


def _read_parent_values(session: Session, parent: Adapter) -> tuple[tuple[bytes, ...], PayloadBytes]:
    payload: PayloadBytes
    payload = reader = open_payload(parent, replace(session.definition.spec, dtype="float32"))
    if len(reader) <= spools.MAX_MEMORY_BYTES:
        payload = reader.read_payload(session.buffers.allocate(len(reader)))
    earlier = list_version_1_fingerprints(session.genesis, payload)
    return (_hash_payload(session, payload, reader.shape), *earlier), payload


@contextmanager
def copy_payload(
    session: Session, reader: PayloadReader
) -> Iterator[tuple[memoryview | spools.Spool, list[bytes]]]:
    """Yield a copy that the caller cannot change, and its slice hashes. A large one is in the outbox."""
    if len(reader) > session.definition.max_payload_length:
        raise InvalidInputError(
            f"the payload has {len(reader)} bytes, more than twice the size of the adapter spec"
        )

    def copy_slice(index: int) -> bytes:
        with ExitStack() as stack:
            offsets = reader.shape.locate_slice(index)
            parts = [stack.enter_context(spool.write_range(item.start, item.stop)) for item in offsets]
            for item, part in zip(offsets, parts, strict=True):
                reader.read_into(item.start, part)
            return hash_slice(parts)

    indexes = range(reader.shape.slice_count)
    if len(reader) <= spools.MAX_MEMORY_BYTES:
        spool = session.create_spool(len(reader))
        yield spool[:], list(map(copy_slice, indexes))
        return
    with stage_payload(session.home, len(reader)) as spool:
        yield spool, list(session.kernel_threads.map_items(copy_slice, indexes, MAX_THREAD_COUNT))
