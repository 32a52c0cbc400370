"""Rounds of whole models through the command line, masked and in plaintext."""

import numpy as np
import pytest
from safetensors.numpy import save_file

from fedvault import RefusedError
from fedvault.adapters.payload_files import read_model_fingerprint
from fedvault.adapters.reader import create_spec
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT, run_cli
from tests.support import independent_verifier
from tests.support.independent_exports import compute_saved_tensors
from tests.support.state_dicts import create_state, load_state, save_checkpoint

STATE = create_state()
CONSTANT_NAMES = {"norm.num_batches_tracked", "position_ids", "is_visible", "causal_mask"}


def train_state(parent, seed):
    """Running statistics change by far more than a plaintext round admits for a parameter."""
    generator, state = np.random.default_rng(seed), dict(parent)
    for name in sorted(parent.keys() - CONSTANT_NAMES):
        change = generator.normal(0, 0.01, parent[name].shape) + (200 if name.endswith("running_var") else 0)
        state[name] = np.asarray(parent[name] + change).astype(parent[name].dtype)
    if "lm_head.weight" in state:
        state |= {"lm_head.weight": state["embed.weight"].copy(), "norm.num_batches_tracked": np.array(seed)}
    return state


def assert_mean(model, updates, privacy):
    assert {name: item.dtype for name, item in model.items()} == {
        name: item.dtype for name, item in STATE.items()
    }
    assert np.array_equal(model["lm_head.weight"], model["embed.weight"])
    for name, values in model.items():
        if name in CONSTANT_NAMES:
            assert np.array_equal(values, STATE[name])
        else:
            expected = np.mean([update[name].astype(np.float64) for update in updates], 0)
            tolerance = 2**-8 if values.itemsize == 2 else 1e-4
            # A masked model's delta has 15 bits of the largest change in its row, here 200 / 1024.
            absolute_tolerance = 2e-5 * (64 if name.endswith("running_mean") else 1)
            # A masked sender dithers each 16-bit value by up to half a unit.
            units = np.mean([np.spacing(np.abs(update[name])).astype(np.float64) for update in updates], 0)
            noise = units / 2 * (values.itemsize == 2 and privacy == "masked")
            errors = np.abs(values.astype(np.float64) - expected)
            assert np.all(errors <= tolerance * np.abs(expected) + absolute_tolerance + noise), name


@pytest.mark.parametrize("privacy", ["masked", "plaintext"])
def test_sharded_checkpoint_is_averaged_and_audited(create_cluster, tmp_path, privacy):
    settings = {"privacy": privacy}
    cluster = create_cluster(model=save_checkpoint(tmp_path / "model-0", STATE, 3), aggregation=settings)
    output = tmp_path / "global"
    cluster.run_cli("model", "get", "--output", output)
    for number in (1, 2):
        parent = load_state(output / "model.safetensors")
        updates = [train_state(parent, 4 * number + index) for index in range(4)]
        error = cluster.run_cli("submit", output, "--parent", output, home="member-00", expected_status=2)
        assert "equals its" in error["message"] and "PEFT" not in error["message"]
        for index, member in enumerate(cluster.members):
            directory = save_checkpoint(tmp_path / f"{member}-{number}", updates[index], index + 1)
            origin = ("--parent", output) if index % 2 else ("--round", number)
            cluster.run_cli("submit", directory, *origin, home=member)
        manifest = cluster.run_cli("model", "get", "--round", number, "--wait", "--output", output)
        assert [item["clip_factor"] for item in manifest["inputs"]] == [1] * 4
        assert_mean(load_state(output / "model.safetensors"), updates, privacy)
    if privacy == "masked":
        cluster.run_cli("update", "open", "--round", 2, "--output", tmp_path / "own", home="member-01")
        assert_mean(load_state(tmp_path / "own"), updates[1:2], privacy)
    else:
        tensors = cluster.get_client().get_update(2, "member-01").tensors
        assert np.array_equal(tensors["norm.running_var"], updates[1]["norm.running_var"])
    assert cluster.run_cli("audit", "replay", "--round", 2)["matches"]
    cluster.run_cli("audit", "export", "--round", 2, "--output", tmp_path / "bundle")
    assert independent_verifier.verify_bundle(tmp_path / "bundle", cluster.genesis_path) == {
        2: manifest["fingerprint"]
    }
    (payload_path,) = (tmp_path / "bundle").rglob(f"{manifest['fingerprint']}.safetensors")
    expected = compute_saved_tensors(payload_path, cluster.genesis.spec.adapter_config)
    np.testing.assert_equal(load_state(output / "model.safetensors"), expected)
    verify_bundle = "audit", "verify", tmp_path / "bundle", "--genesis", cluster.directory / "genesis.json"
    run_cli(*verify_bundle, "--model", output)
    cluster.run_cli("model", "verify", output, "--round", 2)
    cluster.run_cli("model", "verify", output, "--round", 1, expected_status=1)
    run_cli(*verify_bundle, "--model", tmp_path / "member-00-2", expected_status=1)


def create_file_task(cluster, name, path, *options):
    """Return the new task's model 0."""
    execute_proposal(cluster, "--create-task", name, "--model", path, *options)
    return cluster.get_client(task=name).wait_for_model(0, TIMEOUT)


def submit_updates(cluster, parent, updates):
    for member, update in zip(cluster.members, updates, strict=True):
        cluster.get_client(member, parent.task).submit_update(update, parent=parent, timeout=TIMEOUT)
    return cluster.get_client("member-01", parent.task).wait_for_model(parent.next_round, TIMEOUT)


@pytest.mark.parametrize(
    ("options", "negative_count"),
    [
        (("--privacy", "masked"), 1),
        (("--privacy", "plaintext"), 1),
        (("--privacy", "plaintext", "--set", "rule", "trimmed_mean"), 3),
    ],
)
def test_variance_keeps_a_sixteenth_of_its_parent(create_cluster, tmp_path, options, negative_count):
    """The tensor `a` moves the variance across the border of two slices."""
    cluster = create_cluster(aggregation={"privacy": "masked"})
    state = {"a": np.zeros(32756, np.float32)} | {name: STATE[name] for name in STATE if "fresh" in name}
    save_file(state, tmp_path / "model-0.safetensors")
    parent = create_file_task(cluster, "file", tmp_path / "model-0.safetensors", *options)
    updates = [
        train_state(state, index) | {"fresh.running_var": state["fresh.running_var"]} for index in range(4)
    ]
    for update in updates[:negative_count]:
        update["fresh.running_var"] = np.array([-4, 1] * 4, np.float32)
    model = submit_updates(cluster, parent, updates)
    assert len(model.manifest.inputs) == 4
    assert model.tensors["fresh.running_var"].tolist() == [1 / 16, 1] * 4
    assert model.tensors["a"].min() < 0
    output, options = tmp_path / "model-1.safetensors", ("--task", "file", "--round", 1)
    cluster.run_cli("model", "get", *options, "--output", output)
    np.testing.assert_equal(load_state(output), model.tensors)
    assert "model verify" in run_cli("fingerprint", output, expected_status=2).stderr
    assert cluster.run_cli("audit", "replay", *options)["matches"]
    cluster.run_cli("audit", "export", *options, "--output", tmp_path / "bundle")
    run_cli("audit", "verify", tmp_path / "bundle", "--genesis", cluster.genesis_path, "--model", output)
    assert independent_verifier.verify_bundle(tmp_path / "bundle", cluster.genesis_path) == {
        1: model.fingerprint
    }


@pytest.mark.parametrize("privacy", ["masked", "plaintext"])
def test_update_is_refused_in_a_task_that_gives_it_other_scales(create_cluster, tmp_path, privacy):
    state = {name: item.astype(np.float32) if item.itemsize == 2 else item for name, item in STATE.items()}
    save_file(state, tmp_path / "model-0.safetensors")
    cluster = create_cluster(
        model=tmp_path / "model-0.safetensors", aggregation={"privacy": "masked", "initial_bound": 100}
    )
    model = cluster.get_client().get_model()
    for number in (1, 2):
        parent, updates = model, [train_state(model.tensors, 4 * number + index) for index in range(4)]
        model = submit_updates(cluster, parent, updates)
    parent.save(tmp_path / "model-1.safetensors")
    second_parent = create_file_task(
        cluster, "second", tmp_path / "model-1.safetensors", "--privacy", privacy
    )
    assert second_parent.fingerprint != parent.fingerprint
    client = cluster.get_client("member-00", "second")
    halved = updates[0] | {
        name: (updates[0][name] + parent.tensors[name]) / 2 for name in state.keys() - CONSTANT_NAMES
    }
    for update in updates[0], halved:
        with pytest.raises(RefusedError, match="nearly equals"):
            client.submit_update(update, parent=second_parent, timeout=TIMEOUT)
    client.submit_update(train_state(parent.tensors, 99), parent=second_parent, timeout=TIMEOUT)


def test_delta_of_8_bits_is_refused_for_running_statistics(create_cluster, tmp_path):
    model = save_checkpoint(tmp_path / "model-0", STATE)
    cluster = create_cluster(model=model, aggregation={"privacy": "masked"})
    for options in (), ("--create-task", "second", "--model", model):
        arguments = "governance", "propose", *options, "--set", "delta_bits", 8, "--reason", "test"
        error = cluster.run_cli(*arguments, home="member-00", expected_status=2)
        assert "expected 16 for a model with running statistics" in error["message"]


def test_buffer_with_data_statistics_does_not_make_new_training_a_near_copy(create_cluster, tmp_path):
    """Each site's buffer has the same values in every round, and 99.9% of the change's norm."""
    state = {"feature_mean": np.zeros(64, np.float32), "weight": np.zeros((80, 80), np.float32)}
    save_file(state, path := tmp_path / "model-0.safetensors")
    cluster = create_cluster(model=path, aggregation={"privacy": "masked"})
    site_means = np.random.default_rng(0).normal(0, 10, (4, 64)).astype(np.float32)

    def train_site(parent, index, seed):
        change = np.random.default_rng([index, seed]).normal(0, 0.02, (80, 80)).astype(np.float32)
        return {"feature_mean": site_means[index], "weight": parent.tensors["weight"] + change}

    first_parent = cluster.get_client().get_model()
    updates = [train_site(first_parent, index, 1) for index in range(4)]
    near_copy = updates[0] | {"weight": updates[0]["weight"] * np.float32(1.02)}
    model = submit_updates(cluster, first_parent, updates)
    for parent in model, create_file_task(cluster, "second", path):
        client = cluster.get_client("member-00", parent.task)
        with pytest.raises(RefusedError, match="nearly equals"):
            client.submit_update(near_copy, parent=parent, timeout=TIMEOUT)
        update = train_site(parent, 0, 2 + parent.round_number)
        assert client.submit_update(update, parent=parent, timeout=TIMEOUT).round_number == parent.next_round


def test_task_from_a_saved_model_inherits_its_revoked_inputs(create_cluster, tmp_path):
    """Saving rounds the 16-bit tensors, and the new task gives the statistics other scales."""
    cluster = create_cluster(model=save_checkpoint(tmp_path / "model-0", STATE))
    parent = cluster.get_client().get_model()
    model = submit_updates(cluster, parent, [train_state(parent.tensors, index) for index in range(4)])
    model.save(tmp_path / "model-1")
    parent = create_file_task(cluster, "second", tmp_path / "model-1")
    assert parent.fingerprint != model.fingerprint
    submit_updates(cluster, parent, [train_state(parent.tensors, 4 + index) for index in range(4)])
    cluster.run_cli("revoke", "--round", 1, "--task", "default", "--reason", "test", home="member-00")
    impact = cluster.run_cli("audit", "impact", "--round", 1, "--member", "member-00", "--task", "default")
    assert impact["derived_tasks"] == {"second": [0, 1]}
    (revoked,) = cluster.get_client(task="second").get_model(1).revoked_inputs
    assert (revoked.task, revoked.round_number, revoked.member) == ("default", 1, "member-00")
    cluster.run_cli("audit", "export", "--task", "second", "--round", 1, "--output", tmp_path / "bundle")
    arguments = "audit", "verify", tmp_path / "bundle", "--genesis", cluster.genesis_path
    assert "revoked" in run_cli(*arguments, expected_status=None).stdout


@pytest.mark.parametrize("is_own_fingerprint", [False, True])
def test_origin_that_is_no_earlier_model_is_ignored(create_cluster, tmp_path, is_own_fingerprint):
    cluster = create_cluster()
    save_file(STATE, path := tmp_path / "model-0.safetensors")
    spec, payload = create_spec(path)
    fingerprint = read_model_fingerprint(payload, spec) if is_own_fingerprint else bytes(32)
    save_file(STATE, path, {"fedvault_fingerprint": fingerprint.hex()})
    assert fingerprint.hex() in create_file_task(cluster, "second", path).spec.adapter_config
    cluster.run_round()
    cluster.run_cli("revoke", "--round", 1, "--task", "default", "--reason", "test", home="member-00")
    assert cluster.get_client(task="second").get_model().warnings == []


def test_cluster_init_takes_a_whole_model_without_a_base_model(tmp_path):
    model = save_checkpoint(tmp_path / "model-0", STATE, 2)
    result = run_cli("cluster", "init", tmp_path / "cluster", "--model", model, "--members", 4)
    assert "warning" not in result.stderr
    arguments = "cluster", "init", tmp_path / "other", "--model", model, "--base-model", model
    assert "is a whole model" in run_cli(*arguments, expected_status=2).stderr
