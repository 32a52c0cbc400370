"""How the history tables store masked rounds, and the senders' claims in each task's current one."""

from msgspec.structs import replace

from fedvault.formats.encoding import Struct
from fedvault.formats.masking import MaskedRound, Masking
from fedvault.formats.round_ids import RoundId
from fedvault.formats.state import RoundState
from fedvault.ledger.tables import Table, Tables, build_key


class MaskedRoundEntry(Struct, frozen=True):
    """The record at `open_index` opened `masked_round`, and that at `last_index` last changed it."""

    masked_round: MaskedRound
    open_index: int
    last_index: int


def put_masked_round_row(tables: Tables, masked_round: MaskedRound, ledger_index: int) -> None:
    key = build_key(Table.MASKED_ROUND, masked_round.round_id)
    entry = tables.get(key, MaskedRoundEntry)
    tables.put(key, MaskedRoundEntry(masked_round, entry.open_index if entry else ledger_index, ledger_index))


def find_masked_round(tables: Tables, round_id: RoundId, record_count: int) -> MaskedRound | None:
    """Return the masked round as the first `record_count` records left it."""
    entry = tables.get(build_key(Table.MASKED_ROUND, round_id), MaskedRoundEntry)
    if entry is None or entry.open_index >= record_count:
        return None
    is_decided = entry.last_index < record_count
    return entry.masked_round if is_decided else replace(entry.masked_round, decided_norms=None)


def _build_masking_key(task: str, member: str) -> bytes:
    return build_key(Table.MASKING, f"{task}/{member}")


def put_masking(tables: Tables, task: str, member: str, masking: Masking) -> None:
    """Replace the member's row of an earlier round, which no rule reads after that round's end."""
    tables.put(_build_masking_key(task, member), masking)


def read_maskings(tables: Tables, current_round: RoundState) -> dict[str, Masking] | None:
    """Return the claims of the round's senders, or None if partial `tables` lack one."""
    maskings = {}
    for member in current_round.list_senders():
        if (masking := tables.get(_build_masking_key(current_round.task, member), Masking)) is None:
            return None
        maskings[member] = masking
    return maskings
