"""A near copy from another copy of the home is refused before it reserves its round."""

import asyncio
from unittest import mock

import pytest

from fedvault import Client, RefusedError
from fedvault.client import reservations
from fedvault.remote.shard_writer import Upload
from tests.cluster.harness import TIMEOUT, copy_home
from tests.cluster.task_support import create_task
from tests.support.interrupted_submissions import CrashError

MEMBER = "member-00"
REGISTRATION_TARGET = "fedvault.client.simultaneous_uploads.register_at_validators"


def submit_update(client, tensors):
    return client.submit_update(tensors, parent=client.get_model(timeout=TIMEOUT), timeout=TIMEOUT)


@pytest.fixture
def update(cluster, tmp_path):
    """An update for the parent that `default` and `second` share. The home has two copies in `tmp_path`."""
    cluster.run_round().save(tmp_path / "model")
    create_task(cluster, "second", model=tmp_path / "model")
    for name in ("copy", "fresh"):
        copy_home(cluster.get_home(MEMBER), tmp_path / name)
    return cluster.create_update(MEMBER, 2)


def assert_near_copy_refused(client, update):
    with pytest.raises(RefusedError, match="nearly equals that of round 2, which can become") as caught:
        submit_update(client, {name: values * (1 + 2**-20) for name, values in update.items()})
    assert caught.value.code == "replay"


def test_copy_of_a_home_submits_a_retrained_update_after_its_near_copy_is_refused(cluster, tmp_path, update):
    client, certificates = cluster.get_client(MEMBER, "default"), []
    submit_record = client.session.ledger.submit_record

    def submit_from_copy():
        with Client(tmp_path / "copy", task="second") as copy:
            assert_near_copy_refused(copy, update)
            certificates.append(submit_update(copy, cluster.create_update(MEMBER, 3)))

    async def submit_copy_and_record(record):
        if not certificates:
            await asyncio.to_thread(submit_from_copy)
        return await submit_record(record)

    with mock.patch.object(client.session.ledger, "submit_record", submit_copy_and_record):
        assert submit_update(client, update).round_number == 2
    assert [item.round_number for item in certificates] == [1]


def test_refused_near_copy_does_not_block_the_reserved_update_in_a_fresh_home(cluster, tmp_path, update):
    client = cluster.get_client(MEMBER, "default")
    with (
        mock.patch.object(client.session.ledger, "submit_record", side_effect=CrashError),
        pytest.raises(CrashError),
    ):
        submit_update(client, update)
    with Client(tmp_path / "copy", task="second") as copy:
        assert_near_copy_refused(copy, update)
    with Client(tmp_path / "fresh", task="default") as fresh:
        assert submit_update(fresh, update).round_number == 2


def test_one_of_two_registered_near_copies_is_saved_at_its_retry(cluster, update):
    # Every quorum then has the same validators.
    cluster.stop(cluster.list_names("validator")[-1])
    first, second = (cluster.get_client(MEMBER, task) for task in ("second", "default"))

    async def register_and_crash(ledger, upload):
        await reservations.register_at_validators(ledger, upload)
        raise CrashError

    with mock.patch(REGISTRATION_TARGET, register_and_crash):
        with pytest.raises(CrashError):
            submit_update(first, {name: values * (1 + 2**-20) for name, values in update.items()})
        with pytest.raises(CrashError):
            submit_update(second, update)
    assert_near_copy_refused(first, update)
    assert submit_update(second, update).round_number == 2
    assert submit_update(first, cluster.create_update(MEMBER, 3)).round_number == 1


def test_refused_adapter_is_not_certified_in_place_of_a_later_one(cluster, tmp_path, update):
    """The third refusal is that of a repeated upload of a second adapter, which the home copies first."""
    client = cluster.get_client(MEMBER, "default")

    async def register_and_crash(ledger, upload):
        await reservations.register_at_validators(ledger, upload)
        raise CrashError

    with mock.patch(REGISTRATION_TARGET, register_and_crash), pytest.raises(CrashError):
        submit_update(client, update)
    with Client(tmp_path / "copy", task="second") as copy:
        for factor in (1, 1, 1 + 2**-19):
            assert_near_copy_refused(copy, {name: values * factor for name, values in update.items()})
        submit_update(client, update)
        client.revoke_update(2, "test", timeout=TIMEOUT)
        assert submit_update(copy, cluster.create_update(MEMBER, 3)).round_number == 1


def test_refusal_of_another_adapter_leaves_the_kept_update(cluster):
    client, updates = cluster.get_client(MEMBER), [cluster.create_update(MEMBER, seed) for seed in range(4)]
    for tensors in updates[:3]:
        with mock.patch.object(Upload, "complete", side_effect=CrashError), pytest.raises(CrashError):
            submit_update(client, tensors)
    with pytest.raises(RefusedError) as caught:
        client.submit_update(cluster.create_update(MEMBER, 4), 2, timeout=TIMEOUT)
    assert caught.value.code == "round_not_open"
    with pytest.raises(RefusedError, match="already has update"):
        submit_update(client, updates[3])


def test_withdrawn_upload_that_is_then_reserved_still_refuses_its_near_copy(cluster, tmp_path, update):
    cluster.stop(cluster.list_names("validator")[-1])
    client = cluster.get_client(MEMBER, "default")

    async def register_and_withdraw(ledger, upload):
        uploads = await reservations.register_at_validators(ledger, upload)
        await reservations.withdraw_at_validators(ledger, upload)
        return uploads

    with (
        mock.patch(REGISTRATION_TARGET, register_and_withdraw),
        mock.patch.object(client.session.ledger, "submit_record", side_effect=CrashError),
        pytest.raises(CrashError),
    ):
        submit_update(client, update)
    with Client(tmp_path / "copy", task="second") as copy:
        assert_near_copy_refused(copy, update)
