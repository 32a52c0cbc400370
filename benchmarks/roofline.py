"""Measure each unavoidable step of a 40 x 60 MB round with every core busy, and add them up."""

import argparse
import multiprocessing
import os
import tempfile
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import numpy as np

from fedvault.aggregation.kernels import accumulate_updates
from fedvault.formats.blobs import MODEL_MEMBER, Blob, BlobHeader, Code, PayloadShape, get_parts
from fedvault.formats.sizes import round_up
from fedvault.runtime.buffers import BufferPool
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.codec import decode_stripes, encode_payload
from fedvault.shards.fingerprints import hash_slices
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import compute_shard_root, verify_shard, verify_table

LENGTH, MEMBER_COUNT, ACTIVE_AGGREGATOR_COUNT = 60_000_000, 40, 3
SHAPE, CODE = PayloadShape(0, LENGTH // 4, 4), Code(10, 4)
GEOMETRY = Geometry(BlobHeader(1, "member", SHAPE, CODE))
KEY = bytes(32)
# With --threads, one repetition can take a hundred times as long as in a process (journal/45).
MAX_REPEAT_COUNT, MAX_STEP_SECONDS = 5, 0.5


def create_codec_steps(buffers, member, payload, output):
    """Return functions that encode the blob of `member`, verify its data shards, and decode them."""
    cipher, slice_hashes = (
        BlobCipher(KEY, BlobHeader(1, member, SHAPE, CODE), KEY),
        hash_slices(SHAPE, payload),
    )
    shards = [buffers.allocate(GEOMETRY.shard_bytes) for _ in range(CODE.shard_count)]
    hashes = encode_payload(cipher, payload, slice_hashes, shards)
    table = verify_table(KEY, Blob(cipher.header, compute_shard_root(KEY, cipher.header, hashes)), hashes)

    def verify_sources():
        return [
            verify_shard(table, index, GEOMETRY.stripes, shards[index]) for index in range(CODE.data_shards)
        ]

    verified = verify_sources()
    return (
        lambda: encode_payload(cipher, payload, slice_hashes, shards),
        verify_sources,
        lambda: decode_stripes(
            cipher, verified, lambda stripe: get_parts(output, SHAPE.locate_slice(stripe))
        ),
    )


def create_steps(buffers):
    payload, output = buffers.allocate(LENGTH), buffers.allocate(LENGTH)
    elements, parent = np.frombuffer(payload, np.float32), np.frombuffer(output, np.float32)
    np.random.default_rng(0).random(dtype=np.float32, out=elements)
    elements /= 1000
    sums = np.frombuffer(buffers.allocate(2 * LENGTH), np.int64)
    # The first touch of a page must not be timed.
    sums.fill(0)
    parent.fill(0)
    encode_update, verify_sources, decode_update = create_codec_steps(buffers, "member", payload, output)
    return {
        "copy": lambda: np.copyto(parent, elements),
        "hash": lambda: hash_slices(SHAPE, payload),
        "encode": encode_update,
        "verify": verify_sources,
        "decrypt": create_codec_steps(buffers, MODEL_MEMBER, payload, output)[2],
        "decode": decode_update,
        "add": lambda: accumulate_updates(sums, parent, [(elements, 2.0**49)]),
    }


def measure_steps(barrier, results):
    """Put (step name, seconds) into `results` after each step, or the exception that ends this worker."""
    try:
        for name, step in create_steps(BufferPool(0)).items():
            barrier.wait()
            start, repeat_count = time.perf_counter(), 0
            while repeat_count < MAX_REPEAT_COUNT and time.perf_counter() - start < MAX_STEP_SECONDS:
                step()
                repeat_count += 1
            seconds = (time.perf_counter() - start) / repeat_count
            barrier.wait()
            results.put((name, seconds))
        results.put(None)
    except Exception as error:
        results.put(error)


def run_workers(worker_type, worker_count):
    """Return each step's median seconds in one worker, and print it as soon as it is known."""
    barrier, results = multiprocessing.Barrier(worker_count), multiprocessing.SimpleQueue()
    for _ in range(worker_count):
        worker_type(target=measure_steps, args=(barrier, results), daemon=True).start()
    print("ms per 60 MB:", end="", flush=True)
    samples, finished_count = defaultdict(list), 0
    while finished_count < worker_count:
        match results.get():
            case None:
                finished_count += 1
            case (name, seconds):
                samples[name].append(seconds)
                if len(samples[name]) == worker_count:
                    print(f" {name}={1000 * median(samples[name]):.1f}", end="", flush=True)
            case error:
                raise error
    print()
    return {name: median(values) for name, values in samples.items()}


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
    parser.add_argument("--steps-only", action="store_true", help="skip the disk and the totals")
    arguments = parser.parse_args()
    core_count = len(os.sched_getaffinity(0))
    worker_type = threading.Thread if arguments.threads else multiprocessing.Process
    step = run_workers(worker_type, core_count)
    if arguments.steps_only:
        return
    step["tls"] = arguments.tls_seconds_per_gb * LENGTH / 1e9
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        disk_seconds = [measure_disk(Path(tempfile.mkdtemp(dir=directory))) for _ in range(3)]
    save = step["copy"] + step["hash"] + step["encode"] + 1.4 * (step["tls"] + step["hash"])
    # "decode" and "decrypt" include the slice hashes.
    aggregate = step["tls"] + step["verify"] + step["decode"] + step["add"]
    read_model = step["tls"] + step["verify"] + step["decrypt"]
    parts = [MEMBER_COUNT * seconds for seconds in (save, ACTIVE_AGGREGATOR_COUNT * aggregate, read_model)]
    print("CPU s: save={:.1f} aggregate={:.1f} read_model={:.1f}".format(*parts), f"on {core_count} cores")
    print("disk s:", *(f"{seconds:.2f}" for seconds in disk_seconds))
    burst = max(median(disk_seconds), sum(parts[:2]) / core_count) + parts[2] / core_count
    close = (ACTIVE_AGGREGATOR_COUNT * (aggregate + step["encode"]) + parts[2]) / core_count
    print(f"floor, without the ledger: burst round {burst:.2f} s, close-to-model {close:.3f} s")


if __name__ == "__main__":
    main()
