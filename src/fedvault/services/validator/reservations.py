"""Reservations of the open round, which keep two copies of a home from requesting different updates."""

from fedvault.errors import RefusedError
from fedvault.formats.statements import SignedStatement
from fedvault.ledger.authorization import check_round_open, check_sender
from fedvault.ledger.chain import Ledger


class Reservations:
    """The first fingerprint of each member in each open round, in memory only. No ledger rule reads it.

    A new submit key starts without a reservation, since evidence needs two signatures of one key.
    """

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        # By task and member: ((round, submit key), fingerprint).
        self._entries: dict[tuple[str, str], tuple[tuple[int, bytes | None], bytes]] = {}

    def reserve_round(self, sender: bytes, signed: SignedStatement) -> bool:
        """Return whether `signed` has the reserved fingerprint. Raise RefusedError if it may not reserve."""
        statement = signed.statement
        head, slot = self._ledger.head.for_task(statement.task), (statement.task, statement.member)
        member = head.config.get_trainer(statement.member)
        identity = head.config.identities.get(sender)
        if identity is None or identity.organization != member.name:
            raise RefusedError(f"only {member.name!r} may reserve a round for its update")
        check_sender(self._ledger.genesis, head.config, signed)
        check_round_open(head.state.round, statement.round_number)
        scope, entry = (statement.round_number, member.submit_key), self._entries.get(slot)
        if entry is None or entry[0] != scope:
            tasks = head.config.task_names
            self._entries = {key: item for key, item in self._entries.items() if key[0] in tasks}
            entry = self._entries[slot] = scope, statement.fingerprint
        return entry[1] == statement.fingerprint
