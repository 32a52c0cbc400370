"""`python -m fedvault.local_cluster.launcher DIRECTORY ROLE LOCK` starts the processes named on stdin.

It imports the role's modules once and forks for each process, which saves their import time and lets them
share those pages. Its output ends once every child holds its process lock. LOCK is the descriptor from
`ClusterDirectory.lock_launching`.
"""

import gc
import logging
import os
import sys
from pathlib import Path

from fedvault.errors import FedvaultError
from fedvault.home.directory import Home
from fedvault.local_cluster.archives import read_archive_environment
from fedvault.local_cluster.directory import TIMEOUT_FACTOR_VARIABLE, ClusterDirectory, Process
from fedvault.local_cluster.emulation.namespaces import set_namespace
from fedvault.runtime.logs import configure_logging
from fedvault.services.lifecycle import ServiceOptions
from fedvault.services.serving import import_service, run_service

logger = logging.getLogger(__name__)


def _run_child(cluster: ClusterDirectory, process: Process, process_count: int, launching_lock: int) -> int:
    os.setsid()
    if not cluster.acquire_process_lock(process.name):
        return 0
    os.close(launching_lock)
    # The caller waits for the end of these pipes, so replacing them reports that the lock is held.
    with open(cluster.get_log_path(process.name), "ab") as log, open(os.devnull, "rb") as null:
        for source, descriptor in ((null, 0), (log, 1), (log, 2)):
            os.dup2(source.fileno(), descriptor)
    configure_logging(process.name, os.environ.get("FEDVAULT_LOG_LEVEL", "info"))
    try:
        if (link := cluster.get_namespace_link(process.name)).is_symlink():
            with open(link, "rb") as namespace:
                set_namespace(namespace.fileno())
        home = Home(cluster.get_home(process.member))
        data_directory = cluster.get_data_directory(process.name)
        run_service(
            ServiceOptions(
                home,
                process.key_name,
                data_directory,
                process.address,
                process.machine_index,
                process_count,
                archive=read_archive_environment(),
                timeout_factor=float(os.environ.get(TIMEOUT_FACTOR_VARIABLE, 1)),
            )
        )
    except (FedvaultError, OSError) as error:
        logger.critical("%s", error)
        return 1
    except Exception as error:
        logger.critical("%r", error, exc_info=True)
        return 1
    return 0


def main() -> int:
    cluster = ClusterDirectory(Path(sys.argv[1]))
    processes = cluster.select_processes(sys.stdin.read().split())
    import_service(sys.argv[2])
    # A collection in a child would write to every inherited object, and so copy the shared pages.
    gc.freeze()
    for process in processes:
        cluster.get_log_path(process.name).parent.mkdir(exist_ok=True)
        if os.fork() == 0:
            return _run_child(cluster, process, len(processes), int(sys.argv[3]))
    return 0


if __name__ == "__main__":
    sys.exit(main())
