"""Questions after an incident: which models an update reached, and what a member's submit keys signed."""

from collections.abc import Iterator
from contextlib import closing, suppress
from functools import partial

from fedvault.audit.chain import ChainReplay, verify_opening
from fedvault.audit.online.live import LiveCluster
from fedvault.audit.records import list_submit_signatures
from fedvault.audit.reports import ImpactReport, SignatureReport
from fedvault.client import ledger_reads
from fedvault.client.upgraded_updates import find_upgraded_copy
from fedvault.errors import RefusedError
from fedvault.formats import requests
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.blocks import Block
from fedvault.formats.config import Endpoint, Member
from fedvault.formats.records import get_record_kind, get_record_round, get_record_subject
from fedvault.formats.round_records import ModelRecord
from fedvault.formats.signatures import is_signature_valid
from fedvault.formats.statements import Manifest
from fedvault.remote import blob_lookup
from fedvault.remote.ledger_client import HEDGE_SECONDS, Head, LedgerClient
from fedvault.runtime.tasks import set_stage

MAX_CONCURRENT_QUERIES = 16


async def _fetch_manifest(ledger: LedgerClient, head: Head, round_number: int) -> Manifest | None:
    """Return the manifest of an ended round, or None if governance ended it."""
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
    record = (await ledger.validators.ask_any(find_record, HEDGE_SECONDS)).proof.record
    if not isinstance(record, ModelRecord) or record.attested.manifest.round_id != round_id:
        # Only a model record names the round that it ends, so one validator's word is not enough here.
        state = await ledger_reads.get_round_state(ledger, head, round_number)
        if state.end_index is None:
            raise AssertionError(f"round {round_number} has not ended at height {head.header.height}")
        record = (await ledger.get_record(state.end_index)).record
    return record.attested.manifest if isinstance(record, ModelRecord) else None


def compute_impact(cluster: LiveCluster, round_number: int, member: str) -> ImpactReport:
    """List every certified model that descends from the update, as of the call."""
    ledger = cluster.ledger
    head, entry = cluster.run(blob_lookup.locate_blob(ledger, round_number, member))
    current, update_fingerprints = head.state.round, {entry.fingerprint}
    # A member may not read another's update, and then cannot follow it across the upgrade.
    with suppress(RefusedError):
        if copy := cluster.run(find_upgraded_copy(cluster.session, round_number, member)):
            update_fingerprints.add(copy.fingerprint)
    rounds: list[int] = []
    fingerprints: set[bytes] = set()
    reads = (partial(_fetch_manifest, ledger, head, number) for number in range(round_number, current.number))
    with closing(cluster.run_ahead(reads, MAX_CONCURRENT_QUERIES)) as manifests:
        for number, manifest in enumerate(manifests, round_number):
            cluster.report_progress(number - round_number, current.number - round_number)
            if manifest is None or manifest.model is None:
                continue
            # After a round without a model, the member may certify the same update again.
            is_input = any(
                item.member == member and item.fingerprint in update_fingerprints for item in manifest.inputs
            )
            if is_input or manifest.parent in fingerprints:
                rounds.append(number)
                fingerprints.add(manifest.model.fingerprint)
    affects_current = current.parent is not None and current.parent.fingerprint in fingerprints
    return ImpactReport(round_number, member, entry.fingerprint.hex(), rounds, affects_current)


def _list_block_signatures(
    consortium_id: bytes, block: Block, name: str, versions: list[Member]
) -> Iterator[SignatureReport]:
    for ledger_index, record in enumerate(block.records, block.header.first_index):
        (task, round_number), member = get_record_round(record), get_record_subject(record)[1]
        if member != name or task is None or round_number is None:
            continue
        for tag, value, signature, fingerprint in list_submit_signatures(record):
            is_signer = partial(is_signature_valid, tag=tag, consortium_id=consortium_id, value=value)
            submit_keys = dict.fromkeys(item.submit_key for item in reversed(versions) if item.submit_key)
            key = next((key for key in submit_keys if is_signer(key, signature=signature)), None)
            if key or not any(is_signer(item.admin_key, signature=signature) for item in versions):
                kind, key_text = get_record_kind(record), key.hex() if key else None
                yield SignatureReport(ledger_index, kind, round_number, fingerprint.hex(), key_text, task)


def list_signatures(cluster: LiveCluster, member: str, first_round: int = 0) -> list[SignatureReport]:
    """List what any submit key of `member` signed in any task, in the records since `first_round` opened."""
    head = cluster.run(cluster.ledger.read_barrier())
    if member not in head.config.members_by_name:
        raise RefusedError(f"{member!r} is not a member", "not_found")
    if cluster.get_round_state(head, first_round).open_height == head.header.height:
        return []
    opening = cluster.fetch_opening(head, first_round)
    verify_opening(opening, head.state.task)
    reports: list[SignatureReport] = []
    versions: list[Member] = []
    # Executing the blocks yields every key that the member had.
    with closing(ChainReplay(cluster.genesis, opening)) as replay:
        for batch in cluster.iterate_batches(opening.header.height + 1, head.header.height):
            for block in batch.blocks:
                previous_config = replay.head.config
                replay.apply_block(block)
                for config in (previous_config, replay.head.config):
                    if (version := config.members_by_name.get(member)) and [version] != versions[-1:]:
                        versions.append(version)
                reports += _list_block_signatures(cluster.genesis.consortium_id, block, member, versions)
    return reports
