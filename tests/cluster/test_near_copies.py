"""Repeated training enters no second sum, and new training is not mistaken for it."""

from contextlib import closing
from functools import partial
from unittest import mock

import numpy as np
import pytest
from safetensors.numpy import save_file

from fedvault import Client, RefusedError, UnavailableError
from fedvault.adapters.payload import get_dtype
from fedvault.adapters.reader import build_payload
from fedvault.client.submitting.signed_updates import SignedUpdate
from fedvault.formats.encoding import encode
from fedvault.integrations.participant import Participant
from fedvault.integrations.updates import RepeatedUpdateError, add_momentum
from fedvault.shards.fingerprints import compute_fingerprint
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import PRIVACIES, TIMEOUT, copy_home
from tests.cluster.task_support import create_task
from tests.support.faulty_rounds import flatten_tensors
from tests.support.interrupted_submissions import CrashError, create_near_copy, submit_until_uploaded
from tests.support.storage import delete_round_shards

MEMBER = "member-00"


def assert_refused(client, update, parent):
    with pytest.raises(RefusedError, match="nearly equals that of round") as caught:
        client.submit_update(update, parent=parent, timeout=TIMEOUT)
    assert caught.value.code == "replay"


@pytest.mark.parametrize("privacy", PRIVACIES)
@pytest.mark.parametrize("event", ["rollback", "second_task"])
def test_near_copy_from_another_copy_of_the_home_is_refused(create_cluster, tmp_path, privacy, event):
    cluster = create_cluster(aggregation={"privacy": privacy})
    home = copy_home(cluster.get_home(MEMBER), tmp_path / "home")
    cluster.run_round().save(tmp_path / "model")
    update, task = cluster.create_update(MEMBER, 2), "default" if event == "rollback" else "second"
    cluster.run_round()
    if event == "rollback":
        execute_proposal(cluster, "--rollback", 1)
    else:
        create_task(cluster, task, model=tmp_path / "model")
    with Client(home, task=task) as client:
        parent = client.wait_for_parent(timeout=TIMEOUT)
        assert_refused(client, create_near_copy(update), parent)
        client.submit_update(cluster.create_update(MEMBER, 9, parent), parent=parent, timeout=TIMEOUT)


def take_sign_step(start, seed=0, step=1e-3):
    generator = np.random.default_rng(seed)
    return {
        name: item + generator.choice(np.float32([-step, step]), item.shape) for name, item in start.items()
    }


@pytest.mark.parametrize("momentum", [0.0, 0.8])
def test_restored_home_refuses_a_near_copy_of_a_dithered_update(create_cluster, tmp_path, momentum):
    cluster = create_cluster(plan={"momentum": momentum}, aggregation={"privacy": "masked"})
    previous, parent = cluster.get_client().get_model(), cluster.run_round()
    home = copy_home(cluster.get_home(MEMBER), tmp_path / "home")
    start = add_momentum(parent.tensors, previous.tensors, momentum)
    cluster.get_client(MEMBER).submit_update(take_sign_step(start), parent=parent, timeout=TIMEOUT)
    cluster.run_round(cluster.members[1:])
    execute_proposal(cluster, "--rollback", 1)
    with Client(home) as restored:
        assert_refused(restored, create_near_copy(take_sign_step(start)), parent)
        assert_refused(restored, take_sign_step(start, step=5e-4), parent)
        assert (
            restored.submit_update(take_sign_step(start, 1), parent=parent, timeout=TIMEOUT).round_number == 4
        )


@pytest.mark.parametrize("momentum", [0.0, 0.8])
@pytest.mark.parametrize("training", ["sign_step", "bfloat16", "float16", "bfloat16_change"])
def test_restored_home_refuses_a_near_copy_that_is_off_the_grid(create_cluster, tmp_path, training, momentum):
    """The stored update's noise exceeds the radius. The copy gets none, and a key is rotated in between."""
    values = np.random.default_rng(0).uniform(0.6, 0.9, (64, 128)).astype(np.float32)
    save_file({"weight": values}, path := tmp_path / "model-0.safetensors")
    cluster = create_cluster(model=path, plan={"momentum": momentum}, aggregation={"privacy": "masked"})
    previous, parent = cluster.get_client().get_model(), cluster.run_round()
    start = add_momentum(parent.tensors, previous.tensors, momentum)["weight"]
    dtype, unit = (np.float16, 2.0**-11) if training == "float16" else (get_dtype("bfloat16"), 2.0**-8)

    def create_update(seed, deviation=0.0, scale=1.0):
        generator, rounded = np.random.default_rng(seed), start.astype(dtype).astype(np.float32)
        if training == "sign_step":
            change = unit * generator.choice([-1, 1], start.shape)
        else:
            change = unit * generator.choice([-2, -1, 0, 1, 2], start.shape, p=[0.1, 0.2, 0.4, 0.2, 0.1])
        change += deviation * change.std() * generator.standard_normal(start.shape)
        return {"weight": ((rounded if training.endswith("16") else start) + scale * change).astype("f4")}

    client = cluster.get_client(MEMBER)
    client.submit_update(create_update(1), parent=parent, timeout=TIMEOUT)
    cluster.run_round(cluster.members[1:])
    assert measure_noise(client, 2, create_update(1)).std() > 0.2 * unit
    cluster.run_cli("keys", "rotate", "decryption", home=MEMBER)
    execute_proposal(cluster, "--rollback", 1)
    cluster.delete_from_home(MEMBER, "training")
    for deviation, scale in [(0.03, 1.0), (0.07, 1.0), (0.03, 1.1)]:
        assert_refused(cluster.get_client(MEMBER), create_update(1, deviation, scale), parent)
        cluster.delete_from_home(MEMBER, "training")
    client = cluster.get_client(MEMBER)
    assert client.submit_update(create_update(1, 0.3), parent=parent, timeout=TIMEOUT).round_number == 4


def test_restored_home_refuses_a_near_copy_of_a_coarsely_rounded_update(create_cluster, tmp_path, caplog):
    cluster = create_cluster(aggregation={"privacy": "masked", "initial_bound": 2**24 * 1e-3})
    home, client = copy_home(cluster.get_home(MEMBER), tmp_path / "home"), cluster.get_client(MEMBER)
    parent = client.get_model()

    def create_update(seed):
        draw = partial(np.random.default_rng(seed).standard_normal, dtype=np.float32)
        return {name: values + 5e-4 * draw(values.shape) for name, values in parent.tensors.items()}

    client.submit_update(create_update(1), parent=parent, timeout=TIMEOUT)
    assert "rounds the update's change" in caplog.text
    cluster.run_round(cluster.members[1:])
    execute_proposal(cluster, "--rollback", 0)
    with Client(home) as restored:
        assert_refused(restored, create_near_copy(create_update(1)), parent)
        assert restored.submit_update(create_update(2), parent=parent, timeout=TIMEOUT).round_number == 3


def measure_noise(client, round_number, update):
    return flatten_tensors(client.open_update(round_number).tensors) - flatten_tensors(update)


@pytest.mark.parametrize("dtype", ["float32", "bfloat16"])
@pytest.mark.parametrize("momentum", [0.0, 0.8])
def test_first_step_of_adam_after_a_programs_own_momentum_has_noise(
    create_cluster, tmp_path, dtype, momentum
):
    """The program may also ignore the plan's momentum. A retry from another process has the same bytes."""
    values = np.random.default_rng(0).normal(0, 0.005, (64, 128)).astype(get_dtype(dtype))
    save_file({"weight": values}, path := tmp_path / "model-0.safetensors")
    cluster = create_cluster(model=path, plan={"momentum": 0.8}, aggregation={"privacy": "masked"})
    previous, parent = cluster.get_client().get_model(), cluster.run_round()
    start = add_momentum(parent.tensors, previous.tensors, momentum)["weight"].astype(values.dtype)
    update = {"weight": take_sign_step({"weight": start})["weight"].astype(values.dtype)}
    client = cluster.get_client(MEMBER)
    with pytest.raises(CrashError), mock.patch.object(SignedUpdate, "certify", side_effect=CrashError):
        client.submit_update(update, parent=parent, timeout=TIMEOUT)
    with Client(cluster.get_home(MEMBER)) as restarted:
        assert restarted.submit_update(update, parent=parent, timeout=TIMEOUT).round_number == 2
    assert 2e-4 < np.abs(measure_noise(client, 2, update)).mean() < 3e-4


def test_noise_around_the_momentum_does_not_cancel_after_a_rollback(create_cluster):
    """The integration has the previous model, so the client does not read it again."""
    cluster = create_cluster(plan={"momentum": 0.8}, aggregation={"privacy": "masked"})
    parent, noises = cluster.run_round(), []
    with (
        closing(Participant(cluster.get_home(MEMBER), timeout=TIMEOUT)) as participant,
        mock.patch("fedvault.client.submitting.model_replays.read_earlier_model", side_effect=AssertionError),
    ):
        for number in (2, 4):
            participant.join(number)
            with mock.patch.object(participant, "join"):
                participant.complete_round(
                    number, update := take_sign_step(participant.start_tensors, number)
                )
            noises.append(measure_noise(cluster.get_client(MEMBER), number, update))
            for _ in range(2):
                execute_proposal(cluster, "--rollback", parent.round_number)
    assert min(map(np.std, noises)) > 2e-4 and abs(np.corrcoef(noises)[0, 1]) < 0.1


def test_lost_previous_model_stops_only_a_program_that_may_have_added_momentum(create_cluster):
    cluster = create_cluster(plan={"momentum": 0.8}, aggregation={"privacy": "masked"})
    cluster.run_round()
    update = take_sign_step((parent := cluster.run_round()).tensors)
    delete_round_shards(cluster, 1)
    cluster.start(*cluster.list_names("aggregator"))
    with pytest.raises(UnavailableError, match="cannot read model 1, which the noise"):
        cluster.get_client(MEMBER).submit_update(update, parent=parent, timeout=TIMEOUT)

    with (
        mock.patch("fedvault.integrations.participant.MOMENTUM_TIMEOUT_SECONDS", 2),
        closing(Participant(cluster.get_home(MEMBER), timeout=TIMEOUT)) as interrupted,
        closing(Participant(cluster.get_home(other := cluster.members[1]), timeout=TIMEOUT)) as participant,
    ):
        # The failed call has left its update in the outbox.
        with (
            mock.patch("fedvault.integrations.participant.RETRY_DELAY_SECONDS", np.inf),
            pytest.raises(UnavailableError, match="cannot read model 1, which the noise"),
        ):
            interrupted.join()
        participant.join()
        with mock.patch.object(participant, "join"):
            participant.complete_round(3, update := take_sign_step(participant.start_tensors, 1))
    assert np.std(measure_noise(cluster.get_client(other), 3, update)) > 2e-4


def test_interrupted_update_keeps_its_noise_if_the_restart_has_no_momentum(create_cluster):
    cluster = create_cluster(plan={"momentum": 0.8}, aggregation={"privacy": "masked"})
    previous, parent = cluster.get_client().get_model(), cluster.run_round()
    update = take_sign_step(add_momentum(parent.tensors, previous.tensors, 0.8))
    submit_until_uploaded(cluster.get_client(MEMBER), update, parent=parent)
    for member in cluster.members[1:]:
        other_update = cluster.create_update(member, 2, parent)
        cluster.get_client(member).submit_update(other_update, parent=parent, timeout=TIMEOUT)
    with (
        closing(Participant(cluster.get_home(MEMBER), timeout=TIMEOUT)) as participant,
        mock.patch.object(Client, "get_model", side_effect=UnavailableError("an outage")) as get_model,
    ):
        assert participant.join().round_number == 2
    assert get_model.called
    assert np.std(measure_noise(cluster.get_client(MEMBER), 2, update)) > 2e-4


def repeat_round_with_momentum(create_cluster, privacy, training_ratio):
    """Return a client, model 1, and a function that creates an update of it from a seed and a momentum.

    A rollback has restored model 1 after the member's input with seed 1 and momentum 0.8. The training's
    size is `training_ratio` times that of the last model's change.
    """
    cluster = create_cluster(plan={"momentum": 0.8}, aggregation={"privacy": privacy})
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


@pytest.mark.parametrize("privacy", PRIVACIES)
def test_same_training_under_another_momentum_is_refused(create_cluster, privacy):
    """The training is as large as the momentum term, so another momentum gives another direction."""
    client, parent, create_update = repeat_round_with_momentum(create_cluster, privacy, 1.0)
    assert_refused(client, create_update(1, 0.0), parent)


@pytest.mark.parametrize("privacy", PRIVACIES)
def test_new_training_that_is_small_beside_the_momentum_is_saved(create_cluster, privacy):
    """The training is as small as at the end of a decaying schedule."""
    client, parent, create_update = repeat_round_with_momentum(create_cluster, privacy, 0.01)
    assert client.submit_update(create_update(2, 0.8), parent=parent, timeout=TIMEOUT).round_number == 4


@pytest.mark.parametrize("tasks", [("default", "second"), ("second", "default")])
def test_equal_change_of_a_model_and_of_its_export_is_refused(create_cluster, tmp_path, tasks):
    """The change is about as small as the rounding, so the two adapters are far apart."""
    values = np.random.default_rng(0).normal(0, 0.05, (64, 128)).astype(get_dtype("bfloat16"))
    save_file({"weight": values}, path := tmp_path / "model-0.safetensors")
    cluster = create_cluster(model=path, aggregation={"privacy": "masked"})
    (model := cluster.run_round()).save(path := tmp_path / "model-1.safetensors")
    assert create_task(cluster, "second", model=path).fingerprint != model.fingerprint

    def create_submission(task, seed):
        parent, generator = (
            cluster.get_client(task=task).wait_for_parent(timeout=TIMEOUT),
            np.random.default_rng(seed),
        )
        deviation = np.float32(flatten_tensors(parent.tensors).std() / 500)
        update = {
            name: values + deviation * generator.standard_normal(values.shape, np.float32)
            for name, values in parent.tensors.items()
        }
        return cluster.get_client(MEMBER, task), update, parent

    for task, seed in zip(tasks, (1, 2), strict=True):
        if seed == 2:
            assert_refused(*create_submission(task, 1))
        client, update, parent = create_submission(task, seed)
        client.submit_update(update, parent=parent, timeout=TIMEOUT)


def train_with_sgd(start, order_seed):
    """Each of an epoch's 32 steps has the loss `|values - example|^2 / 2` and the learning rate 1e-4."""
    generator, update = np.random.default_rng(1), {}
    for name, values in start.items():
        examples = generator.standard_normal((32, *values.shape), np.float32)
        for example in np.random.default_rng(order_seed).permutation(examples):
            values = values - np.float32(1e-4) * (values - example)
        update[name] = values
    return update


@pytest.mark.parametrize("privacy", PRIVACIES)
def test_integration_with_sgd_continues_after_a_rollback(create_cluster, privacy):
    """Every order of the examples gives the same direction, and so does a second epoch."""
    cluster = create_cluster(aggregation={"privacy": privacy})
    client = cluster.get_client(MEMBER)
    parent = client.get_model()
    client.submit_update(train_with_sgd(parent.tensors, 1), parent=parent, timeout=TIMEOUT)
    cluster.run_round(cluster.members[1:])
    execute_proposal(cluster, "--rollback", 0)
    with closing(Participant(cluster.get_home(MEMBER), timeout=TIMEOUT)) as participant:
        number = participant.join().next_round
        with pytest.raises(RepeatedUpdateError):
            participant.complete_round(number, update := train_with_sgd(parent.tensors, 2))
        for member in cluster.members[1:]:
            other = cluster.create_update(member, number, parent)
            cluster.get_client(member).submit_update(other, parent=parent, timeout=TIMEOUT)
        model = participant.complete_round(number, update := train_with_sgd(update, 3))
    assert MEMBER in [item.member for item in model.manifest.inputs]
    saved = client.open_update(number) if privacy == "masked" else client.get_update(number, MEMBER)
    actual, expected = (
        flatten_tensors(item) - flatten_tensors(parent.tensors) for item in (saved.tensors, update)
    )
    error = np.linalg.norm(actual - expected) / np.linalg.norm(expected)
    assert 0.5 < error < 0.65 if privacy == "masked" else error == 0
    assert actual @ expected / (expected @ expected) == pytest.approx(1, abs=0.1)


def test_old_adapter_is_refused_on_a_later_parent_without_its_own_parents_sketch(create_cluster):
    cluster = create_cluster(aggregation={"privacy": "masked"})
    update, parent = cluster.create_update(MEMBER, 1), cluster.run_round()
    (path,) = cluster.get_home(MEMBER).glob("training/*/sketches/parents")
    path.unlink()
    assert_refused(cluster.get_client(MEMBER), create_near_copy(update), parent)
    assert len(cluster.run_round().manifest.inputs) == len(cluster.members)


def test_steady_training_of_a_converged_model_is_saved(create_cluster):
    """Each site's change is the same in every round, and 50 times as large as their mean."""
    cluster = create_cluster(aggregation={"privacy": "masked"})
    model = cluster.get_client().get_model()
    for number in (1, 2, 3):
        for member, factor in zip(cluster.members, (1, -1, 1, -0.92), strict=True):
            update = {
                name: values + np.random.default_rng(0).normal(0, 1e-3, values.shape).astype("f4") * factor
                for name, values in model.tensors.items()
            }
            cluster.get_client(member).submit_update(update, parent=model, timeout=TIMEOUT)
        model = cluster.get_client().wait_for_model(number, timeout=TIMEOUT)
        assert len(model.manifest.inputs) == len(cluster.members)


@pytest.mark.parametrize("training", ["sign_step", "bfloat16", "float32"])
def test_integration_dithers_a_grid_around_the_momentum_and_still_refuses_its_repeat(
    create_cluster, caplog, training
):
    cluster = create_cluster(plan={"momentum": 0.8}, aggregation={"privacy": "masked"})
    parent = cluster.run_round()

    def train_tensor(values):
        change = np.random.default_rng(0).normal(0, 1e-3, values.shape).astype(np.float32)
        if training == "bfloat16":
            rounded = values.astype(get_dtype("bfloat16"))
            change = (rounded + change).astype(rounded.dtype).astype(np.float32) - rounded
        return values + (np.sign(change) * np.float32(1e-3) if training == "sign_step" else change)

    with closing(Participant(cluster.get_home(MEMBER), timeout=TIMEOUT)) as participant:
        participant.join()
        update = {name: train_tensor(values) for name, values in participant.start_tensors.items()}
        for member in cluster.members[1:]:
            other = cluster.create_update(member, 2, parent)
            cluster.get_client(member).submit_update(other, parent=parent, timeout=TIMEOUT)
        participant.complete_round(2, update)
        saved = cluster.get_client(MEMBER).open_update(2).tensors
        noise = np.mean(np.abs(flatten_tensors(saved) - flatten_tensors(update)))
        low, high = {"sign_step": (2e-4, 3e-4), "bfloat16": (2e-6, 1e-4), "float32": (0, 1e-7)}[training]
        assert low <= noise < high and ("noise of up to" in caplog.text) == (training != "float32")
        execute_proposal(cluster, "--rollback", 1)
        with pytest.raises(RepeatedUpdateError):
            participant.complete_round(participant.join(4).next_round, update)


def test_new_training_that_is_small_beside_the_parents_rounding_is_saved(create_cluster, tmp_path):
    values = np.random.default_rng(0).normal(0, 0.05, (64, 128)).astype(get_dtype("bfloat16"))
    save_file({"weight": values}, path := tmp_path / "model-0.safetensors")
    cluster = create_cluster(model=path, aggregation={"privacy": "masked"})
    client, parent = cluster.get_client(MEMBER), cluster.run_round()

    def create_update(seed):
        start = parent.tensors["weight"].astype(values.dtype).astype(np.float32)
        return {
            "weight": (start + np.random.default_rng(seed).normal(0, 3e-6, start.shape)).astype(values.dtype)
        }

    client.submit_update(create_update(1), parent=parent, timeout=TIMEOUT)
    cluster.run_round(cluster.members[1:])
    execute_proposal(cluster, "--rollback", 1)
    near_copy = create_update(1)
    near_copy["weight"].view(np.uint16).ravel()[np.abs(near_copy["weight"]).argmin()] ^= 1
    assert_refused(client, near_copy, parent)
    assert client.submit_update(create_update(2), parent=parent, timeout=TIMEOUT).round_number == 4


def test_no_query_has_the_fingerprint_of_a_refused_masked_adapter(create_cluster):
    cluster = create_cluster(aggregation={"privacy": "masked"})
    client, update = cluster.get_client(MEMBER), cluster.create_update(MEMBER, 1)
    parent, ledger = cluster.run_round(), client.session.ledger
    assert_refused(client, refused := create_near_copy(update), parent)
    execute_proposal(cluster, "--rollback", 1)
    with mock.patch.object(ledger, "run_query", wraps=ledger.run_query) as run_query:
        assert_refused(client, {name: values + np.float32(1e-7) for name, values in refused.items()}, parent)
    fingerprint = compute_fingerprint(build_payload(refused, cluster.genesis.spec))
    assert run_query.called and not any(
        fingerprint in bytes(encode(call.args[0])) for call in run_query.call_args_list
    )
