"""The rule against a member's exact copy of another member's update. It needs history, and version 3.

Anyone who learns a fingerprint during an upload can certify it first, so the order of two certificates does
not identify the author. The rule uses only facts that such a certificate cannot fake (journal/960).
"""

from msgspec.structs import replace

from fedvault.errors import RefusedError
from fedvault.formats.state import FingerprintEntry, RoundState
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


def check_no_copy(tables: Tables, round_state: RoundState, fingerprint: bytes) -> None:
    """Raise RefusedError if the update was an input of a model, or existed before the round's parent."""
    first = tables.get(_build_use_key(fingerprint, round_state.task), FingerprintEntry)
    if first is None or (parent := round_state.parent) is None:
        return
    if first.is_disclosed:
        cause = f"became an input of a model; {RETRAINING_ADVICE}"
    elif first.round_number <= parent.round_number and first.parent != parent.fingerprint:
        cause = "started from another model"
    else:
        return
    raise RefusedError(
        f"update {fingerprint.hex()} is a replay: it was submitted in round {first.round_id}, "
        f"where it {cause}",
        "replay",
    )
