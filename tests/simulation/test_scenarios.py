"""Named failures of comparable systems. tests/README.md maps each one to its test."""

import gc
import sys
from types import FunctionType, ModuleType
from unittest import mock

import pytest
from msgspec.structs import replace

from fedvault.consensus.events import BatchFetched
from fedvault.consensus.log_entries import VoteEntry
from fedvault.consensus.messages import VoteKind
from fedvault.ledger.proofs import Verifier
from fedvault.ledger.prover import create_batch
from tests.simulation.planted_bugs import plant_bug
from tests.simulation.scenario import DISK_FAULTS, Crash, DropMessages, Partition, Scenario, ValidatorChange
from tests.simulation.simulation import Simulation, use_hash_signatures

HOUR_MS = 3_600_000


@pytest.fixture(autouse=True)
def hash_signatures():
    with use_hash_signatures():
        yield


def test_rounds_finish_with_13_of_40_validators_down():
    simulation = Simulation(Scenario(40, offline_indexes=tuple(range(13))), 0).run()
    assert simulation.checker.head.state.round.number >= 2


def test_nothing_commits_with_14_of_40_down_until_the_27th_returns():
    faults = (Crash(0, (39,), downtime_ms=30_000), Partition(0, (39,)))
    simulation = Simulation(Scenario(40, 30_000, faults, offline_indexes=tuple(range(13))), 0)
    simulation.advance_time(30_000)
    assert simulation.checker.head.header.height == 0
    assert simulation.run().recovery_time_ms <= 10_000


def test_commits_resume_after_24_hours_without_a_quorum():
    faults = (Crash(1000, (2, 3), downtime_ms=24 * HOUR_MS),)
    simulation = Simulation(Scenario(4, 24 * HOUR_MS, faults, offline_indexes=(1,)), 0)
    simulation.advance_time(3000)
    height = simulation.checker.head.header.height
    simulation.advance_time(24 * HOUR_MS)
    assert simulation.checker.head.header.height == height > 0
    assert simulation.run().recovery_time_ms <= 10_000
    assert simulation.nodes[0].start_count == 1


def test_tick_ends_a_period_only_after_its_timeout_without_a_round():
    simulation = Simulation(Scenario(4, clock_rates={0: 200}, offline_indexes=(1,)), 0)
    simulation.workload.is_stopped = True
    with mock.patch("fedvault.consensus.ticks.PERIOD_TIMEOUT_MS", 30_000):
        simulation.advance_time(29_000)
        assert simulation.checker.head.state.period == 0
        simulation.advance_time(80_000)
    assert (simulation.checker.head.state.round.number, simulation.checker.head.state.period) == (0, 2)


def run_crash_after_nullify_votes(validator_count, offline_count):
    indexes = tuple(range(validator_count))
    faults = (DropMessages(0, ("NULLIFY",), indexes), Crash(9000, indexes, downtime_ms=5000))
    scenario = Scenario(validator_count, 10_000, faults, offline_indexes=indexes[:offline_count])
    simulation = Simulation(scenario, 0)
    simulation.advance_time(10_000)
    for node in simulation.nodes[offline_count:]:
        assert node.replica is None
        assert [entry.vote for entry in node.log if isinstance(entry, VoteEntry)][-1].kind is VoteKind.NULLIFY
    simulation.run()


def test_restarted_validators_count_their_own_logged_nullify_votes():
    run_crash_after_nullify_votes(40, 13)
    with plant_bug("own_logged_vote_not_counted"), pytest.raises(AssertionError, match="no progress"):
        run_crash_after_nullify_votes(4, 1)


def iterate_twin_failures(validator_count):
    """Yield the checker's message for each partition of the correct validators that violates a promise."""
    twins = dict.fromkeys(range((validator_count - 1) // 3), "twins")
    for seed in range(2 ** (validator_count - len(twins))):
        side = tuple(index for index in range(validator_count) if seed << len(twins) >> index & 1)
        faults = (Partition(100, side), Partition(1500, (0, *side)))
        try:
            Simulation(Scenario(validator_count, 2500, faults, twins), seed).run()
        except AssertionError as error:
            yield str(error)


@pytest.mark.parametrize("validator_count", [4, 7])
def test_twins_fork_the_chain_only_if_the_quorum_is_too_small(validator_count):
    assert list(iterate_twin_failures(validator_count)) == []
    # In some partitions, the checker finds the bug's stale read before its fork.
    with plant_bug("quorum_minus_one"):
        assert any("fork" in message for message in iterate_twin_failures(validator_count))


def measure_reachable_bytes(root):
    sizes, pending = {}, [root]
    while pending:
        value = pending.pop()
        if id(value) not in sizes and not isinstance(value, type | ModuleType | FunctionType):
            sizes[id(value)] = sys.getsizeof(value)
            pending += gc.get_referents(value)
    return sum(sizes.values())


def test_100_000_future_votes_take_bounded_memory():
    simulation = Simulation(Scenario(4, 1100, behaviors={0: "withholding"}), 0)
    simulation.advance_time(1000)
    sender, target = simulation.nodes[:2]
    view, size = target.replica.view, measure_reachable_bytes(target.replica)
    for index in range(100_000):
        # In turn: a new future view, a new digest for a near view, and a future epoch.
        epoch, offset = [(0, index), (0, index % 30), (1 + index % 5, index)][index % 3]
        kind, digest = VoteKind(index // 3 % 3), index.to_bytes(32)
        sender.behavior.transmit_vote([target.key.public_key], kind, epoch, view + offset, digest)
    step_count = simulation.step_count
    simulation.advance_time(1050)
    assert sender.is_ready and simulation.step_count > step_count
    assert measure_reachable_bytes(target.replica) - size < 200_000
    simulation.run()


@pytest.mark.parametrize("disk_fault", DISK_FAULTS)
@pytest.mark.parametrize("trigger", ["NOTARIZE", "FINALIZE"])
def test_validator_with_a_damaged_disk_rejoins(disk_fault, trigger):
    simulation = Simulation(Scenario(4, 2500, (Crash(1200, (1,), 1000, disk_fault, trigger),)), 0)
    simulation.advance_time(2000)
    assert simulation.nodes[1].disk_fault == disk_fault
    assert simulation.run().nodes[1].is_ready


@pytest.mark.parametrize("seed", range(5))
def test_more_than_f_lost_logs_halt_the_ledger_until_the_operators_recover_it(seed):
    simulation = Simulation(Scenario(4, 20_000), seed)

    def restart_without_logs(offline_members):
        for node in simulation.nodes[:2]:
            node.pending_crash, node.offline_members = Crash(0, (), 100), offline_members
            node.crash()
            node.damage_disk("wipe")

    simulation.advance_time(1500)
    restart_without_logs(None)
    simulation.advance_time(3000)
    height = simulation.checker.head.header.height
    simulation.advance_time(20_000)
    assert simulation.checker.head.header.height == height
    assert not any(node.is_ready for node in simulation.nodes[:2])
    restart_without_logs(frozenset())
    simulation.run()


@pytest.mark.parametrize("seed", range(10))
def test_validator_changes_survive_restarts_and_a_lagging_validator(seed):
    changes = [ValidatorChange(500, action, 3) for action in ("add", "rotate", "remove")]
    crashes = [Crash(500 + 40 * seed + 900 * step, (0, 2, 3, 4), 10) for step in range(3)]
    faults = (*changes, *crashes, DropMessages(500, ("FINALIZE", "SyncResponse"), (1,)))
    simulation = Simulation(Scenario(4, 8000, faults), seed).run()
    assert simulation.checker.head.state.epoch >= 1


@pytest.mark.parametrize("lagging_indexes", [(1,), (2, 3)])
def test_key_rotation_completes_if_only_one_side_sees_the_finalization(lagging_indexes):
    """Validator 0 is offline, so both sides are needed, and neither recognizes the other's key."""
    faults = (DropMessages(0, ("FINALIZE", "SyncResponse"), lagging_indexes), ValidatorChange(0, "rotate", 1))
    scenario = Scenario(4, 1500, faults, offline_indexes=(0,))
    assert Simulation(scenario, 0).run().checker.head.state.epoch == 1
    with plant_bug("own_key_rotation_missed"), pytest.raises(AssertionError, match="no progress"):
        Simulation(scenario, 0).run()


def run_hoarded_epoch_end():
    """Only validator 0 can prove the epoch's end. It sends that proof in an invalid batch, then stops."""
    faults = (Partition(0, (1,)), ValidatorChange(1500, "add"))
    simulation = Simulation(Scenario(4, 20_000, faults, {0: "hoarding"}), 0)
    simulation.advance_time(20_000)
    faulty, lagging, correct = simulation.nodes[:3]
    assert (faulty.replica.validators.epoch, correct.replica.validators.epoch) == (1, 0)
    batch = create_batch(faulty.replica.ledger, 1, 0, max_bytes=1)
    lagging.handle_events([BatchFetched(replace(batch, history_path=()))])
    assert (lagging.height, lagging.replica.ledger.verifier.epoch) == (0, 1)
    faulty.pending_crash = Crash(0, (), downtime_ms=HOUR_MS)
    faulty.crash()
    simulation.network.heal()
    simulation.check_progress()


def test_proof_of_a_hoarded_epoch_end_does_not_halt_the_ledger(monkeypatch):
    run_hoarded_epoch_end()
    monkeypatch.setattr(Verifier, "copy_at_epoch", lambda verifier, epoch: verifier)
    with pytest.raises(AssertionError, match="no progress"):
        run_hoarded_epoch_end()


def test_idle_ledger_makes_no_blocks_and_enters_no_views():
    simulation = Simulation(Scenario(4, deadline_ms=HOUR_MS), 0)
    simulation.advance_time(1000)
    simulation.workload.is_stopped = True
    simulation.advance_time(5000)
    positions = [(node.height, node.replica.view) for node in simulation.nodes]
    simulation.advance_time(60_000)
    assert [(node.height, node.replica.view) for node in simulation.nodes] == positions
    assert simulation.checker.head.header.height > 0
