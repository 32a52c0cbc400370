"""Held-out loss of real training through a masked local cluster, beside FedAvg on the same batches.

python -m benchmarks.masked_learning --seed 1 [--rounds 12] [--outlier]

The weights are the members' example counts, 100:1 from the largest to the smallest. A round is an epoch. The
learning rate rises during the first quarter of the rounds, and then falls to 0. With `--outlier`, all members
have equal sizes, and the last one multiplies its change by 5 in every round. It needs the `transformers`
extra and Debian's `fortunes`. Prints one JSON line per round.
"""

import argparse
import json
import math
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.topic_classification import Scenario
from benchmarks.unequal_members import BATCH_SIZE, Trainers
from tests.cluster.harness import TIMEOUT, run_cluster

UNEQUAL_SIZES, EQUAL_SIZES = (1600, 400, 160, 80, 40, 24, 16, 16), (160,) * 8
OUTLIER_FACTOR = 5


def train_round(trainers, scenario, parent, round_number, round_count, outlier_factor):
    """Return the weights of each member after its epoch."""
    updates = []
    for index, size in enumerate(scenario.sizes):
        step_count = math.ceil(size / BATCH_SIZE)
        progress = (round_number - 1 + (np.arange(step_count) + 0.5) / step_count) / round_count
        learning_rates = np.interp(progress, [0, 0.25, 1], [0, scenario.learning_rate, 0])
        updates.append(trainers.train_member(index, parent, learning_rates))
    updates[-1] = parent + np.float32(outlier_factor) * (updates[-1] - parent)
    return updates


def compute_fedavg_losses(scenario, seed, round_count):
    """Return the loss of each model, from model 0 on. No member is an outlier, and nothing is clipped."""
    trainers = Trainers(scenario, seed)
    model = trainers.get_weights()
    losses = [trainers.compute_held_out_loss(model)]
    for round_number in range(1, round_count + 1):
        updates = train_round(trainers, scenario, model, round_number, round_count, 1)
        model = np.average(np.array(updates, np.float64), 0, scenario.sizes).astype(np.float32)
        losses.append(trainers.compute_held_out_loss(model))
    return losses


def run_masked_rounds(scenario, seed, round_count, directory, outlier_factor=1):
    """Yield the manifest and the loss of each round's model."""
    trainers = Trainers(scenario, seed)
    trainers.save_adapter(directory / "initial")
    members = [{"name": f"member-{index:02}", "weight": size} for index, size in enumerate(scenario.sizes)]
    settings = {"model": directory / "initial", "aggregation": {"privacy": "masked"}}
    # With fewer inputs, the largest member's update could be nearly the whole sum.
    settings |= {"rounds": {"min_updates": len(members)}}
    with run_cluster(directory / "cluster", members, **settings) as cluster, ThreadPoolExecutor() as executor:
        clients = [cluster.get_client(name) for name in cluster.members]
        model = clients[0].get_model(timeout=TIMEOUT)
        for number in range(1, round_count + 1):
            parent = trainers.convert_to_weights(model.tensors)
            updates = train_round(trainers, scenario, parent, number, round_count, outlier_factor)
            submissions = [
                executor.submit(client.submit_update, trainers.convert_to_tensors(update), parent=model)
                for client, update in zip(clients, updates, strict=True)
            ]
            assert {item.result().round_number for item in submissions} == {number}
            model = clients[0].wait_for_model(number, TIMEOUT)
            yield model.manifest, trainers.compute_held_out_loss(trainers.convert_to_weights(model.tensors))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=12)
    parser.add_argument("--outlier", action="store_true")
    options = parser.parse_args()
    arguments = Scenario(EQUAL_SIZES if options.outlier else UNEQUAL_SIZES), options.seed, options.rounds
    fedavg_losses = compute_fedavg_losses(*arguments)
    with tempfile.TemporaryDirectory() as directory:
        factor = OUTLIER_FACTOR if options.outlier else 1
        for manifest, loss in run_masked_rounds(*arguments, Path(directory), factor):
            row = {"round": manifest.round_number, "loss": loss}
            row |= {"fedavg_loss": fedavg_losses[manifest.round_number], "norms": manifest.norms}
            row |= {"clip_factors": {item.member: item.clip_factor for item in manifest.inputs}}
            row |= {"excluded": {item.member: item.reason for item in manifest.excluded}}
            print(json.dumps(row), flush=True)


if __name__ == "__main__":
    main()
