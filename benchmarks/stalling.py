"""A sender and a holder that stall on purpose while a trigger file exists, for `round_cases`."""

import asyncio
from pathlib import Path

from fedvault.formats import requests
from fedvault.local_cluster.bench.member import MemberGroup
from fedvault.services.storage.models.model_pulls import ModelPulls
from fedvault.services.storage.models.relay import Relay
from fedvault.services.storage.reads import Reads
from tests.support.faulty_servers import record_fault, wrap_method


def stall_holder(trigger_path):
    """Store updates and answer probes, but answer no read, and neither relay nor store a model."""

    async def stall_request(original, *arguments):
        if Path(trigger_path).exists():
            record_fault()
            await asyncio.Future()
        return await original(*arguments)

    for owner, name in ((Reads, "read_shard"), (Relay, "read_slice"), (ModelPulls, "answer_request")):
        wrap_method(owner, name)(stall_request)


def create_stalling_group(trigger_path, node_ids, locations, timeout):
    """Return a MemberGroup. The member that `trigger_path` names announces only `node_ids` as its holders."""

    @wrap_method(requests, "AnnounceUpdate")
    def create_announcement(original, statement, holders, table):
        if trigger_path.exists() and trigger_path.read_text() == statement.member:
            holders = tuple(node_ids[index % len(node_ids)] for index in range(len(holders)))
        return original(statement, holders, table)

    return MemberGroup(locations, timeout)
