"""The context in which one record is applied."""

import math
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, ClassVar, TypeAlias

from msgspec.structs import asdict, replace

from fedvault.errors import FedvaultError, RefusedError
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.config import GROUPS, MAX_UPDATES_ROTATION_ROUNDS, Config, Identity
from fedvault.formats.encoding import Tag
from fedvault.formats.genesis import Genesis
from fedvault.formats.masking import MaskedRound
from fedvault.formats.plans import parse_plan
from fedvault.formats.round_ids import DEFAULT_TASK, RoundId, build_round_id, split_round_id
from fedvault.formats.signatures import is_signature_valid
from fedvault.formats.state import (
    BlobEntry,
    FinishedTask,
    ModelReference,
    RollbackEntry,
    RoundState,
    State,
    TaskState,
)
from fedvault.ledger.access.authorization import check_unfinished
from fedvault.ledger.config_rows import find_config, put_config_row
from fedvault.ledger.tables import PartialTables, Table, Tables, build_key
from fedvault.ledger.training.masked_rows import put_masked_round_row
from fedvault.ledger.training.round_keys import record_replaced_keys
from fedvault.masking.rounds import open_masked_round


class DuplicateRecordError(FedvaultError):
    """The refusal of a record that is equivalent to a committed one.

    The record at `ledger_index` already has the same effect, so the submission has succeeded.
    """

    def __init__(self, ledger_index: int) -> None:
        super().__init__(f"an equivalent record is at ledger index {ledger_index}")
        self.ledger_index = ledger_index


def find_finished_task(tables: Tables, name: str) -> FinishedTask | None:
    """Return the finished task whose name equals `name` but for letter case."""
    return tables.get(build_key(Table.TASK, name.lower()), FinishedTask)


def set_final_model(
    tables: Tables, finished: FinishedTask, rollbacks: Iterable[RollbackEntry]
) -> FinishedTask:
    """Return `finished`, whose row never changes, with the final model that `rollbacks` of any task leave."""
    last = finished.state.round
    for rollback in rollbacks:
        if rollback.task == last.task and rollback.ledger_index > finished.ledger_index:
            round_id = build_round_id(last.task, rollback.restored_round)
            entry = tables.get(build_key(Table.BLOB, round_id, MODEL_MEMBER), BlobEntry)
            if entry is None:
                raise AssertionError(f"a rollback restored model {round_id}, which has no row")
            last = replace(last, parent=ModelReference(rollback.restored_round, entry.fingerprint))
    return replace(finished, state=replace(finished.state, round=last))


@dataclass(slots=True)
class Transition:
    """The state and tables while a block's records are applied. Between records, it selects `default`.

    A rule changes it in place. If the rule raises FedvaultError, the caller discards the whole Transition.
    """

    genesis: Genesis
    height: int
    state: State
    config: Config
    round_configs: Mapping[str, Config]
    tables: Tables
    verify_signatures: ClassVar[bool] = True

    @property
    def round_config(self) -> Config:
        return self.round_configs[self.state.task]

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

    def select_task(self, name: str) -> None:
        """Raise RefusedError unless `name` is `default` or an unfinished task."""
        if name not in self.round_configs and (finished := find_finished_task(self.tables, name)):
            check_unfinished(finished.state.round)
        self.state, self.config = self.state.for_task(name), self.config.for_task(name)

    def iterate_tasks(self) -> Iterator[str]:
        """Select each task in turn, and then `default`."""
        for name in self.state.task_names:
            self.select_task(name)
            yield name
        self.select_task(DEFAULT_TASK)

    def get_task(self, name: str) -> tuple[State, Config]:
        """Return the state and config that select any task, also a finished one; raise RefusedError."""
        state, config = self.state, self.config
        if name not in self.round_configs and (finished := find_finished_task(self.tables, name)):
            finished = set_final_model(self.tables, finished, state.all_rollbacks)
            state, config = state.add_task(finished.state), config.add_task(finished.config)
        return state.for_task(name), config.for_task(name)

    def check_unique(self, round_id: RoundId, subject: str) -> None:
        """Raise DuplicateRecordError if an earlier record holds (round_id, subject)."""
        ledger_index = self.tables.get(build_key(Table.UNIQUE, round_id, subject), int)
        if ledger_index is not None:
            raise DuplicateRecordError(ledger_index)

    def put_unique(self, round_id: RoundId, subject: str) -> None:
        self.tables.put(build_key(Table.UNIQUE, round_id, subject), self.ledger_index)

    def claim_unique(self, round_id: RoundId, subject: str) -> None:
        """Make this record the only one for (round_id, subject); raise if there is an earlier one."""
        self.check_unique(round_id, subject)
        self.put_unique(round_id, subject)

    def _find_current_round(self, round_id: RoundId) -> RoundState | None:
        current = self.state.current_rounds.get(split_round_id(round_id)[0])
        return current if current and current.round_id == round_id else None

    def find_round(self, round_id: RoundId) -> RoundState | None:
        """Return a round of any task, also of a finished one."""
        return self._find_current_round(round_id) or self.tables.get(
            build_key(Table.ROUND, round_id), RoundState
        )

    def find_round_config(self, round_id: RoundId) -> Config | None:
        round_state = self.find_round(round_id)
        config = round_state and find_config(self.tables, round_state.config_digest)
        return config.for_task(split_round_id(round_id)[0]) if config else None

    def check_model(self, round_id: RoundId, fingerprint: bytes | None = None) -> None:
        """Raise RefusedError if the history lacks a model of that round, with `fingerprint` if given."""
        entry = self.tables.get(build_key(Table.BLOB, round_id, MODEL_MEMBER), BlobEntry)
        if self.has_history and (entry is None or fingerprint not in (None, entry.fingerprint)):
            raise RefusedError(f"round {round_id} has no such certified model", "not_found")

    def put_round(self, round_state: RoundState) -> None:
        if self._find_current_round(round_state.round_id):
            self.state = replace(self.state.for_task(round_state.task), round=round_state).for_task(
                self.state.task
            )
        else:
            self.tables.put(build_key(Table.ROUND, round_state.round_id), round_state)

    def put_config(self, config: Config) -> None:
        """Replace the config. Other validator keys, or another version, end the epoch and the block."""
        epoch = self.state.epoch
        if (config.validator_keys, config.version) != (self.config.validator_keys, self.config.version):
            epoch += 1
            self.tables.put(build_key(Table.EPOCH, epoch), config.validator_keys)
        # Under version 2, a correct member could sign a second update after it had replaced its key.
        rounds = self.state.current_rounds.items()
        round_ids = [item.round_id for task, item in rounds if self.round_configs[task].version > 2]
        record_replaced_keys(self.tables, round_ids, self.config, config)
        self.config = config
        self.state = replace(self.state, epoch=epoch, config_digest=config.digest)
        put_config_row(self.tables, config)

    def put_round_config(self, config: Config) -> None:
        """Replace the config of the current round, which must have no update yet.

        A masked round keeps its context, for which a statement may exist, so only its group keys may differ.
        """
        self.round_configs = {**self.round_configs, config.task.name: config}
        self.put_round(replace(self.state.round, config_digest=config.digest))
        put_config_row(self.tables, config)

    def put_masked_round(self, masked_round: MaskedRound) -> None:
        others = (item for item in self.state.masked_rounds if item.task != masked_round.task)
        entries = sorted((*others, masked_round), key=lambda item: item.task)
        self.state = replace(self.state, masked_rounds=tuple(entries))
        put_masked_round_row(self.tables, masked_round, self.ledger_index)

    def end_round(self, next_parent: ModelReference | None, parent_round: MaskedRound | None = None) -> None:
        """End the round with this record, and open the next on `next_parent`, unless the task is finished.

        After a rollback, `parent_round` has the restored model's norms, and replaces the ended round.
        """
        previous, has_model = self.state.masked_round, next_parent != self.state.round.parent
        if parent_round:
            previous, has_model = parent_round, True
        task = self.config.task
        if task.state != "finished" and self.state.round.number >= (
            parse_plan(task.plan).last_round or math.inf
        ):
            self.put_config(self.config.replace_task(state="finished"))
        config, ended = self.config, replace(self.state.round, phase="ended", end_index=self.ledger_index)
        opened = RoundState(
            build_round_id(ended.task, ended.number + 1), config.digest, next_parent, self.height
        )
        if config.task.state == "finished":
            opened = replace(opened, phase="ended")
        self.state = replace(self.state, **asdict(TaskState(opened, last_close_ms=self.state.last_close_ms)))
        self.state = self.state.remove_round_entries(ended.round_id)
        self.round_configs = {**self.round_configs, ended.task: config}
        self.put_round(ended)
        if config.is_masked and opened.phase == "open":
            pinned = self.genesis.consortium_id, self.state.epoch, self.state.log_loss_digest, opened, config
            self.put_masked_round(open_masked_round(*pinned, previous, has_model))
        if config.version > 1 and opened.number % config.rounds.key_rotation_rounds == 0:
            # The opened round keeps the old generations, so the aggregators have a round to replace them.
            self.put_config(config.request_rotation(*GROUPS))
        elif config.version > 1 and opened.number % MAX_UPDATES_ROTATION_ROUNDS == 0:
            self.put_config(config.request_rotation("updates"))


class AcceptedTransition(Transition):
    """The Transition of an AcceptedBlock, whose signatures need no second check."""

    verify_signatures = False


Rule: TypeAlias = Callable[[Transition, Any], None]
