"""Fixtures for tests with real processes. The harness is imported on use, so unit tests do not load it."""

import os
from contextlib import ExitStack, contextmanager

import hypothesis
import pytest

from tests.support.clock import ManualClock

WORKER_MEMORY_BYTES = 3 * 2**30
MAX_WORKER_COUNT = 16

# Some tests have host names of their own, which the developer's HTTPS_PROXY must not get.
os.environ["FEDVAULT_PROXY"] = "none"

# The servers and the commands do the same. Several workers' spinning BLAS threads slow a test a hundredfold.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

# A subprocess that crashes prints its threads' stacks.
os.environ["PYTHONFAULTHANDLER"] = "1"


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_auto_num_workers():
    """A cluster test keeps about two cores busy, but on a small machine it also waits for timers."""
    from fedvault.runtime.host_resources import count_usable_cores, read_available_memory

    worker_count = max(2, count_usable_cores() // 2)
    return max(1, min(worker_count, read_available_memory() // WORKER_MEMORY_BYTES, MAX_WORKER_COUNT))


@contextmanager
def _provide_cluster_factory(tmp_path_factory):
    from tests.cluster.harness import run_cluster

    with ExitStack() as stack:
        yield lambda *arguments, **options: stack.enter_context(
            run_cluster(tmp_path_factory.mktemp("cluster") / "cluster", *arguments, **options)
        )


@pytest.fixture
def create_cluster(tmp_path_factory):
    """A function with the options of harness.run_cluster. Its clusters end with the test."""
    with _provide_cluster_factory(tmp_path_factory) as factory:
        yield factory


@pytest.fixture(scope="module")
def create_module_cluster(tmp_path_factory):
    """Like create_cluster, for a fixture that the tests of one module share."""
    with _provide_cluster_factory(tmp_path_factory) as factory:
        yield factory


@pytest.fixture
def cluster(create_cluster):
    """A started cluster of 4 members with default settings."""
    return create_cluster()


@pytest.fixture
def clock():
    return ManualClock()


# Every run draws the same examples. `deadline` and `too_slow` would assert a duration.
hypothesis.settings.register_profile(
    "deterministic",
    derandomize=True,
    database=None,
    deadline=None,
    suppress_health_check=[hypothesis.HealthCheck.too_slow],
)
hypothesis.settings.load_profile("deterministic")
