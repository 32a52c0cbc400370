"""The admin key alone reads the ledger and replaces every other key."""

import shutil

import pytest

from fedvault.errors import RefusedError
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.governance import own_keys
from fedvault.runtime.tasks import gather_all
from tests.cluster.governance_support import execute_proposal, read_head, read_shard
from tests.cluster.harness import PRIVACIES, TIMEOUT, copy_home, run_cli, wait_until
from tests.cluster.runbooks import open_runbook


def test_admin_key_stays_usable_after_the_client_key_moves_to_another_machine(cluster, tmp_path):
    trainer_home = copy_home(cluster.get_home("member-01"), tmp_path / "trainer")
    (trainer_home / "keys" / "admin.key").unlink()
    public_key = run_cli("keys", "create", "client", "--home", trainer_home).stdout.strip()

    def run_as_admin(*arguments, **options):
        return cluster.run_cli(*arguments, home="member-01", **options)

    run_as_admin("keys", "rotate", "client", "--public-key", public_key)
    assert run_as_admin("keys", "disable-submit")["ledger_index"]
    run_cli("model", "get", "--output", tmp_path / "model", "--home", trainer_home)
    refusal = run_as_admin("model", "get", "--output", tmp_path / "refused", expected_status=3)
    assert "client key" in refusal["message"]
    with pytest.raises(RefusedError):
        read_shard(cluster, "member-01", "admin", 0, MODEL_MEMBER)
    for name, key in (("submit", public_key), ("client", public_key[:64])):
        refusal = run_as_admin("keys", "rotate", name, "--public-key", key, expected_status=2)
        assert f"keys create {name}" in refusal["message"]

    (cluster.get_home("member-01") / "keys" / "client.key").unlink()
    assert {key["name"] for key in run_as_admin("keys", "list") if not key["is_in_home"]} == {
        "client",
        "submit",
    }


def test_monitor_key_reads_the_ledger_but_no_blob_and_ends_with_a_suspension(cluster, tmp_path):
    home = copy_home(cluster.get_home("member-03"), tmp_path / "monitor", "*.key")
    public_key = run_cli("keys", "create", "monitor", "--home", home).stdout.strip()
    cluster.run_cli("keys", "rotate", "monitor", "--public-key", public_key, home="member-03")
    options = ["--home", home, "--json", "--timeout", TIMEOUT]
    wait_until(lambda: run_cli("round", "show", *options, expected_status=None).exit_status == 0)
    shutil.copy(home / "keys" / "monitor.key", cluster.get_home("member-03") / "keys")

    def is_read_refused():
        with pytest.raises(RefusedError) as caught:
            read_shard(cluster, "member-03", "monitor", 0, MODEL_MEMBER)
        return "member-03-monitor may not read" in str(caught.value)

    wait_until(is_read_refused)
    execute_proposal(cluster, "--suspend", "member-03")
    wait_until(lambda: run_cli("round", "show", *options, expected_status=None).exit_status == 3)


@pytest.mark.parametrize("privacy", PRIVACIES)
def test_one_vote_recovers_a_lost_home(cluster, privacy):
    cluster.run_round()
    home, names = cluster.get_home("member-03"), cluster.list_names(member="member-03")
    cluster.wipe(*names)
    cluster.delete_from_home("member-03")
    replacements = {"north": "member-03", "eu-west": "region-d", "HOST": "127.0.0.1"}
    with open_runbook(cluster, "A lost home", replacements, "member-03") as runbook:
        run_cli(*runbook.get_arguments("found member"), "--storage-nodes", 2, "--home", home)
        shutil.copy(cluster.genesis_path, home)
        public_key = cluster.run_cli("keys", "create", "admin", home="member-03")["public_key"]
        execute_proposal(cluster, "--replace-key", "member-03", "admin", public_key)
        missing = [key["name"] for key in runbook.run("keys list") if not key["is_in_home"]]
        runbook.run("keys rotate", {"NAME...": missing})
    cluster.start(*names)
    if privacy == "masked":
        # The other members' pair masks of the open round are those of the lost key.
        with pytest.raises(RefusedError, match="lacks the decryption key that the round pins"):
            cluster.run_round(["member-03"])
        execute_proposal(cluster, "--rollback", 1)
    model = cluster.run_round()
    assert len(model.manifest.inputs) == 4
    assert cluster.get_client("member-03").get_model().fingerprint == model.fingerprint


def test_concurrent_changes_of_one_member_both_take_effect(cluster):
    name = "member-01"
    client, before = cluster.get_client(name), cluster.genesis.config.members_by_name[name]
    changes = [
        own_keys.disable_submit_key(client.session),
        own_keys.rotate_keys(client.session, {"decryption": None}),
    ]
    client.run(gather_all(changes), TIMEOUT)
    after = read_head(cluster).config.members_by_name[name]
    assert after.submit_key is None
    assert after.decryption_key != before.decryption_key
