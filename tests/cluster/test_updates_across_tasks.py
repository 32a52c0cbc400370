"""An update is refused in a second task, also in another dtype or with other last bits."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedvault import RefusedError
from fedvault.adapters.reader import build_payload
from fedvault.adapters.writer import save_adapter
from tests.cluster.harness import TIMEOUT
from tests.cluster.task_support import create_task

MEMBER = "member-00"


def submit_update(cluster, task, tensors):
    client = cluster.get_client(MEMBER, task)
    return client.submit_update(tensors, parent=client.get_model(timeout=TIMEOUT), timeout=TIMEOUT)


def assert_replay(cluster, task, tensors, expected_phrase):
    with pytest.raises(RefusedError, match=expected_phrase) as caught:
        submit_update(cluster, task, tensors)
    assert caught.value.code == "replay"


def test_same_values_are_refused_in_a_task_with_another_dtype(cluster, tmp_path):
    """The tasks have different parents, so only the fingerprints can show the repetition."""
    model = cluster.get_client().get_model()
    spec = replace(model.spec, dtype="float16")
    initial, first, second, third = (
        {name: values.astype(np.float16) for name, values in cluster.create_update(MEMBER, seed).items()}
        for seed in range(1, 5)
    )
    save_adapter(tmp_path, build_payload(initial, spec), spec)
    assert create_task(cluster, "half", model=tmp_path).spec.dtype == "float16"
    submit_update(cluster, "half", first)
    assert_replay(cluster, "default", first, "submitted it in round 1 of task 'half'")
    submit_update(cluster, "default", second)
    cluster.run_round(cluster.members[1:], "half")
    assert_replay(cluster, "half", second, "submitted it in round 1, ")
    assert submit_update(cluster, "half", third).round_number == 2


def test_near_copy_is_refused_in_each_task_with_the_same_parent(cluster, tmp_path):
    cluster.run_round().save(tmp_path)
    create_task(cluster, "second", model=tmp_path)
    update = cluster.create_update(MEMBER, 2)
    near_copy = {name: values * (1 + 2**-20) for name, values in update.items()}
    submit_update(cluster, "second", update)
    assert_replay(cluster, "default", near_copy, "nearly equals that of round 1 of task 'second'")
    cluster.run_round(cluster.members[1:], "second")
    assert_replay(cluster, "default", near_copy, "nearly equals that of round 1 of task 'second'")
    assert submit_update(cluster, "default", cluster.create_update(MEMBER, 3)).round_number == 2
