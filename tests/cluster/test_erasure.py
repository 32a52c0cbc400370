"""Erasure of an update on every node, and what readers and auditors see afterwards."""

import shutil

import pytest

from fedvault import RefusedError
from fedvault.local_cluster.synthetic import generate_update
from fedvault.remote import payload_drafts
from fedvault.remote.payload_drafts import PayloadDraft
from fedvault.runtime import spools
from tests.cluster.governance_support import approve_proposal, execute_proposal, read_head
from tests.cluster.harness import PRIVACIES, SMALL_MODEL, TIMEOUT, run_cli, wait_until
from tests.cluster.runbooks import open_runbook
from tests.support.faulty_rounds import ControlledRound
from tests.support.interrupted_submissions import submit_until_reserved
from tests.support.storage import (
    get_shard_root,
    get_storage_status,
    list_shard_copies,
    list_shard_files,
    locate_shards,
    set_node_states,
    wait_for_full_redundancy,
)

SENDER = "member-01"


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster(allow_erasure=True)


@pytest.mark.parametrize("max_memory_bytes", [0, 10**9], ids=["large", "small"])
def test_interrupted_download_of_an_erasable_update_leaves_no_file(cluster, monkeypatch, max_memory_bytes):
    number, client = cluster.run_round().round_number, cluster.get_client(SENDER)
    expected, close_draft = bytes(client.get_update(number, SENDER).payload), PayloadDraft.close
    monkeypatch.setattr(spools, "MAX_MEMORY_BYTES", max_memory_bytes)
    monkeypatch.setattr(payload_drafts, "SPILL_SECONDS", 0)
    # The draft ends like that of a process that is killed after the last slice.
    monkeypatch.setattr(
        PayloadDraft, "close", lambda draft, **_: close_draft(draft, keeps_file=True, waits=True)
    )
    assert bytes(client.get_update(number, SENDER).payload) == expected
    assert not list(cluster.get_home(SENDER).glob("cache/downloads/*.update.*"))


def test_erasure_deletes_every_copy_and_keeps_the_certificate(cluster, tmp_path):
    number, names = cluster.run_round().round_number, cluster.list_names("storage")
    root, (former, stopped, restored, *_) = (
        get_shard_root(cluster, number, SENDER),
        locate_shards(cluster, number, SENDER),
    )
    (backup_path,) = (path for path in list_shard_files(cluster, restored) if f"{root}-2-" in path.name)
    backup = backup_path.read_bytes()
    # The former holder's copy goes to its trash, and another node gets a spare copy.
    set_node_states(cluster, [former], "draining")
    wait_until(lambda: any(root in path.name for path in list_shard_files(cluster, former, "trash")))
    wait_for_full_redundancy(cluster)
    set_node_states(cluster, [former], "active")
    spare = next(name for name in names if name not in (former, *locate_shards(cluster, number, SENDER)))
    spare_path = cluster.get_data_directory(spare) / "shards" / "0" / backup_path.name
    cluster.kill(stopped, spare)
    spare_path.parent.mkdir(exist_ok=True)
    spare_path.write_bytes(backup)
    blob_count = get_storage_status(cluster).blob_count

    with open_runbook(
        cluster, "An update must be erased", {"412": number, "west": SENDER}, "member-00"
    ) as runbook:
        assert runbook.run("audit impact")["rounds"] == [number]
        status = runbook.run("governance propose")
        assert cluster.get_client().get_update(number, SENDER).round_number == number
        erased_index = approve_proposal(cluster, status)["executed_index"]
        updates = runbook.run("round show")["updates"]
        assert [item["erased_index"] for item in updates] == [erased_index] * 3 + [None]
    for name in ("auditor-0", SENDER):
        with pytest.raises(
            RefusedError, match=f"index {erased_index} has erased .*Consent withdrawn"
        ) as error:
            cluster.get_client(name).get_update(number, SENDER)
        assert error.value.code == "erased"
    wait_until(lambda: not list_shard_copies(cluster, root, set(names) - {stopped, spare}))
    assert all(list_shard_copies(cluster, root, [name]) for name in (stopped, spare))
    cluster.kill(restored)
    backup_path.write_bytes(backup)
    shutil.copy(backup_path, cluster.get_data_directory(restored) / "trash")
    cluster.start(stopped, spare, restored)
    wait_until(lambda: not list_shard_copies(cluster, root))

    assert wait_for_full_redundancy(cluster).blob_count == blob_count - 3
    cluster.run_cli("storage", "scrub", home=restored.rpartition("-storage")[0])
    assert get_storage_status(cluster).unreadable_count == 0 and not list_shard_copies(cluster, root)
    assert all(node.state == "active" for node in read_head(cluster).config.nodes.values())
    assert (
        cluster.run_cli("storage", "locate", "--round", number, "--member", SENDER, expected_status=3)[
            "error"
        ]
        == "erased"
    )

    last_round = cluster.run_round().round_number
    rounds = ("--round", number, "--last-round", last_round)
    replayed = cluster.run_cli("audit", "replay", *rounds)
    assert (replayed["matches"], [item["outcome"] for item in replayed["rounds"]]) == (
        None,
        ["erased_input", "model"],
    )
    erased = cluster.run_cli("audit", "export", *rounds, "--output", tmp_path / "bundle")["erased"]
    assert {item["member"]: item["reason"] for item in erased} == dict.fromkeys(
        cluster.members[:3], "Consent withdrawn"
    )
    verify = ("audit", "verify", "--genesis", cluster.genesis_path)
    assert run_cli(*verify, tmp_path / "bundle", "--json").json["rounds"] == replayed["rounds"]
    cluster.run_cli(
        "audit", "export-certificate", "--round", number, "--member", SENDER, "--output", tmp_path / "proof"
    )
    assert f"Erased at ledger index {erased_index}" in run_cli(*verify, tmp_path / "proof").stdout
    watch = ("audit", "watch", "--once", "--task", "default", "--first-round", number)
    results = cluster.run_cli(*watch, expected_status=4)
    assert {item["round"]: item["result"] for item in results} == {
        number: "incomplete",
        last_round: "confirmed",
    }


def test_update_that_was_certified_twice_is_erased_from_both_rounds_once_they_end(cluster):
    first = ControlledRound(cluster)
    first.submit_updates([SENDER])
    rollback = ("--rollback", first.parent.round_number)
    execute_proposal(cluster, *rollback)
    cluster.get_client(SENDER).submit_update(first.updates[SENDER], parent=first.parent, timeout=TIMEOUT)
    roots = [get_shard_root(cluster, first.number + offset, SENDER) for offset in (0, 1)]
    erase = ("--erase", first.number, SENDER)
    refusal = cluster.run_cli(
        "governance", "propose", *erase, "--reason", "test", home=SENDER, expected_status=3
    )
    assert f"round {first.number + 1} has not ended" in refusal["message"]
    assert all(list_shard_copies(cluster, root) for root in roots)
    execute_proposal(cluster, *erase, *rollback)
    wait_until(lambda: not any(list_shard_copies(cluster, root) for root in roots))
    with pytest.raises(RefusedError, match="was revoked"):
        cluster.get_client(SENDER).submit_update(first.updates[SENDER], parent=first.parent, timeout=TIMEOUT)
    assert len(cluster.run_round().manifest.inputs) == 4


def test_update_of_a_finished_task_is_erased(cluster):
    execute_proposal(cluster, "--create-task", "other", "--model", SMALL_MODEL)
    client = cluster.get_client(SENDER, "other")
    parent = client.get_model(timeout=TIMEOUT)
    client.submit_update(generate_update(parent.spec, parent.tensors, 9, 1), 1, timeout=TIMEOUT)
    root = get_shard_root(cluster, 1, SENDER, "other")
    execute_proposal(cluster, "--finish-task", "other")
    assert list_shard_copies(cluster, root)
    execute_proposal(cluster, "--task", "other", "--erase", 1, SENDER)
    wait_until(lambda: not list_shard_copies(cluster, root))
    with pytest.raises(RefusedError, match="has erased"):
        client.get_update(1, SENDER)


@pytest.mark.parametrize("privacy", PRIVACIES)
def test_erasure_reaches_an_upload_of_the_open_round_also_on_nodes_that_have_lost_their_database(
    create_cluster, privacy
):
    cluster = create_cluster(allow_erasure=True)
    first, names = ControlledRound(cluster), cluster.list_names("storage")
    first.submit_updates([SENDER])
    execute_proposal(cluster, "--rollback", first.parent.round_number)

    def upload_update(member):
        """Return the shard root, since a hedged upload can add a file after the submission has ended."""
        record = submit_until_reserved(cluster, member, first.updates[member], None, first.parent)
        return record.signed.statement.blob.shard_root.hex()

    other_root, erased_root = map(upload_update, ("member-02", SENDER))
    other_uploads, erased_uploads = (list_shard_copies(cluster, root) for root in (other_root, erased_root))
    assert len(other_uploads) >= cluster.genesis.config.storage.code.shard_count
    assert len(erased_uploads) >= cluster.genesis.config.storage.code.shard_count
    holders = [
        name
        for name in names
        if any(cluster.get_data_directory(name) in path.parents for path in erased_uploads)
    ]
    cluster.kill(*holders[:2])
    for name in holders[:2]:
        for path in cluster.get_data_directory(name).glob("assignments.sqlite*"):
            path.unlink()
    cluster.start(*holders[:2])

    execute_proposal(cluster, "--erase", first.number, SENDER)
    if privacy == "masked":
        # Other masks give the upload another fingerprint, so it is erased only when its round ends.
        assert all(path.exists() for path in other_uploads)
        execute_proposal(cluster, "--rollback", first.parent.round_number)
        wait_until(lambda: not list_shard_copies(cluster, erased_root))
        return
    wait_until(lambda: not any(path.exists() for path in erased_uploads))
    # Only a late hedged upload can remain. It has the name of an erased file, but is not in a trash.
    assert not [path for path in list_shard_copies(cluster, erased_root) if "trash" in path.parts]
    wait_until(lambda: not list_shard_copies(cluster, erased_root))
    assert all(path.exists() for path in other_uploads)
    assert read_head(cluster).state.round.number == first.number + 1
