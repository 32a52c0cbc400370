"""The names that a checkpoint's tensors have in the state dict of the loaded Transformers model.

`from_pretrained` renames the tensors of many architectures, and `save_pretrained` records no tied name. The
installed library gives both mappings, for an instance of model 0's class without weights.
"""

import logging
import sys
from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import lru_cache
from typing import Any, TypeVar

from fedvault.adapters.base_config import load_config
from fedvault.adapters.checkpoints import MODEL_CONFIG_FILE
from fedvault.adapters.names import normalize_names
from fedvault.formats.model_formats import get_model_format
from fedvault.formats.spec import AdapterSpec

_Tensor = TypeVar("_Tensor")

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class LoadedNames:
    """`stored` and `tied` map a name of the state dict to the checkpoint's tensor that has its values.

    A tensor that Transformers converts at load, such as a fused one, is in neither. The model computes the
    `unsaved` tensors, and the checkpoint lacks them.
    """

    stored: dict[str, str] = field(default_factory=dict)
    tied: dict[str, str] = field(default_factory=dict)
    unsaved: frozenset[str] = frozenset()


def _create_meta_model(fields: Mapping[str, Any]) -> Any:
    import torch
    import transformers

    model_class = getattr(transformers, fields["architectures"][0])
    if not issubclass(model_class, transformers.PreTrainedModel):
        raise TypeError(f"{model_class.__name__} is not a PreTrainedModel")
    # An initializer may draw from the CPU's generator, which also seeds the member's training.
    with torch.random.fork_rng(devices=[]), torch.device("meta"):
        return model_class(load_config(model_class.config_class, fields))


def _map_names(model: Any, checkpoint_names: list[str]) -> LoadedNames:
    from transformers import core_model_loading as loading
    from transformers.conversion_mapping import get_model_conversion_mapping

    state, transforms = model.state_dict(keep_vars=True), get_model_conversion_mapping(model)
    renamings = [item for item in transforms if isinstance(item, loading.WeightRenaming)]
    converters = [item for item in transforms if isinstance(item, loading.WeightConverter)]
    stored, prefix = dict[str, str](), model.base_model_prefix
    # Some renamings keep state, so the order and the fallback must be those of the loader.
    for name in sorted(checkpoint_names, key=loading.dot_natural_key):
        loaded_name, converter = loading.rename_source_key(name, renamings, converters, prefix, state)
        if loaded_name not in state and name in state:
            loaded_name, converter = name, None
        if loaded_name in state and converter is None:
            stored[loaded_name] = name
    sources = {id(state[loaded_name]): name for loaded_name, name in stored.items()}
    others = state.keys() - stored.keys()
    tied = {name: sources[id(state[name])] for name in others if id(state[name]) in sources}
    return LoadedNames(stored, tied, frozenset(others.intersection(model._keys_to_ignore_on_save or ())))


@lru_cache(maxsize=8)
def find_loaded_names(spec: AdapterSpec) -> LoadedNames:
    """Import Transformers for a checkpoint's spec. The result is empty if it cannot create that model."""
    model_format = get_model_format(spec)
    if not (fields := model_format.configs.get(MODEL_CONFIG_FILE, {})).get("architectures"):
        return LoadedNames()
    names = [*(tensor.name for tensor in spec.tensors), *model_format.aliases, *model_format.map_constants()]
    try:
        return _map_names(_create_meta_model(fields), names)
    except Exception as error:
        # A constructor can raise anything. Without a mapping, the callers accept only the spec's names.
        _logger.info("Transformers cannot create the class of model 0, so no tensor is renamed: %r", error)
        return LoadedNames()


def restore_checkpoint_names(state: Mapping[str, _Tensor], spec: AdapterSpec) -> Mapping[str, _Tensor]:
    """Return a state dict under the spec's names, without unsaved tensors. Tied copies keep their names."""
    names = {tensor.name for tensor in spec.tensors}
    # Only a process that has imported Transformers can have the state dict of a loaded model.
    if state.keys() == names or "transformers" not in sys.modules:
        return state
    loaded = find_loaded_names(spec)
    renamed = {} if names <= state.keys() else loaded.stored
    keys = normalize_names(state.keys() - loaded.unsaved, lambda key: renamed.get(key, key))
    return {name: state[key] for name, key in keys.items()}


def warn_of_renamed_tensors(spec: AdapterSpec) -> None:
    """Warn if `load_state_dict(..., strict=False)` would skip a tensor that has the checkpoint's name."""
    if "transformers" not in sys.modules or not (stored := find_loaded_names(spec).stored):
        return
    if names := [tensor.name for tensor in spec.tensors if stored.get(tensor.name) != tensor.name]:
        _logger.warning(
            "Transformers renames or converts %d of Model.tensors at load, such as %s, so load_state_dict "
            "would skip them. Use Model.load_into(module), or Model.checkpoint_tensors",
            len(names),
            names[0],
        )
