"""The rule against an exact copy of another member's update, in a plaintext round.

It needs history, and version 3. Anyone who learns a fingerprint during an upload can certify it first, so
the order of two certificates does not identify the author. The rule uses only facts that such a
certificate cannot fake (journal/960).
"""

from collections.abc import Iterator

from msgspec.structs import replace

from fedvault.errors import RefusedError
from fedvault.formats.encoding import decode
from fedvault.formats.state import FingerprintEntry, RoundState
from fedvault.ledger.access.authorization import RETRAINING_ADVICE
from fedvault.ledger.tables import Table, Tables, build_key


def _build_use_key(fingerprint: bytes, task: str) -> bytes:
    return build_key(Table.FIRST_USE, fingerprint, task)


def record_use(tables: Tables, fingerprint: bytes, use: FingerprintEntry) -> None:
    """Keep the task's first use of `fingerprint`, or the first one that `is_disclosed`."""
    key = _build_use_key(fingerprint, use.task)
    first = tables.get(key, FingerprintEntry)
    if first is None or (use.is_disclosed and not first.is_disclosed):
        tables.put(key, replace(use, is_revoked=False))


def _iterate_uses(tables: Tables, task: str, fingerprint: bytes) -> Iterator[FingerprintEntry]:
    """Yield the task's first use, and each member's last one, which is all that version 2 has recorded."""
    if use := tables.get(_build_use_key(fingerprint, task), FingerprintEntry):
        yield use
    for _, value in sorted(tables.scan_values(build_key(Table.FINGERPRINT, fingerprint)).items()):
        if (use := decode(value, FingerprintEntry)).task == task:
            yield use


def check_no_copy(tables: Tables, round_state: RoundState, fingerprint: bytes) -> None:
    """Raise RefusedError if the update was an input of a model, or existed before the round's parent."""
    if (parent := round_state.parent) is None:
        return
    for use in _iterate_uses(tables, round_state.task, fingerprint):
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
