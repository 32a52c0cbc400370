"""Known issues on links that are too slow for their transfers."""

from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.model_publication import list_pull_requests


@known_issue
def test_each_model_shard_is_requested_once_on_undeclared_slow_links():
    """The 3 active aggregators send 0.5 Mbit/s each, and have the default `link_mbit`."""
    shard_indexes = [shard_index for shard_index, _ in list_pull_requests(0, lambda mbit: mbit / 1.5)]
    assert set(shard_indexes) == {0, 1, 2}
    if len(shard_indexes) > 3:
        raise KnownIssueError("spare nodes were asked to pull the shards that the holders were reading")
