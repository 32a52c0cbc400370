"""Replay one seed, or run a range of seeds on several cores: python -m tests.simulation --help"""

import argparse
import sys
from dataclasses import is_dataclass
from enum import Enum
from functools import partial
from pprint import pprint

import msgspec

from fedvault.formats.blocks import Block
from fedvault.formats.statements import ValidatorSignatures
from fedvault.ledger.executor import Snapshot
from tests.simulation.scenario import generate_scenario
from tests.simulation.seed_ranges import add_seed_arguments, describe_failure, run_range
from tests.simulation.simulation import run_seed


def format_value(value):
    """Return a short form of an event or effect, with 3 bytes of each key and digest."""
    match value:
        case bytes():
            return value[:3].hex()
        case Enum():
            return value.name
        case list() | tuple():
            return f"[{' '.join(map(format_value, value))}]"
        case ValidatorSignatures(signers):
            return format_value(signers)
        case Snapshot(block):
            return format_value(block)
        case Block(header, records):
            digests = f"{format_value(header.parent)}<-{format_value(header.compute_digest())}"
            kinds = ",".join(type(record).__name__ for record in records)
            return f"Block(epoch={header.epoch} view={header.view} height={header.height} {digests} {kinds})"
        case msgspec.Struct() if type(value).__name__.endswith("Record"):
            return type(value).__name__
        case _ if isinstance(value, msgspec.Struct) or is_dataclass(value):
            names = getattr(value, "__struct_fields__", None) or value.__match_args__
            fields = " ".join(format_value(getattr(value, name)) for name in names if name != "signature")
            return f"{type(value).__name__}({fields})"
    return str(value)


def summarize_seed(validator_count, seed):
    """Return the seed, its failure message or None, its counters and its time to the first commit."""
    try:
        simulation = run_seed(validator_count, seed)
    except Exception as error:
        return seed, describe_failure(error), {}, 0
    state = simulation.checker.head.state
    counters = {
        "steps": simulation.step_count,
        "blocks": simulation.checker.head.header.height,
        "rounds": state.round.number - 1,
        "epoch changes": state.epoch,
        "restarts": sum(node.start_count - 1 for node in simulation.nodes),
    }
    return seed, None, counters, simulation.recovery_time_ms


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.simulation", description=__doc__.split(":")[0])
    parser.add_argument("--validators", type=int, default=4)
    add_seed_arguments(parser)
    options = parser.parse_args()
    if ":" in options.seeds:
        duration_name = "time from the end of the faults to a commit"
        return run_range(partial(summarize_seed, options.validators), options, duration_name)
    pprint(generate_scenario(options.validators, int(options.seeds)), width=110)
    trace = (lambda *parts: print(*map(format_value, parts))) if options.trace else None
    print(run_seed(options.validators, int(options.seeds), trace).describe_nodes())
    return 0


if __name__ == "__main__":
    sys.exit(main())
