"""Bounds on what one key can add to the ledger through governance records."""

from fedvault.errors import UnavailableError
from fedvault.ledger.tables import Table, build_key
from fedvault.ledger.transition import Transition

MAX_OPEN_PROPOSALS_PER_MEMBER = 4
MAX_PROPOSAL_ROUNDS = 10_000
MAX_RECORDS_PER_ROUND = 32


def count_signed_record(transition: Transition, signer: str) -> None:
    """Raise UnavailableError if `signer` has MAX_RECORDS_PER_ROUND counted records in this round."""
    key = build_key(Table.RECORD_COUNT, transition.state.round.number, signer)
    record_count = transition.tables.get(key, int) or 0
    if record_count >= MAX_RECORDS_PER_ROUND:
        raise UnavailableError(
            f"one key may sign {MAX_RECORDS_PER_ROUND} governance changes in a round; retry in the next round"
        )
    transition.tables.put(key, record_count + 1)
