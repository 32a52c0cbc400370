"""Payloads and the aggregation rule, written from docs/adapters.md and docs/arithmetic.md. Float32 only."""

import json
import math
import struct
import uuid
from pathlib import Path
from statistics import median_high, median_low

import numpy as np
from blake3 import blake3

# Updates leave the first MARKER_LENGTH of every MARKER_STRIDE elements unchanged. So the bytes of those
# elements of model 0 occur in every update and model, and a disk scan needs to search only for them.
MARKER_STRIDE, MARKER_LENGTH, MARKER_COUNT = 64, 6, 8
SEGMENT_ELEMENTS = 32768
# Real updates descend similar losses. So all share this direction, which has half of each one's variance.
COMMON_DIRECTION = np.random.default_rng(0).standard_normal(4099, np.float32)


def encode_payload(tensors):
    entries, offset = {}, 0
    for name in sorted(tensors):
        end = offset + 4 * tensors[name].size
        entries[name] = {"dtype": "F32", "shape": list(tensors[name].shape), "data_offsets": [offset, end]}
        offset = end
    header = json.dumps(entries, separators=(",", ":"), ensure_ascii=False).encode()
    header += b" " * (-(8 + len(header)) % 64)
    data = b"".join(tensors[name].astype("<f4").tobytes() for name in entries)
    return len(header).to_bytes(8, "little") + header + data


def _split_payload(payload):
    """Return the header and the bytes of the elements."""
    offset = 8 + int.from_bytes(payload[:8], "little")
    return payload[:offset], memoryview(payload)[offset:]


def decode_elements(payload):
    return np.frombuffer(_split_payload(payload)[1], "<f4")


def decode_tensors(payload):
    header, data = _split_payload(payload)
    return {
        name: np.frombuffer(data[slice(*entry["data_offsets"])], "<f4").reshape(entry["shape"])
        for name, entry in json.loads(header[8:]).items()
    }


def count_slice_elements(element_count):
    return SEGMENT_ELEMENTS * min(max((math.ceil(element_count / SEGMENT_ELEMENTS) + 40) // 80, 1), 16)


def compute_fingerprint(payload):
    header, data = _split_payload(payload)
    slice_bytes = 4 * count_slice_elements(len(data) // 4)
    slice_count = math.ceil(len(data) / slice_bytes)
    header_step = math.ceil(len(header) / slice_count)
    hasher = blake3(b"fedvault/2/fingerprint\0" + struct.pack("<3Q", len(header), len(data) // 4, 4))
    for index in range(slice_count):
        slice_hasher = blake3(data[index * slice_bytes :][:slice_bytes])
        hasher.update(slice_hasher.update(header[index * header_step :][:header_step]).digest())
    return hasher.hexdigest()


def compute_json_digest(value):
    return blake3(json.dumps(value, sort_keys=True).encode()).hexdigest()[:32]


def create_update(parent_tensors, seed_text, scale=1e-3):
    """Return the parent plus a step that depends only on `seed_text`, so a restarted client repeats it."""
    generator = np.random.default_rng(list(blake3(seed_text.encode()).digest()))
    tensors = {}
    for name in sorted(parent_tensors):
        parent = parent_tensors[name]
        step = generator.standard_normal(parent.size, np.float32)
        step += np.resize(COMMON_DIRECTION, parent.size)
        step *= np.float32(scale / math.sqrt(2))
        step[np.arange(parent.size) % MARKER_STRIDE < MARKER_LENGTH] = 0
        tensors[name] = parent + step.reshape(parent.shape)
    return tensors


def list_markers(initial_tensors):
    runs = [
        tensor.reshape(-1)[start : start + MARKER_LENGTH]
        for _, tensor in sorted(initial_tensors.items())
        for start in range(0, tensor.size - MARKER_LENGTH, MARKER_STRIDE)
    ]
    markers = [run.tobytes() for run in runs if run.all()]
    assert markers, "model 0 has no run of nonzero elements to search for"
    return markers[:: math.ceil(len(markers) / MARKER_COUNT)]


def find_exclusion_reason(parent, update):
    if not np.isfinite(update).all():
        return "non_finite"
    return "out_of_range" if (np.abs(update - parent) >= 128).any() else None


def compute_bounds(norms, sizes):
    """Return each input's bound under `scaled_clipped_mean`."""
    scales, bounds = [(size / min(sizes)) ** 0.75 for size in sizes], []
    for index, scale in enumerate(scales):
        if others := {other: norm for other, norm in enumerate(norms) if norm and other != index}:
            unit_norm = median_high(norm / scales[other] for other, norm in others.items())
            min_norm, max_norm = median_low(others.values()), 32 * median_high(others.values())
            bounds.append(2 * min(max(scale * unit_norm, min_norm), max_norm))
        else:
            bounds.append(math.inf)
    return bounds


def compute_clipped_mean(parent, updates, weights):
    """Return the float64 model and each update's clip factor, for a plan without `steps`."""
    norms = [float(np.linalg.norm(update - parent)) for update in updates]
    bounds = compute_bounds(norms, weights)
    factors = [bound / norm if norm > bound else 1.0 for norm, bound in zip(norms, bounds, strict=True)]
    total = sum(w * c * (update - parent) for update, w, c in zip(updates, weights, factors, strict=True))
    return parent + total / sum(weights), factors


class PayloadStore:
    """The payloads that the final read returned, and the plaintext of masked ones, by their bytes' hash."""

    def __init__(self, history_directory):
        self.directory = Path(history_directory) / "payloads"

    def save(self, payload):
        """A client may be killed at any time, so the file appears whole or not at all."""
        self.directory.mkdir(parents=True, exist_ok=True)
        temporary_path = self.directory / f".{uuid.uuid4().hex}"
        temporary_path.write_bytes(payload)
        temporary_path.replace(self.directory / compute_fingerprint(payload))

    def save_tag(self, tag, fingerprint):
        """Record that a masked statement with this `adapter_fingerprint` is one of that adapter."""
        (directory := self.directory.with_name("tags") / tag).mkdir(parents=True, exist_ok=True)
        (directory / fingerprint).touch()

    def resolve_tag(self, tag):
        return next((path.name for path in (self.directory.with_name("tags") / tag).glob("*")), tag)

    def get(self, fingerprint):
        path = self.directory / fingerprint
        return path.read_bytes() if path.exists() else None
