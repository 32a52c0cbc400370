"""The gateways of a host that only trains, and resets of the trainers' connections."""

import re
import subprocess
import threading
from contextlib import contextmanager

GATEWAY_COUNT = 2


def select_gateways(config, name):
    """Return the value of FEDVAULT_GATEWAY. A region's trainers take its members' ports in turn."""
    members = [item for item in config.members if item.region == config.members_by_name[name].region]
    addresses = [item.validator.address for item in members if item.validator]
    first = GATEWAY_COUNT * [item.name for item in members if not item.validator].index(name)
    return ",".join(addresses[index % len(addresses)] for index in range(first, first + GATEWAY_COUNT))


def reset_connections(pids):
    """Reset every TCP connection of the processes `pids`, which needs CAP_NET_ADMIN. Return their count."""
    lines = subprocess.run(["ss", "-tnpH"], capture_output=True, text=True, check=True).stdout.splitlines()
    filters = [
        "( src {} and dst {} )".format(*line.split()[3:5])
        for line in lines
        if {int(pid) for pid in re.findall(r"pid=(\d+)", line)}.intersection(pids)
    ]
    if not filters:
        return 0
    result = subprocess.run(["ss", "-tnHK", " or ".join(filters)], capture_output=True, check=True)
    return len(result.stdout.splitlines())


@contextmanager
def reset_periodically(pids, interval_seconds):
    """Yield a list that gets the count of each reset. There is none if `interval_seconds` is None."""
    counts, is_done = [], threading.Event()

    def run_resets():
        while not is_done.wait(interval_seconds):
            counts.append(reset_connections(pids))

    (thread := threading.Thread(target=run_resets)).start()
    try:
        yield counts
    finally:
        is_done.set()
        thread.join()
