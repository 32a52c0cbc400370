"""Answers to clients' reads of the committed ledger."""

from collections.abc import Callable
from itertools import islice
from pathlib import Path

from msgspec import Raw
from msgspec.structs import replace

from fedvault.errors import FedvaultError, UnavailableError
from fedvault.formats import requests
from fedvault.formats.audits import AuditsQuery
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.encoding import decode
from fedvault.formats.governance import ConflictQuery, ErasureQuery, InvestigationQuery, ProposalRecord
from fedvault.formats.key_records import AuditorAccessQuery
from fedvault.formats.notable_changes import NotableChangesQuery
from fedvault.formats.state import (
    BlobEntry,
    EvidenceEntry,
    FingerprintEntry,
    FinishedTask,
    RoundState,
    State,
    TagEntry,
)
from fedvault.ledger import prover
from fedvault.ledger.access.group_keys import build_group_key_row
from fedvault.ledger.chain import Ledger
from fedvault.ledger.config_rows import find_config
from fedvault.ledger.proposals.auditor_access import list_auditor_access
from fedvault.ledger.proposals.investigations import list_investigators
from fedvault.ledger.proposals.key_replacements import list_key_replacements
from fedvault.ledger.proposals.proposal_conflicts import check_no_conflict
from fedvault.ledger.tables import Table, build_end_key, build_key
from fedvault.ledger.training.erasures import list_further_erasures
from fedvault.ledger.training.masked_rows import find_masked_round
from fedvault.ledger.training.retractions import iterate_revocations
from fedvault.ledger.transition import set_final_model
from fedvault.runtime.tasks import ConditionWaiters
from fedvault.services.validator.change_lookup import read_notable_changes
from fedvault.services.validator.model_lookup import ModelIndex, read_input_rounds
from fedvault.services.validator.round_pages import read_audits, read_evaluations, read_models, read_usage
from fedvault.services.validator.round_times import CommitTimes, read_close_bracket

EVIDENCE_PAGE_SIZE = 10_000
GROUP_KEY_PAGE_BYTES = 2**18
REVOCATION_PAGE_SIZE = 2_000
QUERY_WAIT_MS = 10_000


class LedgerQueries:
    """The handler of clients' reads of the committed ledger.

    The validator calls `notify_commit` after each commit, and `answer` only while it is not recovering.
    """

    def __init__(self, ledger: Ledger, data_directory: Path) -> None:
        self.ledger, self._commit_times = ledger, CommitTimes(data_directory)
        self._commit_times.record_commit(ledger.head.state)
        self._waiters = ConditionWaiters()
        self._models = ModelIndex(ledger)

    def notify_commit(self) -> None:
        self._commit_times.record_commit(self.ledger.head.state)
        self._waiters.notify()

    async def wait_until(self, predicate: Callable[[], bool], wait_ms: int) -> bool:
        """Return whether `predicate`, a function of the committed ledger, holds within `wait_ms`."""
        return await self._waiters.wait_until(predicate, wait_ms / 1000)

    async def wait_for_height(self, min_height: int) -> None:
        """Raise UnavailableError after QUERY_WAIT_MS."""
        if not await self.wait_until(lambda: self.ledger.head.header.height >= min_height, QUERY_WAIT_MS):
            raise UnavailableError(f"the validator has not reached min_height={min_height}")

    async def answer(self, request: requests.LedgerRead) -> object:
        ledger = self.ledger
        match request:
            case requests.GetHead(epoch, wait_ms=wait_ms):
                is_reached = await self.wait_until(
                    lambda: request.is_satisfied(ledger.head.header.height, ledger.head.state), wait_ms
                )
                return prover.create_head_proof(ledger, epoch) if is_reached else None
            case requests.GetConfig(digest):
                return find_config(ledger.tables, digest)
            case requests.FindRecord():
                return await self._find_record(request)
            case requests.GetRecord(ledger_index, epoch):
                is_committed = ledger_index < ledger.head.state.record_count
                return prover.create_record_proof(ledger, ledger_index, epoch) if is_committed else None
            case requests.GetBlocks(first_height, epoch, wait_ms, last_height, max_bytes):
                await self.wait_until(lambda: ledger.head.header.height >= first_height, wait_ms)
                return prover.create_batch(ledger, first_height, epoch, max_bytes, last_height, Raw)
            case requests.GetOpeningState(round_id):
                return ledger.tables.get(build_key(Table.OPENING, round_id), State)
            case requests.GetAncestorProof(height, epoch):
                return prover.create_ancestor_proof(ledger, height, epoch)
            case requests.GetRevocations(link, first_index):
                return list(
                    islice(iterate_revocations(ledger.tables, link, first_index), REVOCATION_PAGE_SIZE)
                )
            case requests.RunQuery(query, record_count):
                if not await self.wait_until(
                    lambda: ledger.head.state.record_count >= record_count, QUERY_WAIT_MS
                ):
                    raise UnavailableError(f"the validator has fewer than {record_count} records")
                return self._run_query(query, record_count)

    async def _find_record(self, request: requests.FindRecord) -> requests.LocatedRecord | None:
        ledger, round_number = self.ledger, request.round_number

        def is_decided() -> bool:
            current = ledger.head.state.current_rounds.get(request.task)
            if current is None or current.phase == "ended":
                return True
            # Every trainer polls for the model, so that case must not scan the updates.
            return current.number > round_number or (
                current.number == round_number
                and request.member != MODEL_MEMBER
                and current.find_update(request.member) is not None
            )

        await self.wait_until(is_decided, request.wait_ms)
        entry = ledger.tables.get(build_key(Table.BLOB, request.round_id, request.member), BlobEntry)
        ledger_index = entry.ledger_index if entry else None
        if entry is None and request.member == MODEL_MEMBER:
            ended = ledger.tables.get(build_key(Table.ROUND, request.round_id), RoundState)
            ledger_index = ended.end_index if ended else None
        if ledger_index is None:
            return None
        proof = prover.create_record_proof(ledger, ledger_index, request.epoch)
        current = ledger.head.state.current_rounds.get(request.task)
        is_latest = request.member == MODEL_MEMBER and current and current.number == round_number + 1
        return requests.LocatedRecord(
            proof, entry.holders if entry else (), ledger.head.state if is_latest else None
        )

    def _find_conflict(self, ledger_index: int) -> str | None:
        ledger = self.ledger
        if all(item.ledger_index != ledger_index for item in ledger.head.state.proposals):
            return None
        block = prover.read_record_block(ledger, ledger_index)
        record = block.records[ledger_index - block.header.first_index]
        assert isinstance(record, ProposalRecord)
        try:
            check_no_conflict(ledger.begin_transition(ledger.head), record.proposal, ledger_index)
        except FedvaultError as error:
            return str(error)
        return None

    def _read_group_keys(self, query: requests.GroupKeyQuery) -> list[Raw]:
        rows, byte_count = [], 0
        for generation in range(query.first.generation, query.last_generation + 1):
            row = self.ledger.tables.read_value(
                build_group_key_row(replace(query.first, generation=generation), query.row_index)
            )
            if row is None or byte_count >= GROUP_KEY_PAGE_BYTES:
                break
            rows.append(Raw(row))
            byte_count += len(row)
        return rows

    def _run_query(self, query: requests.Query, record_count: int) -> object:
        tables = self.ledger.tables
        match query:
            case requests.RoundQuery(round_id):
                ended = tables.get(build_key(Table.ROUND, round_id), RoundState)
                if ended is None or (ended.end_index or 0) >= record_count:
                    return None
                updates = tuple(
                    entry if (entry.revoked_index or 0) < record_count else replace(entry, revoked_index=None)
                    for entry in ended.updates
                )
                return replace(ended, updates=updates)
            case requests.MaskedRoundQuery(round_id):
                return find_masked_round(tables, round_id, record_count)
            case requests.BlobQuery(round_id, member):
                entry = tables.get(build_key(Table.BLOB, round_id, member), BlobEntry)
                return entry if entry and entry.ledger_index < record_count else None
            case requests.FingerprintQuery(member, fingerprint):
                return tables.get(build_key(Table.FINGERPRINT, fingerprint, member), FingerprintEntry)
            case requests.InputRoundsQuery():
                return read_input_rounds(self.ledger, query, record_count)
            case requests.ModelRoundsQuery(fingerprint):
                return self._models.list_rounds(fingerprint, record_count)
            case requests.ProposalQuery(digest):
                index = tables.get(build_key(Table.UNIQUE, 0, f"executed/{digest.hex()}"), int)
                return index if index is not None and index < record_count else None
            case ConflictQuery(ledger_index):
                return self._find_conflict(ledger_index)
            case requests.FinishedTasksQuery(first_name, limit):
                start, end = build_key(Table.TASK, first_name.lower()), build_end_key(Table.TASK)
                tasks = (
                    decode(value, FinishedTask)
                    for _, value in self.ledger.store.scan_values(start, end, limit)
                )
                rollbacks = [
                    item for item in self.ledger.head.state.all_rollbacks if item.ledger_index < record_count
                ]
                return [
                    set_final_model(tables, task, rollbacks)
                    for task in tasks
                    if task.ledger_index < record_count
                ]
            case requests.ModelsQuery():
                return read_models(self.ledger, query, record_count)
            case requests.EvaluationsQuery():
                return read_evaluations(self.ledger, query, record_count)
            case requests.UsageQuery():
                return read_usage(self.ledger, query, record_count)
            case requests.ClosesQuery():
                return read_close_bracket(self.ledger, query)
            case requests.CommitTimeQuery():
                return self._commit_times.is_committed_within(query)
            case requests.TagsQuery(first_index):
                start, end = build_key(Table.TAG, first_index), build_key(Table.TAG, record_count)
                rows = self.ledger.store.scan_values(start, end, requests.TAG_PAGE_SIZE)
                return [decode(value, TagEntry) for _, value in rows]
            case NotableChangesQuery():
                return read_notable_changes(self.ledger)
            case AuditsQuery():
                return read_audits(self.ledger, query, record_count)
            case AuditorAccessQuery(task):
                access = list_auditor_access(self.ledger.begin_transition(self.ledger.head), task)
                names = (item.name for item in self.ledger.head.config.organizations)
                return replace(access, key_replacements=tuple(list_key_replacements(tables, names)))
            case ErasureQuery(round_id, members):
                return list_further_erasures(
                    self.ledger.begin_transition(self.ledger.head), round_id, members
                )
            case InvestigationQuery(round_id, member):
                return list_investigators(tables, self.ledger.head.config, round_id, member, record_count)
            case requests.GroupKeyQuery():
                return self._read_group_keys(query)
            case requests.EvidenceQuery(first_index):
                start, end = build_key(Table.EVIDENCE, first_index), build_key(Table.EVIDENCE, record_count)
                rows = self.ledger.store.scan_values(start, end, EVIDENCE_PAGE_SIZE)
                return [decode(value, EvidenceEntry) for _, value in rows]
