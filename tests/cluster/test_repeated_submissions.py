"""Submissions that are repeated after an outage, a crash or a withdrawal."""

import asyncio
from collections import Counter
from itertools import product
from unittest import mock

import pytest
from msgspec.structs import replace

from fedvault import Client, InvalidInputError, RefusedError, UnavailableError
from fedvault.home.signing_log import read_reservation, reserve_round
from fedvault.remote.shard_writer import Upload
from fedvault.services.storage.ingest.uploads import MAX_UNCERTIFIED_SHARDS_PER_MEMBER
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import PRIVACIES, TIMEOUT, wait_until, write_small_layout
from tests.support.deferred_timeouts import defer_timeouts
from tests.support.interrupted_submissions import (
    CrashError,
    list_outbox_files,
    submit_until_reserved,
    submit_until_uploaded,
)
from tests.support.saved_updates import assert_update_is_saved
from tests.support.storage import (
    list_shard_files,
)

MEMBER = "member-00"


def get_refusal(cluster, update, *arguments, **options):
    with pytest.raises(RefusedError) as caught:
        cluster.get_client(MEMBER).submit_update(update, *arguments, timeout=TIMEOUT, **options)
    return caught.value


def count_uncertified_shards(cluster):
    """Return the number of files of round 1 on each node that has one."""
    nodes = cluster.list_names("storage")
    return Counter(name for name in nodes for path in list_shard_files(cluster, name) if path.name[0] == "1")


def has_failed_attempt(stages):
    return any(stage.startswith(("retrying", "waiting for a quorum")) for stage in stages)


@pytest.mark.parametrize(("role", "stopped_count"), [("storage", 3), ("validator", 2)])
def test_outage_uses_up_no_quota_and_its_first_update_is_saved_afterwards(cluster, role, stopped_count):
    """Each attempt is a new process with a new adapter, like a training job that restarts."""
    updates = [cluster.create_update(MEMBER, seed) for seed in range(MAX_UNCERTIFIED_SHARDS_PER_MEMBER + 2)]
    stopped = cluster.list_names(role)[-stopped_count:]
    cluster.kill(*stopped)
    for update in updates[:-1]:
        with (
            Client(cluster.get_home(MEMBER)) as client,
            defer_timeouts(has_failed_attempt),
            pytest.raises(UnavailableError),
        ):
            client.submit_update(update, 1, timeout=0.1)
    cluster.start(*stopped)
    assert max(count_uncertified_shards(cluster).values()) == 1
    assert "now saved" in str(get_refusal(cluster, updates[-1], 1))
    assert_update_is_saved(cluster, 1, MEMBER, updates[0])
    assert cluster.get_client().list_evidence() == []


def test_crashes_during_the_uploads_of_many_adapters_do_not_lock_the_member_out(cluster):
    updates = [cluster.create_update(MEMBER, seed) for seed in range(2 * MAX_UNCERTIFIED_SHARDS_PER_MEMBER)]
    client = cluster.get_client(MEMBER)
    for update in updates[:-1]:
        submit_until_uploaded(client, update, 1)
    assert get_refusal(cluster, updates[-1], 1).code == "conflict"
    assert_update_is_saved(cluster, 1, MEMBER, updates[0], client)
    assert list_outbox_files(cluster.get_home(MEMBER)) == []


def test_pending_update_is_removed_by_a_client_that_has_seen_its_round_end(cluster):
    async def crash(upload, config):
        raise CrashError

    for seed in range(3):
        with (
            Client(cluster.get_home(MEMBER)) as client,
            mock.patch.object(Upload, "complete", crash),
            pytest.raises(CrashError),
        ):
            client.submit_update(cluster.create_update(MEMBER, seed), 1, timeout=TIMEOUT)
    assert len(list_outbox_files(cluster.get_home(MEMBER))) == 1
    execute_proposal(cluster, "--rollback", "0")
    with Client(cluster.get_home(MEMBER)) as client:
        client.wait_for_parent(2, timeout=TIMEOUT)
    assert list_outbox_files(cluster.get_home(MEMBER)) == []


@pytest.mark.parametrize(
    ("privacy", "event"),
    [*product(PRIVACIES, ["none", "key_rotation", "lost_shards"]), ("plaintext", "lost_outbox")],
)
def test_next_call_completes_the_update_of_a_crashed_one(cluster, event):
    """Only a plaintext update is read back from its holders."""
    lost, retrained = (cluster.create_update(MEMBER, seed) for seed in (1, 2))
    submit_until_reserved(cluster, MEMBER, lost)
    if event == "key_rotation":
        cluster.run_cli("keys", "rotate", "submit", "decryption", home=MEMBER)
    elif event == "lost_outbox":
        cluster.delete_from_home(MEMBER, "outbox")
    elif event == "lost_shards":
        cluster.wipe(*cluster.list_names("storage"))
        cluster.start()
    refusal = get_refusal(cluster, retrained, 1)
    assert refusal.code == "conflict" and "now saved" in str(refusal)
    assert_update_is_saved(cluster, 1, MEMBER, lost)
    assert cluster.get_client().list_evidence() == []


@pytest.mark.parametrize("privacy", PRIVACIES)
def test_home_signs_no_second_request_after_the_loss_of_the_shards_and_the_reservations(cluster):
    first, second = (cluster.create_update(MEMBER, seed) for seed in (1, 2))
    submit_until_reserved(cluster, MEMBER, first)
    nodes, validators = cluster.list_names("storage"), cluster.list_names("validator")
    cluster.wipe(*nodes)
    cluster.stop(*validators)
    # The client has waited only for a quorum, so one validator may have stored no reservation.
    paths = [path for name in validators for path in cluster.get_data_directory(name).rglob("reservations*")]
    assert len(paths) >= 3
    for path in paths:
        path.unlink()
    cluster.start(*nodes, *validators)
    cluster.delete_from_home(MEMBER, "outbox")
    refusal = get_refusal(cluster, second, 1)
    certificate = cluster.get_client(MEMBER).submit_update(first, 1, timeout=TIMEOUT)
    assert refusal.code == "conflict" and certificate.fingerprint in str(refusal)
    assert certificate.fingerprint == cluster.get_client().get_update(1, MEMBER).fingerprint
    assert_update_is_saved(cluster, 1, MEMBER, first)


def test_copy_of_a_home_with_a_stale_head_gets_no_certificate_of_a_revoked_update(cluster):
    client, update = cluster.get_client(MEMBER), cluster.create_update(MEMBER, 1)
    stale_head = client.run(client.session.ledger.read_barrier(), TIMEOUT)
    client.submit_update(update, 1, timeout=TIMEOUT)
    client.revoke_update(1, "test", timeout=TIMEOUT)
    cluster.delete_from_home(MEMBER, "signed")
    ledger, stale_heads = cluster.get_client(MEMBER).session.ledger, [stale_head]
    wait_for_head = ledger.wait_for_head

    async def ask_lagging_validator_first(*arguments, **options):
        return stale_heads.pop() if stale_heads else await wait_for_head(*arguments, **options)

    with mock.patch.object(ledger, "wait_for_head", ask_lagging_validator_first):
        assert get_refusal(cluster, update, 1).code == "replay"


def test_reserved_update_is_not_certified_for_another_parent(cluster):
    """The home's record is as it would be after the ledger was restored, and round 1 got another parent."""
    home, (first, second) = (
        cluster.get_client(MEMBER).home,
        (cluster.create_update(MEMBER, n) for n in (1, 2)),
    )
    submit_until_reserved(cluster, MEMBER, first)
    fingerprint, stored = read_reservation(home, 1)
    cluster.delete_from_home(MEMBER, "signed")
    reserve_round(
        home, 1, fingerprint, replace(stored, statement=replace(stored.statement, parent=bytes(32)))
    )
    assert [get_refusal(cluster, update, 1).code for update in (first, second)] == ["replay", "conflict"]
    assert cluster.get_client().get_round(1).updates == []


def test_damaged_signing_log_is_replaced_and_the_validators_still_prevent_evidence(cluster):
    first, second = (cluster.create_update(MEMBER, seed) for seed in (1, 2))
    submit_until_reserved(cluster, MEMBER, first)
    (path,) = cluster.get_home(MEMBER).glob("signed/*/1")
    data, home = path.read_bytes(), cluster.get_client(MEMBER).home
    for damaged in (b"", bytes(len(data)), b"\xb0" + data[1:], b"0" * 8 + data[8:], data[:-1]):
        path.write_bytes(damaged)
        assert read_reservation(home, 1) is None
    cluster.delete_from_home(MEMBER, "outbox")
    assert "another copy" in str(get_refusal(cluster, second, 1))
    certificate = cluster.get_client(MEMBER).submit_update(first, 1, timeout=TIMEOUT)
    assert read_reservation(home, 1).fingerprint.hex() == certificate.fingerprint
    assert cluster.get_client().list_evidence() == []


def test_revocation_during_the_upload_leaves_the_round_to_another_update(cluster):
    client, parent = cluster.get_client(MEMBER), cluster.get_client().get_model()
    first, second = (cluster.create_update(MEMBER, seed) for seed in (1, 2))
    client.submit_update(first, parent=parent, timeout=TIMEOUT)
    execute_proposal(cluster, "--rollback", 0)
    complete_upload = Upload.complete

    async def revoke_and_upload(upload, config):
        await asyncio.to_thread(cluster.run_cli, "revoke", "--round", 1, "--reason", "test", home=MEMBER)
        return await complete_upload(upload, config)

    with mock.patch.object(Upload, "complete", revoke_and_upload):
        assert get_refusal(cluster, first, parent=parent).code == "replay"
    assert client.submit_update(second, parent=parent, timeout=TIMEOUT).round_number == 2


def test_retry_reports_a_changed_reference_a_revocation_and_an_erasure(create_cluster):
    cluster = create_cluster(allow_erasure=True)
    client, update = cluster.get_client(MEMBER), cluster.create_update(MEMBER, 1)
    certificate = client.submit_update(update, 1, reference="first", timeout=TIMEOUT)
    refusal = get_refusal(cluster, update, 1, reference="second")
    assert refusal.code == "conflict" and "'first'" in str(refusal)
    assert client.submit_update(update, 1, reference="first", timeout=TIMEOUT) == certificate
    client.revoke_update(1, "test")
    assert get_refusal(cluster, update, 1).code == "replay"
    cluster.run_round(cluster.members[1:])
    execute_proposal(cluster, "--erase", 1, MEMBER)
    assert get_refusal(cluster, update, 1).code == "erased"


def test_retry_finds_its_certificate_in_a_task_that_finished_without_another_model(cluster):
    client, parent = cluster.get_client(MEMBER), cluster.get_client().get_model()
    update = cluster.create_update(MEMBER, 1)
    certificate = client.submit_update(update, parent=parent, timeout=TIMEOUT)
    execute_proposal(cluster, "--finish-task", "default")
    wait_until(lambda: client.get_progress().state == "finished")
    assert client.submit_update(update, parent=parent, timeout=TIMEOUT) == certificate
    assert get_refusal(cluster, cluster.create_update(MEMBER, 2), parent=parent).code == "task_finished"


def test_adapter_that_equals_its_parent_is_refused_and_leaves_the_round_free(cluster, tmp_path):
    client = cluster.get_client(MEMBER)
    client.get_model().save(tmp_path)
    with pytest.raises(InvalidInputError, match="untrained"):
        client.submit_update(tmp_path, 1, timeout=TIMEOUT)
    assert client.submit_update(cluster.create_update(MEMBER, 1), 1, timeout=TIMEOUT).round_number == 1


def test_rounded_parent_is_refused_in_a_16_bit_task(create_cluster, tmp_path):
    layout = write_small_layout(tmp_path)
    layout.write_text(layout.read_text().replace("float32", "float16"))
    cluster = create_cluster(layout=layout)
    parent, client = cluster.run_round(), cluster.get_client(MEMBER)
    rounded = {name: values.astype("float16") for name, values in parent.tensors.items()}
    for origin in ({"round_number": 2}, {"parent": parent}, {"parent": parent.tensors}):
        with pytest.raises(InvalidInputError, match="untrained"):
            client.submit_update(rounded, **origin, timeout=TIMEOUT)
    assert (
        client.submit_update(cluster.create_update(MEMBER, 2, parent), 2, timeout=TIMEOUT).round_number == 2
    )


@pytest.mark.parametrize("is_in_place", [True, False])
def test_changed_model_tensors_do_not_count_as_the_16_bit_parent(create_cluster, tmp_path, is_in_place):
    layout = write_small_layout(tmp_path)
    layout.write_text(layout.read_text().replace("float32", "float16"))
    cluster = create_cluster(layout=layout)
    parent, client = cluster.run_round(), cluster.get_client(MEMBER)
    untrained = {name: values.astype("float16") for name, values in parent.tensors.items()}
    for name, values in parent.tensors.items():
        if is_in_place:
            values += 0.25
        else:
            parent.tensors[name] = values + 0.25
    with pytest.raises(InvalidInputError, match="untrained"):
        client.submit_update(untrained, parent=parent, timeout=TIMEOUT)
    trained = {name: values.astype("float16") for name, values in parent.tensors.items()}
    assert client.submit_update(trained, parent=parent, timeout=TIMEOUT).round_number == 2


def test_near_copy_of_an_erased_input_is_refused_and_new_training_is_saved(create_cluster):
    cluster = create_cluster(allow_erasure=True)
    erased, parent = cluster.create_update(MEMBER, 1), cluster.get_client().get_model()
    cluster.run_round()
    execute_proposal(cluster, "--erase", 1, MEMBER, "--rollback", 0)
    near_copy = {name: values * (1 + 2**-20) for name, values in erased.items()}
    assert get_refusal(cluster, near_copy, parent=parent).code == "replay"
    assert len(cluster.run_round().manifest.inputs) == 4
