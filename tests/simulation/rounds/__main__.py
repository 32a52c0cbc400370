"""Replay one seed of the aggregators' round, or run a range of seeds on several cores."""

import argparse
import sys
from functools import partial
from pprint import pprint

from tests.simulation.rounds.scenario import SETTINGS, generate_coalition_scenario, generate_scenario
from tests.simulation.rounds.simulation import Simulation
from tests.simulation.seed_ranges import add_seed_arguments, describe_failure, run_range


def summarize_seed(generate, seed):
    """Return the seed, its failure message or None, its counters and its longest round in milliseconds."""
    try:
        simulation = Simulation(generate(seed), seed).run()
    except Exception as error:
        return seed, describe_failure(error), {}, 0
    return seed, None, simulation.counters, round(1000 * simulation.longest_round_seconds)


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.simulation.rounds", description=__doc__)
    parser.add_argument("--setting", choices=SETTINGS, default="five")
    parser.add_argument(
        "--coalitions", action="store_true", help="Add outages, withheld inputs and idle aggregators."
    )
    add_seed_arguments(parser)
    options = parser.parse_args()
    generate = partial(
        generate_coalition_scenario if options.coalitions else generate_scenario, options.setting
    )
    if ":" in options.seeds:
        return run_range(partial(summarize_seed, generate), options, "round")
    scenario = generate(int(options.seeds))
    pprint(scenario, width=110)
    print(dict(Simulation(scenario, int(options.seeds), print if options.trace else None).run().counters))
    return 0


if __name__ == "__main__":
    sys.exit(main())
