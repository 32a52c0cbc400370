"""Held-out loss by round of members of unequal sizes, under an aggregation rule.

python -m benchmarks.unequal_members three --seed 1 [--rule RULE] [--steps N] [--equal-weights]

`--rule mean` is plain FedAvg. The members train like a default Trainer, in turn in one process, and the
aggregators' own functions compute each model. It needs the `transformers` extra and Debian's `fortunes`.
Prints one JSON line per model.
"""

import argparse
import itertools
import json
import math

import numpy as np
import torch
from peft import get_peft_model_state_dict
from torch.nn.utils import clip_grad_norm_, parameters_to_vector, vector_to_parameters

from benchmarks import topic_classification
from benchmarks.topic_classification import SCENARIOS, TRAINED_LAYER_COUNT
from fedvault.adapters.peft_models import load_adapter_tensors
from fedvault.aggregation import kernels, rules

BATCH_SIZE = 8


class _CachedEmbeddings(torch.nn.Module):
    def forward(self, inputs_embeds, **arguments):
        return inputs_embeds


class Trainers:
    """The data and optimizers of all members. The output of the frozen layers is computed only once."""

    def __init__(self, scenario, seed):
        self._model = topic_classification.create_model(scenario, seed)
        tokens, self._labels = topic_classification.read_examples(scenario)
        self._held_out, parts = topic_classification.split_examples(scenario, self._labels, seed)
        bert = self._model.get_base_model().bert
        layers = bert.encoder.layer
        bert.encoder.layer = layers[:-TRAINED_LAYER_COUNT]
        self._states = torch.empty(*tokens.shape, bert.config.hidden_size)
        for batch in torch.cat([self._held_out, *parts]).split(64):
            self._states[batch] = bert(tokens[batch]).last_hidden_state
        bert.embeddings, bert.encoder.layer = _CachedEmbeddings(), layers[-TRAINED_LAYER_COUNT:]
        self._parameters = [parameter for parameter in self._model.parameters() if parameter.requires_grad]
        self._optimizers = [torch.optim.AdamW(self._parameters, weight_decay=0, fused=True) for _ in parts]
        self._batches = [_iterate_batches(part, seed) for part in parts]
        self.example_count = 0

    def get_weights(self):
        return parameters_to_vector(self._parameters).detach().numpy()

    def save_adapter(self, directory):
        self._model.save_pretrained(directory, save_embedding_layers=False)

    def convert_to_tensors(self, weights):
        vector_to_parameters(torch.tensor(weights), self._parameters)
        return get_peft_model_state_dict(self._model, save_embedding_layers=False)

    def convert_to_weights(self, tensors):
        load_adapter_tensors(self._model, tensors)
        return self.get_weights()

    def train_member(self, index, parent, learning_rates):
        vector_to_parameters(torch.tensor(parent), self._parameters)
        optimizer = self._optimizers[index]
        for learning_rate, batch in zip(learning_rates, self._batches[index], strict=False):
            optimizer.param_groups[0]["lr"] = float(learning_rate)
            optimizer.zero_grad()
            self._compute_loss(batch).backward()
            clip_grad_norm_(self._parameters, 1.0)
            optimizer.step()
            self.example_count += len(batch)
        return self.get_weights()

    @torch.no_grad()
    def compute_held_out_loss(self, weights):
        vector_to_parameters(torch.tensor(weights), self._parameters)
        return self._compute_loss(self._held_out).item()

    def _compute_loss(self, batch):
        return self._model(inputs_embeds=self._states[batch], labels=self._labels[batch]).loss


def _iterate_batches(indexes, seed):
    generator = torch.Generator().manual_seed(seed)
    while True:
        yield from indexes[torch.randperm(len(indexes), generator=generator)].split(BATCH_SIZE)


def aggregate_updates(rule, parent, updates, weights, sizes):
    """Return the model, the norms and the clip factors."""
    norms = [kernels.merge_measurements([kernels.measure_update(parent, update)])[0] for update in updates]
    factors = rules.compute_clip_factors(rule, norms, sizes)
    multipliers = [rules.compute_multiplier(weight, sum(weights)) for weight in weights]
    sums, model = np.zeros(len(parent), np.int64), np.empty_like(parent)
    kernels.accumulate_updates(
        sums, parent, list(zip(updates, np.multiply(multipliers, factors), strict=True))
    )
    kernels.finalize_mean(sums, parent, rules.compute_divisor(multipliers), model)
    return model, norms, factors


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=20)
    parser.add_argument("--stop", type=int, help="stop after this round of the schedule")
    parser.add_argument("--rule", default="scaled_clipped_mean")
    parser.add_argument("--steps", type=int, help="plan.steps; by default a round is an epoch")
    parser.add_argument("--equal-weights", action="store_true", help="instead of the example counts")
    parser.add_argument(
        "--scaled-member", type=int, help="the index of a member that scales its delta by 100"
    )
    options = parser.parse_args()
    scenario = SCENARIOS[options.scenario]
    weights = [1 if options.equal_weights else size for size in scenario.sizes]
    trainers = Trainers(scenario, options.seed)
    model = trainers.get_weights()
    schedule = itertools.pairwise(np.linspace(scenario.learning_rate, 0, options.rounds + 1))
    for round_number, (first_rate, next_rate) in enumerate(itertools.islice(schedule, options.stop), 1):
        updates = []
        for index, size in enumerate(scenario.sizes):
            step_count = options.steps or math.ceil(size / BATCH_SIZE)
            update = trainers.train_member(
                index, model, np.linspace(first_rate, next_rate, step_count, False)
            )
            updates.append(model + 100 * (update - model) if index == options.scaled_member else update)
        model, norms, factors = aggregate_updates(
            options.rule, model, updates, weights, None if options.steps else weights
        )
        row = {"round": round_number, "loss": trainers.compute_held_out_loss(model)}
        row |= {"example_count": trainers.example_count, "norms": norms, "clip_factors": factors}
        print(json.dumps(row), flush=True)


if __name__ == "__main__":
    main()
