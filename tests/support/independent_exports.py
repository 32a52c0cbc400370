"""The section "Other kinds of model" of docs/formats.md, implemented without the project's code."""

import base64
import json
import zlib

import ml_dtypes
import numpy as np
from safetensors.numpy import load_file


def compute_saved_tensors(payload_path, adapter_config):
    """Return the tensors of the saved model whose certified payload is the file at `payload_path`."""
    fields, tensors = json.loads(adapter_config).get("fedvault_format", {}), {}
    for name, values in load_file(payload_path).items():
        dtype_name = fields.get("dtypes", {}).get(name, fields.get("dtype", "float32"))
        dtype = np.dtype(getattr(ml_dtypes, dtype_name, dtype_name))
        largest = float(ml_dtypes.finfo(dtype).max)
        least = 0 if name in fields.get("nonnegative", ()) else -largest
        scaled = values.astype(np.float64) * 2 ** fields.get("scale_exponents", {}).get(name, 0)
        tensors[name] = np.asarray(np.clip(scaled, least, largest)).astype(dtype)
    for name, alias in fields.get("aliases", {}).items():
        if alias.get("is_stored"):
            tensors[name] = tensors[alias["target"]]
    for constant in fields.get("constants", ()):
        values = np.frombuffer(zlib.decompress(base64.b64decode(constant["data"])), constant["dtype"])
        tensors |= dict.fromkeys(constant["names"], values.reshape(constant["shape"]))
    return tensors
