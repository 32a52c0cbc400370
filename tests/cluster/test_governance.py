"""The runbooks of docs/governance.md, on clusters of 4 members."""

import asyncio
import subprocess
import sys
from contextlib import ExitStack, suppress

import pytest

from fedvault import Client
from fedvault.errors import FedvaultError, InvalidInputError, RefusedError, UnavailableError
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.governance import SetKey
from fedvault.formats.requests import GetStatus, Status
from fedvault.governance import own_keys
from fedvault.home.directory import Home
from fedvault.ledger.config_rules import list_endpoints
from fedvault.ledger.proposals.governance_changes import get_public_keys
from fedvault.local_cluster.directory import Process
from fedvault.remote.blob_lookup import locate_blob
from tests.cluster.governance_support import approve_proposal, create_newcomer, execute_proposal, read_head
from tests.cluster.harness import TIMEOUT, copy_home, run_cli, wait_until
from tests.cluster.runbooks import open_runbook


def start_command(stack, *arguments):
    process = subprocess.Popen([sys.executable, "-m", "fedvault", *map(str, arguments)])
    stack.callback(process.wait)
    stack.callback(process.kill)


@pytest.mark.plaintext("it sets rules that cannot be masked")
def test_proposal_commands(cluster):
    def run(*arguments, home="member-00", expected_status=0):
        return cluster.run_cli("governance", *arguments, home=home, expected_status=expected_status)

    options = ("--set", "rule", "trimmed_mean", "--set", "deadline_seconds", "900", "--reason", "a\x1b[2Jb")
    number = run("propose", *options)["number"]
    assert run("propose", *options)["number"] == number
    for _ in range(2):
        assert run("approve", number, home="member-01")["approvers"] == ["member-00", "member-01"]
    text = run_cli("governance", "list", "--home", cluster.get_home()).stdout
    assert "set rule = trimmed_mean, deadline_seconds = 900.0" in text and "\x1b" not in text
    assert run("approve", number, home="auditor-0", expected_status=3)["error"] == "unauthorized"
    assert run("withdraw", number, home="member-01", expected_status=3)["error"] == "unauthorized"
    for member in ("member-02", "member-03"):
        assert run("approve", number, home=member)["state"] == "executed"
    assert run("status")["parameters"]["deadline_seconds"] == 900
    assert [cluster.run_round().manifest.rule for _ in range(2)] == ["scaled_clipped_mean", "trimmed_mean"]

    number = run("propose", "--weight", "member-00", 9, "--reason", "test")["number"]
    assert run("withdraw", number)["state"] == "closed"
    assert run("list") == []
    for missing in (number, 0, 10**6):
        assert run("approve", missing, home="member-01", expected_status=3)["error"] == "not_found"
    for invalid, expected in [
        ((), "no change"),
        (("--set", "rules", "mean"), "unknown key rules (did you mean rule?)"),
        (("--set", "min_updates", "many"), "min_updates is 'many'"),
        (("--set", "min_updates", "5"), "from 1 to 4"),
        (("--set", "data_shards", "10"), "slots"),
        (("--weight", "member-00", 2**70), "invalid"),
        (("--weight", "member-00", 7815, "--set", "rule", "mean"), "recover the update of member-00"),
        (("--set", "min_updates", "2"), "a min_updates of 3 prevents that"),
        (("--remove", "member-03"), "member count is 3"),
        (("--replace-key", "member-03", "admin", "abcd"), "64 hex digits"),
    ]:
        assert expected in run("propose", *invalid, "--reason", "test", expected_status=2)["message"]


def test_newcomer_gets_the_common_weight_or_needs_its_own(create_cluster):
    cluster = create_cluster([{"name": f"member-0{index}", "weight": 5000} for index in range(4)])
    public_file = create_newcomer(cluster, "member-04", "region-e")
    arguments = ("governance", "propose", "--add", public_file, "--reason", "test")
    assert cluster.run_cli(*arguments, home="member-00")["changes"][-1]["member"]["weight"] == 5000
    execute_proposal(cluster, "--weight", "member-00", 9000)
    assert (
        "--weight member-04 N" in cluster.run_cli(*arguments, home="member-00", expected_status=2)["message"]
    )


def test_stolen_submit_key(cluster, tmp_path):
    cluster.run_round()
    stolen_home = copy_home(cluster.get_home("member-01"), tmp_path / "stolen")
    (stolen_home / "keys" / "admin.key").unlink()
    replacements = {"north": "member-01", "400": 1, "411": 1, "412": 2}
    with (
        Client(stolen_home) as thief,
        open_runbook(cluster, "A stolen submit key", replacements, "member-01") as runbook,
    ):
        forged = thief.submit_update(cluster.create_update("member-01", 2), round_number=2)
        thief.report_metrics(1, {"loss": 0.0}, 1)
        assert runbook.run("keys disable-submit")["ledger_index"]
        assert cluster.run_cli("keys", "disable-submit", home="member-01")["ledger_index"] is None
        with pytest.raises((RefusedError, InvalidInputError)):
            thief.revoke_update(1, "test")
        signed = runbook.run("audit signatures")
        assert [(item["round"], item["is_from_home"]) for item in signed] == [(1, True), (2, None), (1, None)]
        assert signed[1]["fingerprint"] == forged.fingerprint
        runbook.run("revoke")
        runbook.run("metrics withdraw")
        assert cluster.get_client().list_metrics() == []
        cluster.run_cli("keys", "rotate", "submit", home="member-01")
        others = ["member-00", "member-02", "member-03"]
        assert [item.member for item in cluster.run_round(others).manifest.inputs] == others
        with pytest.raises(RefusedError, match="disabled or has been replaced"):
            thief.submit_update(cluster.create_update("member-01", 3), round_number=3)
        runbook.run("keys rotate")
        with pytest.raises(RefusedError):
            thief.get_model()
    assert len(cluster.run_round().manifest.inputs) == 4


def test_revocation_and_rollback_across_a_key_rotation(cluster):
    clean = cluster.run_round()
    with ExitStack() as stack:
        start_command(stack, "keys", "sync", "--watch", "--home", cluster.get_home())
        execute_proposal(cluster, "--rotate-group-key", "models", "--rotate-group-key", "updates")
        wait_until(lambda: [key.generation for key in read_head(cluster).config.group_keys] == [1, 1])
    for _ in range(2):
        cluster.run_round()
    # The newcomer never had the key of model 1, which becomes the parent again.
    execute_proposal(cluster, "--add", create_newcomer(cluster, "member-04", "region-e"))
    cluster.start("member-04-validator", "member-04-storage-0", "member-04-storage-1")
    newcomer = cluster.get_client("member-04")
    with pytest.raises(RefusedError, match="lacks generation 0"):
        newcomer.get_model(1)

    replacements = {"west": "member-03", "400": 1, "420": 3, "412": 2, "411": 1}
    with open_runbook(cluster, "A poisoned update", replacements) as runbook:
        assert runbook.run("audit suspects")["skipped_rounds"] == []
        assert runbook.run("audit impact")["rounds"] == [2, 3]
        cluster.get_client("member-00").submit_update(cluster.create_update("member-00", 4), round_number=4)
        approve_proposal(cluster, runbook.run("governance propose", home="member-00"), ["member-03"])
    with pytest.raises(RefusedError, match="no model"):
        cluster.get_client("member-00").wait_for_model(4, timeout=TIMEOUT)
    with pytest.raises(RefusedError):
        cluster.get_client("member-03").get_model()
    parent = newcomer.get_model()
    assert (parent.fingerprint, parent.next_round) == (clean.fingerprint, 5)
    cluster.members.append("member-04")
    model = cluster.run_round(["member-00", "member-01", "member-02", "member-04"])
    assert (model.round_number, model.manifest.parent) == (5, clean.fingerprint)
    assert cluster.run_cli("audit", "impact", "--round", 2, "--member", "member-03")["rounds"] == [2, 3]
    assert cluster.run_cli("round", "show", 2)["updates"][3]["revoked_index"] is not None
    assert cluster.run_cli("audit", "replay", "--round", 1, "--last-round", 5)["matches"]

    execute_proposal(cluster, "--reinstate", "member-03")
    assert cluster.get_client("member-03").get_model().fingerprint == model.fingerprint


def test_interrupted_rotations_lock_nobody_out(cluster):
    """Each key is interrupted before its record, and again between the commit and the update of its file."""
    for name in cluster.members:
        client, home = cluster.get_client(name), Home(cluster.get_home(name))
        entry = read_head(cluster).config.members_by_name[name]
        for key_name in get_public_keys(entry):
            own_keys.create_key(home, key_name)
        edits = [
            SetKey(key_name, *own_keys.create_key(home, key_name)) for key_name in get_public_keys(entry)
        ]
        client.run(own_keys.submit_edits(client.session, entry, edits), TIMEOUT)
    cluster.run_round()
    # Without caches, these processes know only the genesis, in which every key is now outdated.
    cluster.stop()
    for name in ("member-00-validator", "member-00-storage-0", "member-00-aggregator"):
        cluster.wipe(name)
    for name in (*cluster.members, "auditor-0"):
        cluster.delete_from_home(name, "cache")
    cluster.start()
    assert all(key["is_in_home"] for key in cluster.run_cli("keys", "list", home="member-00"))
    cluster.run_cli("keys", "rotate", "admin", home="member-00")
    cluster.kill("member-01-aggregator", "member-01-validator")
    assert len(cluster.run_round().manifest.inputs) == 4
    assert cluster.run_cli("audit", "replay", "--round", 1)["matches"]


def test_suspension_before_the_reply_is_not_a_final_refusal(cluster, monkeypatch):
    client = cluster.get_client("member-03")
    submit_record = client.session.ledger.submit_record

    async def drop_first_reply(record):
        await submit_record(record)
        await asyncio.to_thread(execute_proposal, cluster, "--suspend", "member-03")
        return await submit_record(record)

    monkeypatch.setattr(client.session.ledger, "submit_record", drop_first_reply)
    with pytest.raises(UnavailableError, match="may have been certified"):
        client.submit_update(cluster.create_update("member-03", 1), round_number=1)
    assert read_head(cluster).state.round.find_update("member-03")


def test_lost_admin_key_is_replaced_by_a_proposal(cluster):
    (cluster.get_home("member-03") / "keys" / "admin.key").unlink()
    cluster.run_cli("keys", "rotate", "submit", home="member-03", expected_status=2)
    with open_runbook(cluster, "A lost or stolen admin key", {"north": "member-03"}, "member-03") as runbook:
        replacements = {"HEX": runbook.run("keys create")["public_key"]}
        approve_proposal(cluster, runbook.run("governance propose", replacements, home="member-00"))
        assert all(key["is_in_home"] for key in runbook.run("keys list"))
    cluster.run_cli("keys", "rotate", "submit", home="member-03")
    assert len(cluster.run_round().manifest.inputs) == 4


def test_storage_node_keeps_its_shards_after_losing_its_key(cluster):
    cluster.run_round()
    cluster.wipe("member-03-storage-1")
    cluster.stop("member-03-storage-0")
    for key_name in ("storage-0", "storage-1"):
        (cluster.get_home("member-03") / "keys" / f"{key_name}.key").unlink()
        public_key = cluster.run_cli("keys", "create", key_name, home="member-03")["public_key"]
        cluster.run_cli("keys", "rotate", key_name, "--public-key", public_key, home="member-03")
    cluster.start()
    for name in cluster.list_names("storage", "member-03"):
        wait_until(lambda name=name: count_shard_files(cluster, name) == count_assignments(cluster, name) > 0)


def count_shard_files(cluster, name):
    return sum(path.is_file() for path in cluster.get_data_directory(name).glob("shards/**/*"))


def count_assignments(cluster, name):
    client = cluster.get_client()
    blobs = [(0, MODEL_MEMBER), (1, MODEL_MEMBER), *((1, member) for member in cluster.members)]
    located = [client.run(locate_blob(client.session.ledger, *blob), TIMEOUT) for blob in blobs]
    return sum(
        head.config.nodes[node_id].name == name for head, entry in located for node_id in entry.holders
    )


def test_servers_take_their_addresses_from_the_ledger(cluster):
    """`serve` gets no address. A node is added, and three running servers move."""
    cluster.run_round()
    addresses = [f"127.0.0.1:{port}" for port in cluster.spare_ports]
    assert cluster.run_cli("governance", "add-node", addresses[0], home="member-00")["node"].endswith(
        "storage-2"
    )
    moved = [Process("member-00-storage-2", "storage", "member-00", "region-a", addresses[0])]
    processes = cluster.select_processes(
        ["member-00-validator", "member-00-aggregator", "member-00-storage-1"]
    )
    cluster.stop(*(process.name for process in processes))

    def wait_until_ready(candidates):
        for process in candidates:
            wait_until(lambda name=process.name: fetch_state(cluster, name) == "ready", interval=0.2)

    with ExitStack() as stack:
        for process in (*moved, *processes):
            options = ("--home", cluster.get_home("member-00"))
            options += ("--data-directory", cluster.get_data_directory(process.name))
            start_command(stack, "serve", process.key_name, *options)
        cluster.add_processes(*moved)
        wait_until_ready(processes)
        for process, address in zip(processes, addresses[1:], strict=False):
            cluster.run_cli("governance", "set-address", process.name, address, home="member-00")
        wait_until_ready([*moved, *processes])
        cluster.run_cli("node", "drain", "member-00-storage-0", home="member-00")
        cluster.kill("member-01-validator", "member-01-aggregator")
        assert len(cluster.run_round().manifest.inputs) == 4


def fetch_state(cluster, name):
    """Ask the process at the address and with the key that the ledger has."""
    client, config = cluster.get_client(), read_head(cluster).config
    endpoint = dict(item for member in config.members for item in list_endpoints(member))[name]
    with suppress(FedvaultError):
        return client.run(client.session.pool.call(endpoint, GetStatus(), Status), 5).state
