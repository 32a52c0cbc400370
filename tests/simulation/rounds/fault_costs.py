"""What each fault of an aggregator adds to a round, in virtual time, and how much the aggregators read."""

import argparse
import random
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from itertools import product
from typing import NamedTuple

from fedvault.formats.round_records import ModelRecord, UpdateRecord
from tests.simulation.rounds.faults import FAULTY_ROUND, Crash, Partition, Pause
from tests.simulation.rounds.ledger import THRESHOLD
from tests.simulation.rounds.scenario import SETTINGS, Scenario, list_ring
from tests.simulation.rounds.simulation import Simulation

OUTAGE_SECONDS = 100
CASES = (
    "healthy",
    "kill@peak",
    "kill@close",
    "pause@close",
    "kill-2@peak",
    "kill-2@close",
    "cut@close",
    "slow",
)


class Costs(NamedTuple):
    """The times last from the last update's commit to the first signed manifest, and to the model's commit.

    `read_ratio` is the slices that the aggregators have read, relative to the threshold's share.
    `first_read_ratio` is the same for the first aggregator of the ring, relative to the mean share.
    """

    manifest_seconds: float
    model_seconds: float
    read_ratio: float
    first_read_ratio: float


class TimedSimulation(Simulation):
    """A run with the further phase "complete", which begins with the commit of the last update."""

    def __init__(self, scenario, seed):
        super().__init__(scenario, seed)
        # The arrivals must not depend on how many random values round 0 has drawn.
        for member in self.members:
            member.generator = random.Random(f"{seed}/{member}")

    def observe_commit(self, parent, record):
        super().observe_commit(parent, record)
        if parent.state.round.number != FAULTY_ROUND:
            return
        if isinstance(record, UpdateRecord):
            self.update_time = self.clock.now
            if len(self.checker.statements[FAULTY_ROUND]) == len(self.members):
                self.faults.observe_phase(FAULTY_ROUND, "complete")
        elif isinstance(record, ModelRecord):
            self.model_time = self.clock.now


def create_scenario(setting, case, arrival_seconds):
    ring, (name, _, moment) = list_ring(setting), case.partition("@")
    start = ("open", arrival_seconds / 2 + 1) if moment == "peak" else ("complete", 0)
    scenario = Scenario(setting, arrival_seconds=arrival_seconds, deadline_seconds=OUTAGE_SECONDS)
    changes = {
        "healthy": {},
        "kill": {"faults": (Crash(*start, "aggregator", ring[:1]),)},
        "kill-2": {"faults": (Crash(*start, "aggregator", ring[:2]),)},
        "pause": {"faults": (Pause(*start, "aggregator", ring[:1], OUTAGE_SECONDS),)},
        "cut": {"faults": (Partition(*start, ring[:1], OUTAGE_SECONDS),)},
        "slow": {"link_mbit": {ring[0]: 50}},
    }
    return replace(scenario, **changes[name])


def measure_costs(scenario, seed):
    simulation = TimedSimulation(scenario, seed).run()
    counts, first = simulation.checker.read_slice_counts, list_ring(scenario.setting)[0]
    required_count = THRESHOLD * len(simulation.members) * simulation.model_geometry.stripe_count
    return Costs(
        simulation.faults.phase_times["manifest_signed"] - simulation.update_time,
        simulation.model_time - simulation.update_time,
        counts.total() / required_count,
        counts[simulation.names[first]] * len(scenario.setting.machine_counts) / required_count,
    )


def describe_case(arguments):
    setting_name, arrival_seconds, case, seed = arguments
    costs = measure_costs(create_scenario(SETTINGS[setting_name], case, arrival_seconds), seed)
    return f"{setting_name} {arrival_seconds:g} {case} {seed}: {' '.join(f'{item:.2f}' for item in costs)}"


def main():
    parser = argparse.ArgumentParser(
        prog="python -m tests.simulation.rounds.fault_costs", description=__doc__
    )
    parser.add_argument("--settings", nargs="+", choices=SETTINGS, default=["five-60mb", "members-60mb"])
    parser.add_argument("--arrival-seconds", nargs="+", type=float, default=[30, 0])
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    parser.add_argument("--seeds", nargs="+", type=int, default=[0])
    parser.add_argument("--processes", type=int, default=1)
    options = parser.parse_args()
    print("setting, arrival seconds, case, seed:", ", ".join(Costs._fields))
    runs = product(options.settings, options.arrival_seconds, options.cases, options.seeds)
    with ProcessPoolExecutor(options.processes) as executor:
        for line in executor.map(describe_case, runs):
            print(line, flush=True)


if __name__ == "__main__":
    main()
