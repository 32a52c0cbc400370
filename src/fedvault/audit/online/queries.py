"""Questions after an incident: which models an update reached, and what a member's submit keys signed."""

from bisect import bisect_left
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import closing
from functools import partial

from fedvault.audit.bundle import Opening
from fedvault.audit.chain import ChainReplay, create_genesis_opening, verify_opening
from fedvault.audit.online.ledger_files import fetch_round_end
from fedvault.audit.online.live import LiveCluster
from fedvault.audit.records import list_submit_signatures
from fedvault.audit.reports import ImpactReport, SignatureReport
from fedvault.client.api import Client
from fedvault.client.downloads.blob_reads import read_model
from fedvault.client.queries.round_times import select_records
from fedvault.client.queries.tasks import list_task_heads
from fedvault.client.submitting.upgraded_updates import find_upgraded_copy
from fedvault.errors import RefusedError
from fedvault.formats.blocks import Block
from fedvault.formats.config import Member
from fedvault.formats.model_formats import get_origin_fingerprint
from fedvault.formats.records import get_record_kind, get_record_round, get_record_subject
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.formats.round_records import ModelRecord
from fedvault.formats.signatures import is_signature_valid
from fedvault.formats.statements import Manifest, StoredModel
from fedvault.ledger.config_rules import check_name
from fedvault.remote import blob_lookup
from fedvault.remote.ledger_client import Head, LedgerClient
from fedvault.shards.fingerprints import compute_fingerprint

MAX_CONCURRENT_QUERIES = 16


async def _fetch_manifest(ledger: LedgerClient, round_number: int) -> Manifest | None:
    """Return the manifest of an ended round, or None if governance ended it."""
    record = (await fetch_round_end(ledger, round_number)).record
    return record.attested.manifest if isinstance(record, ModelRecord) else None


def _find_descendants(
    cluster: LiveCluster, head: Head, first_round: int, is_source: Callable[[Manifest], bool]
) -> dict[int, StoredModel]:
    """Return by round the models of the task of `head` that satisfy `is_source`, and their descendants."""
    ledger, end_round = cluster.ledger.for_task(head.state.task), head.state.round.number
    cluster.run(ledger.open_task())
    models: dict[int, StoredModel] = {}
    fingerprints: set[bytes] = set()
    reads = (partial(_fetch_manifest, ledger, number) for number in range(first_round, end_round))
    with closing(cluster.run_ahead(reads, MAX_CONCURRENT_QUERIES)) as manifests:
        for number, manifest in enumerate(manifests, first_round):
            cluster.report_progress(number - first_round, end_round - first_round)
            if manifest and manifest.model and (is_source(manifest) or manifest.parent in fingerprints):
                models[number] = manifest.model
                fingerprints.add(manifest.model.fingerprint)
    return models


def _starts_from(cluster: LiveCluster, head: Head, models: Collection[StoredModel]) -> bool:
    """Return whether model 0 of the task of `head` is among `models`, or was saved from one.

    A version 1 model has another fingerprint, so that comparison reads model 0, and can raise RefusedError.
    """
    definition = cluster.genesis.get_definition(head.config)
    fingerprints = {item.fingerprint for item in models}
    if fingerprints & {definition.model_fingerprint, get_origin_fingerprint(definition.spec)}:
        return True
    if all(item.blob.header.size != definition.model_shape.length for item in models):
        return False
    with Client(
        cluster.session.home.directory, task=head.state.task, gateway=cluster.session.gateway
    ) as client:
        payload = client.run(read_model(client.session, 0), cluster.get_timeout())[-1]
        return compute_fingerprint(payload, len(payload)) in fingerprints


def _find_derived_tasks(
    cluster: LiveCluster, models: Iterable[StoredModel]
) -> tuple[dict[str, list[int]], set[str]]:
    """Return the rounds with a model of each task that descends from `models`, and the unchecked tasks."""
    ledger, sources = cluster.ledger.for_task(DEFAULT_TASK), [list(models)]
    heads = cluster.run(list_task_heads(ledger, ledger.head))
    derived, unchecked = dict[str, list[int]](), set[str]()
    while sources:
        source = sources.pop()
        for head in heads:
            if (task := head.state.task) in (DEFAULT_TASK, cluster.ledger.task, *derived):
                continue
            try:
                if not _starts_from(cluster, head, source):
                    continue
            except RefusedError:
                unchecked.add(task)
                continue
            descendants = _find_descendants(cluster, head, 0, lambda manifest: True)
            derived[task] = list(descendants)
            sources.append(list(descendants.values()))
    return derived, unchecked - derived.keys()


def _find_rollback_target(
    cluster: LiveCluster, head: Head, affected_rounds: Iterable[int]
) -> tuple[int | None, list[str]]:
    """Return the round and the warnings of the parent of the current model's first affected ancestor."""
    ancestries, current = cluster.session.ancestries, head.state.round.parent
    cluster.run(ancestries.refresh(head))
    ancestry = ancestries.get_ancestry(head, current.round_number if current else 0)
    if (first_round := min(filter(ancestry.has_round, affected_rounds), default=None)) is None:
        return None, []
    target = cluster.get_round_state(head, first_round).parent
    assert target
    return target.round_number, ancestries.get_ancestry(head, target.round_number).list_warnings()


def compute_impact(cluster: LiveCluster, round_number: int, member: str) -> ImpactReport:
    """List every certified model that descends from the update, in any task, as of the call."""
    check_name(member, "the member of an update")
    head, entry = cluster.run(blob_lookup.locate_blob(cluster.ledger, round_number, member))
    update_fingerprints, unchecked = {entry.fingerprint}, set[str]()
    try:
        if copy := cluster.run(find_upgraded_copy(cluster.session, round_number, member)):
            update_fingerprints.add(copy.fingerprint)
    except RefusedError:
        unchecked.add(head.state.task)

    def has_update(manifest: Manifest) -> bool:
        """After a round without a model, the member may certify the same update again."""
        return any(
            item.member == member and item.fingerprint in update_fingerprints for item in manifest.inputs
        )

    models = _find_descendants(cluster, head, round_number, has_update)
    rollback_round, rollback_warnings = _find_rollback_target(cluster, head, models)
    derived_tasks, unchecked_tasks = _find_derived_tasks(cluster, models.values())
    return ImpactReport(
        round_number,
        member,
        entry.fingerprint.hex(),
        list(models),
        rollback_round is not None,
        rollback_round,
        rollback_warnings,
        derived_tasks,
        sorted(unchecked | unchecked_tasks),
    )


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
                fingerprint_text, key_text = (item.hex() if item else None for item in (fingerprint, key))
                yield SignatureReport(
                    ledger_index, get_record_kind(record), round_number, fingerprint_text, key_text, task
                )


def _fetch_opening_before(cluster: LiveCluster, head: Head, height: int) -> Opening:
    """Return the last opening below `height` in the task of `head`, or else that of the genesis."""
    rounds = range(head.state.last_opened_round + 1)
    count = bisect_left(rounds, height, key=lambda number: cluster.get_round_state(head, number).open_height)
    # A task without a model 0 may have ended in the block that created it.
    if count == 0 or head.state.round.parent is None:
        return create_genesis_opening(cluster.genesis)
    opening = cluster.fetch_opening(head, count - 1)
    verify_opening(opening, head.state.task)
    return opening


def list_signatures(
    cluster: LiveCluster, member: str, first_round: int = 0, since: float | None = None
) -> list[SignatureReport]:
    """List what any submit key of `member` signed in any task.

    The list starts at the record that opened `first_round`, unless that is 0, and omits only records that
    are known to precede the Unix time `since`.
    """
    first_index = 0 if since is None else cluster.run(select_records(cluster.ledger, since, None)).start
    head = cluster.run(cluster.ledger.read_barrier())
    if member not in head.config.members_by_name:
        raise RefusedError(f"{member!r} is not a member", "not_found")
    if first_round:
        if (end_index := cluster.get_round_state(head, first_round - 1).end_index) is None:
            raise RefusedError(f"round {first_round} has not opened", "not_found")
        first_index = max(first_index, end_index)
    if first_index >= head.state.record_count:
        return []
    height = cluster.run(cluster.ledger.get_record(first_index)).header.height
    opening = _fetch_opening_before(cluster, head, height)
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
    return [item for item in reports if item.ledger_index >= first_index]
