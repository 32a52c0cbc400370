"""The check of free disk and memory before a demo or benchmark."""

import shutil
from pathlib import Path

from rich.filesize import decimal

from fedvault.errors import UnavailableError
from fedvault.formats.genesis import Genesis
from fedvault.runtime.host_resources import read_available_memory

SERVER_MEMORY_BYTES = 35 * 10**6
SERVER_DISK_BYTES = 2 * 10**6
# In payloads: a submitting member holds a model, an update, its copy and its shards.
WORKER_MEMORY_PAYLOADS = 6
AGGREGATOR_MEMORY_PAYLOADS = 3


def check_resources(genesis: Genesis, directory: Path, round_count: int, worker_count: int) -> None:
    """Raise UnavailableError, with both figures, unless the run fits on this machine."""
    config, code, length = genesis.config, genesis.config.storage.code, genesis.update_length
    machine_count = sum(len(item.endpoints) for item in config.active_aggregators.values())
    server_count = len(config.validators) + len(config.nodes) + machine_count
    # Every aggregator of a slice's committee keeps that slice of each update.
    committee_size = min(len(config.aggregators), 2 * config.aggregator_threshold - 1)
    aggregator_payloads = committee_size * len(config.trainers) + machine_count * AGGREGATOR_MEMORY_PAYLOADS
    # A model is float32, so it counts as two updates of a 16-bit spec.
    round_payloads = len(config.trainers) + (1 if genesis.spec.dtype == "float32" else 2)
    stored_bytes = (round_count * round_payloads + 2) * length * code.shard_count / code.data_shards
    bundle_bytes = (round_payloads + 2) * length
    disk_bytes = 1.05 * (stored_bytes + bundle_bytes) + server_count * SERVER_DISK_BYTES
    memory_bytes = server_count * SERVER_MEMORY_BYTES + length * (
        (worker_count + 2) * WORKER_MEMORY_PAYLOADS + aggregator_payloads
    )
    for resource, required, available in (
        (f"disk in {directory}", disk_bytes, shutil.disk_usage(directory).free),
        ("memory", memory_bytes, read_available_memory()),
    ):
        if required > available:
            raise UnavailableError(
                f"this run needs {decimal(round(required))} of {resource}, and {decimal(available)} is "
                "free; use fewer --members or --rounds, a smaller --layout, or another --directory",
                "no_capacity",
            )
