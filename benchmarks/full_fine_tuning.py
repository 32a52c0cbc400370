"""Held-out loss of a full fine-tune through Trainer and a masked local cluster, beside FedAvg.

python -m benchmarks.full_fine_tuning [--rounds 12] [--steps 2]

Three members each train distilgpt2 on the texts of one topic of Debian's `fortunes`. Model 0 is the published
checkpoint itself. FedAvg is a plain torch loop over the same batches. It needs the `transformers` extra,
16 GB of memory, and about 30 GB of disk for 12 rounds. Prints one JSON line.
"""

import argparse
import json
import multiprocessing
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import torch
from transformers import AutoModelForCausalLM, AutoTokenizer, Trainer, TrainingArguments

from benchmarks.topic_classification import TEXT_DIRECTORY
from fedvault.adapters.base_model import find_checkpoint
from fedvault.integrations.transformers import FedvaultCallback
from tests.cluster.harness import TIMEOUT, run_cluster

MODEL_NAME = "distilbert/distilgpt2"
WEIGHTS = {"computers": 3, "people": 2, "science": 2}
BATCH_SIZE, TOKEN_COUNT, HELD_OUT_BATCH_COUNT, LEARNING_RATE = 4, 48, 4, 1e-4


class Rows(torch.utils.data.IterableDataset):
    """A Trainer does not shuffle a stream."""

    def __init__(self, batches):
        self.batches = batches

    def __iter__(self):
        return ({"input_ids": row, "labels": row} for row in self.batches.flatten(0, 1))


def read_batches(batch_count):
    """Return each member's training batches, and the held-out ones of all topics."""
    tokenizer, shape = AutoTokenizer.from_pretrained(MODEL_NAME), (-1, BATCH_SIZE, TOKEN_COUNT)
    batches = []
    for topic in WEIGHTS:
        tokens = tokenizer((TEXT_DIRECTORY / topic).read_text(), verbose=False).input_ids
        rows = torch.tensor(tokens[: len(tokens) // TOKEN_COUNT * TOKEN_COUNT]).view(-1, TOKEN_COUNT)
        order = torch.randperm(len(rows), generator=torch.Generator().manual_seed(0))
        batches.append(rows[order[: (batch_count + HELD_OUT_BATCH_COUNT) * BATCH_SIZE]].view(shape))
    return [item[:batch_count] for item in batches], torch.cat([item[batch_count:] for item in batches])


def load_model(directory):
    torch.set_num_threads(1)
    return AutoModelForCausalLM.from_pretrained(directory, attn_pdrop=0.0, embd_pdrop=0.0, resid_pdrop=0.0)


def compute_loss(model, batches):
    with torch.no_grad():
        return sum(model.eval()(input_ids=rows, labels=rows).loss.item() for rows in batches) / len(batches)


def run_fedavg(directory, member_batches, step_count):
    """Return the last model. Each member keeps its optimizer's state, as a Trainer does."""
    model = load_model(directory).train()
    parameters = list(model.parameters())
    optimizers = [torch.optim.AdamW(parameters, LEARNING_RATE, weight_decay=0, fused=True) for _ in WEIGHTS]
    parent = [item.detach().clone() for item in parameters]
    for start in range(0, len(member_batches[0]), step_count):
        mean = [torch.zeros_like(item, dtype=torch.float64) for item in parent]
        for weight, optimizer, batches in zip(WEIGHTS.values(), optimizers, member_batches, strict=True):
            for parameter, values in zip(parameters, parent, strict=True):
                parameter.detach().copy_(values)
            for rows in batches[start : start + step_count]:
                optimizer.zero_grad()
                model(input_ids=rows, labels=rows).loss.backward()
                torch.nn.utils.clip_grad_norm_(parameters, 1.0)
                optimizer.step()
            for total, parameter in zip(mean, parameters, strict=True):
                total.add_(parameter.detach().double(), alpha=weight / sum(WEIGHTS.values()))
        parent = [item.float() for item in mean]
    for parameter, values in zip(parameters, parent, strict=True):
        parameter.detach().copy_(values)
    return model


def train_member(home, directory, batches, step_count):
    with tempfile.TemporaryDirectory() as output_directory:
        arguments = TrainingArguments(
            output_directory,
            per_device_train_batch_size=BATCH_SIZE,
            max_steps=len(batches),
            learning_rate=LEARNING_RATE,
            lr_scheduler_type="constant",
            save_strategy="no",
            use_cpu=True,
            disable_tqdm=True,
        )
        callback = FedvaultCallback(home, steps_per_round=step_count, timeout=10 * TIMEOUT)
        Trainer(load_model(directory), arguments, train_dataset=Rows(batches), callbacks=[callback]).train()


def run_masked_rounds(model_directory, member_batches, step_count, directory):
    """Return the last model as Transformers loads it, and the manifests."""
    members = [{"name": name, "weight": weight} for name, weight in WEIGHTS.items()]
    members.append({"name": "host", "roles": ["validator", "storage"]})
    settings = {"aggregation": {"privacy": "masked", "accept_exposed_updates": True}, "storage_nodes": 4}
    pool = ProcessPoolExecutor(len(WEIGHTS), multiprocessing.get_context("spawn"))
    with run_cluster(directory / "cluster", members, model=model_directory, **settings) as cluster, pool:
        runs = [
            pool.submit(train_member, cluster.get_home(name), model_directory, batches, step_count)
            for name, batches in zip(WEIGHTS, member_batches, strict=True)
        ]
        for run in runs:
            run.result()
        client = cluster.get_client()
        (model := client.get_model()).save(directory / "global")
        manifests = [client.get_round(number + 1).model for number in range(model.round_number)]
    return load_model(directory / "global"), manifests


def compare_with_fedavg(model_directory, member_batches, held_out_batches, step_count, directory):
    model, manifests = run_masked_rounds(model_directory, member_batches, step_count, directory)
    return {
        "loss": compute_loss(model, held_out_batches),
        "fedavg_loss": compute_loss(
            run_fedavg(model_directory, member_batches, step_count), held_out_batches
        ),
        "initial_loss": compute_loss(load_model(model_directory), held_out_batches),
        "clip_factors": [[item.clip_factor for item in manifest.inputs] for manifest in manifests],
        "norms": [manifest.norms for manifest in manifests],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=12)
    parser.add_argument("--steps", type=int, default=2)
    options = parser.parse_args()
    load_model(MODEL_NAME)
    with tempfile.TemporaryDirectory() as directory:
        batches = read_batches(options.rounds * options.steps)
        print(
            json.dumps(
                compare_with_fedavg(find_checkpoint(MODEL_NAME), *batches, options.steps, Path(directory))
            )
        )


if __name__ == "__main__":
    main()
