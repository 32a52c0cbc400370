"""Selection by date, and key changes, reasons and references in the log and in reports."""

import json
import subprocess
import sys
import time
from datetime import UTC, datetime
from unittest import mock

import pytest

from fedvault import InvalidInputError, RefusedError
from fedvault.adapters.reader import build_payload
from fedvault.adapters.writer import save_adapter
from fedvault.client.queries.round_times import MODEL_TIME_PRECISION_SECONDS
from fedvault.runtime.dates import format_time
from tests.cluster.governance_support import execute_proposal, read_head
from tests.cluster.harness import TIMEOUT, run_cli, wait_until
from tests.support.faulty_rounds import ControlledRound

SLOW_COMMAND = """
import runpy, time
time.time = lambda read_time=time.time: read_time() - 600
runpy.run_module("fedvault", run_name="__main__")
"""
SENDER = "member-01"
REASON = 'wrong data"; executes it\n\x1b[2J'
REFERENCE = "consent:2027/118 \u00e9"


def record_model_in_force(cluster):
    """Append a time at which every validator has the latest record."""
    head = read_head(cluster)
    for name in cluster.list_names("validator"):
        wait_until(lambda name=name: cluster.get_status(name).height >= head.header.height)
    cluster.read_times.append(time.time())


@pytest.fixture(scope="module")
def cluster(create_module_cluster, tmp_path_factory):
    """Rounds 1 to 3 have models. A rollback to model 2 ends round 4, and round 5 has a model."""
    cluster = create_module_cluster()
    directory = tmp_path_factory.mktemp("adapter") / "adapter"
    spec = cluster.genesis.spec
    save_adapter(directory, build_payload(cluster.create_update(SENDER, 1), spec), spec)
    cluster.run_cli("submit", directory, "--round", 1, "--reference", REFERENCE, home=SENDER)
    cluster.run_round([name for name in cluster.members if name != SENDER])
    cluster.read_times = []
    record_model_in_force(cluster)
    cluster.run_round()
    cluster.get_client(SENDER).revoke_update(1, REASON)
    cluster.run_cli("keys", "rotate", "submit", home=SENDER)
    record_model_in_force(cluster)
    cluster.run_round()
    record_model_in_force(cluster)
    cluster.rollback_index = execute_proposal(cluster, "--rollback", 2)["executed_index"]
    record_model_in_force(cluster)
    cluster.run_round()
    record_model_in_force(cluster)
    cluster.times = {item.round_number: item.closed_at for item in cluster.get_client().list_models(1)}
    return cluster


def format_instant(unix_time):
    return datetime.fromtimestamp(unix_time, UTC).isoformat(timespec="microseconds")


def test_model_in_force_at_a_date(cluster, tmp_path):
    client, times, (first, second, _, restored, last) = (
        cluster.get_client(),
        cluster.times,
        cluster.read_times,
    )
    dates = {
        times[1] - 0.001: 0,
        first: 1,
        times[3] - 0.001: 2,
        restored: 2,
        last: 5,
        "today": 5,
    }
    assert {date: client.get_model(at=date).round_number for date in dates} == dates
    assert client.get_round(at=datetime.fromtimestamp(second, UTC)).round_number == 3
    assert cluster.run_cli("model", "get", "--at", format_instant(second), "--output", tmp_path)["round"] == 2
    assert cluster.run_cli("round", "show", "--at", format_instant(times[1] - 0.001))["round"] == 1
    assert cluster.run_cli("round", "show", "--at", "3 March 4000 2pm +01:00")["round"] == 6


def test_date_before_a_rollback_does_not_select_the_restored_model(cluster):
    with pytest.raises(RefusedError, match="model 2 only if round 4, which started from model 3, had ended"):
        cluster.get_client().get_model(at=cluster.read_times[2])


def test_date_in_a_round_that_a_rollback_ended_does_not_select_the_next_round(create_cluster):
    cluster = create_cluster()
    client, cluster.read_times = cluster.get_client(), []
    cluster.run_round()
    record_model_in_force(cluster)
    execute_proposal(cluster, "--rollback", 1)
    record_model_in_force(cluster)
    before, after = cluster.read_times
    assert client.get_model(at=before).round_number == 1
    with pytest.raises(RefusedError, match="round 3 only if round 2"):
        client.get_round(at=before)
    assert client.get_round(at=after).round_number == 3


def test_date_in_an_outage_of_the_aggregators_does_not_select_the_later_model(create_cluster):
    cluster = create_cluster()
    client, current, aggregators = (
        cluster.get_client(),
        ControlledRound(cluster),
        cluster.list_names("aggregator"),
    )
    cluster.kill(*aggregators)
    current.submit_updates()
    wait_until(lambda: client.get_round(1).state == "closed")
    outage_time = time.time()
    time.sleep(MODEL_TIME_PRECISION_SECONDS)
    cluster.start(*aggregators)
    client.wait_for_model(1, TIMEOUT)
    with pytest.raises(RefusedError, match="model 1 only if round 1"):
        client.get_model(at=outage_time)


def test_slow_clock_of_the_client_selects_the_same_model(cluster, tmp_path):
    options = [
        "--at",
        str(cluster.read_times[0]),
        "--output",
        tmp_path,
        "--home",
        cluster.get_home(),
        "--json",
    ]
    output = subprocess.check_output(
        [sys.executable, "-c", SLOW_COMMAND, "model", "get", *options], timeout=TIMEOUT
    )
    assert json.loads(output)["round"] == 1


def test_rounds_and_records_of_a_period(cluster, tmp_path):
    client, times = cluster.get_client(), cluster.times
    assert client.select_rounds(times[2], times[2]) == range(2, 3)
    assert client.select_rounds(since=times[3] + 0.001) == range(4, 6)
    assert client.select_rounds(until=times[2] - 0.001) == range(2)
    assert not client.select_rounds(since="1 Jan 4000")
    period = ("--since", format_instant(times[1] + 0.001), "--until", format_instant(times[3] - 0.001))
    assert [item["round"] for item in cluster.run_cli("model", "list", *period)] == [2]
    report = cluster.run_cli("audit", "replay", *period)
    assert [(item["round"], item["closed_at"]) for item in report["rounds"]] == [(2, times[2])]
    assert cluster.run_cli("audit", "export", *period[:2], "--output", tmp_path / "bundle")["last_round"] == 5
    indexes = [item["index"] for item in cluster.run_cli("ledger", "log", *period)]
    assert indexes == list(range(client.get_round(1).close_index + 1, client.get_round(3).close_index))
    last_index = client.get_round(5).close_index
    signed = cluster.run_cli(
        "audit", "signatures", "--member", SENDER, "--since", format_instant(times[2] + 0.001)
    )
    assert [(item["kind"], item["round"]) for item in signed if item["ledger_index"] <= last_index] == [
        ("revocation", 1),
        ("update", 3),
        ("update", 5),
    ]
    assert cluster.run_cli("model", "list", "--since", "4000-01-01") == []
    assert cluster.run_cli("ledger", "log", "--since", "4000-01-01", "--kind", "edit") == []


def test_printed_close_time_selects_its_round(cluster):
    for number, closed_at in cluster.times.items():
        period = ("--since", format_time(closed_at), "--until", format_time(closed_at))
        assert number in [item["round"] for item in cluster.run_cli("model", "list", *period)]


@pytest.mark.parametrize(
    ("arguments", "expected_status", "expected_phrase"),
    [
        ("round show --at 03/04/2027", 2, "ambiguous"),
        ("round show 1 --at today", 2, "at most one"),
        ("model list --since today --until 2020-01-01", 2, "is before"),
        ("audit replay --until today", 2, "exactly one"),
        ("audit replay --since 4000-01-01", 3, "no ended round"),
        ("ledger log --kind keys", 2, "edit"),
    ],
)
def test_bad_selection_is_refused(cluster, arguments, expected_status, expected_phrase):
    assert expected_phrase in cluster.run_cli(*arguments.split(), expected_status=expected_status)["message"]


@pytest.mark.parametrize("date", [datetime(2027, 3, 3), float("nan"), -1, 1.8e12])
def test_date_without_a_zone_or_out_of_range_is_refused(cluster, date):
    with pytest.raises(InvalidInputError):
        cluster.get_client().get_model(at=date)


def test_log_and_reports_show_keys_reasons_and_references_as_text(cluster, tmp_path):
    key = read_head(cluster).config.members_by_name[SENDER].submit_key.hex()
    expected = [
        f"set the submit key to {key}",
        'reason "wrong data\\"; executes it\\n\\u001b[2J"',
        "continue from model 2",
    ]
    home, genesis = ("--home", cluster.get_home()), ("--genesis", cluster.genesis_path)
    cluster.run_cli("audit", "export-ledger", "--output", tmp_path / "ledger")
    log = run_cli("ledger", "log", *home).stdout
    replay = run_cli("audit", "replay", "--round", 1, "--last-round", 5, *home).stdout
    for output in (log, replay, run_cli("audit", "verify", tmp_path / "ledger", *genesis).stdout):
        assert all(text in output for text in expected) and "\x1b" not in output
    assert all(f'"{REFERENCE}"' in output for output in (log, replay))
    records = cluster.get_client().list_records()
    executions = [item.index for item in records if "executes it" in item.details]
    assert executions[0] == cluster.rollback_index
    # A faulty validator could omit or move that remark.
    own_records = cluster.get_client().list_records(SENDER)
    assert own_records[cluster.rollback_index].details == records[cluster.rollback_index].details[:-1]
    (edit,) = cluster.run_cli("ledger", "log", "--kind", "Edit")
    cluster.run_cli("audit", "export-record", "--index", edit["index"], "--output", tmp_path / "edit")
    assert expected[0] in run_cli("audit", "verify", tmp_path / "edit", *genesis).stdout
    with pytest.raises(InvalidInputError, match="reference"):
        cluster.get_client(SENDER).submit_update({}, 6, reference="x" * 257)


def test_proposal_annuls_a_revocation(cluster):
    client = cluster.get_client(SENDER)
    first_index = client.revoke_update(2, "with a stolen key", timeout=TIMEOUT).ledger_index
    execute_proposal(cluster, "--annul-revocation", 2, SENDER)
    assert [item.revoked_index for item in client.get_round(2).updates] == [None] * 4
    assert cluster.run_cli("audit", "replay", "--round", 2)["rounds"][0]["revoked"] == []
    ledger = client.session.ledger
    annulled = client.run(ledger.get_record(first_index), TIMEOUT).record
    with mock.patch.object(ledger, "submit_record", wraps=ledger.submit_record) as submit_record:
        assert client.revoke_update(2, "with a stolen key", timeout=TIMEOUT).ledger_index > first_index
    record, is_equivalent = submit_record.call_args.args
    assert not is_equivalent(record, annulled), "a validator could answer with the annulled record"


def test_default_genesis_refuses_erasure(cluster):
    arguments = ("governance", "propose", "--erase", 1, SENDER, "--reason", "test")
    assert "does not allow erasure" in cluster.run_cli(*arguments, home=SENDER, expected_status=3)["message"]
