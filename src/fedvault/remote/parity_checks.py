"""The challenger's side of `shards.parity_terms`: which holders cannot prove that they have their chunks."""

import math
import random
import secrets
from collections import defaultdict
from collections.abc import Collection, Sequence, Set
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


def select_covering_groups(indexes: Sequence[int], data_shards: int) -> list[bytes]:
    """Return the fewest groups that together have all of `indexes`, or none if those are too few."""
    size = data_shards + 1
    ends = (min(start + size, len(indexes)) for start in range(0, len(indexes), size))
    return [bytes(indexes[end - size : end]) for end in ends if end >= size]


def attribute_failures(
    groups: Sequence[bytes], passed_groups: Collection[bytes], answered: Set[int]
) -> dict[int, bool]:
    """Return, for each shard index with a result, whether it is in a group that passed.

    A shard has no result if its holder is not in `answered`, or if it has no group whose other shards all
    passed. So a timeout fails nobody, and neither does an inconsistent blob, of which no group passes.
    """
    proven = {index for group in passed_groups for index in group}
    remainders = (set(group) - proven for group in groups if answered >= set(group))
    failed = (remainder.pop() for remainder in remainders if len(remainder) == 1)
    return dict.fromkeys(proven, True) | dict.fromkeys(failed, False)


async def _check_groups(
    pool: ConnectionPool, config: Config, entry: BlobEntry, groups: Sequence[bytes]
) -> tuple[list[bytes], set[int]]:
    """Return the groups that pass, and the shard indexes whose holders answer."""
    terms: defaultdict[bytes, list[bytes]] = defaultdict(list)
    answered, nonce = set[int](), secrets.token_bytes(32)

    async def challenge_holder(shard_index: int) -> None:
        request = ChallengeParity(entry.blob, nonce, tuple(group for group in groups if shard_index in group))
        endpoint = config.nodes[entry.holders[shard_index]].endpoint
        with suppress(FedvaultError):
            answer = await pool.call(endpoint, request, ParityTerms, timeout=PROBE_TIMEOUT_SECONDS)
            if len(answer) == len(request.groups):
                answered.add(shard_index)
                for group, term in zip(request.groups, answer, strict=True):
                    terms[group].append(term)

    await gather_all(map(challenge_holder, {index for group in groups for index in group}))
    passed = [group for group in groups if answered.issuperset(group) and not any(add_terms(terms[group]))]
    return passed, answered


async def run_parity_check(pool: ConnectionPool, config: Config, entry: BlobEntry) -> dict[int, bool]:
    """Challenge every holder of `entry`, and return the result of `attribute_failures` by node id.

    If groups that cover the answering holders pass, no other group can change the result. The tolerated liars
    can make a correct holder fail, so a failure may only raise an alert.
    """
    data_shards, candidates = entry.blob.header.code.data_shards, set(range(len(entry.holders)))
    while True:
        groups = select_covering_groups(sorted(candidates), data_shards)
        passed, answered = await _check_groups(pool, config, entry, groups)
        if answered == candidates:
            break
        candidates = answered
    if passed != groups:
        owners = [config.node_owners[node_id].name for node_id in entry.holders]
        groups = [group for group in select_groups(owners, data_shards) if answered.issuperset(group)]
        passed, answered = await _check_groups(pool, config, entry, groups)
    results = attribute_failures(groups, passed, answered)
    return {entry.holders[index]: is_proven for index, is_proven in results.items()}
