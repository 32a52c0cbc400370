import pytest

from tests.integrations.tasks import create_task_factory


@pytest.fixture(scope="module")
def module_privacy():
    """These tests compare the certified tensors with the trained ones. test_masked_tasks.py has masks."""
    return "plaintext"


@pytest.fixture
def create_task(cluster):
    with create_task_factory(cluster) as factory:
        yield factory


@pytest.fixture
def pretrained_cluster(create_cluster, tmp_path):
    """A cluster whose model 0 is a new adapter of distilgpt2."""
    import torch

    from tests.integrations.training import create_pretrained_model

    torch.manual_seed(0)
    create_pretrained_model().save_pretrained(tmp_path / "initial")
    return create_cluster(model=tmp_path / "initial")
