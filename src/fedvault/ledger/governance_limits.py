"""Bounds on what one key can add to the ledger through governance records."""

from fedvault.errors import UnavailableError
from fedvault.ledger.tables import Table, build_key
from fedvault.ledger.transition import Transition

MAX_OPEN_PROPOSALS_PER_MEMBER = 4
MAX_PROPOSAL_ROUNDS = 10_000
MAX_RECORDS_PER_ROUND = 32
# Each stores a whole config. The largest member can still declare every node lost and reinstate it.
MAX_NODE_STATE_RECORDS_PER_ROUND = 128


def count_signed_record(transition: Transition, signer: str, max_count: int = MAX_RECORDS_PER_ROUND) -> None:
    """Raise UnavailableError if `signer` has `max_count` counted records in this round."""
    key = build_key(Table.RECORD_COUNT, transition.state.round.number, signer)
    record_count = transition.tables.get(key, int) or 0
    if record_count >= max_count:
        raise UnavailableError(
            f"one key may sign {max_count} such changes in a round; retry in the next round"
        )
    transition.tables.put(key, record_count + 1)
