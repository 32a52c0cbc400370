"""Fixtures for tests with real processes. The harness is imported on use, so unit tests do not load it."""

from contextlib import ExitStack, contextmanager

import pytest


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
