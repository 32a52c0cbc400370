"""Masked rounds on real processes: each model is the mean of its inputs, also while machines fail."""

import json

import numpy as np
import pytest

from fedvault.adapters.payload import get_dtype
from fedvault.aggregation.partitions import plan_partitions
from fedvault.formats.round_records import MaskedModelRecord
from fedvault.masking.dither import dither_update
from tests.cluster.governance_support import complete_key_rotation, execute_proposal
from tests.cluster.harness import TIMEOUT, write_sliced_layout
from tests.cluster.task_support import MASKABLE_MODEL, create_task
from tests.support.faulty_rounds import MANUAL_CLOSE, flatten_tensors
from tests.support.independent_masking import derive_secret
from tests.support.masked_rounds import INSPECTORS, MASKED, MaskedRound


def test_members_get_the_mean_of_updates_that_the_store_has_only_masked(create_cluster, tmp_path):
    cluster = create_cluster(layout=write_sliced_layout(tmp_path, 5), aggregation=MASKED)
    for _ in range(3):
        current = MaskedRound(cluster)
        current.submit_updates()
        model = current.check_model()
        assert {item.clip_factor for item in model.manifest.inputs} == {1.0}
        for member in cluster.members:
            assert cluster.get_client(member).wait_for_model(current.number, TIMEOUT).payload == model.payload
        assert isinstance(current.read_model_record(), MaskedModelRecord)
    delta, payload = (
        current.get_delta("member-01"),
        current.auditor.get_update(current.number, "member-01").payload,
    )
    words = np.frombuffer(payload[-4 * len(delta) :], "<i4")
    assert abs(np.corrcoef(words, delta)[0, 1]) < 0.02
    assert current.auditor.list_evidence() == []


@pytest.fixture(scope="module")
def shared_cluster(create_module_cluster, tmp_path_factory):
    """Nine members in three regions, all of which aggregate."""
    return create_module_cluster(
        [
            {"name": f"member-{index:02}", "region": f"region-{index % 3}", "weight": 1 + index}
            for index in range(9)
        ],
        storage_nodes=1,
        layout=write_sliced_layout(tmp_path_factory.mktemp("layout"), 11),
        aggregation=MASKED | {"aggregators": "members", "inspectors": INSPECTORS},
        storage={"data_shards": 2, "parity_shards": 4},
        rounds=MANUAL_CLOSE | {"min_updates": 6},
    )


def test_round_continues_when_a_third_of_the_trainers_vanish(shared_cluster):
    current = MaskedRound(shared_cluster)
    current.finish(sorted(set(shared_cluster.members) - set(shared_cluster.members[1::3])))
    # Each of the 6 inputs releases its self seed, and its pair seeds with the 3 absent trainers.
    assert len(current.read_model_record().seeds) == 6 * 4 * 32


def test_revoked_update_leaves_the_running_sums(shared_cluster):
    current = MaskedRound(shared_cluster)
    current.submit_updates()
    shared_cluster.get_client("member-08").revoke_update(current.number, "test")
    current.close()
    current.check_model(shared_cluster.members[:8])


def test_round_continues_when_the_aggregators_of_a_region_are_killed_at_the_close(shared_cluster):
    cluster, current = shared_cluster, MaskedRound(shared_cluster)
    first = plan_partitions(cluster.genesis, cluster.genesis.config)[0].committee[0].organization
    names = [f"{member}-aggregator" for member in cluster.members[cluster.members.index(first) % 3 :: 3]]
    current.submit_updates()
    cluster.kill(*names)
    try:
        current.close()
        current.check_model()
    finally:
        cluster.start()
    MaskedRound(cluster).finish()


def test_round_with_too_few_inputs_ends_without_a_model_or_seeds(shared_cluster):
    cluster, current = shared_cluster, MaskedRound(shared_cluster)
    current.craft_update(
        "member-00", current.create_random_words(), current.compute_words("member-00")
    ).submit_record()
    current.submit_updates(cluster.members[1:6])
    current.close()
    assert (
        current.auditor.wait_for_parent(current.number + 1, TIMEOUT).fingerprint == current.parent.fingerprint
    )
    excluded = current.auditor.get_round(current.number).excluded
    assert [(item.member, item.reason) for item in excluded] == [("member-00", "projection_mismatch")]
    MaskedRound(cluster).finish()


def dither_with_secret_key(current, member):
    """Whoever could derive the key could subtract the noise."""
    update, parent = current.updates[member], current.parent
    (secret,) = current.cluster.get_client(member).home.load_secrets("decryption")
    key = derive_secret(secret, "dither", current.parameters.context)
    return dither_update(
        *(flatten_tensors(item).astype(np.float32) for item in (update, parent.tensors)), key
    )[:]


@pytest.mark.parametrize("dtype", ["bfloat16", "float16"])
def test_task_with_16_bit_updates_is_masked(create_cluster, tmp_path, dtype):
    layout = write_sliced_layout(tmp_path, 3)
    layout.write_text(json.dumps(json.loads(layout.read_text()) | {"dtype": dtype}))
    cluster = create_cluster(layout=layout, aggregation=MASKED)
    for _ in range(2):
        current = MaskedRound(cluster)
        current.submit_updates()
        for member in cluster.members:
            submitted = flatten_tensors(current.updates[member])
            expected = dither_with_secret_key(current, member)
            current.updates[member] = cluster.get_client(member).open_update(current.number).tensors
            np.testing.assert_allclose(
                flatten_tensors(current.updates[member]), expected, 2e-7, current.parameters.step
            )
            noise = np.abs(flatten_tensors(current.updates[member]) - submitted)
            half_units = np.spacing(np.abs(submitted).astype(get_dtype(dtype))).astype(np.float64) / 2
            assert (
                np.all(noise <= half_units + current.parameters.step) and np.median(noise / half_units) > 0.1
            )
        assert next(iter(current.check_model().tensors.values())).dtype == np.float32


def test_two_masked_tasks_run_at_once(create_cluster):
    cluster = create_cluster(aggregation=MASKED)
    create_task(cluster, "second", model=MASKABLE_MODEL)
    for _ in range(2):
        rounds = [MaskedRound(cluster, task) for task in ("default", "second")]
        for member in cluster.members:
            for current in rounds:
                current.submit_updates([member])
        for member, update in rounds[1].updates.items():
            # The sender dithers each value of this float16 task by up to half a unit.
            opened = cluster.get_client(member, "second").open_update(rounds[1].number).tensors
            np.testing.assert_allclose(flatten_tensors(opened), flatten_tensors(update), 2**-11, 1e-6)
            rounds[1].updates[member] = opened
        for current in rounds:
            current.check_model()


def test_rounds_continue_across_key_rotations_and_a_rollback(create_cluster):
    cluster, generations = create_cluster(aggregation=MASKED, rounds={"key_rotation_rounds": 1}), set()

    def run_round():
        complete_key_rotation(cluster)
        current = MaskedRound(cluster)
        generations.add(current.head.round_config.get_group_key("models").generation)
        current.submit_updates()
        return current, current.check_model()

    _, first_model = run_round()
    run_round()
    MaskedRound(cluster).submit_updates(cluster.members[:2])
    execute_proposal(cluster, "--rollback", first_model.round_number)
    current, _ = run_round()
    assert np.array_equal(flatten_tensors(current.parent.tensors), flatten_tensors(first_model.tensors))
    run_round()
    assert len(generations) > 2
