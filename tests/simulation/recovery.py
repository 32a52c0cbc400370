"""The steps of the operators' recovery in a simulation."""

from tests.simulation.scenario import Crash

HOUR_MS = 3_600_000


def stop_nodes(nodes):
    for node in nodes:
        node.pending_crash = Crash(0, (), HOUR_MS)
        node.crash()


def lose_blocks(simulation, wiped_nodes, offline_members=()):
    """Stop every validator, and order the recovery of `wiped_nodes`. The checker cannot follow two chains."""
    stop_nodes(simulation.nodes)
    simulation.advance_time(simulation.now_ms + 1000)
    simulation.has_lost_blocks = simulation.workload.is_stopped = True
    simulation.checker.check_step = simulation.checker.check_send = lambda node, value: None
    simulation.workload.receive_result = simulation.workload.receive_barrier_reply = lambda node, value: None
    simulation.network.heal()
    for node in wiped_nodes:
        node.damage_disk("wipe")
        node.offline_members = frozenset(offline_members)


def wait_for_commit(simulation, nodes):
    """Start `nodes`, whose restart records then commit."""
    height = max(node.height for node in nodes)
    for node in nodes:
        node.start()
    simulation.wait_until(lambda: all(node.is_ready and node.height > height for node in nodes), "no commit")
