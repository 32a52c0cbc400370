"""Finds the live PeftModel that a mapping of tensors was taken from, because a mapping has no config."""

from collections.abc import Mapping
from typing import Any

import torch
from peft import PeftModel

from fedvault.adapters.names import normalize_name
from fedvault.adapters.payload import Array
from fedvault.adapters.peft_models import check_lora_config
from fedvault.errors import InvalidInputError
from fedvault.formats.spec import AdapterSpec
from fedvault.runtime.instances import find_instances


def _list_peft_models() -> list[Any]:
    # A model that is still being constructed has no base_model yet.
    models = find_instances(PeftModel)
    return [model for model in models if "base_model" in vars(model).get("_modules", ())]


def _has_tensors(model: Any, adapter_name: str, tensors: Mapping[str, Array]) -> bool:
    """Return whether each parameter of that adapter is in `tensors`, exactly or rounded to their dtype."""

    def is_equal(name: str, parameter: Any) -> bool:
        values = tensors.get(normalize_name(name.replace(f".{adapter_name}.", ".")))
        if values is None or type(parameter) is not torch.nn.Parameter or parameter.is_meta:
            return False
        actual = parameter.detach().to("cpu", getattr(torch, values.dtype.name)).float()
        return bool(torch.equal(actual, torch.tensor(values.astype("float32"))))

    factors = [
        (name, item)
        for name, item in model.named_parameters()
        if ".lora_" in name and f".{adapter_name}." in name
    ]
    return bool(factors) and all(is_equal(name, item) for name, item in factors)


def check_source_model(tensors: Mapping[str, Array], spec: AdapterSpec) -> None:
    """Raise InvalidInputError if adapters of this process have `tensors`, and none has the spec's config."""
    errors = []
    for model in _list_peft_models():
        for adapter_name in list(model.peft_config):
            if _has_tensors(model, adapter_name, tensors):
                try:
                    return check_lora_config(model.peft_config[adapter_name], spec)
                except InvalidInputError as error:
                    errors.append(error)
    if errors:
        raise InvalidInputError(f"the tensors are those of a PeftModel in this process: {errors[0]}")
