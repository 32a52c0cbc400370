"""A trainer whose proxy resets every connection at intervals, and whose process is killed in a transfer."""

import math

import numpy as np
import pytest
from safetensors.numpy import save_file

from tests.cluster.harness import write_sliced_layout
from tests.support.proxied_commands import MEMBER, count_proxy_bytes, write_update


@pytest.mark.parametrize("slice_count", [160, 280], ids=["one request", "pieces"])
def test_upload_continues_after_resets_and_a_restart(create_cluster, tmp_path, slice_count):
    """No connection outlasts a shard, which is half of the payload."""
    layout = write_sliced_layout(tmp_path, slice_count)
    cluster = create_cluster(layout=layout, aggregation={"privacy": "masked"})
    length, arguments = (
        write_update(cluster, tmp_path / "update"),
        ("submit", tmp_path / "update", "--round", 1),
    )
    options = {"reset_bytes": 0.45 * length, "byte_rate": 2e7}
    count_proxy_bytes(cluster, *arguments, kill_bytes=1.7 * length, **options)
    second_bytes, reset_count = count_proxy_bytes(cluster, *arguments, **options)
    assert reset_count >= 2
    # The shards have 3 times the length.
    assert second_bytes < 2.4 * length


def test_submission_downloads_no_parent_that_its_directory_has(create_cluster, tmp_path):
    """A plain safetensors model is saved with its fingerprint, unlike a LoRA adapter."""
    values, update = (
        np.random.default_rng(0).standard_normal((2, 64, 256), "f4"),
        tmp_path / "update.safetensors",
    )
    save_file({"layer.weight": values[0]}, tmp_path / "initial.safetensors")
    save_file({"layer.weight": values[0] + values[1] / 1000}, update)
    cluster = create_cluster(model=tmp_path / "initial.safetensors", aggregation={"privacy": "masked"})
    cluster.run_cli("model", "get", "--output", tmp_path / "parent", home="member-01")
    cluster.run_cli("submit", update, "--parent", tmp_path / "parent", home="member-02")
    # The home keeps every parent that it downloads.
    assert not (cluster.get_home("member-02") / "cache" / "models").exists()


def test_download_continues_after_resets_and_a_restart(create_cluster, tmp_path):
    """The payload is above the size that a client keeps in memory."""
    cluster = create_cluster(layout=write_sliced_layout(tmp_path, 1100), aggregation={"privacy": "masked"})
    length, arguments = (
        len(cluster.get_client().get_model().payload),
        ("model", "get", "--output", tmp_path / "model"),
    )
    count_proxy_bytes(cluster, *arguments, reset_bytes=10**7, kill_bytes=0.8 * length, byte_rate=5e7)
    assert count_proxy_bytes(cluster, *arguments, reset_bytes=10**7, byte_rate=5e7)[0] < 0.7 * length
    cluster.run_cli("model", "verify", tmp_path / "model", "--round", 0, home=MEMBER)
    cache = cluster.get_home(MEMBER) / "cache"
    assert [len(list((cache / name).iterdir())) for name in ("downloads", "models")] == [0, 1]
    assert (
        count_proxy_bytes(cluster, *arguments[:-1], tmp_path / "copy", reset_bytes=math.inf)[0]
        < 0.01 * length
    )
