"""A submission that binds its member to an update, and then fails."""

import asyncio
from unittest import mock

import pytest

from fedvault.client.submitting.signed_updates import SignedUpdate
from fedvault.remote.shard_writer import Upload
from tests.cluster.harness import TIMEOUT


class CrashError(Exception):
    """Stands for the end of the process."""


def create_near_copy(update):
    return {name: values * (1 + 2**-20) for name, values in update.items()}


def list_outbox_files(home):
    return sorted(home.glob("outbox/*/*"))


def submit_until_uploaded(client, update, *arguments, **options):
    """Fail to submit `update`, after its upload and before the round is reserved for it."""
    complete_upload = Upload.complete

    async def upload_and_crash(upload, config):
        await complete_upload(upload, config)
        raise CrashError

    with (
        mock.patch.object(Upload, "complete", upload_and_crash),
        mock.patch.object(SignedUpdate, "wait_until_nearly_stored", asyncio.Event().wait),
        pytest.raises(CrashError),
    ):
        client.submit_update(update, *arguments, timeout=TIMEOUT, **options)


def submit_until_reserved(cluster, member, update, round_number=1, parent=None):
    """Fail to submit `update`, after its upload and after a quorum has reserved the round for it.

    Return the record that was not submitted.
    """
    client = cluster.get_client(member)
    with (
        mock.patch.object(client.session.ledger, "submit_record", side_effect=CrashError) as submit_record,
        pytest.raises(CrashError),
    ):
        client.submit_update(update, round_number, parent=parent, timeout=TIMEOUT)
    return submit_record.call_args.args[0]
