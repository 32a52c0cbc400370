"""What a masked round pins, and the masking of an update for it."""

import asyncio
import logging
from dataclasses import dataclass
from functools import partial
from typing import TYPE_CHECKING

from msgspec.structs import replace

from fedvault.client.session import Session
from fedvault.client.submitting.adapter_tags import list_adapter_tags
from fedvault.client.submitting.kernel_threads import MAX_THREAD_COUNT
from fedvault.client.submitting.parents import read_parent_payload
from fedvault.client.submitting.signing_keys import find_decryption_secret
from fedvault.client.submitting.updates import NewUpdate
from fedvault.errors import InvalidInputError
from fedvault.formats.config import Config
from fedvault.formats.masking import MaskedRound
from fedvault.formats.requests import MaskedRoundQuery
from fedvault.formats.state import RoundState
from fedvault.ledger.heads import Head
from fedvault.runtime.buffers import BufferPool
from fedvault.runtime.spools import create_spool
from fedvault.runtime.tasks import set_stage

if TYPE_CHECKING:
    from fedvault.masking.rounds import MaskParameters
    from fedvault.masking.sender import UpdateMasker

logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class PinnedRound:
    """A round with what it pinned when it opened. `masked_round` is None in a plaintext round."""

    state: RoundState
    config: Config
    masked_round: MaskedRound | None

    @classmethod
    def from_head(cls, head: Head) -> "PinnedRound":
        return cls(head.state.round, head.round_config, head.state.masked_round)

    @property
    def context(self) -> bytes | None:
        return self.masked_round.context if self.masked_round else None

    def get_mask_parameters(self, session: Session) -> "MaskParameters":
        from fedvault.masking.rounds import MaskParameters

        assert self.masked_round is not None
        return MaskParameters.from_round(session.genesis, self.config, self.masked_round)


async def fetch_pinned_round(session: Session, head: Head, state: RoundState) -> PinnedRound:
    """`state` is a round that has opened at `head`."""
    ledger, masked_round = session.ledger, None
    config = (await ledger.get_config(state.config_digest)).for_task(ledger.task)
    if config.is_masked:
        masked_round = await ledger.run_query(MaskedRoundQuery(state.round_id), MaskedRound | None, head)
    return PinnedRound(state, config, masked_round)


async def create_masker(session: Session, pinned: PinnedRound, update: NewUpdate) -> "UpdateMasker":
    """Equal arguments give equal bytes, also in another process, so a retry is never a conflict."""
    from fedvault.adapters.payload import PayloadLayout
    from fedvault.adapters.payload_elements import PayloadElements, locate_statistics
    from fedvault.client.submitting.momentum import read_start_elements
    from fedvault.masking.dither import describe_noise, dither_update
    from fedvault.masking.seeds import derive_dither_key
    from fedvault.masking.sender import MAX_ROUNDING_ERROR, UpdateMasker

    parent, member = await read_parent_payload(session, pinned.state, update), session.home.name
    set_stage("masking the update")
    parameters, layout = pinned.get_mask_parameters(session), PayloadLayout(session.definition.spec)
    if not layout.matches(update.payload):
        raise InvalidInputError("the update does not match the adapter spec, so it cannot be masked")
    secret = find_decryption_secret(session.home, parameters.public_keys[member], "that the round pins")
    masks = session.take_pair_masks()
    pair_words = masks.get_ready_words() if masks and masks.context == parameters.context else None
    parent_elements = PayloadElements(session.model_layout, parent)
    statistics = locate_statistics(session.definition.spec)
    key = derive_dither_key(secret, parameters.context)
    start = await read_start_elements(session, pinned, parent_elements)
    elements = await asyncio.to_thread(
        dither_update, PayloadElements(layout, update.payload), parent_elements, key, statistics, start
    )
    arguments = parameters, member, secret, elements, parent_elements, update.fingerprint
    create = partial(UpdateMasker, *arguments, pair_words=pair_words)
    masker = await session.kernel_threads.run_kernel(create, MAX_THREAD_COUNT)
    if warning := describe_noise(elements):
        logger.warning("%s", warning)
    if masker.rounding_error > MAX_ROUNDING_ERROR:
        logger.warning(
            "the round's step rounds the update's change, whose norm is %.3g, by %.0f%%. The step of round 1 "
            "follows initial_bound, and later ones follow the previous round's norms",
            masker.masking.norm,
            100 * masker.rounding_error,
        )
    # The tag is no input of the masks, so a retry has the same bytes although a new key has changed it.
    masker.masking = replace(
        masker.masking, adapter_fingerprint=list_adapter_tags(session.home, update.fingerprint)[0]
    )
    return masker


async def prepare_pair_masks(session: Session, head: Head) -> None:
    """Compute the member's pair masks for the round of `head`, if that expects its masked update."""
    member, pinned = session.home.name, PinnedRound.from_head(head)
    if (
        pinned.masked_round is None
        or pinned.state.phase != "open"
        or member not in pinned.config.trainers
        or pinned.state.find_update(member)
        or (session.pair_masks and session.pair_masks.context == pinned.masked_round.context)
    ):
        return
    from fedvault.client.submitting.pair_masks import PairMasks
    from fedvault.masking.layout import SliceLayout

    parameters = pinned.get_mask_parameters(session)
    secret = find_decryption_secret(session.home, parameters.public_keys[member], "that the round pins")
    session.take_pair_masks()
    # The session's own pool would give the masks a buffer whose pages it has mapped for the update.
    spool = create_spool(4 * parameters.element_count, BufferPool(0), session.home.directory)
    session.pair_masks = PairMasks(parameters, member, secret, spool)
    await asyncio.to_thread(
        session.pair_masks.compute_sum, SliceLayout(session.definition.spec.element_count)
    )
