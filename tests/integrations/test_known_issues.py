"""Expected failures that need the extras. tests/known_issues has the others."""

import pytest

pytest.importorskip("peft")

from peft import LoraConfig

from fedvault import InvalidInputError
from fedvault.adapters.peft_models import load_adapter_tensors
from tests.cluster.harness import SMALL_MODEL, TIMEOUT
from tests.integrations import training
from tests.integrations.trainers import copy_adapter
from tests.known_issues.support import KnownIssueError, known_issue


@known_issue
def test_mapping_that_was_trained_elsewhere_with_another_alpha_is_refused(cluster):
    client, config = cluster.get_client("member-00"), LoraConfig.from_pretrained(SMALL_MODEL)
    parent = client.get_model()
    config.lora_alpha *= 8
    model = training.load_tiny_model(config=config)
    load_adapter_tensors(model, {name: values + 0.321 for name, values in parent.tensors.items()})
    tensors = copy_adapter(model, parent.spec)
    # No model of this process has the tensors any longer.
    load_adapter_tensors(model, parent.tensors)
    try:
        client.submit_update(tensors, parent=parent, timeout=TIMEOUT)
    except InvalidInputError:
        return
    raise KnownIssueError("the wrong training is certified")
