"""The description of a run, and its generation from a seed. Members are indexes."""

import math
import random
from dataclasses import dataclass, field, replace

from fedvault.aggregation.partitions import plan_partitions
from fedvault.formats.blobs import Code, PayloadShape
from fedvault.formats.thresholds import compute_fault_limit
from tests.simulation.rounds import faults
from tests.simulation.rounds.ledger import THRESHOLD, RoundConsortium
from tests.simulation.rounds.lying_aggregator import COALITION_LIES, LIES
from tests.simulation.rounds.members import SENDER_KINDS
from tests.simulation.rounds.network import REPLY_FAULTS

MAX_LIAR_COUNT = 2
COMMITTEE_SIZE = 5
PROGRESS_TIMEOUT_SECONDS = 150.0


@dataclass(frozen=True)
class Setting:
    """The first members are the aggregators, one for each of `machine_counts`."""

    member_count: int
    machine_counts: tuple
    element_count: int = 1_300_000
    code: Code = field(default_factory=lambda: Code(3, 2))


# One slice for each committee, and no relays.
SMALL = Setting(8, (1,) * 5, 160_000)
ONE_SLICE = Setting(8, (1,) * 5, 30_000)
SETTINGS = {
    "five": Setting(8, (1,) * 5),
    "machines": Setting(8, (2, 1, 3, 2, 1), 400_000),
    "members": Setting(10, (1,) * 10, 400_000),
    "five-small": SMALL,
    "members-small": Setting(8, (1,) * 8, 160_000),
    "five-60mb": Setting(40, (1,) * 5, 15_000_000, Code(10, 4)),
    "machines-60mb": Setting(40, (4,) * 5, 15_000_000, Code(10, 4)),
    "members-60mb": Setting(40, (1,) * 40, 15_000_000, Code(10, 4)),
}


@dataclass(frozen=True)
class Scenario:
    """A run of round 0 and `round_count` further rounds. Lies and `down_members` last for all of it.

    `lies` has the choices for each field of LIES; `informed_members` get true reports. Lying aggregators and
    `lying_nodes`, which are holders and relays, draw the fault of each reply from `reply_faults`.
    `idle_aggregators` answer probes and measure nothing, as with a full disk.
    """

    setting: Setting
    faults: tuple = ()
    round_count: int = 1
    rule: str = "clipped_mean"
    arrival_seconds: float = 0.5
    deadline_seconds: float = 5.0
    close_delay_seconds: float = 0.1
    link_mbit: dict = field(default_factory=dict)
    declares_links: bool = False
    senders: dict = field(default_factory=dict)
    down_members: tuple = ()
    lying_aggregators: tuple = ()
    lies: dict = field(default_factory=dict)
    redraws_lies: bool = False
    informed_members: tuple = ()
    idle_aggregators: tuple = ()
    lying_nodes: tuple = ()
    reply_faults: tuple = ("none",)
    rolls_back_lost_inputs: bool = True
    progress_timeout_seconds: float = PROGRESS_TIMEOUT_SECONDS

    @property
    def has_faults(self):
        is_stalling = "stalling" in self.senders.values()
        return bool(
            self.faults or self.down_members or self.lying_aggregators or self.lying_nodes or is_stalling
        )


def list_ring(setting):
    """Return the aggregators in the order of their committees, which start with the first committee."""
    genesis = RoundConsortium(Scenario(setting)).genesis
    names = (
        item.organization
        for partition in plan_partitions(genesis, genesis.config)
        for item in partition.committee
    )
    return tuple(map(genesis.config.aggregators.index, dict.fromkeys(names)))


def _draw_subset(generator, values, min_count, max_count):
    return tuple(sorted(generator.sample(values, generator.randint(min_count, max_count))))


def _draw_lies(generator):
    match generator.randrange(4):
        case 0:
            return LIES
        case 1:
            names = _draw_subset(generator, list(LIES), 1, 4)
            return {name: _draw_subset(generator, LIES[name], 1, 2) for name in names}
        case 2:
            return {name: LIES[name] for name in list(LIES)[3:]}
    # True reports to some receivers make them rely on the liars, who then contribute nothing.
    omitted = dict.fromkeys(("decision_signature", "signed_manifest", "records"), ("omitted",))
    return omitted | dict.fromkeys(("measurements", "attestation"), ("true", "omitted"))


def _draw_start(generator):
    return generator.choice(faults.PHASES), generator.uniform(0, generator.choice((0, 0.05, 0.3, 2)))


def _draw_temporary_fault(generator, setting):
    start, members = _draw_start(generator), range(setting.member_count)
    seconds, role = (
        generator.uniform(0, generator.choice((0.5, 4, 12))),
        generator.choice(("storage", "aggregator", "machine")),
    )
    candidates = members if role == "storage" else range(len(setting.machine_counts))
    targets = _draw_subset(generator, candidates, 1, generator.choice((1, 3, len(candidates))))
    return generator.choice(
        (
            faults.Crash(*start, role, targets, seconds),
            faults.Crash(*start, role, targets, seconds),
            faults.Pause(*start, role, targets, seconds),
            faults.Partition(*start, targets, seconds),
            faults.MessageFaults(*start, generator.choice((0, 0.3, 1)), generator.choice((0.1, 2)), seconds),
            faults.Revoke(*start, generator.choice(members)),
            faults.LoseInput(*start, generator.choice(members), seconds),
        )
    )


def _iterate_permanent_faults(generator, setting, killed, down_members):
    members, aggregators = range(setting.member_count), range(len(setting.machine_counts))
    start = _draw_start(generator)
    for index in killed:
        yield faults.Crash(*generator.choice((start, start, _draw_start(generator))), "aggregator", (index,))
    if generator.random() < 0.25:
        slice_index = generator.randrange(PayloadShape(0, setting.element_count, 4).slice_count)
        start = generator.choice((_draw_start(generator), ("read", generator.uniform(0, 0.5))))
        yield faults.LoseInput(
            *start, generator.choice(members), math.inf, generator.choice((None, slice_index))
        )
    if generator.random() < 0.1:
        yield faults.RollBack(*_draw_start(generator))
    if generator.random() < 0.2:
        added = next((index for index in members[len(aggregators) :] if index not in down_members), None)
        yield faults.ReplaceAggregator(*_draw_start(generator), generator.choice(aggregators), added)


def generate_scenario(setting_name, seed):
    """Return a scenario whose permanent faults are within the tolerance. One seed in 10 has no fault."""
    generator, setting = random.Random(f"{setting_name}/{seed}"), SETTINGS[setting_name]
    members, aggregators = range(setting.member_count), range(len(setting.machine_counts))
    fault_limit = compute_fault_limit(setting.member_count)
    rates = generator.choice(((1000,), (100, 300, 1000, 1000, 10_000)))
    round_mbit = setting.member_count * setting.element_count * 32 / 10**6
    options = {
        "round_count": 1 if setting.member_count > 10 else generator.choice((1, 1, 2)),
        "rule": generator.choice(("clipped_mean", "clipped_mean", "mean", "trimmed_mean")),
        "arrival_seconds": generator.choice((0.0, 0.5, 3.0)),
        "deadline_seconds": generator.choice((2.0, 8.0)),
        "close_delay_seconds": generator.choice((0.0, 0.1, 1.5)),
        "link_mbit": {index: rate for index in members if (rate := generator.choice(rates)) != 1000},
        "declares_links": generator.random() < 0.5,
        "progress_timeout_seconds": PROGRESS_TIMEOUT_SECONDS + 3 * round_mbit / min(rates),
    }
    if seed % 10 == 0:
        return Scenario(setting, **options)
    liars = _draw_subset(generator, aggregators, generator.choice((0, MAX_LIAR_COUNT)), MAX_LIAR_COUNT)
    correct = [index for index in members if index not in liars]
    failed = generator.sample(correct, generator.choice((0, 1, fault_limit)))
    if len(aggregators) == COMMITTEE_SIZE:
        excess = [index for index in failed if index in aggregators][MAX_LIAR_COUNT - len(liars) :]
        failed = [index for index in failed if index not in excess]
    down_members = tuple(sorted(failed[: generator.choice((0, 1, fault_limit))]))
    spare_count = min(setting.code.parity_shards, len(members) - len(down_members) - setting.code.shard_count)
    killed = [index for index in failed if index in aggregators and index not in down_members]
    temporary = [_draw_temporary_fault(generator, setting) for _ in range(generator.choice((0, 2, 4, 8)))]
    return Scenario(
        setting,
        (*temporary, *_iterate_permanent_faults(generator, setting, killed, down_members)),
        senders={
            index: generator.choice(SENDER_KINDS)
            for index in _draw_subset(generator, members, 0, len(members) // 4)
        },
        down_members=down_members,
        lying_aggregators=liars,
        lies=_draw_lies(generator),
        redraws_lies=generator.random() < 0.3,
        lying_nodes=_draw_subset(generator, members, 0, spare_count),
        reply_faults=_draw_subset(generator, REPLY_FAULTS, 1, 3),
        **options,
    )


def generate_coalition_scenario(setting_name, seed):
    """Return the seed's scenario with a long outage of the store, a withheld input or idle aggregators."""
    scenario, generator = (
        generate_scenario(setting_name, seed),
        random.Random(f"coalition/{setting_name}/{seed}"),
    )
    setting, planned = scenario.setting, scenario.faults
    members, aggregators = range(setting.member_count), range(len(setting.machine_counts))
    lies = scenario.lies | {
        name: _draw_subset(generator, values, 1, 2) for name, values in COALITION_LIES.items()
    }
    lies |= generator.choice(({}, {"unreadable": ("signed",)}))
    timeout = scenario.progress_timeout_seconds
    # The retries in an outage take ten times as long to simulate as another seed.
    match generator.randrange(10):
        case 0:
            seconds = generator.uniform(20, 60)
            planned, timeout = (
                (faults.StoreOutage("open", 0, seconds, generator.random() < 0.3),),
                timeout + seconds,
            )
        case 1 | 2 | 3 | 4 | 5:
            for member in _draw_subset(generator, members, 1, 2):
                readers = _draw_subset(generator, aggregators, 1, len(aggregators) // 2)
                planned += (faults.LoseInput("open", 0, member, readers=readers),)
                planned += generator.choice(((), (faults.LoseInput("decided", 0, member),)))
    faulty = {*scenario.lying_aggregators, *scenario.down_members}
    faulty.update(
        *(item.members for item in planned if isinstance(item, faults.Crash) and item.seconds == math.inf)
    )
    working = [index for index in aggregators if index not in faulty]
    # A proposal may remove one more.
    spare_count = (
        len(working) - THRESHOLD - any(isinstance(item, faults.ReplaceAggregator) for item in planned)
    )
    idle = _draw_subset(generator, working, 0, max(spare_count, 0))
    return replace(
        scenario, faults=planned, lies=lies, idle_aggregators=idle, progress_timeout_seconds=timeout
    )
