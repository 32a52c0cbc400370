"""Model 0 of each task, from its proposal until its round 0 has stored it (journal/241-initial-models.md)."""

import asyncio
import os
import shutil
import time
from collections import defaultdict, deque
from contextlib import suppress
from pathlib import Path

import numpy as np
from blake3 import blake3
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from fedvault.adapters.payload import PayloadBytes, PayloadFile, PayloadLayout, allocate_buffer
from fedvault.adapters.payload_files import read_fingerprint
from fedvault.errors import DurabilityError, FedvaultError, InvalidInputError, RefusedError, UnavailableError
from fedvault.formats.config import Config, Endpoint, Identity
from fedvault.formats.definitions import Definition
from fedvault.formats.model_requests import INITIAL_MODEL_PART_BYTES, ReadInitialModel, StoreInitialModel
from fedvault.formats.round_ids import build_round_id
from fedvault.formats.sizes import divide_rounding_up
from fedvault.home.directory import INITIAL_MODEL_FILE_NAME, Home
from fedvault.ledger.heads import Head
from fedvault.ledger.proposals.governance import get_open_proposals
from fedvault.network.pool import ConnectionPool
from fedvault.network.server import Reply
from fedvault.remote.ledger_client import LedgerClient
from fedvault.remote.task_history import fetch_creation_digest
from fedvault.remote.transfers import MIN_HOLDER_BYTES_PER_SECOND, compute_transfer_timeout
from fedvault.runtime.files import create_directory, write_file
from fedvault.runtime.tasks import start_tasks, wait_uninterrupted
from fedvault.services.aggregator.spooled_payload import SpooledPayload
from fedvault.services.read_limits import ReadLimiter
from fedvault.services.reply_slots import acquire_reply_slot
from fedvault.shards.cipher import NONCE_BYTES

# The largest model that a proposal may name, and its header.
MAX_BYTES_PER_MEMBER = 2**31 + 2**24
MAX_MODELS_PER_MEMBER = 16
# Each write reads the size of every part of its member.
MAX_PARTS_PER_MEMBER = MAX_BYTES_PER_MEMBER // INITIAL_MODEL_PART_BYTES + MAX_MODELS_PER_MEMBER
# Slices beyond the memory limit use the same disk. With this fraction, 13 members leave a fifth of it free.
MAX_FREE_DISK_FRACTION_PER_MEMBER = 1 / 8
MAX_ARRIVING_PARTS_PER_MEMBER = MAX_REPLIES_PER_PEER = 4
# The model precedes its proposal.
UNPROPOSED_SECONDS = 3600.0
COLLECTION_INTERVAL_SECONDS = 10.0
RETRY_SECONDS = 0.5


def _is_initial_model(definition: Definition, payload: PayloadBytes) -> bool:
    return len(payload) == definition.model_shape.length and (
        read_fingerprint(payload, definition.initial_model_size) == definition.model_fingerprint
    )


def _check_proposed_model(definition: Definition, payload: PayloadBytes) -> None:
    """The approvers have seen only the fingerprint."""
    layout = PayloadLayout(definition.spec, "float32")
    ranges = (layout.shape.locate_slice(index)[0] for index in range(layout.shape.slice_count))
    slices = (np.frombuffer(payload[item.start : item.stop], layout.dtype) for item in ranges)
    if not layout.matches(payload) or not all(np.isfinite(item).all() for item in slices):
        raise InvalidInputError(
            "model 0 differs from the spec or has a value that is not finite; a proposal must finish the task"
        )


def _list_needed_digests(head: Head) -> set[str]:
    """Return the open proposals, and the models that a round 0 needs, in hex."""
    definitions = (item.config.task.definition for item in head.list_tasks() if item.state.round.number == 0)
    proposals = {item.digest.hex() for item in get_open_proposals(head.state)}
    return proposals | {item.model_fingerprint.hex() for item in definitions if item}


class InitialModels:
    """The encrypted files `directory`/MEMBER/FINGERPRINT-PROPOSAL/PART. The home has that of `default`."""

    def __init__(self, home: Home, directory: Path, ledger: LedgerClient, pool: ConnectionPool) -> None:
        self._home, self._directory, self._ledger, self._pool = home, directory, ledger, pool
        self._member_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        # The sender of each buffer from `allocate_part`, by the buffer's id.
        self._senders: dict[int, str] = {}
        # By task: the digest of the proposal that created it.
        self._creation_digests: dict[str, bytes] = {}
        # By task: the running read of its files.
        self._file_reads: dict[str, asyncio.Future[PayloadBytes | None]] = {}
        # By task: the verified model, for the other aggregators.
        self._payloads: dict[str, PayloadBytes] = {}
        self._limiter = ReadLimiter()
        self._reply_slots: defaultdict[str, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(MAX_REPLIES_PER_PEER)
        )

    def _list_ciphers(self) -> list[AESGCM]:
        """Return one cipher for each of the aggregator's decryption keys, the newest last."""
        secrets = self._home.load_secrets("aggregator-decryption")
        return [
            AESGCM(blake3(item, derive_key_context="fedvault/2/initial-model").digest()) for item in secrets
        ]

    def _write_part(
        self, member: str, request: StoreInitialModel, data: memoryview, needed: set[str]
    ) -> None:
        directory = self._directory / member / f"{request.fingerprint.hex()}-{request.proposal_digest.hex()}"
        path, nonce = directory / str(request.part_index), os.urandom(NONCE_BYTES)

        def compute_byte_limit() -> int:
            free_bytes = shutil.disk_usage(self._directory).free
            return min(MAX_BYTES_PER_MEMBER, int(free_bytes * MAX_FREE_DISK_FRACTION_PER_MEMBER))

        def is_full() -> bool:
            sizes = [
                len(data),
                *(item.stat().st_size for item in directory.parent.glob("*/*") if item != path),
            ]
            return (
                sum(sizes) > compute_byte_limit()
                or len(sizes) > MAX_PARTS_PER_MEMBER
                or len({directory, *directory.parent.glob("*")}) > MAX_MODELS_PER_MEMBER
            )

        create_directory(self._directory)
        for other in sorted(set(directory.parent.glob("*")) - {directory}, key=os.path.getmtime):
            if needed.isdisjoint(other.name.split("-")) and is_full():
                shutil.rmtree(other)
        if is_full():
            message = (
                f"{member} has reached its limit of {MAX_MODELS_PER_MEMBER} proposed models, "
                f"{MAX_PARTS_PER_MEMBER} parts or {compute_byte_limit()} bytes (less on a fuller disk)"
            )
            raise UnavailableError(message, "no_capacity")
        create_directory(directory)
        write_file(path, nonce + self._list_ciphers()[-1].encrypt(nonce, data, None))

    def allocate_part(self, peer: Identity, length: int) -> memoryview:
        """Return the buffer for the body of a StoreInitialModel, until `store_part` or `release_part`."""
        member = peer.organization
        if peer.role not in ("member", "operator", "admin") or member not in self._ledger.head.config.voters:
            raise RefusedError(f"{peer.name} may not propose a task")
        if length > INITIAL_MODEL_PART_BYTES:
            raise InvalidInputError(
                f"the part has {length} bytes, expected at most {INITIAL_MODEL_PART_BYTES}"
            )
        if list(self._senders.values()).count(member) >= MAX_ARRIVING_PARTS_PER_MEMBER:
            raise UnavailableError(
                f"{member} already sends {MAX_ARRIVING_PARTS_PER_MEMBER} parts", "no_capacity"
            )
        body = memoryview(bytearray(length))
        self._senders[id(body)] = member
        return body

    def release_part(self, body: memoryview) -> None:
        del self._senders[id(body)]

    async def store_part(self, request: StoreInitialModel, body: memoryview) -> None:
        if (member := self._senders.get(id(body))) is None:
            raise InvalidInputError("the request has no part of a model as its body")
        try:
            async with self._member_locks[member]:
                needed = _list_needed_digests(self._ledger.head)
                # A cancelled call must not let the next one pass the limit while this one still writes.
                write = asyncio.get_running_loop().run_in_executor(
                    None, self._write_part, member, request, body, needed
                )
                await wait_uninterrupted(write)
                write.result()
        except (OSError, DurabilityError) as error:
            raise UnavailableError(f"the aggregator cannot store the model: {error}") from error
        finally:
            self.release_part(body)

    def _read_files(self, definition: Definition, proposal_digest: bytes) -> PayloadBytes | None:
        """Any member may have stored other bytes under the fingerprint.

        The fingerprint is public, so an upload for another proposal must not reach this task's readers.
        """
        for directory in self._directory.glob(
            f"*/{definition.model_fingerprint.hex()}-{proposal_digest.hex()}"
        ):
            # The member can replace its files at any time, so only a copy is verified.
            payload = SpooledPayload(self._directory.parent)
            with suppress(OSError, ValueError):
                for index in range(
                    divide_rounding_up(definition.model_shape.length, INITIAL_MODEL_PART_BYTES)
                ):
                    stored = (directory / str(index)).read_bytes()
                    for cipher in self._list_ciphers():
                        with suppress(InvalidTag):
                            payload.append_part(
                                cipher.decrypt(stored[:NONCE_BYTES], stored[NONCE_BYTES:], None)
                            )
            if _is_initial_model(definition, payload):
                return payload
        return None

    async def _find_local_model(self, config: Config) -> PayloadBytes | None:
        """Concurrent calls share one read, so a peer's requests cannot queue ahead of round 0."""
        name, definition = config.task.name, self._home.genesis.get_definition(config)
        if name not in self._payloads:
            if name not in self._creation_digests:
                first_round = self._ledger.head.for_task(name).state.round
                self._creation_digests[name] = await fetch_creation_digest(self._ledger, first_round)
            if name not in self._file_reads:
                loop = asyncio.get_running_loop()
                self._file_reads[name] = loop.run_in_executor(
                    None, self._read_files, definition, self._creation_digests[name]
                )
                self._file_reads[name].add_done_callback(lambda _: self._file_reads.pop(name))
            if payload := await asyncio.shield(self._file_reads[name]):
                self._payloads[name] = payload
        return self._payloads.get(name)

    async def read_part(self, peer: Identity, request: ReadInitialModel) -> Reply:
        head = self._ledger.head.for_task(request.task)
        if (aggregator := head.config.active_aggregators.get(peer.organization)) is None:
            raise RefusedError(f"{peer.name} is not an aggregator of the task {request.task!r}")
        if (
            max(head.state.round.number, request.round_number) > 0
            or (payload := await self._find_local_model(head.config)) is None
        ):
            raise RefusedError(f"this aggregator lacks model 0 of the task {request.task!r}", "not_found")
        start = request.part_index * INITIAL_MODEL_PART_BYTES
        part_bytes = len(range(len(payload))[start : start + INITIAL_MODEL_PART_BYTES])
        # Each of the peer's machines reads the whole model.
        total_bytes = len(aggregator.endpoints) * len(payload)
        self._limiter.admit_read(peer.organization, request.task, total_bytes, part_bytes)
        # A part is a copy, and its slot is held until it is sent.
        async with acquire_reply_slot(self._reply_slots[peer.organization]) as release:
            return Reply(None, payload[start : start + part_bytes], release)

    async def _download_model(
        self, task: str, definition: Definition, endpoint: Endpoint
    ) -> PayloadBytes | None:
        payload, length = SpooledPayload(self._directory.parent), definition.model_shape.length
        with suppress(FedvaultError):
            for index, start in enumerate(range(0, length, INITIAL_MODEL_PART_BYTES)):
                part = allocate_buffer(min(INITIAL_MODEL_PART_BYTES, length - start))
                timeout = compute_transfer_timeout(len(part))
                await self._pool.call(
                    endpoint,
                    ReadInitialModel(build_round_id(task, 0), index),
                    None,
                    into=part,
                    timeout=timeout,
                    min_byte_rate=MIN_HOLDER_BYTES_PER_SECOND,
                )
                payload.append_part(part)
            if await asyncio.to_thread(_is_initial_model, definition, payload):
                return payload
        return None

    async def _download_from_any_peer(self, config: Config, definition: Definition) -> PayloadBytes | None:
        """Return the model, or None once every aggregator has failed to send it.

        Only the whole model can be verified. So the threshold of peers, which includes a correct one, is
        asked at a time, and those that have failed are asked again while a download stalls.
        """
        endpoints = deque(item.endpoint for item in config.active_aggregators.values())
        remaining = set(endpoints)

        async def download_from_peers() -> PayloadBytes | None:
            payload = None
            # A task that has just finished may have fewer aggregators than the threshold.
            while remaining and endpoints and payload is None:
                if (endpoint := endpoints.popleft()) not in remaining:
                    await asyncio.sleep(RETRY_SECONDS)
                    payload = await self._find_local_model(config)
                payload = payload or await self._download_model(config.task.name, definition, endpoint)
                remaining.discard(endpoint)
                endpoints.append(endpoint)
            return payload

        async with start_tasks(*(download_from_peers() for _ in range(config.aggregator_threshold))) as tasks:
            ended, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            return next(filter(None, (task.result() for task in ended)), None)

    def _read_founding_model(self) -> PayloadBytes:
        path = self._home.directory / INITIAL_MODEL_FILE_NAME
        try:
            is_valid = _is_initial_model(self._home.genesis, payload := PayloadFile(path))
        except OSError as error:
            raise InvalidInputError(f"cannot publish model 0: {error}") from error
        if not is_valid:
            raise InvalidInputError(
                f"cannot publish model 0: {path} does not have the fingerprint that the genesis names"
            )
        return payload

    async def load_model(self, config: Config) -> PayloadBytes:
        """Return the verified model 0 of the task, also from another aggregator; raise FedvaultError."""
        name, definition = config.task.name, config.task.definition
        if definition is None:
            return await asyncio.to_thread(self._read_founding_model)
        payload = await self._find_local_model(config) or await self._download_from_any_peer(
            config, definition
        )
        if payload is None:
            raise UnavailableError(
                f"no aggregator has model 0; a member must run `fedvault task upload-model {name}`"
            )
        self._payloads.setdefault(name, payload)
        try:
            await asyncio.to_thread(_check_proposed_model, definition, payload)
        except UnavailableError:
            # The cached payload is damaged, so it must not be served again.
            self._payloads.pop(name, None)
            raise
        return payload

    def _delete_unneeded_files(self, needed: set[str]) -> None:
        for directory in list(self._directory.glob("*/*")):
            with suppress(OSError):
                is_old = time.time() > directory.stat().st_mtime + UNPROPOSED_SECONDS
                if is_old and needed.isdisjoint(directory.name.split("-")):
                    shutil.rmtree(directory)

    async def collect_garbage(self) -> None:
        """Run until cancelled, once the ledger's head is current."""
        while True:
            head = self._ledger.head
            starting = {name for name, item in head.state.current_rounds.items() if item.number == 0}
            self._payloads = {name: payload for name, payload in self._payloads.items() if name in starting}
            await asyncio.to_thread(self._delete_unneeded_files, _list_needed_digests(head))
            await asyncio.sleep(COLLECTION_INTERVAL_SECONDS)
