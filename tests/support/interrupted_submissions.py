"""A submission that binds its member to an update, and then fails."""

from unittest import mock

import pytest

from tests.cluster.harness import TIMEOUT


class CrashError(Exception):
    """Stands for the end of the process."""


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
