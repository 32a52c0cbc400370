"""Known issues of what the audit commands report."""

import sqlite3
import time
from contextlib import suppress

import pytest
from msgspec.structs import replace

from fedvault.audit import chain, writer
from fedvault.audit.checks import CheckError
from fedvault.audit.online.watch import assess_report
from fedvault.audit.reports import ExclusionReport, RoundReport
from fedvault.audit.verify import verify_export
from fedvault.errors import UnavailableError
from fedvault.formats.governance import AnnulRevocation, SetTaskState
from fedvault.formats.round_ids import build_round_id
from fedvault.formats.state import RoundState
from fedvault.ledger.tables import Table, build_key
from fedvault.runtime.dates import format_time
from tests.cluster.harness import TIMEOUT, run_cli, wait_until
from tests.cluster.task_support import create_task
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.bundles import AuditedConsortium, read_ledger_files
from tests.support.governance import build_task_creation, commit_changes


@pytest.fixture(scope="module")
def shared_cluster(create_module_cluster):
    cluster = create_module_cluster()
    cluster.run_round()
    return cluster


def certify_update_twice():
    """Return a consortium, and member-00's one update in round 1, which has no model, and in round 2."""
    consortium = AuditedConsortium()
    payload = consortium.create_payload()
    first = consortium.submit(0, payload)
    consortium.close()
    assert consortium.certify(consortium.aggregate()).model is None
    second = consortium.submit(0, payload)
    consortium.finish_round()
    return consortium, first, second


def list_revoked_inputs(consortium, directory):
    """Return round 2's revoked members in the row that `round show` prints, and in a bundle."""
    state = consortium.ledger.tables.get(build_key(Table.ROUND, 2), RoundState)
    (report,) = verify_export(consortium.export_rounds(directory, 2), consortium.genesis).rounds
    shown = [entry.member for entry in state.updates if entry.revoked_index is not None]
    return shown, [item.member for item in report.revoked]


@known_issue
def test_revocation_marks_every_certificate_of_an_update(tmp_path):
    consortium, first, _ = certify_update_twice()
    consortium.revoke(first)
    shown, audited = list_revoked_inputs(consortium, tmp_path / "bundle")
    assert audited == ["member-00"]
    if not shown:
        raise KnownIssueError("the round that used the update does not show its revocation")


@known_issue
def test_annulment_of_one_certificate_hides_no_standing_revocation(tmp_path):
    consortium, first, second = certify_update_twice()
    consortium.revoke(second)
    consortium.revoke(first)
    annulment = AnnulRevocation(1, "member-00", first.signed.statement.fingerprint)
    commit_changes(consortium, consortium.ledger, annulment)
    shown, audited = list_revoked_inputs(consortium, tmp_path / "bundle")
    if shown and not audited:
        raise KnownIssueError("the audit omits a revocation that the ledger still has")
    assert shown == audited


@known_issue
def test_bundle_does_not_pass_the_exclusion_of_a_readable_update(tmp_path):
    consortium = AuditedConsortium()
    for index in range(4):
        consortium.submit(index)
    consortium.close()
    consortium.exclude_unreadable("member-03")
    consortium.certify(consortium.aggregate())
    with suppress(CheckError):
        report = verify_export(consortium.export_rounds(tmp_path / "bundle", 1), consortium.genesis)
        if report.matches and [item.status for item in report.rounds[0].excluded] == ["attested"]:
            raise KnownIssueError("the exclusion passes on the aggregators' word")


@known_issue
def test_holders_that_return_after_an_exclusion_cause_no_dispute():
    """With only its read after the round, the auditor cannot tell this case from censorship."""
    excluded = [ExclusionReport("north", "unreadable", "readable")]
    if (
        assess_report(RoundReport(1, "model", "", "", 0, "mean", [], excluded, []), is_latest=True).result
        == "disputed"
    ):
        raise KnownIssueError("a read after the round disputes the round")


@known_issue
def test_ledger_export_with_added_retractions_fails(tmp_path):
    consortium, other = AuditedConsortium(), AuditedConsortium()
    other.revoke(other.submit(0))
    directory = consortium.export_ledger(tmp_path / "ledger")
    assert verify_export(directory, consortium.genesis).matches
    proof, _ = read_ledger_files(directory)
    writer.write_proof(directory, replace(proof, retractions=other.create_retractions(0)))
    with suppress(CheckError):
        if verify_export(directory, consortium.genesis).matches:
            raise KnownIssueError("an export with an invented revocation passes")


@known_issue
def test_full_temporary_disk_is_no_failure_of_an_export(tmp_path, monkeypatch):
    consortium, connect = AuditedConsortium(), sqlite3.connect
    for _ in range(10):
        consortium.finish_round()
    directory = consortium.export_ledger(tmp_path / "ledger")

    def connect_to_full_disk(*arguments, **options):
        database = connect(*arguments, **options)
        database.execute("PRAGMA max_page_count = 4")
        return database

    monkeypatch.setattr(chain.sqlite3, "connect", connect_to_full_disk)
    with pytest.raises((UnavailableError, OSError, sqlite3.OperationalError), match=r"full|space") as caught:
        verify_export(directory, consortium.genesis)
    if isinstance(caught.value, sqlite3.OperationalError):
        raise KnownIssueError("the command ends in a traceback, with the exit status of `integrity`")


@known_issue
def test_signatures_since_a_time_include_those_before_a_pending_model(cluster):
    cluster.run_round()
    client, parent = cluster.get_client("member-00"), cluster.get_client().get_model()
    cluster.stop(*(aggregators := cluster.list_names("aggregator")))
    for member in cluster.members:
        update = cluster.create_update(member, 2, parent)
        cluster.get_client(member).submit_update(update, parent=parent, timeout=TIMEOUT)
    since = wait_until(lambda: client.get_round(2).closed_at) + 2
    wait_until(lambda: time.time() > since)
    revocation = client.revoke_update(1, "signed after the time", timeout=TIMEOUT)
    cluster.start(*aggregators)
    client.wait_for_model(2, timeout=TIMEOUT)
    assert revocation.ledger_index in [
        item["index"] for item in cluster.run_cli("ledger", "log", "--since", since)
    ]
    listed = cluster.run_cli("audit", "signatures", "--member", "member-00", "--since", since)
    if revocation.ledger_index not in [item["ledger_index"] for item in listed]:
        raise KnownIssueError("the revocation is omitted")


@known_issue
def test_printed_close_time_selects_its_round(shared_cluster):
    """The printed time has no fraction of a second, so the test needs a close that has one."""
    cluster, number = shared_cluster, 1
    while (closed_at := cluster.get_client().get_round(number).closed_at) % 1 < 0.01:
        number = cluster.run_round().round_number
    listed = cluster.run_cli("model", "list", "--until", format_time(closed_at))
    if number not in [item["round"] for item in listed]:
        raise KnownIssueError("--until omits the model that is listed with that time")


@known_issue
def test_impact_of_an_empty_member_name_is_refused(shared_cluster):
    options = ["--round", 1, "--member", "", "--home", shared_cluster.get_home()]
    result = run_cli("audit", "impact", *options, expected_status=None)
    if "No model descends" in result.stdout:
        raise KnownIssueError("an unset variable gives the answer that no model is affected")
    assert result.exit_status in (2, 3)


@known_issue
def test_model_0_of_a_later_task_is_not_said_to_be_in_the_genesis(shared_cluster):
    create_task(shared_cluster, "later")
    text = run_cli(
        "audit", "replay", "--round", 0, "--task", "later", "--home", shared_cluster.get_home()
    ).stdout
    if "matches the genesis file" in text:
        raise KnownIssueError("the report names a file that lacks the model")


@known_issue
def test_round_0_of_a_task_that_one_proposal_creates_and_finishes_has_an_opening():
    consortium = AuditedConsortium()
    creation = build_task_creation(consortium.head, "instant")
    commit_changes(consortium, consortium.ledger, creation, SetTaskState("instant", "finished"))
    keys = [build_key(table, build_round_id("instant", 0)) for table in (Table.ROUND, Table.OPENING)]
    ended, opening = map(consortium.ledger.tables.read_value, keys)
    if ended and not opening:
        raise KnownIssueError("`audit replay` waits for an opening that the ledger lacks")


@known_issue
def test_member_that_runs_an_aggregator_replays_a_round(shared_cluster):
    """Otherwise nobody can check the only auditor's dispute."""
    assert "member-00-aggregator" in shared_cluster.list_names("aggregator")
    result = shared_cluster.run_cli(
        "audit", "replay", "--round", 1, "--task", "default", home="member-00", expected_status=None
    )
    if "may not read updates other than its own" in result.get("message", ""):
        raise KnownIssueError("the replay is refused")
    assert "error" not in result
