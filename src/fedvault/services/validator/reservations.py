"""Reservations of the open round, which keep two copies of a home from requesting different updates."""

import asyncio
from collections.abc import Callable
from pathlib import Path

from fedvault.consensus.events import RoundReserved
from fedvault.errors import DurabilityError, RefusedError, UnavailableError
from fedvault.formats.requests import ReserveRound
from fedvault.formats.statements import SignedStatement
from fedvault.ledger.access.authorization import check_round_open, check_sender
from fedvault.ledger.chain import Ledger
from fedvault.ledger.training.copies import check_no_copy
from fedvault.network.turns import run_outside_turns
from fedvault.runtime.loop import stop_process
from fedvault.runtime.tasks import wait_uninterrupted
from fedvault.services.validator.reservation_file import ReservationFile, Slot


class Reservations:
    """The first fingerprint of each member in each open round, in the file `path`. No ledger rule reads it.

    A reservation outlasts a restart and a new submit key, as does the request that it has permitted.
    """

    def __init__(self, ledger: Ledger, path: Path, add_event: Callable[[RoundReserved], None]) -> None:
        self._add_event = add_event
        self._ledger, self._file, self._write_lock = ledger, ReservationFile(path), asyncio.Lock()
        self._fingerprints = dict(self._file.entries)
        self._rounds: set[tuple[str, int]] = set()

    def _authorize_slot(self, sender: bytes, signed: SignedStatement) -> Slot:
        """Return the slot of `signed`. Raise RefusedError if `sender` may not reserve it for that update."""
        statement = signed.statement
        head = self._ledger.head.for_task(statement.task)
        member = head.config.get_trainer(statement.member)
        identity = head.config.identities.get(sender)
        if identity is None or identity.organization != member.name:
            raise RefusedError(f"only {member.name!r} may reserve a round for its update")
        check_sender(self._ledger.genesis, head.config, signed)
        check_round_open(head.state.round, statement.round_number)
        # The ledger would refuse the update, and a reservation would keep the member from submitting another.
        if not head.round_config.is_masked:
            check_no_copy(self._ledger.tables, head.state.round, statement.fingerprint)
        return statement.task, statement.round_number, statement.member

    async def reserve_round(self, sender: bytes, request: ReserveRound) -> bool:
        """Return whether no other fingerprint is reserved. Raise RefusedError if `sender` may not reserve."""
        statement, slot = request.signed.statement, self._authorize_slot(sender, request.signed)
        if self._fingerprints.get(slot, statement.fingerprint) != statement.fingerprint:
            return False
        self._add_event(RoundReserved(statement.round_id, statement.member))
        if not request.is_dry_run:
            self._fingerprints[slot] = statement.fingerprint
            await run_outside_turns(self._store_reservation(slot))
        return True

    async def _store_reservation(self, slot: Slot) -> None:
        """One write stores every reservation that has arrived during the previous one."""
        async with self._write_lock:
            if slot in self._file.entries:
                return
            rounds = {(task, item.number) for task, item in self._ledger.head.state.current_rounds.items()}
            if rounds != self._rounds:
                self._fingerprints = {
                    key: item for key, item in self._fingerprints.items() if key[:2] in rounds
                }
                self._rounds = rounds
            entries = self._fingerprints.copy()
            write = asyncio.get_running_loop().run_in_executor(None, self._write_entries, entries)
            # A write that continued after a cancellation could replace the next one's file.
            await wait_uninterrupted(write)
            if error := write.result():
                raise UnavailableError(f"cannot write {self._file.path}: {error}")

    def _write_entries(self, entries: dict[Slot, bytes]) -> OSError | None:
        try:
            self._file.write_entries(entries)
        except OSError as error:
            return error
        except DurabilityError as error:
            stop_process(error)
        return None
