"""Runs a command of this directory on every host of a test network, with --hosts and --index appended.

For example: python -m benchmarks.distributed.emulate stock 8 -- python -m benchmarks.distributed.link
"""

import subprocess
import sys

import click

from fedvault.local_cluster.creation import REGION_COUNT
from fedvault.local_cluster.emulation.network import start_network
from fedvault.local_cluster.emulation.profile import draw_topology, load_profile


@click.command(help=__doc__)
@click.argument("profile_name", metavar="NETWORK")
@click.argument("host_count", type=click.IntRange(2))
@click.argument("command", nargs=-1, required=True)
def main(profile_name, host_count, command):
    profile, processes = load_profile(profile_name), []
    regions = {f"member-{index:02}": f"region-{index % REGION_COUNT}" for index in range(host_count)}
    with start_network(draw_topology(profile, regions, profile.scale)) as network:
        hosts = ",".join(network.addresses.values())
        for index, host in enumerate(regions):
            with network.enter_host(host):
                processes.append(subprocess.Popen([*command, f"--hosts={hosts}", f"--index={index}"]))
        failure_count = sum(process.wait() != 0 for process in processes)
    sys.exit(f"{failure_count} hosts failed" if failure_count else 0)


if __name__ == "__main__":
    main()
