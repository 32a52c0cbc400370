"""Reads of the auditors' results and disputes."""

from fedvault.client import results
from fedvault.formats.audits import MAX_QUERIED_ROUNDS, AuditEntry, AuditsQuery
from fedvault.formats.round_ids import build_round_id
from fedvault.ledger.training.audits import list_open_disputes
from fedvault.remote.ledger_client import Head, LedgerClient


async def list_audits(ledger: LedgerClient, head: Head, task: str, rounds: range) -> list[results.Audit]:
    """Return each auditor's latest result for each of `rounds`, by round."""
    latest = {}
    for number in rounds[::MAX_QUERIED_ROUNDS]:
        query = AuditsQuery(build_round_id(task, number), min(rounds.stop - number, MAX_QUERIED_ROUNDS))
        for entry in await ledger.run_query(query, list[AuditEntry], head):
            latest[entry.audit.round_number, entry.audit.member] = results.Audit.from_entry(entry)
    return list(latest.values())


async def list_disputes(ledger: LedgerClient) -> list[results.Dispute]:
    """Return the open disputes of every task."""
    head, disputes = await ledger.read_barrier(), []
    for item in list_open_disputes(head.state):
        audits = await list_audits(ledger, head, item.task, range(item.first_round, item.first_round + 1))
        detail = next(audit.detail for audit in audits if audit.auditor == item.auditor)
        disputes.append(results.Dispute(item.task, item.auditor, item.first_round, item.last_round, detail))
    return disputes
