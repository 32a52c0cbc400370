"""Two rounds on fixed inputs. Run as a script in a checkout of a release, it prints that release's hashes."""

import tempfile
from pathlib import Path

import numpy as np
from blake3 import blake3
from msgspec.structs import replace

from fedvault.adapters.payload import PayloadLayout
from fedvault.adapters.writer import save_adapter
from tests.cluster import harness

CASES = [("clipped_mean", "float32"), ("mean", "float16"), ("trimmed_mean", "bfloat16")]
# 61 slices of two segments. The last has only part of one.
COLUMN_COUNT = 492_001
WEIGHTS = [7, 8, 9, 10, 11]


def create_values(seed, count):
    """Return values in [-1, 1] from BLAKE3's output, which unlike numpy's generators never changes."""
    return np.frombuffer(blake3(seed.encode()).digest(4 * count), "<i4").astype(np.float32) / np.float32(
        2**31
    )


def hash_models(directory, rule, dtype):
    """Return the BLAKE3 of models 1 and 2. The first member's updates are 16 times as long."""
    spec = replace(harness.load_layout(harness.write_small_layout(directory, COLUMN_COUNT))[0], dtype=dtype)
    layout, model_layout, hashes = PayloadLayout(spec), PayloadLayout(spec, "float32"), []

    def create_payload(values):
        return layout.header + values.astype(layout.dtype).tobytes()

    save_adapter(directory / "model", create_payload(create_values("model", layout.element_count)), spec)
    members = [{"name": f"member-{index:02}", "weight": weight} for index, weight in enumerate(WEIGHTS)]
    with harness.run_cluster(
        directory / "cluster",
        members,
        model=directory / "model",
        aggregation=harness.PLAINTEXT | {"rule": rule},
    ) as cluster:
        model = cluster.get_client().get_model()
        for round_number in (1, 2):
            parent = model_layout.get_elements(model.payload)
            for member in cluster.members:
                scale = np.float32(0.5 if member == "member-00" else 2**-5)
                delta = scale * create_values(f"{member}/{round_number}", len(parent))
                tensors = layout.get_tensors(create_payload(parent + delta))
                cluster.get_client(member).submit_update(tensors, round_number, timeout=harness.TIMEOUT)
            model = cluster.get_client().wait_for_model(round_number, harness.TIMEOUT)
            assert (model.manifest.inputs[0].clip_factor < 1) == (rule == "clipped_mean")
            hashes.append(blake3(model.payload).hexdigest(16))
    return hashes


if __name__ == "__main__":
    for case in CASES:
        with tempfile.TemporaryDirectory() as name:
            print(f"{case[0]!r}: {hash_models(Path(name), *case)},")
