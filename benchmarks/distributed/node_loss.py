"""Times the repair of lost storage nodes, beside the rounds of `benchmarks.distributed.rounds`.

Run it on every host at once. The owners of the nodes that match PATTERNS wipe them and declare them lost. A
host without servers prints the progress and the figures. `rounds --history` makes the repair long.
"""

import time
from contextlib import ExitStack
from fnmatch import fnmatch
from pathlib import Path
from types import SimpleNamespace

import click

from benchmarks.repair import TIMEOUT, Operator, print_figures
from fedvault.home.directory import Home
from fedvault.local_cluster.directory import ClusterDirectory

# The observer counts the nodes' shards before this time.
DELETION_AT_SECONDS = 15.0
INTERVAL_SECONDS = 30
MAX_REPAIR_SECONDS = 86_400


def lose_nodes(operator, names):
    deadline = time.time() + DELETION_AT_SECONDS
    operator.connect_owners(names)
    time.sleep(max(0.0, deadline - time.time()))
    operator.wipe_nodes(names)
    operator.set_states(names, "lost")


def watch_repair(operator, names, update_bytes):
    shard_count, ledger = operator.count_shards(names), operator.auditor.session.ledger
    watcher = operator.start_watching(shard_count, MAX_REPAIR_SECONDS)
    while all(node.state == "active" for node in ledger.head.config.nodes.values()):
        operator.auditor.run(ledger.wait_for_head(ledger.head.header.height + 1), TIMEOUT)
    start = time.time()
    print_figures("loss", nodes=len(names), shards=shard_count, started_at=start)
    commits = watcher.result()
    blob_times = [at - start for at, _, blob_count in commits for _ in range(blob_count)]
    for offset in range(0, int(blob_times[-1]) + 1, INTERVAL_SECONDS):
        count = sum(offset <= at < offset + INTERVAL_SECONDS for at in blob_times)
        print_figures("interval", at=offset, read_mb_per_second=count * update_bytes / INTERVAL_SECONDS / 1e6)
    print_figures(
        "repair",
        blob_reads=len(blob_times),
        half_seconds=blob_times[len(blob_times) // 2],
        nine_tenths_seconds=blob_times[9 * len(blob_times) // 10],
        seconds=blob_times[-1],
        read_mb_per_second=len(blob_times) * update_bytes / blob_times[-1] / 1e6,
        degraded_afterwards=operator.get_status().degraded_count,
    )


@click.command(help=__doc__)
@click.argument("directory", type=click.Path(path_type=Path))
@click.argument("patterns", nargs=-1, required=True)
def main(directory, patterns):
    cluster = ClusterDirectory(directory / "cluster")
    genesis = Home(cluster.auditor_home).genesis
    local_names = {process.name for process in cluster.select_processes()}
    with ExitStack() as stack:
        operator = Operator(SimpleNamespace(cluster=cluster, genesis=genesis), stack)
        names = [name for name in operator.owners if any(fnmatch(name, item) for item in patterns)]
        if own_names := sorted(local_names.intersection(names)):
            lose_nodes(operator, own_names)
        elif not local_names:
            watch_repair(operator, names, genesis.update_length)


if __name__ == "__main__":
    main()
