"""One member's script for one task: an ordinary Trainer with the callback. The plan sets its length."""

import argparse
import tempfile
import time
from pathlib import Path

import torch
from peft import AutoPeftModelForCausalLM
from transformers import AutoTokenizer, PrinterCallback, Trainer, TrainerCallback, TrainingArguments
from transformers.utils.logging import disable_progress_bar

from fedvault import Client
from fedvault.integrations.transformers import FedvaultCallback

BLOCK_TOKENS = 64


class DelayCallback(TrainerCallback):
    """A callback that simulates slower hardware."""

    def __init__(self, seconds: float) -> None:
        self._seconds = seconds

    def on_optimizer_step(self, *arguments: object, **options: object) -> None:
        time.sleep(self._seconds)


def read_blocks(path: Path, base_model: str) -> list[dict[str, torch.Tensor]]:
    tokenizer = AutoTokenizer.from_pretrained(base_model)
    text = "\n".join(" ".join(entry.split()) for entry in path.read_text("utf-8").split("\n%\n"))
    blocks = torch.tensor(tokenizer(text, verbose=False).input_ids).unfold(0, BLOCK_TOKENS, BLOCK_TOKENS)
    order = torch.randperm(len(blocks), generator=torch.Generator().manual_seed(0))
    return [{"input_ids": block, "labels": block} for block in blocks[order]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--home", type=Path, required=True)
    parser.add_argument("--task", required=True)
    parser.add_argument("--text", type=Path, required=True)
    parser.add_argument("--held-out-blocks", type=int, required=True)
    parser.add_argument("--step-delay", type=float, default=0.0)
    options = parser.parse_args()
    disable_progress_bar()

    with tempfile.TemporaryDirectory() as directory:
        with Client(options.home, task=options.task) as client:
            client.wait_for_parent().save(directory)
        model = AutoPeftModelForCausalLM.from_pretrained(directory, is_trainable=True, dtype=torch.float32)
        blocks = read_blocks(options.text, model.name_or_path)
        arguments = TrainingArguments(
            directory,
            per_device_train_batch_size=2,
            per_device_eval_batch_size=2,
            save_strategy="no",
            disable_tqdm=True,
            use_cpu=True,
        )
        callback = FedvaultCallback(options.home, task=options.task, reported_metrics=["loss"])
        trainer = Trainer(
            model,
            arguments,
            train_dataset=blocks[options.held_out_blocks :],
            eval_dataset=blocks[: options.held_out_blocks],
            callbacks=[callback, DelayCallback(options.step_delay)],
        )
        trainer.remove_callback(PrinterCallback)
        trainer.train()


if __name__ == "__main__":
    main()
