"""Lying members during key rotations, repair, governance and the upgrade of the ledger."""

import pytest

from fedvault.consensus.log_entries import BlockEntry
from fedvault.errors import InvalidInputError
from fedvault.formats.config import LEDGER_VERSION
from fedvault.formats.records import get_record_kind
from fedvault.formats.round_records import ModelRecord
from fedvault.formats.v1 import UpgradeRecord
from fedvault.ledger import chain
from tests.simulation.lying_members import LYING_MEMBERS
from tests.simulation.scenario import MAINTENANCE_ACTIONS, Crash, DropMessages, Maintenance, Scenario
from tests.simulation.simulation import Simulation, use_hash_signatures


@pytest.fixture(autouse=True)
def hash_signatures():
    with use_hash_signatures():
        yield


@pytest.mark.parametrize("behavior", LYING_MEMBERS)
@pytest.mark.parametrize("version", [1, 2, 3, 4])
def test_maintenance_finishes_despite_a_lying_member(behavior, version):
    faults = tuple(Maintenance(2000, action, index) for index, action in enumerate(MAINTENANCE_ACTIONS))
    simulation = Simulation(Scenario(4, 2500, faults, {3: behavior}, version=version), 0).run()
    kinds = set(map(get_record_kind, simulation.checker.records))
    assert kinds >= {"edit", "proposal", "approval", "key_generation", "node_state"}
    assert any("relocation" in kind for kind in kinds)


@pytest.mark.parametrize("behavior", ["padding", "deferring", "flooding"])
@pytest.mark.parametrize("index", range(4))
def test_faulty_validator_cannot_keep_an_idle_ledger_busy(behavior, index):
    simulation = Simulation(Scenario(4, 60_000, behaviors={index: behavior}, deadline_ms=600_000), 0)
    simulation.advance_time(1000)
    simulation.workload.is_stopped = True
    simulation.advance_time(5000)
    positions = [(node.height, node.replica.view) for node in simulation.nodes]
    simulation.advance_time(30_000)
    assert [(node.height, node.replica.view) for node in simulation.nodes] == positions
    assert simulation.checker.head.header.height > 0


def refuse_upgrade(config, record):
    """Accept what release 0.1 accepts."""
    if isinstance(record, UpgradeRecord):
        raise InvalidInputError("release 0.1 has no upgrade record")


@pytest.mark.parametrize("disk_fault", [None, "wipe"])
def test_notarized_version_1_block_in_the_vote_logs_commits_before_the_upgrade(monkeypatch, disk_fault):
    faults = (DropMessages(0, ("FINALIZE",), (0, 1, 2, 3)), Crash(1000, (0, 1, 2, 3), 5000, disk_fault))
    simulation = Simulation(Scenario(4, 2000, faults, version=1), 0)
    with monkeypatch.context() as patches:
        patches.setattr(chain, "check_upgraded", refuse_upgrade)
        simulation.advance_time(2000)
    assert simulation.checker.head.header.height == 0
    assert not any(node.replica for node in simulation.nodes)
    entries = [
        entry for node in simulation.nodes for entry in node.log or () if isinstance(entry, BlockEntry)
    ]
    (block,) = {
        entry.block for entry in entries if any(isinstance(item, ModelRecord) for item in entry.block.records)
    }
    snapshot = simulation.run().checker.chain[block.header.height]
    assert (snapshot.block, snapshot.config.version) == (block, 1)
    assert simulation.checker.head.config.version == LEDGER_VERSION
