"""Exports from a running cluster, and the replay of its rounds.

An export does not recompute the model: the bundle of a wrong model is the proof that it is wrong.
"""

import shutil
import tempfile
from collections.abc import Generator, Mapping
from contextlib import closing
from functools import partial
from pathlib import Path

from fedvault.audit import bundle, writer
from fedvault.audit.anchors import create_canonical_anchor
from fedvault.audit.chain import EndedRound, create_genesis_opening
from fedvault.audit.live import LiveCluster
from fedvault.audit.payloads import Workers
from fedvault.audit.reports import RoundsReport, create_rounds_report
from fedvault.audit.rounds import RoundVerifier, list_payloads
from fedvault.audit.verify import derive_rounds
from fedvault.client import blob_reads, ledger_reads
from fedvault.client.session import Session
from fedvault.errors import IntegrityError, InvalidInputError, RefusedError
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.blocks import CommitProof, RecordProof
from fedvault.formats.round_records import ModelRecord

MAX_CONCURRENT_READS = 6
MAX_CONCURRENT_READ_BYTES = 2**28


def _write_blocks(
    cluster: LiveCluster, directory: Path, first_height: int, last_height: int
) -> tuple[tuple[bytes, ...], CommitProof | None]:
    """Return the path from the last block to a committed header, and that header's proof."""
    history_path: tuple[bytes, ...] = ()
    commit = None
    with writer.open_blocks_file(directory) as file:
        for batch in cluster.iterate_batches(first_height, last_height):
            file.writelines(map(bundle.encode_frame, batch.blocks))
            history_path, commit = batch.history_path, batch.anchor.commit
    return history_path, commit


def _write_round_ledger(
    cluster: LiveCluster, directory: Path, first_round: int, last_round: int
) -> tuple[bundle.BundleProof, list[EndedRound]]:
    if last_round < first_round:
        raise InvalidInputError(f"last_round={last_round} is before first_round={first_round}")
    genesis, head = cluster.genesis, cluster.get_head_after(last_round)
    opening = cluster.fetch_opening(head, first_round)
    last_height = cluster.get_round_state(head, last_round + 1).open_height
    history_path, commit = _write_blocks(cluster, directory, opening.header.height + 1, last_height)
    if commit is None:
        raise IntegrityError(f"the validators name no block for round {first_round}")
    anchor = create_canonical_anchor(genesis, cluster.ledger.verifier.epoch_proofs, commit)
    proof = bundle.BundleProof(genesis.consortium_id, "rounds", opening, history_path, anchor)
    writer.write_proof(directory, proof)
    rounds = derive_rounds(directory, genesis, proof)
    if (rounds[0].state.number, rounds[-1].state.number) != (first_round, last_round):
        raise IntegrityError(
            f"the validators named the wrong blocks for rounds {first_round} to {last_round}"
        )
    return proof, rounds


async def _read_model(session: Session, round_number: int) -> memoryview:
    """Return the certified bytes without parsing them, as a wrong model need not match the spec."""
    found = await blob_reads.find_certified(session.ledger, round_number, MODEL_MEMBER)
    record = found.proof.record
    if not isinstance(record, ModelRecord) or (model := record.attested.manifest.model) is None:
        raise IntegrityError(f"round {round_number} is named as a parent, but has no model")
    config = await session.wait_for_group_key("models", model.key_generation, round_number)
    content_key = session.keyring.get_model_key(config, model)
    return await blob_reads.read_payload(session, model.blob, found.holders, content_key, model.fingerprint)


def _read_payloads(
    cluster: LiveCluster, payloads: Mapping[tuple[int, str], bytes]
) -> Generator[tuple[bytes, memoryview], None, None]:
    """Yield each distinct payload with its fingerprint. Close the iterator."""
    keys_by_fingerprint = {fingerprint: key for key, fingerprint in payloads.items()}

    async def read_payload(fingerprint: bytes) -> tuple[bytes, memoryview]:
        round_number, member = keys_by_fingerprint[fingerprint]
        if member == MODEL_MEMBER:
            return fingerprint, await _read_model(cluster.session, round_number)
        return fingerprint, (await blob_reads.get_update(cluster.session, round_number, member)).payload

    window_size = max(
        min(MAX_CONCURRENT_READ_BYTES // cluster.genesis.update_length, MAX_CONCURRENT_READS), 1
    )
    reads = (partial(read_payload, fingerprint) for fingerprint in keys_by_fingerprint)
    with closing(cluster.run_ahead(reads, window_size)) as results:
        for count, result in enumerate(results, 1):
            cluster.report_progress(count, len(keys_by_fingerprint))
            yield result


def export_rounds(cluster: LiveCluster, first_round: int, last_round: int, output_directory: Path) -> None:
    """Write the bundle of a range of ended rounds. The home must be able to read their updates."""
    genesis = cluster.genesis
    with writer.stage_bundle(output_directory) as directory:
        _, rounds = _write_round_ledger(cluster, directory, first_round, last_round)
        payloads = {key: value for ended in rounds for key, value in list_payloads(genesis, ended).items()}
        with closing(_read_payloads(cluster, payloads)) as results:
            for fingerprint, payload in results:
                writer.write_payload(directory, fingerprint, payload)
        writer.write_readme(directory, payloads)


def replay_rounds(
    cluster: LiveCluster, first_round: int, last_round: int, worker_count: int | None = None
) -> RoundsReport:
    """Run every check of a bundle. One round's plaintext at a time is in a private temporary directory."""
    genesis, reports = cluster.genesis, []
    with (
        tempfile.TemporaryDirectory(prefix="fedvault-replay-") as name,
        Workers(genesis, worker_count) as workers,
    ):
        directory = Path(name)
        proof, rounds = _write_round_ledger(cluster, directory, first_round, last_round)
        verifier = RoundVerifier(genesis, directory, workers)
        for ended in rounds:
            (directory / bundle.PAYLOAD_DIRECTORY_NAME).mkdir()
            with closing(_read_payloads(cluster, list_payloads(genesis, ended))) as results:
                for fingerprint, payload in results:
                    (directory / bundle.get_payload_name(fingerprint)).write_bytes(payload)
            reports.append(verifier.verify_round(ended))
            shutil.rmtree(directory / bundle.PAYLOAD_DIRECTORY_NAME)
    return create_rounds_report(genesis, proof.anchor, reports)


def export_ledger(cluster: LiveCluster, output_directory: Path) -> int:
    """Write every block that committed before the call, and return the last one's height."""
    genesis, ledger = cluster.genesis, cluster.ledger
    opening = create_genesis_opening(genesis)
    with writer.stage_bundle(output_directory) as directory:
        height, commit = cluster.run(ledger.read_barrier()).header.height, CommitProof(opening.header, None)
        if height:
            commit = cluster.run(ledger.fetch_batch(height, height)).anchor.commit
        _write_blocks(cluster, directory, 1, commit.header.height)
        anchor = create_canonical_anchor(genesis, ledger.verifier.epoch_proofs, commit)
        writer.write_proof(
            directory, bundle.BundleProof(genesis.consortium_id, "ledger", opening, (), anchor)
        )
        writer.write_readme(directory, {})
    return commit.header.height


def _write_record(cluster: LiveCluster, proof: RecordProof, output_file: Path) -> int:
    """Return the record's ledger index."""
    writer.write_record_file(output_file, cluster.genesis, cluster.ledger.verifier.epoch_proofs, proof)
    return proof.ledger_index


def export_certificate(cluster: LiveCluster, round_number: int, member: str | None, output_file: Path) -> int:
    """Write the certificate of a member's update or, without `member`, of the round's model."""
    subject = MODEL_MEMBER if member is None else member
    found = cluster.run(blob_reads.find_certified(cluster.ledger, round_number, subject))
    return _write_record(cluster, found.proof, output_file)


def export_record(cluster: LiveCluster, ledger_index: int, output_file: Path) -> int:
    """Write any committed record with its proof."""
    if ledger_index >= cluster.run(cluster.ledger.wait_for_head()).state.record_count:
        record_count = cluster.run(cluster.ledger.read_barrier()).state.record_count
        if ledger_index >= record_count:
            raise RefusedError(
                f"no record has index {ledger_index}; the ledger has {record_count}", "not_found"
            )
    proof = cluster.run(cluster.ledger.get_record(ledger_index))
    return _write_record(cluster, proof, output_file)


def export_evidence(cluster: LiveCluster, round_number: int, member: str, output_file: Path) -> int:
    """Write the first piece of evidence against `member` in that round."""
    for entry in cluster.run(ledger_reads.list_evidence(cluster.ledger)):
        if (entry.round_number, entry.member) == (round_number, member):
            return export_record(cluster, entry.ledger_index, output_file)
    raise RefusedError(f"the ledger has no evidence against {member!r} in round {round_number}", "not_found")
