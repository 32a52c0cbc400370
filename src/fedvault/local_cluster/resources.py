"""The check of free disk and memory before a demo or benchmark."""

import shutil
from collections import Counter
from pathlib import Path

from rich.filesize import decimal

from fedvault.aggregation.partitions import plan_partitions
from fedvault.errors import UnavailableError
from fedvault.formats.genesis import Genesis
from fedvault.runtime.host_resources import read_available_memory
from fedvault.services.aggregator.slice_store import compute_round_memory_limit, compute_slice_memory_limit

SERVER_MEMORY_BYTES = 35 * 10**6
# In shards: a storage node's idle buffers and cache. The demo's nodes took 59 MB each (journal/213).
STORAGE_MEMORY_SHARDS = 4
SERVER_DISK_BYTES = 2 * 10**6
# In payloads: a submitting member holds a model, an update, its copy and its shards.
WORKER_MEMORY_PAYLOADS = 6
# In models, for each slice of an aggregator: the parent, the 64-bit sums and the new model.
AGGREGATOR_MEMORY_MODELS = 4


def estimate_aggregator_bytes(genesis: Genesis) -> tuple[float, float]:
    """Return the memory and the disk that all aggregator machines together need for a round."""
    config, code, shape = genesis.config, genesis.config.storage.code, genesis.update_shape
    # In a masked round, only the first standby of a committee reads ahead.
    reader_count = config.aggregator_threshold + 1 if config.is_masked else None
    slice_counts = Counter(
        machine
        for item in plan_partitions(genesis, config)
        for machine in item.committee[:reader_count]
        for _ in item.slices
    )
    shares = [count / shape.slice_count for count in slice_counts.values()]
    round_bytes, round_limit = (
        len(config.trainers) * shape.length,
        compute_round_memory_limit(len(config.trainers)),
    )
    limit = min(compute_slice_memory_limit(len(shares)), round_limit)
    # A machine keeps the chunks of two rounds' models.
    model_bytes = (
        AGGREGATOR_MEMORY_MODELS + 2 * code.shard_count / code.data_shards
    ) * genesis.model_shape.length
    disk_bytes = sum(
        max(share * round_bytes - limit, 0) + max(share * model_bytes - round_limit, 0) for share in shares
    )
    return sum(shares) * (round_bytes + model_bytes) - disk_bytes, disk_bytes


def check_resources(genesis: Genesis, directory: Path, round_count: int, worker_count: int) -> None:
    """Raise UnavailableError, with both figures, unless the run fits on this machine."""
    config, code, length = genesis.config, genesis.config.storage.code, genesis.update_length
    machine_count = sum(len(item.endpoints) for item in config.active_aggregators.values())
    server_count = len(config.validators) + len(config.nodes) + machine_count + len(config.active_inspectors)
    aggregator_memory, aggregator_disk = estimate_aggregator_bytes(genesis)
    # A model is float32, so it counts as two updates of a 16-bit spec.
    round_payloads = len(config.trainers) + (1 if genesis.spec.dtype == "float32" else 2)
    stored_bytes = (round_count * round_payloads + 2) * length * code.shard_count / code.data_shards
    bundle_bytes = (round_payloads + 2) * length
    disk_bytes = 1.05 * (stored_bytes + bundle_bytes + aggregator_disk) + server_count * SERVER_DISK_BYTES
    worker_memory = (worker_count + 2) * WORKER_MEMORY_PAYLOADS * length
    shard_memory = len(config.nodes) * STORAGE_MEMORY_SHARDS * length / code.data_shards
    # Each aggregator machine has at least one worker process.
    memory_bytes = (
        (server_count + machine_count) * SERVER_MEMORY_BYTES
        + shard_memory
        + worker_memory
        + aggregator_memory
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
