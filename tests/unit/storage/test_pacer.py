import asyncio

from fedvault.formats.signatures import SigningKey
from fedvault.formats.storage_requests import PauseRepair
from fedvault.network.server import Call
from fedvault.runtime.buffers import BufferPool
from fedvault.services.storage import pacer
from fedvault.services.storage.assignments import AssignmentDatabase
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.replica import LedgerReplica
from fedvault.services.storage.server import StorageServer
from fedvault.services.storage.shard_files import ShardFiles
from tests.support.consortium import create_genesis


def test_next_phase_ends_the_previous_one_but_not_local_traffic(clock):
    instance = pacer.Pacer(clock.read_time)
    instance.record_round_phase(20.0)
    clock.now += 5
    assert instance.is_busy
    instance.record_round_traffic(2.0)
    instance.record_round_phase(0.0)
    clock.now += 2
    assert instance.is_busy
    clock.now += pacer.IDLE_TIMEOUT_SECONDS
    assert not instance.is_busy


def test_only_a_members_first_announcement_in_a_round_pauses_repair(clock, tmp_path):
    genesis = create_genesis(4)
    keys = {(peer.role, peer.organization): key for key, peer in genesis.config.identities.items()}

    async def announce_uploads(*senders):
        files = ShardFiles(tmp_path, genesis.consortium_id, BufferPool(0))
        name = genesis.config.nodes[0].name
        replica = LedgerReplica(genesis, name, AssignmentDatabase(":memory:"), files.get_size)
        node = NodeContext("member-00", SigningKey(bytes(32)), replica, files, lambda step: step.close())
        node.pacer = pacer.Pacer(clock.read_time)
        storage, busy = StorageServer(node), []
        storage.start_serving()
        for sender in senders:
            clock.now += 10
            await storage.server.handler(Call(keys[sender], PauseRepair()))
            busy.append(node.pacer.is_busy)
        return busy

    first, second, other = ("member", "member-01"), ("member", "member-02"), ("storage", "member-03")
    assert asyncio.run(announce_uploads(first, first, second, other)) == [True, False, True, False]


def test_continuous_round_traffic_leaves_repair_a_share(clock):
    instance, busy = pacer.Pacer(clock.read_time), []
    assert not instance.is_busy
    for _ in range(320):
        instance.record_round_traffic()
        busy.append(instance.is_busy)
        clock.now += 0.25
    assert busy == ([True] * 120 + [False] * 40) * 2
    clock.now += 35
    instance.record_round_traffic()
    assert instance.is_busy
    clock.now += pacer.IDLE_TIMEOUT_SECONDS
    assert not instance.is_busy
