"""The changes that follow an incident: erasures, annulments and dismissals of disputes."""

from fedvault.client.ledger_reads import get_round_state
from fedvault.errors import RefusedError
from fedvault.formats import governance as formats
from fedvault.formats.requests import BlobQuery, FingerprintQuery
from fedvault.formats.round_ids import describe_task
from fedvault.formats.state import BlobEntry, FingerprintEntry, State
from fedvault.ledger.config_rules import check_name
from fedvault.remote.blob_lookup import check_stored, locate_blob
from fedvault.remote.ledger_client import LedgerClient


async def draft_erasures(ledger: LedgerClient, round_number: int, member: str) -> list[formats.EraseUpdate]:
    """Return a change for each blob of the update, which any round on the same parent may certify again."""
    check_name(member, "the member of an erased update")
    head, named = await locate_blob(ledger, round_number, member)
    check_stored(named)
    query = FingerprintQuery(member, named.fingerprint)
    latest: FingerprintEntry = await ledger.run_query(query, FingerprintEntry, head)
    head, changes = await ledger.read_barrier(), []
    parent = (await get_round_state(ledger, head, round_number)).parent
    for number in range(parent.round_number + 1 if parent else 0, latest.round_number + 1):
        entry = await ledger.run_query(BlobQuery(ledger.get_round_id(number), member), BlobEntry | None, head)
        if entry and entry.fingerprint == named.fingerprint and not entry.is_erased:
            changes.append(formats.EraseUpdate(entry.blob, entry.fingerprint))
    return changes


async def draft_annulment(ledger: LedgerClient, round_number: int, member: str) -> formats.AnnulRevocation:
    check_name(member, "the member of a revoked update")
    _, entry = await locate_blob(ledger, round_number, member)
    return formats.AnnulRevocation(round_number, member, entry.fingerprint, ledger.task)


def draft_dismissal(state: State, auditor: str) -> formats.DismissDispute:
    for dispute in state.disputes:
        if (dispute.task, dispute.auditor) == (state.task, auditor):
            return formats.DismissDispute(dispute)
    raise RefusedError(
        f"{auditor!r} has no open dispute{describe_task(state.task)}; see `fedvault audit disputes`",
        "not_found",
    )
