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


def pytest_generate_tests(metafunc):
    if metafunc.definition.get_closest_marker("plaintext") and "module_privacy" in metafunc.fixturenames:
        metafunc.parametrize("module_privacy", ["plaintext"], indirect=True, scope="module")


@contextmanager
def _provide_cluster_factory(tmp_path_factory, privacy):
    from tests.cluster.harness import run_cluster

    def create_cluster(*arguments, aggregation=None, **options):
        directory = tmp_path_factory.mktemp("cluster") / "cluster"
        aggregation = {"privacy": privacy} | (aggregation or {})
        return stack.enter_context(run_cluster(directory, *arguments, aggregation=aggregation, **options))

    with ExitStack() as stack:
        yield create_cluster


@pytest.fixture(scope="module")
def module_privacy(request):
    """The privacy of a module's shared clusters. Its tests with the `plaintext` marker share other ones."""
    return getattr(request, "param", "masked")


@pytest.fixture
def privacy(module_privacy):
    """The privacy of a test's own clusters. A test parametrizes this to run with both."""
    return module_privacy


@pytest.fixture
def create_cluster(tmp_path_factory, privacy):
    """A function with the options of harness.run_cluster. Its clusters end with the test."""
    with _provide_cluster_factory(tmp_path_factory, privacy) as factory:
        yield factory


@pytest.fixture(scope="module")
def create_module_cluster(tmp_path_factory, module_privacy):
    """Like create_cluster, for a fixture that the tests of one module share."""
    with _provide_cluster_factory(tmp_path_factory, module_privacy) as factory:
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
