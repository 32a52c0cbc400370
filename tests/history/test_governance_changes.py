"""The promises hold under load while members, aggregators and every kind of key change."""

import math
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace

import pytest

from fedvault import Client
from fedvault.ledger.proposals.governance_changes import get_public_keys
from fedvault.local_cluster.directory import AUDITOR_NAME
from tests.cluster.governance_support import (
    complete_key_rotation,
    create_newcomer,
    execute_proposal,
    read_head,
)
from tests.cluster.harness import PRIVACIES, THREE_AGGREGATORS, wait_until
from tests.history.load import CALL_TIMEOUT_SECONDS, Load
from tests.history.payloads import PayloadStore
from tests.history.promises import check_history
from tests.history.readback import read_back, scan_disks
from tests.history.recorder import Recorder
from tests.history.records import HistoryWriter, read_history
from tests.history.report import format_report
from tests.history.run import write_layout

SEED = 1
ADDED, REMOVED = "member-07", "member-05"
ROUNDS = {"deadline_seconds": 3, "grace_seconds": 1.0}


@contextmanager
def run_loads(cluster, history_directory):
    """Yield a function that starts the load of one home. Unlike `run_load`, it knows the added member."""
    stop_event, futures = threading.Event(), []

    def run_load(name):
        with Client(cluster.get_home(name)) as client, ThreadPoolExecutor(1) as readers:
            recorder = Recorder(client, HistoryWriter(history_directory, name), CALL_TIMEOUT_SECONDS)
            load = Load(recorder, SEED, stop_event)
            load.members.append(ADDED)
            reads = readers.submit(load.run_reads, 0.2 if name == AUDITOR_NAME else 1.0)
            if name != AUDITOR_NAME:
                load.run_rounds()
            reads.result()

    with ThreadPoolExecutor(len(cluster.members) + 2) as executor:
        try:
            yield lambda name: futures.append(executor.submit(run_load, name))
        finally:
            stop_event.set()
    for future in futures:
        future.result()


def wait_for_next_round(cluster):
    number = read_head(cluster).state.round.number
    wait_until(lambda: read_head(cluster).state.round.number > number, interval=0.2)


def wait_for_input(cluster, member):
    """Wait for a model that has an update of `member`, from a round that opens after this call."""
    number = read_head(cluster).state.round.number

    def has_input():
        model = cluster.get_client().get_model()
        return model.round_number > number and member in {item.member for item in model.manifest.inputs}

    wait_until(has_input, interval=0.3)


def replace_aggregator_in_mid_round(cluster):
    """Two of three aggregators are killed, so the current round ends only if the new one attests."""
    replaced, stopped, _ = read_head(cluster).config.aggregators
    wait_until(lambda: read_head(cluster).state.round.updates)
    cluster.kill(f"{replaced}-aggregator", f"{stopped}-aggregator")
    execute_proposal(cluster, "--remove-aggregator", replaced, "--add-aggregator", ADDED)
    cluster.start(f"{ADDED}-aggregator")
    wait_for_next_round(cluster)
    cluster.start(f"{stopped}-aggregator")


def rotate_every_key(cluster):
    before = get_public_keys(read_head(cluster).config.members_by_name[ADDED])
    for key_name in before:
        cluster.run_cli("keys", "rotate", key_name, home=ADDED)
    after = get_public_keys(read_head(cluster).config.members_by_name[ADDED])
    assert set(before.values()).isdisjoint(after.values())
    cluster.run_cli("keys", "rotate", "admin", "client", "decryption")
    complete_key_rotation(cluster)
    execute_proposal(cluster, "--rotate-group-key", "updates", "--rotate-group-key", "models")
    complete_key_rotation(cluster)


def check_removed_member(events, removal_start, removal_end, certified):
    """Return `events` with the member's due refusals as outages, which the checker has no rule against."""
    own_events = [event for event in events if event.client == REMOVED]
    later_events = [event for event in own_events if event.start > removal_end]
    refusals = [event for event in own_events if event.error == "unauthorized" and event.end > removal_start]
    assert any(event.start > removal_end for event in refusals)
    # A lagging validator may still serve records that have proofs, but none gets the member a quorum.
    assert not [event for event in later_events if event.succeeded and event.operation == "get_round"]
    attempts = [event.arguments["fingerprint"] for event in own_events if event.operation == "submit"]
    for event in refusals:
        if event.operation == "submit" and attempts.count(event.arguments["fingerprint"]) == 1:
            assert event.arguments["fingerprint"] not in certified, event
    return [replace(event, error="unavailable") if event in refusals else event for event in events]


def is_refused_before_addition(event, addition_end):
    """The load also asks for the log of the added member's validator before that member exists."""
    return (
        (event.operation, event.error) == ("list_records", "invalid_input")
        and event.arguments["validator"] == ADDED
        and event.start < addition_end
    )


@pytest.mark.parametrize("privacy", PRIVACIES)
def test_promises_hold_while_the_consortium_changes(create_cluster, tmp_path):
    history_directory = tmp_path / "history"
    cluster = create_cluster(
        7, layout=write_layout(tmp_path / "layout.json"), aggregation=THREE_AGGREGATORS, rounds=ROUNDS
    )
    with run_loads(cluster, history_directory) as start_load:
        for name in (*cluster.members, AUDITOR_NAME):
            start_load(name)
        wait_for_input(cluster, REMOVED)
        execute_proposal(cluster, "--add", create_newcomer(cluster, ADDED, "region-b"), "--weight", ADDED, 3)
        addition_end = time.time()
        cluster.start(*cluster.list_names(member=ADDED))
        wait_for_next_round(cluster)
        start_load(ADDED)
        wait_for_input(cluster, ADDED)
        removal_start = time.time()
        execute_proposal(cluster, "--remove", REMOVED)
        removal_end, removal_round = time.time(), read_head(cluster).state.round.number
        wait_until(
            lambda: (
                cluster.run_cli("storage", "status", expected_status=None)["repair"]["pending_shard_count"]
                == 0
            )
        )
        cluster.stop(*cluster.list_names(member=REMOVED))
        replace_aggregator_in_mid_round(cluster)
        rotate_every_key(cluster)
        wait_for_input(cluster, ADDED)
    cluster.kill(*cluster.list_names("storage", "member-00"), *cluster.list_names("storage", ADDED))
    read_back(cluster.auditor_home, history_directory)
    names = cluster.list_names("validator") + cluster.list_names("storage")
    scan_disks(cluster.auditor_home, history_directory, map(cluster.get_data_directory, names))

    last_round = read_head(cluster).state.round.number - 1
    certified = {
        update.fingerprint: number
        for number in range(last_round + 2)
        for update in cluster.get_client().get_round(number).updates
        if update.member == REMOVED
    }
    assert max(certified.values(), default=math.inf) <= removal_round
    events = check_removed_member(read_history(history_directory), removal_start, removal_end, certified)
    events = [
        replace(event, error="unavailable") if is_refused_before_addition(event, addition_end) else event
        for event in events
    ]
    violations = check_history(events, PayloadStore(history_directory))
    assert not any(violations.values()), format_report(events, violations)
    assert cluster.run_cli("audit", "replay", "--round", 0, "--last-round", last_round)["matches"]
