"""Models, data and peers that the integration tests share."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import numpy as np
import torch
from peft import LoraConfig, PeftModel, get_peft_model
from transformers import AutoModelForCausalLM, AutoTokenizer, TrainerCallback

from examples.finetune.notes import generate_held_out_notes, generate_training_notes
from tests.cluster.harness import ADAPTERS, TIMEOUT, wait_until

PRETRAINED_MODEL = "distilbert/distilgpt2"

# Tests run in parallel, and a thread per core in each would only contend.
torch.set_num_threads(2)


class CrashError(Exception):
    pass


def raise_crash_error():
    raise CrashError


class CrashCallback(TrainerCallback):
    def on_save(self, *arguments, **options):
        raise CrashError


def create_pretrained_model():
    config = LoraConfig(
        task_type="CAUSAL_LM", r=4, lora_alpha=16, target_modules=["c_attn"], fan_in_fan_out=True
    )
    return get_peft_model(AutoModelForCausalLM.from_pretrained(PRETRAINED_MODEL), config)


def load_tiny_model(adapter="llama_f32/reference", dtype=torch.float32, base_options=None, **options):
    base_model = AutoModelForCausalLM.from_pretrained(
        (ADAPTERS / adapter).parent / "base_model", dtype=dtype, **(base_options or {})
    )
    model = PeftModel.from_pretrained(base_model, ADAPTERS / adapter, is_trainable=True, **options)
    # PEFT would look up the corpus's placeholder name on the hub at every save.
    model.active_peft_config.base_model_name_or_path = base_model.name_or_path
    return model


def create_tiny_dataset():
    rows = torch.randint(0, 32, (8, 8), generator=torch.Generator().manual_seed(0))
    return [{"input_ids": row, "labels": row} for row in rows]


def tokenize_notes(notes):
    """Return the first 24 tokens of each note, which every note has."""
    tokenizer = AutoTokenizer.from_pretrained(PRETRAINED_MODEL)
    return tokenizer(notes, truncation=True, max_length=24, return_tensors="pt").input_ids


def create_training_rows(member_index, count, round_number=1):
    return tokenize_notes(generate_training_notes(member_index, round_number, count))


def compute_held_out_loss(global_model, directory):
    global_model.save(directory)
    model = PeftModel.from_pretrained(AutoModelForCausalLM.from_pretrained(PRETRAINED_MODEL), directory)
    rows = tokenize_notes(generate_held_out_notes()[::8])
    with torch.no_grad():
        return model(input_ids=rows, labels=rows).loss.item()


@contextmanager
def run_peers(cluster, round_numbers, copy_update=False):
    """In the background, submit for every member but the first: noise, or a copy of the first's update."""

    def submit_updates():
        auditor = cluster.get_client()
        for round_number in round_numbers:
            parent = auditor.wait_for_model(round_number - 1, timeout=TIMEOUT)
            if copy_update:
                wait_until(lambda number=round_number: auditor.get_round(number).updates, interval=0.2)
            for member in cluster.members[1:]:
                if copy_update:
                    update = auditor.get_update(round_number, cluster.members[0]).tensors
                else:
                    update = cluster.create_update(member, round_number, parent)
                cluster.get_client(member).submit_update(update, round_number)

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(submit_updates)
        yield
        future.result()


def submit_peer_updates(cluster, parent, members):
    """Submit for `members` one update that is much farther from `parent` than a test's training moves."""
    generator = np.random.default_rng(parent.next_round)
    update = {
        name: values + 0.03 * generator.standard_normal(values.shape, np.float32)
        for name, values in parent.tensors.items()
    }
    for member in members:
        cluster.get_client(member).submit_update(update, parent.next_round, timeout=TIMEOUT)
    cluster.get_client().wait_for_model(parent.next_round, timeout=TIMEOUT)


@contextmanager
def run_responding_peers(cluster):
    """In the background, complete each round in which the first member submits."""
    stopped, auditor = threading.Event(), cluster.get_client()

    def complete_rounds():
        while not stopped.wait(0.1):
            if cluster.members[0] in [update.member for update in auditor.get_round().updates]:
                submit_peer_updates(cluster, auditor.get_model(), cluster.members[1:])

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(complete_rounds)
        try:
            yield
        finally:
            stopped.set()
            future.result()


def create_restoring_hook(model):
    """Return a function that moves the trainable parameters a tenth of the way to their present values."""
    copies = {item: item.detach().clone() for item in model.parameters() if item.requires_grad}

    def restore_weights(*arguments):
        for parameter, values in copies.items():
            parameter.data.lerp_(values, 0.1)

    return restore_weights
