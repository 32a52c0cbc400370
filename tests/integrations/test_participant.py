"""Crashes and missed rounds. These tests need none of the optional extras."""

import logging
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, nullcontext
from unittest import mock

import pytest

from fedvault import Client, InvalidInputError, UnavailableError
from fedvault.adapters.reader import build_payload
from fedvault.client.submitting.submission import Submission
from fedvault.home.outbox import OutboxFile, OutboxHeader
from fedvault.home.training_log import TrainingLog
from fedvault.integrations.participant import Participant
from fedvault.integrations.updates import RepeatedUpdateError
from fedvault.remote.certification import UPLOAD_STAGE
from fedvault.shards.fingerprints import compute_fingerprint
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT, run_cli, wait_until
from tests.cluster.task_support import create_task
from tests.support.deferred_timeouts import defer_timeouts
from tests.support.interrupted_submissions import CrashError
from tests.support.storage import delete_round_shards

MEMBER = "member-00"


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster(rounds={"deadline_seconds": 3600})


@pytest.fixture
def participant(cluster):
    with closing(Participant(cluster.get_home(MEMBER), timeout=TIMEOUT)) as participant:
        yield participant
    assert cluster.get_client().list_evidence() == []


def list_outbox_files(cluster):
    return list(cluster.get_home(MEMBER).glob("outbox/*/*"))


def crash_during_upload(participant, parent, update):
    with mock.patch.object(Submission, "store_update", side_effect=CrashError), pytest.raises(CrashError):
        participant.complete_round(parent.next_round, update)


def submit_other_updates(cluster, parent):
    for member in cluster.members[1:]:
        update = cluster.create_update(member, parent.next_round, parent)
        cluster.get_client(member).submit_update(update, parent=parent)


@pytest.mark.parametrize("is_saved_before_crash", [False, True])
def test_restart_submits_the_signed_bytes(cluster, participant, is_saved_before_crash):
    parent = participant.join()
    storage_nodes = cluster.list_names("storage")
    update = cluster.create_update(MEMBER, parent.next_round, parent)
    earlier = Participant(cluster.get_home(MEMBER), timeout=3)
    wait_for_parent = mock.patch.object(
        Client, "wait_for_parent", autospec=True, side_effect=Client.wait_for_parent
    )

    def is_blocked(stages):
        """The second wait for a parent follows the submission."""
        return waits.call_count >= 2 if is_saved_before_crash else UPLOAD_STAGE in stages

    with closing(earlier), wait_for_parent as waits, defer_timeouts(is_blocked):
        earlier.join()
        if is_saved_before_crash:
            cluster.get_client(MEMBER).submit_update(update, parent.next_round)
        else:
            cluster.kill(*storage_nodes)
        with pytest.raises(UnavailableError):
            earlier.complete_round(parent.next_round, update)
    cluster.start()
    submit_other_updates(cluster, parent)

    model = participant.join()
    assert model.round_number == parent.next_round
    assert len(model.manifest.inputs) == 4
    certified = cluster.get_client().get_update(model.round_number, MEMBER).tensors
    assert all((certified[name] == values).all() for name, values in update.items())
    assert list_outbox_files(cluster) == []


def test_earlier_update_of_the_member_stands(cluster, participant):
    parent = participant.join()
    model = cluster.run_round()
    second_update = cluster.create_update(MEMBER, 0, parent)
    assert participant.complete_round(parent.next_round, second_update).fingerprint == model.fingerprint


def test_invalid_update_leaves_the_round_available(cluster, participant):
    parent = participant.join()
    with pytest.raises(InvalidInputError, match="missing"):
        participant.complete_round(parent.next_round, dict(list(parent.tensors.items())[1:]))
    with pytest.raises(InvalidInputError, match="equals the global model"):
        participant.complete_round(parent.next_round, parent.tensors)
    update = cluster.create_update(MEMBER, parent.next_round, parent)
    submit_other_updates(cluster, parent)
    assert len(participant.complete_round(parent.next_round, update).manifest.inputs) == 4


def test_update_for_a_later_round_than_its_parent_is_refused(cluster, participant):
    parent = participant.join()
    latest = cluster.run_round()
    submit_other_updates(cluster, latest)
    with pytest.raises(InvalidInputError, match="expected next_round"):
        participant.complete_round(latest.next_round, cluster.create_update(MEMBER, 0, parent))
    assert len(cluster.run_round([MEMBER]).manifest.inputs) == 4


def test_round_without_a_model_keeps_the_parent(cluster, participant):
    parent = participant.join()
    for member in cluster.members[1:]:
        out_of_range = {name: values + 1000 for name, values in parent.tensors.items()}
        cluster.get_client(member).submit_update(out_of_range, parent.next_round, skip_checks=True)
    model = participant.complete_round(parent.next_round, cluster.create_update(MEMBER, 0, parent))
    assert (model.fingerprint, model.next_round) == (parent.fingerprint, parent.next_round + 1)


def test_late_update_is_discarded(create_cluster):
    cluster = create_cluster(rounds={"deadline_seconds": 1, "grace_seconds": 1})
    with closing(Participant(cluster.get_home(MEMBER), timeout=TIMEOUT)) as participant:
        parent = participant.join()
        cluster.run_round(cluster.members[1:])
        latest = cluster.run_round(cluster.members[1:])
        model = participant.complete_round(1, cluster.create_update(MEMBER, 1, parent))
        assert (model.fingerprint, model.next_round) == (latest.fingerprint, 3)
        assert cluster.get_client().get_round(3).updates == []
        with ThreadPoolExecutor() as executor:
            future = executor.submit(participant.complete_round, 3, cluster.create_update(MEMBER, 3, model))
            wait_until(lambda: cluster.get_client().get_round(3).updates)
            cluster.run_round(cluster.members[1:3])
            assert MEMBER in [item.member for item in future.result().manifest.inputs]


def test_rollback_during_the_wait_gives_the_earlier_model(create_cluster):
    cluster = create_cluster()
    earlier = cluster.run_round()
    cluster.run_round()
    with (
        closing(Participant(cluster.get_home(MEMBER), timeout=TIMEOUT)) as participant,
        ThreadPoolExecutor() as executor,
    ):
        update = cluster.create_update(MEMBER, 3, participant.join())
        future = executor.submit(participant.complete_round, 3, update)
        wait_until(lambda: cluster.get_client().get_round(3).updates)
        execute_proposal(cluster, "--rollback", 1)
        assert (future.result().fingerprint, future.result().next_round) == (earlier.fingerprint, 4)


def test_restart_trains_again_after_a_refused_replay(create_cluster):
    cluster = create_cluster(rounds={"deadline_seconds": 3600})
    cluster.run_round()
    repeated_update = cluster.get_client().get_update(1, MEMBER).tensors
    execute_proposal(cluster, "--rollback", 0)
    with closing(Participant(cluster.get_home(MEMBER), timeout=TIMEOUT)) as earlier:
        round_number = earlier.join().next_round
        with pytest.raises(RepeatedUpdateError):
            earlier.complete_round(round_number, repeated_update)
    assert cluster.get_client().get_round(round_number).updates == []

    with closing(Participant(cluster.get_home(MEMBER), timeout=TIMEOUT)) as participant:
        parent = participant.join()
        assert parent.next_round == round_number
        update = cluster.create_update(MEMBER, round_number, parent)
        submit_other_updates(cluster, parent)
        assert len(participant.complete_round(round_number, update).manifest.inputs) == 4


def test_pending_updates_stay_in_the_home_and_are_deleted(cluster, tmp_path, monkeypatch):
    home = cluster.get_home(MEMBER)
    monkeypatch.setenv("HOME", str(home.parent))
    monkeypatch.chdir(tmp_path)
    with closing(Participant(f"~/{home.name}", timeout=TIMEOUT)) as participant:
        parent = participant.join()
        submit_other_updates(cluster, parent)
        participant.complete_round(
            parent.next_round, cluster.create_update(MEMBER, parent.next_round, parent)
        )
    assert not list(tmp_path.iterdir())
    assert list_outbox_files(cluster) == []


def test_momentum_follows_the_lineage_through_restarts_empty_rounds_and_rollbacks(create_cluster):
    cluster = create_cluster(plan={"momentum": 0.75})
    initial, first, second = cluster.get_client().get_model(), cluster.run_round(), cluster.run_round()

    def assert_start(participant, parent, previous):
        for name, values in parent.tensors.items():
            assert (
                participant.start_tensors[name] == values + 0.75 * (values - previous.tensors[name])
            ).all()

    with closing(Participant(cluster.get_home(MEMBER), timeout=TIMEOUT)) as participant:
        participant.join()
        assert_start(participant, second, first)
        with pytest.raises(InvalidInputError, match="equals the global model"):
            participant.complete_round(3, participant.start_tensors)

        for member in cluster.members[1:]:
            out_of_range = {name: values + 1000 for name, values in second.tensors.items()}
            cluster.get_client(member).submit_update(out_of_range, 3, skip_checks=True)
        assert participant.complete_round(3, cluster.create_update(MEMBER, 3, second)).round_number == 2
        assert_start(participant, second, first)

        submit_other_updates(cluster, participant.join())
        fourth = participant.complete_round(4, cluster.create_update(MEMBER, 4, second))
        assert_start(participant, fourth, second)

        execute_proposal(cluster, "--rollback", 1)
        restored = participant.join()
        assert_start(participant, first, initial)
        # Momentum makes an update resemble the abandoned model 2, which is no reason to refuse it.
        submit_other_updates(cluster, cluster.get_client("member-01").get_model())
        update = {name: values + 1e-6 for name, values in second.tensors.items()}
        assert len(participant.complete_round(restored.next_round, update).manifest.inputs) == 4


def test_round_starts_without_momentum_if_the_previous_model_is_lost(create_cluster, caplog, monkeypatch):
    cluster = create_cluster(plan={"momentum": 0.5})
    cluster.run_round()
    latest = cluster.run_round()
    delete_round_shards(cluster, 1)
    monkeypatch.setattr("fedvault.integrations.participant.MOMENTUM_TIMEOUT_SECONDS", 2)
    with closing(Participant(cluster.get_home(MEMBER), timeout=TIMEOUT)) as participant:
        participant.join()
    assert all((participant.start_tensors[name] == values).all() for name, values in latest.tensors.items())
    assert "round 3 starts without momentum" in caplog.text


def test_joining_member_waits_for_its_first_round(create_cluster, caplog):
    cluster = create_cluster(plan={"momentum": 0.5})
    cluster.run_round()
    home = cluster.get_member_home("clinic")
    run_cli(
        "found", "member", "--name", "clinic", "--region", "region-a", "--role", "trainer", "--home", home
    )
    shutil.copy(cluster.genesis_path, home)
    execute_proposal(cluster, "--add", home / "public.json")
    caplog.set_level(logging.INFO, "fedvault")
    with ThreadPoolExecutor() as executor, closing(Participant(home, timeout=TIMEOUT)) as participant:
        future = executor.submit(participant.join)
        wait_until(lambda: "round 2 has 0 of" in caplog.text or future.done())
        parent = cluster.run_round()
        assert future.result().fingerprint == parent.fingerprint
        update = cluster.create_update(MEMBER, 0, parent)
        future = executor.submit(participant.complete_round, 3, update)
        assert "clinic" in [item.member for item in cluster.run_round().manifest.inputs]
        assert future.result().round_number == 3


def test_pending_update_from_another_parent_is_discarded(cluster, participant):
    """The round had another parent before the ledger was restored from a backup."""
    client = cluster.get_client(MEMBER)
    parent = client.wait_for_parent(timeout=TIMEOUT)
    payload = build_payload(cluster.create_update(MEMBER, 99, parent), parent.spec)
    header = OutboxHeader(compute_fingerprint(payload), bytes(32), "")
    OutboxFile(client.home, parent.next_round).add_update(header, payload)
    assert participant.join().next_round == parent.next_round
    assert client.get_round().updates == []
    assert list_outbox_files(cluster) == []


@pytest.mark.parametrize("timeout", [None, 86400])
def test_transfers_get_the_whole_timeout(cluster, timeout):
    """An attempt that is cancelled earlier would start its transfer again."""
    with closing(Participant(cluster.get_home(MEMBER), timeout=timeout)) as participant, ExitStack() as stack:
        download, upload = (
            stack.enter_context(
                mock.patch.object(Client, name, autospec=True, side_effect=getattr(Client, name))
            )
            for name in ("wait_for_parent", "submit_update")
        )
        parent = participant.join()
        with ThreadPoolExecutor() as executor:
            future = executor.submit(
                participant.complete_round, parent.next_round, cluster.create_update(MEMBER, 97, parent)
            )
            wait_until(lambda: upload.called or future.done())
            timeouts = [download.call_args.args[2], upload.call_args.kwargs["timeout"]]
            submit_other_updates(cluster, parent)
            future.result()
    assert timeouts == [timeout and pytest.approx(timeout, rel=0.01)] * 2


def test_timeout_also_limits_a_report_of_metrics(cluster):
    with (
        closing(Participant(cluster.get_home(MEMBER), timeout=3)) as participant,
        mock.patch.object(Client, "report_metrics") as report_metrics,
    ):
        participant.report_metrics(0, {"loss": 1.0}, 8)
    assert report_metrics.call_args.kwargs == {"timeout": 3}


@pytest.mark.parametrize("is_killed_in_submission", [False, True])
def test_state_of_unknown_age_is_cleared_after_the_homes_last_update_was_revoked(
    create_cluster, is_killed_in_submission
):
    cluster = create_cluster()
    client = cluster.get_client(MEMBER)
    parent = client.get_model(timeout=TIMEOUT)
    with mock.patch.object(TrainingLog, "record_saved_round") if is_killed_in_submission else nullcontext():
        client.submit_update(cluster.create_update(MEMBER, 1, parent), parent=parent, timeout=TIMEOUT)
        client.revoke_update(1, reason="bad data", timeout=TIMEOUT)
    submit_other_updates(cluster, parent)
    for member in cluster.members[:2]:
        with closing(Participant(cluster.get_home(member), timeout=TIMEOUT)) as participant:
            participant.join(2)
            assert participant.needs_state_reset(0) == (member == MEMBER)


def test_running_member_reports_metrics_after_it_has_joined_a_second_task(create_cluster):
    cluster = create_cluster()
    with closing(Participant(cluster.get_home(MEMBER), timeout=TIMEOUT)) as participant:
        participant.join()
        create_task(cluster, "second")
        participant.report_metrics(0, {"loss": 1.0}, 8)
    assert [item.metrics for item in cluster.get_client().list_metrics()] == [{"loss": 1.0}]


@pytest.mark.parametrize("offset", [40, -3], ids=["header", "payload"])
def test_damaged_pending_update_is_discarded(cluster, participant, offset):
    with closing(Participant(cluster.get_home(MEMBER), timeout=TIMEOUT)) as earlier:
        parent = earlier.join()
        crash_during_upload(earlier, parent, cluster.create_update(MEMBER, 98, parent))
    (path,) = list_outbox_files(cluster)
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)
    submit_other_updates(cluster, parent)
    assert participant.join().next_round == parent.next_round
    update = cluster.create_update(MEMBER, parent.next_round, parent)
    assert len(participant.complete_round(parent.next_round, update).manifest.inputs) == 4
