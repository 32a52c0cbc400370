"""Offline verification of any export. It needs the genesis file, and no network, home or key."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path

from fedvault.audit import bundle
from fedvault.audit.chain import EndedRound, verify_chain
from fedvault.audit.checks import Check, CheckError
from fedvault.audit.payloads import Workers, compute_round_bytes
from fedvault.audit.records import verify_record_file
from fedvault.audit.reports import EventReport, LedgerReport, Report, RoundsReport, describe_anchor
from fedvault.audit.retractions import create_rounds_report
from fedvault.audit.rounds import BundleMeasurer, list_payloads, verify_round
from fedvault.errors import InvalidInputError
from fedvault.formats.blocks import Block
from fedvault.formats.genesis import Genesis
from fedvault.formats.records import get_record_kind
from fedvault.ledger.retractions import find_erasures


def verify_parents(rounds: Sequence[EndedRound]) -> None:
    """Check that each parent from within `rounds` is the model that its round certified."""
    models = {
        ended.state.number: ended.manifest.model.fingerprint
        for ended in rounds
        if ended.manifest and ended.manifest.model
    }
    for ended in rounds:
        number, parent = ended.state.number, ended.state.parent
        if parent is None or parent.round_number < rounds[0].state.number:
            continue
        if parent.round_number >= number or models.get(parent.round_number) != parent.fingerprint:
            raise CheckError(
                Check.PARENTS, f"the parent of round {number} is not the model of round {parent.round_number}"
            )


def derive_rounds(directory: Path, genesis: Genesis, proof: bundle.BundleProof) -> list[EndedRound]:
    """Run the checks that need no payload on a bundle of rounds, and return those rounds."""
    rounds: list[EndedRound] = []
    events: list[EventReport] = []
    # The retractions check verifies these entries before any report exists.
    entries_by_round = defaultdict(list)
    for entry in proof.retractions.revocations if proof.retractions else ():
        entries_by_round[entry.round_id].append(entry)

    def add_round(ended: EndedRound) -> None:
        erasures = find_erasures(entries_by_round[ended.state.round_id], ended.state.round_id)
        rounds.append(replace(ended, erasures=erasures, events=list(events)))
        events.clear()

    verify_chain(genesis, proof, partial(bundle.read_blocks, directory), add_round, events.extend)
    verify_parents(rounds)
    return rounds


def _verify_rounds(
    directory: Path, genesis: Genesis, proof: bundle.BundleProof, worker_count: int | None
) -> RoundsReport:
    rounds = derive_rounds(directory, genesis, proof)
    fingerprints = {fingerprint for ended in rounds for fingerprint in list_payloads(ended).values()}
    bundle.verify_file_list(directory, fingerprints)
    with Workers(compute_round_bytes(genesis, rounds[0].config), worker_count) as workers:
        measurer = BundleMeasurer(genesis.get_definition(rounds[0].config), directory, workers)
        reports = [verify_round(genesis, ended, measurer.measure_updates) for ended in rounds]
    return create_rounds_report(genesis, proof, rounds, reports)


def _verify_ledger(directory: Path, genesis: Genesis, proof: bundle.BundleProof) -> LedgerReport:
    record_counts: Counter[str] = Counter()

    def read_blocks() -> Iterator[Block]:
        record_counts.clear()
        for block in bundle.read_blocks(directory):
            record_counts.update(map(get_record_kind, block.records))
            yield block

    events: list[EventReport] = []
    head = verify_chain(genesis, proof, read_blocks, lambda _: None, events.extend)
    bundle.verify_file_list(directory, ())
    return LedgerReport(
        block_count=head.header.height,
        record_counts=dict(sorted(record_counts.items())),
        ended_round_count=head.state.round.number,
        epoch_count=head.state.epoch + 1,
        events=events,
        anchor=describe_anchor(genesis, proof.anchor),
    )


def verify_export(path: Path, genesis: Genesis, worker_count: int | None = None) -> Report:
    """Verify a bundle directory or a record file. Raise CheckError, which names the check that failed."""
    if not path.exists():
        raise InvalidInputError(f"{path} does not exist")
    if not path.is_dir():
        return verify_record_file(path, genesis)
    proof = bundle.read_versioned_file(path / bundle.PROOF_FILE_NAME, bundle.BUNDLE_MAGIC, bundle.BundleProof)
    if proof.kind == "ledger":
        return _verify_ledger(path, genesis, proof)
    return _verify_rounds(path, genesis, proof, worker_count)
