"""One member's complete training script. The plan on the ledger sets its length and learning rate."""

import argparse
import tempfile
from pathlib import Path

from peft import AutoPeftModelForCausalLM
from transformers import AutoTokenizer, DataCollatorForLanguageModeling, Trainer, TrainingArguments

from fedvault import Client
from fedvault.integrations.transformers import FedvaultCallback

MAX_TOKENS = 64
HELD_OUT_COUNT = 16

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--home", type=Path, required=True, help="the member's home")
parser.add_argument("--data", type=Path, required=True, help="a text file with one example on each line")
options = parser.parse_args()

lines = [line for line in options.data.read_text("utf-8").splitlines() if line.strip()]
if len(lines) <= HELD_OUT_COUNT:
    parser.error(f"{options.data} has {len(lines)} examples, expected more than {HELD_OUT_COUNT}")

with tempfile.TemporaryDirectory() as directory:
    with Client(options.home) as client:
        client.wait_for_parent().save(directory)
    model = AutoPeftModelForCausalLM.from_pretrained(directory, is_trainable=True)

    tokenizer = AutoTokenizer.from_pretrained(model.name_or_path)
    tokenizer.pad_token = tokenizer.pad_token or tokenizer.eos_token
    examples = [tokenizer(line, truncation=True, max_length=MAX_TOKENS) for line in lines]

    trainer = Trainer(
        model,
        TrainingArguments(directory, per_device_train_batch_size=4, save_strategy="no"),
        data_collator=DataCollatorForLanguageModeling(tokenizer, mlm=False),
        train_dataset=examples[HELD_OUT_COUNT:],
        eval_dataset=examples[:HELD_OUT_COUNT],
        # Every member sees the reported metrics.
        callbacks=[FedvaultCallback(options.home, reported_metrics=["loss"])],
    )
    trainer.train()
