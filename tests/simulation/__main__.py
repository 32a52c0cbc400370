"""Replay one seed, or run a range of seeds on several cores: python -m tests.simulation --help"""

import argparse
import re
import sys
import time
import traceback
from collections import Counter
from dataclasses import is_dataclass
from enum import Enum
from functools import partial
from multiprocessing import Pool
from pprint import pprint

import msgspec

from fedvault.formats.blocks import Block
from fedvault.formats.statements import ValidatorSignatures
from fedvault.ledger.executor import Snapshot
from tests.simulation.scenario import generate_scenario
from tests.simulation.simulation import run_seed

MAX_LISTED_SEEDS = 8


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
        frame = traceback.extract_tb(error.__traceback__)[-1]
        message = re.sub(r"(?<!promise )\b[0-9a-f]*\d[0-9a-f]*\b", "N", f"{error}\n".splitlines()[0])
        return seed, f"{type(error).__name__} in {frame.name}: {message}", {}, 0
    state = simulation.checker.head.state
    counters = {
        "steps": simulation.step_count,
        "blocks": simulation.checker.head.header.height,
        "rounds": state.round.number - 1,
        "epoch changes": state.epoch,
        "restarts": sum(node.start_count - 1 for node in simulation.nodes),
    }
    return seed, None, counters, simulation.recovery_time_ms


def run_range(validator_count, seeds, job_count):
    failures, totals, slowest, start = {}, Counter(), (0, 0), time.monotonic()
    with Pool(job_count) as pool:
        results = pool.imap_unordered(partial(summarize_seed, validator_count), seeds, 1 + len(seeds) // 2000)
        for seed, failure, counters, recovery_time_ms in results:
            totals.update(counters)
            slowest = max(slowest, (recovery_time_ms, seed))
            if failure:
                failures.setdefault(failure, []).append(seed)
    for failure, failed_seeds in failures.items():
        print(f"{len(failed_seeds)} x {failure}; seeds {sorted(failed_seeds)[:MAX_LISTED_SEEDS]}")
    failure_count = sum(map(len, failures.values()))
    print(f"{len(seeds)} seeds, {failure_count} failed, {time.monotonic() - start:.0f} s; {dict(totals)}")
    print(f"longest time from the end of the faults to a commit: {slowest[0]} ms (seed {slowest[1]})")
    return failure_count


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.simulation", description=__doc__.split(":")[0])
    parser.add_argument("seeds", help="one seed, or FIRST:END for a range without END")
    parser.add_argument("--validators", type=int, default=4)
    parser.add_argument("--jobs", type=int, help="processes for a range; by default one for each core")
    parser.add_argument("--trace", action="store_true", help="print every step of a single seed")
    options = parser.parse_args()
    if ":" in options.seeds:
        return int(
            run_range(options.validators, range(*map(int, options.seeds.split(":"))), options.jobs) > 0
        )
    pprint(generate_scenario(options.validators, int(options.seeds)), width=110)
    trace = (lambda *parts: print(*map(format_value, parts))) if options.trace else None
    print(run_seed(options.validators, int(options.seeds), trace).describe_nodes())
    return 0


if __name__ == "__main__":
    sys.exit(main())
