"""Verified reads of one certified blob into the shared memory."""

import asyncio
import itertools
import logging
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from typing import TypeVar

from fedvault.errors import FedvaultError, RefusedError
from fedvault.formats.config import Endpoint
from fedvault.formats.requests import LocatedRecord
from fedvault.formats.round_records import ModelRecord, UpdateRecord
from fedvault.formats.statements import Statement, StoredModel
from fedvault.remote.blob_lookup import locate_blob
from fedvault.remote.keyring import try_content_keys
from fedvault.remote.shard_reader import get_endpoints
from fedvault.services.aggregator.commands import EncryptedBlob
from fedvault.services.aggregator.context import AggregatorContext
from fedvault.services.aggregator.worker_pool import WorkerPool
from fedvault.shards.errors import InvalidBlobError, describe_blob

T = TypeVar("T")

MAX_RETRY_SECONDS = 2.0

logger = logging.getLogger(__name__)


class BlobLoader:
    """Every read raises InvalidBlobError if the sender's encoding is invalid."""

    def __init__(
        self,
        context: AggregatorContext,
        workers: WorkerPool,
        stored: Statement | StoredModel,
        holders: Sequence[int],
    ) -> None:
        self._context, self._workers, self._stored = context, workers, stored
        self.blob, self.fingerprint, self.holders = stored.blob, stored.fingerprint, holders

    @classmethod
    def from_record(
        cls, context: AggregatorContext, workers: WorkerPool, located: LocatedRecord
    ) -> "BlobLoader":
        record = located.proof.record
        if isinstance(record, UpdateRecord):
            return cls(context, workers, record.signed.statement, located.holders)
        assert isinstance(record, ModelRecord) and record.attested.manifest.model
        return cls(context, workers, record.attested.manifest.model, located.holders)

    async def _wait_for_content_keys(self) -> list[bytes]:
        return await self._context.keyring.wait_for_content_keys(self._context.ledger, self._stored)

    def _create_source(self, content_key: bytes, relay: Endpoint | None) -> EncryptedBlob:
        return EncryptedBlob(
            self.blob, get_endpoints(self._context.ledger.head.config, self.holders), content_key, relay
        )

    async def create_update_source(self, relay: Endpoint | None) -> EncryptedBlob:
        (content_key,) = await self._wait_for_content_keys()
        return self._create_source(content_key, relay)

    async def read(self, offset: int, relay: Endpoint | None = None) -> None:
        """Make one attempt. Another FedvaultError than InvalidBlobError means that a retry may succeed."""

        async def read_with_key(content_key: bytes) -> None:
            await self._workers.read_blob(self._create_source(content_key, relay), offset)
            if await self._workers.compute_fingerprint(offset, self.blob.header.length) != self.fingerprint:
                raise InvalidBlobError(f"{describe_blob(self.blob.header)} does not match its fingerprint")

        await try_content_keys(await self._wait_for_content_keys(), read_with_key)

    async def refresh_holders(self) -> None:
        header = self.blob.header
        with suppress(RefusedError):
            self.holders = (await locate_blob(self._context.ledger, header.round_number, header.member))[
                1
            ].holders

    async def retry(
        self, attempt: Callable[[Endpoint | None], Awaitable[T]], on_failure: Callable[[], None]
    ) -> T:
        """Repeat `attempt(relay)` until it succeeds, directly and through each other aggregator in turn."""
        for attempt_index in itertools.count():
            peers = self._context.get_peers()
            relay = peers[attempt_index // 2 % len(peers)] if attempt_index % 2 and peers else None
            try:
                return await attempt(relay)
            except InvalidBlobError:
                raise
            except FedvaultError as error:
                if attempt_index.bit_count() <= 1:
                    logger.warning("cannot read %s: %s", describe_blob(self.blob.header), error)
            on_failure()
            await asyncio.sleep(min(0.1 * attempt_index, MAX_RETRY_SECONDS))
            await self.refresh_holders()
        raise AssertionError("unreachable")
