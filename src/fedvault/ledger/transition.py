"""The context in which one record is applied."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import lru_cache
from typing import Any, ClassVar, TypeAlias

from msgspec.structs import replace

from fedvault.errors import FedvaultError, RefusedError
from fedvault.formats.config import GROUPS, Config, Identity
from fedvault.formats.encoding import Tag, decode
from fedvault.formats.genesis import Genesis
from fedvault.formats.signatures import is_signature_valid
from fedvault.formats.state import ModelReference, RoundState, State
from fedvault.ledger.tables import PartialTables, Table, Tables, build_key


class DuplicateRecordError(FedvaultError):
    """The record at `ledger_index` already has the same effect, so the submission has succeeded."""

    def __init__(self, ledger_index: int) -> None:
        super().__init__(f"an equivalent record is at ledger index {ledger_index}")
        self.ledger_index = ledger_index


@lru_cache(maxsize=8)
def _decode_config(data: bytes) -> Config:
    return decode(data, Config)


def find_config(tables: Tables, digest: bytes) -> Config | None:
    data = tables.read_value(build_key(Table.CONFIG, digest))
    return None if data is None else _decode_config(data)


@dataclass(slots=True)
class Transition:
    """The state and tables while a block's records are applied. `round_config` is that of `state.round`.

    A rule changes it in place. If the rule raises FedvaultError, the caller discards the whole Transition.
    """

    genesis: Genesis
    height: int
    state: State
    config: Config
    round_config: Config
    tables: Tables
    verify_signatures: ClassVar[bool] = True

    @property
    def has_history(self) -> bool:
        """Whether a missing row proves anything. If not, a rule skips the checks that need earlier rounds."""
        return not isinstance(self.tables, PartialTables)

    @property
    def ledger_index(self) -> int:
        """The index of the record being applied."""
        return self.state.record_count

    def check_signature(
        self, keys: Sequence[bytes | None], tag: Tag, value: object, signature: bytes
    ) -> None:
        """Raise RefusedError unless one of `keys` signed `value`."""
        consortium_id = self.genesis.consortium_id
        if self.verify_signatures and not any(
            key and is_signature_valid(key, tag, consortium_id, value, signature) for key in keys
        ):
            raise RefusedError(f"the {tag.name} signature is invalid", "unauthorized")

    def authenticate(
        self, signer_key: bytes, roles: Sequence[str], tag: Tag, value: object, signature: bytes
    ) -> Identity:
        """Return the owner of `signer_key`; raise RefusedError unless it has one of `roles` and signed."""
        signer = self.config.identities.get(signer_key)
        if signer is None or signer.role not in roles:
            raise RefusedError(f"a {tag.name} record needs the key of an active {' or '.join(roles)}")
        self.check_signature([signer_key], tag, value, signature)
        return signer

    def check_unique(self, round_number: int, subject: str) -> None:
        """Raise DuplicateRecordError if an earlier record holds (round_number, subject)."""
        ledger_index = self.tables.get(build_key(Table.UNIQUE, round_number, subject), int)
        if ledger_index is not None:
            raise DuplicateRecordError(ledger_index)

    def put_unique(self, round_number: int, subject: str) -> None:
        self.tables.put(build_key(Table.UNIQUE, round_number, subject), self.ledger_index)

    def claim_unique(self, round_number: int, subject: str) -> None:
        """Make this record the only one for (round_number, subject); raise if there is an earlier one."""
        self.check_unique(round_number, subject)
        self.put_unique(round_number, subject)

    def find_round(self, round_number: int) -> RoundState | None:
        if round_number == self.state.round.number:
            return self.state.round
        return self.tables.get(build_key(Table.ROUND, round_number), RoundState)

    def put_round(self, round_state: RoundState) -> None:
        if round_state.number == self.state.round.number:
            self.state = replace(self.state, round=round_state)
        else:
            self.tables.put(build_key(Table.ROUND, round_state.number), round_state)

    def put_config(self, config: Config) -> None:
        """Replace the config. Other validator keys, or another version, end the epoch and the block."""
        epoch = self.state.epoch
        if (config.validator_keys, config.version) != (self.config.validator_keys, self.config.version):
            epoch += 1
            self.tables.put(build_key(Table.EPOCH, epoch), config.validator_keys)
        self.config = config
        self.state = replace(self.state, epoch=epoch, config_digest=config.digest)
        self.tables.put(build_key(Table.CONFIG, config.digest), config)

    def put_round_config(self, config: Config) -> None:
        """Replace the config of the current round, which must have no update yet."""
        self.round_config = config
        self.put_round(replace(self.state.round, config_digest=config.digest))
        self.tables.put(build_key(Table.CONFIG, config.digest), config)

    def end_round(self, next_parent: ModelReference) -> None:
        """End the round, and the block, with this record, and open the next round on `next_parent`."""
        ended = replace(self.state.round, phase="ended", end_index=self.ledger_index)
        opened = RoundState(ended.number + 1, self.config.digest, next_parent, self.height)
        self.state = replace(self.state, round=opened, decision=None, absent_aggregators=())
        self.round_config = self.config
        self.put_round(ended)
        if self.config.version > 1 and opened.number % self.config.rounds.key_rotation_rounds == 0:
            # The opened round keeps the old generations, so the aggregators have a round to replace them.
            self.put_config(self.config.request_rotation(*GROUPS))


class AcceptedTransition(Transition):
    """The Transition of an AcceptedBlock, whose signatures need no second check."""

    verify_signatures = False


Rule: TypeAlias = Callable[[Transition, Any], None]
