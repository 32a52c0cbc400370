"""Who lies or fails in a simulated masked run, and what must then happen."""

import random
from dataclasses import dataclass, field

# By kind of trainer: why each of its updates is excluded, if it is.
TRAINER_KINDS = {
    "absent": None,
    "revoking": None,
    "oversized": None,
    "false_announcement": None,
    "false_pair_seed": None,
    "replaced_key": "seed_mismatch",
    "false_projection": "projection_mismatch",
    "wrong_header": "spec_mismatch",
    "wrong_key": "corrupt_payload",
    # Only two lying inspectors approve it, and the round then fails.
    "garbage": None,
}
INSPECTOR_KINDS = ("down", "approving", "refusing", "false_seeds", "lost_disk", "selective")
AGGREGATOR_KINDS = ("down", "false_projections", "wrong_sum", "huge_square_sum", "zero_square_sum", "failing")
# The first and the last time of a submission, in seconds after the round's start.
BURST, SPREAD = (1.0, 1.0), (1.0, 30.0)


@dataclass(frozen=True)
class Scenario:
    """The dicts map an index to its kind. `restarts` has (an aggregator's index, the record type before it).

    With `failure`, every masked round must end with that reason.
    """

    member_count: int = 7
    slice_count: int = 3
    round_count: int = 2
    trainers: dict = field(default_factory=dict)
    inspectors: dict = field(default_factory=dict)
    aggregators: dict = field(default_factory=dict)
    restarts: tuple = ()
    down_seconds: tuple = (0.0, 2.0)
    worker_count: int = 1
    max_delay_seconds: float = 0.05
    report_loss_rate: float = 0.0
    failure: str | None = None
    arrival_seconds: tuple = (0.0, 3.0)
    # The aggregators that have resigned whenever they start.
    resigned: tuple = ()
    timeout_factor: float = 1.0


def generate_scenario(seed):
    """At most f trainers, 2 aggregators and 1 inspector are faulty. One scenario in six has a second one."""
    generator = random.Random(seed)
    member_count = generator.choice([7, 7, 10])

    def draw_kinds(count, max_faulty_count, kinds):
        indexes = generator.sample(range(count), generator.randint(max_faulty_count // 2, max_faulty_count))
        return {index: generator.choice(list(kinds)) for index in indexes}

    trainers = draw_kinds(member_count, (member_count - 1) // 3, TRAINER_KINDS)
    inspectors, failure = draw_kinds(3, 1, INSPECTOR_KINDS), None
    if generator.random() < 1 / 6:
        trainers[min(trainers)], inspectors, failure = (
            "garbage",
            {0: "approving", 2: "approving"},
            "oversized_sum",
        )
    # Colluders have one kind, so that their results agree.
    aggregators = draw_kinds(member_count, 2, [generator.choice(AGGREGATOR_KINDS)])
    record_types = ["MaskedUpdateRecord", "TimedCloseRecord", "DecisionRecord"]
    return Scenario(
        member_count,
        slice_count=generator.choice([1, 3, 4]),
        trainers=trainers,
        inspectors=inspectors,
        aggregators=aggregators,
        restarts=tuple(
            (generator.randrange(member_count), generator.choice(record_types))
            for _ in range(generator.randint(0, 3))
        ),
        worker_count=generator.choice([1, 3]),
        max_delay_seconds=generator.choice([0.01, 0.1, 0.5]),
        report_loss_rate=generator.choice([0.0, 0.0, 0.2]),
        failure=failure,
        arrival_seconds=generator.choice([(0.0, 3.0), BURST, SPREAD]),
    )
