"""A member that is removed while it waits for the inspectors gets a refusal, and no timeout."""

import asyncio
from unittest import mock

import pytest

from fedvault import RefusedError
from fedvault.client.submitting.signed_updates import SignedUpdate
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT


def test_member_that_is_removed_before_its_approval_is_refused(create_cluster):
    cluster = create_cluster(members=7)
    member, collect_approvals = cluster.members[5], SignedUpdate.collect_approvals

    def remove_member():
        execute_proposal(cluster, "--remove", member)
        # A restarted inspector has caught up with the removal.
        cluster.stop(*(inspectors := cluster.list_names("inspector")))
        cluster.start(*inspectors)

    async def collect_after_removal(signed):
        await asyncio.to_thread(remove_member)
        return await collect_approvals(signed)

    with (
        mock.patch.object(SignedUpdate, "collect_approvals", collect_after_removal),
        pytest.raises(RefusedError) as caught,
    ):
        cluster.get_client(member).submit_update(cluster.create_update(member, 1), 1, timeout=TIMEOUT)
    assert caught.value.code == "unauthorized"
