import json

import pytest

pytest.importorskip("flwr")
pytest.importorskip("peft")

import numpy as np
import torch
from flwr.app import ArrayRecord, Message, MetricRecord, RecordDict
from flwr.client import NumPyClient
from flwr.client.mod import secaggplus_mod
from flwr.clientapp import ClientApp
from peft import get_peft_model_state_dict, set_peft_model_state_dict

from fedvault import InvalidInputError
from fedvault.integrations.flower import run_flower_client
from tests.cluster.harness import TIMEOUT
from tests.integrations import training

MEMBER = "member-00"


class LoraClient(NumPyClient):
    """A client as it is written for a Flower server."""

    def __init__(self, model, rows):
        self.model, self.rows = model, rows

    def get_parameters(self, config):
        return [tensor.numpy() for tensor in get_peft_model_state_dict(self.model).values()]

    def fit(self, parameters, config):
        keys = get_peft_model_state_dict(self.model)
        set_peft_model_state_dict(self.model, dict(zip(keys, map(torch.tensor, parameters), strict=True)))
        optimizer = torch.optim.AdamW(self.model.parameters(), lr=config["learning_rate"])
        for batch in self.rows.split(4):
            optimizer.zero_grad()
            self.model(input_ids=batch, labels=batch).loss.backward()
            optimizer.step()
        return self.get_parameters({}), len(self.rows), {}


def test_numpy_client_fine_tunes_distilgpt2(pretrained_cluster, tmp_path):
    cluster, model = pretrained_cluster, training.create_pretrained_model()
    with training.run_peers(cluster, [1, 2], copy_update=True):
        last_model = run_flower_client(
            LoraClient(model, training.create_training_rows(0, 12)),
            cluster.get_home(MEMBER),
            tensor_names=list(get_peft_model_state_dict(model)),
            last_round=2,
            fit_config=lambda round_number: {"learning_rate": 1e-2},
            timeout=TIMEOUT,
        )
    models = [cluster.get_client().get_model(0), cluster.get_client().get_model(1), last_model]
    losses = [training.compute_held_out_loss(global_model, tmp_path / "m") for global_model in models]
    assert losses[0] > losses[1] > losses[2]


def add_offsets(arrays, step):
    return [array + np.float32(step * index) for index, array in enumerate(arrays)]


class OffsetClient(NumPyClient):
    def __init__(self, step, array_count=None):
        self.step, self.array_count = step, array_count

    def fit(self, parameters, config):
        return add_offsets(parameters, self.step)[: self.array_count], 1, {}


def create_message_app(use_names, action="default"):
    app = ClientApp()

    @app.train(action)
    def train(message, context):
        assert message.content["config"]["server-round"] >= 1
        state = message.content["arrays"].to_torch_state_dict()
        arrays = add_offsets([tensor.numpy() for tensor in state.values()], context.run_config["step"])
        named = {name: torch.from_numpy(array) for name, array in zip(state, arrays, strict=True)}
        record = ArrayRecord(dict(reversed(named.items())) if use_names else arrays)
        metrics = MetricRecord({"num-examples": 1})
        return Message(RecordDict({"arrays": record, "metrics": metrics}), reply_to=message)

    return app


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster()


def run_one_round(cluster, flower_client, tensor_names, **options):
    round_number = cluster.get_client().get_model().next_round
    options |= {"last_round": round_number, "run_config": {"step": 0.01}, "allow_unchecked_model": True}
    return run_flower_client(
        flower_client, cluster.get_home(MEMBER), tensor_names=tensor_names, timeout=TIMEOUT, **options
    )


@pytest.mark.parametrize(
    "flower_client",
    [
        pytest.param(OffsetClient(0.01).to_client(), id="Client"),
        pytest.param(
            ClientApp(lambda context: OffsetClient(context.run_config["step"]).to_client()), id="client_fn"
        ),
        pytest.param(create_message_app(use_names=True), id="named_arrays"),
        pytest.param(create_message_app(use_names=False), id="positional_arrays"),
    ],
)
def test_each_client_kind_keeps_the_order_of_tensor_names(cluster, flower_client):
    parent = cluster.get_client().get_model()
    names = list(reversed(parent.tensors))
    with training.run_peers(cluster, [parent.next_round]):
        model = run_one_round(cluster, flower_client, names)
    update = cluster.get_client().get_update(model.round_number, MEMBER)
    for name, expected in zip(names, add_offsets(map(parent.tensors.get, names), 0.01), strict=True):
        assert np.array_equal(update.tensors[name], expected)


@pytest.mark.parametrize(
    ("flower_client", "name_count", "message"),
    [
        (OffsetClient(0.01), 27, "tensor_names differs"),
        (OffsetClient(0.01, array_count=27), 28, "returned 27 arrays, expected 28"),
        (OffsetClient(0.01, array_count=0), 28, "returned 0 arrays, expected 28"),
        (OffsetClient(10), 28, "out_of_range"),
        (
            create_message_app(True, "finetune"),
            28,
            "no train function for the action 'default'.*train_action",
        ),
        (NumPyClient(), 28, "does not implement"),
        (
            ClientApp(lambda context: OffsetClient(0.01).to_client(), [secaggplus_mod]),
            28,
            "secure aggregation",
        ),
    ],
)
def test_mistake_is_refused_before_anything_is_signed(cluster, flower_client, name_count, message):
    with pytest.raises(InvalidInputError, match=message):
        run_one_round(cluster, flower_client, list(cluster.get_client().get_model().tensors)[:name_count])
    assert cluster.get_client().get_round().updates == []


def test_named_actions_train_and_evaluate(cluster):
    app, parent = create_message_app(True, "finetune"), cluster.get_client().get_model()

    @app.evaluate("score")
    def evaluate(message, context):
        return Message(
            RecordDict({"metrics": MetricRecord({"loss": 2.0, "num-examples": 1})}), reply_to=message
        )

    options = {"train_action": "finetune", "reported_metrics": ["loss"]}
    with pytest.raises(InvalidInputError, match="evaluate_action"):
        run_one_round(cluster, app, list(parent.tensors), **options)
    with pytest.raises(InvalidInputError, match="train_action is 'finetune'"):
        run_one_round(cluster, OffsetClient(0.01), list(parent.tensors), **options)
    with training.run_peers(cluster, [parent.next_round]):
        model = run_one_round(cluster, app, list(parent.tensors), evaluate_action="score", **options)
    assert MEMBER in [item.member for item in model.manifest.inputs]
    assert [item.metrics for item in cluster.get_client().list_metrics()] == [{"loss": 2.0}] * 2


def test_layers_that_are_sorted_as_text_are_refused(create_cluster, tmp_path):
    shapes = [[f"layers.{index}.q.lora_{factor}.weight", [8, 8]] for index in range(11) for factor in "AB"]
    (tmp_path / "layout.json").write_text(json.dumps({"dtype": "float32", "tensors": shapes}))
    cluster = create_cluster(layout=tmp_path / "layout.json")
    with pytest.raises(InvalidInputError, match="layer 10 before layer 2"):
        run_one_round(cluster, OffsetClient(0.01), list(cluster.get_client().get_model().tensors))
    with training.run_peers(cluster, [1]):
        assert len(run_one_round(cluster, OffsetClient(0.01), list(dict(shapes))).manifest.inputs) == 4
