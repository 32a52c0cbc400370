"""Held-out loss by round of a real fine-tune through a local cluster, with and without the plan's momentum.

python -m benchmarks.momentum --seed 1 --momentum 0.7 TEXT_FILE...

Each text file is one domain. Its members have unequal data and steps, and weights in proportion. The result
depends only on the options, not on timing. It needs the `transformers` extra. Prints one JSON line per model.
"""

import argparse
import json
import tempfile
import threading
from contextlib import closing
from functools import partial
from multiprocessing.pool import ThreadPool
from pathlib import Path
from statistics import fmean

import torch
from peft import LoraConfig, get_peft_model, get_peft_model_state_dict
from transformers import AutoModelForCausalLM, AutoTokenizer

from fedvault.adapters.peft_models import load_adapter_tensors
from fedvault.integrations.participant import Participant
from tests.cluster.harness import run_cluster

BASE_MODEL = "EleutherAI/pythia-14m"
STEP_COUNTS = (2, 3, 4, 6, 15)
BATCH_SIZE, BLOCK_TOKENS, HELD_OUT_BLOCK_COUNT = 4, 64, 64
MAX_CHARACTERS = 1_400_000
# The whole output layer would take most of the time. The loss ignores the other, rarer tokens.
PREDICTED_TOKEN_COUNT = 4096
SERVER_MEMBER_COUNT = 4


def read_blocks(path, tokenizer):
    text = " ".join(path.read_text(errors="ignore").split())[:MAX_CHARACTERS]
    tokens = torch.tensor(tokenizer(text).input_ids).unfold(0, BLOCK_TOKENS, BLOCK_TOKENS)
    return tokens[torch.randperm(len(tokens))]


class Trainers:
    """The data and optimizers of all members. They take turns on one copy of the model."""

    def __init__(self, paths, seed, learning_rate):
        torch.manual_seed(seed)
        base_model = AutoModelForCausalLM.from_pretrained(BASE_MODEL, dtype=torch.float32)
        head = base_model.get_output_embeddings()
        head.weight = torch.nn.Parameter(head.weight[:PREDICTED_TOKEN_COUNT].clone())
        config = LoraConfig(task_type="CAUSAL_LM", r=8, lora_alpha=16, target_modules="all-linear")
        self.model, self._lock = get_peft_model(base_model, config), threading.Lock()
        self.step_counts, self._blocks, self._held_out_blocks = STEP_COUNTS * len(paths), [], []
        tokenizer = AutoTokenizer.from_pretrained(BASE_MODEL)
        for path in paths:
            blocks = read_blocks(path, tokenizer)
            self._held_out_blocks.append(blocks[:HELD_OUT_BLOCK_COUNT])
            sizes = [(len(blocks) - HELD_OUT_BLOCK_COUNT) // sum(STEP_COUNTS) * n for n in STEP_COUNTS]
            self._blocks += blocks[-sum(sizes) :].split(sizes)
        parameters = [parameter for parameter in self.model.parameters() if parameter.requires_grad]
        self._optimizers = [torch.optim.AdamW(parameters, learning_rate, fused=True) for _ in self._blocks]

    def train_member(self, index, round_number, tensors):
        step_count, blocks, optimizer = self.step_counts[index], self._blocks[index], self._optimizers[index]
        with self._lock:
            load_adapter_tensors(self.model, tensors)
            for step in range((round_number - 1) * step_count, round_number * step_count):
                batch = blocks[(step * BATCH_SIZE + torch.arange(BATCH_SIZE)) % len(blocks)]
                optimizer.zero_grad()
                self._compute_loss(batch).backward()
                optimizer.step()
            trained = get_peft_model_state_dict(self.model, save_embedding_layers=False)
            return {name: tensor.numpy().copy() for name, tensor in trained.items()}

    def compute_held_out_loss(self, tensors):
        with self._lock, torch.no_grad():
            load_adapter_tensors(self.model, tensors)
            return fmean(self._compute_loss(blocks).item() for blocks in self._held_out_blocks)

    def _compute_loss(self, blocks):
        logits, labels = self.model(input_ids=blocks, use_cache=False).logits[:, :-1], blocks[:, 1:]
        labels = labels.masked_fill(labels >= PREDICTED_TOKEN_COUNT, -100)
        return torch.nn.functional.cross_entropy(logits.flatten(0, 1), labels.flatten())


def run_member(cluster, trainers, index):
    """Train until the task finishes. The first member also evaluates each model."""
    with closing(Participant(cluster.get_home(cluster.members[index]))) as participant:
        model = participant.join()
        while True:
            if index == 0:
                inputs = model.manifest.inputs
                row = {"round": model.round_number, "loss": trainers.compute_held_out_loss(model.tensors)}
                row |= {"inputs": len(inputs), "clipped": sum(item.clip_factor < 1 for item in inputs)}
                print(json.dumps(row), flush=True)
            if model.is_final:
                return
            update = trainers.train_member(index, model.next_round, participant.start_tensors)
            model = participant.complete_round(model.next_round, update)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("text_files", type=Path, nargs="+")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=24)
    parser.add_argument("--learning-rate", type=float, default=3e-3)
    parser.add_argument("--momentum", type=float, default=0.0)
    options = parser.parse_args()
    trainers = Trainers(options.text_files, options.seed, options.learning_rate)
    members = [
        {"name": f"member-{index:02}", "weight": step_count}
        | ({} if index < SERVER_MEMBER_COUNT else {"roles": ["trainer"]})
        for index, step_count in enumerate(trainers.step_counts)
    ]
    settings = {
        "rounds": {"min_updates": len(members)},
        "plan": {"last_round": options.rounds, "momentum": options.momentum},
    }
    with tempfile.TemporaryDirectory() as directory:
        model = Path(directory, "initial")
        trainers.model.save_pretrained(model, save_embedding_layers=False)
        with (
            run_cluster(Path(directory, "cluster"), members, model=model, **settings) as cluster,
            ThreadPool(len(members)) as pool,
        ):
            list(pool.imap_unordered(partial(run_member, cluster, trainers), range(len(members))))


if __name__ == "__main__":
    main()
