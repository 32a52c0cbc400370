"""A Trainer callback that makes a PEFT training script a member of a consortium."""

import os
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import torch.distributed
from transformers import TrainerCallback

from fedvault.adapters.payload import Array
from fedvault.arguments import check_arguments
from fedvault.client.results import Model
from fedvault.errors import FedvaultError, InvalidInputError, create_error
from fedvault.integrations.participant import Participant
from fedvault.integrations.peft import check_model, get_adapter_tensors, load_adapter_tensors, unwrap_model


@dataclass(frozen=True)
class _Parent:
    """The global model that `round_number` starts from."""

    round_number: int
    tensors: dict[str, Array]


@dataclass(frozen=True)
class _Failure:
    code: str
    message: str


def _broadcast(value: _Parent | _Failure | None) -> _Parent | _Failure | None:
    """Return rank 0's `value` on every rank. None means that rank 0 is still waiting."""
    values = [value]
    if torch.distributed.is_available() and torch.distributed.is_initialized():
        torch.distributed.broadcast_object_list(values, src=0)
    return values[0]


class FedvaultCallback(TrainerCallback):  # type: ignore[misc]
    """Loads the global model when training begins; after each round, submits the adapter and loads the next.

    A round is one epoch, or `steps_per_round` optimizer steps. Training stops after `last_round`, if given.
    `timeout` bounds each wait for the consortium, in seconds. Only rank 0 reads `home`.
    """

    @check_arguments
    def __init__(
        self,
        home: str | os.PathLike[str],
        *,
        steps_per_round: int | None = None,
        last_round: int | None = None,
        timeout: float | None = None,
    ) -> None:
        if steps_per_round is not None and steps_per_round < 1:
            raise InvalidInputError(f"steps_per_round is {steps_per_round}, expected at least 1")
        self._home = home
        self._steps_per_round = steps_per_round
        self._last_round = last_round
        self._timeout = timeout
        self._participant: Participant | None = None
        self._parent = _Parent(0, {})
        self._step_count = 0

    def on_train_begin(self, args: Any, state: Any, control: Any, *, model: Any, **kwargs: Any) -> None:
        # Both keep their own copy or shard of the weights, which would overwrite the loaded global model.
        if args.deepspeed or args.fsdp:
            raise InvalidInputError("FedvaultCallback does not support DeepSpeed or FSDP; use DDP")
        peft_model = unwrap_model(model)

        def join(participant: Participant) -> Model:
            check_model(peft_model, participant.spec)
            return participant.join()

        # This replaces a resumed checkpoint's adapter, which may derive from an outdated global model.
        self._load_next_parent(state, control, peft_model, join)

    def on_step_end(self, args: Any, state: Any, control: Any, *, model: Any, **kwargs: Any) -> None:
        if self._is_finished():
            # The Trainer runs one step before it reads should_training_stop.
            load_adapter_tensors(unwrap_model(model), self._parent.tensors)
            control.should_training_stop = True
            return
        self._step_count += 1
        if self._step_count == self._steps_per_round or control.should_training_stop:
            self._complete_round(state, control, unwrap_model(model))

    def on_epoch_end(self, args: Any, state: Any, control: Any, *, model: Any, **kwargs: Any) -> None:
        if self._step_count and (self._steps_per_round is None or control.should_training_stop):
            self._complete_round(state, control, unwrap_model(model))

    def on_train_end(self, args: Any, state: Any, control: Any, **kwargs: Any) -> None:
        self._close()

    def _close(self) -> None:
        if self._participant is not None:
            self._participant.close()
            self._participant = None

    def _is_finished(self) -> bool:
        return self._last_round is not None and self._parent.round_number > self._last_round

    def _complete_round(self, state: Any, control: Any, peft_model: Any) -> None:
        def complete_round(participant: Participant) -> Model:
            tensors = get_adapter_tensors(peft_model, participant.spec)
            return participant.complete_round(self._parent.round_number, tensors)

        self._load_next_parent(state, control, peft_model, complete_round)

    def _load_next_parent(
        self, state: Any, control: Any, peft_model: Any, get_model: Callable[[Participant], Model]
    ) -> None:
        """Run `get_model` on rank 0 and load its result on every rank. A failure is raised on every rank."""
        self._parent = self._send_parent(get_model) if state.is_world_process_zero else self._receive_parent()
        load_adapter_tensors(peft_model, self._parent.tensors)
        self._step_count = 0
        if self._is_finished():
            control.should_training_stop = True

    def _send_parent(self, get_model: Callable[[Participant], Model]) -> _Parent:
        try:
            if self._participant is None:
                self._participant = Participant(
                    self._home, timeout=self._timeout, before_attempt=lambda: _broadcast(None)
                )
            model = get_model(self._participant)
        except FedvaultError as error:
            self._close()
            _broadcast(_Failure(error.code, str(error)))
            raise
        parent = _Parent(model.next_round, dict(model.tensors))
        _broadcast(parent)
        return parent

    def _receive_parent(self) -> _Parent:
        while (message := _broadcast(None)) is None:
            pass
        if isinstance(message, _Failure):
            raise create_error(message.code, message.message)
        return message
