"""The demo's check of memory, against its measured peak of 20.1 GB on a host of 24 GB (journal/2301)."""

import shutil
from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from fedvault.errors import UnavailableError
from fedvault.local_cluster import resources
from fedvault.local_cluster.creation import create_cluster, create_default_settings
from fedvault.local_cluster.synthetic import load_layout
from fedvault.services.aggregator import slice_store


@pytest.fixture(scope="module")
def genesis(tmp_path_factory):
    directory = tmp_path_factory.mktemp("demo") / "cluster"
    value = create_cluster(directory, create_default_settings(40), *load_layout(), 20000)
    shutil.rmtree(directory)
    return value


@pytest.mark.parametrize(
    ("total_bytes", "available_bytes", "worker_count", "is_accepted"),
    [
        (16e9, 16e9, 2, False),
        (24e9, 19e9, 2, False),
        (24e9, 21e9, 2, True),
        (24e9, 20e9, 6, False),
        (24 * 2**30, 24e9, 8, True),
        (134e9, 24e9, 2, False),
        (134e9, 28e9, 2, True),
    ],
)
def test_host_must_have_the_measured_peak(
    genesis, tmp_path, monkeypatch, total_bytes, available_bytes, worker_count, is_accepted
):
    monkeypatch.setattr(slice_store, "read_memory_limit", lambda: int(total_bytes))
    monkeypatch.setattr(resources, "read_available_memory", lambda: available_bytes)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: SimpleNamespace(free=10**12))
    with nullcontext() if is_accepted else pytest.raises(UnavailableError, match="of memory"):
        resources.check_resources(genesis, tmp_path, 3, worker_count)
