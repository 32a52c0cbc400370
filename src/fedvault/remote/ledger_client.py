"""A verified view of the ledger for everything that is not a validator."""

import asyncio
import math
from collections import Counter, OrderedDict
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import aclosing, suppress
from copy import copy
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, Self

from fedvault.errors import FedvaultError, IntegrityError, InvalidInputError, RefusedError
from fedvault.formats import requests
from fedvault.formats.blobs import MODEL_MEMBER, list_holders
from fedvault.formats.blocks import Anchor, Block, BlockBatch, Header, RecordProof
from fedvault.formats.config import Config, Endpoint
from fedvault.formats.encoding import encode
from fedvault.formats.genesis import Genesis
from fedvault.formats.records import Record, get_record_kind, get_record_subject
from fedvault.formats.round_ids import DEFAULT_TASK, RoundId, build_round_id
from fedvault.formats.round_records import ModelRecord, UpdateRecord
from fedvault.formats.state import FinishedTask, RollbackEntry, State
from fedvault.formats.thresholds import compute_quorum
from fedvault.ledger import proofs
from fedvault.ledger.heads import Head as Head
from fedvault.ledger.heads import create_head
from fedvault.network.pool import ConnectionPool
from fedvault.remote.head_cache import HeadCache, list_bootstrap_addresses, read_cached_head
from fedvault.remote.validators import RETRY_SECONDS, ValidatorPool
from fedvault.runtime.tasks import ConditionWaiters, gather_all, set_stage

# The wait for one validator before the next one is also asked.
HEDGE_SECONDS = 0.75
PROOF_HEDGE_SECONDS = 0.25
CONFIRMATION_SECONDS = 5.0
QUERY_ATTEMPT_SECONDS = 15.0
MAX_CACHED_CONFIGS = 40
BATCH_BYTES = 2**20


class LostBlocksError(IntegrityError):
    """The error for a quorum of validators that lacks a block which the reader has verified as committed."""


@dataclass(slots=True)
class SharedHead:
    """The newest head of a LedgerClient and of its copies for other tasks. It selects `default`."""

    head: Head
    stored_config_digest: bytes


def _is_equivalent(submitted: Record, committed: Record) -> bool:
    """Return whether `committed` has the effect of `submitted`, although its signatures may differ."""
    if isinstance(submitted, UpdateRecord) and isinstance(committed, UpdateRecord):
        fingerprints = {record.signed.statement.fingerprint for record in (submitted, committed)}
        return len(fingerprints) == 1 and get_record_subject(submitted) == get_record_subject(committed)
    is_unique = get_record_kind(submitted) in (
        "exclusion",
        "absence",
        "overdue",
        "decision",
        "model",
        "failure",
        "evidence",
        "attestation_evidence",
        "partition_evidence",
    )
    return submitted == committed or (
        is_unique
        and type(submitted) is type(committed)
        and get_record_subject(submitted) == get_record_subject(committed)
    )


async def fetch_verified(
    verifier: proofs.Verifier, call: Callable[[], Awaitable[Any]], verify: Callable[[Any], object]
) -> Any:
    """Return the reply of `call` if it is None or passes `verify`. Repeat it for each page of epochs."""
    while (reply := await call()) is not None:
        epoch = verifier.epoch
        try:
            verify(reply)
            break
        except IntegrityError:
            if verifier.epoch == epoch:
                raise
    return reply


class LedgerClient:
    """A light client of the ledger.

    Every result is verified from the genesis. Methods retry until they are cancelled.

    `head` is the newest head seen so far. It may be stale: only `read_barrier` proves that it is not.
    `cache_path` keeps the latest config between runs, because the addresses in the genesis become outdated.
    Another cache file, `bootstrap_path`, gives the first head if it proves a later epoch. Its addresses are
    also tried if those of `head` are unreachable.
    Heads select `task`, and round numbers are those of `task`.
    """

    def __init__(
        self,
        genesis: Genesis,
        pool: ConnectionPool,
        organization: str,
        cache_path: Path | None = None,
        bootstrap_path: Path | None = None,
    ) -> None:
        self.genesis = genesis
        self._cache = HeadCache(cache_path, genesis.consortium_id, pool.signing_key) if cache_path else None
        self.verifier = proofs.Verifier(genesis)
        config = genesis.config
        self.shared = SharedHead(proofs.create_genesis_head(genesis), config.digest)
        self.task = DEFAULT_TASK
        # The newest head that selects `task`.
        self._task_head: Head | None = None
        # The task's state once it has left the heads, by its rollbacks, which change its final model.
        self._finished: dict[tuple[RollbackEntry, ...], FinishedTask] = {}
        self.validators = ValidatorPool(
            pool, organization, config, self._adopt_head_from, list_bootstrap_addresses(bootstrap_path)
        )
        # The least recently used config is first.
        self._configs = OrderedDict({config.digest: config})
        self._head_waiters = ConditionWaiters()
        if self._cache:
            with suppress(OSError, FedvaultError):
                self._load_head(self._cache)
        with suppress(OSError, FedvaultError):
            cached = read_cached_head(bootstrap_path) if bootstrap_path else None
            if cached and cached.proof.state.epoch > self.shared.head.state.epoch:
                self._verify_head(cached.proof)
                self._set_head(cached.proof, cached.configs)

    def for_task(self, task: str) -> Self:
        """Return a client of `task` with the same connections. Call `open_task` before any other method."""
        client = copy(self)
        client.task, client._task_head, client._finished = task, None, {}
        client._find_task_head()
        return client

    def get_round_id(self, round_number: int) -> RoundId:
        return build_round_id(self.task, round_number)

    def _find_task_head(self) -> Head | None:
        """Return the newest head with `task` selected; None if that needs a query."""
        head, known = self.shared.head, self._task_head
        if self.task == DEFAULT_TASK:
            return head
        if known is None or known.header is not head.header:
            finished = self._finished.get(head.state.list_rollbacks(self.task))
            known = head.restore_task(finished) if finished else head.find_task(self.task)
            self._task_head = known or self._task_head
        return known

    def find_head(self) -> Head | None:
        """Return `head`, or None if the task needs `open_task` first."""
        return self._find_task_head() or self._task_head

    @property
    def head(self) -> Head:
        head = self.find_head()
        if head is None:
            raise AssertionError(f"open_task has not been called for the task {self.task!r}")
        return head

    async def resolve_task(self) -> Head:
        """Return the newest head with `task` selected; raise RefusedError if it has no such task."""
        while (head := self._find_task_head()) is None:
            query, newest = requests.FinishedTasksQuery(self.task, 1), self.shared.head
            page: list[FinishedTask] = await self.run_query(query, list[FinishedTask], newest)
            if page and page[0].config.task.name == self.task:
                self._finished[newest.state.list_rollbacks(self.task)] = page[0]
            elif newest is self.shared.head:
                names = ", ".join(newest.config.task_names)
                raise RefusedError(
                    f"no task is named {self.task!r}; the current ones are {names}", "not_found"
                )
        return head

    async def open_task(self) -> None:
        """Return once `head` selects the task. Only the refusal of an unknown one needs a quorum."""
        if not (self._task_head or self._find_task_head()):
            await self.for_task(DEFAULT_TASK).wait_for_head(self.shared.head.header.height)
            if not self._find_task_head():
                set_stage(f"waiting for the validators to find the task {self.task!r}", "no_quorum")
                try:
                    await self.resolve_task()
                    set_stage("reading the ledger")
                except RefusedError:
                    await self.read_barrier()

    def _load_head(self, cache: HeadCache) -> None:
        cached = cache.read_head()
        if is_authentic := cache.is_authentic(cached):
            for proof in cached.proof.anchor.epochs:
                self.verifier.adopt_epoch(proof)
        self._verify_head(cached.proof)
        self._set_head(cached.proof, cached.configs)
        if is_authentic:
            self.shared.stored_config_digest = self.shared.head.config.digest

    def _verify_head(self, proof: requests.HeadProof) -> Header:
        header = self.verifier.verify_anchor(proof.anchor)
        proofs.verify_state(header, proof.state)
        return header

    def _set_head(self, proof: requests.HeadProof, configs: list[Config]) -> None:
        self.shared.head = create_head(
            proof.anchor.commit.header, proof.state, map(self._remember_config, configs)
        )
        self.validators.set_config(self.shared.head.config)
        self._head_waiters.notify()

    def _remember_config(self, config: Config) -> Config:
        self._configs[config.digest] = config
        self._configs.move_to_end(config.digest)
        if len(self._configs) > MAX_CACHED_CONFIGS:
            self._configs.popitem(last=False)
        return config

    async def _adopt_head(self, proof: requests.HeadProof) -> None:
        self._verify_head(proof)
        proof = requests.HeadProof(
            Anchor(tuple(self.verifier.epoch_proofs), proof.anchor.commit), proof.state
        )
        shared, digests = self.shared, proof.state.list_config_digests()
        if missing := set(digests) - self._configs.keys():
            await gather_all(map(self.get_config, missing))
        configs = [await self.get_config(digest) for digest in digests]
        if proof.anchor.commit.header.height > shared.head.header.height:
            if self._cache and proof.state.config_digest != shared.stored_config_digest:
                shared.stored_config_digest = proof.state.config_digest
                self._cache.store_head(proof, configs)
            self._set_head(proof, configs)

    async def _adopt_head_from(self, endpoint: Endpoint, min_height: int) -> None:
        """Adopt that server's head if it has `min_height`. Every other known endpoint may be outdated."""
        call = partial(self.validators.call_server, endpoint)
        # One server's refusal means nothing.
        with suppress(FedvaultError):
            proof = await fetch_verified(
                self.verifier,
                lambda: call(requests.GetHead(self.verifier.epoch, min_height), requests.HeadProof | None),
                self._verify_head,
            )
            if proof is None or proof.anchor.commit.header.height <= self.shared.head.header.height:
                return
            for digest in set(proof.state.list_config_digests()) - self._configs.keys():
                config = await call(requests.GetConfig(digest), Config)
                _verify_config(digest, config)
                self._remember_config(config)
            await self._adopt_head(proof)

    async def _fetch(
        self,
        create_request: Callable[[int], Any],
        response_type: Any,
        verify: Callable[[Any], None],
        hedge_seconds: float = HEDGE_SECONDS,
        raises_any_refusal: bool = False,
    ) -> Any:
        """Return the first reply to `create_request(wait_ms)` that is not None and passes `verify`."""

        async def attempt(endpoint: Endpoint, wait_ms: int) -> Any:
            return await fetch_verified(
                self.verifier,
                lambda: self.validators.call(
                    endpoint, create_request(wait_ms), response_type | None, wait_ms
                ),
                verify,
            )

        return await self.validators.ask_any(attempt, hedge_seconds, raises_any_refusal)

    async def get_config(self, digest: bytes) -> Config:
        config = self._configs.get(digest) or await self._fetch(
            lambda _: requests.GetConfig(digest), Config, partial(_verify_config, digest)
        )
        return self._remember_config(config)

    async def find_config(self, digest: bytes) -> Config | None:
        """Return None if a quorum lacks that config, as after a recovery that has lost its block."""
        lacking: set[Endpoint] = set()

        async def ask_validator(endpoint: Endpoint, _: int) -> list[Config | None] | None:
            if config := await self.validators.call(endpoint, requests.GetConfig(digest), Config | None):
                _verify_config(digest, config)
                return [self._remember_config(config)]
            lacking.add(endpoint)
            current = self.validators.endpoints
            return [None] if len(lacking.intersection(current)) >= compute_quorum(len(current)) else None

        if digest in self._configs:
            return await self.get_config(digest)
        return (await self.validators.ask_any(ask_validator, HEDGE_SECONDS))[0]

    async def wait_for_head(
        self,
        min_height: int = 0,
        min_round: int = 0,
        hedge_seconds: float = HEDGE_SECONDS,
        decided_round: int | None = None,
    ) -> Head:
        """Fetch a head that satisfies a GetHead with these fields, and return the newest known head."""
        if self.task != DEFAULT_TASK:
            min_height = max(min_height, self.head.state.round.open_height)

        def create_request(wait_ms: int) -> requests.GetHead:
            return requests.GetHead(
                self.verifier.epoch, min_height, min_round, wait_ms, decided_round, self.task
            )

        def verify(proof: requests.HeadProof) -> None:
            _require(create_request(0).is_satisfied(self._verify_head(proof).height, proof.state))

        while True:
            proof = await self._fetch(create_request, requests.HeadProof, verify, hedge_seconds)
            self.validators.check_lag(proof.anchor.commit.header.height)
            # A concurrent request can advance the epoch, which outdates this proof.
            with suppress(IntegrityError):
                await self._adopt_head(proof)
                return await self.resolve_task()

    async def wait_for_known_height(self, min_height: int, timeout: float | None) -> None:
        """Wait for another task to fetch such a head. A peer may choose `min_height`: nothing is sent."""
        await self._head_waiters.wait_until(lambda: self.shared.head.header.height >= min_height, timeout)

    async def _read_proven_header(self, claim_counts: Counter[int], endpoint: Endpoint) -> Header:
        """Return that validator's answer to a read barrier, once the verified head is at least as high.

        Only the first validator that is ahead is asked for its proof at once. Each PROOF_HEDGE_SECONDS
        doubles their number. `claim_counts` has the number of those that were ahead of each verified height.
        """
        header: Header = await self.validators.call(endpoint, requests.ReadBarrier(), Header)
        loop, deadline = asyncio.get_running_loop(), math.inf
        while (height := self.shared.head.header.height) < header.height and loop.time() < deadline:
            delay = PROOF_HEDGE_SECONDS * claim_counts[height].bit_length()
            claim_counts[height] += 1
            if not delay:
                break
            deadline = min(deadline, loop.time() + delay)
            await self.wait_for_known_height(height + 1, deadline - loop.time())
        if self.shared.head.header.height < header.height:
            await self._adopt_head_from(self.validators.get_current_endpoint(endpoint), header.height)
        _require(self.shared.head.header.height >= header.height)
        return header

    async def read_barrier(self) -> Head:
        """Return a head that includes everything committed before this call. Needs a quorum.

        Raise LostBlocksError if the quorum lacks the head that was known before.
        """
        shared = self.shared
        while True:
            config, known, epoch = shared.head.config, shared.head.header, self.verifier.epoch
            quorum = compute_quorum(len(config.validators))
            headers: list[Header] = []
            set_stage(f"waiting for a quorum of {quorum} of {len(config.validators)} validators", "no_quorum")
            attempt = partial(self._read_proven_header, Counter())
            async with aclosing(self.validators.run_on_all(attempt, quorum)) as stream:
                async for header in stream:
                    headers.append(header)
                    # The validators of this config may have been replaced, and never form a quorum again.
                    if (
                        len(headers) == quorum
                        or shared.head.config.validator_endpoints != config.validator_endpoints
                    ):
                        break
            if (
                shared.head.state.epoch == epoch == self.verifier.epoch
                and len(headers) == quorum
                and shared.head.config.validator_keys == config.validator_keys
            ):
                if any(header.height > known.height or header == known for header in headers):
                    set_stage("reading the ledger")
                    return await self.resolve_task()
                # The quorum of a new epoch need not have a validator that finalized the previous one.
                if known.next_validators is None:
                    raise LostBlocksError(
                        f"the validators have lost committed blocks: a quorum lacks the block at height "
                        f"{known.height}, which was verified earlier; see Runbooks in docs/operations.md"
                    )
                await asyncio.sleep(RETRY_SECONDS)
            elif len(headers) == quorum and shared.head.state.epoch < self.verifier.epoch:
                # This quorum is of an epoch that has ended, and would answer again at once.
                await asyncio.sleep(RETRY_SECONDS)

    async def find_confirmed_head(self, timeout: float = CONFIRMATION_SECONDS) -> Head | None:
        """Return the head after a read barrier, or None if no quorum confirms one within `timeout` seconds.

        After None, every statement about the present, such as "not revoked", is unknown.
        """
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                return await self.read_barrier()
        set_stage("reading the ledger")
        return None

    async def run_query(self, query: requests.Query, answer_type: Any, head: Head) -> Any:
        """Return the answer on which f + 1 validators agree, about the records up to `head`."""
        request, timeout = requests.RunQuery(query, head.state.record_count), QUERY_ATTEMPT_SECONDS
        while True:
            required_count = self.validators.honest_count
            counts: Counter[bytes] = Counter()
            with suppress(TimeoutError):
                async with (
                    asyncio.timeout(timeout),
                    aclosing(self.validators.ask_all(request, answer_type, required_count)) as answers,
                ):
                    async for answer in answers:
                        counts[encoded := encode(answer)] += 1
                        if counts[encoded] == required_count:
                            return answer
            if self.validators.is_receiving_reply():
                # The link may be too slow for this timeout.
                timeout *= 2
            await asyncio.sleep(RETRY_SECONDS)

    async def submit_record(
        self, record: Record, is_equivalent: Callable[[Record, Record], bool] = _is_equivalent
    ) -> RecordProof:
        """Return the proof of `record`, or of a committed record for which `is_equivalent(record, other)`.

        A refusal is raised only if f + 1 validators give it after a read barrier.
        """

        def verify(proof: RecordProof) -> None:
            self.verifier.verify_record(proof)
            _require(is_equivalent(record, proof.record))

        async def submit(min_height: int, raises_any_refusal: bool) -> RecordProof:
            set_stage(f"waiting for the ledger to commit the {get_record_kind(record)}; it may still commit")
            proof: RecordProof = await self._fetch(
                lambda _: requests.SubmitRecord(record, self.verifier.epoch, min_height),
                RecordProof,
                verify,
                raises_any_refusal=raises_any_refusal,
            )
            return proof

        try:
            return await submit(self.head.header.height, raises_any_refusal=True)
        except (RefusedError, InvalidInputError):
            return await submit((await self.read_barrier()).header.height, raises_any_refusal=False)

    async def find_record(self, round_number: int, member: str) -> requests.LocatedRecord:
        """Wait for the member's UpdateRecord, or with MODEL_MEMBER for the round's ModelRecord.

        A validator's `holders` have no proof, so they replace only the certified holders that are not active.
        """
        round_id = self.get_round_id(round_number)
        expected = (ModelRecord, None) if member == MODEL_MEMBER else (UpdateRecord, member)

        def verify(located: requests.LocatedRecord) -> None:
            self.verifier.verify_record(located.proof)
            record = located.proof.record
            _require(
                isinstance(record, expected[0]) and get_record_subject(record) == (round_id, expected[1])
            )
            if located.state:
                proofs.verify_state(located.proof.anchor.commit.header, located.state)

        located: requests.LocatedRecord = await self._fetch(
            lambda wait_ms: requests.FindRecord(round_id, member, self.verifier.epoch, wait_ms),
            requests.LocatedRecord,
            verify,
        )
        if located.state:
            # A concurrent request can advance the epoch, which outdates this proof.
            with suppress(IntegrityError):
                await self._adopt_head(requests.HeadProof(located.proof.anchor, located.state))
        record, nodes, hints = located.proof.record, self.head.config.nodes, dict(enumerate(located.holders))
        assert isinstance(record, UpdateRecord | ModelRecord)
        holders = tuple(
            hints.get(index, node_id) if node_id in nodes and nodes[node_id].state != "active" else node_id
            for index, node_id in enumerate(list_holders(record.receipts))
        )
        return requests.LocatedRecord(located.proof, holders)

    async def get_record(self, ledger_index: int) -> RecordProof:
        def verify(proof: RecordProof) -> None:
            self.verifier.verify_record(proof)
            _require(proof.ledger_index == ledger_index)

        proof: RecordProof = await self._fetch(
            lambda _: requests.GetRecord(ledger_index, self.verifier.epoch), RecordProof, verify
        )
        return proof

    async def get_opening_state(self, round_number: int, header: Header) -> State:
        """Return the state after `header`, the verified header of the block that opened the round."""
        state: State = await self._fetch(
            lambda _: requests.GetOpeningState(self.get_round_id(round_number)),
            State,
            lambda state: proofs.verify_state(header, state),
        )
        return state

    async def fetch_batch(
        self, first_height: int, last_height: int | None = None, hedge_seconds: float = HEDGE_SECONDS
    ) -> proofs.VerifiedBatch:
        """Wait for the block at `first_height`, and return it with its successors.

        The batch is full, or reaches `last_height`, or reaches every head that was known before the call.
        """
        verified: list[proofs.VerifiedBatch] = []
        known_height = self.shared.head.header.height

        def verify(batch: BlockBatch) -> None:
            height, limit = batch.blocks[-1].header.height, math.inf if last_height is None else last_height
            _require(height <= limit)
            _require(
                height >= min(limit, max(known_height, batch.anchor.commit.header.height))
                or len(encode(batch.blocks)) >= BATCH_BYTES
            )
            verified.append(self.verifier.verify_batch(batch, first_height))

        await self._fetch(
            lambda wait_ms: requests.GetBlocks(
                first_height, self.verifier.epoch, wait_ms, last_height, BATCH_BYTES
            ),
            BlockBatch,
            verify,
            hedge_seconds,
        )
        self.validators.check_lag(verified[0].anchor.commit.header.height)
        return verified[0]

    async def iterate_blocks(self, first_height: int, last_height: int) -> AsyncIterator[Block]:
        while first_height <= last_height:
            for block in (await self.fetch_batch(first_height, last_height)).blocks:
                yield block
                first_height += 1


def _verify_config(digest: bytes, config: Config) -> None:
    _require(config.task.name == DEFAULT_TASK and config.digest == digest)


def _require(condition: bool) -> None:
    if not condition:
        raise IntegrityError("the validator's reply does not answer the request")
