"""Fetches observations. Nothing is probed unless somebody asks, and concurrent callers share one fetch."""

import asyncio
import math
import os
import time
from collections import Counter
from collections.abc import Awaitable, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from typing import TypeVar

from fedvault.client.queries.storage_forecast import TOO_FEW_REPORTS_MESSAGE, DemandReader, forecast_storage
from fedvault.client.session import Session
from fedvault.errors import FedvaultError
from fedvault.formats.config import Config, Endpoint
from fedvault.formats.requests import MAX_WAIT_MS, ProbeOwnServers
from fedvault.formats.thresholds import compute_fault_limit
from fedvault.ledger.access.refusals import UNCONFIRMED_REFUSAL, RefusalCause
from fedvault.monitor.acknowledgement import read_acknowledgement
from fedvault.monitor.blob_counter import BlobCounter
from fedvault.monitor.history import History, fetch_optional
from fedvault.monitor.observation import (
    Baseline,
    BlobCount,
    ModelObservation,
    Observation,
    TaskObservation,
    compute_validator_median,
)
from fedvault.network.pool import ANY_SERVER_KEY, UnexpectedServerKeyError
from fedvault.remote.ledger_client import Head, LostBlocksError
from fedvault.remote.status_probes import (
    PROBE_TIMEOUT_SECONDS,
    Probe,
    ServerEntry,
    fetch_head,
    list_servers,
    probe_servers,
)
from fedvault.runtime.files import create_directory, create_empty_file
from fedvault.runtime.tasks import gather_all, run_with_timeout, set_stage

T = TypeVar("T")

MAX_AGE_SECONDS = 2.0
MISSED_ROUND_COUNT = 3
PROBING_VALIDATOR_COUNT = 5
# This file's modification time is when a quorum last answered a monitor or `doctor` of this home.
CONFIRMATION_FILE_NAME = "cache/confirmed"


def _list_refusals(probes: Sequence[Probe]) -> list[str]:
    """Return the messages of the validators that are up to date and refuse the home's keys."""
    errors = [str(probe.error) for probe in probes if probe.server.role == "validator" and probe.is_refused]
    return [error for error in errors if UNCONFIRMED_REFUSAL not in error]


def _add_refusal(observation: Observation, unverified_probes: Sequence[Probe]) -> Observation:
    """Set `refusal` if a quorum refuses the home's keys, and `errors["access"]` if only more than f do.

    A refused home cannot learn later validator keys, so `unverified_probes` have accepted any server key.
    They only complete a quorum, of which more than f must be authenticated. A cause needs f + 1.
    """
    validator_count = len(observation.head.config.validators)
    fault_limit, verified = compute_fault_limit(validator_count), _list_refusals(observation.probes)
    errors = verified + _list_refusals(unverified_probes)
    if len(errors) <= fault_limit:
        return observation
    causes = (cause for cause in RefusalCause if sum(cause in error for error in errors) > fault_limit)
    cause = next(causes, RefusalCause.UNKNOWN_KEY)
    if len(errors) >= validator_count - fault_limit and len(verified) > fault_limit:
        return replace(observation, refusal=cause)
    message = (
        f"{len(errors)} of the {validator_count} validators that this home knows refuse its key ({cause}), "
        "so its addresses and keys of the servers may be outdated"
    )
    return replace(observation, errors=observation.errors | {"access": message})


def _add_gateway_refusal(observation: Observation, refusals: Mapping[str, str]) -> Observation:
    """Gateways are not trusted, so their refusals set no `refusal`. They only explain the failed probes."""
    if not refusals:
        return observation
    message = f"every gateway refuses this home's key: {', '.join(refusals)}"
    return replace(observation, errors=observation.errors | {"access": message})


def _compute_remaining_seconds(head: Head, probes: Sequence[Probe]) -> float | None:
    """A validator that is not waiting for this round's deadline counts as one for which it is not due."""
    return compute_validator_median(
        head.config,
        (
            status.deadline_at - status.time
            if status.deadline_at is not None and status.round_number == head.state.round.number
            else math.inf
            for probe in probes
            if (status := probe.status)
        ),
    )


class Observer:
    """The collector of observations from the ledger and the servers.

    Belongs to the event loop of `session`, which selects the task `default`.

    An observation takes at most 2 `step_timeout` and 1 `count_timeout`.
    The defaults fit Prometheus's scrape timeout of 10 s.
    """

    def __init__(
        self, session: Session, step_timeout: float = PROBE_TIMEOUT_SECONDS, count_timeout: float = 2.0
    ) -> None:
        self.session, self._ledger = session, session.ledger
        self.history = History(self._ledger)
        self._step_timeout, self._count_timeout = step_timeout, count_timeout
        self._blob_counter = BlobCounter(session)
        self._demand_reader = DemandReader(self._ledger)
        self._lock = asyncio.Lock()
        self._observation: Observation | None = None
        self._confirmed_time: float | None = None

    def _update_confirmed_time(self, has_quorum: bool) -> float | None:
        path = self.session.home.directory / CONFIRMATION_FILE_NAME
        with suppress(OSError):
            if has_quorum:
                self._confirmed_time = time.time()
                create_directory(path.parent)
                create_empty_file(path)
                os.utime(path)
            elif self._confirmed_time is None:
                self._confirmed_time = path.stat().st_mtime
        return self._confirmed_time

    def _is_client_key_outdated(self) -> bool:
        """A home without that key, such as one with only the monitor's, has none that could be outdated."""
        with suppress(FedvaultError):
            self.session.check_client_key()
            return False
        return os.access(self.session.home.get_key_path("client"), os.R_OK)

    async def _probe(self, servers: Sequence[ServerEntry]) -> list[Probe]:
        return await probe_servers(self.session.query_pool, servers, self._step_timeout, checks_disk=True)

    async def _probe_rekeyed_validators(self, probes: Sequence[Probe]) -> list[Probe]:
        servers = [
            replace(probe.server, endpoint=Endpoint(probe.server.endpoint.address, ANY_SERVER_KEY))
            for probe in probes
            if probe.server.role == "validator" and isinstance(probe.error, UnexpectedServerKeyError)
        ]
        return await probe_servers(self.session.query_pool, servers, self._count_timeout)

    async def _probe_lost_nodes(self, config: Config) -> list[Probe]:
        member = config.members_by_name.get(self.session.home.name)
        return await self._probe(
            [
                ServerEntry(node.name, "storage", member.name, member.region, node.endpoint)
                for node in member.storage_nodes
                if node.state == "lost"
            ]
            if member
            else []
        )

    async def _fetch_unreachable(self, config: Config) -> list[str] | None:
        """Return the own servers that at least half of some other members' validators cannot reach.

        With two or more answers, one liar cannot hide a server.
        """
        viewer, pool = self.session.home.name, self.session.query_pool
        own_names = [server.name for server in list_servers(config) if server.member == viewer]
        if not own_names:
            return []
        # Each member asks the validators whose names follow its own, which spreads the load.
        others = sorted(config.validator_endpoints.items(), key=lambda item: (item[0] < viewer, item[0]))
        endpoints = [endpoint for name, endpoint in others if name != viewer and not pool.is_down(endpoint)]
        request = ProbeOwnServers(min(round(1000 * self._step_timeout), MAX_WAIT_MS))
        replies = await gather_all(
            fetch_optional(pool.call(endpoint, request, list[str]), self._step_timeout + self._count_timeout)
            for endpoint in endpoints[:PROBING_VALIDATOR_COUNT]
        )
        answers = [set(reply) for reply in replies if reply is not None]
        counts = Counter(name for answer in answers for name in answer)
        return [name for name in own_names if 2 * counts[name] >= len(answers)] if len(answers) > 1 else None

    async def _fetch_baseline(self) -> Baseline:
        """If a recovery has lost the acknowledged config, every change since the genesis is reported."""
        acknowledgement = read_acknowledgement(self.session.home)
        if config := await self._ledger.find_config(acknowledgement.config_digest):
            return Baseline(acknowledgement.record_count, config)
        return Baseline(0, self._ledger.genesis.config)

    async def _fetch_remaining_seconds(self, head: Head) -> float | None:
        if head.state.round.phase != "open":
            return None
        validators = [server for server in list_servers(head.config) if server.role == "validator"]
        probes = await probe_servers(
            self.session.query_pool, validators, self._step_timeout, task=head.state.task
        )
        return _compute_remaining_seconds(head, probes)

    async def _fetch_field(self, name: str, operation: Awaitable[T], errors: dict[str, str]) -> T | None:
        """Return None if `operation` fails, and put the message into `errors[name]`."""

        async def read_ledger() -> T:
            set_stage("reading the ledger")
            return await operation

        try:
            return await run_with_timeout(read_ledger(), self._step_timeout)
        except FedvaultError as error:
            errors[name] = str(error)
            return None

    async def _observe_task(self, head: Head, errors: dict[str, str]) -> TaskObservation:
        rounds = self.history.list_rounds(head, head.state.round.number - 1, MISSED_ROUND_COUNT)
        return TaskObservation(
            head,
            *await asyncio.gather(
                self._fetch_remaining_seconds(head),
                self._fetch_field("ended_rounds", rounds, errors),
                self._fetch_field("recent_audits", self.history.list_recent_audits(head), errors),
                self._fetch_field("first_masked_round", self.history.find_first_masked_round(head), errors),
            ),
        )

    async def _observe_models(self, head: Head) -> list[ModelObservation]:
        """Return the latest and the tagged models of every task, once anything has been retracted."""
        models: list[ModelObservation] = []
        has_retractions = head.state.last_revocation or head.state.all_rollbacks
        for task in await self.history.list_tasks(head) if has_retractions else ():
            if parent := task.state.round.parent:
                await self.session.ancestries.refresh(task)
                tags = await self.history.get_tags(task)
                models += (
                    ModelObservation(
                        task.state.task, number, tag, self.session.ancestries.get_ancestry(task, number)
                    )
                    for tag, number in ((None, parent.round_number), *tags.items())
                )
        return models

    async def _observe_servers(self, head: Head) -> tuple[list[Probe], BlobCount | None]:
        probes = await self._probe(list_servers(head.config))
        return probes, await self._blob_counter.get_count(head.config, probes, self._count_timeout)

    async def _fetch_observation(self) -> Observation:
        errors: dict[str, str] = {}
        try:
            head, has_quorum = await fetch_head(self._ledger, self._step_timeout)
        except LostBlocksError as error:
            head, has_quorum, errors["head"] = self._ledger.head, False, str(error)
        confirmed_time = self._update_confirmed_time(has_quorum)
        observation = Observation(time.time(), self.session.home.name, head, has_quorum, confirmed_time, [])
        if not has_quorum:
            probes = await self._probe(list_servers(head.config))
            observation = replace(observation, probes=probes, errors=errors)
            if gateways := self.session.gateways:
                observation = _add_gateway_refusal(observation, gateways.get_refusals())
            return _add_refusal(observation, await self._probe_rekeyed_validators(probes))
        (
            (probes, blobs),
            tasks,
            models,
            lost_probes,
            unreachable,
            (evidence, baseline, changes, demands),
        ) = await asyncio.gather(
            self._observe_servers(head),
            gather_all(self._observe_task(item, errors) for item in head.list_tasks()),
            self._fetch_field("models", self._observe_models(head), errors),
            self._probe_lost_nodes(head.config),
            self._fetch_unreachable(head.config),
            asyncio.gather(
                self._fetch_field("evidence", self.history.list_evidence(head), errors),
                self._fetch_field("baseline", self._fetch_baseline(), errors),
                self._fetch_field("changes", self.history.list_notable_changes(head), errors),
                self._fetch_field("forecast", self._demand_reader.fetch_demands(head), errors),
            ),
        )
        forecast = None if demands is None else await forecast_storage(head.config, probes, demands)
        if forecast is None:
            errors.setdefault("forecast", TOO_FEW_REPORTS_MESSAGE)
        return replace(
            observation,
            probes=probes,
            is_client_key_outdated=self._is_client_key_outdated(),
            lost_probes=lost_probes,
            unreachable=unreachable,
            tasks=tasks,
            models=models,
            blobs=blobs,
            forecast=forecast,
            evidence=evidence,
            baseline=baseline,
            changes=changes,
            errors=errors if blobs else errors | {"blobs": self._blob_counter.error},
        )

    async def get_observation(self) -> Observation:
        """A caller that had to wait for another's fetch gets that one."""
        previous = self._observation
        async with self._lock:
            if self._observation is None or (
                self._observation is previous
                and not 0 <= time.time() - self._observation.time < MAX_AGE_SECONDS
            ):
                self._observation = await self._fetch_observation()
            return self._observation
