"""Known issues of the storage nodes' checks and background work."""

from msgspec.structs import replace

from fedvault.formats.state import UpdateEntry
from fedvault.services.storage.pacer import HANDSHAKE_COST_BYTES, Pacer
from fedvault.services.storage.repairer_election import MAX_TERM_SECONDS
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.node_faults import find_first_vote_minute
from tests.support.repair_election import LOST_NODE, STEP_SECONDS, Holder
from tests.support.storage_node import create_node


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


def is_restoration_paced(directory, clock, update_bytes):
    """Return whether one of 100 restorations must wait, a second after the close of a round of 4 updates."""
    directory.mkdir()
    node = create_node(directory)
    node.replica.genesis = replace(node.genesis, update_length=update_bytes)
    pacer, state = Pacer(node.replica, node.organization, clock.read_time), node.replica.state
    updates = tuple(UpdateEntry(f"member-0{index}", bytes(32), index) for index in range(4))
    node.replica.state = replace(state, round=replace(state.round, phase="closed", updates=updates))
    pacer.observe_ledger()
    clock.now += 1
    return any(pacer.take_budget("restoration", HANDSHAKE_COST_BYTES) for _ in range(100))


@known_issue
def test_restoration_yields_to_a_round_of_small_updates(tmp_path, clock):
    assert is_restoration_paced(tmp_path / "large", clock, 60 * 10**6)
    if not is_restoration_paced(tmp_path / "small", clock, 500_000):
        raise KnownIssueError("restorations run at full speed while the closed round has no model")
