"""Known issues of the storage nodes' checks and background work."""

from fedvault.services.storage.repairer_election import MAX_TERM_SECONDS
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.node_faults import find_first_vote_minute
from tests.support.repair_election import LOST_NODE, STEP_SECONDS, Holder


@known_issue
def test_node_that_has_its_shard_only_for_a_challenge_is_declared_lost(monkeypatch):
    """For a day, the node has its shard of round 1 rebuilt every 20 minutes, and then discards it."""
    assert find_first_vote_minute(monkeypatch, [1] * 60) is not None
    if find_first_vote_minute(monkeypatch, ([1] * 19 + [0]) * 72) is None:
        raise KnownIssueError("a node that lacks its shard 95% of the time gets no vote in a day")


@known_issue
def test_holder_takes_over_a_blob_whose_repairer_works_only_on_others(tmp_path):
    holder = Holder(tmp_path)
    holder.set_node_state(LOST_NODE, "lost")
    elected_count = holder.count_elected_steps(MAX_TERM_SECONDS)
    assert holder.count_elected_steps(STEP_SECONDS) == 1
    if not elected_count:
        raise KnownIssueError("the blob waits for the end of its repairer's term")
