"""Checks of the committed records against the limits of docs/limits.md, with their own accounting."""

from collections import Counter

from fedvault.formats.repair import EmptyStartRecord, RelocationRecord
from fedvault.ledger.budgets import Budget

# The keys in `Scenario.limits` that replace these limits, both in the ledger and here.
SHARED_STARTS = "fedvault.ledger.storage.node_states.SHARED_STARTS"
RESERVED_STARTS = "fedvault.ledger.storage.node_states.EMPTY_STARTS"
MOVE_LIMIT = "fedvault.ledger.storage.repair.MAX_FORCED_DEPARTURES_PER_SLOT"
PERIODS_PER_MOVE = "fedvault.ledger.storage.repair.PERIODS_PER_FORCED_DEPARTURE"
DEFAULT_LIMITS = {
    SHARED_STARTS: Budget("shared", capacity=128, refill=4),
    RESERVED_STARTS: Budget("reserved", capacity=16, refill=1, refill_periods=72),
    MOVE_LIMIT: 32,
    PERIODS_PER_MOVE: 1008,
}


def _compute_total(budget, period):
    return budget.capacity + period // budget.refill_periods * budget.refill


class LimitChecker:
    def __init__(self, limits):
        self._limits = DEFAULT_LIMITS | limits
        self._start_counts, self._departure_counts = Counter(), Counter()

    def check_record(self, record, snapshot):
        """`snapshot` is the state after the record's block."""
        config, period = snapshot.config, snapshot.state.period
        match record:
            case EmptyStartRecord(node_id=node_id):
                self._check_start(config.node_owners[node_id], node_id, period)
            case RelocationRecord(relocations=relocations):
                for relocation in relocations:
                    self._check_moves(config, relocation, period)

    def _check_start(self, owner, node_id, period):
        self._start_counts[node_id] += 1
        reserved_count = _compute_total(self._limits[RESERVED_STARTS], period)
        shared_count = sum(
            max(self._start_counts[node.node_id] - reserved_count, 0) for node in owner.storage_nodes
        )
        assert shared_count <= _compute_total(self._limits[SHARED_STARTS], period), (
            f"too many starts: {shared_count} shared ones of {owner.name} in period {period}"
        )

    def _check_moves(self, config, relocation, period):
        entry, limit = relocation.entry, self._limits[MOVE_LIMIT] + period // self._limits[PERIODS_PER_MOVE]
        for move in relocation.moves:
            recipient = config.node_owners[move.receipt.node_id].name
            assert self._departure_counts[entry.blob, recipient] < limit * config.storage.member_cap, (
                f"too many moves: {recipient} takes a shard of {entry.blob.header} in period {period}"
            )
        for move in relocation.moves:
            self._departure_counts[entry.blob, config.node_owners[entry.holders[move.shard_index]].name] += 1
