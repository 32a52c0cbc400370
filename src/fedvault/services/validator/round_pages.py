"""Pages of the rows that consecutive rounds have. Every correct validator gives the same page."""

from collections.abc import Iterator
from typing import TypeVar

from fedvault.formats import requests
from fedvault.formats.audits import AuditEntry, AuditsQuery
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.encoding import decode
from fedvault.formats.evaluations import EvaluationEntry
from fedvault.formats.round_ids import RoundId, build_round_id
from fedvault.formats.state import BlobEntry, ModelEntry
from fedvault.ledger.chain import Ledger
from fedvault.ledger.tables import Table, build_key
from fedvault.shards.file_layout import compute_file_size

EVALUATION_PAGE_SIZE = 500
# The limit exceeds the number of members that a consortium ever had, so that no scan of one round is
# truncated.
_MAX_ROWS_PER_ROUND = 2**20

_Entry = TypeVar("_Entry", AuditEntry, BlobEntry, EvaluationEntry)


def _iterate_round_ids(
    query: requests.RoundRangeQuery | requests.UsageQuery | AuditsQuery,
) -> Iterator[RoundId]:
    for number in range(query.round_number, query.round_number + query.round_count):
        yield build_round_id(query.task, number)


def read_models(ledger: Ledger, query: requests.ModelsQuery, record_count: int) -> list[ModelEntry]:
    models = []
    for round_id in _iterate_round_ids(query):
        entry = ledger.tables.get(build_key(Table.BLOB, round_id, MODEL_MEMBER), BlobEntry)
        if entry and entry.ledger_index < record_count:
            close_time_ms = ledger.tables.get(build_key(Table.CLOSE_TIME, round_id), int)
            models.append(ModelEntry(round_id, entry.fingerprint, entry.ledger_index, close_time_ms))
    return models


def _read_entries(ledger: Ledger, prefix: bytes, entry_type: type[_Entry], record_count: int) -> list[_Entry]:
    rows = ledger.store.scan_values(prefix, prefix + b"\xff", _MAX_ROWS_PER_ROUND)
    entries = (decode(value, entry_type) for _, value in rows)
    return [entry for entry in entries if entry.ledger_index < record_count]


def read_usage(ledger: Ledger, query: requests.UsageQuery, record_count: int) -> list[requests.RoundUsage]:
    """An erased update counts too, so an erasure does not change the answer."""
    usage = []
    for number, round_id in enumerate(_iterate_round_ids(query), query.round_number):
        if entries := _read_entries(ledger, build_key(Table.BLOB, round_id), BlobEntry, record_count):
            headers = (entry.blob.header for entry in entries)
            byte_count = sum(compute_file_size(header) * header.code.shard_count for header in headers)
            close_time_ms = ledger.tables.get(build_key(Table.CLOSE_TIME, round_id), int)
            usage.append(requests.RoundUsage(number, len(entries), byte_count, close_time_ms))
    return usage


def read_audits(ledger: Ledger, query: AuditsQuery, record_count: int) -> list[AuditEntry]:
    prefixes = (build_key(Table.AUDIT, round_id) for round_id in _iterate_round_ids(query))
    return [entry for prefix in prefixes for entry in _read_entries(ledger, prefix, AuditEntry, record_count)]


def read_evaluations(
    ledger: Ledger, query: requests.EvaluationsQuery, record_count: int
) -> tuple[list[EvaluationEntry], int]:
    entries: list[EvaluationEntry] = []
    for count, round_id in enumerate(_iterate_round_ids(query), 1):
        rows = _read_entries(ledger, build_key(Table.EVALUATION, round_id), EvaluationEntry, record_count)
        entries += (entry for entry in rows if not entry.is_withdrawn(record_count))
        if len(entries) >= EVALUATION_PAGE_SIZE:
            return entries, count
    return entries, query.round_count
