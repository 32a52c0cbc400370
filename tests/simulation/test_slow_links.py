"""A burst of masked updates on links that need longer than a view timeout to carry one block to all."""

import pytest

from tests.simulation.simulation import use_hash_signatures
from tests.simulation.slow_links import SlowLinks


def is_idle(replica):
    return replica.is_ready and not replica.get_gauges()["pending_records"]


@pytest.mark.parametrize(("validator_count", "link_mbit"), [(16, 1), (40, 4)])
def test_burst_commits_and_sends_each_validator_few_copies_of_an_update(validator_count, link_mbit):
    with use_hash_signatures():
        links = SlowLinks(validator_count, link_mbit)
        assert links.run_until(lambda: all(map(is_idle, links.replicas.values())), 60_000)
        links.sent_bytes.clear()
        byte_count = links.submit_updates()
        assert links.run_until(lambda: len(links.commit_times_ms) == validator_count, 10_000)
    assert links.sent_bytes.total() < 4 * validator_count * byte_count
