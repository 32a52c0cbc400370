"""Measures the rate of a long repair on the test network: python -m benchmarks.repair_rate

Each member has one storage node on its own link. The history is written without the network's limits. Each
repeat then loses two more nodes, and compares every rebuilt shard file with the lost one. `whole` runs from
the declaration to the last commit, and `steady` covers the middle 60% of the blobs. Rates are unscaled.
"""

import argparse
import time
from pathlib import Path

from benchmarks.repair import TIMEOUT, open_operator, print_figures
from fedvault.founding.settings import ConsortiumSettings, MemberSettings
from fedvault.local_cluster.bench.scenario import Conditions, run_benchmark_cluster
from fedvault.local_cluster.emulation.profile import load_profile

LOST_NODE_COUNT = 2
# After a year, rebuilding 8 of 160 nodes reads this much for each remaining node.
PROJECTED_BYTES_PER_LINK = 73e12 / 152


def measure_repair(benchmark, operator, names, link_count, scale):
    operator.connect_owners(names)
    watcher = operator.start_watching(operator.count_shards(names))
    hashes, start = operator.delete_nodes(names), time.time()
    operator.set_states(names, "lost")
    times = [at - start for at, _, blob_count in watcher.result() for _ in range(blob_count)]
    operator.check_rebuilt_files(hashes)
    first, last = times[len(times) // 5], times[4 * len(times) // 5]
    figures = {"blobs": len(times), "links": link_count, "at_20_percent": first, "at_80_percent": last}
    for name, lower, upper in (("whole", 0.0, times[-1]), ("steady", first, last)):
        byte_count = sum(lower < at <= upper for at in times) * benchmark.genesis.update_length * scale
        rate = byte_count / (upper - lower) / link_count if upper > lower else float("nan")
        figures |= {f"{name}_mb_s": rate / 1e6, f"{name}_hours": PROJECTED_BYTES_PER_LINK / rate / 3600}
    peak_bytes = benchmark.read_peak_memory()["storage"]
    print_figures("repair", seconds=times[-1], **figures, largest_node_mb=round(peak_bytes / 1e6))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--members", type=int, default=22)
    parser.add_argument("--rounds", type=int, default=30, help="each adds 1.9 GB at --scale 1")
    parser.add_argument("--repeats", type=int, default=2)
    parser.add_argument("--network", default="stock", metavar="NAME[+NAME]")
    parser.add_argument("--scale", type=int, default=1, help="divides sizes and rates")
    parser.add_argument("--directory", type=Path, help="a new directory, deleted afterwards")
    arguments = parser.parse_args()
    members = (MemberSettings(f"member-{index:02}", storage_nodes=1) for index in range(arguments.members))
    settings = ConsortiumSettings(tuple(members))
    conditions = Conditions(profile=load_profile(arguments.network), scale=arguments.scale)
    options = (None, arguments.directory, arguments.rounds, TIMEOUT, conditions)
    with run_benchmark_cluster(settings, *options) as benchmark, open_operator(benchmark) as operator:
        start, names = time.monotonic(), list(operator.owners)
        with benchmark.network.suspend_emulation():
            benchmark.append_history(arguments.rounds)
        print_figures("history", seconds=time.monotonic() - start)
        for _ in range(arguments.repeats):
            lost_names, names = names[-LOST_NODE_COUNT:], names[:-LOST_NODE_COUNT]
            measure_repair(benchmark, operator, lost_names, len(names), arguments.scale)


if __name__ == "__main__":
    main()
