"""The scenario `three` of `unequal_members` on a local cluster, with a Trainer and the callback per member.

python -m benchmarks.unequal_cluster --seed 1 [--rule mean]

Prints one JSON line per model.
"""

import argparse
import json
import multiprocessing
import tempfile
from functools import partial
from pathlib import Path

import torch
from transformers import PrinterCallback, Trainer, TrainingArguments

from benchmarks.topic_classification import SCENARIOS, create_model, read_examples, split_examples
from fedvault.adapters.peft_models import load_adapter_tensors
from fedvault.integrations.transformers import FedvaultCallback
from tests.cluster.harness import run_cluster

SCENARIO = SCENARIOS["three"]


def train_member(seed, home, tokens, labels):
    rows = [{"input_ids": row, "labels": label} for row, label in zip(tokens, labels, strict=True)]
    arguments = TrainingArguments(
        home / "output", seed=seed, save_strategy="no", disable_tqdm=True, use_cpu=True
    )
    trainer = Trainer(
        create_model(SCENARIO, seed), arguments, train_dataset=rows, callbacks=[FedvaultCallback(home)]
    )
    trainer.remove_callback(PrinterCallback)
    trainer.train()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=20)
    parser.add_argument("--rule", help="instead of the default rule")
    options = parser.parse_args()
    model, (tokens, labels) = create_model(SCENARIO, options.seed), read_examples(SCENARIO)
    held_out, parts = split_examples(SCENARIO, labels, options.seed)
    members = [{"name": f"member-{index:02}", "weight": len(part)} for index, part in enumerate(parts)]
    members.append({"name": "member-03", "roles": ["validator", "storage"]})
    settings = {
        "plan": {"last_round": options.rounds, "hyperparameters": {"learning_rate": SCENARIO.learning_rate}},
        "aggregation": {"privacy": "plaintext", "accept_exposed_updates": True}
        | ({"rule": options.rule} if options.rule else {}),
    }
    with tempfile.TemporaryDirectory() as directory:
        model.save_pretrained(initial := Path(directory, "initial"), save_embedding_layers=False)
        with run_cluster(Path(directory, "cluster"), members, model=initial, **settings) as cluster:
            arguments = [
                (cluster.get_home(member["name"]), tokens[part].tolist(), labels[part].tolist())
                for member, part in zip(members, parts, strict=False)
            ]
            with multiprocessing.get_context("spawn").Pool(len(parts)) as pool:
                pool.starmap(partial(train_member, options.seed), arguments)
                pool.close()
                pool.join()
            for round_number in range(1, options.rounds + 1):
                result = cluster.get_client().get_model(round_number)
                load_adapter_tensors(model, result.tensors)
                with torch.no_grad():
                    loss = model(input_ids=tokens[held_out], labels=labels[held_out]).loss.item()
                row = {"round": round_number, "loss": loss, "rule": result.manifest.rule}
                print(
                    json.dumps(row | {"clip_factors": [item.clip_factor for item in result.manifest.inputs]})
                )


if __name__ == "__main__":
    main()
