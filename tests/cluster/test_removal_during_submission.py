"""A change to a member while it waits for the inspectors ends that wait without a timeout."""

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


def submit_across_command(cluster, member, *command):
    """Run `command` in the member's home between the update's first signature and its approval."""
    collect_approvals, pending_commands = SignedUpdate.collect_approvals, [command]

    def run_command(arguments):
        cluster.run_cli(*arguments, home=member)
        cluster.stop(*(inspectors := cluster.list_names("inspector")))
        cluster.start(*inspectors)

    async def collect_after_command(signed):
        if pending_commands:
            await asyncio.to_thread(run_command, pending_commands.pop())
        return await collect_approvals(signed)

    with mock.patch.object(SignedUpdate, "collect_approvals", collect_after_command):
        return cluster.get_client(member).submit_update(cluster.create_update(member, 1), 1, timeout=TIMEOUT)


def test_member_that_rotates_its_submit_key_before_its_approval_signs_again(create_cluster):
    cluster = create_cluster()
    member = cluster.members[1]
    certificate = submit_across_command(cluster, member, "keys", "rotate", "submit")
    assert cluster.get_client().get_update(1, member).fingerprint == certificate.fingerprint


def test_member_that_disables_its_submit_key_before_its_approval_is_refused(create_cluster):
    cluster = create_cluster()
    with pytest.raises(RefusedError, match="is disabled or has been replaced"):
        submit_across_command(cluster, cluster.members[1], "keys", "disable-submit")
