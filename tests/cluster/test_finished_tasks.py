"""What remains possible after a task has finished: withdrawing its model, and sharing its keys."""

import asyncio
import shutil
from contextlib import suppress
from functools import partial

import pytest

from fedvault import RefusedError
from fedvault.audit.online.watch import Finding, sign_result
from fedvault.formats.blobs import MODEL_MEMBER, BlobHeader
from fedvault.formats.config import GROUPS, KeyId, WrappedSecret
from fedvault.formats.key_records import KeyConfirmationRecord, SecretShare
from fedvault.formats.model_requests import GetModelTable, ModelTable, ReadModelSlice
from fedvault.formats.requests import GetStatus, ReadShard, Status
from fedvault.formats.round_ids import build_round_id
from fedvault.governance.key_history import confirm_own_keys
from fedvault.home.directory import Home
from fedvault.home.identity import create_auditor_home
from fedvault.remote.ledger_client import LedgerClient
from fedvault.shards.geometry import Geometry
from fedvault.transfers.model_routes import ModelRoutes
from tests.cluster.governance_support import (
    approve_proposal,
    create_newcomer,
    execute_proposal,
    read_head,
    submit_shares,
)
from tests.cluster.harness import TIMEOUT, run_cli, wait_until, write_small_layout
from tests.cluster.runbooks import open_runbook
from tests.cluster.task_support import (
    OUTSIDER,
    PARTICIPANT_OPTIONS,
    PARTICIPANTS,
    create_task,
    list_task_options,
)
from tests.support.storage import call_endpoint, call_node

SENDER, AUDITOR, NEW_AUDITOR = PARTICIPANTS[1], "auditor-0", "auditor-1"


def propose_changes(cluster, *options, expected_status=0):
    arguments = ("governance", "propose", *options, "--reason", "test")
    return cluster.run_cli(*arguments, home=PARTICIPANTS[0], expected_status=expected_status)


def withdraw_final_model(cluster, task, successor, output_directory):
    client, selection = cluster.get_client(SENDER, task), ("--task", task)
    execute_proposal(cluster, *selection, "--set", "plan.last_round", 2)
    good, poisoned = (cluster.run_round(None if task == "default" else PARTICIPANTS, task) for _ in range(2))
    approve_proposal(cluster, cluster.run_cli("model", "tag", "v1", "--round", 2, *selection, home=SENDER))
    assert client.get_model(timeout=TIMEOUT).fingerprint == poisoned.fingerprint

    replacements = {"summaries": task, "summaries-2": successor, "last-good": output_directory}
    replacements |= {
        "50": 2,
        "49": 1,
        "west": SENDER,
        "north": [*PARTICIPANT_OPTIONS[1:], *list_task_options(cluster)],
    }
    with open_runbook(cluster, "A finished task's model is wrong", replacements, SENDER) as runbook:
        index = approve_proposal(cluster, runbook.run("governance propose --task"))["executed_index"]
        runbook.run("model get")
        approve_proposal(cluster, runbook.run("governance propose --create-task"))
    initial = cluster.get_client(SENDER, successor).get_model(timeout=TIMEOUT)
    assert (initial.fingerprint, initial.spec) == (good.fingerprint, good.spec)

    final, withdrawn = client.get_model(timeout=TIMEOUT), client.get_model(2, timeout=TIMEOUT)
    assert (final.fingerprint, final.is_final) == (good.fingerprint, True)
    assert (withdrawn.rolled_back_index, withdrawn.is_final) == (index, False)
    read = ("model", "get", *selection, "--tag", "v1", "--output", output_directory)
    cluster.run_cli(*read, home=SENDER, expected_status=3)
    with pytest.raises(RefusedError, match="is finished"):
        client.submit_update(cluster.create_update(SENDER, 3, final), parent=final, timeout=TIMEOUT)
    refusal = propose_changes(cluster, *selection, "--rollback", 2, expected_status=2)
    assert f"index {index} abandoned it; --accept-risks" in refusal["message"]


def test_final_model_is_withdrawn_and_a_new_task_starts_from_the_last_good_one(cluster, tmp_path):
    for task, successor in (("default", "second"), ("second", "third")):
        withdraw_final_model(cluster, task, successor, tmp_path / task)
    for options in (("--rollback", 0), ("--set", "deadline_seconds", 60)):
        assert "no task is selected" in propose_changes(cluster, *options, expected_status=2)["message"]
    propose_changes(cluster, "--set", "lost_after_seconds", 60)


def finish_both_tasks(cluster):
    create_task(cluster, "private", *PARTICIPANT_OPTIONS)
    cluster.run_round()
    cluster.run_round(PARTICIPANTS, "private")
    execute_proposal(cluster, "--finish-task", "default", "--finish-task", "private")


def get_history_findings(cluster, home):
    findings = cluster.run_cli("doctor", home=home, expected_status=None)["findings"]
    return [item for item in findings if item["check"] == "history" and item["level"] != "ok"]


def assert_replayed(cluster, auditor):
    for task in ("default", "private"):
        assert cluster.run_cli("audit", "replay", "--round", 1, "--task", task, home=auditor)["matches"]


@pytest.mark.parametrize("key_name", ["client", "admin"])
def test_key_confirmation_is_repeated_after_a_concurrent_rotation(cluster, monkeypatch, key_name):
    """An error would end `keys sync --watch`."""
    submit_record, sequences = LedgerClient.submit_record, []

    async def submit_after_rotation(ledger, record, *arguments):
        if isinstance(record, KeyConfirmationRecord):
            sequences.append(record.confirmation.sequence)
            if len(sequences) == 1:
                await asyncio.to_thread(cluster.run_cli, "keys", "rotate", key_name, home=AUDITOR)
        return await submit_record(ledger, record, *arguments)

    monkeypatch.setattr(LedgerClient, "submit_record", submit_after_rotation)
    client = cluster.get_client(AUDITOR)
    assert client.run(confirm_own_keys(client.session), TIMEOUT)
    assert sequences == [0, 1]


def test_audit_result_is_signed_again_after_a_concurrent_rotation(cluster, monkeypatch):
    """An error would end `audit watch`."""
    cluster.run_round()
    submit_record, signatures = LedgerClient.submit_record, []

    async def submit_after_rotation(ledger, record, *arguments):
        signatures.append(record.signature)
        if len(signatures) == 1:
            await asyncio.to_thread(cluster.run_cli, "keys", "rotate", "client", home=AUDITOR)
        return await submit_record(ledger, record, *arguments)

    monkeypatch.setattr(LedgerClient, "submit_record", submit_after_rotation)
    client = cluster.get_client(AUDITOR)
    audit = client.run(sign_result(client.session, "default", 1, Finding("confirmed", "")), TIMEOUT)
    assert (audit.result, len(set(signatures))) == ("confirmed", 2)


def test_auditor_is_replaced_only_once_its_successor_opens_every_finished_task(cluster):
    finish_both_tasks(cluster)
    public_file = create_newcomer(cluster, NEW_AUDITOR)
    status = propose_changes(cluster, "--add", public_file, "--withhold-task", "private")
    assert status["withheld_tasks"] == ["private"]
    listing = run_cli("governance", "list", "--home", cluster.get_home(SENDER)).stdout
    assert "Finished tasks withheld from the auditors that it admits: private." in listing
    approve_proposal(cluster, status)

    def assert_removal_refused():
        cluster.run_cli("keys", "sync", home=NEW_AUDITOR)
        refusal = propose_changes(cluster, "--remove", AUDITOR, expected_status=2)
        assert "no auditor could read every round" in refusal["message"]

    cluster.run_cli("keys", "sync")
    with pytest.raises(RefusedError, match=f"--approve-auditor {NEW_AUDITOR}"):
        cluster.get_client(NEW_AUDITOR, "private").get_update(1, SENDER, timeout=TIMEOUT)
    fixes = [item["fix"] for item in get_history_findings(cluster, NEW_AUDITOR)]
    assert ["--task private --approve-auditor" in fix for fix in fixes] == [True, True]
    assert_removal_refused()

    execute_proposal(cluster, "--task", "private", "--approve-auditor", NEW_AUDITOR)
    invalid = WrappedSecret(read_head(cluster).config.auditors[1].decryption_key, bytes(80))
    submit_shares(cluster, OUTSIDER, *(SecretShare(KeyId("private", group, 1), invalid) for group in GROUPS))
    assert_removal_refused()
    assert ["has not confirmed" in item["message"] for item in get_history_findings(cluster, SENDER)] == [
        True
    ]

    for home in (AUDITOR, NEW_AUDITOR):
        cluster.run_cli("keys", "sync", home=home)
    assert get_history_findings(cluster, SENDER) == []
    execute_proposal(cluster, "--remove", AUDITOR)
    assert_replayed(cluster, NEW_AUDITOR)


def execute_as_members(cluster, *options):
    """Unlike `execute_proposal`, this needs no auditor."""
    status = propose_changes(cluster, *options)
    for member in cluster.members[1:]:
        status = cluster.run_cli("governance", "approve", status["number"], home=member)
    assert status["state"] == "executed"


def test_auditor_and_participant_regain_finished_tasks_after_losing_their_keys(cluster, tmp_path):
    finish_both_tasks(cluster)
    expected = cluster.get_client(task="private").get_model().fingerprint
    directory = cluster.get_home(AUDITOR)
    cluster.delete_from_home(AUDITOR)
    create_auditor_home(directory, AUDITOR)
    shutil.copy(cluster.genesis_path, directory)
    public_key = cluster.run_cli("keys", "create", "admin")["public_key"]
    execute_as_members(cluster, "--replace-key", AUDITOR, "admin", public_key)
    cluster.run_cli("keys", "rotate", "client", "decryption")
    cluster.run_cli("keys", "rotate", "decryption", home=SENDER)
    home = Home(cluster.get_home(SENDER))
    home.save_secrets("decryption", home.load_secrets("decryption")[-1:])

    cluster.run_cli("keys", "sync", home=cluster.genesis.config.aggregators[0])
    assert_replayed(cluster, AUDITOR)
    read = ("model", "get", "--task", "private", "--output", tmp_path / "model")
    assert cluster.run_cli(*read, home=SENDER)["fingerprint"] == expected


def test_reinstated_auditor_replays_the_last_round_of_its_suspension(create_cluster):
    cluster = create_cluster(plan={"last_round": 1})
    parent = cluster.get_client(SENDER).get_model()
    execute_as_members(cluster, "--suspend", AUDITOR)
    for member in cluster.members:
        update = cluster.create_update(member, 1, parent)
        cluster.get_client(member).submit_update(update, parent=parent, timeout=TIMEOUT)
    assert cluster.get_client(SENDER).wait_for_model(1, TIMEOUT).is_final
    # A running aggregator would share these generations by itself, at times before the command does.
    cluster.stop(*cluster.list_names("aggregator"))
    execute_as_members(cluster, "--reinstate", AUDITOR)
    assert cluster.run_cli("keys", "sync", home=cluster.genesis.config.aggregators[0])["actions"]
    assert cluster.run_cli("audit", "replay", "--round", 1)["matches"]


def test_conflict_in_a_round_of_a_finished_task_becomes_evidence(cluster):
    create_task(cluster, "private", *PARTICIPANT_OPTIONS)
    client = cluster.get_client(SENDER, "private")
    parent = client.get_model(timeout=TIMEOUT)
    first, second = (cluster.create_update(SENDER, number, parent) for number in (1, 2))
    client.submit_update(first, parent=parent, timeout=TIMEOUT)
    execute_proposal(cluster, "--finish-task", "private")
    assert client.get_model(timeout=TIMEOUT).is_final
    with pytest.raises(RefusedError) as refusal:
        client.submit_update(second, round_number=1, skip_checks=True, timeout=TIMEOUT)
    assert refusal.value.code == "conflict"
    assert [(item.member, item.round_number) for item in client.list_evidence()] == [(SENDER, 1)]


def test_participant_that_joined_later_reads_the_restored_final_model(create_cluster):
    cluster, selection = create_cluster(rounds={"key_rotation_rounds": 1}), ("--task", "private")
    expected = create_task(cluster, "private", *PARTICIPANT_OPTIONS).fingerprint
    for _ in range(2):
        cluster.run_round(PARTICIPANTS, "private")
    execute_proposal(cluster, *selection, "--participant", OUTSIDER)
    execute_proposal(cluster, "--finish-task", "private")
    client = cluster.get_client(OUTSIDER, "private")
    with pytest.raises(RefusedError, match="lacks generation"):
        client.get_model(0, timeout=TIMEOUT)
    execute_proposal(cluster, *selection, "--rollback", 0)
    final = client.wait_for_parent(timeout=TIMEOUT)
    assert (final.fingerprint, final.is_final) == (expected, True)


def test_reinstated_auditor_reads_no_withheld_task_although_it_has_its_keys(cluster):
    finish_both_tasks(cluster)
    client = cluster.get_client(AUDITOR, "private")
    expected = client.get_update(1, SENDER, timeout=TIMEOUT).fingerprint
    located = client.run(client.session.ledger.find_record(1, SENDER), TIMEOUT)
    read = ReadShard(located.proof.record.signed.statement.blob, 0, 0, 0, True)
    holder = cluster.genesis.config.nodes[located.holders[0]].name
    assert call_node(cluster, (AUDITOR, "client"), read, bytes, holder)

    execute_as_members(cluster, "--suspend", AUDITOR, "--accept-risks")
    execute_as_members(cluster, "--reinstate", AUDITOR, "--withhold-task", "private")
    sender = cluster.get_client(SENDER)
    height = sender.run(sender.session.ledger.read_barrier(), TIMEOUT).header.height
    wait_until(lambda: call_node(cluster, (SENDER, "client"), GetStatus(), Status, holder).height >= height)
    with pytest.raises(RefusedError, match="participants have not approved"):
        call_node(cluster, (AUDITOR, "client"), read, bytes, holder)
    with pytest.raises(RefusedError, match=f"--approve-auditor {AUDITOR}"):
        client.get_update(1, SENDER, timeout=TIMEOUT)
    assert cluster.get_client(AUDITOR).get_update(1, SENDER, timeout=TIMEOUT).payload

    # It does not count as an auditor that reads every round.
    fixes = [item["fix"] for item in get_history_findings(cluster, AUDITOR)]
    assert ["--task private --approve-auditor" in fix for fix in fixes] == [True, True]

    execute_as_members(cluster, "--task", "private", "--approve-auditor", AUDITOR)
    assert client.get_update(1, SENDER, timeout=TIMEOUT).fingerprint == expected


def test_reinstated_auditor_reads_no_withheld_model_from_a_relay_or_an_aggregator(create_cluster, tmp_path):
    layout = write_small_layout(tmp_path, column_count=100_000)
    cluster = create_cluster(layout=layout, aggregation={"aggregators": ["member-00"], "threshold": 1})
    cluster.get_client().get_model(timeout=TIMEOUT).save(tmp_path / "model")
    create_task(cluster, "private", *PARTICIPANT_OPTIONS, model=tmp_path / "model")
    cluster.run_round(PARTICIPANTS, "private")
    sender, round_id = cluster.get_client(SENDER), build_round_id("private", 1)
    config = read_head(cluster).config.for_task("private")
    routes, aggregator = (
        ModelRoutes(cluster.genesis, config, ()),
        config.active_aggregators["member-00"].endpoint,
    )
    relay = routes.relays[0]
    geometry = Geometry(BlobHeader(round_id, MODEL_MEMBER, cluster.genesis.model_shape, config.storage.code))
    read = ReadModelSlice(round_id, routes.list_relayed_slices(relay)[0])

    def read_slice(server):
        body = memoryview(bytearray(geometry.data_shards * geometry.chunk_bytes))
        return call_endpoint(cluster, (AUDITOR, "client"), read, None, server, into=body)

    def read_table(server):
        return call_endpoint(cluster, (AUDITOR, "client"), GetModelTable(round_id), ModelTable, server)

    def execute_and_wait(*options):
        execute_as_members(cluster, *options)
        height = sender.run(sender.session.ledger.read_barrier(), TIMEOUT).header.height
        get_status = partial(call_endpoint, cluster, (SENDER, "client"), GetStatus(), Status)
        wait_until(lambda: min(get_status(server).height for server in (relay, aggregator)) >= height)

    reads = (partial(read_slice, relay), partial(read_slice, aggregator), partial(read_table, aggregator))
    for read_model in reads:
        read_model()
    execute_and_wait("--finish-task", "private")
    execute_and_wait("--suspend", AUDITOR, "--accept-risks")
    execute_and_wait("--reinstate", AUDITOR, "--withhold-task", "private")
    served = []
    for read_model in reads:
        # An aggregator also refuses once it has dropped the finished task.
        with suppress(RefusedError):
            read_model()
            served.append(read_model)
    assert not served

    execute_and_wait("--task", "private", "--approve-auditor", AUDITOR)
    read_slice(relay)


def test_participants_are_shown_that_a_proposal_replaced_the_keys_of_a_new_reader(cluster):
    create_task(cluster, "private", *PARTICIPANT_OPTIONS)
    public_key = cluster.run_cli("keys", "create", "client", home=OUTSIDER)["public_key"]
    index = execute_proposal(cluster, "--replace-key", OUTSIDER, "client", public_key)["executed_index"]
    risk = f"whoever got the keys of {OUTSIDER} by the proposal executed at ledger index {index} "
    options = "--task", "private", "--participant", OUTSIDER
    assert risk in propose_changes(cluster, *options, expected_status=2)["message"]
    status = propose_changes(cluster, *options, "--accept-risks")
    assert f"RISK: {risk}" in run_cli("governance", "list", "--home", cluster.get_home(SENDER)).stdout
    approve_proposal(cluster, status)
    assert OUTSIDER in read_head(cluster).config.for_task("private").trainers
