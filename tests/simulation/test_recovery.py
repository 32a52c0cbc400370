"""The operators' recovery after lost blocks, and validators that learn of a later epoch."""

import pytest

from fedvault.consensus.events import EpochsOffered
from fedvault.formats.round_records import LogLossRecord
from tests.simulation.recovery import lose_blocks, stop_nodes, wait_for_commit
from tests.simulation.scenario import DropMessages, Partition, Scenario, ValidatorChange
from tests.simulation.simulation import Simulation, use_hash_signatures


@pytest.fixture(autouse=True)
def hash_signatures():
    with use_hash_signatures():
        yield


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("is_new_chain_longer", [False, True])
def test_absent_validator_with_lost_blocks_stops_and_the_others_continue(seed, is_new_chain_longer):
    simulation = Simulation(Scenario(4, 20_000, (Partition(1000, (2,)),)), seed)
    *present, absent = simulation.nodes
    simulation.advance_time(1000)
    simulation.wait_until(lambda: absent.height > present[2].height + 8, "the partition loses no block")
    lose_blocks(simulation, present[:2], [absent.member])
    wait_for_commit(simulation, present)
    while is_new_chain_longer and present[0].height <= absent.height:
        stop_nodes(present[:1])
        wait_for_commit(simulation, present)
    assert (present[0].height > absent.height) == is_new_chain_longer
    absent.start()
    simulation.wait_until(lambda: absent.conflict_reason, "the absent validator keeps its chain")
    simulation.advance_time(simulation.now_ms + 1000)
    stop_nodes(present[:1])
    wait_for_commit(simulation, present)
    assert [node.conflict_reason for node in present] == [None] * 3


@pytest.mark.parametrize("seed", range(3))
def test_recovery_resumes_if_the_only_remaining_log_has_seen_votes_without_their_blocks(seed):
    faults = (DropMessages(1000, ("BlockProposal", "SyncResponse"), (3,)),)
    simulation = Simulation(Scenario(4, 20_000, faults), seed)
    *wiped, survivor = simulation.nodes
    simulation.advance_time(1000)
    simulation.wait_until(lambda: wiped[0].height > survivor.height + 8, "the survivor misses no block")
    lose_blocks(simulation, wiped)
    wait_for_commit(simulation, simulation.nodes)


def test_recovery_abandons_blocks_that_only_a_vote_log_proves_once_that_log_is_deleted():
    simulation = Simulation(Scenario(4, 20_000, (Partition(1000, (2,)),)), 0)
    *wiped, lagging, survivor = simulation.nodes
    simulation.advance_time(1000)
    simulation.wait_until(lambda: survivor.height > lagging.height + 8, "the partition loses no block")
    lose_blocks(simulation, wiped)
    lagging.log, lagging.offline_members = None, frozenset()
    survivor.damage_disk("corrupt_ledger")
    for node in simulation.nodes:
        node.start()
    simulation.advance_time(simulation.now_ms + 20_000)
    assert not any(node.is_ready for node in simulation.nodes)
    stop_nodes(simulation.nodes)
    survivor.log, survivor.offline_members = None, frozenset()
    wait_for_commit(simulation, simulation.nodes)


def test_admission_that_needs_a_newcomer_without_a_vote_log_waits_for_the_absent_founder():
    """The commands refuse this admission, unless the founder fails after their check. That is two faults."""
    simulation = Simulation(Scenario(4, 60_000, (ValidatorChange(1000, "add"),), offline_indexes=(3, 4)), 0)
    *founders, absent = simulation.nodes[:4]
    simulation.advance_time(1000)
    simulation.wait_until(lambda: all(node.replica.validators.epoch for node in founders), "no admission")
    newcomer, height = simulation.nodes[4], founders[0].height
    newcomer.log = None
    newcomer.start()
    simulation.advance_time(simulation.now_ms + 20_000)
    assert (founders[0].height, newcomer.height, newcomer.is_ready) == (height, height, False)
    absent.start()
    simulation.wait_until(lambda: newcomer.is_ready and newcomer.height > height, "no commit")


@pytest.mark.parametrize("has_first_log", [True, False])
def test_admission_needs_no_return_of_a_founder_that_fails_after_the_check(has_first_log):
    """A newcomer with a first vote log needs no command. One without needs `validator recover`."""
    simulation = Simulation(Scenario(4, 60_000, (ValidatorChange(1000, "add"),), offline_indexes=(3, 4)), 0)
    *founders, absent = simulation.nodes[:4]
    simulation.advance_time(1000)
    simulation.wait_until(lambda: all(node.replica.validators.epoch for node in founders), "no admission")
    newcomer, blocks = simulation.nodes[4], list(founders[0].store.blocks)
    if not has_first_log:
        lose_blocks(simulation, [newcomer], [absent.member])
    wait_for_commit(simulation, [*founders, newcomer])
    assert newcomer.store.blocks[: len(blocks)] == blocks


def test_recovery_without_any_block_or_log_starts_no_chain():
    simulation = Simulation(Scenario(4, 20_000), 0)
    simulation.advance_time(1000)
    lose_blocks(simulation, simulation.nodes)
    for node in simulation.nodes:
        node.start()
    simulation.advance_time(20_000)
    assert [(node.height, node.log) for node in simulation.nodes] == [(0, None)] * 4


def test_offered_proof_of_a_hoarded_epoch_end_reaches_the_other_validators():
    """The recipient votes no more in the epoch, and the others are no quorum without it."""
    faults = (Partition(0, (1,)), ValidatorChange(1500, "add"))
    simulation = Simulation(Scenario(4, 20_000, faults, {0: "hoarding"}), 0)
    simulation.advance_time(20_000)
    faulty, lagging, correct = simulation.nodes[:3]
    assert (faulty.replica.validators.epoch, correct.replica.validators.epoch) == (1, 0)
    lagging.handle_events([EpochsOffered(tuple(faulty.replica.ledger.verifier.epoch_proofs))])
    assert (lagging.height, lagging.replica.ledger.trusted_epoch) == (0, 1)
    stop_nodes([faulty])
    simulation.network.heal()
    simulation.check_progress()


@pytest.mark.parametrize("seed", range(3))
def test_recovery_with_an_absent_validator_ends_the_masked_round(seed):
    """Only one of the validators that take part has lost its log."""
    simulation = Simulation(Scenario(4, 20_000, privacy="masked"), seed)
    present, absent = simulation.nodes[:3], simulation.nodes[3]
    simulation.advance_time(3000)
    lose_blocks(simulation, present[:1], [absent.member])
    for node in present:
        node.offline_members = present[0].offline_members
    wait_for_commit(simulation, present)
    simulation.advance_time(simulation.now_ms + 2000)
    assert count_rounds_ended_by_recovery(present[1]) == 1


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("recovering_count", [1, 2])
def test_recovery_ends_the_masked_round(seed, recovering_count):
    """The first recovery restores the quorum, after which the other validator rejoins without one."""
    simulation = Simulation(Scenario(4, 20_000, privacy="masked"), seed)
    wiped, survivor = simulation.nodes[:2], simulation.nodes[3]
    simulation.advance_time(3000)
    lose_blocks(simulation, wiped)
    for node in wiped[recovering_count:]:
        node.offline_members = None
    wait_for_commit(simulation, simulation.nodes)
    simulation.advance_time(simulation.now_ms + 2000)
    assert count_rounds_ended_by_recovery(survivor) == 1


def count_rounds_ended_by_recovery(node):
    ledger = node.replica.ledger
    records = [record for block in node.store.blocks for record in block.records]
    rounds = map(ledger.begin_transition(ledger.head).find_round, range(ledger.head.state.round.number))
    return [type(records[item.end_index]) for item in rounds].count(LogLossRecord)
