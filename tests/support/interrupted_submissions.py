"""A submission that binds its member to an update, and then fails."""

import asyncio
from unittest import mock

import pytest

from fedvault import UnavailableError
from fedvault.formats.requests import ReserveRound
from fedvault.formats.thresholds import compute_quorum
from tests.support.deferred_timeouts import defer_timeouts


def submit_during_outage(cluster, member, update, round_number=1):
    """Fail to submit `update`, after a quorum of validators has reserved the round for it."""
    client, stopped = cluster.get_client(member), cluster.list_names("storage")[:3]
    validators, reserved_endpoints = client.session.ledger.validators, set()

    async def record_reservation(endpoint, request, *arguments, call=validators.call, **options):
        reply = await call(endpoint, request, *arguments, **options)
        if isinstance(request, ReserveRound) and reply:
            reserved_endpoints.add(endpoint)
        return reply

    def call_validator(endpoint, request, *arguments, **options):
        """A failed upload cancels the ReserveRound calls, possibly before their replies."""
        call = record_reservation(endpoint, request, *arguments, **options)
        return asyncio.shield(call) if isinstance(request, ReserveRound) else call

    cluster.kill(*stopped)
    with (
        mock.patch.object(validators, "call", call_validator),
        defer_timeouts(lambda _: len(reserved_endpoints) >= compute_quorum(len(validators.endpoints))),
        pytest.raises(UnavailableError),
    ):
        client.submit_update(update, round_number, timeout=5)
    cluster.start(*stopped)
