"""Held-out loss of real training through a masked local cluster, beside FedAvg on the same batches.

python -m benchmarks.masked_learning SCENARIO --seed 1 [--rounds 12] [--delta-bits 8]

The weights are the members' example counts. A round is an epoch. The learning rate rises during the first
quarter of the rounds, and then falls to 0. `plaintext_loss` is that of a plaintext task's default rule, so it
shows what clipping costs without masks. It needs the `transformers` extra, Debian's `fortunes` and 3 cores.
Prints one JSON line per round.
"""

import argparse
import json
import math
import multiprocessing
import tempfile
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.topic_classification import Scenario
from benchmarks.unequal_members import BATCH_SIZE, Trainers, aggregate_updates
from tests.cluster.harness import TIMEOUT, run_cluster

SCENARIOS = {
    # The weights of these two are 100:1. The largest member has a third of the examples, or two thirds.
    "forty": Scenario(tuple(max(4, round(400 / rank**1.25)) for rank in range(1, 41)), learning_rate=2e-3),
    "dominant": Scenario((1600, 400, 160, 80, 40, 24, 16, 16)),
    # The last member multiplies its change by OUTLIER_FACTOR in every round, except under FedAvg.
    "outlier": Scenario((160,) * 8),
}
OUTLIER_FACTOR = 5
# The other members only train.
SERVER_MEMBER_COUNT = 4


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


def compute_reference_losses(scenario, seed, round_count, rule=None, outlier_factor=1, last_round=None):
    """Return the loss of each model from model 0 on, under a plaintext `rule`, or else under FedAvg."""
    trainers = Trainers(scenario, seed)
    model = trainers.get_weights()
    losses = [trainers.compute_held_out_loss(model)]
    for round_number in range(1, (last_round or round_count) + 1):
        updates = train_round(trainers, scenario, model, round_number, round_count, outlier_factor)
        if rule:
            model = aggregate_updates(rule, model, updates, scenario.sizes, scenario.sizes)[0]
        else:
            model = np.average(np.array(updates, np.float64), 0, scenario.sizes).astype(np.float32)
        losses.append(trainers.compute_held_out_loss(model))
    return losses


def run_masked_rounds(scenario, seed, round_count, directory, outlier_factor=1, delta_bits=16):
    """Yield the manifest and the loss of each round's model."""
    trainers = Trainers(scenario, seed)
    trainers.save_adapter(directory / "initial")
    members = [{"name": f"member-{index:02}", "weight": size} for index, size in enumerate(scenario.sizes)]
    for member in members[SERVER_MEMBER_COUNT:]:
        member["roles"] = ["trainer"]
    # A dominant member's update makes up most of each model.
    aggregation = {"privacy": "masked", "accept_exposed_updates": True, "delta_bits": delta_bits}
    settings = {"model": directory / "initial", "aggregation": aggregation}
    if len(set(scenario.sizes)) > 1:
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
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=12)
    parser.add_argument("--delta-bits", type=int, choices=(8, 16), default=16)
    options = parser.parse_args()
    arguments = SCENARIOS[options.scenario], options.seed, options.rounds
    factor = OUTLIER_FACTOR if options.scenario == "outlier" else 1
    pool = ProcessPoolExecutor(2, multiprocessing.get_context("spawn"))
    with pool, tempfile.TemporaryDirectory() as directory:
        fedavg = pool.submit(compute_reference_losses, *arguments)
        plaintext = pool.submit(compute_reference_losses, *arguments, "scaled_clipped_mean", factor)
        for manifest, loss in list(
            run_masked_rounds(*arguments, Path(directory), factor, options.delta_bits)
        ):
            number = manifest.round_number
            row = {"round": number, "loss": loss, "fedavg_loss": fedavg.result()[number]}
            row |= {"plaintext_loss": plaintext.result()[number], "norms": manifest.norms}
            row |= {"clip_factors": {item.member: item.clip_factor for item in manifest.inputs}}
            row |= {"excluded": {item.member: item.reason for item in manifest.excluded}}
            print(json.dumps(row))


if __name__ == "__main__":
    main()
