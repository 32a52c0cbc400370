"""Known issues of submissions that are interrupted, or that skip the client's checks."""

from unittest import mock

import numpy as np
import pytest

from fedvault import Client, RefusedError, UnavailableError
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT, copy_home
from tests.cluster.task_support import create_task
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.interrupted_submissions import CrashError, submit_until_reserved
from tests.support.storage import locate_shards

MEMBER = "member-00"


@known_issue
def test_member_that_loses_its_outbox_and_its_shards_submits_another(cluster):
    first, second = (cluster.create_update(MEMBER, seed) for seed in (1, 2))
    submit_until_reserved(cluster, MEMBER, first)
    cluster.delete_from_home(MEMBER, "outbox")
    cluster.wipe(*cluster.list_names("storage"))
    cluster.start()
    try:
        cluster.get_client(MEMBER).submit_update(second, 1, timeout=TIMEOUT)
    except RefusedError as error:
        assert error.code == "conflict"
        raise KnownIssueError("the member misses the round") from error


@known_issue
def test_member_whose_reserved_update_is_revoked_submits_another(cluster):
    """The update's first certificate is in an abandoned round, so it can be revoked before its second."""
    client, parent = cluster.get_client(MEMBER), cluster.get_client().get_model()
    first, second = (cluster.create_update(MEMBER, seed) for seed in (1, 2))
    client.submit_update(first, parent=parent, timeout=TIMEOUT)
    execute_proposal(cluster, "--rollback", 0)
    with (
        mock.patch.object(client.session.ledger, "submit_record", side_effect=CrashError),
        pytest.raises(CrashError),
    ):
        client.submit_update(first, parent=parent, timeout=TIMEOUT)
    cluster.run_cli("revoke", "--round", 1, "--reason", "test", home=MEMBER)
    try:
        client.submit_update(second, parent=parent, timeout=TIMEOUT)
    except RefusedError as error:
        assert error.code == "conflict"
        raise KnownIssueError("the member misses the round") from error


@known_issue
def test_near_copy_that_skips_the_checks_is_not_saved_in_a_second_task(cluster, tmp_path):
    cluster.run_round().save(tmp_path)
    create_task(cluster, "second", model=tmp_path)
    update, first, second = (
        cluster.create_update(MEMBER, 2),
        *(cluster.get_client(MEMBER, task) for task in ("default", "second")),
    )
    first.submit_update(update, parent=first.get_model(timeout=TIMEOUT), timeout=TIMEOUT)
    near_copy = {name: values * (1 + 2**-20) for name, values in update.items()}
    try:
        second.submit_update(
            near_copy, parent=second.get_model(timeout=TIMEOUT), skip_checks=True, timeout=TIMEOUT
        )
    except RefusedError as error:
        assert error.code == "replay"
        return
    raise KnownIssueError("both tasks have certified the same training")


def submit_near_copy(client, update, parent):
    try:
        client.submit_update(update, parent=parent, timeout=TIMEOUT)
    except RefusedError as error:
        assert error.code == "replay"
        return
    raise KnownIssueError("two rounds have certified the same training")


@known_issue
def test_near_copy_from_another_copy_of_the_home_is_refused(cluster, tmp_path):
    parent, update = cluster.get_client().get_model(), cluster.create_update(MEMBER, 1)
    copy_home(cluster.get_home(MEMBER), tmp_path / "home")
    cluster.run_round()
    execute_proposal(cluster, "--rollback", 0)
    with Client(tmp_path / "home") as client:
        submit_near_copy(client, {name: values * (1 + 2**-20) for name, values in update.items()}, parent)


def repeat_round_with_momentum(create_cluster, training_ratio):
    """Return a client, model 1, and a function that creates an update of it from a seed and a momentum.

    A rollback has restored model 1 after the member's input with seed 1 and momentum 0.8. The training's
    size is `training_ratio` times that of the last model's change.
    """
    cluster = create_cluster(plan={"momentum": 0.8})
    previous, parent = cluster.get_client().get_model(), cluster.run_round()

    def create_update(seed, momentum):
        generator, update = np.random.default_rng(seed), {}
        for name, values in parent.tensors.items():
            step = values - previous.tensors[name]
            training = training_ratio * step.std() * generator.standard_normal(values.shape, np.float32)
            update[name] = values + momentum * step + training
        return update

    client = cluster.get_client(MEMBER)
    client.submit_update(create_update(1, 0.8), parent=parent, timeout=TIMEOUT)
    cluster.run_round(cluster.members[1:])
    execute_proposal(cluster, "--rollback", 1)
    return client, parent, create_update


@known_issue
def test_same_training_under_another_momentum_is_refused(create_cluster):
    """The training is as large as the momentum term, so another momentum gives another direction."""
    client, parent, create_update = repeat_round_with_momentum(create_cluster, 1.0)
    submit_near_copy(client, create_update(1, 0.0), parent)


@known_issue
def test_new_training_that_is_small_beside_the_momentum_is_saved(create_cluster):
    """The training is as small as at the end of a decaying schedule."""
    client, parent, create_update = repeat_round_with_momentum(create_cluster, 0.01)
    try:
        client.submit_update(create_update(2, 0.8), parent=parent, timeout=TIMEOUT)
    except RefusedError as error:
        assert "nearly equals" in str(error)
        raise KnownIssueError("the momentum counts toward the radius of a near copy") from error


@known_issue
def test_sgd_with_another_seed_is_saved_after_a_rollback(cluster):
    client = cluster.get_client(MEMBER)
    parent = client.get_model()

    def train_epoch(data_seed, order_seed):
        """Each of 32 steps has the loss `|values - example|^2 / 2` and the learning rate 1e-4."""
        generator, update = np.random.default_rng(data_seed), {}
        for name, values in parent.tensors.items():
            examples = generator.standard_normal((32, *values.shape), np.float32)
            for example in np.random.default_rng(order_seed).permutation(examples):
                values = values - np.float32(1e-4) * (values - example)
            update[name] = values
        return update

    client.submit_update(train_epoch(1, 1), parent=parent, timeout=TIMEOUT)
    cluster.run_round(cluster.members[1:])
    assert MEMBER in [item.member for item in client.get_model(1).manifest.inputs]
    execute_proposal(cluster, "--rollback", 0)
    parent = client.wait_for_parent(timeout=TIMEOUT)
    try:
        client.submit_update(train_epoch(1, 2), parent=parent, timeout=TIMEOUT)
    except RefusedError as error:
        assert "use other data or AdamW" in str(error)
        client.submit_update(train_epoch(2, 2), parent=parent, timeout=TIMEOUT)
        raise KnownIssueError("another order of the examples gives the same direction") from error


@known_issue
def test_16_bit_update_is_saved_by_round_number_while_the_parents_holders_are_down(create_cluster):
    cluster = create_cluster(storage={"data_shards": 2, "parity_shards": 1})
    parent = cluster.run_round()
    cluster.kill(*locate_shards(cluster, 1))
    update = {
        name: values.astype("float16") for name, values in cluster.create_update(MEMBER, 2, parent).items()
    }
    try:
        cluster.get_client(MEMBER).submit_update(update, 2, timeout=10)
    except UnavailableError as error:
        cluster.get_client(MEMBER).submit_update(update, parent=parent, timeout=TIMEOUT)
        raise KnownIssueError("the submission waits for the parent") from error
