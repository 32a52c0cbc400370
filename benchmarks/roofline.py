"""Measure each unavoidable step of a 40 x 60 MB round with every core busy, and add them up."""

import argparse
import multiprocessing
import os
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import numpy as np
from blake3 import blake3

from fedvault.aggregation.kernels import accumulate_updates
from fedvault.buffers import BufferPool
from fedvault.formats.blobs import BlobHeader, Code
from fedvault.formats.sizes import round_up
from fedvault.shards.codec import decode_stripes, encode_stripes
from fedvault.shards.geometry import Geometry

LENGTH, MEMBER_COUNT, ACTIVE_AGGREGATOR_COUNT = 60_000_000, 40, 3
HEADER = BlobHeader(1, "member", LENGTH, Code(10, 4))
GEOMETRY = Geometry(HEADER)
KEY = bytes(32)


def measure_steps(barrier, results):
    buffers = BufferPool(0)
    payload, output = buffers.allocate(LENGTH), buffers.allocate(LENGTH)
    elements, parent = np.frombuffer(payload, np.float32), np.frombuffer(output, np.float32)
    elements[:] = np.random.default_rng(0).random(len(elements), np.float32) / 1000
    shards = [buffers.allocate(GEOMETRY.shard_bytes) for _ in range(14)]
    sums = np.frombuffer(buffers.allocate(2 * LENGTH), np.int64)
    table = encode_stripes(KEY, HEADER, KEY, payload, GEOMETRY.stripes, shards)
    arguments = (KEY, HEADER, KEY, table, GEOMETRY.stripes, dict(enumerate(shards[:10])), output)
    steps = {
        "copy": lambda: np.copyto(parent, elements),
        "hash": lambda: blake3(payload).digest(),
        "encode": lambda: encode_stripes(KEY, HEADER, KEY, payload, GEOMETRY.stripes, shards),
        "decrypt": lambda: decode_stripes(*arguments, check_consistency=False),
        "decode": lambda: decode_stripes(*arguments, check_consistency=True),
        "add": lambda: accumulate_updates(sums, parent, [(elements, 2.0**49)]),
    }
    seconds = {}
    for name, step in steps.items():
        step()
        barrier.wait()
        start = time.perf_counter()
        for _ in range(5):
            step()
        seconds[name] = (time.perf_counter() - start) / 5
    results.put(seconds)


def measure_disk(directory, file_count=14 * MEMBER_COUNT):
    """Return the seconds to write and fsync `file_count` shards, with nothing else running."""
    data = BufferPool(0).allocate(round_up(GEOMETRY.shard_bytes, 4096))
    data[:] = os.urandom(len(data))

    def write_shard(path):
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
        os.write(descriptor, data)
        os.fsync(descriptor)
        os.close(descriptor)

    with ThreadPoolExecutor(64) as executor:
        start = time.perf_counter()
        list(executor.map(write_shard, [directory / str(index) for index in range(file_count)]))
        return time.perf_counter() - start


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", default="/var/tmp", help="on the disk to measure")
    parser.add_argument("--tls-seconds-per-gb", type=float, default=1.09, help="from transport.py")
    parser.add_argument("--threads", action="store_true", help="one process with a thread for each core")
    arguments = parser.parse_args()
    core_count = len(os.sched_getaffinity(0))
    barrier, results = multiprocessing.Barrier(core_count), multiprocessing.Queue()
    for _ in range(core_count):
        (threading.Thread if arguments.threads else multiprocessing.Process)(
            target=measure_steps, args=(barrier, results)
        ).start()
    samples = [results.get() for _ in range(core_count)]
    step = {name: median(sample[name] for sample in samples) for name in samples[0]}
    step["tls"] = arguments.tls_seconds_per_gb * LENGTH / 1e9
    print("ms per 60 MB:", *(f"{name}={1000 * seconds:.1f}" for name, seconds in step.items()))
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        disk_seconds = [measure_disk(Path(tempfile.mkdtemp(dir=directory))) for _ in range(3)]
    save = step["copy"] + step["hash"] + step["encode"] + 1.4 * (step["tls"] + step["hash"])
    aggregate = step["tls"] + 2 * step["hash"] + step["decode"] + step["add"]
    read_model = step["tls"] + step["hash"] + step["decrypt"]
    parts = [MEMBER_COUNT * seconds for seconds in (save, ACTIVE_AGGREGATOR_COUNT * aggregate, read_model)]
    print("CPU s: save={:.1f} aggregate={:.1f} read_model={:.1f}".format(*parts), f"on {core_count} cores")
    print("disk s:", *(f"{seconds:.2f}" for seconds in disk_seconds))
    burst = max(median(disk_seconds), sum(parts[:2]) / core_count) + parts[2] / core_count
    close = (ACTIVE_AGGREGATOR_COUNT * (aggregate + step["encode"]) + parts[2]) / core_count
    print(f"floor, without the ledger: burst round {burst:.2f} s, close-to-model {close:.3f} s")


if __name__ == "__main__":
    main()
