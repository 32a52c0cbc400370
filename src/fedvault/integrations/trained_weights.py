"""The weights of a live model that a task trains: a PeftModel's active adapter, or all of them."""

import os
from abc import ABC, abstractmethod
from collections.abc import Mapping
from typing import Any

import torch

from fedvault.adapters import peft_models, whole_models
from fedvault.adapters.base_weights import check_base_model, get_running_statistics
from fedvault.adapters.names import normalize_names
from fedvault.adapters.payload import Array
from fedvault.adapters.reader import open_payload
from fedvault.errors import InvalidInputError
from fedvault.formats.model_formats import get_model_format
from fedvault.formats.spec import AdapterSpec, Dtype

Directory = str | os.PathLike[str] | None


class TrainedWeights(ABC):
    """Each check raises InvalidInputError if the updates of `model` would not meet `spec`."""

    def __init__(self, model: Any, spec: AdapterSpec) -> None:
        self.model, self.spec = model, spec

    @abstractmethod
    def list_parameters(self) -> list[Any]:
        """Return the parameters among the weights, frozen or not."""

    @abstractmethod
    def get_tensors(self) -> dict[str, Any]:
        """Return the live tensors under the spec's names."""

    @abstractmethod
    def load_tensors(self, tensors: Mapping[str, Array]) -> None:
        """Copy `tensors` in place, so that the optimizer stays valid."""

    @abstractmethod
    def check_model(self, *, is_resumed: bool, allow_unchecked_model: bool) -> None:
        """Check the config, names, shapes and dtypes, before any training."""

    @abstractmethod
    def check_base_model(self, directory: Directory, *, allow_unchecked_model: bool) -> None:
        """Check the weights that the task does not train."""

    @abstractmethod
    def check_active(self) -> None:
        """Check that the model computes with the weights."""

    @abstractmethod
    def get_frozen_statistics(self) -> dict[str, Any]:
        """Return the running statistics that training must not change, by name."""

    @abstractmethod
    def restore_frozen_tensors(self, start_tensors: Mapping[str, Array]) -> None:
        """Load what a checkpoint of the round with `start_tensors` has left out."""

    def get_16_bit_dtypes(self) -> dict[str, Dtype]:
        dtypes: dict[Any, Dtype] = {torch.float16: "float16", torch.bfloat16: "bfloat16"}
        return {name: dtypes[item.dtype] for name, item in self.get_tensors().items() if item.dtype in dtypes}

    def get_update(
        self, start_tensors: Mapping[str, Array], load_dtypes: Mapping[str, str]
    ) -> dict[str, Any]:
        """Return the weights that were trained from `start_tensors`, without the rounding of loading them.

        TRL trains a QLoRA adapter in bfloat16. In a float32 update, that rounding would undo small changes of
        the global model in every round. `load_dtypes` is the result of `get_16_bit_dtypes` at that load.
        """
        tensors, results = self.get_tensors(), dict[int, Any]()
        dtypes = {**self.get_16_bit_dtypes(), **load_dtypes} if self.spec.dtype == "float32" else {}
        for name in (tensor.name for tensor in self.spec.tensors if tensor.name in dtypes):
            trained, dtype = tensors[name], getattr(torch, dtypes[name])
            results[trained.data_ptr()] = peft_models.remove_load_rounding(
                trained, start_tensors[name], dtype
            )
        # The other names of a tied tensor get the same result.
        tensors = {name: results.get(tensor.data_ptr(), tensor) for name, tensor in tensors.items()}
        return peft_models.round_to_spec(tensors, self.spec)


class AdapterWeights(TrainedWeights):
    def __init__(self, model: Any, spec: AdapterSpec) -> None:
        super().__init__(peft_models.unwrap_model(model), spec)
        self._adapter_name = self.model.active_adapter

    def list_parameters(self) -> list[Any]:
        return peft_models.get_adapter_parameters(self.model)

    def get_tensors(self) -> dict[str, Any]:
        tensors = peft_models.get_adapter_tensors(self.model, self.spec)
        return {name: tensors[key] for name, key in normalize_names(tensors).items()}

    def get_16_bit_dtypes(self) -> dict[str, Dtype]:
        """Leave out the frozen embeddings, which a sharded base model would have to gather."""
        return peft_models.get_16_bit_dtypes(self.model)

    def load_tensors(self, tensors: Mapping[str, Array]) -> None:
        peft_models.load_adapter_tensors(self.model, tensors)

    def check_model(self, *, is_resumed: bool, allow_unchecked_model: bool) -> None:
        peft_models.check_model(self.model, self.spec, is_resumed=is_resumed)

    def check_base_model(self, directory: Directory, *, allow_unchecked_model: bool) -> None:
        check_base_model(self.model, self.spec, directory, allow_unchecked_model=allow_unchecked_model)

    def check_active(self) -> None:
        peft_models.check_adapter_active(self.model, self._adapter_name)

    def get_frozen_statistics(self) -> dict[str, Any]:
        return peft_models.get_frozen_statistics(self.model)

    def restore_frozen_tensors(self, start_tensors: Mapping[str, Array]) -> None:
        """PEFT may have left the spec's frozen embeddings out of the checkpoint."""
        saved = [*self.list_parameters(), *get_running_statistics(self.model).values()]
        trained = [tensor.detach().clone() for tensor in saved]
        self.load_tensors(start_tensors)
        for tensor, values in zip(saved, trained, strict=True):
            tensor.detach().copy_(values)


class WholeWeights(TrainedWeights):
    def list_parameters(self) -> list[Any]:
        return list(self.model.parameters())

    def get_tensors(self) -> dict[str, Any]:
        tensors = whole_models.export_state(self.model, self.spec)
        aliases = get_model_format(self.spec).aliases
        return {alias.target: tensors[name] for name, alias in aliases.items() if name in tensors} | tensors

    def load_tensors(self, tensors: Mapping[str, Array]) -> None:
        whole_models.load_state(self.model, self.spec, tensors)

    def check_model(self, *, is_resumed: bool, allow_unchecked_model: bool) -> None:
        if not allow_unchecked_model:
            whole_models.check_whole_config(self.model, self.spec)
        open_payload(self.get_tensors(), self.spec)
        whole_models.check_loadable(self.model, self.spec)

    def check_base_model(self, directory: Directory, *, allow_unchecked_model: bool) -> None:
        if directory is not None:
            raise InvalidInputError(
                "base_model_directory is for an adapter, but the task trains a whole model"
            )

    def check_active(self) -> None:
        """A whole model always does."""

    def get_frozen_statistics(self) -> dict[str, Any]:
        return {}

    def restore_frozen_tensors(self, start_tensors: Mapping[str, Array]) -> None:
        """Its checkpoint is complete."""


def select_weights(model: Any, spec: AdapterSpec) -> TrainedWeights:
    return (AdapterWeights if get_model_format(spec).kind == "peft" else WholeWeights)(model, spec)
