"""A member that fails transfers does not keep a repairer from the blobs that it can repair without it.

The queue, the rebuilder and the relocator are the real ones, in virtual time.
"""

import asyncio
import dataclasses
import random
from collections import Counter

import pytest
from msgspec.structs import replace

from fedvault.errors import IntegrityError, RefusedError, UnavailableError
from fedvault.formats.blobs import BlobHeader, Code, PayloadShape, Receipt
from fedvault.formats.encoding import Tag
from fedvault.formats.state import BlobEntry
from fedvault.formats.storage_requests import RebuildShard, StoreRepairedShard
from fedvault.ledger.storage import repair
from fedvault.ledger.storage.placement import rank_nodes
from fedvault.remote.transfers import Transfers
from fedvault.runtime.tasks import start_tasks
from fedvault.services.storage.assignments import Assignment
from fedvault.services.storage.repair.repairer import Repairer
from fedvault.services.storage.server import repeat_step
from fedvault.shards.geometry import Geometry
from tests.support.consortium import Consortium, create_member
from tests.support.encoded_blobs import encode_blob
from tests.support.storage_node import create_node
from tests.support.virtual_time import read_loop_time, run_in_virtual_time

NODES_PER_MEMBER, TRANSFER_SECONDS, BLOB_COUNT = 32, 0.1, 60
PAGE_SECONDS = 0.5
FAULTY_MEMBER = "member-03"
# A member holds at most 2 shards. Member 0 has 1 node, and members 1 and 2 have 2, of which LOST is the last.
OWN, LOST, FAULTY = 0, 2 * NODES_PER_MEMBER + 1, 3 * NODES_PER_MEMBER
CORRECT = (OWN, NODES_PER_MEMBER, NODES_PER_MEMBER + 1, 2 * NODES_PER_MEMBER)


class Store:
    """The repairer OWN and its peers. FAULTY_MEMBER has `upload_behavior` and `read_behavior`."""

    def __init__(self, directory, upload_behavior=None, read_behavior=None):
        self.node, self.consortium = create_node(directory), Consortium(4)
        self.behaviors = {True: upload_behavior, False: read_behavior}
        self.shards, self.repaired_rounds, self.upload_counts = {}, set(), Counter()
        # If `refusal_seconds` is set, CORRECT[2] is full, and refuses each upload after that time.
        self.invalid_rounds, self.refusal_seconds = set(), None
        members = [create_member(index, NODES_PER_MEMBER) for index in range(4)]
        for index, member in enumerate(members[:3]):
            nodes = [
                replace(item, state="lost") if item.node_id == LOST else item
                for item in member.storage_nodes[: 2 if index else 1]
            ]
            members[index] = replace(member, storage_nodes=tuple(nodes))
        config = self.node.replica.config
        storage = replace(config.storage, member_cap=2, region_cap=2)
        self.config = self.node.replica.config = replace(config, members=tuple(members), storage=storage)

    def declare_faulty_nodes_lost(self, *node_ids):
        owner = self.config.members[3]
        nodes = [
            replace(item, state="lost") if item.node_id in node_ids else item for item in owner.storage_nodes
        ]
        members = (*self.config.members[:3], replace(owner, storage_nodes=tuple(nodes)))
        self.config = self.node.replica.config = replace(self.config, members=members)

    def add_blobs(self, holders, data_shards=2, *, is_damaged=False, count=BLOB_COUNT):
        """Queue `count` blobs after the earlier ones, and return their rounds."""
        rounds = range(len(self.shards), len(self.shards) + count)
        for number in rounds:
            code = Code(data_shards, len(holders) - data_shards)
            header = BlobHeader(number, "member-00", PayloadShape(96, 100, 4), code)
            blob, *self.shards[number] = encode_blob(self.node.consortium_id, header, bytes(header.length))
            entry = BlobEntry(0, bytes(32), blob, holders, (0,) * len(holders))
            self.node.database.put_assignment(Assignment(entry, 0, is_damaged, 1))
        return set(rounds)

    def simulate_long_queue(self):
        """Each blob represents a page of the queue, whose scan takes PAGE_SECONDS."""
        list_repair_queue = self.node.database.list_repair_queue

        async def wait_for_budget(work_class, byte_count):
            await asyncio.sleep(0 if byte_count else PAGE_SECONDS)

        self.node.database.list_repair_queue = lambda after: list_repair_queue(after, 1)
        self.node.pacer.wait_for_budget = wait_for_budget

    async def rebuild_shard(self, endpoint, request, timeout, into):
        """FAULTY_MEMBER stalls, so it never confirms that a blob of `invalid_rounds` is invalid."""
        number = request.blob.header.round_number
        is_faulty = self.config.identities[endpoint.public_key].organization == FAULTY_MEMBER
        await asyncio.sleep(timeout if is_faulty else TRANSFER_SECONDS)
        if is_faulty:
            raise UnavailableError("the call failed")
        if number in self.invalid_rounds:
            raise IntegrityError("the shards are not a valid encoding")
        table, shards = self.shards[number]
        into[:] = shards[0]
        return table

    async def write_shard(self, image, generation):
        self.node.database.delete_assignment((image.blob.header.round_id, image.blob.header.member))
        self.repaired_rounds.add(image.blob.header.round_number)

    async def call(self, endpoint, request, reply_type, *, timeout, body=None, into=None, **options):
        if isinstance(request, RebuildShard):
            return await self.rebuild_shard(endpoint, request, timeout, into)
        is_upload = isinstance(request, StoreRepairedShard)
        (peer,) = (item for item in self.config.nodes.values() if item.endpoint == endpoint)
        member = self.config.node_owners[peer.node_id].name
        behavior = self.behaviors[is_upload] if member == FAULTY_MEMBER else None
        if is_upload and peer.node_id == CORRECT[2] and self.refusal_seconds is not None:
            await asyncio.sleep(self.refusal_seconds)
            raise UnavailableError("the node is full", "no_capacity")
        self.upload_counts[member] += is_upload
        await asyncio.sleep({"stall": timeout, "slow": 0.9 * timeout}.get(behavior, TRANSFER_SECONDS))
        if behavior == "refuse":
            raise RefusedError("a false refusal")
        if behavior == "stall" or peer.state == "lost":
            raise UnavailableError("the call timed out")
        if is_upload:
            return Receipt(
                peer.node_id, self.consortium.sign(endpoint.public_key, Tag.RECEIPT, request.claim)
            )
        table, shards = self.shards[request.blob.header.round_number]
        offset = request.first_stripe * Geometry(request.blob.header).chunk_bytes
        into[:] = (
            bytes(len(into)) if behavior == "corrupt" else shards[request.shard_index][offset:][: len(into)]
        )
        return table

    async def read_barrier(self):
        return self.node.ledger.head

    def commit_relocation(self, relocation):
        entry = repair.apply_moves(self.config, relocation.entry, relocation.moves)
        redundancy = 1 if repair.find_movable_shards(self.config, entry) else None
        self.node.database.put_assignment(Assignment(entry, 0, False, redundancy))
        self.repaired_rounds.add(entry.blob.header.round_number)

    def run_repairer(self, expected_rounds, max_seconds):
        """Return those of `expected_rounds` of which no shard has moved after `max_seconds`."""

        async def run_passes():
            node = self.node
            node.pool.call, node.write_shard, node.start_task = (
                self.call,
                self.write_shard,
                asyncio.create_task,
            )
            node.ledger.read_barrier = self.read_barrier
            node.repair_downloads = Transfers(node.pool, read_clock=read_loop_time, health=node.health)
            repairer = Repairer(node, read_loop_time)
            repairer.election.is_elected = lambda entry: bool(repair.find_movable_shards(self.config, entry))
            repairer.jobs.relocator.queue_relocation = self.commit_relocation
            async with start_tasks(repeat_step(repairer.run_pass)):
                while read_loop_time() < max_seconds and not expected_rounds <= self.repaired_rounds:
                    await asyncio.sleep(1)

        run_in_virtual_time(run_passes())
        return expected_rounds - self.repaired_rounds


@pytest.fixture(autouse=True)
def run_threads_inline(monkeypatch):
    async def call_function(function, *arguments):
        return function(*arguments)

    monkeypatch.setattr(asyncio, "to_thread", call_function)


def test_blobs_that_only_a_stalling_member_can_take_do_not_starve_the_queue(tmp_path):
    store = Store(tmp_path, upload_behavior="stall")
    store.add_blobs((*CORRECT, LOST))
    rounds = store.add_blobs((*CORRECT[:3], FAULTY, FAULTY + 1, LOST))
    assert not store.run_repairer(rounds, 600)


def test_shard_that_only_a_stalling_member_can_take_does_not_delay_the_blobs_other_shard(tmp_path):
    store = Store(tmp_path, upload_behavior="stall")
    store.declare_faulty_nodes_lost(FAULTY)
    assert not store.run_repairer(store.add_blobs((*CORRECT[:3], LOST, FAULTY)), 600)


@pytest.mark.parametrize("behavior", ["stall", "refuse", "corrupt"])
def test_blobs_that_a_member_makes_unreadable_do_not_starve_the_queue(tmp_path, behavior, monkeypatch):
    # In a real store, the failing blobs are so many that a pass ends before the last.
    monkeypatch.setattr("fedvault.services.storage.repair.repairer.MAX_PASS_SECONDS", TRANSFER_SECONDS)
    store = Store(tmp_path, read_behavior=behavior)
    for _ in range(1 if behavior == "stall" else 4):
        store.add_blobs((*CORRECT[:3], FAULTY, FAULTY + 1, LOST), data_shards=4)
    rounds = store.add_blobs((*CORRECT, FAULTY, LOST))
    assert not store.run_repairer(rounds, 300 if behavior == "stall" else 15)


@pytest.mark.parametrize("behavior", ["stall", "slow"])
def test_slow_member_with_many_nodes_gets_few_shards(tmp_path, behavior):
    store = Store(tmp_path, upload_behavior=behavior)
    assert not store.run_repairer(store.add_blobs((*CORRECT[:3], LOST)), 3600)
    assert store.upload_counts[FAULTY_MEMBER] <= BLOB_COUNT / 5


def test_member_that_has_failed_gets_the_shards_that_no_other_can_take(tmp_path):
    store = Store(tmp_path, upload_behavior="refuse")
    rounds = store.add_blobs((*CORRECT, LOST))
    refuse_upload = store.call

    async def call(*arguments, **options):
        if read_loop_time() > 2:
            store.behaviors[True] = None
        return await refuse_upload(*arguments, **options)

    store.call = call
    assert not store.run_repairer(rounds, 15)


def test_blob_is_read_at_most_once_while_every_recipient_is_down(tmp_path):
    store, read_counts, failed_endpoints = Store(tmp_path), Counter(), set()
    rounds, call_node = store.add_blobs((*CORRECT, LOST)), store.call

    async def call(endpoint, request, *arguments, **options):
        if read_loop_time() < 300:
            if isinstance(request, StoreRepairedShard):
                failed_endpoints.add(endpoint)
                raise UnavailableError("the connection was refused")
            read_counts[request.blob, request.shard_index] += request.stripe_count
        return await call_node(endpoint, request, *arguments, **options)

    store.call = call
    store.node.pool.is_down = lambda endpoint: endpoint in failed_endpoints and read_loop_time() < 300
    assert not store.run_repairer(rounds, 315)
    assert max(read_counts.values()) == Geometry(next(iter(read_counts))[0].header).stripe_count


def test_invalid_blobs_of_a_member_do_not_starve_the_restorations(tmp_path):
    """The member's own holder never confirms that they are invalid, so they stay in the queue."""
    store, holders = Store(tmp_path), (*CORRECT, FAULTY, FAULTY + 1)
    store.invalid_rounds = store.add_blobs(holders, is_damaged=True, count=4 * BLOB_COUNT)
    rounds = store.add_blobs(holders, is_damaged=True)
    call_node, request_types = store.call, set()

    async def call(endpoint, request, *arguments, **options):
        request_types.add(type(request))
        return await call_node(endpoint, request, *arguments, **options)

    store.call = call
    assert not store.run_repairer(rounds, 3600)
    assert request_types == {RebuildShard}


def test_deferred_blobs_do_not_starve_each_other(tmp_path):
    """A correct member is penalized too, because its one free node for the earlier blobs is full."""
    store = Store(tmp_path, upload_behavior="stall")
    store.add_blobs((*CORRECT[:2], CORRECT[3], LOST))
    rounds = store.add_blobs((OWN, *CORRECT[2:], FAULTY, FAULTY + 1, LOST))
    store.refusal_seconds = 0
    assert not store.run_repairer(rounds, 3600)


# Each kind of blob is (holders, data_shards, is_damaged).
# CORRECT[2] is full, and FAULTY + 2 and FAULTY + 3 are lost.
UNREPAIRABLE_BLOBS = {
    "faulty recipient": ((*CORRECT, LOST), 2, False),
    "faulty sources": ((*CORRECT[:3], FAULTY, FAULTY + 1, LOST), 4, False),
    "lost faulty sources": ((*CORRECT[:3], FAULTY + 2, FAULTY + 3, LOST), 4, False),
    "full recipient": ((*CORRECT[:2], CORRECT[3], FAULTY, FAULTY + 1, LOST), 2, False),
    "full or faulty recipient": ((*CORRECT[:2], CORRECT[3], LOST), 2, False),
    "invalid encoding": ((*CORRECT, FAULTY, FAULTY + 1), 2, True),
}
REPAIRABLE_BLOBS = {
    "one recipient": ((*CORRECT[:3], FAULTY, FAULTY + 1, LOST), 2, False),
    "owner of the full node": ((OWN, *CORRECT[2:], FAULTY, FAULTY + 1, LOST), 2, False),
    "owner of the full node, or faulty recipient": ((OWN, *CORRECT[2:], LOST), 2, False),
    "restoration": ((*CORRECT, FAULTY, FAULTY + 1), 2, True),
}
# Two attempts at each blob in 6 slots. The longest attempt has 8 uploads that time out after 20 s.
MAX_SECONDS_PER_BLOB = 2 * 8 * 20 / 6


@pytest.mark.parametrize("seed", range(24))
def test_every_repairable_blob_is_repaired_in_bounded_time(tmp_path, seed):
    """The bound is linear in the queue's length, whatever fails the other blobs (journal/395)."""
    generator, store, rounds = random.Random(seed), Store(tmp_path), set()
    store.declare_faulty_nodes_lost(FAULTY + 2, FAULTY + 3)
    for kind in generator.sample(list(UNREPAIRABLE_BLOBS.values()), generator.randint(1, 3)):
        added = store.add_blobs(*kind[:2], is_damaged=kind[2], count=generator.randint(30, 90))
        store.invalid_rounds |= added if kind[2] else set()
    for kind in generator.sample(list(REPAIRABLE_BLOBS.values()), len(REPAIRABLE_BLOBS)):
        rounds |= store.add_blobs(*kind[:2], is_damaged=kind[2], count=generator.randint(1, 4))
    upload_behaviors = generator.sample(["stall", "refuse"], generator.randint(1, 2))
    read_behaviors = generator.sample(["stall", "refuse", "corrupt"], generator.randint(1, 3))
    call_node, store.refusal_seconds = store.call, generator.uniform(TRANSFER_SECONDS, 19)

    async def call(*arguments, **options):
        store.behaviors = {True: generator.choice(upload_behaviors), False: generator.choice(read_behaviors)}
        return await call_node(*arguments, **options)

    store.call = call
    assert not store.run_repairer(rounds, MAX_SECONDS_PER_BLOB * len(store.shards))


def test_lost_nodes_that_stall_reads_do_not_starve_the_queue(tmp_path):
    """A lost node is a source of last resort, and its owner gets no penalty."""
    store = Store(tmp_path, read_behavior="stall")
    store.declare_faulty_nodes_lost(FAULTY + 2, FAULTY + 3)
    store.add_blobs(*UNREPAIRABLE_BLOBS["lost faulty sources"][:2])
    assert not store.run_repairer(store.add_blobs((*CORRECT[:3], LOST)), 3600)


def test_faulty_member_cannot_use_up_the_attempts_while_a_correct_one_is_penalized(tmp_path):
    """The faulty member's penalty ends between two attempts at the last blob, and the correct one's never."""
    store = Store(tmp_path, upload_behavior="refuse")
    store.add_blobs(*UNREPAIRABLE_BLOBS["full recipient"][:2])
    rounds = store.add_blobs((OWN, *CORRECT[2:], LOST), count=1)
    store.refusal_seconds = 15
    assert not store.run_repairer(rounds, 3600)


@pytest.mark.parametrize("failing_blob_count", [0, 12])
def test_continuous_new_work_does_not_starve_a_blob_that_has_failed(
    tmp_path, monkeypatch, failing_blob_count
):
    """The faulty member declares each node lost that has taken its shards, which queues them again."""
    # In a real store, the member's shards are so many that a pass ends before the last.
    monkeypatch.setattr("fedvault.services.storage.repair.repairer.MAX_PASS_SECONDS", TRANSFER_SECONDS)
    store = Store(tmp_path)
    store.declare_faulty_nodes_lost(FAULTY + 2)
    store.invalid_rounds = store.add_blobs(
        (*CORRECT, FAULTY, FAULTY + 1), is_damaged=True, count=failing_blob_count
    )
    rounds = store.add_blobs((*CORRECT[:3], FAULTY, FAULTY + 1, LOST), count=1)
    requeued_rounds = store.add_blobs((*CORRECT, FAULTY, FAULTY + 2))
    call_node, commit_relocation, failed_uploads = store.call, store.commit_relocation, []

    async def call(endpoint, request, *arguments, **options):
        is_first_upload = isinstance(request, StoreRepairedShard) and not failed_uploads
        if is_first_upload and endpoint == store.config.nodes[CORRECT[3]].endpoint:
            failed_uploads.append(request)
            raise UnavailableError("the connection was reset")
        return await call_node(endpoint, request, *arguments, **options)

    def commit_unless_requeued(relocation):
        if relocation.entry.blob.header.round_number not in requeued_rounds:
            commit_relocation(relocation)

    store.call, store.commit_relocation = call, commit_unless_requeued
    # Each failing blob precedes it once, with 2 calls that time out after 20 s.
    assert not store.run_repairer(rounds, 300 + failing_blob_count * 2 * 20)
    assert failed_uploads


def test_blob_without_redundancy_is_retried_before_the_earlier_failures_of_others(tmp_path):
    """It has failed once, after 60 blobs whose every attempt takes 160 s."""
    store = Store(tmp_path, upload_behavior="stall")
    store.add_blobs(*UNREPAIRABLE_BLOBS["faulty recipient"][:2])
    (number,) = rounds = store.add_blobs(*REPAIRABLE_BLOBS["one recipient"][:2], count=1)
    database, position = store.node.database, (number, "member-00")
    database.put_assignment(dataclasses.replace(database.find_assignment(position), redundancy=0))
    for index in sorted(store.shards):
        database.record_attempt((index, "member-00"), index)
    assert not store.run_repairer(rounds, 200)


def test_attempts_reach_a_working_recipient_beyond_the_uploads_of_one_attempt(tmp_path):
    """Only the last node in the blob's ranking works, and the others' failures expire between attempts."""
    store = Store(tmp_path)
    rounds, call_node = store.add_blobs((*CORRECT, LOST), count=1), store.call
    ranking = rank_nodes(store.config, store.node.consortium_id, 0, "member-00")
    working_node = store.config.nodes[[node_id for node_id in ranking if node_id >= FAULTY][-1]]

    async def call(endpoint, *arguments, **options):
        store.behaviors[True] = None if endpoint == working_node.endpoint else "stall"
        return await call_node(endpoint, *arguments, **options)

    store.call = call
    assert not store.run_repairer(rounds, 3600)


def test_long_scan_of_deferred_blobs_does_not_limit_a_pass_to_one_job(tmp_path):
    store = Store(tmp_path, upload_behavior="stall")
    store.simulate_long_queue()
    store.add_blobs(*UNREPAIRABLE_BLOBS["faulty recipient"][:2], count=100)
    # The first attempts take 160 s, and a scan 80 s.
    assert not store.run_repairer(store.add_blobs(*REPAIRABLE_BLOBS["one recipient"][:2]), 600)


def test_deferred_blobs_do_not_need_a_long_scan_for_every_few_jobs(tmp_path, monkeypatch):
    """The only recipient recovers after the first attempts, and its penalty outlasts the test."""
    # In a real store, the deferred blobs are so many that MAX_PASS_SECONDS suffices for few of them.
    monkeypatch.setattr("fedvault.services.storage.repair.repairer.MAX_PASS_SECONDS", TRANSFER_SECONDS)
    store = Store(tmp_path, upload_behavior="stall")
    store.simulate_long_queue()
    rounds, call_node = store.add_blobs((*CORRECT, LOST), count=200), store.call

    async def call(*arguments, **options):
        if read_loop_time() > 150:
            store.behaviors[True] = None
        return await call_node(*arguments, **options)

    store.call = call
    # The first attempts take 160 s, and a scan 100 s.
    assert not store.run_repairer(rounds, 600)
