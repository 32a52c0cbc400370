"""The table of peer health, with a manual clock."""

import pytest

from fedvault.formats.config import Endpoint
from fedvault.transfers.peer_health import PeerHealth


def create_endpoint(address):
    return Endpoint(address, bytes(32))


@pytest.mark.parametrize(("ratio", "expected"), [(5, False), (10, True)])
def test_uploads_avoid_a_host_whose_transfers_are_far_slower_than_the_others(ratio, expected):
    health = PeerHealth()
    health.record_slowness(create_endpoint("fast:1"), 1, 0.0)
    health.record_slowness(create_endpoint("slow:1"), ratio, 0.0)
    assert [health.is_slow(create_endpoint(item), 0.0) for item in ("fast:2", "slow:2")] == [False, expected]
