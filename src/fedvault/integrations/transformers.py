"""A Trainer callback that makes a PEFT training script a member of a consortium."""

import logging
import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from typing import Any, Literal

import msgspec
import torch.distributed
from transformers import TrainerCallback

from fedvault.adapters.payload import Array
from fedvault.client.results import Model
from fedvault.errors import FedvaultError, InvalidInputError, create_error
from fedvault.integrations.base_weights import check_base_model
from fedvault.integrations.local_round import LocalRound, Progress
from fedvault.integrations.participant import Participant
from fedvault.integrations.peft import check_model, get_adapter_tensors, unwrap_model
from fedvault.integrations.updates import UnchangedUpdateError
from fedvault.runtime.arguments import check_arguments

# The entry of TrainerState.stateful_callbacks. Under the callback's class name, the Trainer would use it to
# replace the callback, with the arguments of the earlier run.
_STATE_KEY = "FedvaultProgress"
# Far more than a warmup or a gradient scaler needs for its first effective step.
_MAX_UNTRAINED_STEP_COUNT = 100

# Whether the round has no step of the current interval yet, has all of them, or lacks its first ones.
_IntervalState = Literal["empty", "whole", "partial"]

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class _Parent:
    """The global model that `round_number` starts from."""

    round_number: int
    fingerprint: str
    tensors: dict[str, Array]

    @classmethod
    def from_model(cls, model: Model) -> "_Parent":
        return cls(model.next_round, model.fingerprint, dict(model.tensors))


@dataclass(frozen=True)
class _Result:
    parent: _Parent | None


@dataclass(frozen=True)
class _Failure:
    code: str
    message: str


class _SavedState(msgspec.Struct):
    """The callback's part of a checkpoint."""

    progress: Progress = msgspec.field(default_factory=Progress)
    interval_state: _IntervalState = "empty"


def _broadcast(value: _Result | _Failure | None) -> _Result | _Failure | None:
    """Return rank 0's `value` on every rank. None means that rank 0 is still waiting."""
    values = [value]
    if torch.distributed.is_available() and torch.distributed.is_initialized():
        torch.distributed.broadcast_object_list(values, src=0)
    return values[0]


class FedvaultCallback(TrainerCallback):  # type: ignore[misc]
    """A callback that loads the global model, and after each round submits the adapter and loads the next.

    A round is one interval: an epoch, or `steps_per_round` optimizer steps. It continues past an interval
    that trained nothing or that a resume entered midway. Training stops after `last_round`, if given.
    `timeout` bounds each wait for the consortium, in seconds. Only rank 0 reads `home`.
    """

    @check_arguments
    def __init__(
        self,
        home: str | os.PathLike[str],
        *,
        steps_per_round: int | None = None,
        last_round: int | None = None,
        base_model_directory: str | os.PathLike[str] | None = None,
        timeout: float | None = None,
    ) -> None:
        if steps_per_round is not None and steps_per_round < 1:
            raise InvalidInputError(f"steps_per_round is {steps_per_round}, expected at least 1")
        self._home = home
        self._steps_per_round = steps_per_round
        self._last_round = last_round
        self._base_model_directory = base_model_directory
        self._timeout = timeout
        self._participant: Participant | None = None
        self._parent = _Parent(0, "", {})
        self._round: LocalRound
        self._interval_state: _IntervalState = "empty"
        self._weight_copy_keys: set[str] = set()

    def on_train_begin(
        self, args: Any, state: Any, control: Any, *, model: Any, optimizer: Any, **kwargs: Any
    ) -> None:
        if args.deepspeed or args.fsdp:
            raise InvalidInputError("FedvaultCallback does not support DeepSpeed or FSDP; use DDP")

        def join(participant: Participant) -> Model:
            check_model(self._round.model, participant.spec)
            check_base_model(self._round.model, participant.spec, self._base_model_directory)
            return participant.join()

        with self._handle_event(state):
            saved = msgspec.convert(state.stateful_callbacks.get(_STATE_KEY, {}), _SavedState)
            progress = saved.progress
            # A second call of Trainer.train has a new `state` and the same optimizer.
            progress.weight_copy_keys |= self._weight_copy_keys
            self._round = LocalRound(unwrap_model(model), optimizer, progress)
            parent = self._request_parent(state, join)
            assert parent is not None
            self._parent = parent
            self._interval_state = saved.interval_state
            self._begin_run(state, control)

    def on_step_begin(self, args: Any, state: Any, control: Any, **kwargs: Any) -> None:
        self._round.begin_step()

    def on_pre_optimizer_step(self, args: Any, state: Any, control: Any, **kwargs: Any) -> None:
        with self._handle_event(state):
            self._round.check_gradients()

    def on_step_end(self, args: Any, state: Any, control: Any, **kwargs: Any) -> None:
        with self._handle_event(state):
            if self._is_finished():
                # The Trainer runs one step before it reads should_training_stop.
                self._load_parent(control)
                return
            self._round.end_step()
            if self._interval_state == "empty":
                self._interval_state = "whole"
            if control.should_training_stop or (self._steps_per_round and self._is_at_boundary(state)):
                self._end_interval(state, control)

    def on_epoch_end(self, args: Any, state: Any, control: Any, **kwargs: Any) -> None:
        with self._handle_event(state):
            if self._steps_per_round is None or control.should_training_stop:
                self._end_interval(state, control)

    def on_train_end(self, args: Any, state: Any, control: Any, **kwargs: Any) -> None:
        is_adapter_replaced = args.load_best_model_at_end and state.best_model_checkpoint
        with self._handle_event(state):
            # A stop after on_epoch_end, as by early stopping, leaves the interval open.
            if not is_adapter_replaced:
                self._end_interval(state, control)
        self._close()
        if step_count := self._round.progress.step_count:
            if step_count == state.global_step and self._interval_state == "empty":
                raise InvalidInputError(self._round.describe_untrained_round())
            _logger.warning(
                "training ended without an update for round %d; its last %d steps are discarded",
                self._parent.round_number,
                step_count,
            )
        # An evaluation mixes a schedule-free optimizer's copy into the adapter.
        if (step_count or self._weight_copy_keys) and not is_adapter_replaced:
            self._load_parent(control)

    @contextmanager
    def _handle_event(self, state: Any) -> Iterator[None]:
        """Update what the next checkpoint stores. After an exception, the Trainer omits on_train_end."""
        try:
            yield
        except BaseException:
            self._close()
            raise
        self._weight_copy_keys = self._round.progress.weight_copy_keys
        saved = _SavedState(self._round.progress, self._interval_state)
        state.stateful_callbacks[_STATE_KEY] = msgspec.to_builtins(saved)

    def _close(self) -> None:
        if self._participant is not None:
            self._participant.close()
            self._participant = None

    def _is_finished(self) -> bool:
        return self._last_round is not None and self._parent.round_number > self._last_round

    def _is_at_boundary(self, state: Any) -> bool:
        return not (state.global_step % self._steps_per_round if self._steps_per_round else state.epoch % 1)

    def _begin_run(self, state: Any, control: Any) -> None:
        """Continue the round of a resumed checkpoint if it is still the current one; else load the parent."""
        parent, progress = self._parent, self._round.progress
        is_current = (
            progress.round_number == parent.round_number and progress.parent_fingerprint == parent.fingerprint
        )
        is_exhausted = state.global_step >= state.max_steps
        is_at_boundary = is_exhausted or self._is_at_boundary(state)
        if is_current and progress.step_count and not self._is_finished():
            # The checkpoint of an epoch's last step precedes on_epoch_end, which a resume does not repeat.
            if is_at_boundary:
                self._end_interval(state, control)
        else:
            self._load_parent(control, is_new_run=state.global_step == 0)
            self._interval_state = "empty" if is_at_boundary else "partial"
            if not is_at_boundary:
                _logger.warning(
                    "the checkpoint of step %d holds no training for round %d, which starts from the global "
                    "model and continues until it includes a whole epoch or steps_per_round interval",
                    state.global_step,
                    parent.round_number,
                )
        if is_exhausted:
            # The Trainer still runs one step if max_steps lies within an epoch.
            self._interval_state = "partial"

    def _end_interval(self, state: Any, control: Any) -> None:
        """Submit the adapter and load the next parent, unless the round needs another interval."""
        interval_state, self._interval_state = self._interval_state, "empty"
        if interval_state != "whole":
            return
        self._round.prepare_update()

        def complete_round(participant: Participant) -> Model | None:
            if self._round.has_used_gradient():
                tensors = get_adapter_tensors(self._round.model, participant.spec)
                with suppress(UnchangedUpdateError):
                    return participant.complete_round(self._parent.round_number, tensors)
            if self._round.progress.step_count >= _MAX_UNTRAINED_STEP_COUNT:
                raise InvalidInputError(self._round.describe_untrained_round())
            _logger.warning("not submitting yet: %s", self._round.describe_untrained_round())
            return None

        if parent := self._request_parent(state, complete_round):
            self._parent = parent
            self._load_parent(control)

    def _load_parent(self, control: Any, *, is_new_run: bool = False) -> None:
        parent = self._parent
        self._round.load_parent(
            parent.round_number, parent.fingerprint, parent.tensors, is_new_run=is_new_run
        )
        if self._is_finished():
            control.should_training_stop = True

    def _request_parent(self, state: Any, get_model: Callable[[Participant], Model | None]) -> _Parent | None:
        """Run `get_model` on rank 0, and return its result or raise its failure on every rank."""
        return self._send_parent(get_model) if state.is_world_process_zero else self._receive_parent()

    def _send_parent(self, get_model: Callable[[Participant], Model | None]) -> _Parent | None:
        try:
            if self._participant is None:
                self._participant = Participant(
                    self._home, timeout=self._timeout, before_attempt=lambda: _broadcast(None)
                )
            model = get_model(self._participant)
        except FedvaultError as error:
            _broadcast(_Failure(error.code, str(error)))
            raise
        parent = _Parent.from_model(model) if model else None
        _broadcast(_Result(parent))
        return parent

    def _receive_parent(self) -> _Parent | None:
        while (message := _broadcast(None)) is None:
            pass
        if isinstance(message, _Failure):
            raise create_error(message.code, message.message)
        return message.parent
