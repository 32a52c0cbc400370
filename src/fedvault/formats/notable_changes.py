"""The changes that a monitor reports, also if the config no longer shows them."""

from typing import Literal, TypeAlias

from fedvault.formats.encoding import Name, Struct, Unsigned
from fedvault.formats.round_ids import RoundId

ChangeKind: TypeAlias = Literal["identity", "reader", "auditor_approval", "first_audit", "readable_exclusion"]


class NotableChange(Struct, frozen=True):
    """What the record at `ledger_index` did for the organization `name`, by `kind`:

    - identity: gave it a new key or address.
    - reader: gave it access to other members' updates in the task of `round_id`.
    - auditor_approval: let this auditor read the finished task of `round_id`.
    - first_audit: was this auditor's first result in the task of `round_id`.
    - readable_exclusion: said that this auditor has read an update that `round_id` excluded as unreadable.
    """

    kind: ChangeKind
    name: Name
    ledger_index: Unsigned
    round_id: RoundId = 0


class NotableChangesQuery(Struct, frozen=True, tag="notable_changes"):
    """A query for the latest NotableChange of each kind, organization and task, since ledger version 3.

    Answer: a list of them.
    """
