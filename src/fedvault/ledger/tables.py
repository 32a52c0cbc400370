"""The history tables: a key-value map that is the same on every validator."""

from collections.abc import Callable
from enum import Enum, unique
from typing import Self, TypeAlias, TypeVar

from fedvault.formats.encoding import decode, encode
from fedvault.formats.round_ids import TaskRound

T = TypeVar("T")
ValueReader: TypeAlias = Callable[[bytes], bytes | None]
ValueScanner: TypeAlias = Callable[[bytes], dict[bytes, bytes]]


@unique
class Table(Enum):
    """Key prefixes. The comments give each table's key parts and value. Version 1 databases also use "n"."""

    TAG = b"A"  # ledger index, task and name in lower case: TagEntry
    CLOSE_TIME = b"C"  # round: Unix time in ms
    ADAPTER = b"D"  # masked fingerprint, member: its `adapter_fingerprint`
    EVALUATION = b"E"  # round, member: EvaluationEntry
    FIRST_USE = b"F"  # fingerprint, task: FingerprintEntry of any member; see `ledger.training.copies`
    MASKING = b"K"  # task and member: Masking of its latest update
    INVESTIGATION = b"I"  # round, member: (auditor, ledger index of its approval) pairs
    NOTABLE_CHANGE = b"L"  # kind, organization and task: NotableChange
    MASKED_ROUND = b"M"  # round: MaskedRoundEntry
    NODE_STATES = b"N"  # config digest: (digest of its CONFIG row, the nodes' states that this row lacks)
    PARENT_USE = b"P"  # parent fingerprint, member: (task, ledger index) of its latest update
    UNRECEIPTED = b"R"  # round, shard index, member: the generation that a `shard_loss` has given the shard
    ROUND_KEYS = b"S"  # round, key name and member: the keys that the member has held during the round
    EXECUTION = b"X"  # ledger index: ExecutionEntry; no key part: the latest such index
    AUDIT = b"a"  # round, ledger index: AuditEntry
    ERASURE = b"d"  # round, member: Blob
    BLOB = b"b"  # round, member: BlobEntry
    CONFIG = b"c"  # digest: Config
    EVIDENCE = b"e"  # ledger index: EvidenceEntry
    FINGERPRINT = b"f"  # fingerprint, member: FingerprintEntry
    GROUP_KEY = b"g"  # generation, group and task: GroupKey, with the secrets that were shared later
    HISTORY = b"h"  # last leaf index, level: digest
    MANIFEST = b"m"  # round: (ATTESTATION digest of the manifest, its unreadable members)
    OPENING = b"o"  # round: State
    ROUND = b"r"  # round: RoundState, once ended
    BUDGET = b"s"  # budget and account: the credit that the account has used
    TASK = b"t"  # name in lower case: FinishedTask
    UNIQUE = b"u"  # round, record kind and subject: ledger index
    EPOCH = b"v"  # epoch: validator keys
    SHARE = b"w"  # digest of generation, round, reader key and signer: ledger index
    REVOCATION = b"x"  # digest: RevocationEntry


def build_key(table: Table, *parts: int | TaskRound | str | bytes) -> bytes:
    """Integers are big-endian, so keys sort by them. Only the last part may be text or have any length.

    The rounds of other tasks sort after those of `default`.
    """
    key = table.value
    for part in parts:
        if isinstance(part, TaskRound):
            key += b"\xff" + part.task.encode() + b"\0" + part.number.to_bytes(8)
        else:
            key += (
                part.to_bytes(8)
                if isinstance(part, int)
                else part.encode()
                if isinstance(part, str)
                else part
            )
    return key


def build_end_key(table: Table) -> bytes:
    """Return a key above every key of `table`."""
    return bytes([table.value[0] + 1])


def select_rows(rows: dict[bytes, bytes], prefix: bytes) -> dict[bytes, bytes]:
    return {key: rows[key] for key in rows if key.startswith(prefix)}


class Tables:
    """Typed access to `read_value`, with the changes collected in `writes`.

    `scan_values(prefix)` returns the rows of `read_value` whose keys are `prefix` and a text.
    """

    def __init__(self, read_value: ValueReader, scan_values: ValueScanner | None = None) -> None:
        self._read_value, self._scan_values = read_value, scan_values
        self.writes: dict[bytes, bytes] = {}

    def create_overlay(self) -> Self:
        """Return tables that read through these, and keep their own writes."""
        return type(self)(self.read_value, self.scan_values)

    def scan_values(self, prefix: bytes) -> dict[bytes, bytes]:
        return (self._scan_values(prefix) if self._scan_values else {}) | select_rows(self.writes, prefix)

    def read_value(self, key: bytes) -> bytes | None:
        return self.writes.get(key) or self._read_value(key)

    def get(self, key: bytes, value_type: type[T]) -> T | None:
        data = self.read_value(key)
        return None if data is None else decode(data, value_type)

    def put(self, key: bytes, value: object) -> None:
        self.writes[key] = encode(value)


class PartialTables(Tables):
    """Tables that lack the rows of earlier blocks, as on a storage node or in an audit bundle."""
