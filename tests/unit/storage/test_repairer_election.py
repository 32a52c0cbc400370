"""When a holder takes over from a repairer that keeps committing the relocations of other blobs."""

import pytest

from fedvault.services.storage.repair.repairer_election import order_repairers
from tests.support.repair_election import ENTRY, FAULTY_NODE, LOST_NODE, STEP_SECONDS, Holder

# The timeouts of docs/limits.md. An import of the product's constants would accept any value.
TAKEOVER_SECONDS, MAX_TERM_SECONDS = 45, 7200


@pytest.fixture
def holder(tmp_path):
    return Holder(tmp_path)


def test_members_that_change_their_nodes_in_turn_do_not_extend_the_term(holder):
    holder.set_node_state(LOST_NODE, "lost")
    assert order_repairers(holder.node.replica.config, ENTRY) == [FAULTY_NODE, 0]
    elected_count = 0
    for state in ("draining", "active") * 3:
        for node_id in (3, 5, 7):
            holder.set_node_state(node_id, state)
            elected_count += holder.count_elected_steps(0.75 * MAX_TERM_SECONDS)
    assert elected_count * STEP_SECONDS >= 3 * MAX_TERM_SECONDS


def test_holder_takes_over_a_blob_whose_repairer_works_only_on_others(holder):
    holder.set_node_state(LOST_NODE, "lost")
    for _ in range(3):
        # The holder's own commit ends each takeover.
        assert holder.count_elected_steps(STEP_SECONDS) == 0
        assert holder.count_elected_steps(TAKEOVER_SECONDS, is_busy=False) == 0
        assert holder.count_elected_steps(2 * STEP_SECONDS, is_busy=False) == 2


def test_new_loss_gets_a_whole_term(holder):
    """Otherwise every holder would repair each blob."""
    holder.set_node_state(7, "draining")
    assert holder.count_elected_steps(1.5 * MAX_TERM_SECONDS) == 0
    holder.set_node_state(LOST_NODE, "lost")
    assert holder.count_elected_steps(MAX_TERM_SECONDS) == 0
    assert holder.count_elected_steps(STEP_SECONDS) == 1


@pytest.mark.parametrize(("busy_seconds", "idle_seconds"), [(86_400, 0), (60, 1.5 * MAX_TERM_SECONDS)])
def test_node_change_starts_a_term_for_blobs_that_no_node_could_take(holder, busy_seconds, idle_seconds):
    holder.set_node_state(7, "draining")
    holder.set_node_state(LOST_NODE, "lost")
    holder.count_elected_steps(busy_seconds)
    holder.now += idle_seconds
    assert holder.election.is_elected(ENTRY)
    holder.set_node_state(3, "draining")
    assert holder.count_elected_steps(MAX_TERM_SECONDS) == 0
