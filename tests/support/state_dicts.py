"""A small whole model with mixed dtypes, tied weights, running statistics and integer buffers."""

import json

import ml_dtypes
import numpy as np
import safetensors
from safetensors.numpy import save_file

CONFIG = {
    "activation": "gelu",
    "id2label": {"0": "benign", "1": "malignant"},
    "model_type": "toy",
    "transformers_version": "5.0",
}
DTYPES = {"F32": np.float32, "F16": np.float16, "BF16": ml_dtypes.bfloat16, "I64": np.int64, "BOOL": np.bool_}


def create_state(seed=0):
    generator = np.random.default_rng(seed)
    embedding = generator.normal(0, 0.1, (50, 32)).astype(np.float32)
    return {
        "embed.weight": embedding,
        "lm_head.weight": embedding.copy(),
        "convolution.weight": generator.normal(0, 0.1, (8, 7, 3, 3)).astype(ml_dtypes.bfloat16),
        "linear.weight": generator.normal(0, 0.1, (31, 33)).astype(np.float16),
        "temperature": np.array(0.5, np.float32),
        "norm.running_mean": np.linspace(-40, 40, 8, dtype=np.float32),
        "norm.running_var": np.linspace(0, 2890, 8, dtype=np.float32),
        "norm.num_batches_tracked": np.array(2**40 + 1),
        "fresh.running_mean": np.zeros(8, np.float32),
        "fresh.running_var": np.ones(8, np.float32),
        "position_ids": np.arange(512)[None],
        "is_visible": np.tri(9, dtype=bool),
        "causal_mask": np.triu(np.full((9, 9), -np.inf, np.float32), 1),
    }


def load_state(path):
    return {
        name: np.frombuffer(entry["data"], DTYPES[entry["dtype"]]).reshape(entry["shape"])
        for name, entry in safetensors.deserialize(path.read_bytes())
    }


def save_checkpoint(directory, state, shard_count=1, config=CONFIG):
    """Write the files that Transformers' save_pretrained would, and return `directory`."""
    directory.mkdir(exist_ok=True)
    (directory / "config.json").write_text(json.dumps(config))
    shards = [f"model-{index + 1:05}-of-{shard_count:05}.safetensors" for index in range(shard_count)]
    shards = shards if shard_count > 1 else ["model.safetensors"]
    weight_map = {name: shards[index % shard_count] for index, name in enumerate(state)}
    for shard in shards:
        tensors = {name: values for name, values in state.items() if weight_map[name] == shard}
        save_file(tensors, directory / shard, {"format": "pt"})
    if shard_count > 1:
        (directory / "model.safetensors.index.json").write_text(json.dumps({"weight_map": weight_map}))
    return directory
