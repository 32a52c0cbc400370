"""Token buckets that bound what one organization adds to the ledger. Rounds refill them."""

from dataclasses import dataclass

from fedvault.errors import RefusedError
from fedvault.formats.encoding import encode
from fedvault.ledger.tables import Table, Tables, build_key
from fedvault.ledger.transition import Transition


@dataclass(frozen=True, slots=True)
class Budget:
    """A token bucket. Each account starts with `capacity`, and regains `refill` every `refill_rounds`."""

    name: str
    capacity: int
    refill: int
    refill_rounds: int = 1

    def _compute_credit(self, round_number: int) -> int:
        return round_number // self.refill_rounds * self.refill

    def _build_key(self, account: str) -> bytes:
        return build_key(Table.BUDGET, f"{self.name}/{account}")

    def get_usage(self, tables: Tables, account: str) -> int:
        """Return a counter that starts at 0, and that each charge to `account` increases."""
        return tables.get(self._build_key(account), int) or 0

    def get_balance(self, tables: Tables, round_number: int, account: str) -> int:
        used = self.get_usage(tables, account)
        return self.capacity - max(used - self._compute_credit(round_number), 0)

    def charge(self, transition: Transition, account: str, amount: int = 1) -> None:
        """Raise RefusedError if `amount` exceeds the balance of `account`. Version 1 has no budgets."""
        if transition.config.version == 1:
            return
        round_number = transition.state.round.number
        balance = self.get_balance(transition.tables, round_number, account)
        if amount > balance:
            refill_round = (round_number // self.refill_rounds + 1) * self.refill_rounds
            raise RefusedError(
                f"{account} has {balance} of its {self.capacity} {self.name} left, and needs {amount}; "
                f"it regains {self.refill} in round {refill_round}"
            )
        used = self._compute_credit(round_number) + self.capacity - balance + amount
        transition.tables.put(self._build_key(account), used)


# Each change stores a whole config. The largest member can declare every node lost and reinstate it.
CONFIG_CHANGES = Budget("config changes", capacity=160, refill=1)
# A validator key starts an epoch, which every client verifies. The other keys start a generation.
KEY_ROTATIONS = Budget(
    "rotations of validator, aggregator and decryption keys", capacity=16, refill=1, refill_rounds=144
)
GOVERNANCE_BYTES = Budget("bytes of governance records", capacity=2**20, refill=2**13)
SHARE_BYTES = Budget("bytes of shared secrets", capacity=2**20, refill=2**13)
# The account is a validator key.
RESTARTS = Budget("restart records", capacity=64, refill=1)

# A record also costs table rows and, on an idle ledger, a block of its own.
RECORD_OVERHEAD_BYTES = 2**11


def measure_record(record: object) -> int:
    """Return the bytes that `record` takes from a budget."""
    return len(encode(record)) + RECORD_OVERHEAD_BYTES
