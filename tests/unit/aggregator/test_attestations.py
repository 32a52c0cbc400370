import asyncio
from types import SimpleNamespace

import pytest
from fedvault.services.aggregator.attestations import Attestations
from fedvault.services.aggregator.messages import ShareAttestation

from fedvault.formats.statements import Manifest


@pytest.mark.parametrize("step_count", range(4))
def test_cancellation_is_not_lost_when_an_attestation_arrives_with_it(step_count):
    """The aggregator would otherwise wait for ever for the task of an outdated manifest or an ended round."""
    head = SimpleNamespace(config=SimpleNamespace(aggregator_threshold=2))
    context = SimpleNamespace(is_signed_by=lambda *arguments: True, ledger=SimpleNamespace(head=head))
    manifest = Manifest(1, bytes(32), "mean", (), (), None)

    async def cancel_waiter():
        attestations = Attestations(context)
        waiter = asyncio.create_task(attestations.wait_for_threshold(manifest))
        await asyncio.sleep(0.01)
        attestations.add("member-01", ShareAttestation(manifest, bytes(64)))
        for _ in range(step_count):
            await asyncio.sleep(0)
        waiter.cancel()
        for _ in range(20):
            await asyncio.sleep(0)
        return waiter.cancelled()

    assert asyncio.run(cancel_waiter())
