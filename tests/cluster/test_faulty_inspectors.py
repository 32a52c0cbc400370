"""Rounds continue, with no operator, while one of three inspectors fails or lies."""

import shutil
from unittest import mock

import pytest

from fedvault.errors import InvalidInputError, UnavailableError
from fedvault.home.identity import create_inspector_home
from fedvault.local_cluster.creation import build_inspector_process
from fedvault.local_cluster.ports import HOST
from fedvault.remote.inspectors import ATTEMPT_SECONDS
from tests.cluster.governance_support import execute_proposal, read_head
from tests.cluster.harness import TIMEOUT, wait_until
from tests.cluster.runbooks import open_runbook
from tests.support import faulty_inspectors
from tests.support.deferred_timeouts import defer_timeouts
from tests.support.faulty_rounds import MANUAL_CLOSE
from tests.support.faulty_servers import count_faults, run_faulty
from tests.support.masked_rounds import INSPECTORS, MASKED, MaskedRound

SETTINGS = {"aggregation": MASKED | {"inspectors": INSPECTORS}, "rounds": MANUAL_CLOSE}


@pytest.fixture(scope="module")
def shared_cluster(create_module_cluster):
    return create_module_cluster(**SETTINGS)


def count_approvals(cluster, name):
    return cluster.get_status(name).gauges["approved_updates"]


def count_stored_updates(cluster, name):
    return cluster.get_status(name).gauges["stored_updates"]


def test_every_inspector_stores_the_seeds_and_only_a_majority_expands_them(shared_cluster):
    """Each inspector is the standby of an update, and its seeds alone then unmask the sum."""
    current, count = MaskedRound(shared_cluster), len(shared_cluster.members)
    with mock.patch("fedvault.remote.inspectors.MIN_STANDBY_SECONDS", TIMEOUT):
        current.submit_updates()
    wait_until(lambda: {count_stored_updates(shared_cluster, name) for name in INSPECTORS} == {count})
    assert sorted(count_approvals(shared_cluster, name) for name in INSPECTORS) == [2, 3, 3]
    shared_cluster.kill(*INSPECTORS)
    try:
        shared_cluster.start(INSPECTORS[0])
        current.close()
        current.check_model()
    finally:
        shared_cluster.start()


@pytest.mark.parametrize("behavior", ["refuse_updates", "forge_replies"])
def test_standby_is_asked_at_once_after_a_failure(shared_cluster, behavior):
    with (
        run_faulty(shared_cluster, getattr(faulty_inspectors, behavior), INSPECTORS[:1]),
        mock.patch("fedvault.remote.inspectors.MIN_STANDBY_SECONDS", 2 * TIMEOUT),
    ):
        MaskedRound(shared_cluster).finish()


@pytest.mark.parametrize(
    "behavior", ["refuse_updates", "ignore_requests", "forge_replies", "approve_without_storing"]
)
def test_one_faulty_inspector_stops_no_round(shared_cluster, behavior):
    with run_faulty(shared_cluster, getattr(faulty_inspectors, behavior), INSPECTORS[:1]):
        current = MaskedRound(shared_cluster)
        with pytest.raises(InvalidInputError, match=r"inspectors refuse the update .* exceeds"):
            current.craft_update("member-00", current.create_random_words()).create_record()
        current.crafted.clear()
        current.finish()


def test_one_faulty_inspector_stops_no_round_when_it_is_down(shared_cluster):
    """The inspector then starts with an empty data directory, and is needed for the next round's majority."""
    cluster = shared_cluster
    try:
        with open_runbook(cluster, "An inspector is down") as runbook:
            cluster.kill(INSPECTORS[1])
            findings = runbook.run("doctor", expected_status=None)["findings"]
            assert INSPECTORS[1] in [item["subject"] for item in findings if item["condition"] == "peer_down"]
            MaskedRound(cluster).finish()
            cluster.wipe(INSPECTORS[1])
            cluster.start()
        cluster.kill(INSPECTORS[2])
        MaskedRound(cluster).finish()
    finally:
        cluster.start()


def test_one_faulty_inspector_stops_no_round_when_it_loses_its_disk(shared_cluster):
    """Each of the other two has the seeds of only half of the inputs."""
    cluster, current = shared_cluster, MaskedRound(shared_cluster)
    for name, members in zip(INSPECTORS[1:], (cluster.members[:2], cluster.members[2:]), strict=True):
        cluster.kill(name)
        current.submit_updates(members)
        cluster.start(name)
    cluster.wipe(INSPECTORS[0])
    cluster.start()
    assert [count_approvals(cluster, name) for name in INSPECTORS] == [0, 2, 2]
    current.close()
    current.check_model()


def test_slow_inspector_gets_the_seeds_after_the_majority(shared_cluster):
    current = MaskedRound(shared_cluster)
    shared_cluster.pause(INSPECTORS[2])
    try:
        current.submit_updates()
    finally:
        shared_cluster.resume(INSPECTORS[2])
    wait_until(lambda: count_stored_updates(shared_cluster, INSPECTORS[2]) == len(shared_cluster.members))
    shared_cluster.kill(*INSPECTORS[:2])
    try:
        current.close()
        current.check_model()
    finally:
        shared_cluster.start()


def test_late_inspector_stops_its_expansion_after_the_majority_and_keeps_the_seeds(shared_cluster):
    name, current = INSPECTORS[0], MaskedRound(shared_cluster)
    with run_faulty(shared_cluster, faulty_inspectors.stall_until_cancelled, [name]):
        fault_count = count_faults(shared_cluster, name)
        current.submit_updates()
        wait_until(lambda: count_stored_updates(shared_cluster, name) == len(shared_cluster.members))
        # It is the standby of 1 or 2 of the 4 updates. A request would otherwise last for ATTEMPT_SECONDS.
        wait_until(lambda: count_faults(shared_cluster, name) >= fault_count + 2, timeout=ATTEMPT_SECONDS / 2)
        current.close()
        current.check_model()


def test_submission_waits_while_a_majority_is_down_and_names_the_cause(shared_cluster):
    current = MaskedRound(shared_cluster)
    shared_cluster.kill(*INSPECTORS[:2])
    try:
        with (
            defer_timeouts(lambda stages: "inspectors" in stages[-1]),
            pytest.raises(UnavailableError, match="waiting for a majority of the inspectors"),
        ):
            current.submit_updates(["member-00"], timeout=1)
    finally:
        shared_cluster.start()
    current.finish()


def test_one_faulty_inspector_stops_no_round_when_it_is_replaced(create_cluster):
    cluster = create_cluster(**SETTINGS)
    current, home = MaskedRound(cluster), cluster.get_inspector_home("successor")
    current.submit_updates(cluster.members[:2])
    successor = create_inspector_home(home, "successor", f"{HOST}:{cluster.spare_ports[0]}")
    shutil.copy(cluster.genesis_path, home)
    execute_proposal(cluster, "--add", home / "public.json", "--remove-inspector", INSPECTORS[0])
    cluster.add_processes(build_inspector_process(read_head(cluster).config, successor))
    cluster.start("successor")
    current.submit_updates(cluster.members[2:])
    current.close()
    current.check_model()
    cluster.kill(INSPECTORS[1])
    following = MaskedRound(cluster)
    following.submit_updates()
    assert count_approvals(cluster, "successor") == len(cluster.members)
    following.close()
    following.check_model()
    assert cluster.read_log(INSPECTORS[0]).count('"round": "2"') == 0


def test_only_inspector_keeps_its_replaced_key_until_the_round_ends(create_cluster):
    cluster, name = create_cluster(aggregation=MASKED, rounds=MANUAL_CLOSE), INSPECTORS[0]
    current = MaskedRound(cluster)
    current.submit_updates(cluster.members[:2])
    cluster.run_cli("keys", "rotate", "inspector", home=name)
    cluster.restart(name, wait=False)
    current.submit_updates(cluster.members[2:])
    current.close()
    current.check_model()
    following = MaskedRound(cluster)
    keys = {
        item.head.round_config.active_inspectors[name].endpoint.public_key for item in (current, following)
    }
    assert len(keys) == 2
    following.finish()
