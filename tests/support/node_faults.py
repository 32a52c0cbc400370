"""A validator's checks of a storage node whose faults follow a schedule, in virtual time."""

import asyncio
from itertools import accumulate, product
from unittest import mock

from fedvault.errors import UnavailableError
from fedvault.formats.storage_requests import BlobName, ReportNode
from fedvault.services.validator import node_check
from fedvault.services.validator.storage_monitor import StorageMonitor
from tests.support.consortium import Consortium, get_key
from tests.support.repair import create_shard_loss_record, create_update_on_nodes, get_entry
from tests.support.virtual_time import read_loop_time, run_in_virtual_time


def create_store_without_moves():
    """Return a consortium and its ledger, in which node 0 has lost 16 shards and holds those of round 1.

    Member i has the nodes 2i and 2i + 1, and each update's 2 + 2 shards start on the nodes 0, 2, 4 and 6.
    """
    consortium = Consortium(8, parity_shards=2)
    config, ledger = consortium.genesis.config, consortium.create_ledger()
    for _ in range(3):
        head = ledger.head
        updates = [create_update_on_nodes(consortium, head, name, [0, 2, 4, 6]) for name in config.trainers]
        consortium.commit(ledger, *updates, consortium.create_close(head))
        consortium.run_round(ledger)
    for round_number, member in product((2, 3), config.trainers):
        entry = get_entry(ledger, round_number, member)
        consortium.commit(ledger, create_shard_loss_record(consortium, ledger.head, entry, 0))
    return consortium, ledger


def find_first_vote_minute(
    monkeypatch,
    faults_by_minute,
    counts_shard_votes=True,
    sources=(2, 4, 6),
    get_status=lambda: None,
    error_message="the node's archive is unreachable",
    first_minute=0,
):
    """A fault of None is an outage, and a number is the round of a missing shard."""

    def get_fault():
        return faults_by_minute[min(int(read_loop_time() // 60), len(faults_by_minute) - 1)]

    async def probe_node(pool, consortium_id, node, entry, includes_chunk):
        if get_fault() in (None, entry and entry.blob.header.round_id):
            raise UnavailableError(error_message)
        return None if entry else get_status()

    consortium = Consortium(6)
    ledger = consortium.create_ledger()
    for _ in range(4):
        head = ledger.head
        updates = [create_update_on_nodes(consortium, head, name, [0, 2, 4]) for name in head.config.trainers]
        consortium.commit(ledger, *updates, consortium.create_close(head))
        consortium.run_round(ledger)

    async def request_votes():
        monitor = StorageMonitor(ledger, None, get_key("member-01", "validator"), None)
        reporter, votes = get_key("member-02", "validator").public_key, []
        for fault in accumulate(faults_by_minute, lambda previous, fault: fault or previous):
            vote = await monitor.answer(reporter, ReportNode(0, None))
            if fault:
                shard_vote = await monitor.answer(reporter, ReportNode(0, BlobName(fault, "member-00")))
                vote = vote or (counts_shard_votes and shard_vote)
            votes.append(vote)
            await asyncio.sleep(60)
        await monitor.close()
        return votes

    monkeypatch.setattr(node_check, "probe_node", probe_node)
    monkeypatch.setattr(node_check, "find_confirming_holders", mock.AsyncMock(return_value=sources))
    votes = run_in_virtual_time(request_votes())[0]
    return next((minute for minute, vote in enumerate(votes) if vote and minute >= first_minute), None)
