"""Offline verification of any export. It needs the genesis file, and no network, home or key."""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path

from fedvault.adapters.payload import PayloadFile
from fedvault.adapters.writer import check_saved_model
from fedvault.audit import bundle
from fedvault.audit.anchors import compute_anchor_version, verify_trust_root
from fedvault.audit.audit_proofs import add_audits
from fedvault.audit.bundle_measurer import BundleMeasurer
from fedvault.audit.chain import EndedRound, verify_chain
from fedvault.audit.checks import Check, CheckError
from fedvault.audit.payloads import Workers, compute_round_bytes
from fedvault.audit.records import verify_record_file
from fedvault.audit.reports import EventReport, LedgerReport, Report, RoundsReport, describe_anchor
from fedvault.audit.retractions import create_rounds_report
from fedvault.audit.rounds import describe_round, list_payloads, verify_round
from fedvault.errors import InvalidInputError
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.blocks import Block, EpochProof
from fedvault.formats.genesis import Genesis
from fedvault.formats.records import get_record_kind
from fedvault.formats.state import RevocationEntry
from fedvault.ledger.training.retractions import find_erasures
from fedvault.runtime.blas import limit_blas_threads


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


def _add_erasures(ended: EndedRound, erasures: Mapping[tuple[str, bytes], RevocationEntry]) -> EndedRound:
    """`erasures` is by member and fingerprint, because two rounds can certify the same update."""
    updates = ((entry.member, entry.fingerprint) for entry in ended.state.updates)
    ended = replace(ended, erasures={key[0]: erasures[key] for key in updates if key in erasures})
    withheld_members = set(ended.erasures)
    if ended.manifest and ended.manifest.model and ended.has_erased_input:
        # A mean and all its other inputs determine the erased one.
        withheld_members.update(item.member for item in ended.manifest.inputs)
    return replace(ended, withheld_members=frozenset(withheld_members))


def _include_exported_updates(directory: Path, ended: EndedRound) -> EndedRound:
    """Release 0.2 withheld only the update that an erasure names, and every file of a bundle is checked."""
    named_members = find_erasures(ended.erasures.values(), ended.state.round_id)
    exported_members = {
        entry.member
        for entry in ended.state.updates
        if entry.member not in named_members
        and (directory / bundle.get_payload_name(entry.fingerprint)).exists()
    }
    return replace(ended, withheld_members=ended.withheld_members - exported_members)


def derive_rounds(directory: Path, genesis: Genesis, proof: bundle.BundleProof) -> list[EndedRound]:
    """Run the checks that need no payload on a bundle of rounds, and return those rounds."""
    rounds: list[EndedRound] = []
    events: list[EventReport] = []
    # The retractions check verifies these entries before any report exists.
    entries = proof.retractions.revocations if proof.retractions else ()
    erasures = {(entry.member, entry.fingerprint): entry for entry in entries if entry.kind == "erasure"}

    def add_round(ended: EndedRound) -> None:
        rounds.append(replace(_add_erasures(ended, erasures), events=list(events)))
        events.clear()

    verify_chain(genesis, proof, partial(bundle.read_blocks, directory), add_round, events.extend)
    verify_parents(rounds)
    return rounds


def _compare_saved_model(directory: Path, genesis: Genesis, ended: EndedRound, saved_model: Path) -> None:
    if (fingerprint := list_payloads(ended).get((ended.state.number, MODEL_MEMBER))) is None:
        raise InvalidInputError(f"--model: the bundle has no model of its last round, {ended.state.number}")
    payload, spec = (
        PayloadFile(directory / bundle.get_payload_name(fingerprint)),
        genesis.get_definition(ended.config).spec,
    )
    check_saved_model(saved_model, payload, spec, fingerprint.hex(), ended.config.task.name)


def _verify_rounds(
    directory: Path,
    genesis: Genesis,
    proof: bundle.BundleProof,
    worker_count: int | None,
    saved_model: Path | None,
) -> RoundsReport:
    rounds = derive_rounds(directory, genesis, proof)
    if compute_anchor_version(genesis, proof.anchor) == 2:
        rounds = [_include_exported_updates(directory, ended) for ended in rounds]
    fingerprints = {fingerprint for ended in rounds for fingerprint in list_payloads(ended).values()}
    bundle.verify_file_list(directory, fingerprints)
    round_bytes = compute_round_bytes(genesis, rounds[-1].config)
    with limit_blas_threads(), Workers(round_bytes, worker_count) as workers:
        measurer = BundleMeasurer(genesis.get_definition(rounds[0].config), directory, workers)
        reports = [verify_round(genesis, ended, measurer.measure_updates) for ended in rounds]
    if saved_model:
        _compare_saved_model(directory, genesis, rounds[-1], saved_model)
    return create_rounds_report(genesis, proof, rounds, reports)


def _verify_proof(directory: Path, genesis: Genesis, proof: bundle.BundleProof) -> RoundsReport:
    rounds = derive_rounds(directory, genesis, proof)
    bundle.verify_file_list(directory, ())
    reports = add_audits(genesis, proof, [describe_round(ended, None) for ended in rounds])
    return create_rounds_report(genesis, proof, rounds, reports)


def _verify_ledger(directory: Path, genesis: Genesis, proof: bundle.BundleProof) -> LedgerReport:
    if proof.retractions is not None:
        raise CheckError(Check.FORMAT, "a ledger export has the field `retractions`, expected none")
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


def verify_export(
    path: Path,
    genesis: Genesis,
    worker_count: int | None = None,
    trusted_epochs: Sequence[EpochProof] = (),
    saved_model: Path | None = None,
) -> Report:
    """Verify a bundle directory or a record file. Raise CheckError, which names the check that failed.

    Raise IntegrityError unless `saved_model` is the model of the bundle's last round.
    """
    if not path.exists():
        raise InvalidInputError(f"{path} does not exist")
    if saved_model and not any(path.glob(f"{bundle.PAYLOAD_DIRECTORY_NAME}/*")):
        raise InvalidInputError(f"--model: {path} has no payloads, expected a whole bundle of rounds")
    if not path.is_dir():
        return verify_record_file(path, genesis, trusted_epochs)
    proof = bundle.read_versioned_file(path / bundle.PROOF_FILE_NAME, bundle.BUNDLE_MAGIC, bundle.BundleProof)
    verify_trust_root(genesis, proof.consortium_id, proof.anchor, trusted_epochs)
    if proof.kind == "proof":
        return _verify_proof(path, genesis, proof)
    if proof.audit_proofs:
        raise CheckError(Check.FORMAT, f"an export of kind {proof.kind!r} has `audit_proofs`, expected none")
    if proof.kind == "ledger":
        return _verify_ledger(path, genesis, proof)
    return _verify_rounds(path, genesis, proof, worker_count, saved_model)
