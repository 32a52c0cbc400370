"""Finds the certified models that have a given fingerprint, or a given update as an input."""

from collections import Counter, defaultdict
from itertools import islice

from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.encoding import decode
from fedvault.formats.requests import InputRoundsQuery
from fedvault.formats.round_ids import RoundId, build_round_id
from fedvault.formats.round_records import ModelRecord
from fedvault.formats.state import BlobEntry, FingerprintEntry, FinishedTask, RevocationEntry
from fedvault.ledger.chain import Ledger
from fedvault.ledger.prover import read_record_block
from fedvault.ledger.tables import Table, build_end_key, build_key
from fedvault.ledger.training.retractions import iterate_revocations

INPUT_ROUNDS_PAGE_SIZE = 1_000
# The limit exceeds the number of tasks that a consortium ever had.
_MAX_FINISHED_TASKS = 2**20


def _find_model(ledger: Ledger, round_id: RoundId) -> BlobEntry | None:
    return ledger.tables.get(build_key(Table.BLOB, round_id, MODEL_MEMBER), BlobEntry)


def _find_input_round(ledger: Ledger, entry: RevocationEntry, record_count: int) -> RoundId | None:
    """Return the round whose model used the update. Only its latest certificate can have become an input."""
    use = ledger.tables.get(build_key(Table.FINGERPRINT, entry.fingerprint, entry.member), FingerprintEntry)
    if use is None or (model := _find_model(ledger, use.round_id)) is None:
        return None
    if model.ledger_index >= record_count:
        return None
    if use.is_disclosed:
        return use.round_id
    # A row of version 1 lacks `is_disclosed`.
    block = read_record_block(ledger, model.ledger_index)
    record = block.records[model.ledger_index - block.header.first_index]
    assert isinstance(record, ModelRecord)
    is_input = any(item.member == entry.member for item in record.attested.manifest.inputs)
    return use.round_id if is_input else None


def read_input_rounds(ledger: Ledger, query: InputRoundsQuery, record_count: int) -> list[RoundId | None]:
    entries = iterate_revocations(ledger.tables, query.link, query.first_index)
    return [_find_input_round(ledger, item, record_count) for item in islice(entries, INPUT_ROUNDS_PAGE_SIZE)]


class ModelIndex:
    """The certified models of all tasks by fingerprint, in memory. Each lookup adds the new ones."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        # Each value is a list of (ledger index, round).
        self._models: dict[bytes, list[tuple[int, RoundId]]] = defaultdict(list)
        self._indexed_round_counts = Counter[str]()

    def _add_ended_rounds(self) -> None:
        ledger = self._ledger
        rows = ledger.store.scan_values(build_key(Table.TASK), build_end_key(Table.TASK), _MAX_FINISHED_TASKS)
        finished = (decode(value, FinishedTask).state.round for _, value in rows)
        for current in (*ledger.head.state.current_rounds.values(), *finished):
            for number in range(self._indexed_round_counts[current.task], current.number):
                if entry := _find_model(ledger, round_id := build_round_id(current.task, number)):
                    self._models[entry.fingerprint].append((entry.ledger_index, round_id))
            self._indexed_round_counts[current.task] = current.number

    def list_rounds(self, fingerprint: bytes, record_count: int) -> list[RoundId]:
        """Answer a ModelRoundsQuery."""
        self._add_ended_rounds()
        models = sorted(self._models.get(fingerprint, ()))
        return [round_id for ledger_index, round_id in models if ledger_index < record_count]
