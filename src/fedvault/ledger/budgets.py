"""Token buckets that bound what one organization adds to the ledger. `State.period` refills them."""

from dataclasses import dataclass

from fedvault.errors import RefusedError
from fedvault.formats.encoding import encode
from fedvault.ledger.tables import Table, Tables, build_key
from fedvault.ledger.transition import Transition


@dataclass(frozen=True, slots=True)
class Budget:
    """A token bucket. Each account starts with `capacity`, and regains `refill` every `refill_periods`."""

    name: str
    capacity: int
    refill: int
    refill_periods: int = 1

    def _compute_credit(self, period: int) -> int:
        return period // self.refill_periods * self.refill

    def _build_key(self, account: str) -> bytes:
        return build_key(Table.BUDGET, f"{self.name}/{account}")

    def get_usage(self, tables: Tables, account: str) -> int:
        """Return a counter that starts at 0, and that each charge to `account` increases."""
        return tables.get(self._build_key(account), int) or 0

    def get_balance(self, tables: Tables, period: int, account: str) -> int:
        used = self.get_usage(tables, account)
        return self.capacity - max(used - self._compute_credit(period), 0)

    def charge(self, transition: Transition, account: str, amount: int = 1) -> None:
        """Raise RefusedError if `amount` exceeds the balance of `account`. Version 1 has no budgets."""
        if transition.config.version == 1:
            return
        period = transition.state.period
        balance = self.get_balance(transition.tables, period, account)
        if amount > balance:
            refill_period = (period // self.refill_periods + 1) * self.refill_periods
            raise RefusedError(
                f"{account} has {balance} of its {self.capacity} {self.name} left, and needs {amount}; "
                f"it regains {self.refill} in period {refill_period}"
            )
        used = self._compute_credit(period) + self.capacity - balance + amount
        transition.tables.put(self._build_key(account), used)


# Each change stores a whole config. The largest member can declare every node lost and reinstate it.
CONFIG_CHANGES = Budget("config changes", capacity=160, refill=1)
# The account is a storage node, whose change stores only the nodes' states.
# The refill, two a day, pays for one declaration and one reinstatement.
NODE_CHANGES = Budget("changes of its own state", capacity=32, refill=1, refill_periods=72)
# The account is a member, whose nodes have acknowledged these shards and then failed their challenges.
SHARD_LOSSES = Budget("moves of lost shards", capacity=16, refill=1, refill_periods=6)
# A member's storage nodes share this budget, so its refill can be fast however many they are.
SHARED_STARTS = Budget("starts of storage nodes", capacity=128, refill=4)
# The account is a storage node. It pays while another node's restarts have used up SHARED_STARTS.
EMPTY_STARTS = Budget("reserved starts", capacity=16, refill=1, refill_periods=72)
# A validator key starts an epoch, which every client verifies. The other keys start a generation.
KEY_ROTATIONS = Budget(
    "rotations of validator, aggregator and decryption keys", capacity=16, refill=1, refill_periods=144
)
# This budget spreads the epochs that KEY_ROTATIONS allows over separate periods.
VALIDATOR_KEY_CHANGES = Budget("changes of the validator key", capacity=1, refill=1)
GOVERNANCE_BYTES = Budget("bytes of governance records", capacity=2**20, refill=2**13)
SHARE_BYTES = Budget("bytes of shared secrets", capacity=2**20, refill=2**13)
# The account is a validator key.
RESTARTS = Budget("restart records", capacity=64, refill=1)

# A record also costs table rows and, on an idle ledger, a block of its own.
RECORD_OVERHEAD_BYTES = 2**11


def measure_record(record: object) -> int:
    """Return the bytes that `record` takes from a budget."""
    return len(encode(record)) + RECORD_OVERHEAD_BYTES
