"""Transfer of tensors between a live torch module and a spec that has all of its weights."""

from collections.abc import Mapping
from typing import Any

import torch

from fedvault.adapters.base_config import check_label_order, list_loaded_differences
from fedvault.adapters.checkpoints import MODEL_CONFIG_FILE
from fedvault.adapters.loaded_names import restore_checkpoint_names
from fedvault.adapters.names import normalize_state_names
from fedvault.adapters.payload import Array
from fedvault.errors import InvalidInputError
from fedvault.formats.model_formats import get_model_format
from fedvault.formats.spec import AdapterSpec

# The tolerances cover rounding to bfloat16 after float16, and float16's subnormal values.
_RELATIVE_TOLERANCE, _ABSOLUTE_TOLERANCE = 2**-7, 2**-23


def equals_after_rounding(actual: Any, expected: Any) -> bool:
    """Return whether two tensors of one shape differ by no more than a rounding to 16 bits."""
    expected = expected.to(actual.device).float()
    return bool(torch.allclose(actual.float(), expected, _RELATIVE_TOLERANCE, _ABSOLUTE_TOLERANCE))


def find_inner_model(model: Any) -> Any:
    """Return the model inside a wrapper of torch.compile, DistributedDataParallel or Opacus, else None."""
    children = dict(model.named_children())
    return next((children[name] for name in ("_orig_mod", "module", "_module") if name in children), None)


def _find_transformers_model(model: Any) -> Any:
    while model is not None and "_weight_conversions" not in vars(model) and "config" not in vars(model):
        model = find_inner_model(model)
    return model if hasattr(model, "save_pretrained") else None


def export_state(model: Any, spec: AdapterSpec) -> dict[str, Any]:
    """Return the state dict under the names of a saved model, which Transformers may change at load."""
    state = model.state_dict()
    state = {name: state[key] for name, key in normalize_state_names(state).items()}
    names, inner = {tensor.name for tensor in spec.tensors}, _find_transformers_model(model)
    # save_pretrained leaves out these tensors, which the model computes.
    for name in set(getattr(inner, "_keys_to_ignore_on_save", None) or ()) - names:
        state.pop(name, None)
    if not inner or names <= state.keys():
        return state
    # The model reverts only the conversions of its own load, which may have been from another checkpoint.
    if names <= (renamed := restore_checkpoint_names(state, spec)).keys():
        return dict(renamed)
    from transformers.core_model_loading import revert_weight_conversion

    return dict(revert_weight_conversion(inner, state))


def check_whole_config(model: Any, spec: AdapterSpec) -> None:
    """Raise InvalidInputError if `model` would compute another function than the task's with its weights."""
    if hasattr(model, "peft_config"):
        raise InvalidInputError("the model has a PEFT adapter, but the task trains the whole model")
    expected, inner = get_model_format(spec).configs.get(MODEL_CONFIG_FILE), _find_transformers_model(model)
    if not (expected and inner):
        return
    check_label_order(inner.config.id2label, expected.get("id2label"))
    if differences := list_loaded_differences(inner.config, expected):
        raise InvalidInputError(
            f"the model's config differs from that of model 0: {'; '.join(differences)}. Load a global model"
        )


def check_loadable(model: Any, spec: AdapterSpec) -> None:
    """Raise InvalidInputError unless `load_state` sets every tensor of `model`, whose names meet `spec`."""
    state, model_format = export_state(model, spec), get_model_format(spec)
    storages = {tensor.untyped_storage().data_ptr() for tensor in model.state_dict().values()}
    names = state.keys() & {tensor.name for tensor in spec.tensors}
    for name in sorted(names):
        if state[name].untyped_storage().data_ptr() not in storages:
            raise InvalidInputError(
                f"Transformers converts tensor {name} at load, so it cannot be replaced in place. Train each "
                "round from the directory of `model get`, and submit the output of save_pretrained"
            )
    addresses = {state[name].data_ptr() for name in names}
    for name in sorted(state.keys() - names - model_format.map_constants().keys()):
        is_only_name = name in model_format.aliases and model_format.aliases[name].target not in state
        if state[name].is_floating_point() and state[name].data_ptr() not in addresses and not is_only_name:
            raise InvalidInputError(
                f"tensor {name} is not in the spec, and not tied to one that is. Tie it as model 0 does"
            )


def load_state(model: Any, spec: AdapterSpec, tensors: Mapping[str, Array]) -> None:
    """Copy `tensors` into `model` in place, so that its optimizer stays valid. It may lack a constant."""
    for name, tensor in export_state(model, spec).items():
        if name in tensors and tensor.shape == tensors[name].shape:
            values = tensors[name]
            tensor.copy_(torch.tensor(values.astype("<f4") if values.dtype.name == "bfloat16" else values))
