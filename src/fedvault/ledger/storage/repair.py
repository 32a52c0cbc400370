"""Rules for the moves of shards. Validators and repairing storage nodes share them."""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from fedvault.errors import InvalidInputError, RefusedError, UnavailableError
from fedvault.formats.blobs import Receipt, ReceiptClaim
from fedvault.formats.config import Config
from fedvault.formats.encoding import Tag, compute_digest
from fedvault.formats.repair import (
    MAX_RECORD_MOVES,
    Move,
    Relocation,
    RelocationRecord,
    ShardLossClaim,
    ShardLossRecord,
)
from fedvault.formats.state import BlobEntry
from fedvault.formats.v1 import Version1RelocationRecord
from fedvault.ledger.access.authorization import check_receipt
from fedvault.ledger.budgets import SHARD_LOSSES
from fedvault.ledger.storage.node_states import check_vote_period, check_votes, get_node_owner
from fedvault.ledger.storage.placement import count_by_owner, rank_nodes, select_nodes
from fedvault.ledger.storage.repairers import list_former_readers, select_repairers
from fedvault.ledger.tables import Table, Tables, build_key
from fedvault.ledger.transition import Transition

# A member takes no more shards of a blob once this many, times `member_cap`, have moved off its nodes.
# Otherwise it could drain and reinstate its nodes in turn, and have every shard relocated each time.
MAX_DEPARTURES_PER_SLOT = 4
# This higher limit applies while no member below the first limit has a slot. Disk replacements lead to that
# state in a small consortium.
MAX_FORCED_DEPARTURES_PER_SLOT = 32
# From version 3, that limit rises by one after this many periods, so it only delays a repair.
PERIODS_PER_FORCED_DEPARTURE = 1008


def select_staying_holders(config: Config, entry: BlobEntry) -> list[int]:
    """Return the holders that keep their shards. A move adds one of them, and displaces none."""
    active = [node_id for node_id in entry.holders if config.nodes[node_id].state == "active"]
    return select_nodes(config, config.storage, (), active, len(active)) if config.version > 2 else active


def find_movable_shards(config: Config, entry: BlobEntry) -> list[int]:
    """Return the indexes of the shards on lost or draining nodes and, from version 3, beyond the caps."""
    staying = select_staying_holders(config, entry)
    return [index for index, node_id in enumerate(entry.holders) if node_id not in staying]


def select_new_holder(
    config: Config, holders: Sequence[int], shard_index: int, candidates: Iterable[int]
) -> int | None:
    """Return the first of `candidates` that can replace the holder of `shard_index` within the caps."""
    others = [node_id for index, node_id in enumerate(holders) if index != shard_index]
    return next(iter(select_nodes(config, config.storage, others, candidates, 1)), None)


def is_shard_movable(config: Config, entry: BlobEntry, shard_index: int) -> bool:
    """Return whether the caps leave an active node that could take the shard from its holder."""
    active = (node_id for node_id, node in config.nodes.items() if node.state == "active")
    candidates = (node_id for node_id in active if node_id not in entry.holders)
    return select_new_holder(config, entry.holders, shard_index, candidates) is not None


def find_recipient(config: Config, entry: BlobEntry, excluded_members: set[str]) -> str | None:
    """Return a member outside `excluded_members` that can take one of the shards that have to move."""
    candidates = [
        node_id
        for node_id, node in config.nodes.items()
        if node.state == "active" and config.node_owners[node_id].name not in excluded_members
    ]
    for shard_index in find_movable_shards(config, entry):
        if (node_id := select_new_holder(config, entry.holders, shard_index, candidates)) is not None:
            return config.node_owners[node_id].name
    return None


def find_exhausted_members(config: Config, entry: BlobEntry, period: int) -> set[str]:
    """Return the members that have given up too many of the blob's shards to take another."""
    counts = count_by_owner(config, entry.former_holders)

    def select_members(limit: int) -> set[str]:
        return {name for name, count in counts.items() if count >= limit * config.storage.member_cap}

    exhausted = select_members(MAX_DEPARTURES_PER_SLOT)
    if exhausted and not find_recipient(config, entry, exhausted):
        added_count = period // PERIODS_PER_FORCED_DEPARTURE if config.version > 2 else 0
        return select_members(MAX_FORCED_DEPARTURES_PER_SLOT + added_count)
    return exhausted


def find_excluded_members(config: Config, entry: BlobEntry, repairer_id: int, period: int) -> set[str]:
    """Return the members to whose nodes that repairer may move no shard of the blob.

    A receipt proves no transfer, so the repairer's own member is excluded. The exceptions are a member that
    has every repairer, and one that would depend on a single member for every other repairer and slot.
    """
    excluded, own_member = find_exhausted_members(config, entry, period), config.node_owners[repairer_id].name
    repairers = select_repairers(config, entry, find_movable_shards(config, entry))
    others = {config.node_owners[node_id].name for node_id in repairers} - {own_member}
    if len(others) > 1 or (others and find_recipient(config, entry, {own_member, *others, *excluded})):
        excluded.add(own_member)
    return excluded


def compute_next_generation(config: Config, entry: BlobEntry, shard_index: int) -> int:
    """Return the generation that a move of the shard creates. No later move creates a lower one."""
    holder = config.nodes[entry.holders[shard_index]]
    return entry.generations[shard_index] + 1 + holder.reinstatement_count


def create_move_claim(config: Config, entry: BlobEntry, shard_index: int) -> ReceiptClaim:
    return ReceiptClaim(entry.blob, shard_index, compute_next_generation(config, entry, shard_index))


def apply_moves(config: Config, entry: BlobEntry, moves: Sequence[Move]) -> BlobEntry:
    holders, generations = list(entry.holders), list(entry.generations)
    for move in moves:
        holders[move.shard_index] = move.receipt.node_id
        generations[move.shard_index] = compute_next_generation(config, entry, move.shard_index)
    departed = tuple(entry.holders[move.shard_index] for move in moves) if config.version > 1 else ()
    return replace(
        entry,
        holders=tuple(holders),
        generations=tuple(generations),
        former_holders=entry.former_holders + departed,
    )


def check_relocation(consortium_id: bytes, config: Config, relocation: Relocation) -> None:
    """Check the moves in order. `relocation.entry` must be known to be the blob's committed entry."""
    entry = relocation.entry
    for move in relocation.moves:
        if move.shard_index not in find_movable_shards(config, entry):
            raise RefusedError(f"shard {move.shard_index} does not have to move", "replay")
        claim = create_move_claim(config, entry, move.shard_index)
        try:
            check_receipt(consortium_id, config, claim, move.receipt)
        except UnavailableError as error:
            # The repairer would submit the same record forever after a retryable error.
            raise RefusedError(str(error), "replay") from None
        if select_new_holder(config, entry.holders, move.shard_index, [move.receipt.node_id]) is None:
            raise InvalidInputError(f"moving shard {move.shard_index} repeats a node or exceeds a cap")
        entry = apply_moves(config, entry, [move])


def check_repairer(config: Config, relocation: Relocation, repairer_id: int, period: int) -> None:
    """Check that the repairer may make these moves, which have passed `check_relocation`."""
    entry, name = relocation.entry, config.nodes[repairer_id].name
    if repairer_id not in select_repairers(config, entry, find_movable_shards(config, entry)):
        raise RefusedError(f"{name} is not a repairer of the blob with ledger_index={entry.ledger_index}")
    excluded = find_excluded_members(config, entry, repairer_id, period)
    for move in relocation.moves:
        if (member := config.node_owners[move.receipt.node_id].name) in excluded:
            raise RefusedError(f"{name} may not move shard {move.shard_index} to a node of {member!r}")


def move_shards(
    transition: Transition,
    record: RelocationRecord | Version1RelocationRecord,
    relocations: Sequence[Relocation],
) -> None:
    """Apply `relocations`, which are those of `record` in the form of version 2."""
    config = transition.config
    get_node_owner(config, record.repairer_id)
    repairer_key = config.nodes[record.repairer_id].endpoint.public_key
    transition.check_signature([repairer_key], Tag.RELOCATION, record.relocations, record.signature)
    transition.claim_unique(0, f"relocation/{compute_digest(Tag.RELOCATION, record).hex()}")
    if sum(len(relocation.moves) for relocation in relocations) > MAX_RECORD_MOVES:
        raise InvalidInputError(f"a relocation record may have at most {MAX_RECORD_MOVES} moves")
    for relocation in relocations:
        entry, header = relocation.entry, relocation.entry.blob.header
        key = build_key(Table.BLOB, header.round_id, header.member)
        if transition.has_history:
            if transition.tables.get(key, BlobEntry) != entry:
                subject = f"round {header.round_id}, member={header.member!r}"
                raise RefusedError(f"the relocation for {subject} is outdated", "replay")
            if transition.verify_signatures:
                check_relocation(transition.genesis.consortium_id, config, relocation)
        transition.tables.put(key, apply_moves(config, entry, relocation.moves))


def apply_relocation(transition: Transition, record: RelocationRecord) -> None:
    move_shards(transition, record, record.relocations)
    if transition.has_history and transition.verify_signatures:
        for relocation in record.relocations:
            check_repairer(transition.config, relocation, record.repairer_id, transition.state.period)


def select_substitute(consortium_id: bytes, config: Config, claim: ShardLossClaim, period: int) -> int:
    """Return the node that gets the shard of `claim`; raise RefusedError if the validators may not move it.

    Other holders can keep each new holder from restoring the shard, so the blob's moves have a limit.
    """
    entry, header, index = claim.entry, claim.entry.blob.header, claim.shard_index
    if index >= len(entry.holders) or index in find_movable_shards(config, entry):
        raise RefusedError(f"shard {index} has no holder that keeps it", "replay")
    if len(entry.former_holders) >= MAX_DEPARTURES_PER_SLOT * header.code.shard_count:
        raise RefusedError(f"the blob's shards have already moved {len(entry.former_holders)} times")
    owners, exhausted = config.node_owners, find_exhausted_members(config, entry, period)
    former_readers = list_former_readers(config, header)
    departures = count_by_owner(config, (*entry.former_holders, entry.holders[index]))
    ranking = rank_nodes(config, consortium_id, header.round_id, header.member)
    candidates = [
        item for item in ranking if item not in entry.holders and owners[item].name not in exhausted
    ]
    candidates.sort(key=lambda item: (owners[item].name in former_readers, departures[owners[item].name]))
    if (node_id := select_new_holder(config, entry.holders, index, candidates)) is None:
        raise RefusedError(f"no node can take shard {index} within the caps")
    return node_id


def _build_unreceipted_key(claim: ShardLossClaim) -> bytes:
    header = claim.entry.blob.header
    return build_key(Table.UNRECEIPTED, header.round_id, claim.shard_index, header.member)


def find_liable_member(tables: Tables, config: Config, claim: ShardLossClaim) -> str | None:
    """Return the holder's member, whose SHARD_LOSSES pays for the move, unless others can cause the fault.

    They can if the holder has never signed a receipt for the shard, or if one other member has enough of the
    blob's shards to block its restoration.
    """
    entry, index = claim.entry, claim.shard_index
    owner, counts = config.node_owners[entry.holders[index]].name, count_by_owner(config, entry.holders)
    del counts[owner]
    is_blockable = max(counts.values(), default=0) >= entry.blob.header.code.parity_shards
    is_unreceipted = tables.get(_build_unreceipted_key(claim), int) == entry.generations[index]
    return None if is_blockable or is_unreceipted else owner


def apply_shard_loss(transition: Transition, record: ShardLossRecord) -> None:
    claim, entry, state = record.claim, record.claim.entry, transition.state
    key = build_key(Table.BLOB, entry.blob.header.round_id, entry.blob.header.member)
    transition.claim_unique(0, f"shard_loss/{compute_digest(Tag.SHARD_LOSS, claim).hex()}")
    if claim.epoch != state.epoch or (
        transition.has_history and transition.tables.get(key, BlobEntry) != entry
    ):
        raise RefusedError(f"the votes against shard {claim.shard_index} are outdated", "replay")
    check_vote_period(transition, record.period)
    node_id = select_substitute(transition.genesis.consortium_id, transition.config, claim, state.period)
    values: list[object] = [((claim, record.period), time_ms) for time_ms in record.times_ms]
    check_votes(transition, Tag.SHARD_LOSS, values, record.votes)
    if transition.has_history and (member := find_liable_member(transition.tables, transition.config, claim)):
        SHARD_LOSSES.charge(transition, member)
    moved = apply_moves(transition.config, entry, [Move(claim.shard_index, Receipt(node_id, b""))])
    transition.tables.put(key, moved)
    transition.tables.put(_build_unreceipted_key(claim), moved.generations[claim.shard_index])
