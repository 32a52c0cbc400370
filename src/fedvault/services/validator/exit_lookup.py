"""The proposal that has suspended or removed an organization, for the refusal of its keys."""

from fedvault.formats.governance import ApprovalRecord, ProposalRecord
from fedvault.ledger import prover
from fedvault.ledger.access.refusals import describe_exit
from fedvault.ledger.chain import Ledger
from fedvault.ledger.proposals.executions import find_state_change


def read_exit_description(ledger: Ledger, name: str) -> str:
    """Return "" if the exit precedes version 3."""
    if (ledger_index := find_state_change(ledger.tables, name)) is None:
        return ""
    block = prover.read_record_block(ledger, ledger_index)
    record = block.records[ledger_index - block.header.first_index]
    assert isinstance(record, ApprovalRecord | ProposalRecord)
    return describe_exit(ledger_index, record.proposal.compute_digest())
