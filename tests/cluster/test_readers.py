"""Who can read which round's updates after the readers or the code change. No auditor runs `keys sync`."""

import shutil
from contextlib import suppress

import pytest
from msgspec.structs import replace

from fedvault.errors import RefusedError
from fedvault.formats.blobs import MODEL_MEMBER, Code
from fedvault.formats.config import WrappedSecret
from fedvault.formats.key_records import SecretShare
from fedvault.home.directory import Home
from fedvault.home.identity import create_member_home, write_public_file
from fedvault.local_cluster.creation import list_processes
from fedvault.remote.blob_lookup import locate_blob
from fedvault.remote.keyring import Keyring
from fedvault.shards.keys import derive_round_secret, wrap_group_secret
from tests.cluster.governance_support import (
    complete_key_rotation,
    execute_proposal,
    read_group_keys,
    read_head,
    read_shard,
    submit_shares,
)
from tests.cluster.harness import THREE_AGGREGATORS, TIMEOUT, wait_until
from tests.cluster.task_support import OUTSIDER, PARTICIPANT_OPTIONS, PARTICIPANTS, create_task


def list_update_generations(cluster, member):
    """Return the generations of the `updates` key that the member's aggregator key unwraps."""
    keyring = Keyring(Home(cluster.get_home(member)), "aggregator-decryption")
    return [key.generation for key in read_group_keys(cluster, "updates") if keyring.unwrap_secret(key)]


def list_opened_rounds(cluster, member, last_round, task="default"):
    """Return the rounds up to `last_round` in which the member's aggregator key opens an update."""
    client = cluster.get_client(task=task)
    keyring = Keyring(Home(cluster.get_home(member)), "aggregator-decryption")
    ledger, opened = client.session.ledger, []
    for number in range(1, last_round + 1):
        statement = client.run(ledger.find_record(number, "member-00"), TIMEOUT).proof.record.signed.statement
        with suppress(RefusedError):
            client.run(keyring.wait_for_content_keys(ledger, statement), TIMEOUT)
            opened.append(number)
    return opened


def submit_updates(cluster, members, round_number, task="default"):
    parent = cluster.get_client(task=task).get_model()
    for member in members:
        update = cluster.create_update(member, round_number, parent)
        cluster.get_client(member, task).submit_update(update, round_number=round_number)


def close_round(cluster, round_number):
    submit_updates(cluster, cluster.members, round_number)
    wait_until(lambda: read_head(cluster).state.round.phase == "closed")


def get_round_generation(cluster):
    return read_head(cluster).round_config.get_group_key("updates").generation


def find_read_error(*arguments):
    try:
        read_shard(*arguments)
    except RefusedError as error:
        return str(error)
    return None


@pytest.mark.plaintext("it checks which readable updates a key opens")
def test_replaced_and_new_aggregator_have_no_key_in_common(cluster):
    cluster.run_round()
    replaced, stopped, _ = cluster.genesis.config.aggregators
    (newcomer,) = set(cluster.members) - set(cluster.genesis.config.aggregators)
    execute_proposal(cluster, "--remove-aggregator", replaced, "--add-aggregator", newcomer)
    cluster.start(f"{newcomer}-aggregator")
    complete_key_rotation(cluster)
    cluster.run_round()
    assert get_round_generation(cluster) == 1
    cluster.kill(f"{stopped}-aggregator")
    assert len(cluster.run_round().manifest.inputs) == 4
    assert [list_update_generations(cluster, name) for name in (replaced, newcomer)] == [[0], [1]]
    assert "may not read" in wait_until(lambda: find_read_error(cluster, newcomer, "aggregator", 1, stopped))
    assert "not authorized" in find_read_error(cluster, replaced, "aggregator", 3, stopped)
    assert cluster.run_cli("audit", "replay", "--round", 1, "--last-round", 3)["matches"]


@pytest.mark.plaintext("it checks which readable updates a key opens")
def test_auditor_releases_no_earlier_rounds_key_when_no_old_aggregator_is_left(create_cluster):
    aggregation = {"aggregators": ["member-00"], "threshold": 1}
    cluster = create_cluster(aggregation=aggregation, rounds={"deadline_seconds": 100})
    cluster.run_round()
    cluster.kill("member-00-aggregator")
    execute_proposal(cluster, "--remove-aggregator", "member-00", "--add-aggregator", "member-01")
    cluster.start("member-01-aggregator")
    complete_key_rotation(cluster)
    # Round 2 had no update, so it takes the new generation, and its closed phase may last only an instant.
    assert (read_head(cluster).state.round.number, get_round_generation(cluster)) == (2, 1)
    submit_updates(cluster, cluster.members, 2)
    cluster.run_cli("keys", "sync")
    assert len(cluster.get_client().wait_for_model(2, TIMEOUT).manifest.inputs) == 4
    assert list_update_generations(cluster, "member-01") == [1]
    assert list_opened_rounds(cluster, "member-01", 2) == [2]


@pytest.mark.plaintext("it checks which readable updates a key opens")
def test_stalled_round_resumes_despite_invalid_shares_and_opens_no_earlier_round(cluster):
    cluster.run_round()
    replaced, stopped, remaining = cluster.genesis.config.aggregators
    (newcomer,) = set(cluster.members) - set(cluster.genesis.config.aggregators)
    cluster.kill(*cluster.list_names("aggregator"))
    close_round(cluster, 2)
    execute_proposal(cluster, "--remove-aggregator", replaced, "--add-aggregator", newcomer)
    head = read_head(cluster)
    key = head.round_config.get_group_key("updates")
    reader_key = head.config.active_aggregators[newcomer].decryption_key
    # Both former holders lie: one with random bytes, the other with the valid secret of the wrong round.
    secret = Keyring(Home(cluster.get_home(stopped)), "aggregator-decryption").unwrap_secret(key)
    other_secret = derive_round_secret(secret, key.key_id, 3)
    for name, wrapped in (
        (replaced, WrappedSecret(reader_key, bytes(80), 2)),
        (stopped, wrap_group_secret(other_secret, key.key_id, reader_key, 2)),
    ):
        submit_shares(cluster, name, SecretShare(key.key_id, wrapped))
    cluster.start(f"{newcomer}-aggregator", f"{remaining}-aggregator")
    assert len(cluster.get_client().wait_for_model(2, TIMEOUT).manifest.inputs) == 4
    assert len(cluster.run_round().manifest.inputs) == 4
    assert list_update_generations(cluster, newcomer) == [1]
    assert list_opened_rounds(cluster, newcomer, 3) == [2, 3]
    assert cluster.get_client().list_evidence(timeout=TIMEOUT) == []
    assert cluster.run_cli("audit", "replay", "--round", 1, "--last-round", 3)["matches"]


@pytest.mark.plaintext("it checks which readable updates a key opens")
def test_readmitted_aggregator_of_two_machines_and_a_new_key_opens_no_round_of_its_absence(create_cluster):
    members = [{"name": f"member-{index:02}", "aggregator_machines": 2} for index in range(4)]
    cluster = create_cluster(members, aggregation={"aggregators": ["member-00", "member-01", "member-02"]})
    cluster.run_round()
    execute_proposal(cluster, "--remove-aggregator", "member-02", "--add-aggregator", "member-03")
    complete_key_rotation(cluster)
    for _ in range(2):
        cluster.run_round()
    cluster.kill(*cluster.list_names("aggregator"))
    close_round(cluster, 4)
    execute_proposal(cluster, "--remove-aggregator", "member-03", "--add-aggregator", "member-02")
    cluster.run_cli("keys", "sync")
    cluster.run_cli("keys", "rotate", "aggregator-decryption", home="member-02")
    # The secret that the auditor shared is now unreadable, so member-00 must share it again.
    home = Home(cluster.get_home("member-02"))
    all_secrets = home.load_secrets("aggregator-decryption")
    home.save_secrets("aggregator-decryption", all_secrets[-1:])
    cluster.start(
        *(name for item in ("member-00", "member-02") for name in cluster.list_names("aggregator", item))
    )
    assert len(cluster.get_client().wait_for_model(4, TIMEOUT).manifest.inputs) == 4
    assert len(cluster.run_round().manifest.inputs) == 4
    home.save_secrets("aggregator-decryption", all_secrets)
    assert list_opened_rounds(cluster, "member-02", 5) == [1, 4, 5]
    assert cluster.get_client().list_evidence(timeout=TIMEOUT) == []
    assert cluster.run_cli("audit", "replay", "--round", 1, "--last-round", 5)["matches"]


@pytest.mark.plaintext("it checks which readable updates a key opens")
def test_member_that_joins_a_paused_task_as_its_aggregator_opens_no_earlier_round(create_cluster):
    cluster = create_cluster(update_readers="members", aggregation={"aggregators": "members"})
    create_task(cluster, "second", *PARTICIPANT_OPTIONS)
    cluster.run_round(PARTICIPANTS, "second")
    submit_updates(cluster, PARTICIPANTS[:1], 2, "second")
    execute_proposal(cluster, "--pause-task", "second")
    execute_proposal(cluster, "--task", "second", "--participant", OUTSIDER)
    execute_proposal(cluster, "--resume-task", "second")
    # The remaining aggregators reach the threshold only with the new one.
    assert read_head(cluster).config.aggregator_threshold == 3
    cluster.kill(f"{PARTICIPANTS[0]}-aggregator")
    submit_updates(cluster, PARTICIPANTS[1:], 2, "second")
    assert len(cluster.get_client(task="second").wait_for_model(2, TIMEOUT).manifest.inputs) == 3
    assert len(cluster.run_round(task="second").manifest.inputs) == 4
    execute_proposal(cluster, "--finish-task", "second")
    assert list_opened_rounds(cluster, OUTSIDER, 3, "second") == [2, 3]
    assert cluster.get_client().list_evidence(timeout=TIMEOUT) == []
    assert cluster.run_cli("audit", "replay", "--task", "second", "--round", 1, "--last-round", 3)["matches"]


def test_rollback_ends_a_stalled_round_without_giving_its_key_to_the_new_aggregator(create_cluster):
    cluster = create_cluster(aggregation={"aggregators": ["member-00"], "threshold": 1})
    cluster.run_round()
    cluster.kill("member-00-aggregator")
    close_round(cluster, 2)
    options = ("--remove-aggregator", "member-00", "--add-aggregator", "member-01")
    execute_proposal(cluster, *options, "--rollback", 1)
    cluster.start("member-01-aggregator")
    assert cluster.run_round().round_number == 3
    cluster.run_cli("keys", "sync")
    assert list_update_generations(cluster, "member-01") == [1]


def test_member_that_joined_without_an_aggregator_registers_one(create_cluster):
    cluster = create_cluster(aggregation=THREE_AGGREGATORS)
    validator, aggregator, *nodes = (f"127.0.0.1:{port}" for port in cluster.spare_ports[:4])
    home = cluster.get_member_home("member-04")
    member = create_member_home(home, "member-04", "region-e", validator, aggregator, nodes)
    # The format of a public file permits this, although `found member` always creates the keys.
    member = replace(member, aggregator=None)
    write_public_file(Home(home), member)
    for key_name in ("aggregator", "aggregator-decryption"):
        (home / "keys" / f"{key_name}.key").unlink()
    shutil.copy(cluster.genesis_path, home)
    execute_proposal(cluster, "--add", home / "public.json")
    cluster.add_processes(*list_processes(member, is_aggregator=False))
    cluster.start(*cluster.list_names(member="member-04"))
    replaced, stopped, _ = cluster.genesis.config.aggregators
    options = ("--remove-aggregator", replaced, "--add-aggregator", "member-04")
    arguments = ("governance", "propose", *options, "--reason", "test")
    assert "aggregator" in cluster.run_cli(*arguments, home="member-00", expected_status=2)["message"]

    cluster.run_cli("governance", "register-aggregator", aggregator, home="member-04")
    execute_proposal(cluster, *options)
    member = read_head(cluster).config.members_by_name["member-04"]
    cluster.add_processes(*list_processes(member, is_aggregator=True))
    cluster.start("member-04-aggregator")
    complete_key_rotation(cluster)
    cluster.run_round()
    cluster.members.append("member-04")
    cluster.kill(f"{replaced}-aggregator", f"{stopped}-aggregator")
    assert len(cluster.run_round().manifest.inputs) == 5


def test_blobs_keep_their_code_and_stay_repairable_after_it_changes(cluster):
    old_code = cluster.genesis.config.storage.code
    execute_proposal(cluster, "--set", "data_shards", 3, "--set", "parity_shards", 2, "--accept-risks")
    models = [cluster.run_round() for _ in range(2)]
    client = cluster.get_client()
    for round_number, expected in ((1, old_code), (2, Code(3, 2))):
        for member in (MODEL_MEMBER, *cluster.members):
            _, entry = client.run(locate_blob(client.session.ledger, round_number, member), TIMEOUT)
            assert entry.blob.header.code == expected
    cluster.wipe("member-00-storage-0")
    cluster.run_cli("node", "declare-lost", "member-00-storage-0", home="member-00")
    wait_until(lambda: cluster.run_cli("storage", "status", expected_status=None)["degraded_count"] == 0)
    cluster.kill(*cluster.list_names("storage", "member-01"))
    report = cluster.run_cli("audit", "replay", "--round", 1, "--last-round", 2)
    assert [item["fingerprint"] for item in report["rounds"]] == [model.fingerprint for model in models]


@pytest.mark.plaintext("it checks which readable updates a key opens")
def test_members_read_only_the_rounds_that_opened_with_them_as_readers(cluster):
    reader = cluster.get_client("member-03")
    execute_proposal(cluster, "--set", "update_readers", "members")
    complete_key_rotation(cluster)
    models = [cluster.run_round() for _ in range(2)]
    with pytest.raises(RefusedError, match="lacks generation 0"):
        reader.get_update(1, "member-00")
    assert reader.get_update(2, "member-00").fingerprint == models[1].manifest.inputs[0].fingerprint
    assert cluster.run_cli("audit", "replay", "--round", 2, home="member-03")["matches"]

    execute_proposal(cluster, "--set", "update_readers", cluster.genesis.config.update_readers)
    complete_key_rotation(cluster)
    for _ in range(2):
        cluster.run_round()
    assert get_round_generation(cluster) == 2
    with pytest.raises(RefusedError, match="lacks generation 2"):
        reader.run(reader.session.keyring.wait_for_secret(reader.session.ledger, "updates", 2, 5), TIMEOUT)
    assert "may not read" in find_read_error(cluster, "member-03", "client", 3, "member-00")
    with pytest.raises(RefusedError, match="may not read"):
        reader.get_update(2, "member-00", timeout=30)
    assert reader.get_update(4, "member-03").member == "member-03"


@pytest.mark.parametrize(("sender_count", "expected_round"), [(0, 2), (2, 3)])
def test_rounds_continue_without_an_auditor_after_every_aggregator_is_replaced(
    create_cluster, sender_count, expected_round
):
    cluster = create_cluster(aggregation={"aggregators": ["member-00"], "threshold": 1})
    parent = cluster.run_round()
    cluster.kill("member-00-aggregator")
    submit_updates(cluster, cluster.members[:sender_count], 2)
    execute_proposal(cluster, "--aggregators", "member-01")
    cluster.start("member-01-aggregator")
    model = cluster.run_round()
    assert (model.round_number, model.manifest.parent) == (expected_round, parent.fingerprint)
    assert len(model.manifest.inputs) == 4
    assert list_update_generations(cluster, "member-01") == [1]
