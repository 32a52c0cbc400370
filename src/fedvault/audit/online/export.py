"""Exports from a running cluster.

An export recomputes only a model that it cannot read: the bundle of a wrong model proves that it is wrong.
"""

from collections.abc import Mapping
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from fedvault.audit import bundle, writer
from fedvault.audit.anchors import create_canonical_anchor
from fedvault.audit.chain import create_genesis_opening
from fedvault.audit.online.ledger_files import fetch_anchor, write_blocks, write_round_ledger
from fedvault.audit.online.live import LiveCluster
from fedvault.audit.online.measurer import LiveMeasurer
from fedvault.audit.online.readers import Readers
from fedvault.audit.rounds import PayloadKey, list_payloads
from fedvault.client.queries import ledger_reads
from fedvault.errors import RefusedError
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.blocks import CommitProof, RecordProof
from fedvault.formats.round_records import ModelRecord
from fedvault.formats.state import RevocationEntry
from fedvault.home.trusted_epochs import encode_trusted_epoch
from fedvault.remote import blob_lookup


def _write_payload(
    directory: Path, fingerprints: Mapping[PayloadKey, bytes], key: PayloadKey, payload: memoryview
) -> None:
    writer.write_payload(directory, fingerprints[key], payload)


def export_rounds(
    cluster: LiveCluster, readers: Readers, first_round: int, last_round: int, output_directory: Path
) -> list[RevocationEntry]:
    """Write the bundle of a range of ended rounds, whose updates the home may read. Return their erasures."""
    payloads: dict[PayloadKey, bytes] = {}
    erased: list[RevocationEntry] = []
    written: set[bytes] = set()
    measurer = LiveMeasurer(cluster, readers)
    with writer.stage_bundle(output_directory) as directory:
        rounds = write_round_ledger(cluster, directory, first_round, last_round)[1]
        for ended in rounds:
            fingerprints = list_payloads(ended)
            keys = {value: key for key, value in fingerprints.items() if value not in written}
            write_payload = partial(_write_payload, directory, fingerprints)
            model_keys = [key for key in keys.values() if key[1] == MODEL_MEMBER]
            readers.read_payloads(
                cluster, [key for key in keys.values() if key not in model_keys], write_payload
            )
            for key in model_keys:
                write_payload(key, measurer.read_model(key[0]))
            payloads |= fingerprints
            written.update(keys)
            erased += ended.erasures.values()
        writer.write_readme(directory, payloads, {item.state.number for item in rounds if item.masked})
    return erased


def export_proof(cluster: LiveCluster, first_round: int, last_round: int, output_directory: Path) -> None:
    """Write the blocks of a range of ended rounds and the auditors' results, without any tensor."""
    with writer.stage_bundle(output_directory) as directory:
        write_round_ledger(cluster, directory, first_round, last_round, is_proof_only=True)
        writer.write_readme(directory, {})


def export_ledger(cluster: LiveCluster, output_directory: Path) -> int:
    """Write every block that committed before the call, and return the last one's height."""
    genesis, ledger = cluster.genesis, cluster.ledger
    opening = create_genesis_opening(genesis)
    with writer.stage_bundle(output_directory) as directory:
        height, commit = cluster.run(ledger.read_barrier()).header.height, CommitProof(opening.header, None)
        if height:
            commit = cluster.run(ledger.fetch_batch(height, height)).anchor.commit
        write_blocks(cluster, directory, 1, commit.header.height)
        anchor = create_canonical_anchor(genesis, ledger.verifier.epoch_proofs, commit)
        writer.write_proof(
            directory, bundle.BundleProof(genesis.consortium_id, "ledger", opening, (), anchor)
        )
        writer.write_readme(directory, {})
    return commit.header.height


def export_epoch(cluster: LiveCluster, output_file: Path) -> int:
    """Write the epoch that a quorum confirms as a trusted epoch, and return its number."""
    cluster.run(cluster.ledger.read_barrier())
    writer.write_new_file(output_file, encode_trusted_epoch(cluster.ledger.verifier), 0o666)
    return cluster.ledger.verifier.epoch


def _write_record(cluster: LiveCluster, proof: RecordProof, output_file: Path) -> int:
    """Return the record's ledger index."""
    round_id = proof.record.attested.manifest.round_id if isinstance(proof.record, ModelRecord) else None
    first_index = proof.ledger_index + 1 if round_id is None else 0
    history_path, anchor, retractions = fetch_anchor(cluster, proof.header, round_id, first_index)
    proof = replace(proof, history_path=history_path, anchor=anchor)
    writer.write_record_file(output_file, cluster.genesis, anchor.epochs, proof, retractions)
    return proof.ledger_index


def export_certificate(cluster: LiveCluster, round_number: int, member: str | None, output_file: Path) -> int:
    """Write the certificate of a member's update or, without `member`, of the round's model."""
    subject = MODEL_MEMBER if member is None else member
    located = cluster.run(blob_lookup.find_certified(cluster.ledger, round_number, subject))
    return _write_record(cluster, located.proof, output_file)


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
        if (entry.task, entry.round_number, entry.member) == (cluster.ledger.task, round_number, member):
            return export_record(cluster, entry.ledger_index, output_file)
    raise RefusedError(f"the ledger has no evidence against {member!r} in round {round_number}", "not_found")
