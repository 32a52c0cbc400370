"""Held-out loss of a ResNet with BatchNorm through Flower and a masked local cluster, beside FedAvg.

python -m benchmarks.batch_norm [--seeds 1 2 3] [--rounds 12] [--pixel-scale 255] [--pretrained]
    [--initial-bound 30]

Six unequal members train for an epoch a round on scikit-learn's digits, whose pixels range from 0 to
`--pixel-scale`. Model 0 is a state dict: a small, freshly initialized ResNet, or the first stage of
ResNet-50. FedAvg is Flower's own function on the same clients. It needs both extras and scikit-learn.
Prints one JSON line per seed.
"""

import argparse
import json
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import torch
from flwr.client import NumPyClient
from flwr.server.strategy.aggregate import aggregate
from safetensors.torch import load_file, save_file
from transformers import ResNetConfig, ResNetForImageClassification

from fedvault.integrations.flower import run_flower_client
from tests.cluster.harness import TIMEOUT, run_cluster

PRETRAINED_MODEL = "microsoft/resnet-50"
SIZES = (400, 300, 200, 200, 150, 100)
BATCH_SIZE, LEARNING_RATE, SERVER_MEMBER_COUNT = 25, 2e-3, 4


@dataclass(frozen=True)
class Experiment:
    """The examples after those of the members' `sizes` are held out."""

    images: torch.Tensor
    labels: torch.Tensor
    seed: int
    round_count: int = 12
    sizes: tuple[int, ...] = SIZES
    is_pretrained: bool = False

    def create_model(self):
        torch.set_num_threads(1)
        torch.manual_seed(self.seed)
        if self.is_pretrained:
            options = {
                "depths": [3],
                "hidden_sizes": [256],
                "num_labels": 10,
                "out_features": None,
                "out_indices": None,
            }
            return ResNetForImageClassification.from_pretrained(
                PRETRAINED_MODEL, ignore_mismatched_sizes=True, **options
            )
        config = ResNetConfig(
            embedding_size=32, depths=[1, 1], hidden_sizes=[32, 64], layer_type="basic", num_labels=10
        )
        return ResNetForImageClassification(config)

    def split_examples(self):
        order = torch.randperm(len(self.labels), generator=torch.Generator().manual_seed(self.seed))
        return order.split([*self.sizes, len(order) - sum(self.sizes)])

    def create_clients(self):
        return [ImageClient(self, examples) for examples in self.split_examples()[:-1]]

    def evaluate_state(self, state):
        (model := self.create_model().eval()).load_state_dict(state)
        examples = self.split_examples()[-1]
        with torch.no_grad():
            output = model(self.images[examples], labels=self.labels[examples])
        accuracy = (output.logits.argmax(1) == self.labels[examples]).float().mean()
        return {"loss": output.loss.item(), "accuracy": accuracy.item()}


class ImageClient(NumPyClient):
    def __init__(self, experiment, examples):
        self.experiment, self.examples, self.model = experiment, examples, experiment.create_model()

    def fit(self, parameters, config):
        experiment, model, number = self.experiment, self.model.train(), config["server-round"]
        model.load_state_dict(dict(zip(model.state_dict(), map(torch.tensor, parameters), strict=True)))
        optimizer = torch.optim.AdamW(
            model.parameters(), LEARNING_RATE * (1 - (number - 1) / experiment.round_count)
        )
        order = torch.randperm(len(self.examples), generator=torch.Generator().manual_seed(number))
        for batch in self.examples[order].split(BATCH_SIZE):
            optimizer.zero_grad()
            model(experiment.images[batch], labels=experiment.labels[batch]).loss.backward()
            optimizer.step()
        return [values.numpy().copy() for values in model.state_dict().values()], len(self.examples), {}


def run_fedavg(experiment):
    state, clients = experiment.create_model().state_dict(), experiment.create_clients()
    arrays = [values.numpy() for values in state.values()]
    for number in range(1, experiment.round_count + 1):
        arrays = aggregate([client.fit(arrays, {"server-round": number})[:2] for client in clients])
    return experiment.evaluate_state(dict(zip(state, map(torch.tensor, arrays), strict=True)))


def run_masked_rounds(experiment, directory, **aggregation):
    state = experiment.create_model().state_dict()
    save_file(state, path := directory / "model.safetensors")
    members = [{"name": f"member-{index:02}", "weight": size} for index, size in enumerate(experiment.sizes)]
    for member in members[SERVER_MEMBER_COUNT:]:
        member["roles"] = ["trainer"]
    settings = {
        "aggregation": {"privacy": "masked", "accept_exposed_updates": True, **aggregation},
        "rounds": {"min_updates": len(members)},
    }
    options = {"tensor_names": list(state), "last_round": experiment.round_count, "timeout": TIMEOUT}
    with run_cluster(directory / "cluster", members, model=path, **settings) as cluster:
        with ThreadPoolExecutor(len(members)) as executor:
            runs = [
                executor.submit(run_flower_client, client, cluster.get_home(name), **options)
                for name, client in zip(cluster.members, experiment.create_clients(), strict=True)
            ]
        last_models = [run.result() for run in runs]
        last_models[0].save(path)
        rounds = [cluster.get_client().get_round(number + 1) for number in range(experiment.round_count)]
    manifests = [item.model for item in rounds if item.model]
    return experiment.evaluate_state(load_file(path)) | {
        "least_clip_factors": [
            round(min(item.clip_factor for item in model.inputs), 4) for model in manifests
        ],
        "largest_norms": [max(model.norms.values()) for model in manifests],
        "excluded_count": sum(len(item.excluded) for item in rounds),
    }


def load_digit_images(pixel_scale):
    from sklearn.datasets import load_digits

    digits = load_digits()
    images = torch.tensor(digits.images, dtype=torch.float32)[:, None] * pixel_scale / 16
    images = torch.nn.functional.interpolate(images, size=16, mode="bilinear")
    return images.expand(-1, 3, -1, -1), torch.tensor(digits.target)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--rounds", type=int, default=12)
    parser.add_argument("--pixel-scale", type=float, default=255)
    parser.add_argument("--pretrained", action="store_true")
    parser.add_argument("--initial-bound", type=float)
    options = parser.parse_args()
    aggregation = {"initial_bound": options.initial_bound} if options.initial_bound else {}
    for seed in options.seeds:
        experiment = Experiment(
            *load_digit_images(options.pixel_scale), seed, options.rounds, is_pretrained=options.pretrained
        )
        with tempfile.TemporaryDirectory() as directory:
            result = run_masked_rounds(experiment, Path(directory), **aggregation)
        print(json.dumps({"seed": seed, "fedavg": run_fedavg(experiment), "masked": result}), flush=True)


if __name__ == "__main__":
    main()
