"""Replay one seed of the masked rounds' simulation, or run a range of seeds on several cores."""

import argparse
import logging
import sys
from pprint import pprint

from tests.simulation.rounds.masked.scenario import generate_scenario
from tests.simulation.rounds.masked.simulation import Simulation
from tests.simulation.seed_ranges import add_seed_arguments, describe_failure, run_range


def summarize_seed(seed):
    """Return the seed, its failure message or None, its counters and its longest round in milliseconds."""
    try:
        simulation = Simulation(generate_scenario(seed), seed).run()
    except Exception as error:
        return seed, describe_failure(error), {}, 0
    return seed, None, simulation.counters, round(1000 * max(simulation.close_to_end_seconds))


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.simulation.rounds.masked", description=__doc__)
    add_seed_arguments(parser)
    options = parser.parse_args()
    logging.basicConfig(level=logging.DEBUG if options.trace else logging.ERROR)
    if ":" in options.seeds:
        return run_range(summarize_seed, options, "round")
    pprint(scenario := generate_scenario(int(options.seeds)), width=110)
    simulation = Simulation(scenario, int(options.seeds)).run()
    print(dict(simulation.counters), simulation.close_to_end_seconds)
    return 0


if __name__ == "__main__":
    sys.exit(main())
