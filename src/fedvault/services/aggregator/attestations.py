"""The exchange of attestations among aggregators, and evidence against one that attests a wrong model."""

import asyncio
import logging
from contextlib import suppress

from fedvault.errors import FedvaultError, RefusedError
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.encoding import Tag
from fedvault.formats.round_records import AttestationEvidenceRecord, ModelRecord
from fedvault.formats.statements import AttestedManifest, Manifest, MemberSignature
from fedvault.remote.blob_lookup import find_certified
from fedvault.runtime.tasks import gather_all, wait_at_most
from fedvault.services.aggregator.context import AggregatorContext
from fedvault.services.aggregator.messages import ShareAttestation

RESEND_SECONDS = 1.0

logger = logging.getLogger(__name__)


class Attestations:
    """Keeps each aggregator's latest attestation, which bounds what a peer can make it store."""

    def __init__(self, context: AggregatorContext) -> None:
        self._context = context
        self._latest: dict[str, ShareAttestation] = {}
        self._changed = asyncio.Event()
        self._own_manifest: Manifest | None = None
        self._disputed: dict[str, ShareAttestation] = {}
        self._disputed_changed = asyncio.Event()

    def add(self, member: str, attestation: ShareAttestation) -> None:
        if self._latest.get(member) == attestation:
            return
        if not self._context.is_signed_by(
            member, Tag.ATTESTATION, attestation.manifest, attestation.signature
        ):
            raise RefusedError(f"the attestation lacks the signature of aggregator {member!r}")
        self._latest[member] = attestation
        self._changed.set()
        self._record_disagreements()

    def _record_disagreements(self) -> None:
        own = self._own_manifest
        for member, item in self._latest.items():
            if own and item.manifest.round_number == own.round_number and item.manifest != own:
                self._disputed[member] = item
                self._disputed_changed.set()

    async def share(self, manifest: Manifest) -> None:
        """Attest `manifest`, and keep sending it: a peer that restarts has forgotten it."""
        context = self._context
        attestation = ShareAttestation(manifest, context.sign(Tag.ATTESTATION, manifest))
        self._own_manifest, self._latest[context.home.name] = manifest, attestation
        self._changed.set()
        self._record_disagreements()
        while True:
            for peer in context.get_peers():
                context.pool.notify(peer, attestation)
            await asyncio.sleep(RESEND_SECONDS)

    async def wait_for_threshold(self, manifest: Manifest) -> AttestedManifest:
        while True:
            self._changed.clear()
            matching = tuple(
                MemberSignature(member, item.signature)
                for member, item in sorted(self._latest.items())
                if item.manifest == manifest
                and self._context.is_signed_by(member, Tag.ATTESTATION, manifest, item.signature)
            )
            if len(matching) >= self._context.ledger.head.config.aggregator_threshold:
                return AttestedManifest(manifest, matching)
            # Governance can lower the threshold meanwhile.
            await wait_at_most(self._changed.wait(), RESEND_SECONDS)

    async def _report_if_wrong(self, member: str, item: ShareAttestation) -> None:
        ledger, manifest = self._context.ledger, item.manifest
        with suppress(FedvaultError):
            record = (
                await find_certified(ledger, manifest.round_number, MODEL_MEMBER, wait=True)
            ).proof.record
            assert isinstance(record, ModelRecord)
            certified = record.attested.manifest
            if certified != manifest and certified.unreadable_members == manifest.unreadable_members:
                logger.warning("%s attested a wrong outcome of round %d", member, manifest.round_number)
                await ledger.submit_record(
                    AttestationEvidenceRecord(manifest, MemberSignature(member, item.signature))
                )

    async def report_disagreements(self) -> None:
        """Submit evidence for each attestation that differs from both the own and the certified one."""
        while True:
            await self._disputed_changed.wait()
            self._disputed_changed.clear()
            disputed, self._disputed = self._disputed, {}
            await gather_all(self._report_if_wrong(member, item) for member, item in disputed.items())
