"""Observations of a running cluster. None trusts a single validator or a lying member's node."""

import asyncio

from fedvault.client.queries.ledger_reads import get_round_state
from fedvault.errors import FedvaultError
from fedvault.formats import requests
from fedvault.formats.config import DEFAULT_TASK, KeyId
from fedvault.formats.encoding import decode
from fedvault.formats.repair import NodeLossRecord
from fedvault.formats.round_records import ModelRecord
from fedvault.formats.state import BlobEntry
from fedvault.ledger.chain import put_opening_rows
from fedvault.ledger.executor import apply_block
from fedvault.ledger.heads import Head
from fedvault.ledger.proofs import create_genesis_head
from fedvault.ledger.tables import Table, Tables
from fedvault.remote.keyring import Keyring, fetch_group_key
from fedvault.shards.geometry import HASH_BYTES, Geometry
from fedvault.shards.hashes import hash_chunk, verify_table

READS_PER_NODE = 2


async def wait_for_rotation(ledger):
    """Wait until every generation that is due now has been replaced."""
    head = await ledger.read_barrier()
    due = {key.key_id for key in head.config.group_keys if key.needs_rotation}
    while due & {key.key_id for key in head.config.group_keys}:
        head = await ledger.wait_for_head(head.header.height + 1)


async def describe_abort(ledger, round_number):
    """Return None if a manifest or the task's finish has ended the round."""
    head = await ledger.read_barrier()
    state = await get_round_state(ledger, head, round_number)
    record = (await ledger.get_record(state.end_index)).record
    if isinstance(record, ModelRecord) or round_number == head.state.last_opened_round:
        return None
    successor = await get_round_state(ledger, head, round_number + 1)
    before, after = [
        (await ledger.get_config(item.config_digest)).for_task(ledger.task) for item in (state, successor)
    ]
    return {
        "ended_round": round_number,
        "ledger_index": state.end_index,
        "aggregators": sorted(before.active_aggregators),
        "next_aggregators": sorted(after.active_aggregators),
        "next_threshold": after.aggregator_threshold,
    }


async def describe_masked_round(ledger, round_number):
    """Return the operation and the arguments of an event for the round's trainers, and for each update."""
    state = await get_round_state(ledger, await ledger.read_barrier(), round_number)
    config = (await ledger.get_config(state.config_digest)).for_task(ledger.task)
    weights = {name: config.weights[name] for name in config.trainers}
    events = [
        ("masked_round", {"round": round_number, "weights": weights, "delta_bits": config.rounds.delta_bits})
    ]
    for entry in state.updates:
        masking = (await ledger.get_record(entry.ledger_index)).record.signed.statement.masking
        claims = {
            "round": round_number,
            "member": entry.member,
            "fingerprint": entry.fingerprint.hex(),
            "adapter": masking.adapter_fingerprint.hex(),
            "context": masking.context.hex(),
            "norm": masking.norm,
            "clip_factor": masking.clip_factor,
        }
        events.append(("masking", claims))
    return events


async def _list_used_generations(ledger, state):
    """Return the (group, generation) pairs that the round's certified blobs name."""
    indexes = [*(entry.ledger_index for entry in state.updates), *filter(None, [state.end_index])]
    records = [(await ledger.get_record(index)).record for index in indexes]
    statements = [record.signed.statement for record in records[: len(state.updates)]]
    used = {("models" if item.masking else "updates", item.key_generation) for item in statements}
    if records and isinstance(records[-1], ModelRecord) and (model := records[-1].attested.manifest.model):
        used.add(("models", model.key_generation))
    return used


async def list_opened_rounds(ledger, home, groups, first_round, chosen_keys=()):
    """Return the (round, group) pairs from `first_round` on whose secret `home` unwraps or has chosen."""
    head, keyring = await ledger.read_barrier(), Keyring(home, "decryption", "aggregator-decryption")
    opened = []
    for number in range(first_round, head.state.round.number + 1):
        for group, generation in await _list_used_generations(
            ledger, await get_round_state(ledger, head, number)
        ):
            key = await fetch_group_key(ledger, head, KeyId(DEFAULT_TASK, group, generation))
            if group in groups and (keyring.unwrap_secret(key) or key.public_key in chosen_keys):
                opened.append((number, group))
    return opened


async def _has_shard(session, node, entry, shard_index):
    """Read the shard's first chunk, and check it against the shard root."""
    geometry = Geometry(entry.blob.header)
    request = requests.ReadShard(entry.blob, shard_index, 0, 1, True)
    chunk = memoryview(bytearray(min(geometry.chunk_bytes, geometry.shard_bytes)))
    try:
        table = await session.pool.call(node.endpoint, request, bytes, into=chunk, timeout=30)
        verify_table(session.genesis.consortium_id, entry.blob, table)
    except FedvaultError:
        return False
    return table[shard_index * HASH_BYTES :][:HASH_BYTES] == hash_chunk(chunk)


async def _replay_blocks(ledger, head, rows):
    """Execute the blocks up to `head` into the table `rows`, and yield each with the config after it."""
    chain_head, tables = create_genesis_head(ledger.genesis), Tables(lambda key: None)
    put_opening_rows(tables, chain_head)
    rows |= tables.writes
    async for block in ledger.iterate_blocks(1, head.header.height):
        transition = apply_block(ledger.genesis, chain_head, block, Tables(rows.get))
        chain_head = Head(block.header, transition.state, transition.config, transition.round_configs)
        rows |= transition.tables.writes
        yield block, transition.config
    assert chain_head.state.compute_digest() == head.header.state_digest, (
        f"the replay has another state at height={head.header.height}"
    )


async def list_node_losses(ledger, head):
    """Describe each change of a node's state to `lost`. An index is that of the block's first record."""
    losses, lost_ids, reinstated_indexes = [], set(), {}
    async for block, config in _replay_blocks(ledger, head, {}):
        previous_ids = lost_ids
        lost_ids = {node_id for node_id, node in config.nodes.items() if node.state == "lost"}
        reinstated_indexes |= dict.fromkeys(previous_ids - lost_ids, block.header.first_index)
        voted_ids = {item.claim.node_id for item in block.records if isinstance(item, NodeLossRecord)}
        losses += [
            {
                "name": config.nodes[node_id].name,
                "member": config.node_owners[node_id].name,
                "ledger_index": block.header.first_index,
                "reinstated_index": reinstated_indexes.get(node_id, -1),
                "has_votes": node_id in voted_ids,
                "lost_after_seconds": config.storage.lost_after_seconds,
            }
            for node_id in sorted(lost_ids - previous_ids)
        ]
    return losses


async def list_stored_blobs(ledger, head):
    """Return the entries of the ended rounds at `head`, by executing the committed blocks.

    A query for each blob would go to every validator, which is 1,600 requests a round with 40 members.
    """
    rows = {}
    async for _ in _replay_blocks(ledger, head, rows):
        pass
    open_rounds = {state.round_id for state in head.state.current_rounds.values()}
    entries = [decode(row, BlobEntry) for key, row in rows.items() if key.startswith(Table.BLOB.value)]
    return [item for item in entries if not item.is_erased and item.blob.header.round_id not in open_rounds]


async def count_degraded_blobs(session, lying_members):
    """Return the counts of `storage status`, from the certified holders and a read of each honest one.

    No repair can restore a shard on a lying member's active node, so it counts only against readability.
    Each node paces an auditor's reads during a round, so all nodes are read at once.
    """
    head = await session.ledger.read_barrier()
    config, counts = head.config, {"blob_count": 0, "degraded_count": 0, "unreadable_count": 0}
    read_slots = {node_id: asyncio.Semaphore(READS_PER_NODE) for node_id in config.nodes}

    async def probe_shard(node, entry, index):
        async with read_slots[node.node_id]:
            return await _has_shard(session, node, entry, index)

    async def count_blob(entry):
        nodes = [config.nodes[node_id] for node_id in entry.holders]
        present = await asyncio.gather(
            *(
                probe_shard(node, entry, index)
                for index, node in enumerate(nodes)
                if config.node_owners[node.node_id].name not in lying_members
            )
        )
        counts["blob_count"] += 1
        counts["degraded_count"] += not all(present) or any(node.state != "active" for node in nodes)
        counts["unreadable_count"] += sum(present) < entry.blob.header.code.data_shards

    await asyncio.gather(*map(count_blob, await list_stored_blobs(session.ledger, head)))
    return counts
