"""The revocations and rollbacks that follow an export's records, up to its anchor."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence

from msgspec.structs import replace

from fedvault.audit.bundle import BundleProof, Retractions
from fedvault.audit.chain import EndedRound
from fedvault.audit.checks import Check, CheckError, run_check
from fedvault.audit.reports import RevocationReport, RoundReport, RoundsReport, describe_anchor
from fedvault.formats.blocks import Anchor
from fedvault.formats.genesis import Genesis
from fedvault.formats.state import RevocationEntry
from fedvault.ledger.proofs import verify_state
from fedvault.ledger.retractions import find_revocation, find_rollback_index, verify_revocations


def verify_retractions(
    genesis: Genesis, anchor: Anchor, retractions: Retractions | None, first_index: int
) -> None:
    """Check `retractions` against the verified `anchor`, with every revocation from `first_index` on."""
    if retractions is None:
        if genesis.version > 1:
            raise CheckError(Check.RETRACTIONS, "the export lacks the state of its anchor")
        return
    with run_check(Check.RETRACTIONS):
        verify_state(anchor.commit.header, retractions.state)
        if not verify_revocations(retractions.state.last_revocation, retractions.revocations, first_index):
            raise CheckError(Check.RETRACTIONS, "the export omits a revocation")


def _list_revocations(
    ended: EndedRound, entries_by_update: Mapping[tuple[str, bytes], list[RevocationEntry]]
) -> list[RevocationReport]:
    revoked, input_members = [], {entry.member for entry in ended.state.get_input_set()}
    for entry in ended.state.updates:
        own = entries_by_update.get((entry.member, entry.fingerprint), [])
        standing = find_revocation(own, entry.member, entry.fingerprint)
        is_left_out = entry.member not in input_members
        # An anchor of version 1 has no entries, and a revocation before the close cannot be annulled.
        if entry.revoked_index is not None and (is_left_out or not own):
            reason = next((item.reason for item in own if item.ledger_index == entry.revoked_index), "")
            revoked.append(RevocationReport(entry.member, entry.revoked_index, is_left_out, reason))
        elif standing:
            revoked.append(RevocationReport(entry.member, standing.ledger_index, False, standing.reason))
    return revoked


def _add_retractions(
    reports: list[RoundReport], rounds: Sequence[EndedRound], retractions: Retractions
) -> Iterator[RoundReport]:
    entries_by_update = defaultdict(list)
    for entry in retractions.revocations:
        entries_by_update[entry.member, entry.fingerprint].append(entry)
    for report, ended in zip(reports, rounds, strict=True):
        rollbacks = retractions.state.list_rollbacks(ended.state.task)
        index = find_rollback_index(rollbacks, report.round) if report.fingerprint else None
        yield replace(report, revoked=_list_revocations(ended, entries_by_update), rolled_back_index=index)


def create_rounds_report(
    genesis: Genesis, proof: BundleProof, rounds: Sequence[EndedRound], reports: list[RoundReport]
) -> RoundsReport:
    """Run the retractions check, and add its result to `reports`, which are those of `rounds`."""
    retractions = proof.retractions
    verify_retractions(genesis, proof.anchor, retractions, proof.opening.state.record_count)
    if retractions:
        reports = list(_add_retractions(reports, rounds, retractions))
    anchor = describe_anchor(genesis, proof.anchor, retractions is not None)
    return RoundsReport(
        task=proof.task,
        round=reports[-1].round,
        fingerprint=reports[-1].fingerprint,
        matches=None if any(item.outcome == "erased_input" for item in reports) else True,
        rounds=reports,
        anchor=anchor,
    )
