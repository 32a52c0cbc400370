"""Known issues of validators that have lost their disks, or have old ones."""

import asyncio
from contextlib import suppress

from fedvault.formats.blocks import Header
from fedvault.formats.requests import ReadBarrier
from tests.known_issues.support import KnownIssueError, known_issue
from tests.simulation.node import copy_store
from tests.simulation.recovery import lose_blocks, wait_for_commit
from tests.simulation.scenario import Partition, Scenario
from tests.simulation.simulation import Simulation, use_hash_signatures
from tests.support.grown_consortium import LATER, RESTORED, grow_consortium, restore_disks
from tests.support.masked_scenario import MaskedScenario, create_log_loss
from tests.support.validator_cluster import run_scenario


@known_issue
def test_recovery_keeps_a_block_whose_last_finalizer_denies_it():
    """Of the three finalizers, two lose their disks, and the third presents an earlier state."""
    with use_hash_signatures():
        simulation = Simulation(Scenario(4, 20_000, (Partition(1000, (2,)),)), 0)
        *wiped, lagging, liar = simulation.nodes
        simulation.advance_time(1000)
        earlier_disk = copy_store(liar.store), liar.log
        simulation.wait_until(lambda: liar.height > lagging.height + 8, "the partition loses no block")
        block = liar.store.blocks[-1]
        lose_blocks(simulation, wiped)
        liar.store, liar.log = earlier_disk
        wait_for_commit(simulation, simulation.nodes)
    if block not in lagging.store.blocks:
        raise KnownIssueError(f"the committed block at height {block.header.height} is lost")


@known_issue
def test_isolated_founders_with_old_disks_and_old_homes_confirm_no_head(tmp_path):
    async def scenario(cluster):
        await grow_consortium(cluster)
        await cluster.stop(*LATER)
        await restore_disks(cluster, keeps_cache=False)
        cluster.start(*RESTORED)
        with suppress(TimeoutError):
            async with asyncio.timeout(120):
                await cluster.wait_until_ready(*RESTORED)
                header = await cluster.call(0, ReadBarrier(), Header)
                raise KnownIssueError(f"3 of 10 validators confirm a head of epoch {header.epoch}")

    run_scenario(tmp_path, scenario)


@known_issue
def test_recovery_ends_only_one_masked_round():
    scenario = MaskedScenario()
    for index in range(7):
        scenario.commit(create_log_loss(scenario, index, True))
    if (number := scenario.state.round.number) > 2:
        raise KnownIssueError(f"the recovery has ended {number - 1} rounds")
