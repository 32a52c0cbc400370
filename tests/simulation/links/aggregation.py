"""A masked round of 40 x 60 MB on the fluid links, from the submissions until the signed decision.

The placement, the coordinators and the read schedulers are production code. Uploads have no hedges, a commit
takes a fixed time, and only projections take CPU time. Run it with
`python -m tests.simulation.links.aggregation [CASE...]`, which prints the figures of three seeds.
"""

import asyncio
import random
import sys
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from itertools import groupby, product
from typing import NamedTuple
from unittest import mock

from blake3 import blake3
from msgspec.structs import replace

from fedvault.aggregation.partitions import Machine
from fedvault.coordination import jobs, standbys
from fedvault.coordination.coordinator import Coordinator
from fedvault.coordination.inputs import FIRST_STANDBY_PRIORITY, InputTable
from fedvault.coordination.resignations import Resignations
from fedvault.errors import UnavailableError
from fedvault.formats.aggregator_requests import InputMeasurement
from fedvault.formats.blobs import Code
from fedvault.formats.masking import PROJECTION_BYTES
from fedvault.ledger.storage.placement import rank_nodes, rank_update_nodes, select_nodes
from fedvault.remote.shard_reader import AVOIDED_COST
from fedvault.remote.transfers import TIMER_RESOLUTION_SECONDS, Transfers
from fedvault.runtime.tasks import gather_all, open_task_group, wait_at_most
from fedvault.services.aggregator.worker_reads import EARLY_HEDGE_DELAY_SECONDS, split_runs
from fedvault.transfers.link_limit import TrafficClass
from fedvault.transfers.scheduler import Job, Source
from tests.simulation.links.consortium import REGION_COUNT, Links, Pool, Session
from tests.simulation.links.distribution import Case as DistributionCase
from tests.simulation.links.distribution import create_consortium
from tests.simulation.simulation import use_hash_signatures
from tests.support.consortium import Consortium, get_key
from tests.support.virtual_time import read_loop_time, run_in_virtual_time

MEMBER_COUNT, SLICE_COUNT, CHUNK_BYTES, CODE = 40, 77, 78_700, Code(10, 4)
REQUIRED_BYTES = 3 * MEMBER_COUNT * SLICE_COUNT * CODE.data_shards * CHUNK_BYTES
# What the tunnels of stock hosts carry in each direction (journal/2002). Some machines are slower.
LINK_MBIT, SLOW_COUNT, SLOW_FACTOR = 400, 5, 1.6
MASKING_SECONDS, COMMIT_SECONDS, PROJECTION_SECONDS_PER_SLICE = 1.0, 0.3, 0.006
SHARDS_IN_FLIGHT, ANNOUNCED_COUNTS = 5, (5, CODE.data_shards + 1, CODE.shard_count)


@dataclass(frozen=True)
class Case:
    """With `failure`, a region's servers are "killed" or "cut" off when the last update commits.

    The defaults are the product's. A `backlog_fraction` of 1 makes the first standby always read
    ahead, and with a `lag_fraction` above 1, no machine lags. With `has_resignations`, the slow machines have
    resigned in an earlier round.
    """

    spread_seconds: float = 0.0
    failure: str | None = None
    rank: object = rank_update_nodes
    hedge_delay: float = EARLY_HEDGE_DELAY_SECONDS
    backlog_fraction: float = standbys.MAX_BACKLOG_FRACTION
    lag_fraction: float = standbys.MIN_LAG_FRACTION
    lag_factor: float = standbys.MIN_LAG_FACTOR
    selects_sources: bool = True
    has_resignations: bool = False
    seed: int = 0


class Figures(NamedTuple):
    """`decision_seconds` follow the last commit. `read_ratio` is relative to the bytes of three readers.

    `standby_ratio` is the part of it that standbys have read.
    """

    saved_seconds: float
    submission_seconds: float
    decision_seconds: float
    read_ratio: float
    standby_ratio: float


@dataclass
class Update:
    """`holders` has the announced ones by shard index, and `arrivals` an event for each shard."""

    record: object
    sender: int
    holders: dict = field(default_factory=dict)
    arrivals: dict = field(default_factory=lambda: defaultdict(asyncio.Event))
    is_certified: bool = False


class HostPool(Pool):
    """A reply is small, so it is in the socket's buffer when its call is cancelled, and still arrives."""

    def __init__(self, simulation, host):
        super().__init__(simulation.links, host, simulation.hosts, None)
        self._simulation = simulation

    async def read_chunks(self, endpoint, arrival, byte_count, is_standby):
        simulation, links, session = self._simulation, self._links, self.get_peer(endpoint)
        session.open_connections(session.count_connections(byte_count))
        await asyncio.sleep(links.get_delay(self._host, session.sender))
        await arrival.wait()
        await asyncio.sleep(links.get_delay(session.sender, self._host))
        if session.sender in simulation.failed_hosts:
            await asyncio.sleep(1000 if simulation.case.failure == "cut" else 0)
            raise UnavailableError("the holder is down")
        simulation.read_bytes += byte_count
        simulation.standby_bytes += is_standby * byte_count
        if session.sender != self._host:
            await asyncio.shield(simulation.group.create_task(links.transmit_body(session, byte_count)))


class Aggregator:
    def __init__(self, simulation, host):
        self._simulation, self._host = simulation, host
        name, consortium = simulation.names[host], simulation.consortium
        self.coordinator = Coordinator(
            consortium.genesis,
            get_key(name, "aggregator"),
            Machine(name, 0),
            simulation.ledger.head,
            Resignations(dict(simulation.last_resigned_rounds)),
        )
        self.coordinator.inputs = InputTable(CODE.data_shards * CHUNK_BYTES)
        self.downloads = Transfers(
            HostPool(simulation, host), read_clock=read_loop_time, traffic_class=TrafficClass.ROUND
        )
        self.is_changed, self._cpu_lock = asyncio.Event(), asyncio.Lock()
        self._tasks, self._priorities, self._transfer_jobs = {}, {}, set()
        self._hedge_delay = simulation.case.hedge_delay

    def _is_avoided(self, source):
        host = self._simulation.hosts[source.peer]
        return (
            host != self._host and Machine(self._simulation.names[host], 0) in self.coordinator.view.resigned
        )

    def _list_sources(self, update, _):
        hosts, sources = self._simulation.hosts, [Source(*item) for item in update.holders.items()]
        if not self._simulation.case.selects_sources:
            return sorted(sources)
        first = next((item.part for item in sources if hosts[item.peer] == self._host), self._host)
        is_avoided = not update.is_certified and update.sender != self._host
        sources = (item for item in sources if not (is_avoided and hosts[item.peer] == update.sender))
        sources = list(sources)
        for item in [item for item in sources if self._is_avoided(item)][: 2 * (not update.is_certified)]:
            sources.remove(item)
        return sorted(sources, key=lambda item: (item.part - first) % CODE.shard_count)

    async def _read_run(self, job, slices):
        update, size = self._simulation.updates[job.statement.member], len(slices) * CHUNK_BYTES
        transfer_job = Job(
            CODE.data_shards,
            size,
            partial(self._list_sources, update),
            get_priority=lambda: self._priorities[job],
            expects_sources=lambda: not update.is_certified,
            wait_seconds=self._hedge_delay,
            get_cost=lambda source: AVOIDED_COST if self._is_avoided(source) else 1,
            get_traffic_class=lambda: TrafficClass(2 * (self._priorities[job] >= FIRST_STANDBY_PRIORITY)),
        )
        self._transfer_jobs.add(transfer_job)
        active = self.coordinator.view.active_partitions
        await self.downloads.run_job(
            transfer_job,
            lambda source: self.downloads.pool.read_chunks(
                source.peer,
                update.arrivals[source.part],
                size,
                all(slices[-1] not in item.slices for item in active),
            ),
            lambda *_: None,
        )

    async def _read_batch(self, batch):
        indexes = sorted(index for job in batch for index in job.slices)
        await gather_all(self._read_run(batch[0], run) for run in split_runs(indexes))

    async def _run_job(self, job, batch_task):
        simulation, inputs = self._simulation, self.coordinator.inputs
        match job:
            case jobs.LocateInput(member):
                inputs.add_certified(simulation.updates[member].record.signed.statement)
            case jobs.ReadInput():
                await asyncio.shield(batch_task)
                inputs.add_measurement(job, InputMeasurement(None))
            case jobs.ProjectInput(statement, partitions):
                async with self._cpu_lock:
                    slice_seconds = PROJECTION_SECONDS_PER_SLICE * simulation.slowness[self._host]
                    await asyncio.sleep(slice_seconds * (1 + sum(map(len, partitions))))
                for slices in partitions:
                    projection = blake3(f"{statement.member}{slices}".encode()).digest(PROJECTION_BYTES)
                    inputs.add_projection(statement, slices, projection)
            case jobs.SubmitRecord():
                return simulation.is_decided.set()
            case _:
                return None
        self.is_changed.set()

    def _start_jobs(self, required):
        """Reads of one update with one priority share their requests, and end with their last job."""
        group, previous, batch_tasks = self._simulation.group, self._tasks, {}
        reads = [job for job in required if isinstance(job, jobs.ReadInput)]
        self._priorities.update((job, job.priority) for job in reads)
        new_reads = (job for job in reads if job not in previous)
        for _, batch in groupby(new_reads, lambda job: (job.statement.member, job.priority)):
            batch = list(batch)
            batch_tasks.update(dict.fromkeys(batch, group.create_task(self._read_batch(batch))))
        self._tasks = {
            job: previous.pop(job, None)
            or (group.create_task(self._run_job(job, batch_tasks.get(job))), batch_tasks.get(job))
            for job in required
        }
        needed = {item[1] for item in self._tasks.values()}
        for task in {task for pair in previous.values() for task in pair} - needed - {None}:
            task.cancel()

    def add_report(self, sender, report):
        self.coordinator.add_report(sender, report)
        self.is_changed.set()

    async def run(self):
        simulation, coordinator = self._simulation, self.coordinator
        while self._host not in simulation.failed_hosts:
            self.is_changed.clear()
            effects = coordinator.poll(read_loop_time())
            for machine, report in effects.reports:
                host = simulation.names.index(machine.organization)
                deliver = simulation.aggregators[host].add_report
                simulation.send_message(self._host, host, deliver, coordinator.view.machine, report)
            if self._hedge_delay and standbys.is_in_tail(coordinator.view, coordinator.inputs):
                self._hedge_delay = 0.0
                for job in self._transfer_jobs:
                    job.wait_seconds = 0.0
            self._start_jobs(effects.jobs)
            seconds = min(effects.deadline - read_loop_time(), 100) + TIMER_RESOLUTION_SECONDS
            await wait_at_most(self.is_changed.wait(), seconds)
        self._start_jobs([])


class Simulation:
    def __init__(self, case):
        self.case, self._generator = case, random.Random(case.seed)
        self.consortium = Consortium(
            MEMBER_COUNT, aggregator_count=MEMBER_COUNT, slice_count=SLICE_COUNT, privacy="masked"
        )
        self.ledger, config = self.consortium.create_ledger(), create_consortium(DistributionCase()).config
        self._config = replace(config, storage=replace(config.storage, code=CODE, region_cap=4))
        self.names = [member.name for member in config.members]
        self.hosts = {
            node.endpoint: host for host, item in enumerate(config.members) for node in item.storage_nodes
        }
        slow_hosts = self._generator.sample(range(MEMBER_COUNT), SLOW_COUNT)
        self.slowness = [SLOW_FACTOR if host in slow_hosts else 1 for host in range(MEMBER_COUNT)]
        self.last_resigned_rounds = {
            Machine(self.names[host], 0): 1 for host in slow_hosts if case.has_resignations
        }
        self.links = Links([LINK_MBIT / item for item in self.slowness], 0.0001, case.seed)
        self.updates, self.failed_hosts, self.read_bytes, self.standby_bytes = {}, (), 0, 0
        self.aggregators = [Aggregator(self, host) for host in range(MEMBER_COUNT)]

    def send_message(self, sender, receiver, handle, *arguments):
        """Messages are not reordered, because they meet no queue."""
        delay = self.links.get_round_trip(sender, receiver) / 2
        asyncio.get_running_loop().call_later(delay, handle, *arguments)

    def _announce_update(self, update):
        for aggregator in self.aggregators:
            aggregator.coordinator.inputs.add_announced(update.record.signed.statement)
            aggregator.is_changed.set()
            aggregator.downloads.request_poll()

    def _commit_update(self, update):
        self.consortium.commit(self.ledger, update.record)
        update.is_certified = True
        if len(self.ledger.head.state.round.updates) == MEMBER_COUNT:
            self.consortium.commit(self.ledger, self.consortium.create_close(self.ledger.head, True))
            if self.case.failure:
                self.failed_hosts = range(self.case.seed % 4, MEMBER_COUNT, REGION_COUNT)
        for aggregator in self.aggregators:
            aggregator.coordinator.set_head(self.ledger.head)
        self._announce_update(update)

    async def _submit_update(self, host, start_time):
        await asyncio.sleep(start_time + MASKING_SECONDS * self.slowness[host])
        config, name, sent = self._config, self.names[host], {}
        update = self.updates[name] = Update(self.consortium.create_update(self.ledger.head, name), host)
        ranking = self.case.rank(config, bytes(32), 1 + self.case.seed, name)
        node_ids = select_nodes(config, config.storage, (), ranking, CODE.shard_count)
        holders = sorted(
            (config.nodes[item].endpoint for item in node_ids),
            key=lambda item: (self.links.get_round_trip(host, self.hosts[item]), self.hosts[item] != host),
        )
        remaining = enumerate(holders[:4] + holders[:3:-1])

        async def send_shards():
            for index, holder in remaining:
                if (receiver := self.hosts[holder]) != host:
                    session = Session("", b"", host, receiver, self.links.get_round_trip(host, receiver))
                    session.open_connections(session.count_connections(SLICE_COUNT * CHUNK_BYTES))
                    await self.links.transmit_body(session, SLICE_COUNT * CHUNK_BYTES)
                update.arrivals[index].set()
                sent[index] = holder
                if len(sent) + (not self.case.selects_sources and len(sent) == 10) in ANNOUNCED_COUNTS:
                    update.holders.update(sent)
                    self._announce_update(update)

        await gather_all(send_shards() for _ in range(SHARDS_IN_FLIGHT))
        await asyncio.sleep(COMMIT_SECONDS)
        self._commit_update(update)
        return read_loop_time() - start_time

    async def run_round(self):
        start_times = [self.case.spread_seconds * self._generator.random() ** 0.5 for _ in self.names]
        self.is_decided = asyncio.Event()
        async with open_task_group() as self.group:
            for coroutine in (self.links.run(), *(item.run() for item in self.aggregators)):
                self.group.create_task(coroutine)
            await gather_all(map(self._submit_update, range(MEMBER_COUNT), start_times))
            saved_time = read_loop_time()
            await self.is_decided.wait()
            seconds = saved_time, saved_time - max(start_times), read_loop_time() - saved_time
            figures = Figures(*seconds, self.read_bytes / REQUIRED_BYTES, self.standby_bytes / REQUIRED_BYTES)
            for task in asyncio.all_tasks() - {asyncio.current_task()}:
                task.cancel()
        return figures


def measure_round(case):
    fractions = {"MAX_BACKLOG_FRACTION": case.backlog_fraction, "MIN_LAG_FRACTION": case.lag_fraction}
    with use_hash_signatures(), mock.patch.multiple(standbys, MIN_LAG_FACTOR=case.lag_factor, **fractions):
        return run_in_virtual_time(Simulation(case).run_round())[0]


_EARLIER = {
    "rank": rank_nodes,
    "hedge_delay": 0.0,
    "backlog_fraction": 1.0,
    "selects_sources": False,
    "lag_fraction": 2.0,
}
CASES = {
    "burst": {},
    "burst-earlier": _EARLIER,
    **{f"burst-earlier-{key}": {key: value} for key, value in _EARLIER.items()},
    "burst-resigned": {"has_resignations": True},
    "burst-resigned-killed": {"has_resignations": True, "failure": "killed"},
    "burst-any-lag": {"lag_factor": 1},
    "burst-killed": {"failure": "killed"},
    "burst-killed-earlier": {"failure": "killed", **_EARLIER},
    "spread": {"spread_seconds": 30},
    "spread-earlier": {"spread_seconds": 30, **_EARLIER},
    "spread-killed": {"spread_seconds": 30, "failure": "killed"},
    "spread-cut": {"spread_seconds": 30, "failure": "cut"},
}


def main():
    runs = list(product(sys.argv[1:] or CASES, range(3)))
    cases = [Case(**CASES[name], seed=seed) for name, seed in runs]
    print("case, seed:", ", ".join(Figures._fields))
    with ProcessPoolExecutor(3) as executor:
        results = executor.map(measure_round, cases)
        for (name, seed), figures in zip(runs, results, strict=True):
            print(f"{name} {seed}:", *(f"{item:.2f}" for item in figures), flush=True)


if __name__ == "__main__":
    main()
