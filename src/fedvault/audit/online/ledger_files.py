"""The blocks and proofs of an export or a replay, from a running cluster."""

import tempfile
from itertools import chain
from pathlib import Path

from msgspec.structs import replace

from fedvault.audit import bundle, writer
from fedvault.audit.anchors import compute_anchor_version, create_canonical_anchor, trim_later_records
from fedvault.audit.chain import EndedRound
from fedvault.audit.online.live import LiveCluster
from fedvault.audit.verify import derive_rounds
from fedvault.client.queries import ledger_reads
from fedvault.client.queries.audit_results import list_audits
from fedvault.errors import IntegrityError, InvalidInputError, RefusedError
from fedvault.formats import requests
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.blocks import Anchor, Header, MerklePath, RecordProof
from fedvault.formats.config import Endpoint
from fedvault.formats.round_ids import RoundId, split_round_id
from fedvault.formats.round_records import ModelRecord
from fedvault.ledger.training.ancestry import iterate_revoked_inputs
from fedvault.remote.ledger_client import HEDGE_SECONDS, Head, LedgerClient
from fedvault.runtime.tasks import set_stage

# This bounds an export's size. Any further revocation is reported as that of a possible input.
MAX_MODEL_PROOF_COUNT = 256


async def fetch_round_end(ledger: LedgerClient, round_number: int) -> RecordProof:
    """Return the record that ended the round, which must have ended at the client's head."""
    round_id = ledger.get_round_id(round_number)

    async def find_record(endpoint: Endpoint, wait_ms: int) -> requests.LocatedRecord | None:
        request = requests.FindRecord(round_id, MODEL_MEMBER, ledger.verifier.epoch)
        located: requests.LocatedRecord | None = await ledger.validators.call(
            endpoint, request, requests.LocatedRecord | None
        )
        if located:
            ledger.verifier.verify_record(located.proof)
        return located

    set_stage(f"reading the end of round {round_number}")
    proof = (await ledger.validators.ask_any(find_record, HEDGE_SECONDS)).proof
    if isinstance(proof.record, ModelRecord) and proof.record.attested.manifest.round_id == round_id:
        return proof
    # Only a model record names the round that it ends, so one validator's answer is not enough here.
    state = await ledger_reads.get_round_state(ledger, ledger.head, round_number)
    if state.end_index is None:
        raise AssertionError(f"round {round_number} has not ended at height {ledger.head.header.height}")
    return await ledger.get_record(state.end_index)


def _list_proof_rounds(
    cluster: LiveCluster, head: Head, retractions: bundle.Retractions, end_round: int
) -> list[tuple[str, int]]:
    """Return the earlier rounds with a revoked update, and those that link the task to its origins."""
    ancestries, task = cluster.session.ancestries, head.state.task
    cluster.run(ancestries.refresh(head))
    end_rounds, links = {task: end_round}, []
    while (origin := ancestries.origins.get(task)) is not None:
        links += [(task, 0), split_round_id(origin)]
        task, number = links[-1]
        end_rounds[task] = number + 1
    # A revocation may name another round than the one that used the update.
    revoked = chain(
        iterate_revoked_inputs(retractions.revocations, {}),
        ancestries.get_ancestry(head, end_round).revoked_inputs,
    )
    rounds = {
        (item.task, item.round_number) for item in revoked if item.round_number < end_rounds.get(item.task, 0)
    }
    return sorted({*links, *sorted(rounds)[-MAX_MODEL_PROOF_COUNT:]})


def _fetch_model_proofs(
    cluster: LiveCluster, anchor: Anchor, retractions: bundle.Retractions, round_id: RoundId
) -> tuple[RecordProof, ...]:
    def open_task(task: str) -> LedgerClient:
        ledger = cluster.ledger.for_task(task)
        cluster.run(ledger.open_task())
        return ledger

    (task, end_round), proofs = split_round_id(round_id), []
    head = cluster.run(open_task(task).wait_for_head(anchor.commit.header.height))
    for task, number in _list_proof_rounds(cluster, head, retractions, end_round):
        proof = cluster.run(fetch_round_end(open_task(task), number))
        if isinstance(proof.record, ModelRecord):
            proofs.append(proof)
    return trim_later_records(cluster.genesis, cluster.ledger.verifier.epoch_proofs, anchor, proofs)


def _fetch_audit_proofs(cluster: LiveCluster, anchor: Anchor, rounds: range) -> tuple[RecordProof, ...]:
    """Return each auditor's latest result for each of `rounds`, unless that follows `anchor`."""
    ledger, header = cluster.ledger, anchor.commit.header
    head = cluster.run(ledger.wait_for_head(header.height))
    indexes = sorted(
        item.ledger_index for item in cluster.run(list_audits(ledger, head, ledger.task, rounds))
    )
    end_index = header.first_index + header.record_count
    proofs = [cluster.run(ledger.get_record(index)) for index in indexes if index < end_index]
    return trim_later_records(cluster.genesis, ledger.verifier.epoch_proofs, anchor, proofs)


def fetch_anchor(
    cluster: LiveCluster, header: Header, round_id: RoundId | None, first_index: int = 0
) -> tuple[MerklePath, Anchor, bundle.Retractions | None]:
    """Return the path from `header` to a current anchor, that anchor, and its retractions.

    Those prove the ancestry of the model of `round_id`, if any, and have the revocations from `first_index`.
    """
    recent, retractions = cluster.fetch_retractions(header, first_index)
    epoch_proofs = cluster.ledger.verifier.epoch_proofs
    anchor = create_canonical_anchor(cluster.genesis, epoch_proofs, recent.head.anchor.commit)
    if compute_anchor_version(cluster.genesis, anchor) == 1:
        return recent.history_path, anchor, None
    # Without a quorum, the queries for the model proofs could wait.
    if round_id is not None and not retractions.is_unconfirmed:
        retractions = replace(
            retractions, model_proofs=_fetch_model_proofs(cluster, anchor, retractions, round_id)
        )
    return recent.history_path, anchor, retractions


def write_blocks(cluster: LiveCluster, directory: Path, first_height: int, last_height: int) -> Header | None:
    """Return the last block's header."""
    header = None
    with writer.open_blocks_file(directory) as file:
        for batch in cluster.iterate_batches(first_height, last_height):
            file.writelines(map(bundle.encode_frame, batch.blocks))
            header = batch.blocks[-1].header
    return header


def write_round_ledger(
    cluster: LiveCluster, directory: Path, first_round: int, last_round: int, *, is_proof_only: bool = False
) -> tuple[bundle.BundleProof, list[EndedRound]]:
    if last_round < first_round:
        raise InvalidInputError(f"last_round={last_round} is before first_round={first_round}")
    genesis, head = cluster.genesis, cluster.get_head_after(last_round)
    last_height = cluster.get_round_state(head, last_round + 1).open_height
    if cluster.get_round_state(head, first_round).open_height == last_height:
        raise RefusedError(
            f"round {first_round} has nothing to audit: one proposal created and finished its task",
            "not_found",
        )
    opening = cluster.fetch_opening(head, first_round)
    last = write_blocks(cluster, directory, opening.header.height + 1, last_height)
    if last is None:
        raise IntegrityError(f"the validators name no block for round {first_round}")
    anchoring = fetch_anchor(cluster, last, cluster.ledger.get_round_id(first_round))
    proof = bundle.BundleProof(genesis.consortium_id, "rounds", opening, *anchoring, head.state.task)
    if is_proof_only:
        audit_proofs = _fetch_audit_proofs(cluster, proof.anchor, range(first_round, last_round + 1))
        proof = replace(proof, kind="proof", audit_proofs=audit_proofs)
    writer.write_proof(directory, proof)
    rounds = derive_rounds(directory, genesis, proof)
    if (rounds[0].state.number, rounds[-1].state.number) != (first_round, last_round):
        raise IntegrityError(
            f"the validators named the wrong blocks for rounds {first_round} to {last_round}"
        )
    return proof, rounds


def fetch_rounds(
    cluster: LiveCluster, first_round: int, last_round: int
) -> tuple[bundle.BundleProof, list[EndedRound]]:
    """Like `write_round_ledger`, in a temporary directory. The ledger has no plaintext."""
    with tempfile.TemporaryDirectory(prefix="fedvault-replay-") as name:
        return write_round_ledger(cluster, Path(name), first_round, last_round)
