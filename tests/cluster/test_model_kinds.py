"""Rounds of whole models through the command line, masked and in plaintext."""

import numpy as np
import pytest
from safetensors.numpy import save_file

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
    return state | {
        "lm_head.weight": state["embed.weight"].copy(),
        "norm.num_batches_tracked": np.array(seed),
    }


def assert_mean(model, updates):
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
            np.testing.assert_allclose(
                values.astype(np.float64), expected, tolerance, absolute_tolerance, err_msg=name
            )


@pytest.mark.parametrize("privacy", ["masked", "plaintext"])
def test_sharded_checkpoint_is_averaged_and_audited(create_cluster, tmp_path, privacy):
    settings = {"privacy": privacy} | ({"initial_bound": 10} if privacy == "masked" else {})
    cluster = create_cluster(model=save_checkpoint(tmp_path / "model-0", STATE, 3), aggregation=settings)
    output = tmp_path / "global"
    cluster.run_cli("model", "get", "--output", output)
    for number in (1, 2):
        parent = load_state(output / "model.safetensors")
        updates = [train_state(parent, 4 * number + index) for index in range(4)]
        error = cluster.run_cli("submit", output, "--parent", output, home="member-00", expected_status=2)
        assert "equals its" in error["message"]
        for index, member in enumerate(cluster.members):
            directory = save_checkpoint(tmp_path / f"{member}-{number}", updates[index], index + 1)
            origin = ("--parent", output) if index % 2 else ("--round", number)
            cluster.run_cli("submit", directory, *origin, home=member)
        manifest = cluster.run_cli("model", "get", "--round", number, "--wait", "--output", output)
        assert [item["clip_factor"] for item in manifest["inputs"]] == [1] * 4
        assert_mean(load_state(output / "model.safetensors"), updates)
    if privacy == "masked":
        cluster.run_cli("update", "open", "--round", 2, "--output", tmp_path / "own", home="member-01")
        assert_mean(load_state(tmp_path / "own"), updates[1:2])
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


def test_new_task_trains_a_file_in_which_a_liar_makes_no_variance_negative(create_cluster, tmp_path):
    cluster = create_cluster(aggregation={"privacy": "masked"})
    save_file(STATE, tmp_path / "model-0.safetensors")
    execute_proposal(
        cluster, "--create-task", "file", "--model", tmp_path / "model-0.safetensors", "--privacy", "masked"
    )
    parent = cluster.get_client(task="file").wait_for_model(0, TIMEOUT)
    for index, member in enumerate(cluster.members):
        update = train_state(parent.tensors, index) | {
            "fresh.running_var": np.full(8, 1 if index else -200, np.float32)
        }
        cluster.get_client(member, "file").submit_update(update, parent=parent, timeout=TIMEOUT)
    output = tmp_path / "model-1.safetensors"
    manifest = cluster.run_cli("model", "get", "--task", "file", "--round", 1, "--wait", "--output", output)
    assert len(manifest["inputs"]) == 4
    assert not load_state(output)["fresh.running_var"].any()
    assert not cluster.get_client(task="file").get_model(1).tensors["fresh.running_var"].any()
    assert "model verify" in run_cli("fingerprint", output, expected_status=2).stderr


def test_cluster_init_takes_a_whole_model_without_a_base_model(tmp_path):
    model = save_checkpoint(tmp_path / "model-0", STATE, 2)
    result = run_cli("cluster", "init", tmp_path / "cluster", "--model", model, "--members", 4)
    assert "warning" not in result.stderr
    arguments = "cluster", "init", tmp_path / "other", "--model", model, "--base-model", model
    assert "is a whole model" in run_cli(*arguments, expected_status=2).stderr
