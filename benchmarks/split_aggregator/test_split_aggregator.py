"""Run with BLAKE3_LIBRARY set. Each mode must give the certified model, also with invalid updates."""

import json
import os
import subprocess
import sys
from contextlib import ExitStack

import numpy as np
import pytest

from fedvault.shards.geometry import HASH_BYTES, Geometry
from fedvault.shards.hashes import hash_chunk
from tests.cluster.harness import run_cluster, wait_until, write_small_layout
from tests.support.faulty_members import CraftedUpdate
from tests.support.faulty_rounds import ControlledRound

SENDER, MACHINE_COUNT = "member-00", 3


def submit_valid(current):
    current.submit_updates([SENDER])


def submit_scaled(current):
    current.scale_update(SENDER, 1000)
    current.submit_updates([SENDER])


def submit_nan(current):
    tensors = current.updates[SENDER]
    tensors[max(tensors)][-1, -1] = np.nan
    current.submit_updates([SENDER], skip_checks=True)


def submit_wrong_fingerprint(current):
    update = CraftedUpdate(current.cluster, SENDER, current.updates[SENDER])
    update.change_statement(fingerprint=os.urandom(32))
    update.submit_record()


def submit_wrong_parity(current):
    """Only the machine that reads the middle stripe can detect it."""
    update = CraftedUpdate(current.cluster, SENDER, current.updates[SENDER])
    geometry, table = Geometry(update.header), bytearray(update.table)
    stripe = geometry.stripe_count // 2
    chunk = geometry.get_chunk(update.shards[-1], stripe)
    chunk[0] ^= 1
    end = (stripe + 1) * geometry.shard_count * HASH_BYTES
    table[end - HASH_BYTES : end] = hash_chunk(chunk)
    update.table = bytes(table)
    update.change_statement(blob=update._create_blob())
    update.submit_record()


CASES = [
    (submit_valid, None),
    (submit_scaled, None),
    (submit_nan, "non_finite"),
    (submit_wrong_fingerprint, "corrupt_payload"),
    (submit_wrong_parity, "corrupt_payload"),
]


@pytest.mark.parametrize("mode", ["state", "forward", "whole"])
def test_split_model_equals_certified_model(tmp_path, mode):
    results_path, layout = tmp_path / "results.jsonl", write_small_layout(tmp_path, 300_001)
    with run_cluster(tmp_path / "cluster", layout=layout) as cluster, ExitStack() as stack:
        addresses = ",".join(f"127.0.0.1:{port}" for port in cluster.spare_ports[:MACHINE_COUNT])
        command = [sys.executable, "-m", "benchmarks.split_aggregator", "serve", "--addresses", addresses]
        command += [cluster.get_home(), os.environ["BLAKE3_LIBRARY"]]
        variants = [f"{mode}:{MACHINE_COUNT}"] * len(CASES)
        for index in range(MACHINE_COUNT):
            process = subprocess.Popen(
                [*command, str(index), results_path, *variants], stdout=subprocess.PIPE
            )
            stack.callback(process.communicate)
            stack.callback(process.kill)
            assert process.stdout.readline() == b"ready\n"
        for case_count, (submit_update, reason) in enumerate(CASES, 1):
            current, others = ControlledRound(cluster), cluster.members[1:]
            submit_update(current)
            current.submit_updates(others)
            current.check_model(others if reason else None, {SENDER: reason} if reason else None)
            line_count = case_count * MACHINE_COUNT
            wait_until(lambda count=line_count: results_path.read_text().count("\n") == count, timeout=30)
    results = [json.loads(line) for line in results_path.read_text().splitlines()]
    assert [item["is_identical"] for item in results if "is_identical" in item] == [True] * len(CASES)
