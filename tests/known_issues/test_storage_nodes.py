"""Known issues of the storage nodes' checks and background work."""

from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.node_faults import find_first_vote_minute


@known_issue
def test_shard_that_its_node_has_only_for_a_challenge_moves(monkeypatch):
    """For a day, the node has its shard of round 1 rebuilt every 20 minutes, and then discards it."""
    assert find_first_vote_minute(monkeypatch, [1] * 60) is not None
    if find_first_vote_minute(monkeypatch, ([1] * 19 + [0]) * 72) is None:
        raise KnownIssueError("a node that lacks its shard 95% of the time gets no vote in a day")
