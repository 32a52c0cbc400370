"""The outbox file of a pending update, the order of its syncs, and the files of release 0.3."""

import errno
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import numpy as np
import pytest
from blake3 import blake3

from fedvault import Client, InvalidInputError, RefusedError
from fedvault.adapters.payload import PayloadLayout
from fedvault.adapters.reader import build_payload
from fedvault.adapters.writer import save_adapter
from fedvault.client.submitting.sketches import compute_sketch
from fedvault.formats.encoding import encode
from fedvault.home.directory import Home
from fedvault.home.privacy_log import PrivacyLog
from fedvault.home.signing_log import reserve_round
from fedvault.home.sketch_log import MIN_RECENT_COUNT, SketchEntry, SketchLog
from fedvault.services.storage.ingest.uploads import MAX_UNCERTIFIED_SHARDS_PER_MEMBER
from fedvault.shards.fingerprints import compute_fingerprint
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import PRIVACIES, TIMEOUT, copy_home, run_cluster, write_small_layout
from tests.support.faulty_rounds import ControlledRound
from tests.support.interrupted_submissions import (
    CrashError,
    create_near_copy,
    list_outbox_files,
    submit_until_reserved,
    submit_until_uploaded,
)
from tests.support.loop_volumes import LoopVolume, use_private_mounts
from tests.support.masked_rounds import craft_valid_update
from tests.support.saved_updates import assert_update_is_saved

MEMBER = "member-00"
KILLED_SUBMIT_SCRIPT = """
import os, signal
from fedvault.cli.main import main
from fedvault.remote.shard_writer import Upload

Upload.complete = lambda *arguments: os.kill(os.getpid(), signal.SIGKILL)
main()
"""


def get_payload(cluster, update):
    return build_payload(update, cluster.genesis.spec)


def assert_adapter_is_certified(cluster, certificate, payload):
    ledger = (client := cluster.get_client()).session.ledger
    statement = client.run(ledger.get_record(certificate.ledger_index)).record.signed.statement
    expected = compute_fingerprint(payload)
    if statement.masking:
        expected = cluster.compute_adapter_tag(expected, MEMBER)
    assert statement.adapter_fingerprint == expected


def get_refusal(client, update, parent):
    with pytest.raises(RefusedError) as caught:
        client.submit_update(update, parent=parent, timeout=TIMEOUT)
    return caught.value


@pytest.mark.parametrize("privacy", ["plaintext", "masked"])
def test_new_process_finishes_the_update_of_one_that_was_killed(create_cluster, tmp_path, privacy):
    cluster = create_cluster(aggregation={"privacy": privacy})
    client, payload = cluster.get_client(MEMBER), get_payload(cluster, cluster.create_update(MEMBER, 1))
    parent, home = client.get_model(), cluster.get_home(MEMBER)
    assert (client.finish_update(parent), client.read_last_round()) == (None, 0)
    save_adapter(tmp_path / "adapter", payload, parent.spec)
    arguments = ["submit", tmp_path / "adapter", "--round", "1", "--reference", "set 7", "--home", home]
    result = subprocess.run([sys.executable, "-c", KILLED_SUBMIT_SCRIPT, *arguments], timeout=TIMEOUT)
    assert result.returncode == -signal.SIGKILL and client.read_last_round() == 1
    assert [path.stat().st_mode & 0o777 for path in list_outbox_files(home)] == [0o600]
    certificate = client.finish_update(parent, timeout=TIMEOUT)
    assert_adapter_is_certified(cluster, certificate, payload)
    assert client.submit_update(tmp_path / "adapter", 1, reference="set 7", timeout=TIMEOUT) == certificate
    assert list_outbox_files(home) == [] and client.finish_update(parent) is None


def test_damaged_outbox_file_is_replaced_and_never_sent(cluster):
    client = cluster.get_client(MEMBER)
    parent, first, second = client.get_model(), *(cluster.create_update(MEMBER, seed) for seed in (1, 2))
    submit_until_uploaded(client, first, 1)
    (path,) = list_outbox_files(cluster.get_home(MEMBER))
    data = path.read_bytes()
    for damaged in (b"", bytes(len(data)), data[:4096], data[:-1], data[:-1] + b"\x01", b"x" + data[1:]):
        path.write_bytes(damaged)
        assert client.finish_update(parent, timeout=TIMEOUT) is None and not path.exists()
    path.write_bytes(data[:-4] + bytes(4))
    certificate = client.submit_update(second, 1, timeout=TIMEOUT)
    assert_adapter_is_certified(cluster, certificate, get_payload(cluster, second))
    assert_update_is_saved(cluster, 1, MEMBER, second)


def test_pending_update_that_is_refused_yields_the_round(cluster):
    client, parent = cluster.get_client(MEMBER), cluster.get_client().get_model()
    first, second = (cluster.create_update(MEMBER, seed) for seed in (1, 2))
    client.submit_update(first, parent=parent, timeout=TIMEOUT)
    execute_proposal(cluster, "--rollback", 0)
    submit_until_uploaded(client, first, parent=parent)
    client.revoke_update(1, "test", timeout=TIMEOUT)
    certificate = client.submit_update(second, parent=parent, timeout=TIMEOUT)
    assert_adapter_is_certified(cluster, certificate, get_payload(cluster, second))


def test_refusal_removes_only_the_refused_update_from_the_outbox(cluster):
    client, home = cluster.get_client(MEMBER), cluster.get_home(MEMBER)
    first, second = (cluster.create_update(MEMBER, seed) for seed in (1, 2))
    submit_until_uploaded(client, first, 1)
    with pytest.raises(RefusedError, match="not open yet"):
        client.submit_update(second, 2, timeout=TIMEOUT)
    assert len(list_outbox_files(home)) == 1
    refusal = RefusedError("test", "unauthorized")
    with (
        mock.patch("fedvault.client.submitting.submission.reserve_at_validators", side_effect=refusal),
        mock.patch("fedvault.client.submitting.signed_updates.SignedUpdate.is_stored", True),
        pytest.raises(RefusedError, match="test"),
    ):
        client.submit_update(first, 1, timeout=TIMEOUT)
    certificate = client.submit_update(second, 1, timeout=TIMEOUT)
    assert_adapter_is_certified(cluster, certificate, get_payload(cluster, second))
    assert_update_is_saved(cluster, 1, MEMBER, second)


def test_simultaneous_calls_with_different_adapters_save_one_of_them(cluster):
    updates = [cluster.create_update(MEMBER, seed) for seed in range(2 * MAX_UNCERTIFIED_SHARDS_PER_MEMBER)]

    def submit_update(update):
        with Client(cluster.get_home(MEMBER)) as client:
            try:
                return client.submit_update(update, 1, timeout=TIMEOUT).round_number
            except RefusedError as error:
                return error.code

    with ThreadPoolExecutor(len(updates)) as executor:
        outcomes = list(executor.map(submit_update, updates))
    assert (outcomes.count(1), outcomes.count("conflict")) == (1, len(updates) - 1)
    assert cluster.get_client().list_evidence() == []


@pytest.mark.parametrize("privacy", PRIVACIES)
@use_private_mounts
def test_power_loss_after_the_signature_loses_no_record_of_the_update(tmp_path, privacy):
    with (
        run_cluster(tmp_path / "cluster", aggregation={"privacy": privacy}) as cluster,
        LoopVolume(tmp_path / "home.img") as volume,
    ):
        home = copy_home(cluster.get_home(MEMBER), volume.directory / "home")
        volume.sync_files()
        parent, update = cluster.get_client().get_model(), cluster.create_update(MEMBER, 1)

        def read_records():
            patterns = "outbox/*/*", "signed/*/*", "training/*/sketches/*", "training/*/uploads/*"
            return [path.read_bytes() for pattern in patterns for path in home.glob(pattern)]

        def cut_power(record):
            expected.extend(read_records())
            volume.cut_power()
            raise CrashError

        expected = []
        with (
            Client(home) as client,
            mock.patch.object(client.session.ledger, "submit_record", cut_power),
            pytest.raises(CrashError),
        ):
            client.submit_update(update, parent=parent, timeout=TIMEOUT)
        volume.restore_power()
        assert read_records() == expected and len(expected) == (6 if privacy == "masked" else 5)
        with Client(home) as client:
            certificate = client.finish_update(parent, timeout=TIMEOUT)
        assert_adapter_is_certified(cluster, certificate, get_payload(cluster, update))


@pytest.mark.parametrize("name", ["outbox", "sketches", "signed"])
def test_failed_sync_in_the_home_stops_the_submission_before_its_signature(cluster, name):
    client, update, sync = cluster.get_client(MEMBER), cluster.create_update(MEMBER, 1), os.fsync

    def fail_sync(descriptor):
        path = os.readlink(f"/proc/self/fd/{descriptor}")
        if f"/{name}/" in path and not os.path.isdir(path):
            raise OSError("Input/output error")
        sync(descriptor)

    with mock.patch("os.fsync", fail_sync), pytest.raises(InvalidInputError, match="was not submitted"):
        client.submit_update(update, 1, timeout=TIMEOUT)
    assert client.get_round(1).updates == []
    assert client.submit_update(update, 1, timeout=TIMEOUT).round_number == 1


def test_stale_head_does_not_select_an_ended_round_of_the_same_parent(create_cluster):
    cluster = create_cluster(aggregation={"privacy": "masked"})
    client, update = cluster.get_client(MEMBER), cluster.create_update(MEMBER, 1)
    parent, ledger = client.get_model(), client.session.ledger
    stale_heads, wait_for_head = [client.run(ledger.read_barrier(), TIMEOUT)], ledger.wait_for_head
    execute_proposal(cluster, "--rollback", 0)

    async def ask_lagging_validator_first(*arguments, **options):
        return stale_heads.pop() if stale_heads else await wait_for_head(*arguments, **options)

    with mock.patch.object(ledger, "wait_for_head", ask_lagging_validator_first):
        assert client.submit_update(update, parent=parent, timeout=TIMEOUT).round_number == 2
    assert stale_heads == [] and list_outbox_files(cluster.get_home(MEMBER)) == []


@pytest.mark.parametrize("dtype", ["float32", "float16", "bfloat16"])
@pytest.mark.plaintext("only the plaintext arithmetic has a range")
def test_update_that_would_be_excluded_as_out_of_range_is_refused(create_cluster, tmp_path, dtype):
    layout = write_small_layout(tmp_path)
    layout.write_text(layout.read_text().replace("float32", dtype))
    cluster = create_cluster(layout=layout)
    client = cluster.get_client(MEMBER)
    parent, update = client.get_model(), {**cluster.create_update(MEMBER, 1)}
    name = min(update)
    values = update[name] = update[name].copy()
    for value, origin in ((200, {"parent": parent}), (-200, {"parent": parent}), (200, {"round_number": 1})):
        values.flat[3] = value
        with pytest.raises(InvalidInputError, match=f"{name} .* out_of_range"):
            client.submit_update(update, **origin, timeout=TIMEOUT)
    values.flat[3] = 127
    client.submit_update(update, 1, timeout=TIMEOUT)
    assert cluster.run_round(cluster.members[1:]).manifest.excluded == []


def get_training_directory(cluster):
    directory = cluster.get_home(MEMBER) / "training" / cluster.genesis.consortium_id.hex()[:16]
    directory.mkdir(parents=True, exist_ok=True)
    return directory


@pytest.mark.plaintext("release 0.3 had no masks")
def test_kept_update_of_release_0_3_is_submitted(cluster):
    client, directory = cluster.get_client(MEMBER), get_training_directory(cluster)
    parent, payload = client.get_model(), get_payload(cluster, cluster.create_update(MEMBER, 1))
    fields = 1, bytes.fromhex(parent.fingerprint), compute_fingerprint(payload), "", bytes(payload)
    (directory / "kept-update-default").write_bytes(encode(fields))
    (directory / "repeated-upload-default").write_bytes(b"1 " + bytes(32))
    assert "now saved" in str(get_refusal(client, cluster.create_update(MEMBER, 2), parent))
    assert client.get_update(1, MEMBER).payload == payload
    assert not list(directory.glob("*-default"))


@pytest.mark.parametrize("event", ["none", "damage", "other_parent", "release_0_2", "unsigned_0_2"])
@pytest.mark.plaintext("release 0.3 had no masks")
def test_integrations_pending_directory_is_submitted_only_if_it_is_intact(cluster, event):
    client, directory = cluster.get_client(MEMBER), cluster.get_home(MEMBER) / "pending-updates"
    parent, update = client.get_model(), cluster.create_update(MEMBER, 1)
    payload, fingerprint = (
        get_payload(cluster, update),
        "0" * 64 if event == "other_parent" else parent.fingerprint,
    )
    card = f"Trained from model {fingerprint}."
    if event == "release_0_2":
        (signed := cluster.get_home(MEMBER) / "signed" / get_training_directory(cluster).name).mkdir(
            parents=True
        )
        (signed / "1").write_text(compute_fingerprint(payload).hex())
    elif event != "unsigned_0_2":
        card += f" BLAKE3 of the weights: {blake3(payload).hexdigest()}"
    payload[-4] ^= event == "damage"
    directory.mkdir()
    save_adapter(directory / "round-1", payload, parent.spec, card)
    certificate = client.finish_update(parent, timeout=TIMEOUT)
    expected = compute_fingerprint(payload).hex() if event in ("none", "release_0_2") else None
    assert (certificate and certificate.fingerprint) == expected and not directory.exists()


@pytest.mark.plaintext("release 0.3 had no masks")
def test_request_record_of_release_0_3_still_prevents_a_second_signature(cluster):
    client, signed = cluster.get_client(MEMBER), cluster.get_home(MEMBER) / "signed"
    parent, update = client.get_model(), cluster.create_update(MEMBER, 1)
    signed.mkdir()
    fingerprint = compute_fingerprint(get_payload(cluster, update)).hex()
    (signed / f"request-{get_training_directory(cluster).name}-1").write_text(fingerprint)
    assert fingerprint in str(get_refusal(client, cluster.create_update(MEMBER, 2), parent))
    assert client.submit_update(update, parent=parent, timeout=TIMEOUT).fingerprint == fingerprint
    assert not list(signed.glob("request-*"))


@pytest.mark.plaintext("release 0.3 had no masks")
def test_sketch_of_release_0_3_still_refuses_a_near_copy(cluster):
    client = cluster.get_client(MEMBER)
    parent, update = client.get_model(), cluster.create_update(MEMBER, 1)
    cluster.run_round()
    cluster.delete_from_home(MEMBER, "training")
    payload, directory = get_payload(cluster, update), get_training_directory(cluster)
    sketch = compute_sketch(PayloadLayout(parent.spec).get_elements(payload))
    (directory / f"sketch-{compute_fingerprint(payload).hex()}").write_bytes(sketch)
    execute_proposal(cluster, "--rollback", 0)
    refusal = get_refusal(cluster.get_client(MEMBER), create_near_copy(update), parent)
    assert "nearly equals that of round 1" in str(refusal) and not list(directory.glob("sketch-*"))
    assert PrivacyLog(cluster.get_client(MEMBER).home, "masked").has_other_privacy(
        compute_fingerprint(payload)
    )


def test_recent_sketches_keep_the_latest_ones_in_a_bounded_file(create_cluster):
    directory = create_cluster(start=False).get_home(MEMBER)
    log, count = SketchLog(Home(directory), "recent"), 2 * MIN_RECENT_COUNT + 3
    for number in range(count):
        log.add_entry(SketchEntry(number, bytes(32), b""), None)
    entries = log.add_entry(SketchEntry(count, bytes(32), b""), ())
    assert [item.round_id for item in entries] == list(range(MIN_RECENT_COUNT, count))


def test_sketches_of_parents_outlast_those_of_their_updates(create_cluster):
    """A round whose update was refused has added only a parent."""
    home = Home(create_cluster(start=False).get_home(MEMBER))
    recent, parents = SketchLog(home, "recent"), SketchLog(home, "parents")
    for number in range(2 * MIN_RECENT_COUNT + 1):
        for log in (parents, recent) if number else (parents,):
            log.add_entry(SketchEntry(number, bytes(32), b""), None)
    assert set(recent.list_entries()) <= set(parents.list_entries())


def test_sketch_has_the_values_of_release_0_3():
    sketch = compute_sketch(np.arange(200_000, dtype=np.float32) % 251)
    assert blake3(sketch).hexdigest()[:16] == "64d6680e57e56521"
    assert compute_sketch(np.arange(200_000, dtype=np.float32) % 251, uses_blas=True) == sketch


def test_signed_update_stays_in_the_outbox_while_its_key_is_missing(cluster):
    client, key_path = cluster.get_client(MEMBER), cluster.get_home(MEMBER) / "keys" / "submit.key"
    parent = client.get_model()
    submit_until_reserved(cluster, MEMBER, cluster.create_update(MEMBER, 1))
    key_path.rename(hidden := key_path.with_name("hidden"))
    with pytest.raises(InvalidInputError, match=r"submit\.key"):
        client.finish_update(parent, timeout=TIMEOUT)
    hidden.rename(key_path)
    assert client.finish_update(parent, timeout=TIMEOUT).round_number == 1


def fail_write_after_delay(*arguments, **options):
    # The delay lets a concurrent request reach the validators.
    time.sleep(0.5)
    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


@pytest.mark.parametrize("privacy", ["plaintext", "masked"])
def test_failed_reservation_in_the_home_reserves_nothing_at_the_validators(create_cluster, privacy):
    cluster = create_cluster(aggregation={"privacy": privacy})
    client = cluster.get_client(MEMBER)
    parent, first, second = client.get_model(), *(cluster.create_update(MEMBER, seed) for seed in (1, 2))
    with (
        mock.patch("fedvault.home.signing_log.write_file", fail_write_after_delay),
        pytest.raises(InvalidInputError, match="No space left"),
    ):
        client.submit_update(first, parent=parent, timeout=TIMEOUT)
    certificate = client.submit_update(second, parent=parent, timeout=TIMEOUT)
    assert_adapter_is_certified(cluster, certificate, get_payload(cluster, second))


@pytest.mark.parametrize("fault", ["outbox_sync", "request_sync", "damaged_reservation"])
def test_reserved_update_stays_in_the_outbox_after_a_disk_fault(create_cluster, fault):
    cluster = create_cluster(aggregation={"privacy": "masked"})
    client, update, sync = cluster.get_client(MEMBER), cluster.create_update(MEMBER, 1), os.fsync
    parent = client.get_model()
    submit_until_reserved(cluster, MEMBER, update)
    pattern = {"outbox_sync": "/outbox/", "request_sync": ".masked", "damaged_reservation": "/sketches/"}[
        fault
    ]
    if fault == "damaged_reservation":
        next(cluster.get_home(MEMBER).glob("signed/*/1")).write_bytes(b"")

    def fail_sync(descriptor):
        if pattern in os.readlink(f"/proc/self/fd/{descriptor}").removeprefix(str(cluster.directory)):
            raise OSError("Input/output error")
        sync(descriptor)

    with mock.patch("os.fsync", fail_sync), pytest.raises(InvalidInputError, match="was not submitted"):
        client.finish_update(parent, timeout=TIMEOUT)
    certificate = client.finish_update(parent, timeout=TIMEOUT)
    assert_adapter_is_certified(cluster, certificate, get_payload(cluster, update))


@pytest.mark.parametrize("privacy", PRIVACIES)
def test_call_that_loses_the_homes_reservation_does_not_block_the_winner(cluster):
    client = cluster.get_client(MEMBER)
    loser, winner = (cluster.create_update(MEMBER, seed) for seed in (1, 2))
    fingerprint = craft_valid_update(ControlledRound(cluster), MEMBER, winner).statement.fingerprint

    def reserve_for_winner_first(home, round_id, *arguments):
        # The delay lets a concurrent request reach the validators.
        time.sleep(0.5)
        return reserve_round(home, round_id, fingerprint)

    with (
        mock.patch("fedvault.client.submitting.submission.reserve_round", reserve_for_winner_first),
        pytest.raises(RefusedError, match=fingerprint.hex()),
    ):
        client.submit_update(loser, 1, timeout=TIMEOUT)
    assert client.submit_update(winner, 1, timeout=TIMEOUT).fingerprint == fingerprint.hex()
