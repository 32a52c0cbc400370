"""Offline execution of committed blocks with the validators' own rules."""

import errno
import sqlite3
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import closing
from dataclasses import dataclass, field

from fedvault.audit.bundle import BundleProof, Opening
from fedvault.audit.checks import Check, CheckError, run_check
from fedvault.audit.record_descriptions import describe_proposal, describe_record, get_reference
from fedvault.audit.reports import EventReport
from fedvault.formats import merkle
from fedvault.formats.audits import AuditRecord
from fedvault.formats.blocks import Anchor, Block, Header
from fedvault.formats.config import Config
from fedvault.formats.genesis import Genesis
from fedvault.formats.governance import ApprovalRecord, EditRecord, ProposalRecord
from fedvault.formats.key_records import KeyGenerationRecord
from fedvault.formats.masking import Masking
from fedvault.formats.records import Record, get_record_kind, get_record_round, get_record_subject
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.formats.round_records import (
    DecisionRecord,
    ExclusionRecord,
    FailureReason,
    FailureRecord,
    MaskedModelRecord,
    ModelRecord,
    RevocationRecord,
    TimedCloseRecord,
    UpdateRecord,
)
from fedvault.formats.state import BlobEntry, RevocationEntry, RoundState
from fedvault.formats.statements import Manifest
from fedvault.ledger import proofs
from fedvault.ledger.chain import put_opening_rows
from fedvault.ledger.executor import Snapshot, execute_block
from fedvault.ledger.heads import Head, create_head
from fedvault.ledger.tables import PartialTables, Table, Tables, build_key
from fedvault.masking.rounds import MaskParameters


@dataclass(frozen=True, slots=True)
class MaskedEnd:
    """What the audit of a masked round needs from its records. `maskings` has every certified update.

    `config`, `absent_aggregators` and `overdue_count` define the committees at the round's end. A round that
    a FailureRecord ended has `failure` and `failed_decision`.
    """

    parameters: MaskParameters
    maskings: Mapping[str, Masking]
    config: Config
    absent_aggregators: tuple[str, ...]
    overdue_count: int
    decision_signers: Sequence[str]
    model_signers: Sequence[str]
    seeds: bytes
    failure: FailureReason | None
    failed_decision: Manifest | None


@dataclass(frozen=True, slots=True)
class EndedRound:
    """A round as the rules derived it. `manifest` is None if another record than a model ended it.

    `mismatched_members` signed another payload shape than the spec's, or in version 1 another length.
    `references` and `erasures` are by member. An audit reads no update of `withheld_members`.
    """

    state: RoundState
    config: Config
    manifest: Manifest | None
    mismatched_members: frozenset[str]
    closed_at: float | None = None
    references: Mapping[str, str] = field(default_factory=dict)
    erasures: Mapping[str, RevocationEntry] = field(default_factory=dict)
    withheld_members: frozenset[str] = frozenset()
    events: Sequence[EventReport] = ()
    is_ended_by_exclusion: bool = False
    masked: MaskedEnd | None = None

    @property
    def decision(self) -> Manifest | None:
        """What the aggregators decided, unless a record cancelled the round."""
        return self.manifest or (self.masked.failed_decision if self.masked else None)

    @property
    def has_erased_input(self) -> bool:
        return bool(self.decision and any(item.member in self.erasures for item in self.decision.inputs))

    @property
    def is_recomputable(self) -> bool:
        """Whether the round has a model that its parent and its inputs still determine."""
        return bool(self.state.parent and self.manifest and self.manifest.model and not self.has_erased_input)


def create_genesis_opening(genesis: Genesis) -> Opening:
    header, state = proofs.create_genesis_header(genesis), proofs.create_genesis_state(genesis)
    return Opening(header, state, (genesis.config,), ())


def verify_opening(opening: Opening, task: str = DEFAULT_TASK) -> None:
    """Check the state, configs and history peaks against `opening.header`."""
    header, state = opening.header, opening.state
    with run_check(Check.OPENING):
        proofs.verify_state(header, state)
        head = create_head(header, state, opening.configs)
    if task not in state.current_rounds or state.current_rounds[task].open_height != header.height:
        raise CheckError(Check.OPENING, f"the block at height {header.height} did not open a round")
    if list(opening.configs) != head.list_configs():
        raise CheckError(Check.OPENING, "the configs are not those that the opening state names")
    peaks = opening.history_peaks
    if len(peaks) != header.height.bit_count() or merkle.combine_peaks(peaks) != header.history_root:
        raise CheckError(
            Check.OPENING, f"the history peaks do not match the header at height {header.height}"
        )


def _convert_database_error(error: sqlite3.OperationalError) -> OSError:
    """A FedvaultError during a block's execution would be reported as a failed check."""
    number = errno.ENOSPC if error.sqlite_errorcode == sqlite3.SQLITE_FULL else errno.EIO
    return OSError(number, f"cannot use the audit's temporary database in TMPDIR: {error}")


class ChainReplay:
    """The ledger from a verified `opening` on. The tables are in a temporary database, so memory is bounded.

    From genesis, every rule applies. From a later opening, the rules skip what needs earlier rounds.
    """

    def __init__(self, genesis: Genesis, opening: Opening, task: str = DEFAULT_TASK) -> None:
        header, state, self._task = opening.header, opening.state, task
        self._genesis, self._tables_type = genesis, PartialTables if header.height else Tables
        head = create_head(header, state, opening.configs)
        digest, peaks = header.compute_digest(), list(opening.history_peaks)
        merkle.append_leaf(peaks, header.height, digest)
        self.head = Snapshot(
            Block(header, ()), digest, state, head.config, head.round_configs, peaks, {}, None
        )
        # SQLite keeps a database without a name in its cache, and spills it to an unlinked file.
        self._database = sqlite3.connect("")
        self._database.execute("PRAGMA cache_size = -65536")
        self._database.execute("CREATE TABLE entries (key BLOB PRIMARY KEY, value BLOB) WITHOUT ROWID")
        tables = Tables(self._read_value)
        put_opening_rows(tables, head)
        self._store_writes(tables)
        self._closed_at: float | None = None
        self._references: dict[str, str] = {}
        self._maskings: dict[str, Masking] = {}
        self._decision: DecisionRecord | None = None

    def close(self) -> None:
        self._database.close()

    def _read_value(self, key: bytes) -> bytes | None:
        try:
            row = self._database.execute("SELECT value FROM entries WHERE key = ?", (key,)).fetchone()
        except sqlite3.OperationalError as error:
            raise _convert_database_error(error) from error
        return None if row is None else bytes(row[0])

    def _scan_values(self, prefix: bytes) -> dict[bytes, bytes]:
        """The rest of such a key is UTF-8 text, which has no byte 0xFF."""
        query = "SELECT key, value FROM entries WHERE key >= ? AND key < ?"
        try:
            return dict(self._database.execute(query, (prefix, prefix + b"\xff")))
        except sqlite3.OperationalError as error:
            raise _convert_database_error(error) from error

    def _store_writes(self, tables: Tables) -> None:
        try:
            self._database.executemany("REPLACE INTO entries VALUES (?, ?)", tables.writes.items())
        except sqlite3.OperationalError as error:
            raise _convert_database_error(error) from error

    def iterate_events(self, block: Block) -> Iterator[EventReport]:
        """Yield the events of `block`, which has been applied. A proposal counts once it is executed."""
        for index, record in enumerate(block.records, block.header.first_index):
            kind, member = get_record_kind(record), get_record_subject(record)[1]
            if isinstance(record, ProposalRecord | ApprovalRecord):
                key = build_key(Table.UNIQUE, 0, f"executed/{record.proposal.compute_digest().hex()}")
                if Tables(self._read_value).get(key, int) == index:
                    yield EventReport(index, kind, member, describe_proposal(record.proposal))
            elif isinstance(record, EditRecord | RevocationRecord | KeyGenerationRecord) or (
                isinstance(record, AuditRecord) and record.audit.result == "disputed"
            ):
                round_id = get_record_subject(record)[0]
                subject = [] if round_id is None else [f"round {round_id}"]
                yield EventReport(index, kind, member, [*subject, *describe_record(record)])

    def _create_masked_end(self, before: Head, last: Record) -> MaskedEnd | None:
        """`before` precedes the block with `last`, the record that ended the round."""
        if (masked_round := before.state.masked_round) is None:
            return None
        attestations = last.attested.attestations if isinstance(last, ModelRecord) else ()
        failure = last.reason if isinstance(last, FailureRecord) else None
        return MaskedEnd(
            MaskParameters.from_round(self._genesis, before.round_config, masked_round),
            self._maskings,
            before.config,
            before.state.absent_aggregators,
            before.state.overdue_count,
            [item.member for item in (self._decision.signatures if self._decision else attestations)],
            [item.member for item in attestations],
            last.seeds if isinstance(last, MaskedModelRecord) else b"",
            failure,
            self._decision.decision if failure and self._decision else None,
        )

    def apply_block(self, block: Block) -> EndedRound | None:
        """Execute the next block, and return the task's round that it ends, if any."""
        parent, tables = self.head, self._tables_type(self._read_value, self._scan_values)
        with run_check(Check.RULES, f"the committed block at height {block.header.height} is invalid"):
            self.head = execute_block(self._genesis, parent, block, tables)
        self.head.parent = None
        self._store_writes(tables)
        for record in block.records:
            if isinstance(record, TimedCloseRecord) and record.task == self._task:
                self._closed_at = record.time_ms / 1000
            elif isinstance(record, UpdateRecord) and get_record_round(record)[0] == self._task:
                statement = record.signed.statement
                self._references[statement.member] = get_reference(record)
                if statement.masking:
                    self._maskings[statement.member] = statement.masking
            elif isinstance(record, DecisionRecord) and record.decision.task == self._task:
                self._decision = record
        before = parent.state.current_rounds.get(self._task)
        after = self.head.state.current_rounds.get(self._task)
        if before is None or (after and after.number == before.number):
            return None
        ended = tables.get(build_key(Table.ROUND, before.round_id), RoundState)
        config = parent.round_configs[self._task]
        if ended is None or ended.end_index is None:
            raise AssertionError(f"round {before.round_id} ended without a row in the round table")
        last = block.records[ended.end_index - block.header.first_index]
        manifest = last.attested.manifest if isinstance(last, ModelRecord) else None
        blobs = {
            entry.member: tables.get(build_key(Table.BLOB, ended.round_id, entry.member), BlobEntry)
            for entry in ended.updates
        }
        definition = self._genesis.get_definition(config)
        masked = self._create_masked_end(parent.for_task(self._task), last)
        sizes = (definition.masked_shape,) if masked else (definition.update_length, definition.update_shape)
        mismatched = (
            member for member, entry in blobs.items() if entry and entry.blob.header.size not in sizes
        )
        result = EndedRound(
            ended,
            config,
            manifest,
            frozenset(mismatched),
            self._closed_at,
            self._references,
            is_ended_by_exclusion=isinstance(last, ExclusionRecord),
            masked=masked,
        )
        self._closed_at, self._references, self._maskings, self._decision = None, {}, {}, None
        return result


def verify_links(parent: Header, blocks: Iterable[Block]) -> Iterator[Block]:
    """Yield each of `blocks` once it is known to follow its predecessor and to match its own header."""
    for block in blocks:
        if block.header.parent != parent.compute_digest():
            raise CheckError(Check.INCLUSION, f"the block after height {parent.height} is not its child")
        with run_check(Check.INCLUSION):
            proofs.verify_records(block)
        parent = block.header
        yield block


def _verify_inclusion(genesis: Genesis, proof: BundleProof, blocks: Iterable[Block]) -> Header:
    """Check that the opening header and `blocks` are committed, and return the last header."""
    committed, last = proof.anchor.commit.header, proof.opening.header
    for block in verify_links(last, blocks):
        last = block.header
    with run_check(Check.INCLUSION, f"the block at height {last.height} is not proven committed"):
        proofs.verify_ancestor(last, proof.history_path, committed)
    if proof.kind == "ledger" and (proof.opening.header.height, last, proof.task) != (
        0,
        committed,
        DEFAULT_TASK,
    ):
        raise CheckError(Check.INCLUSION, "a ledger export must run from genesis to its anchor")
    if proof.opening.header.height == 0 and proof.opening.header != proofs.create_genesis_header(genesis):
        raise CheckError(Check.INCLUSION, "the block at height 0 does not follow from the genesis file")
    return last


def _verify_epoch_change(anchor: Anchor, header: Header) -> None:
    """The validators that signed the anchor must be those that the executed records appoint."""
    if header.next_validators is not None and [header] != [
        proof.commit.header for proof in anchor.epochs[header.epoch : header.epoch + 1]
    ]:
        raise CheckError(Check.RULES, f"another block than height {header.height} ends epoch {header.epoch}")


def verify_chain(
    genesis: Genesis,
    proof: BundleProof,
    read_blocks: Callable[[], Iterable[Block]],
    on_round_end: Callable[[EndedRound], None],
    on_events: Callable[[Iterable[EventReport]], None],
) -> Snapshot:
    """Run the checks from the inclusion to the rules, and return the last block's snapshot.

    The anchor has been verified. The blocks are read twice, so that no rule runs on uncommitted data.
    """
    last = _verify_inclusion(genesis, proof, read_blocks())
    verify_opening(proof.opening, proof.task)
    ended = None
    with closing(ChainReplay(genesis, proof.opening, proof.task)) as replay:
        for block in read_blocks():
            ended = replay.apply_block(block)
            _verify_epoch_change(proof.anchor, block.header)
            on_events(replay.iterate_events(block))
            if ended:
                on_round_end(ended)
        head = replay.head
    if head.header != last:
        raise CheckError(Check.INCLUSION, "the blocks changed during the verification")
    if proof.kind != "ledger" and ended is None:
        raise CheckError(Check.RULES, f"the last block, at height {last.height}, does not end a round")
    return head
