"""Exports from a running cluster.

An export does not recompute the model: the bundle of a wrong model is the proof that it is wrong.
"""

from collections.abc import Mapping
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from fedvault.audit import bundle, writer
from fedvault.audit.anchors import create_canonical_anchor
from fedvault.audit.chain import EndedRound, create_genesis_opening
from fedvault.audit.online.live import LiveCluster
from fedvault.audit.online.readers import Readers
from fedvault.audit.rounds import PayloadKey, list_payloads
from fedvault.audit.verify import derive_rounds
from fedvault.client import ledger_reads
from fedvault.errors import IntegrityError, InvalidInputError, RefusedError
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.blocks import CommitProof, Header, RecordProof
from fedvault.formats.state import RevocationEntry
from fedvault.remote import blob_lookup


def _write_blocks(
    cluster: LiveCluster, directory: Path, first_height: int, last_height: int
) -> Header | None:
    """Return the last block's header."""
    header = None
    with writer.open_blocks_file(directory) as file:
        for batch in cluster.iterate_batches(first_height, last_height):
            file.writelines(map(bundle.encode_frame, batch.blocks))
            header = batch.blocks[-1].header
    return header


def write_round_ledger(
    cluster: LiveCluster, directory: Path, first_round: int, last_round: int
) -> tuple[bundle.BundleProof, list[EndedRound]]:
    if last_round < first_round:
        raise InvalidInputError(f"last_round={last_round} is before first_round={first_round}")
    genesis, head = cluster.genesis, cluster.get_head_after(last_round)
    opening = cluster.fetch_opening(head, first_round)
    last_height = cluster.get_round_state(head, last_round + 1).open_height
    last = _write_blocks(cluster, directory, opening.header.height + 1, last_height)
    if last is None:
        raise IntegrityError(f"the validators name no block for round {first_round}")
    recent, retractions = cluster.fetch_retractions(last, opening.state.record_count)
    anchor = create_canonical_anchor(genesis, cluster.ledger.verifier.epoch_proofs, recent.head.anchor.commit)
    proof = bundle.BundleProof(
        genesis.consortium_id, "rounds", opening, recent.history_path, anchor, retractions, head.state.task
    )
    writer.write_proof(directory, proof)
    rounds = derive_rounds(directory, genesis, proof)
    if (rounds[0].state.number, rounds[-1].state.number) != (first_round, last_round):
        raise IntegrityError(
            f"the validators named the wrong blocks for rounds {first_round} to {last_round}"
        )
    return proof, rounds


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
    with writer.stage_bundle(output_directory) as directory:
        for ended in write_round_ledger(cluster, directory, first_round, last_round)[1]:
            fingerprints = list_payloads(ended)
            keys = {value: key for key, value in fingerprints.items() if value not in written}
            readers.read_payloads(cluster, keys.values(), partial(_write_payload, directory, fingerprints))
            payloads |= fingerprints
            written.update(keys)
            erased += ended.erasures.values()
        writer.write_readme(directory, payloads)
    return erased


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
    recent, retractions = cluster.fetch_retractions(proof.header, proof.ledger_index + 1)
    proof = replace(proof, history_path=recent.history_path, anchor=recent.head.anchor)
    writer.write_record_file(
        output_file, cluster.genesis, cluster.ledger.verifier.epoch_proofs, proof, retractions
    )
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
