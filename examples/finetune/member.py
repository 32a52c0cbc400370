"""One member's training loop: get the global model, train on private notes, submit, wait."""

import argparse
import tempfile
from pathlib import Path
from typing import Any

import torch
from notes import generate_training_notes
from peft import PeftModel, get_peft_model_state_dict
from transformers import AutoModelForCausalLM, AutoTokenizer
from transformers.utils.logging import disable_progress_bar

from fedvault import Client

BASE_MODEL = "distilbert/distilgpt2"
BATCH_SIZE = 4
LEARNING_RATE = 3e-3
TIMEOUT_SECONDS = 1800


def load_base_model() -> Any:
    disable_progress_bar()
    return AutoModelForCausalLM.from_pretrained(BASE_MODEL)


def load_tokenizer() -> Any:
    return AutoTokenizer.from_pretrained(BASE_MODEL, pad_token="<|endoftext|>")


def compute_loss(model: Any, tokenizer: Any, notes: list[str]) -> torch.Tensor:
    batch = tokenizer(notes, padding=True, return_tensors="pt")
    return model(**batch, labels=batch.input_ids.masked_fill(batch.attention_mask == 0, -100)).loss


def train(model: Any, tokenizer: Any, notes: list[str]) -> None:
    model.train()
    optimizer = torch.optim.AdamW([p for p in model.parameters() if p.requires_grad], lr=LEARNING_RATE)
    for start in range(0, len(notes), BATCH_SIZE):
        optimizer.zero_grad()
        compute_loss(model, tokenizer, notes[start : start + BATCH_SIZE]).backward()
        optimizer.step()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--home", type=Path, required=True)
    parser.add_argument("--index", type=int, required=True)
    parser.add_argument("--rounds", type=int, required=True)
    parser.add_argument("--steps", type=int, required=True)
    parser.add_argument("--update-scale", type=float, default=1.0)
    options = parser.parse_args()
    torch.manual_seed(options.index)
    base_model, tokenizer = load_base_model(), load_tokenizer()

    with Client(options.home) as client, tempfile.TemporaryDirectory() as directory:
        global_model = client.wait_for_parent(timeout=TIMEOUT_SECONDS)
        while (round_number := global_model.next_round) <= options.rounds:
            global_model.save(directory)
            model = PeftModel.from_pretrained(base_model, directory, is_trainable=True)
            notes = generate_training_notes(options.index, round_number, options.steps * BATCH_SIZE)
            train(model, tokenizer, notes)
            tensors = get_peft_model_state_dict(model, save_embedding_layers=False)
            if options.update_scale != 1:
                for name, trained in tensors.items():
                    parent = torch.tensor(global_model.tensors[name])
                    tensors[name] = parent + options.update_scale * (trained - parent)
            client.submit_update(tensors, parent=global_model, timeout=TIMEOUT_SECONDS)
            base_model = model.unload()
            global_model = client.wait_for_parent(timeout=TIMEOUT_SECONDS)


if __name__ == "__main__":
    main()
