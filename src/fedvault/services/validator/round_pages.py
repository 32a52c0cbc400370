"""Pages of the rows that consecutive rounds have. Every correct validator gives the same page."""

from collections.abc import Iterator

from fedvault.formats import requests
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.encoding import decode
from fedvault.formats.evaluations import EvaluationEntry
from fedvault.formats.round_ids import RoundId, build_round_id
from fedvault.formats.state import BlobEntry, ModelEntry
from fedvault.ledger.chain import Ledger
from fedvault.ledger.tables import Table, build_key

EVALUATION_PAGE_SIZE = 500
# The limit exceeds the number of members that a consortium ever had, so that no scan of one round is
# truncated.
_MAX_ROWS_PER_ROUND = 2**20


def _iterate_round_ids(query: requests.RoundRangeQuery) -> Iterator[RoundId]:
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


def read_evaluations(
    ledger: Ledger, query: requests.EvaluationsQuery, record_count: int
) -> tuple[list[EvaluationEntry], int]:
    entries: list[EvaluationEntry] = []
    for count, round_id in enumerate(_iterate_round_ids(query), 1):
        prefix = build_key(Table.EVALUATION, round_id)
        for _, value in ledger.store.scan_values(prefix, prefix + b"\xff", _MAX_ROWS_PER_ROUND):
            if (entry := decode(value, EvaluationEntry)).ledger_index < record_count:
                entries.append(entry)
        if len(entries) >= EVALUATION_PAGE_SIZE:
            return entries, count
    return entries, query.round_count
