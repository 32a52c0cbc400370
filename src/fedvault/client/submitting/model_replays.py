"""A trainer's own recomputation of a masked model. The ledger has checked everything but the payloads."""

import asyncio

import numpy as np

from fedvault.aggregation.floors import VarianceFloors
from fedvault.audit.masked_payloads import Unmasking
from fedvault.client.downloads.blob_reads import fetch_update, read_model_payload
from fedvault.client.queries.ledger_reads import get_round_state
from fedvault.client.session import Session
from fedvault.client.submitting.masked_updates import fetch_pinned_round
from fedvault.client.submitting.parents import view_elements
from fedvault.errors import FedvaultError
from fedvault.formats.blobs import MODEL_MEMBER, Blob, get_parts
from fedvault.formats.masking import Masking
from fedvault.formats.round_records import MaskedModelRecord, ModelRecord, UpdateRecord
from fedvault.formats.spec import build_masked_header
from fedvault.formats.state import ModelReference
from fedvault.formats.statements import Statement, StoredModel
from fedvault.ledger.heads import Head
from fedvault.masking.decision import MEASURED_REASONS
from fedvault.masking.layout import SliceLayout
from fedvault.masking.projection import project_slices
from fedvault.masking.seeds import compute_challenge, verify_released_seeds
from fedvault.masking.sender import get_words
from fedvault.remote.blob_lookup import find_certified
from fedvault.runtime.blas import limit_blas_threads
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.codec import encode_stripe
from fedvault.shards.errors import InvalidBlobError
from fedvault.shards.fingerprints import combine_slice_hashes, hash_slice
from fedvault.shards.hashes import compute_shard_root


class _MaskedSum:
    """The sum of a round's inputs."""

    def __init__(self, session: Session) -> None:
        self._session, self.layout = session, SliceLayout(session.definition.spec.element_count)
        self._words = np.zeros(self.layout.element_count, np.uint32)

    def add_input(self, payload: memoryview, challenge: bytes) -> bytes | None:
        """Return the payload's projection, or None if it is no masked payload."""
        header = build_masked_header(count := self.layout.element_count)
        if payload[: len(header)] != header or len(payload) != len(header) + 4 * count:
            return None
        self._words += (words := get_words(payload, count))
        with limit_blas_threads():
            return project_slices(challenge, [(0, words)])

    def compute_model(self, unmasking: Unmasking, parent: memoryview) -> tuple[bytes, int]:
        """Return the model's fingerprint, and the sum of the squares of the unmasked sum."""
        definition, header = self._session.definition, self._session.model_layout.header
        shape, parent_elements = definition.model_shape, view_elements(definition.spec, parent, "float32")
        slice_hashes, square_sum = [], 0
        for index in range(self.layout.slice_count):
            part = self.layout.locate_elements(index)
            elements, squares = unmasking.compute_slice(index, parent_elements[part], self._words[part])
            header_parts = get_parts(header, shape.locate_slice(index)[1:])
            slice_hashes.append(hash_slice((elements.view(np.uint8).data, *header_parts)))
            square_sum += squares
        return combine_slice_hashes(shape, slice_hashes), square_sum


async def read_earlier_model(session: Session, round_number: int, *, retries: bool) -> memoryview:
    """The home's copy of the current parent stays in place."""
    located = await find_certified(session.ledger, round_number, MODEL_MEMBER)
    record = located.proof.record
    assert isinstance(record, ModelRecord) and record.attested.manifest.model
    return await read_model_payload(session, record.attested.manifest.model, located.holders, retries=retries)


async def find_model_fault(session: Session, head: Head, model: ModelReference) -> str | None:
    """Return why `model` is wrong, or None. A trainer cannot recompute that of a plaintext round."""
    ledger, round_number = session.ledger, model.round_number
    pinned = await fetch_pinned_round(session, head, await get_round_state(ledger, head, round_number))
    if pinned.masked_round is None:
        return None
    record = (await find_certified(ledger, round_number, MODEL_MEMBER)).proof.record
    assert isinstance(record, MaskedModelRecord) and pinned.state.parent
    parameters, total = pinned.get_mask_parameters(session), _MaskedSum(session)
    inputs: dict[str, Masking] = {}
    for item in record.attested.manifest.inputs:
        try:
            update = await fetch_update(session, round_number, item.member)
        except InvalidBlobError:
            return f"the input of {item.member!r} does not decode to its fingerprint"
        assert update.masking is not None
        inputs[item.member] = update.masking
        challenge = compute_challenge(item.member, item.fingerprint, update.masking)
        if await asyncio.to_thread(total.add_input, update.payload, challenge) != update.masking.projection:
            return f"the input of {item.member!r} does not have its declared projection"
    unmasking = Unmasking(
        total.layout,
        verify_released_seeds(parameters, inputs, record.seeds),
        parameters.compute_mean_step(inputs),
        parameters.delta_bits,
        VarianceFloors.from_spec(session.definition.spec),
    )
    parent = await read_earlier_model(session, pinned.state.parent.round_number, retries=True)
    fingerprint, square_sum = await asyncio.to_thread(total.compute_model, unmasking, parent)
    if square_sum > parameters.compute_sum_limit(inputs) ** 2:
        return "the sum of its inputs exceeds their limits"
    return None if fingerprint == model.fingerprint else "it is not the sum of its inputs"


def _compute_shard_root(session: Session, blob: Blob, payload: memoryview, content_key: bytes) -> bytes:
    cipher, rows = BlobCipher(session.genesis.consortium_id, blob.header, content_key), []
    geometry = cipher.geometry
    chunks = [memoryview(bytearray(geometry.chunk_bytes)) for _ in range(geometry.shard_count)]
    for stripe in geometry.stripes:
        parts = get_parts(payload, geometry.locate_plaintext(stripe))
        rows.append(encode_stripe(cipher, stripe, parts, hash_slice(parts), chunks))
    return compute_shard_root(session.genesis.consortium_id, blob.header, b"".join(rows))


async def _has_valid_shards(session: Session, stored: Statement | StoredModel, payload: memoryview) -> bool:
    """A holder can serve an invalid shard only to a replayer, whose dispute is then true."""
    for key in await session.keyring.wait_for_content_keys(session.ledger, stored):
        if await asyncio.to_thread(_compute_shard_root, session, stored.blob, payload, key) == (
            stored.blob.shard_root
        ):
            return True
    return False


async def _measure_update(session: Session, round_number: int, member: str) -> str | None:
    """Return the measured reason for excluding the update, or None."""
    record = (await find_certified(session.ledger, round_number, member)).proof.record
    update = await fetch_update(session, round_number, member, retries=False)
    assert isinstance(record, UpdateRecord) and update.masking is not None
    if not await _has_valid_shards(session, record.signed.statement, update.payload):
        return "corrupt_payload"
    challenge = compute_challenge(member, bytes.fromhex(update.fingerprint), update.masking)
    if (
        projection := await asyncio.to_thread(_MaskedSum(session).add_input, update.payload, challenge)
    ) is None:
        return "spec_mismatch"
    return None if projection == update.masking.projection else "projection_mismatch"


async def is_indisputable(session: Session, round_number: int) -> bool:
    """For a round whose model is right: return whether no correct replayer can dispute anything else.

    Readers can disagree about a corrupt payload, depending on the shards that they get.
    """
    record = (await find_certified(session.ledger, round_number, MODEL_MEMBER)).proof.record
    if not isinstance(record, MaskedModelRecord) or (model := record.attested.manifest.model) is None:
        return False
    reasons: dict[str, str | None] = {item.member: None for item in record.attested.manifest.inputs}
    for item in record.attested.manifest.excluded:
        if item.reason != "unreadable":
            reasons[item.member] = item.reason if item.reason in MEASURED_REASONS else None
    try:
        payload = await read_earlier_model(session, round_number, retries=False)
        if "corrupt_payload" in reasons.values() or not await _has_valid_shards(session, model, payload):
            return False
        for member, reason in reasons.items():
            if await _measure_update(session, round_number, member) != reason:
                return False
    except FedvaultError:
        return False
    return True
