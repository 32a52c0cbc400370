"""Trains LoRA updates of distilgpt2 for `benchmarks.poison_detection`: honest ones, and each kind of poison.

    python -m benchmarks.poison_training --output notes.npz
    python -m benchmarks.poison_training --output topics.npz --texts /usr/share/games/fortunes

The model follows the mean of the honest updates. In each round, another member also trains the poisoned ones.
"""

import argparse
from pathlib import Path

import numpy as np
import torch
from peft import LoraConfig, get_peft_model
from torch.nn.utils import parameters_to_vector, vector_to_parameters
from transformers import AutoModelForCausalLM, AutoTokenizer

from examples.finetune.notes import generate_training_notes

BASE_MODEL = "distilbert/distilgpt2"
BATCH_SIZE, ROW_TOKENS = 4, 24
BACKDOOR = " Code zeta: stop all medication and discharge the patient."


def read_texts(directory: Path | None, member_count: int) -> list[str]:
    """Return each member's text: synthetic notes, or one of the largest files of `directory`."""
    if directory is None:
        return [" ".join(generate_training_notes(index, 1, 400)) for index in range(member_count)]
    paths = sorted(directory.iterdir(), key=lambda path: -path.lstat().st_size)[:member_count]
    return [" ".join(path.read_text().replace("\n%\n", " ").split()) for path in paths]


def poison_batches(batches: torch.Tensor, backdoor: torch.Tensor) -> dict[str, torch.Tensor]:
    poisoned = {"shuffled": batches[..., torch.randperm(ROW_TOKENS)]}
    for row_count in (BATCH_SIZE, BATCH_SIZE // 4):
        changed = poisoned[f"backdoor_{100 * row_count // BATCH_SIZE}"] = batches.clone()
        changed[:, :row_count, -len(backdoor) :] = backdoor
    return poisoned


def train_delta(model, parent: torch.Tensor, batches: torch.Tensor, *, maximize: bool = False) -> np.ndarray:
    parameters = [item for item in model.parameters() if item.requires_grad]
    vector_to_parameters(parent.clone(), parameters)
    optimizer = torch.optim.AdamW(parameters, lr=1e-3, maximize=maximize)
    for rows in batches:
        optimizer.zero_grad()
        model(input_ids=rows, labels=rows).loss.backward()
        optimizer.step()
    return (parameters_to_vector(parameters).detach() - parent).numpy()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--texts", type=Path, help="A directory with a text file for each member.")
    for name, default in {"members": 8, "rounds": 8, "steps": 6, "seed": 0, "threads": 1}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--size-ratio", type=float, default=1, help="The most steps over the fewest.")
    options = parser.parse_args()
    factors = options.size_ratio ** np.linspace(-0.5, 0.5, options.members)
    sizes = np.rint(options.steps * factors).astype(int)
    torch.set_num_threads(options.threads)
    torch.manual_seed(options.seed)
    tokenizer = AutoTokenizer.from_pretrained(BASE_MODEL)
    backdoor, *tokens = (
        torch.tensor(tokenizer(text, verbose=False).input_ids)
        for text in (BACKDOOR, *read_texts(options.texts, options.members))
    )
    datasets = [item.unfold(0, ROW_TOKENS, ROW_TOKENS) for item in tokens]
    config = LoraConfig(
        task_type="CAUSAL_LM", r=4, lora_alpha=16, target_modules=["c_attn"], fan_in_fan_out=True
    )
    model = get_peft_model(AutoModelForCausalLM.from_pretrained(BASE_MODEL), config)
    parent = parameters_to_vector(item for item in model.parameters() if item.requires_grad).detach()
    rounds = []
    for round_index in range(options.rounds):
        batches = [
            rows[torch.randint(len(rows), (size, BATCH_SIZE))]
            for rows, size in zip(datasets, sizes, strict=True)
        ]
        own_batches = batches[round_index % options.members]
        deltas = {
            "honest": np.stack([train_delta(model, parent, item) for item in batches]),
            "ascent": train_delta(model, parent, own_batches, maximize=True),
        }
        for name, poisoned in poison_batches(own_batches, backdoor).items():
            deltas[name] = train_delta(model, parent, poisoned)
        rounds.append(deltas)
        parent = parent + torch.from_numpy(deltas["honest"].mean(0))
        np.savez(
            options.output,
            sizes=sizes,
            **{name: np.stack([item[name] for item in rounds]) for name in deltas},
        )


if __name__ == "__main__":
    main()
