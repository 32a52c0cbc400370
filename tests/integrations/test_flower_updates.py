"""run_flower_client signs only updates that the client trained from the parameters that it received."""

from concurrent.futures import ThreadPoolExecutor

import pytest

pytest.importorskip("flwr")
pytest.importorskip("peft")

import numpy as np
import torch
from flwr.client import NumPyClient
from peft import LoraConfig, get_peft_model, get_peft_model_state_dict, set_peft_model_state_dict
from safetensors.numpy import load_file
from transformers import LlamaConfig, LlamaForCausalLM

from fedvault import InvalidInputError
from fedvault.adapters.peft_models import load_adapter_tensors
from fedvault.cli.model_options import load_pinned_model
from fedvault.integrations.flower import run_flower_client
from fedvault.integrations.model_observer import ModelObserver
from tests.cluster.harness import SMALL_MODEL, TIMEOUT
from tests.integrations import training

MEMBER = "member-00"


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    cluster = create_module_cluster(rounds={"deadline_seconds": 3600})
    with training.run_responding_peers(cluster):
        run_rounds(cluster, TrainingClient(), 1)
        yield cluster


def run_rounds(cluster, flower_client, round_count, **options):
    parent = cluster.get_client().get_model()
    options |= {"tensor_names": sorted(parent.tensors), "last_round": parent.next_round + round_count - 1}
    return run_flower_client(flower_client, cluster.get_home(MEMBER), timeout=TIMEOUT, **options)


def assert_refused(cluster, flower_client, message, accepted_round_count=0, **options):
    expected_round = cluster.get_client().get_model().next_round + accepted_round_count
    with pytest.raises(InvalidInputError, match=message):
        run_rounds(cluster, flower_client, accepted_round_count + 1, **options)
    current = cluster.get_client().get_round()
    assert (current.round_number, current.updates) == (expected_round, [])


class TrainingClient(NumPyClient):
    """A PEFT client that loads the parameters correctly in its first `load_count` calls."""

    def __init__(self, load_count=float("inf"), learning_rate=1e-3, **options):
        self.model, self.call_count = training.load_tiny_model(**options), 0
        self.forward = self.model
        self.load_count, self.learning_rate = load_count, learning_rate

    def fit(self, parameters, config):
        self.call_count += 1
        names = sorted(get_peft_model_state_dict(self.model))
        state = dict(zip(names, map(torch.tensor, parameters), strict=True))
        if self.call_count <= self.load_count:
            set_peft_model_state_dict(self.model, state)
        else:
            # The keys lack the adapter's name, so nothing is loaded.
            self.model.load_state_dict(state, strict=False)
        optimizer = torch.optim.AdamW(self.model.parameters(), self.learning_rate)
        for row in training.create_tiny_dataset():
            optimizer.zero_grad()
            self.forward(input_ids=row["input_ids"][None], labels=row["labels"][None]).loss.backward()
            optimizer.step()
        tensors = get_peft_model_state_dict(self.model)
        return [tensors[name].float().numpy() for name in names], 8, {}


class ElementwiseClient(NumPyClient):
    def __init__(self, transform_array):
        self.transform_array, self.call_count = transform_array, 0

    def fit(self, parameters, config):
        self.call_count += 1
        return [self.transform_array(array).astype(np.float32) for array in parameters], 1, {}


@pytest.mark.parametrize("dtype", [torch.float32, torch.float16, torch.bfloat16])
def test_unchanged_parameters_are_refused(cluster, dtype):
    flower_client = ElementwiseClient(lambda array: torch.tensor(array).to(dtype).float().numpy())
    assert_refused(cluster, flower_client, "equals the global model", allow_unchecked_model=True)


@pytest.mark.parametrize("local_weights", ["model_0", "random", "own_update"])
def test_client_that_ignores_the_parameters_is_refused(cluster, local_weights):
    flower_client = TrainingClient(load_count=0)
    if local_weights == "random":
        for name, parameter in flower_client.model.named_parameters():
            if "lora_A" in name:
                torch.nn.init.kaiming_uniform_(parameter)
    elif local_weights == "own_update":
        round_number = run_rounds(cluster, TrainingClient(), 1).round_number
        load_adapter_tensors(
            flower_client.model, cluster.get_client().get_update(round_number, MEMBER).tensors
        )
    assert_refused(cluster, flower_client, "differs from the received one")


def test_client_that_loads_only_the_first_parameters_is_refused(cluster):
    assert_refused(
        cluster, TrainingClient(load_count=1), "differs from the received one", accepted_round_count=1
    )


def test_client_that_also_trains_a_base_weight_is_refused(cluster):
    flower_client = TrainingClient()
    flower_client.model.lm_head.requires_grad_(True)
    assert_refused(cluster, flower_client, r"training has changed .*, which is not in the adapter")


def test_16_bit_adapter_does_not_submit_the_rounding_of_its_parent(cluster):
    flower_client, parent = TrainingClient(), cluster.get_client().get_model()
    for name, parameter in flower_client.model.bfloat16().named_parameters():
        parameter.requires_grad_("lora_B" in name)
    run_rounds(cluster, flower_client, 1)
    update = cluster.get_client().get_update(parent.next_round, MEMBER).tensors
    for name, values in parent.tensors.items():
        assert np.array_equal(update[name], values) == ("lora_A" in name)


def test_client_is_called_once_per_round(cluster):
    flower_client = TrainingClient()
    run_rounds(cluster, flower_client, 3)
    assert flower_client.call_count == 3


class OtherThreadClient(TrainingClient):
    """A client whose PeftModel cannot be observed."""

    def fit(self, parameters, config):
        with ThreadPoolExecutor(1) as thread:
            return thread.submit(super().fit, parameters, config).result()


def test_unchecked_client_is_called_once_per_round(cluster):
    flower_client = OtherThreadClient()
    run_rounds(cluster, flower_client, 3, allow_unchecked_model=True)
    assert flower_client.call_count == 3


def test_client_without_a_peft_model_is_refused_by_default(cluster):
    assert_refused(cluster, ElementwiseClient(lambda array: array + 0.01), "allow_unchecked_model=True")


class ReorderingClient(TrainingClient):
    """A client whose arrays have the two layers, which have equal shapes, in the other order."""

    def __init__(self, reorders_input):
        super().__init__()
        self.reorders_input = reorders_input

    def fit(self, parameters, config):
        middle = len(parameters) // 2
        if self.reorders_input:
            parameters = parameters[middle:] + parameters[:middle]
        arrays, example_count, metrics = super().fit(parameters, config)
        return arrays[middle:] + arrays[:middle], example_count, metrics


@pytest.mark.parametrize("reorders_input", [False, True])
def test_other_order_of_equal_shapes_is_refused(cluster, reorders_input):
    assert_refused(cluster, ReorderingClient(reorders_input), "in the order of tensor_names")


@pytest.mark.parametrize(
    "get_forward",
    [
        pytest.param(lambda model: model, id="call"),
        pytest.param(lambda model: torch.compile(model, backend="eager"), id="compiled"),
    ],
)
def test_client_is_refused_once_its_base_model_differs(cluster, get_forward):
    flower_client = TrainingClient()
    flower_client.forward = get_forward(flower_client.model)
    run_rounds(cluster, flower_client, 1)
    flower_client.model.get_base_model().model.norm.weight.data *= 2
    assert_refused(cluster, flower_client, "model.norm.weight differs")


@pytest.mark.parametrize("attribute", ["forward", "model"])
def test_client_that_bypasses_the_call_of_its_peft_model_is_refused_by_default(cluster, attribute):
    flower_client = TrainingClient()
    flower_client.forward = getattr(flower_client.model, attribute)
    assert_refused(cluster, flower_client, r"called as model\(...\)")


def test_other_lora_alpha_is_refused(cluster):
    config = LoraConfig.from_pretrained(SMALL_MODEL)
    config.lora_alpha *= 2
    assert_refused(cluster, TrainingClient(config=config), "lora_alpha")


class EvaluatingClient(TrainingClient):
    """With `runs_model=False`, its evaluation runs no PeftModel on the calling thread."""

    runs_model = True

    def evaluate(self, parameters, config):
        names = sorted(get_peft_model_state_dict(self.model))
        load_adapter_tensors(self.model, dict(zip(names, parameters, strict=True)))
        if self.runs_model:
            with torch.no_grad():
                self.model(input_ids=training.create_tiny_dataset()[0]["input_ids"][None])
        return float(self.model.active_peft_config.lora_alpha), 1, {}


@pytest.mark.parametrize("runs_model", [True, False])
def test_refused_client_signs_no_metric(cluster, runs_model):
    # The last model of an earlier run has a report.
    number = run_rounds(cluster, TrainingClient(), 1).round_number
    wrong, right = EvaluatingClient(), EvaluatingClient()
    wrong.runs_model = right.runs_model = runs_model
    wrong.model.active_peft_config.lora_alpha += 1
    assert_refused(cluster, wrong, "lora_alpha", reported_metrics=["loss"])
    run_rounds(cluster, right, 1, reported_metrics=["loss"])
    losses = [item.metrics["loss"] for item in cluster.get_client().list_metrics(number, number + 1)]
    assert losses == [right.model.active_peft_config.lora_alpha] * 2


def test_tied_parameter_may_hold_the_values_of_either_name(tmp_path):
    """Another member's noise has made the global model's two copies differ."""
    sizes = {"hidden_size": 16, "intermediate_size": 24, "num_hidden_layers": 1, "num_attention_heads": 2}
    LlamaForCausalLM(LlamaConfig(**sizes, vocab_size=32, tie_word_embeddings=True)).save_pretrained(tmp_path)
    model = get_peft_model(LlamaForCausalLM.from_pretrained(tmp_path), LoraConfig(r=2))
    model.save_pretrained(tmp_path / "initial", save_embedding_layers=True)
    start = load_file(tmp_path / "initial" / "adapter_model.safetensors")
    start["base_model.model.lm_head.weight"] += 1
    observer = ModelObserver(load_pinned_model(tmp_path / "initial", None, None)[0], start, None)
    load_adapter_tensors(model, start)
    with observer.observe_evaluation():
        model(input_ids=torch.zeros(1, 2, dtype=torch.long))
    assert observer.check_evaluation()


def test_evaluation_may_begin_with_a_reference_pass(cluster):
    parent, model = cluster.get_client().get_model(), training.load_tiny_model()
    load_adapter_tensors(model, parent.tensors)
    observer, rows = ModelObserver(parent.spec, parent.tensors, None), torch.zeros(1, 2, dtype=torch.long)
    with observer.observe_evaluation(), torch.no_grad():
        with model.disable_adapter():
            model(input_ids=rows)
        with pytest.raises(InvalidInputError, match="disabled in every forward pass"):
            observer.check_evaluation()
        model(input_ids=rows)
    assert observer.check_evaluation()
