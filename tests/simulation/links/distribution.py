"""The distribution of one model from the decision on, with the production routes, schedulers and download.

Run it with `python -m tests.simulation.links.distribution`, which prints the time of each case.
"""

import asyncio
import mmap
import random
import statistics
import sys
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from types import SimpleNamespace

from msgspec.structs import replace

from fedvault.errors import UnavailableError
from fedvault.formats.blobs import MODEL_MEMBER, BlobHeader, Code
from fedvault.formats.model_requests import ReadModelDelta, ReadModelSlice
from fedvault.formats.spec import AdapterSpec, TensorSpec
from fedvault.remote.model_deltas import fetch_deltas_when_computed
from fedvault.remote.new_models import SliceReads, download_model, read_early
from fedvault.remote.source_probes import SourceProbes
from fedvault.remote.transfers import Transfers
from fedvault.runtime.tasks import gather_all, start_tasks
from fedvault.shards.cipher import count_encrypted_delta_bytes
from fedvault.shards.geometry import Geometry
from fedvault.transfers.link_limit import TrafficClass
from fedvault.transfers.model_routes import ModelRoutes
from fedvault.transfers.scheduler import Job
from tests.simulation.links.consortium import Links, Pool
from tests.support.consortium import create_genesis, create_member
from tests.support.virtual_time import read_loop_time, run_in_virtual_time

SERVER_COUNT, MODEL_BYTES = 40, 60 * 10**6
# From the decision until a member or a relay has the hash table.
TABLE_SECONDS = 0.15
PAUSE_SECONDS = 600.0


@dataclass(frozen=True)
class Case:
    """Members are indexes. The relays of those in `reply_delays` wait that long before each reply.

    They send a slice of their own share at once if `is_prompt(member, slice_index)`, to appear healthy.
    """

    trainer_count: int = SERVER_COUNT
    aggregator_count: int = 5
    link_mbit: dict = field(default_factory=dict)
    declares_links: bool = False
    reply_delays: dict = field(default_factory=dict)
    is_prompt: Callable = lambda member, slice_index: False
    dead_members: tuple = ()
    loss_probability: float = 0.0001
    seed: int = 0
    # The trainers then download deltas, and the aggregators of `reply_delays` wait too.
    is_masked: bool = False
    # The seconds after the decision at which an aggregator has its slices, and at which the table exists.
    compute_seconds: dict = field(default_factory=dict)
    table_seconds: float = TABLE_SECONDS
    delta_bits: int = 16


def create_consortium(case):
    def create_host(index):
        member = create_member(index, node_count=4 * (index < SERVER_COUNT))

        def move(item):
            return replace(item, endpoint=replace(item.endpoint, address=f"host-{index}:{id(item)}"))

        return replace(
            member,
            storage_nodes=tuple(map(move, member.storage_nodes)),
            aggregator=move(member.aggregator),
            link_mbit=case.link_mbit.get(index) if case.declares_links else None,
        )

    privacy = "masked" if case.is_masked else "plaintext"
    genesis = create_genesis(SERVER_COUNT, aggregator_count=case.aggregator_count, privacy=privacy)
    spec = AdapterSpec("float32", (TensorSpec("layer.lora_A.weight", (4, MODEL_BYTES // 16)),), "{}")
    members = tuple(map(create_host, range(case.trainer_count)))
    config = replace(
        genesis.config, members=members, rounds=replace(genesis.config.rounds, delta_bits=case.delta_bits)
    )
    return replace(genesis, spec=spec, config=config)


class Distribution:
    def __init__(self, case):
        self._case, self._genesis = case, create_consortium(case)
        self._config = config = self._genesis.config
        self._routes = ModelRoutes(self._genesis, config, ())
        self._header = BlobHeader(1, MODEL_MEMBER, self._genesis.model_shape, Code(10, 4))
        self._geometry = Geometry(self._header)
        self._hosts = {
            item.endpoint: index
            for index, member in enumerate(config.members[:SERVER_COUNT])
            for item in (member.aggregator, *member.storage_nodes)
        }
        rates = [case.link_mbit.get(index, 1000) for index in range(case.trainer_count)]
        self.links = Links(rates, case.loss_probability, case.seed)
        self._members = {
            index: self._create_transfers(index)
            for index in range(case.trainer_count)
            if index not in case.dead_members
        }
        self._nodes = {
            node.endpoint: self._create_transfers(self._hosts[node.endpoint], TrafficClass.ROUND)
            for node in config.nodes.values()
        }
        # No page of it is ever touched.
        self._memory = memoryview(mmap.mmap(-1, 2 * MODEL_BYTES))

    def _create_transfers(self, host, traffic_class=TrafficClass.OWN):
        pool = Pool(self.links, host, self._hosts, self._handle_request)
        return Transfers(pool, read_clock=read_loop_time, traffic_class=traffic_class)

    def _start_relay_read(self, relay, index):
        if (relay, index) not in self._relayed:
            sources, size = self._routes.list_relay_sources(index, relay), 10 * self._geometry.chunk_bytes
            read = read_early(self._nodes[relay], Job(1, size, lambda _: sources), ReadModelSlice(1, index))
            self._tasks.append(task := asyncio.create_task(read))
            self._relayed[relay, index] = task
        return self._relayed[relay, index]

    async def _handle_request(self, endpoint, request):
        if (host := self._hosts[endpoint]) in self._case.dead_members:
            raise UnavailableError("the connection is refused")
        if endpoint in self._nodes:
            is_prompt = self._case.is_prompt(host, request.slice_index)
            if not (is_prompt and request.slice_index in self._routes.list_relayed_slices(endpoint)):
                await asyncio.sleep(self._case.reply_delays.get(host, 0))
            await asyncio.shield(self._start_relay_read(endpoint, request.slice_index))
        elif self._case.is_masked:
            compute_time = self._start_time + self._case.compute_seconds.get(host, 0)
            await asyncio.sleep(
                max(0, compute_time - read_loop_time()) + self._case.reply_delays.get(host, 0)
            )

    async def _read_shard(self, node, shard_index):
        transfers, chunk_bytes = self._nodes[node], self._geometry.chunk_bytes

        async def read_partition(slices, sources):
            await read_early(transfers, probes.create_job(len(slices) * chunk_bytes, sources), None)

        transfers.pool.connect_sources(self._routes.plan_holder_connections(shard_index, chunk_bytes))
        sources = self._routes.list_holder_sources(shard_index, transfers.pool.get_round_trip)
        probes = SourceProbes(transfers.pool, 1, self._routes.plan_holder_probes())
        async with start_tasks(probes.run()):
            await gather_all(read_partition(*item) for item in sources.items())
        return read_loop_time()

    async def _read_model(self, index):
        await asyncio.sleep(0 if self._case.is_masked else TABLE_SECONDS)
        cipher = SimpleNamespace(header=self._header, geometry=self._geometry, decrypt_stripe=lambda *_: None)
        buffers = SimpleNamespace(allocate=lambda size: self._memory[:size])
        name, table = self._config.members[index].name, SimpleNamespace(hashes=b"", blob=cipher)
        self._members[index].pool.connect_sources(self._routes.plan_member_connections(name))
        if self._case.is_masked:
            sizes = [
                count_encrypted_delta_bytes(self._header.size, item, self._case.delta_bits)
                for item in self._geometry.stripes
            ]
            reads = SliceReads(partial(ReadModelDelta, 1), sizes, lambda *_: None, asyncio.Event())
            asyncio.get_running_loop().call_later(self._case.table_seconds, reads.has_table.set)
            await fetch_deltas_when_computed(1, self._members[index], self._routes, name, reads, buffers)
        else:
            await download_model(self._members[index], self._routes, name, cipher, table, buffers)
        return read_loop_time()

    async def _run_round(self):
        self._start_time, self._relayed, case = read_loop_time(), {}, self._case
        working = [
            index for index in range(SERVER_COUNT) if index not in (*case.dead_members, *case.link_mbit)
        ] or range(SERVER_COUNT)
        holders = [self._config.members[index].storage_nodes[-1].endpoint for index in working[::-2][:14]]
        async with start_tasks(self.links.run()) as self._tasks:
            for relay in self._routes.relays:
                if self._hosts[relay] not in case.dead_members:
                    self._nodes[relay].pool.connect_sources(self._routes.plan_relay_connections(relay))
                    for index in self._routes.list_relayed_slices(relay):
                        self._start_relay_read(relay, index)
            end_times = await gather_all(
                [*map(self._read_model, self._members), *map(self._read_shard, holders, range(14))]
            )
        seconds = [time - self._start_time for time in end_times]
        await asyncio.sleep(PAUSE_SECONDS)
        return dict(zip(self._members, seconds, strict=False)), max(seconds[len(self._members) :])

    def run_rounds(self, round_count):
        """Return, for each round, the seconds of each member and those of the slowest holder."""

        async def run():
            return [await self._run_round() for _ in range(round_count)]

        return run_in_virtual_time(run())[0]


def draw_members(seed, count):
    """The aggregators' members are never drawn."""
    return tuple(random.Random(seed).sample(range(5, SERVER_COUNT), count))


def draw_slow_links(seed):
    generator = random.Random(seed)
    return {index: generator.randint(100, 500) for index in draw_members(seed, SERVER_COUNT // 2)}


def draw_slow_machines(seed):
    """The rates and the compute times of 40 virtual machines, of which 7 are slow (journal/2111)."""
    generator, slow = random.Random(seed), draw_members(seed, 7)
    return {
        "link_mbit": {index: 300 if index in slow else 600 for index in range(SERVER_COUNT)},
        "compute_seconds": {
            index: generator.uniform(*((0.2, 0.45) if index in slow else (0.1, 0.18)))
            for index in range(SERVER_COUNT)
        },
        "table_seconds": 0.6,
    }


def draw_stragglers(seed):
    """The same with 8 bits, where 3 machines compute far later than the others (journal/2561)."""
    generator, slow = random.Random(seed), draw_members(seed, 7)
    ranges = dict.fromkeys(slow, (0.22, 0.33)) | dict.fromkeys(slow[:3], (0.4, 0.67))
    return {
        "link_mbit": dict.fromkeys(range(SERVER_COUNT), 600) | dict.fromkeys(slow[:3], 250),
        "compute_seconds": {
            index: generator.uniform(*ranges.get(index, (0.1, 0.2))) for index in range(SERVER_COUNT)
        },
        "table_seconds": 0.45,
        "delta_bits": 8,
    }


def list_cases(seed):
    case, faulty = partial(Case, seed=seed), draw_members(seed, 13)
    masked = partial(case, aggregator_count=SERVER_COUNT, is_masked=True)
    return {
        "healthy": case(),
        "all aggregate": case(aggregator_count=SERVER_COUNT),
        "masked": masked(),
        "masked, 300 Mbit/s": masked(link_mbit=dict.fromkeys(range(SERVER_COUNT), 300)),
        "masked, slow machines": masked(**draw_slow_machines(seed)),
        "masked, stragglers": masked(**draw_stragglers(seed)),
        "masked, region paused": masked(reply_delays=dict.fromkeys(range(2, SERVER_COUNT, 6), 1000)),
        "0.1% loss": case(loss_probability=0.001),
        "13 dead": case(dead_members=faulty),
        "13 paused": case(reply_delays=dict.fromkeys(faulty, 1000)),
        "13 selective": case(reply_delays=dict.fromkeys(faulty, 1000), is_prompt=lambda _, index: index % 2),
        # Five stall, and the others only as the fallbacks of four of those.
        "13 colluding": case(
            reply_delays=dict.fromkeys((*range(5, 14), 23, 25, 27, 29), 1000),
            is_prompt=lambda member, _: member not in (5, 6, 8, 10, 12),
        ),
        "13 adjacent paused": case(reply_delays=dict.fromkeys(range(10, 23), 1000)),
        **{
            f"13 delay {delay} s": case(reply_delays=dict.fromkeys(faulty, delay))
            for delay in (0.3, 0.6, 1.2)
        },
        "slow aggregator": case(link_mbit={seed % 5: 50}),
        "undeclared links": case(link_mbit=draw_slow_links(seed)),
        "declared links": case(link_mbit=draw_slow_links(seed), declares_links=True),
        "300 trainers": case(trainer_count=300, aggregator_count=SERVER_COUNT),
        "1000 trainers": case(trainer_count=1000, aggregator_count=SERVER_COUNT),
        "1000 trainers, relays": case(trainer_count=1000),
    }


def compute_excess_seconds(case, seconds):
    """Return the most by which a member's time exceeds the transfer on its own link."""
    megabits = MODEL_BYTES / 4 * (case.delta_bits if case.is_masked else 32) / 1e6
    return max(value - megabits / case.link_mbit.get(index, 1000) for index, value in seconds.items())


def describe_round(case, seconds, holder_seconds):
    median, excess = statistics.median(seconds.values()), compute_excess_seconds(case, seconds)
    return f"median {median:.2f}, excess {excess:.2f}, holders {holder_seconds:.2f}"


def main():
    for name, case in list_cases(seed=0).items():
        if any(word in name for word in sys.argv[1:]) or not (sys.argv[1:] or "trainers" in name):
            distribution = Distribution(case)
            rounds = distribution.run_rounds(1 if "trainers" in name else 3)
            figures = (describe_round(case, *item) for item in rounds)
            models = distribution.links.sent_bytes.sum() / MODEL_BYTES / len(rounds)
            print(f"{name:22}", *figures, f"{models:.1f} models sent", sep=" | ", flush=True)


if __name__ == "__main__":
    main()
