"""Correct aggregators under crashes, unreadable inputs, each rule and each way for a round to end."""

import os
import signal
from functools import partial
from itertools import product

import pytest

from fedvault import RefusedError
from fedvault.aggregation.partitions import plan_partitions
from fedvault.coordination import jobs
from fedvault.formats.blobs import SEGMENT_ELEMENTS
from fedvault.local_cluster.bench.usage import list_process_tree, read_peak_memory
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import PRIVACIES, THREE_AGGREGATORS, TIMEOUT, wait_until, write_sliced_layout
from tests.support.faulty_aggregators import (
    corrupt_first_spilled_slice,
    count_finished_jobs,
    exclude_at_once,
    hold_jobs,
    limit_slice_memory,
    lose_storage_links,
    shorten_hung_timeout,
    use_every_worker,
    withhold_stripes,
)
from tests.support.faulty_rounds import MANUAL_CLOSE, ControlledRound
from tests.support.faulty_servers import count_faults, run_faulty, start_faulty
from tests.support.faulty_storage import discard_shards
from tests.support.open_files import read_open_files

SLICE_COUNT = 7
SLICE_BYTES = 4 * SEGMENT_ELEMENTS


@pytest.fixture(scope="module", params=PRIVACIES)
def aggregation(request):
    return THREE_AGGREGATORS | {"privacy": request.param}


@pytest.fixture(scope="module")
def shared_cluster(create_module_cluster, tmp_path_factory, aggregation):
    layout = write_sliced_layout(tmp_path_factory.mktemp("layout"), SLICE_COUNT)
    return create_module_cluster(layout=layout, aggregation=aggregation, rounds=MANUAL_CLOSE)


@pytest.fixture(scope="module")
def large_cluster(create_module_cluster, tmp_path_factory, aggregation):
    """Its updates exceed 8 MiB."""
    layout = write_sliced_layout(tmp_path_factory.mktemp("layout"), 65)
    return create_module_cluster(layout=layout, aggregation=aggregation, rounds=MANUAL_CLOSE)


def close_and_hold_round(current, directory, job_type):
    """Return once the closed round waits for a job of `job_type`, with the file that holds such jobs."""
    cluster, path = current.cluster, directory / job_type.__name__
    names = cluster.list_names("aggregator")
    path.touch()
    start_faulty(cluster, hold_jobs, names, directory)
    fault_count = count_faults(cluster, *names)
    current.scale_update("member-01", 100)
    current.submit_updates()
    current.close()
    wait_until(lambda: count_faults(cluster, *names) > fault_count)
    wait_until(lambda: bool(current.read_state().decision) == (job_type is not jobs.SubmitRecord))
    return path


def restart_aggregator(cluster, name):
    cluster.restart(name)


def wipe_aggregator(cluster, name):
    cluster.wipe(name)
    cluster.start(name)


@pytest.mark.parametrize("interrupt", [restart_aggregator, wipe_aggregator])
def test_interrupted_aggregators_compute_the_same_model(large_cluster, interrupt):
    cluster, current = large_cluster, ControlledRound(large_cluster)
    current.scale_update("member-00", 100)
    current.submit_updates(cluster.members[:3])
    for name in cluster.list_names("aggregator"):
        interrupt(cluster, name)
    current.submit_updates(cluster.members[3:])
    current.close()
    current.check_model()
    assert current.list_evidence() == []
    cluster.start()


@pytest.mark.parametrize("job_type", [jobs.SubmitRecord, jobs.ComputePartition, jobs.CertifyModel])
@pytest.mark.parametrize("fault", ["kill_one", "pause_one", "restart_all"])
def test_round_survives_a_fault_before_or_after_its_decision(shared_cluster, tmp_path, fault, job_type):
    cluster, current = shared_cluster, ControlledRound(shared_cluster)
    names, hold_path = cluster.list_names("aggregator"), close_and_hold_round(current, tmp_path, job_type)
    try:
        if fault == "restart_all":
            cluster.restart(*names)
        else:
            (cluster.kill if fault == "kill_one" else cluster.pause)(names[0])
        hold_path.unlink()
        current.check_model()
        assert current.list_evidence() == []
    finally:
        cluster.restart(names[0])


@pytest.mark.parametrize("job_type", [jobs.SubmitRecord, jobs.CertifyModel])
def test_aggregator_that_is_appointed_before_or_after_the_decision_ends_the_round(
    create_cluster, tmp_path, aggregation, job_type
):
    # A new aggregator gets the round's key after a twentieth of the deadline.
    rounds = MANUAL_CLOSE | {"deadline_seconds": 100}
    cluster = create_cluster(
        layout=write_sliced_layout(tmp_path, SLICE_COUNT), aggregation=aggregation, rounds=rounds
    )
    current = ControlledRound(cluster)
    hold_path = close_and_hold_round(current, tmp_path, job_type)
    execute_proposal(cluster, "--aggregators", "member-02,member-03")
    cluster.start("member-03-aggregator")
    hold_path.unlink()
    current.check_model()
    assert current.list_evidence() == []
    ControlledRound(cluster).finish()


@pytest.mark.parametrize("target", ["process", "ReadInput", "ComputePartition"])
def test_paused_aggregator_delays_no_model_and_rejoins(large_cluster, tmp_path, target):
    cluster, current = large_cluster, ControlledRound(large_cluster)
    paused, other, _ = cluster.list_names("aggregator")
    pause, resume = partial(cluster.pause, paused), partial(cluster.resume, paused)
    if target != "process":
        start_faulty(cluster, hold_jobs, [paused], tmp_path)
        pause, resume = (tmp_path / target).touch, (tmp_path / target).unlink
    current.submit_updates(cluster.members[:1])
    fault_count = count_faults(cluster, paused)
    pause()
    try:
        current.submit_updates(cluster.members[1:])
        # A masked round's model is computed only after its decision.
        steps = [
            lambda: wait_until(lambda: target == "process" or count_faults(cluster, paused) > fault_count),
            current.close,
        ]
        for step in (
            steps[::-1] if cluster.genesis.config.is_masked and target == "ComputePartition" else steps
        ):
            step()
        current.check_model()
    finally:
        resume()
    cluster.kill(other)
    later = ControlledRound(cluster)
    later.finish()
    assert current.list_evidence() == later.list_evidence() == []
    cluster.start()


def test_aggregator_without_storage_links_reads_through_another(large_cluster):
    cluster, current = large_cluster, ControlledRound(large_cluster)
    isolated, stopped, _ = cluster.list_names("aggregator")
    cluster.kill(stopped)
    with run_faulty(cluster, lose_storage_links, [isolated], f"127.0.0.1:{cluster.spare_ports[0]}"):
        current.scale_update("member-00", 100)
        current.submit_updates()
        current.close()
        current.check_model()
    cluster.start()


def test_slices_beyond_the_memory_limit_wait_for_disk_space_and_are_encrypted(shared_cluster, tmp_path):
    cluster, current = shared_cluster, ControlledRound(shared_cluster)
    names, trigger = cluster.list_names("aggregator"), tmp_path / "full"
    directory = cluster.get_data_directory(names[0])
    trigger.touch()
    with run_faulty(cluster, limit_slice_memory, names, 2 * SLICE_BYTES, trigger):
        current.scale_update("member-00", 100)
        current.submit_updates()
        wait_until(lambda: f"{directory} failed: No space left on device" in cluster.read_log(names[0]))
        trigger.unlink()
        pids = list_process_tree(cluster.get_pid(names[0]))

        def read_contents():
            return b"".join(read_open_files(directory, pid) for pid in pids)

        wait_until(lambda: len(read_contents()) > SLICE_COUNT * SLICE_BYTES)
        contents = read_contents()
        for tensor in (tensor for update in current.updates.values() for tensor in update.values()):
            data = tensor.tobytes()
            assert not any(
                data[start : start + 32] in contents for start in range(0, len(data), SLICE_BYTES // 2)
            )
        current.close()
        current.check_model()
        # An erasure relies on this: it takes effect only in a round that has ended.
        wait_until(lambda: len(read_contents()) < SLICE_BYTES)


def test_aggregators_read_a_round_again_after_a_bit_error_in_their_spill_files(shared_cluster):
    cluster, current = shared_cluster, ControlledRound(shared_cluster)
    names = cluster.list_names("aggregator")
    with run_faulty(cluster, corrupt_first_spilled_slice, names):
        pids = list(map(cluster.get_pid, names))
        current.submit_updates()
        current.close()
        current.check_model()
        assert any("is corrupt or unreadable" in cluster.read_log(name) for name in names)
        assert list(map(cluster.get_pid, names)) == pids


def test_several_workers_compute_the_same_models_as_one(shared_cluster):
    """The second round's parent is the slices that the workers have computed in the first."""
    cluster, names = shared_cluster, shared_cluster.list_names("aggregator")
    with run_faulty(cluster, use_every_worker, names):
        for member in cluster.members[:2]:
            current = ControlledRound(cluster)
            current.scale_update(member, 100)
            current.submit_updates()
            current.close()
            current.check_model()
            assert current.list_evidence() == []
        worker_pids = list_process_tree(cluster.get_pid(names[0]))[1:]
        log = cluster.read_log(names[0])
        assert [f"measured in pid={pid}" in log for pid in worker_pids] == [True] * 3


def test_aggregator_and_its_workers_end_together(shared_cluster):
    cluster, current = shared_cluster, ControlledRound(shared_cluster)
    names = cluster.list_names("aggregator")[:2]
    trees = [list_process_tree(cluster.get_pid(name)) for name in names]
    os.kill(trees[0][0], signal.SIGKILL)
    os.kill(trees[1][-1], signal.SIGKILL)
    wait_until(lambda: not any(read_peak_memory(pid) for pids in trees for pid in pids))
    # An exiting process releases its memory before its lock, and until then it counts as running.
    wait_until(lambda: not any(map(cluster.get_pid, names)))
    assert "a worker process has exited" in cluster.read_log(names[1])
    cluster.start()
    current.submit_updates()
    current.close()
    current.check_model()


def test_aggregator_is_not_ready_while_a_worker_hangs(shared_cluster):
    cluster, name = shared_cluster, shared_cluster.list_names("aggregator")[0]
    start_faulty(cluster, shorten_hung_timeout, [name])
    worker_pid = list_process_tree(cluster.get_pid(name))[-1]
    os.kill(worker_pid, signal.SIGSTOP)
    try:
        ControlledRound(cluster).finish()
        wait_until(lambda: (status := cluster.get_status(name)) and status.state == "recovering")
        assert f"pid={worker_pid} has hung" in cluster.read_log(name)
    finally:
        os.kill(worker_pid, signal.SIGCONT)
    wait_until(lambda: (status := cluster.get_status(name)) and status.state == "ready")
    cluster.restart(name)


def move_shards(cluster, sources, targets):
    nodes = cluster.list_names("storage")
    cluster.kill(*nodes)
    for source, target in zip(sources, targets, strict=True):
        source.rename(target)
    cluster.start(*nodes)


@pytest.mark.parametrize("is_rolled_back", [False, True])
@pytest.mark.parametrize("privacy", PRIVACIES)
def test_decided_round_waits_for_its_inputs_until_a_rollback(create_cluster, tmp_path, is_rolled_back):
    cluster = create_cluster(layout=write_sliced_layout(tmp_path, SLICE_COUNT), rounds=MANUAL_CLOSE)
    current, names = ControlledRound(cluster), cluster.list_names("aggregator")
    current.submit_updates(cluster.members[:1])
    paths = list((cluster.directory / "data").rglob("1-*.shard"))
    moved_paths = [tmp_path / f"{index}.shard" for index in range(len(paths))]
    hold_path = close_and_hold_round(current, tmp_path, jobs.ComputePartition)
    move_shards(cluster, paths, moved_paths)
    read_counts = {name: count_finished_jobs(cluster, name, jobs.ReadInput) for name in names}
    start_faulty(cluster, exclude_at_once, names, tmp_path)
    hold_path.unlink()
    # More reads than there are slices of inputs: the failed ones have been retried.
    wait_until(
        lambda: all(
            count_finished_jobs(cluster, name, jobs.ReadInput) > count + len(cluster.members) * SLICE_COUNT
            for name, count in read_counts.items()
        )
    )
    state = current.read_state().round
    assert (state.number, state.phase, state.unreadable_members) == (current.number, "closed", ())
    if is_rolled_back:
        execute_proposal(cluster, "--rollback", 0)
        assert current.auditor.get_round(current.number).model is None
        assert ControlledRound(cluster).finish().round_number == current.number + 1
    else:
        move_shards(cluster, moved_paths, paths)
        current.check_model()


@pytest.mark.parametrize("privacy", PRIVACIES)
def test_unreadable_input_is_excluded_by_a_ledger_record(cluster):
    with run_faulty(cluster, discard_shards, cluster.list_names("storage"), "member-00"):
        current = ControlledRound(cluster)
        current.submit_updates()
        current.check_model(cluster.members[1:], {"member-00": "unreadable"})
    records = current.auditor.list_records()
    assert [item.member for item in records if item.kind == "exclusion"] == ["member-00"]
    assert current.list_evidence() == []


@pytest.mark.parametrize(
    ("privacy", "rule", "is_served"),
    [*product(PRIVACIES, ["clipped_mean"], [True, False]), ("plaintext", "trimmed_mean", False)],
)
def test_aggregator_serves_or_drops_an_input_that_was_lost_after_it_read_it(
    create_cluster, tmp_path, rule, is_served
):
    cluster = create_cluster(
        layout=write_sliced_layout(tmp_path, SLICE_COUNT), aggregation=THREE_AGGREGATORS | {"rule": rule}
    )
    current, nodes = ControlledRound(cluster), cluster.list_names("storage")
    early, late, stopped = cluster.list_names("aggregator")
    cluster.kill(late, stopped)
    start_faulty(cluster, hold_jobs if is_served else withhold_stripes, [early], tmp_path)
    current.submit_updates(cluster.members[:1])
    partition_count = len(plan_partitions(cluster.genesis, cluster.genesis.config))
    wait_until(lambda: count_finished_jobs(cluster, early, jobs.ReadInput) >= partition_count)
    cluster.kill(*nodes)
    for path in list((cluster.directory / "data").rglob("1-*.shard")):
        path.unlink()
    cluster.start(*nodes, late)
    if not is_served:
        # The third aggregator signs the exclusion and computes nothing, so the model needs the early one.
        (hold_directory := tmp_path / "held").mkdir()
        (hold_directory / jobs.ComputePartition.__name__).touch()
        start_faulty(cluster, hold_jobs, [stopped], hold_directory)
    current.submit_updates(cluster.members[1:])
    current.check_model(*(() if is_served else (cluster.members[1:], {"member-00": "unreadable"})))
    assert current.list_evidence() == []


@pytest.mark.parametrize("rule", ["mean", "trimmed_mean"])
@pytest.mark.plaintext("these rules cannot be masked")
def test_rule_matches_its_definition(create_cluster, tmp_path, rule):
    layout = write_sliced_layout(tmp_path, 10)
    cluster = create_cluster(layout=layout, aggregation={"rule": rule}, rounds=MANUAL_CLOSE)
    for revoked in ([], ["member-03"]):
        current = ControlledRound(cluster)
        current.scale_update("member-00", 100)
        current.submit_updates()
        for member in revoked:
            cluster.get_client(member).revoke_update(current.number, "test")
        current.close()
        model = current.check_model([member for member in cluster.members if member not in revoked])
        assert {item.clip_factor for item in model.manifest.inputs} == {1.0}


def test_round_with_too_few_usable_inputs_has_no_model_and_keeps_the_parent(
    create_cluster, aggregation, tmp_path
):
    layout = write_sliced_layout(tmp_path, 65)
    cluster = create_cluster(layout=layout, aggregation=aggregation, rounds=MANUAL_CLOSE)
    current = ControlledRound(cluster)
    current.scale_update("member-00", 1e9)
    current.submit_updates(cluster.members[:3], skip_checks=True)
    current.close()
    with pytest.raises(RefusedError, match=r"(no|without a) model"):
        current.auditor.wait_for_model(current.number, timeout=TIMEOUT)
    state = current.auditor.get_round(current.number)
    assert (state.state, state.model) == ("ended", None)
    reason = "over_bound" if cluster.genesis.config.is_masked else "out_of_range"
    assert [(item.member, item.reason) for item in state.excluded] == [("member-00", reason)]
    later = ControlledRound(cluster)
    assert (later.number, later.parent.fingerprint) == (current.number + 1, current.parent.fingerprint)
    later.updates["member-01"] = current.updates["member-01"]
    later.finish()


def test_round_closes_at_the_deadline_without_the_late_member(create_cluster):
    cluster = create_cluster(rounds={"deadline_seconds": 1, "grace_seconds": 0.2})
    current = ControlledRound(cluster)
    current.submit_updates(cluster.members[:3])
    wait_until(lambda: current.auditor.get_round(1).state != "open")
    with pytest.raises(RefusedError) as caught:
        current.submit_updates(cluster.members[3:])
    assert caught.value.code == "round_closed"
    current.check_model(cluster.members[:3])
