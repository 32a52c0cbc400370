"""Submissions that are repeated after an outage, a crash or a withdrawal."""

import asyncio
from collections import Counter
from functools import partial
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from fedvault import Client, InvalidInputError, RefusedError, UnavailableError
from fedvault.adapters.reader import build_payload
from fedvault.client import submission
from fedvault.home.signing_log import read_reservation, release_round, reserve_round
from fedvault.remote.shard_writer import Upload
from fedvault.services.storage.uploads import MAX_UNCERTIFIED_SHARDS_PER_MEMBER
from fedvault.shards.fingerprints import compute_fingerprint
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT, wait_until, write_small_layout
from tests.support.deferred_timeouts import defer_timeouts, defer_timeouts_to_stage
from tests.support.interrupted_submissions import CrashError, submit_until_reserved
from tests.support.storage import (
    get_shard_root,
    list_shard_copies,
    list_shard_files,
    locate_shards,
    set_node_states,
)

MEMBER = "member-00"


def get_fingerprint(cluster, update):
    return compute_fingerprint(build_payload(update, cluster.genesis.spec)).hex()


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
def test_outage_neither_binds_the_member_nor_uses_up_its_quota(cluster, role, stopped_count):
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
    certificate = cluster.get_client(MEMBER).submit_update(updates[-1], 1, timeout=TIMEOUT)
    assert certificate.fingerprint == get_fingerprint(cluster, updates[-1])
    assert cluster.get_client().list_evidence() == []


def test_crashes_during_the_uploads_of_many_adapters_do_not_lock_the_member_out(cluster):
    updates = [cluster.create_update(MEMBER, seed) for seed in range(2 * MAX_UNCERTIFIED_SHARDS_PER_MEMBER)]
    client, complete_upload = cluster.get_client(MEMBER), Upload.complete

    async def upload_and_crash(upload, config):
        await complete_upload(upload, config)
        raise CrashError

    for update in updates[:-1]:
        with mock.patch.object(Upload, "complete", upload_and_crash), pytest.raises(CrashError):
            client.submit_update(update, 1, timeout=TIMEOUT)
    assert get_refusal(cluster, updates[-1], 1).code == "conflict"
    assert client.get_update(1, MEMBER).fingerprint == get_fingerprint(cluster, updates[2])
    assert not list(cluster.get_home(MEMBER).glob("training/*/kept-update-*"))


def test_kept_update_is_removed_by_a_client_that_has_seen_its_round_end(cluster):
    async def crash(upload, config):
        raise CrashError

    def list_kept_updates():
        return list(cluster.get_home(MEMBER).glob("training/*/kept-update-*"))

    for seed in range(3):
        with (
            Client(cluster.get_home(MEMBER)) as client,
            mock.patch.object(Upload, "complete", crash),
            pytest.raises(CrashError),
        ):
            client.submit_update(cluster.create_update(MEMBER, seed), 1, timeout=TIMEOUT)
    assert len(list_kept_updates()) == 1
    execute_proposal(cluster, "--rollback", "0")
    with Client(cluster.get_home(MEMBER)) as client:
        client.wait_for_parent(2, timeout=TIMEOUT)
    assert list_kept_updates() == []


@pytest.mark.parametrize("event", ["none", "key_rotation"])
def test_next_call_completes_the_update_of_a_crashed_one(cluster, event):
    lost, retrained = (cluster.create_update(MEMBER, seed) for seed in (1, 2))
    submit_until_reserved(cluster, MEMBER, lost)
    if event == "key_rotation":
        cluster.run_cli("keys", "rotate", "submit", "decryption", home=MEMBER)
    refusal = get_refusal(cluster, retrained, 1)
    assert refusal.code == "conflict" and "now saved" in str(refusal)
    assert cluster.get_client().get_update(1, MEMBER).fingerprint == get_fingerprint(cluster, lost)
    assert cluster.get_client().list_evidence() == []


def test_reserved_update_that_is_lost_yields_the_round_unless_its_request_may_be_signed(cluster):
    """MEMBER crashes before the validators reserve the round, and `signer` afterwards."""
    signer, nodes = "member-01", cluster.list_names("storage")

    async def crash_at_reservation(ledger, signed, *, is_dry_run):
        if not is_dry_run:
            raise CrashError
        return True

    with (
        mock.patch.object(submission, "reserve_at_validators", crash_at_reservation),
        pytest.raises(CrashError),
    ):
        cluster.get_client(MEMBER).submit_update(cluster.create_update(MEMBER, 1), 1, timeout=TIMEOUT)
    submit_until_reserved(cluster, signer, cluster.create_update(signer, 1))
    updates = {member: cluster.create_update(member, 2) for member in (MEMBER, signer)}
    cluster.wipe(*nodes)
    cluster.start(*nodes)
    certificate = cluster.get_client(MEMBER).submit_update(updates[MEMBER], 1, timeout=TIMEOUT)
    assert certificate.fingerprint == get_fingerprint(cluster, updates[MEMBER])
    with pytest.raises(RefusedError) as caught:
        cluster.get_client(signer).submit_update(updates[signer], 1, timeout=TIMEOUT)
    assert (caught.value.code, cluster.get_client().list_evidence()) == ("conflict", [])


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
    refusal = get_refusal(cluster, second, 1)
    assert refusal.code == "conflict" and get_fingerprint(cluster, first) in str(refusal)
    certificate = cluster.get_client(MEMBER).submit_update(first, 1, timeout=TIMEOUT)
    assert certificate.fingerprint == get_fingerprint(cluster, first)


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
    release_round(home, 1, fingerprint)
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


@pytest.fixture
def near_copy(cluster):
    """Almost the member's input of model 1, after a rollback to model 0."""
    update = cluster.create_update(MEMBER, 1)
    cluster.run_round()
    execute_proposal(cluster, "--rollback", 0)
    return {name: values * (1 + 2**-20) for name, values in update.items()}, cluster.get_client().get_model()


def test_near_copy_check_uses_the_sketch_while_holders_are_down(cluster, near_copy):
    update, parent = near_copy
    error = UnavailableError("the holders are down")
    with mock.patch("fedvault.client.disclosure.fetch_update", side_effect=error):
        assert get_refusal(cluster, update, parent=parent).code == "replay"
        trained = cluster.create_update(MEMBER, 7, parent)
        assert (
            cluster.get_client(MEMBER).submit_update(trained, parent=parent, timeout=TIMEOUT).round_number
            == 3
        )


def test_near_copy_check_without_a_sketch_waits_for_holders_that_are_down(cluster, near_copy):
    (update, parent), holders = near_copy, locate_shards(cluster, 1, MEMBER)
    for path in cluster.get_home(MEMBER).glob("training/*/sketch-*"):
        path.unlink()
    cluster.kill(*holders)
    with defer_timeouts_to_stage("waiting to compare"), pytest.raises(UnavailableError):
        cluster.get_client(MEMBER).submit_update(update, parent=parent, timeout=0.1)
    cluster.start(*holders)
    assert get_refusal(cluster, update, parent=parent).code == "replay"


def test_earlier_update_that_is_lost_for_good_blocks_no_submission(cluster, near_copy):
    holders, parent = locate_shards(cluster, 1, MEMBER), near_copy[1]
    root = get_shard_root(cluster, 1, MEMBER)
    # The holders keep their other shards, which may be five of the parent's.
    cluster.kill(*holders[:5])
    # A hedged upload can have left a second shard of the update on a holder.
    assert all(list_shard_copies(cluster, root, [name]) for name in holders[:5])
    for path in list_shard_copies(cluster, root, holders[:5]):
        path.unlink()
    cluster.start(*holders[1:5])
    set_node_states(cluster, holders[:1], "lost")
    # A sketch would answer before the client asks whether the update is lost.
    for path in cluster.get_home(MEMBER).glob("training/*/sketch-*"):
        path.unlink()
    update = cluster.create_update(MEMBER, 7, parent)
    assert cluster.get_client(MEMBER).submit_update(update, parent=parent, timeout=TIMEOUT).round_number == 3


def test_home_that_cannot_open_its_earlier_input_is_refused(cluster, near_copy):
    update, parent = near_copy
    (cluster.get_home(MEMBER) / "keys" / "decryption.key").unlink()
    public_key = cluster.run_cli("keys", "create", "decryption", home=MEMBER)["public_key"]
    cluster.run_cli("keys", "rotate", "decryption", "--public-key", public_key, home=MEMBER)
    assert "cannot compare" in str(get_refusal(cluster, update, parent=parent))


def test_near_copy_of_an_erased_input_is_refused_and_new_training_is_saved(create_cluster):
    cluster = create_cluster(allow_erasure=True)
    erased, parent = cluster.create_update(MEMBER, 1), cluster.get_client().get_model()
    cluster.run_round()
    execute_proposal(cluster, "--erase", 1, MEMBER, "--rollback", 0)
    near_copy = {name: values * (1 + 2**-20) for name, values in erased.items()}
    assert get_refusal(cluster, near_copy, parent=parent).code == "replay"
    (path,) = cluster.get_home(MEMBER).glob(f"training/*/sketch-{get_fingerprint(cluster, erased)}")
    path.rename(hidden := path.with_name("hidden"))
    assert "cannot compare" in str(get_refusal(cluster, near_copy, parent=parent))
    hidden.rename(path)
    assert len(cluster.run_round().manifest.inputs) == 4


def create_momentum_update(previous, parent, seed, momentum=0.8, noise=0.0):
    generator, update = np.random.default_rng(seed), {}
    for name, values in parent.tensors.items():
        step = values - previous.tensors[name]
        training, error = 0.01 * step.std() * generator.standard_normal((2, *values.shape), np.float32)
        update[name] = values + momentum * step + training + noise * error
    return update


@pytest.mark.parametrize(
    ("plan_momentum", "first_momentum", "second_momentum"),
    [(0.8, 0.8, 0.0), (0.8, 0.8, 0.5), (0.0, 0.0, 0.8), (0.8, 0.0, 0.8)],
)
def test_same_training_under_another_momentum_is_refused(
    create_cluster, plan_momentum, first_momentum, second_momentum
):
    """In the last case, the member first trains from the parent itself, and the plan stays."""
    cluster = create_cluster(plan={"momentum": plan_momentum})
    previous, parent = cluster.get_client().get_model(), cluster.run_round()
    create_training = partial(create_momentum_update, previous, parent)
    client = cluster.get_client(MEMBER)
    client.submit_update(create_training(1, first_momentum), parent=parent, timeout=TIMEOUT)
    cluster.run_round(cluster.members[1:])
    settings = [] if second_momentum == plan_momentum else ["--set", "plan.momentum", second_momentum]
    execute_proposal(cluster, "--rollback", 1, *settings)
    assert "nearly equals" in str(get_refusal(cluster, create_training(1, second_momentum), parent=parent))
    update = create_training(2, second_momentum)
    assert client.submit_update(update, parent=parent, timeout=TIMEOUT).round_number == 4


@pytest.mark.parametrize("is_erased", [False, True])
def test_radius_of_a_near_copy_omits_the_momentum(create_cluster, is_erased):
    """The training is 1% of the momentum term, as at the end of a decaying schedule."""
    cluster = create_cluster(allow_erasure=True, plan={"momentum": 0.8})
    previous, parent = cluster.get_client().get_model(), cluster.run_round()
    create_trained_update = partial(create_momentum_update, previous, parent)
    client = cluster.get_client(MEMBER)
    client.submit_update(create_trained_update(1), parent=parent, timeout=TIMEOUT)
    cluster.run_round(cluster.members[1:])
    execute_proposal(cluster, *(["--erase", 2, MEMBER] if is_erased else []), "--rollback", 1)
    for options in ({"noise": 0.001}, {"noise": 0.08}, {"momentum": 0.75}):
        assert "nearly equals" in str(
            get_refusal(cluster, create_trained_update(1, **options), parent=parent)
        )
    assert client.submit_update(create_trained_update(2), parent=parent, timeout=TIMEOUT).round_number == 4
