"""Runs an existing Flower client as a member of a consortium, without a Flower server."""

import logging
import os
import re
import time
import tomllib
from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack, closing, nullcontext, suppress
from importlib.util import find_spec
from pathlib import Path
from typing import Any

from fedvault.adapters.loaded_names import find_loaded_names
from fedvault.adapters.names import normalize_name, normalize_names, normalize_state_names
from fedvault.client.results import Model
from fedvault.errors import InvalidInputError
from fedvault.formats.model_formats import get_model_format
from fedvault.formats.spec import AdapterSpec
from fedvault.integrations.data_order import reseed_global_generators
from fedvault.integrations.flower_messages import DEFAULT_ACTION, FlowerNode
from fedvault.integrations.metrics import MetricNames, check_metric_names, select_metrics
from fedvault.integrations.participant import Participant
from fedvault.integrations.updates import RepeatedUpdateError, Tensors, check_changed, convert_update
from fedvault.runtime.arguments import check_arguments

if _HAS_PEFT := find_spec("peft") is not None:
    from fedvault.integrations.model_observer import ModelObserver
if _HAS_TORCH := find_spec("torch") is not None:
    from fedvault.integrations.client_optimizers import observe_optimizers
    from fedvault.integrations.load_observer import LoadObserver

_STATE_DICT_HINT = (
    ". If model 0 has another class, or lacks tensors that the model ties, computes or fuses, create the "
    "task from the file of safetensors.torch.save_model"
)

_logger = logging.getLogger(__name__)


def _flatten_table(table: Mapping[str, Any], prefix: str = "") -> dict[str, Any]:
    flattened: dict[str, Any] = {}
    for key, value in table.items():
        flattened |= (
            _flatten_table(value, f"{prefix}{key}.") if isinstance(value, dict) else {prefix + key: value}
        )
    return flattened


def _read_app_config(app_directory: str | os.PathLike[str] | None) -> dict[str, Any]:
    """Return the run config that `flwr run` reads. By default the working directory may have one."""
    path = Path(app_directory or ".").expanduser() / "pyproject.toml"
    if app_directory is None and not path.is_file():
        return {}
    try:
        entries, prefix = _flatten_table(tomllib.loads(path.read_text())), "tool.flwr.app.config."
    except (OSError, ValueError) as error:
        raise InvalidInputError(f"cannot read the Flower app's {path}: {error}") from error
    return {key.removeprefix(prefix): value for key, value in entries.items() if key.startswith(prefix)}


def _override_values(config: Mapping[str, Any], values: Mapping[str, Any]) -> dict[str, Any]:
    """A plan's names have underscores where Flower's keys usually have hyphens or dots."""
    return {key: values.get(re.sub(r"[-.]", "_", key), value) for key, value in config.items()} | dict(values)


def resolve_tensor_names(tensor_names: Sequence[str], spec: AdapterSpec) -> dict[str, str]:
    """Return the name in `Model.tensors` of each of the client's `tensor_names`."""
    model_format = get_model_format(spec)
    is_adapter = model_format.kind == "peft"
    keys = normalize_names(tensor_names) if is_adapter else normalize_state_names(tensor_names)
    required, optional = {tensor.name for tensor in spec.tensors}, model_format.map_constants().keys()
    names = {key: name for name, key in keys.items()}
    if not required <= keys.keys() <= required | optional | model_format.aliases.keys():
        loaded = find_loaded_names(spec)
        stored_names = loaded.tied | ({} if required <= keys.keys() else loaded.stored)
        names = {key: stored_names.get(name, name) for key, name in names.items()}
    targets = {name: alias.target for name, alias in model_format.aliases.items()}
    names = {key: targets.get(name, name) for key, name in names.items()}
    if different_names := (set(names.values()) - optional) ^ required:
        source = "get_peft_model_state_dict(model)" if is_adapter else "model.state_dict()"
        hint = "" if is_adapter else _STATE_DICT_HINT
        raise InvalidInputError(
            f"tensor_names differs from the spec's {len(spec.tensors)} tensors in {min(different_names)}; "
            f"expected list({source}){hint}"
        )
    return {key: names[key] for key in tensor_names}


def _check_layer_order(tensor_names: Sequence[str]) -> None:
    """Refuse the order 1, 10, 2: it is that of Model.tensors and safetensors files, not that of a model."""
    names = [normalize_name(name) for name in tensor_names]
    padded_names = [re.sub(r"\d+", lambda number: number[0].zfill(20), name) for name in names]
    if names == sorted(names) and padded_names != sorted(padded_names):
        raise InvalidInputError(
            "tensor_names is sorted as text, with layer 10 before layer 2, expected the order of the "
            "client's own model. If the client sorts its arrays too, sort both by layer number"
        )


class _FlowerMember:
    """The rounds of one call of run_flower_client."""

    def __init__(
        self,
        node: FlowerNode,
        participant: Participant,
        tensor_names: Sequence[str],
        base_model_directory: str | os.PathLike[str] | None,
        allow_unchecked_model: bool,
    ) -> None:
        self._node, self._participant = node, participant
        self._tensor_names = resolve_tensor_names(tensor_names, participant.spec)
        self._is_adapter = get_model_format(participant.spec).kind == "peft"
        self._base_model_directory = base_model_directory
        self._allow_unchecked_model = allow_unchecked_model
        self._trained_round = 0
        self._evaluated_round: int | None = None
        self._pending_report: tuple[int, Mapping[str, float], int] | None = None
        self._step_seconds = 0.0

    def report_metrics(self, model: Model, names: Sequence[str]) -> None:
        """A report is permanent. If no PeftModel ran, it waits for a training call that passes its checks."""
        if names and self._evaluated_round != model.round_number:
            config = {**model.plan.hyperparameters, "server-round": model.round_number}
            observer = self._create_observer(model.checkpoint_tensors)
            with observer.observe_evaluation() if observer else nullcontext():
                results, example_count = self._node.evaluate(
                    self._order_tensors(model.checkpoint_tensors), config
                )
            is_checked = bool(observer and observer.check_evaluation())
            self._pending_report = model.round_number, select_metrics(results, names), example_count
            self._evaluated_round = model.round_number
            if is_checked or self._trained_round or self._allow_unchecked_model:
                self._send_pending_report()

    def _send_pending_report(self) -> None:
        report, self._pending_report = self._pending_report, None
        if report:
            self._participant.report_metrics(*report)

    def _create_observer(self, tensors: Tensors) -> "ModelObserver | None":
        if not (_HAS_PEFT and self._is_adapter):
            return None
        spec, directory = self._participant.spec, self._base_model_directory
        return ModelObserver(spec, tensors, directory, allow_unchecked_model=self._allow_unchecked_model)

    def complete_round(self, model: Model, config: Mapping[str, Any]) -> Model:
        """Train from `model`, submit the result, and return the model to train from next."""
        participant = self._participant
        if clears_state := participant.needs_state_reset(self._trained_round):
            self._node.clear_state()
        self._trained_round, tensors = model.next_round, participant.start_tensors
        reseed_global_generators(participant.task_id, model.next_round)
        while True:
            train_config = self._build_train_config(model, config, participant.read_training_seconds())
            start_time = time.monotonic()
            tensors, clears_state = self._call_train(train_config, tensors, clears_state=clears_state), False
            steps = train_config["steps"] if model.plan.steps else 0
            self._step_seconds = (time.monotonic() - start_time) / steps if steps else 0.0
            self._send_pending_report()
            with suppress(RepeatedUpdateError):
                return participant.complete_round(model.next_round, tensors)

    def _build_train_config(self, model: Model, config: Mapping[str, Any], seconds: float) -> dict[str, Any]:
        """A client cannot be interrupted, so its config has the time and the steps that fit the deadline."""
        values = dict(model.plan.hyperparameters)
        if steps := model.plan.steps:
            if steps * self._step_seconds > seconds:
                steps = max(1, int(seconds / self._step_seconds))
                _logger.warning("round %d: only %d steps fit before it closes", model.next_round, steps)
            values["steps"] = steps
        return {"server-round": model.next_round, "max-seconds": seconds} | _override_values(config, values)

    def _order_tensors(self, tensors: Tensors) -> Tensors:
        return {key: tensors[name] for key, name in self._tensor_names.items()}

    def _call_train(self, config: Mapping[str, Any], start: Tensors, *, clears_state: bool) -> Tensors:
        spec, observer = self._participant.spec, self._create_observer(start)
        checks_load = _HAS_TORCH and not (self._is_adapter or self._allow_unchecked_model)
        load_observer = LoadObserver(spec, start) if checks_load else None
        with ExitStack() as stack, load_observer or nullcontext():
            if _HAS_TORCH:
                stack.enter_context(
                    observe_optimizers(
                        clears_state=clears_state, allow_unchecked_model=self._allow_unchecked_model
                    )
                )
            if observer:
                stack.enter_context(observer.observe_training())
            tensors = self._node.train(self._order_tensors(start), config)
        update = convert_update(tensors, spec)
        if observer and (checked_update := observer.check_update(update)):
            return checked_update
        if load_observer and load_observer.is_loaded:
            return update
        # A whole model has no base model to check, so a client of any framework may train it.
        if self._is_adapter and not self._allow_unchecked_model:
            check_changed(update, start)
            raise InvalidInputError(
                "the Flower client trained no PeftModel that it called as model(...) on the calling thread, "
                "so its model cannot be checked. Pass allow_unchecked_model=True if it uses the task's base "
                "model and LoraConfig, and loads and returns every array in the order of tensor_names"
            )
        _check_layer_order(list(self._tensor_names))
        return update


@check_arguments
def run_flower_client(
    flower_client: Any,
    home: str | os.PathLike[str],
    *,
    tensor_names: Sequence[str],
    task: str | None = None,
    gateway: str | None = None,
    last_round: int | None = None,
    reported_metrics: MetricNames = (),
    fit_config: Callable[[int], Mapping[str, Any]] = lambda round_number: {},
    train_action: str = DEFAULT_ACTION,
    evaluate_action: str = DEFAULT_ACTION,
    app_directory: str | os.PathLike[str] | None = None,
    run_config: Mapping[str, Any] | None = None,
    node_config: Mapping[str, Any] | None = None,
    base_model_directory: str | os.PathLike[str] | None = None,
    allow_unchecked_model: bool = False,
    timeout: float | None = None,
) -> Model:
    """Train `flower_client` until the task or `last_round` ends, and return the last global model.

    `flower_client` is a NumPyClient, a Client or a ClientApp. `tensor_names` names the arrays that it
    exchanges, in its order: many LoRA tensors have equal shapes, so the order cannot be inferred.
    It evaluates each global model, and the results `reported_metrics` are published, if any are named.
    `fit_config` is a strategy's on_fit_config_fn. `run_config` overrides that of the pyproject.toml in
    `app_directory`, and the plan overrides all three. `timeout` bounds each wait, in seconds.
    `train_action` and `evaluate_action` are the names in `@app.train(name)` and `@app.evaluate(name)`.
    `allow_unchecked_model` accepts a client that trains no PeftModel on the calling thread, a quantization
    that cannot be checked, another base config, changes of the adapter outside an optimizer's step, and the
    initial state of an optimizer other than Adam, AdamW or SGD.
    """
    check_metric_names(reported_metrics)
    node = FlowerNode(flower_client, node_config or {}, {"train": train_action, "evaluate": evaluate_action})
    run_config = _read_app_config(app_directory) | dict(run_config or {})
    with closing(Participant(home, task=task, gateway=gateway, timeout=timeout)) as participant:
        member = _FlowerMember(node, participant, tensor_names, base_model_directory, allow_unchecked_model)
        model = participant.join()
        while True:
            node.run_config = _override_values(run_config, model.plan.hyperparameters)
            member.report_metrics(model, reported_metrics)
            if model.is_final or (last_round is not None and model.next_round > last_round):
                return model
            model = member.complete_round(model, fit_config(model.next_round))
