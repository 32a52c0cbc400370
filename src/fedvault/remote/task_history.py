"""What the ledger's state no longer has: finished tasks, and a task's proposal and first masked round."""

from fedvault.errors import RefusedError
from fedvault.formats.governance import ApprovalRecord, ProposalRecord
from fedvault.formats.masking import MaskedRound
from fedvault.formats.requests import FinishedTasksQuery, MaskedRoundQuery
from fedvault.formats.round_ids import DEFAULT_TASK, build_round_id
from fedvault.formats.state import FinishedTask, RoundState
from fedvault.remote.ledger_client import Head, LedgerClient


async def fetch_finished_tasks(ledger: LedgerClient, head: Head) -> list[FinishedTask]:
    """Return the finished tasks at `head`, except `default`, which never leaves the state."""
    tasks, first_name = list[FinishedTask](), ""
    while page := await ledger.run_query(FinishedTasksQuery(first_name), list[FinishedTask], head):
        tasks += page
        first_name = page[-1].config.task.name + "\0"
    return tasks


async def fetch_creation_digest(ledger: LedgerClient, first_round: RoundState) -> bytes:
    """Return the digest of the proposal that created the task; raise RefusedError after round 0."""
    if first_round.number > 0 or first_round.task == DEFAULT_TASK:
        raise RefusedError(
            f"the task {first_round.task!r} does not wait for an upload of model 0", "round_closed"
        )
    (block,) = (await ledger.fetch_batch(first_round.open_height, first_round.open_height)).blocks
    # In a block, no governance record follows the one that opens a round.
    records = [record for record in block.records if isinstance(record, ProposalRecord | ApprovalRecord)]
    return records[-1].proposal.compute_digest()


async def find_first_masked_round(ledger: LedgerClient, head: Head, first_round: int) -> int:
    """Return that number from `first_round` on, or the current round's. No plaintext round follows it."""
    low, high = first_round, head.state.round.number
    while low < high:
        middle = (low + high) // 2
        query = MaskedRoundQuery(build_round_id(head.state.task, middle))
        if await ledger.run_query(query, MaskedRound | None, head):
            high = middle
        else:
            low = middle + 1
    return low
