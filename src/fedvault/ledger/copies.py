"""The rules against an exact copy of another member's update, and against a near copy in a second task.

They need history, and version 3. Anyone who learns a fingerprint during an upload can certify it first, so
the order of two certificates does not identify the author. The first rule uses only facts that such a
certificate cannot fake (journal/960).
"""

from collections.abc import Iterator

from msgspec.structs import replace

from fedvault.errors import RefusedError
from fedvault.formats.config import Config
from fedvault.formats.state import FingerprintEntry, RoundState
from fedvault.formats.statements import ComparedRequest, SignedStatement
from fedvault.ledger.authorization import RETRAINING_ADVICE
from fedvault.ledger.tables import Table, Tables, build_key


def _build_use_key(fingerprint: bytes, task: str) -> bytes:
    return build_key(Table.FIRST_USE, fingerprint, task)


def record_use(tables: Tables, fingerprint: bytes, use: FingerprintEntry) -> None:
    """Keep the task's first use of `fingerprint`, or the first one that `is_disclosed`."""
    key = _build_use_key(fingerprint, use.task)
    first = tables.get(key, FingerprintEntry)
    if first is None or (use.is_disclosed and not first.is_disclosed):
        tables.put(key, replace(use, is_revoked=False))


def _iterate_uses(
    tables: Tables, config: Config, task: str, fingerprint: bytes
) -> Iterator[FingerprintEntry]:
    """Yield the task's first use, and each member's last one, which is all that version 2 has recorded."""
    if use := tables.get(_build_use_key(fingerprint, task), FingerprintEntry):
        yield use
    # With a database read for each member, a block of 200 updates outlasts any view timeout (journal/1581).
    member_rows = Tables(tables.prefetch_values(build_key(Table.FINGERPRINT, fingerprint)))
    for member in config.members:
        use = member_rows.get(build_key(Table.FINGERPRINT, fingerprint, member.name), FingerprintEntry)
        if use and use.task == task:
            yield use


def check_no_copy(tables: Tables, config: Config, round_state: RoundState, fingerprint: bytes) -> None:
    """Raise RefusedError if the update was an input of a model, or existed before the round's parent."""
    if (parent := round_state.parent) is None:
        return
    for use in _iterate_uses(tables, config, round_state.task, fingerprint):
        if use.is_disclosed:
            cause = f"became an input of a model; {RETRAINING_ADVICE}"
        elif use.round_number <= parent.round_number and use.parent != parent.fingerprint:
            cause = "started from another model"
        else:
            continue
        raise RefusedError(
            f"update {fingerprint.hex()} is a replay: it was submitted in round {use.round_id}, "
            f"where it {cause}",
            "replay",
        )


def record_parent_use(tables: Tables, config: Config, signed: SignedStatement, ledger_index: int) -> None:
    """Raise RefusedError unless the sender has compared the update with its latest one on the same parent.

    Only the sender can detect a near copy, and two copies of its home share no lock. A task that is created
    later needs no row, because every check for that task sees this certificate.
    """
    statement = signed.statement
    key = build_key(Table.PARENT_USE, statement.parent, statement.member)
    task, index = tables.get(key, tuple[str, int]) or (statement.task, 0)
    if task != statement.task and not (
        isinstance(signed, ComparedRequest) and signed.compared_index >= index
    ):
        raise RefusedError(
            f"update {statement.fingerprint.hex()} may be a replay: {statement.member!r} has not compared it "
            f"with its update at ledger index {index}, which has the same parent in the task {task!r}",
            "replay",
        )
    if len(config.task_names) > 1 or task != statement.task:
        tables.put(key, (statement.task, ledger_index))
