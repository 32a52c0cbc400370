"""Times the repair after a region loses its storage nodes, on a consortium from `rounds.py --keep`.

Run `python -m benchmarks.distributed.region_loss DIR INDEX REGION` on every host at once. The region's
members wipe their nodes and declare them lost, and restore them empty after the repair. One other member
prints the figures. A region's loss degrades nearly every blob: the longest repair for a short history.
"""

import time
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace

import click

from benchmarks.repair import TIMEOUT, Operator, print_figures
from fedvault.home.directory import Home
from fedvault.local_cluster.directory import ClusterDirectory

# From the start on every host, so that the observer's two status calls come between the owners' steps.
DELETION_AT_SECONDS = 3.0
STATUS_AT_SECONDS = 5.0
DECLARATION_AT_SECONDS = 10.0
RESTORATION_DELAY_SECONDS = 3.0


def sleep_until(deadline):
    time.sleep(max(0.0, deadline - time.time()))


def lose_nodes(operator, names):
    start = time.time()
    operator.connect_owners(names)
    sleep_until(start + DELETION_AT_SECONDS)
    operator.delete_nodes(names)
    sleep_until(start + DECLARATION_AT_SECONDS)
    operator.set_states(names, "lost")
    while operator.get_status().missing_shard_count:
        time.sleep(RESTORATION_DELAY_SECONDS)
    time.sleep(RESTORATION_DELAY_SECONDS)
    operator.restore_nodes(names)


def watch_repair(operator, names, update_bytes):
    status_at = time.time() + STATUS_AT_SECONDS
    shard_count = operator.count_shards(names)
    sleep_until(status_at)
    status, ledger = operator.get_status(), operator.auditor.session.ledger
    watcher = operator.start_watching(shard_count)
    while all(node.state == "active" for node in ledger.head.config.nodes.values()):
        operator.auditor.run(ledger.wait_for_head(ledger.head.header.height + 1), TIMEOUT)
    start, commits = time.time(), watcher.result()
    seconds, read_count = commits[-1][0] - start, sum(commit[2] for commit in commits)
    blob_times = [at for at, _, blob_count in commits for _ in range(blob_count)]
    # The middle 60% leave out the declarations, the handshakes and the last busy repairers.
    early_at, late_at = blob_times[read_count // 5], blob_times[4 * read_count // 5]
    print_figures(
        "repair",
        members=len(operator.config.members),
        started_at=start,
        blobs=status.degraded_count,
        blob_reads=read_count,
        shards=shard_count,
        seconds=seconds,
        first_fifth_seconds=early_at - start,
        read_mb_per_second=read_count * update_bytes / seconds / 1e6,
        steady_mb_per_second=0.6 * read_count * update_bytes / (late_at - early_at) / 1e6,
        degraded_afterwards=operator.get_status().degraded_count,
    )


@click.command(help=__doc__)
@click.argument("directory", type=click.Path(path_type=Path))
@click.argument("index", type=int)
@click.argument("region")
def main(directory, index, region):
    cluster = ClusterDirectory(directory)
    genesis = Home(cluster.auditor_home).genesis
    member = genesis.config.members[index]
    observer = next(item for item in reversed(genesis.config.members) if item.region != region)
    with ExitStack() as stack:
        operator = Operator(SimpleNamespace(cluster=cluster, genesis=genesis), stack)
        if member.region == region:
            lose_nodes(operator, [name for name, owner in operator.owners.items() if owner == member])
        elif member == observer:
            names = [name for name, owner in operator.owners.items() if owner.region == region]
            watch_repair(operator, names, genesis.update_length)


if __name__ == "__main__":
    main()
