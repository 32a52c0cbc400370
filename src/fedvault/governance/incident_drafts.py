"""The changes that follow an incident: erasures, annulments, investigations and dismissals of disputes."""

from collections import defaultdict
from collections.abc import Sequence

from fedvault.client.queries.ledger_reads import get_round_state
from fedvault.errors import RefusedError
from fedvault.formats import governance as formats
from fedvault.formats.requests import BlobQuery, FingerprintQuery
from fedvault.formats.round_ids import describe_task
from fedvault.formats.round_records import UpdateRecord
from fedvault.formats.state import BlobEntry, FingerprintEntry, State
from fedvault.ledger.config_rules import check_name
from fedvault.ledger.training.audits import list_open_disputes
from fedvault.remote.blob_lookup import check_stored, locate_blob
from fedvault.remote.ledger_client import LedgerClient


async def _fetch_adapter_fingerprint(ledger: LedgerClient, entry: BlobEntry) -> bytes:
    record = (await ledger.get_record(entry.ledger_index)).record
    return (
        record.signed.statement.adapter_fingerprint if isinstance(record, UpdateRecord) else entry.fingerprint
    )


async def _draft_blob_erasures(
    ledger: LedgerClient, round_number: int, member: str
) -> list[formats.EraseUpdate]:
    """Return a change for each blob of the update, which any round on the same parent may certify again.

    Under other masks, a copy has another fingerprint. The ledger takes the changes of those latest first.
    """
    check_name(member, "the member of an erased update")
    head, named = await locate_blob(ledger, round_number, member)
    adapter_fingerprint = await _fetch_adapter_fingerprint(ledger, named)
    query = FingerprintQuery(member, adapter_fingerprint)
    latest: FingerprintEntry = await ledger.run_query(query, FingerprintEntry, head)
    head, changes = await ledger.read_barrier(), []
    parent = (await get_round_state(ledger, head, round_number)).parent
    for number in range(parent.round_number + 1 if parent else 0, latest.round_number + 1):
        entry = await ledger.run_query(BlobQuery(ledger.get_round_id(number), member), BlobEntry | None, head)
        if (
            entry
            and not entry.is_erased
            and await _fetch_adapter_fingerprint(ledger, entry) == adapter_fingerprint
        ):
            changes.append(formats.EraseUpdate(entry.blob, entry.fingerprint))
    return changes[::-1] if len({item.fingerprint for item in changes}) > 1 else changes


async def draft_erasures(
    ledger: LedgerClient, updates: Sequence[tuple[int, str]]
) -> list[formats.EraseUpdate]:
    """Erase `updates`, as (round, member), and the further inputs that must hide them in a model."""
    changes = dict.fromkeys(
        [item for update in updates for item in await _draft_blob_erasures(ledger, *update)]
    )
    members_by_round = defaultdict(list)
    for change in changes:
        members_by_round[change.blob.header.round_number].append(change.blob.header.member)
    # An update that version 2 erased alone has no change of its own.
    for number in sorted({*members_by_round, *dict(updates)}):
        query = formats.ErasureQuery(ledger.get_round_id(number), tuple(members_by_round[number]))
        for member in await ledger.run_query(query, list[str], ledger.head):
            changes |= dict.fromkeys(await _draft_blob_erasures(ledger, number, member))
    if updates and not changes:
        check_stored((await locate_blob(ledger, *updates[0]))[1])
    return list(changes)


async def draft_annulment(ledger: LedgerClient, round_number: int, member: str) -> formats.AnnulRevocation:
    check_name(member, "the member of a revoked update")
    _, entry = await locate_blob(ledger, round_number, member)
    return formats.AnnulRevocation(round_number, member, entry.fingerprint, ledger.task)


async def draft_investigation(
    ledger: LedgerClient, round_number: int, member: str, auditor: str
) -> formats.Investigate:
    check_name(member, "the member of an investigated update")
    head, _ = await locate_blob(ledger, round_number, member)
    round_state = await get_round_state(ledger, head, round_number)
    trainers = (await ledger.get_config(round_state.config_digest)).for_task(ledger.task).trainers
    return formats.Investigate(ledger.task, round_number, member, auditor, tuple(sorted(trainers)))


def draft_dismissals(state: State, auditor: str) -> list[formats.DismissDispute]:
    """Dismiss the auditor's open disputes in the task or, if it has none, those about abandoned models."""
    for disputes in (list_open_disputes(state), state.disputes):
        if named := [item for item in disputes if (item.task, item.auditor) == (state.task, auditor)]:
            return list(map(formats.DismissDispute, named))
    raise RefusedError(
        f"{auditor!r} has no open dispute{describe_task(state.task)}; see `fedvault audit disputes`",
        "not_found",
    )
