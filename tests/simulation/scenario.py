"""A scenario is data: the validators, their misbehavior and a schedule of faults. A seed generates one."""

import random
from dataclasses import dataclass, field, replace

from fedvault.consensus.settings import ReplicaSettings
from fedvault.formats.config import LEDGER_VERSION
from fedvault.formats.thresholds import compute_fault_limit

BEHAVIOR_NAMES = (
    "twins",
    "equivocating",
    "censoring",
    "forging",
    "stale",
    "silent",
    "withholding",
    "hoarding",
    "flooding",
    "fuzzing",
)
MAINTENANCE_BEHAVIOR_NAMES = ("deferring", "rewriting", "spamming", "front_running", "accusing", "padding")
MAINTENANCE_ACTIONS = ("edit", "proposal", "repair")
DISK_FAULTS = ("wipe", "corrupt_log", "corrupt_ledger", "rollback", "rollback_log")
MESSAGE_KINDS = (
    "NOTARIZE",
    "NULLIFY",
    "FINALIZE",
    "BlockProposal",
    "PendingRecords",
    "SyncResponse",
    "CloseVote",
)

# Short runs reach the code behind these limits only if the limits are small.
SMALL_LIMITS = {
    "fedvault.consensus.sync.MAX_SYNC_BATCH_BYTES": 1500,
    "fedvault.consensus.simplex.VIEW_WINDOW": 2,
    "fedvault.consensus.block_tree.MAX_CERTIFICATES_PER_MESSAGE": 5,
    "fedvault.ledger.chain.MAX_BLOCK_RECORDS": 2,
    "fedvault.consensus.pool.BACKGROUND_BYTES_PER_BLOCK": 200,
}
SMALL_EPOCH_PAGES = {"fedvault.ledger.prover.MAX_EPOCH_PAGE_BYTES": 1}
# Every second block of this many seeds also draws maintenance, small epoch pages and the ledger version.
MAINTENANCE_SEED_BLOCK = 10_000
# These seeds of every thousand also lose a vote log before the first commit.
EARLY_LOSS_SEEDS = range(600, 700)


@dataclass(frozen=True)
class Crash:
    """The process stops within its next batch of effects, or after `trigger` if that is a message kind."""

    time_ms: int
    indexes: tuple[int, ...]
    downtime_ms: int
    disk_fault: str | None = None
    trigger: str | None = None


@dataclass(frozen=True)
class Pause:
    time_ms: int
    index: int
    duration_ms: int


@dataclass(frozen=True)
class Partition:
    """A fault that replaces the last partition.

    `side` cannot reach the rest, nor the reverse unless `is_one_way`.
    """

    time_ms: int
    side: tuple[int, ...]
    is_one_way: bool = False


@dataclass(frozen=True)
class DropMessages:
    """A message filter that replaces the last filter. Votes and certificates count under their vote kind."""

    time_ms: int
    kinds: tuple[str, ...]
    recipients: tuple[int, ...]


@dataclass(frozen=True)
class NetworkConditions:
    time_ms: int = 0
    max_delay_ms: int = 20
    loss_rate: float = 0.0
    duplication_rate: float = 0.0


@dataclass(frozen=True)
class ValidatorChange:
    """A change of the validator set.

    Governance starts to "add" a member, or to "remove" or "rotate" the validator at `index`.
    """

    time_ms: int
    action: str
    index: int = 0


@dataclass(frozen=True)
class Maintenance:
    """The honest member at `index` starts an "edit" of a key, a "proposal", or the "repair" of a node."""

    time_ms: int
    action: str
    index: int = 0


@dataclass(frozen=True)
class Scenario:
    """The validators, workload and faults of a simulation.

    Faults stop at `fault_duration_ms`, except that `offline_indexes` never start.

    Messages that arrive within one `tick_ms` are handled as one batch. `clock_rates` are percentages.
    `version` is that of the genesis.
    """

    validator_count: int = 4
    fault_duration_ms: int = 0
    faults: tuple = ()
    behaviors: dict[int, str] = field(default_factory=dict)
    offline_indexes: tuple[int, ...] = ()
    clock_rates: dict[int, int] = field(default_factory=dict)
    settings: ReplicaSettings = field(default_factory=ReplicaSettings)
    limits: dict[str, int] = field(default_factory=dict)
    deadline_ms: int = 1000
    tick_ms: int = 10
    progress_timeout_ms: int = 60_000
    version: int = LEDGER_VERSION
    has_second_task: bool = False
    privacy: str = "plaintext"


def _generate_faults(validator_count, seed):
    """Each seed enables a random subset of the fault types, so rare combinations occur undiluted."""
    generator = random.Random(f"scenario/{validator_count}/{seed}")
    indexes, fault_limit = range(validator_count), compute_fault_limit(validator_count)
    duration_ms = generator.choice((1500, 2500, 4000, 8000) if seed % 8 == 0 else (1500, 2500))

    def select_subset(population=indexes):
        return tuple(sorted(generator.sample(population, generator.randint(1, len(population) - 1))))

    def select_duration():
        return generator.choice((0, 10, 100, 600, 2000))

    def select_trigger():
        return generator.choice((None, None, "NOTARIZE", "NULLIFY", "FINALIZE"))

    def select_victims():
        return tuple(generator.sample(indexes, generator.randint(1, fault_limit)))

    factories = [
        lambda time_ms: Crash(time_ms, select_victims(), select_duration(), None, select_trigger()),
        lambda time_ms: Crash(
            time_ms, generator.choice((tuple(indexes), select_subset())), select_duration()
        ),
        lambda time_ms: Crash(
            time_ms, select_victims(), select_duration(), generator.choice(DISK_FAULTS), select_trigger()
        ),
        lambda time_ms: Pause(time_ms, generator.choice(indexes), select_duration()),
        lambda time_ms: Partition(time_ms, select_subset() if generator.random() < 0.8 else ()),
        lambda time_ms: Partition(time_ms, select_subset(), is_one_way=True),
        lambda time_ms: DropMessages(time_ms, select_subset(MESSAGE_KINDS)[:2], select_subset()),
        lambda time_ms: NetworkConditions(
            time_ms,
            generator.choice((20, 100, 400, 1200)),
            generator.choice((0, 0.05, 0.3)),
            generator.choice((0, 0.2)),
        ),
    ]
    factories = generator.sample(factories, generator.randint(1, 5))
    faults = [
        generator.choice(factories)(generator.randrange(duration_ms))
        for _ in range(generator.randint(1, duration_ms // 250))
    ]
    if generator.random() < 0.25:
        faults += [
            ValidatorChange(generator.randrange(duration_ms), action, generator.choice(indexes))
            for action in generator.choices(("add", "rotate", "remove"), k=generator.randint(1, 4))
        ]
    byzantine_count = generator.choice((0, fault_limit, fault_limit, generator.randint(0, fault_limit)))
    names = generator.sample(BEHAVIOR_NAMES, generator.randint(1, 2))
    return Scenario(
        validator_count,
        duration_ms,
        tuple(sorted(faults, key=lambda fault: fault.time_ms)),
        {index: generator.choice(names) for index in generator.sample(indexes, byzantine_count)},
        clock_rates={index: generator.choice((50, 90, 100, 100, 110, 200)) for index in select_subset()},
        settings=ReplicaSettings(
            votes_through_leader=generator.random() < 0.3, min_view_timeout_ms=generator.choice((100, 500))
        ),
        limits={name: value for name, value in SMALL_LIMITS.items() if generator.random() < 0.3},
        deadline_ms=generator.choice((300, 700, 1500)),
        tick_ms=generator.choice((5, 10, 20, 20) if validator_count < 20 else (10, 20)),
    )


def _add_maintenance(scenario, generator):
    faults, behaviors = list(scenario.faults), scenario.behaviors
    if generator.random() < 0.5:
        honest_indexes = [index for index in range(scenario.validator_count) if index not in behaviors]
        faults += [
            Maintenance(
                generator.randrange(scenario.fault_duration_ms), action, generator.choice(honest_indexes)
            )
            for action in generator.sample(MAINTENANCE_ACTIONS, generator.randint(1, 3))
        ]
        behaviors = {
            index: generator.choice((name, *MAINTENANCE_BEHAVIOR_NAMES)) for index, name in behaviors.items()
        }
    return replace(
        scenario,
        faults=tuple(sorted(faults, key=lambda fault: fault.time_ms)),
        behaviors=behaviors,
        limits=scenario.limits | (SMALL_EPOCH_PAGES if generator.random() < 0.6 else {}),
        version=generator.choices((1, 2, 3, 4), (0.3, 0.2, 0.1, 0.4))[0],
    )


def _add_early_loss(scenario, generator):
    """The ledger then has no restart record that would show the validator's earlier start."""
    indexes = range(scenario.validator_count)
    receivers = tuple(sorted(generator.sample(indexes, generator.randint(1, len(indexes)))))
    faults = (
        DropMessages(0, tuple(generator.sample(MESSAGE_KINDS[:4], 2)), receivers),
        Crash(
            generator.randrange(100),
            (generator.choice(indexes),),
            generator.choice((0, 10, 100)),
            generator.choice(("wipe", "corrupt_log")),
            generator.choice((None, "NOTARIZE", "NULLIFY")),
        ),
    )
    return replace(scenario, faults=tuple(sorted(faults + scenario.faults, key=lambda fault: fault.time_ms)))


def generate_scenario(validator_count, seed):
    """A new kind of draw gets its own generator and seeds, so that the other seeds keep their scenarios."""
    scenario = _generate_faults(validator_count, seed)
    if seed % 1000 in EARLY_LOSS_SEEDS:
        scenario = _add_early_loss(scenario, random.Random(f"early_loss/{validator_count}/{seed}"))
    if seed // MAINTENANCE_SEED_BLOCK % 2 == 0:
        return scenario
    return _add_maintenance(scenario, random.Random(f"maintenance/{validator_count}/{seed}"))
