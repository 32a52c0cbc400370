"""Running a range of seeds on several cores, for the command lines of both simulators."""

import re
import time
import traceback
from collections import Counter
from multiprocessing import Pool

MAX_LISTED_SEEDS = 8


def add_seed_arguments(parser):
    parser.add_argument("seeds", help="one seed, or FIRST:END for a range without END")
    parser.add_argument("--jobs", type=int, help="processes for a range; by default one for each core")
    parser.add_argument("--trace", action="store_true", help="print every step of a single seed")


def describe_failure(error):
    """Return a message without numbers, which is equal for the seeds that fail in the same way."""
    frame = traceback.extract_tb(error.__traceback__)[-1]
    message = re.sub(r"(?<!promise )\b[0-9a-f]*\d[0-9a-f]*\b", "N", f"{error}\n".splitlines()[0])
    return f"{type(error).__name__} in {frame.name}: {message}"


def run_range(summarize_seed, options, duration_name):
    """Return the exit status. `summarize_seed` returns (seed, failure, counters, duration_ms)."""
    seeds = range(*map(int, options.seeds.split(":")))
    failures, totals, slowest, start = {}, Counter(), (0, 0), time.monotonic()
    with Pool(options.jobs) as pool:
        for seed, failure, counters, duration_ms in pool.imap_unordered(
            summarize_seed, seeds, 1 + len(seeds) // 2000
        ):
            totals.update(counters)
            slowest = max(slowest, (duration_ms, seed))
            if failure:
                failures.setdefault(failure, []).append(seed)
    for failure, failed_seeds in failures.items():
        print(f"{len(failed_seeds)} x {failure}; seeds {sorted(failed_seeds)[:MAX_LISTED_SEEDS]}")
    failure_count = sum(map(len, failures.values()))
    print(f"{len(seeds)} seeds, {failure_count} failed, {time.monotonic() - start:.0f} s; {dict(totals)}")
    print(f"longest {duration_name}: {slowest[0]} ms (seed {slowest[1]})")
    return int(failure_count > 0)
