"""The challenger's side of `shards.parity_terms`: which holders cannot prove that they have their chunks."""

import math
import random
import secrets
from collections import defaultdict
from collections.abc import Collection, Sequence
from contextlib import suppress
from itertools import combinations, cycle, islice

from fedvault.errors import FedvaultError
from fedvault.formats.config import Config
from fedvault.formats.state import BlobEntry
from fedvault.formats.storage_requests import MAX_PARITY_GROUPS, ChallengeParity, ParityTerms
from fedvault.network.pool import ConnectionPool
from fedvault.remote.node_probes import PROBE_TIMEOUT_SECONDS
from fedvault.runtime.tasks import gather_all
from fedvault.shards.parity_terms import add_terms


def select_groups(owners: Sequence[str], data_shards: int) -> list[bytes]:
    """Return every group or, above the limit, random ones that omit each member in turn.

    `owners` has the member that holds each shard.
    """
    indexes, size = range(len(owners)), data_shards + 1
    if math.comb(len(owners), size) <= MAX_PARITY_GROUPS:
        return list(map(bytes, combinations(indexes, size)))

    def sample_group(omitted: str) -> bytes:
        order = sorted(indexes, key=lambda index: (owners[index] == omitted, random.random()))
        return bytes(sorted(order[:size]))

    return sorted(set(map(sample_group, islice(cycle(owners), MAX_PARITY_GROUPS))))


def attribute_failures(
    owners: Sequence[str],
    groups: Sequence[bytes],
    passed_groups: Collection[bytes],
    answered: Collection[int],
) -> dict[int, set[str]]:
    """Map each shard index that is in no passed group to the other members that alone could have caused that.

    A holder can fail any of its groups at will, so those are the members that are in every group that could
    have proved the shard. Nobody else keeps a shard index out of `answered`. If no group passed, as for an
    unreadable blob, the result is empty.
    """
    proven = {index for group in passed_groups for index in group}
    failures: dict[int, set[str]] = {}
    for shard_index in set(range(len(owners))) - proven if proven else ():
        if shard_index not in answered:
            failures[shard_index] = set()
            continue
        usable = proven.union(index for index in answered if owners[index] == owners[shard_index])
        member_sets = [
            {owners[index] for index in group}
            for group in groups
            if shard_index in group and usable.issuperset(group)
        ]
        if member_sets:
            failures[shard_index] = set.intersection(*member_sets) - {owners[shard_index]}
    return failures


async def find_unproven_holders(
    pool: ConnectionPool, config: Config, entry: BlobEntry
) -> dict[int, set[str]]:
    """Challenge every holder of `entry`, and return the result of `attribute_failures` by node id."""
    owners = [config.node_owners[node_id].name for node_id in entry.holders]
    groups, nonce = select_groups(owners, entry.blob.header.code.data_shards), secrets.token_bytes(32)
    terms: defaultdict[bytes, list[bytes]] = defaultdict(list)
    answered: set[int] = set()

    async def challenge_holder(shard_index: int) -> None:
        request = ChallengeParity(entry.blob, nonce, tuple(group for group in groups if shard_index in group))
        endpoint = config.nodes[entry.holders[shard_index]].endpoint
        with suppress(FedvaultError):
            answer = await pool.call(endpoint, request, ParityTerms, timeout=PROBE_TIMEOUT_SECONDS)
            if len(answer) == len(request.groups):
                answered.add(shard_index)
                for group, term in zip(request.groups, answer, strict=True):
                    terms[group].append(term)

    await gather_all(map(challenge_holder, range(len(owners))))
    passed = [group for group in groups if answered.issuperset(group) and not any(add_terms(terms[group]))]
    failures = attribute_failures(owners, groups, passed, answered)
    return {entry.holders[index]: members for index, members in failures.items()}
