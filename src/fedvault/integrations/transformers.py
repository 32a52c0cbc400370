"""A Trainer callback that makes a training script a member of a consortium."""

import logging
import math
import os
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from typing import Any, Literal

import msgspec
from transformers import TrainerCallback

from fedvault.adapters.peft_models import load_adapter_checkpoint, unwrap_model
from fedvault.client.results import Model
from fedvault.errors import InvalidInputError
from fedvault.formats.plans import Plan
from fedvault.integrations import trainer_plan
from fedvault.integrations.data_order import derive_seed, seed_sampler
from fedvault.integrations.local_round import LocalRound, Progress
from fedvault.integrations.metrics import MetricNames, check_metric_names, select_metrics
from fedvault.integrations.participant import Participant
from fedvault.integrations.ranks import SharedParticipant
from fedvault.integrations.trained_weights import select_weights
from fedvault.integrations.trainer_optimizer import TrainerOptimizer
from fedvault.integrations.trainer_schedule import Schedule
from fedvault.integrations.updates import RepeatedUpdateError, Tensors, UnchangedUpdateError
from fedvault.runtime.arguments import check_arguments

# The entry of TrainerState.stateful_callbacks. Under the callback's class name, the Trainer would use it to
# replace the callback, with the arguments of the earlier run.
_STATE_KEY = "FedvaultProgress"
# This step count is far more than a warmup or a gradient scaler needs for its first effective step.
_MAX_UNTRAINED_STEP_COUNT = 100

# Whether the round has no step of the current interval yet, has all of them, or lacks its first ones.
_IntervalState = Literal["empty", "whole", "partial"]

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class _Parent:
    """The global model of round `model_round`, and the weights that `round_number` starts from."""

    round_number: int
    model_round: int
    fingerprint: str
    tensors: Tensors
    start_tensors: Tensors
    plan: Plan
    is_final: bool
    abandoned_round_count: int
    task_id: str
    needs_new_training: bool

    @classmethod
    def from_model(cls, model: Model, participant: Participant) -> "_Parent":
        return cls(
            model.next_round,
            model.round_number,
            model.fingerprint,
            model.checkpoint_tensors,
            participant.start_tensors,
            model.plan,
            model.is_final,
            participant.count_abandoned_rounds(),
            participant.task_id,
            participant.needs_new_training,
        )


class _SavedState(msgspec.Struct):
    """The callback's part of a checkpoint."""

    progress: Progress = msgspec.field(default_factory=Progress)
    interval_state: _IntervalState = "empty"
    # The step at which this process last completed a round. Intervals of steps count from it.
    origin_step: int = 0
    # The consortium and the task, or empty if unknown.
    task_id: str = ""
    # The script's own value of each hyperparameter that a plan has replaced.
    script_values: dict[str, Any] = {}
    # The result of LocalRound.get_checkpoint_sample, or empty if unknown.
    adapter_sample: list[float] = []
    # The seed of the current pass through the training data.
    data_seed: int | None = None


class FedvaultCallback(TrainerCallback):  # type: ignore[misc]
    """A callback that loads the global model, and after each round submits its weights and loads the next.

    A round is one interval: the plan's steps, else `steps_per_round` optimizer steps, else an epoch. It ends
    earlier at the deadline. It continues past an interval that trained nothing, that repeated an earlier
    update, or that a resume entered midway. Training stops with the task, or after `last_round`. Each global
    model is evaluated, and the results `reported_metrics` are published, if any are named. `timeout` bounds
    each wait for the consortium, in seconds. Only rank 0 reads `home`. `allow_unchecked_model` accepts a
    quantization that cannot be checked, another base config, and callbacks that change the adapter.
    """

    @check_arguments
    def __init__(
        self,
        home: str | os.PathLike[str],
        *,
        task: str | None = None,
        gateway: str | None = None,
        steps_per_round: int | None = None,
        last_round: int | None = None,
        reported_metrics: MetricNames = (),
        base_model_directory: str | os.PathLike[str] | None = None,
        allow_unchecked_model: bool = False,
        timeout: float | None = None,
    ) -> None:
        if steps_per_round is not None and steps_per_round < 1:
            raise InvalidInputError(f"steps_per_round is {steps_per_round}, expected at least 1")
        check_metric_names(reported_metrics)
        self._consortium = SharedParticipant(home, task, timeout, gateway)
        self._default_steps_per_round = steps_per_round
        self._last_round = last_round
        self._reported_metrics = reported_metrics
        self._base_model_directory = base_model_directory
        self._allow_unchecked_model = allow_unchecked_model
        # The plan of the current round. It is empty until the Trainer first calls the callback.
        self.plan = Plan()
        self._parent: _Parent
        self._round: LocalRound
        self._schedule: Schedule
        self._optimizer: TrainerOptimizer
        # The plan's latest last_round, if that replaces the script's own length.
        self._planned_last_round: int | None = None
        # None if the callback was added after the Trainer's construction.
        self._has_own_scheduler: bool | None = None
        self._script_values: dict[str, Any] = {}
        # The Trainer's copy of the script's TrainingArguments.
        self._args: Any = None
        # The arguments whose eval_on_start the callback has set, until that evaluation.
        self._evaluating_args: Any = None
        self._scheduler: Any = None
        self._interval_state: _IntervalState = "empty"
        self._origin_step = 0
        self._data_seed: int | None = None
        # The steps of a round in the schedule. A stream keeps them after a proposal deletes plan.steps.
        self._scheduled_steps: int | None = None
        # A second call of Trainer.train has a new TrainerState and the same optimizer.
        self._last_progress = Progress()
        self._evaluated_round: int | None = None
        # The parent's evaluation results and example count, from its request until the next step.
        self._evaluation: dict[str, Any] | None = None
        self._example_count = 0
        # The CallbackHandler of _wrap_callbacks.
        self._handler: Any = None
        # Whether enable_jit_checkpoint stops the run. Its checkpoint continues the round.
        self._is_preempted = False

    def on_init_end(self, args: Any, state: Any, control: Any, **kwargs: Any) -> None:
        """The Trainer sends this event only to the callbacks that its constructor receives."""
        with closing(self._consortium):
            self.plan = self._consortium.run_request(Participant.read_plan)
        trainer = trainer_plan.find_trainer()
        args = self._args = trainer_plan.copy_arguments(trainer, args)
        for name, value in self._select_values(args, kwargs["optimizer"], kwargs["lr_scheduler"]).items():
            setattr(args, name, value)
        if trainer_plan.configure_length(trainer, self.plan.last_round, self._steps_per_round):
            self._planned_last_round = self.plan.last_round
        self._has_own_scheduler = kwargs["lr_scheduler"] is not None
        _checkpoint_inner_model(trainer)

    def on_train_begin(
        self, args: Any, state: Any, control: Any, *, model: Any, optimizer: Any, **kwargs: Any
    ) -> None:
        if args.deepspeed or args.fsdp:
            raise InvalidInputError(
                "FedvaultCallback does not support TrainingArguments.deepspeed or fsdp. Use DDP, or shard "
                "the base model with from_pretrained(..., distributed_config=DistributedConfig(fsdp_size=N))"
            )

        # The Trainer has read its arguments for this call before a callback of add_callback can copy them.
        trainer, loop_args = trainer_plan.find_trainer(), args
        if args is not self._args:
            args = self._args = trainer_plan.copy_arguments(trainer, args)
            _checkpoint_inner_model(trainer)
        self._wrap_callbacks(trainer.callback_handler)
        self._is_preempted = False

        def join(participant: Participant) -> _Parent:
            self._round.weights.check_base_model(
                self._base_model_directory, allow_unchecked_model=self._allow_unchecked_model
            )
            return _Parent.from_model(participant.join(), participant)

        with self._handle_event(state):
            saved = msgspec.convert(state.stateful_callbacks.get(_STATE_KEY, {}), _SavedState)
            progress = saved.progress
            progress.round_number = progress.round_number or self._last_progress.round_number
            self._optimizer, self._scheduler = TrainerOptimizer(trainer), kwargs["lr_scheduler"]
            self._round = LocalRound(
                select_weights(model, self._consortium.run_request(lambda participant: participant.spec)),
                self._optimizer,
                progress,
                allow_unchecked_model=self._allow_unchecked_model,
            )
            is_restored = self._round.has_checkpoint_weights(saved.adapter_sample)
            self._schedule = Schedule(
                args, optimizer, self._scheduler, kwargs["train_dataloader"], state.max_steps
            )
            if self._planned_last_round and not self._has_own_scheduler:
                self._schedule.check_resizable()
            if self._has_own_scheduler is None:
                self._has_own_scheduler = self._schedule.is_custom
            self._interval_state, self._origin_step = saved.interval_state, saved.origin_step
            self._data_seed = saved.data_seed if state.epoch % 1 else None
            self._script_values = saved.script_values | self._script_values
            self._round.weights.check_model(
                is_resumed=state.global_step > 0, allow_unchecked_model=self._allow_unchecked_model
            )
            parent = self._consortium.run_request(join)
            if saved.task_id not in ("", parent.task_id):
                # That task may have retracted the training in the optimizer's state.
                _logger.warning("the checkpoint is of another task, so the optimizer's state is cleared")
                self._optimizer.clear_state()
                self._round.progress = Progress(load_dtypes=progress.load_dtypes)
            self._set_parent(parent)
            trainer_plan.warn_of_unused_names(args, self.plan)
            if state.global_step == 0 and (round_count := self._count_planned_rounds()):
                trainer_plan.check_length(state, round_count, self._steps_per_round)
            self._begin_run(state, control, is_restored=is_restored)
            if self._evaluation is not None and not loop_args.eval_on_start:
                loop_args.eval_on_start, self._evaluating_args = True, loop_args

    def on_evaluate(
        self, args: Any, state: Any, control: Any, *, metrics: Any, eval_dataloader: Any, **kwargs: Any
    ) -> None:
        """The Trainer sends this event for each evaluation data set."""
        if self._evaluating_args is not None:
            self._evaluating_args.eval_on_start, self._evaluating_args = False, None
        if self._evaluation is None:
            return
        results = {name.removeprefix("eval_"): value for name, value in metrics.items()}
        if not self._round.holds_parent():
            _logger.warning("not reporting metrics: the optimizer or a callback replaced the global model")
            self._evaluation = None
            return
        if (results.keys() - self._evaluation.keys()) & set(self._reported_metrics):
            self._example_count += _count_examples(eval_dataloader, results)
        self._evaluation |= results

    def on_epoch_begin(self, args: Any, state: Any, control: Any, **kwargs: Any) -> None:
        with self._handle_event(state):
            if self._data_seed is None:
                entropy = args.seed if args.data_seed is None else args.data_seed, state.global_step
                self._data_seed = derive_seed(entropy, self._parent.task_id, self._parent.round_number)
            seed_sampler(kwargs["train_dataloader"], self._data_seed)

    def on_step_begin(self, args: Any, state: Any, control: Any, **kwargs: Any) -> None:
        with self._handle_event(state):
            self._report_metrics()
            if self._round.progress.step_count == 0:
                self._consortium.run_request(lambda participant: participant.deadline.begin_training())
            self._round.begin_step(self._parent.start_tensors)
            if self._planned_last_round:
                # The Trainer would stop at max_steps, before the callback knows whether a round follows.
                state.max_steps = max(state.max_steps, state.global_step + 2)

    def on_pre_optimizer_step(self, args: Any, state: Any, control: Any, **kwargs: Any) -> None:
        with self._handle_event(state):
            self._round.check_gradients()
            if self._has_own_scheduler and not self._is_finished():
                trainer_plan.check_peak_rate(self.plan, self._optimizer.wrapper)

    def on_step_end(self, args: Any, state: Any, control: Any, **kwargs: Any) -> None:
        with self._handle_event(state):
            if self._is_finished():
                # The Trainer runs one step before it reads should_training_stop.
                self._load_parent(state, control)
                return
            if self._interval_state == "empty":
                self._interval_state = "whole"
            if self._scheduled_steps and not (self._steps_per_round or self._schedule.steps_per_epoch):
                # A pass through the stream can be longer, and must not reach the later rounds' rates.
                self._follow_plan(state, min(self._round.progress.step_count, self._scheduled_steps - 1))
            if control.should_training_stop or (self._steps_per_round and self._is_at_boundary(state)):
                self._end_interval(state, control)
            elif self._consortium.run_request(lambda participant: participant.deadline.is_update_due()):
                self._end_round_early(state, control)

    def on_epoch_end(self, args: Any, state: Any, control: Any, **kwargs: Any) -> None:
        with self._handle_event(state):
            # A run that stops within a pass can resume in it.
            if not (control.should_training_stop and state.epoch % 1):
                self._data_seed = None
            if self._steps_per_round is None or control.should_training_stop:
                self._end_interval(state, control)

    def on_train_end(self, args: Any, state: Any, control: Any, **kwargs: Any) -> None:
        if self._is_preempted:
            self._consortium.close()
            self._evaluation = None
            return
        is_adapter_replaced = args.load_best_model_at_end and state.best_model_checkpoint
        with self._handle_event(state):
            self._report_metrics()
            # A stop after on_epoch_end, as by early stopping, leaves the interval open.
            if not is_adapter_replaced:
                self._end_interval(state, control)
        self._consortium.close()
        if round_count := self._count_planned_rounds():
            if state.global_step >= state.max_steps:
                # An epoch of a stream has at least one step.
                steps = self._steps_per_round or (None if self._schedule.steps_per_epoch else 1)
                trainer_plan.check_length(state, round_count, steps)
            _logger.warning(
                "training ended, but the plan has %d more rounds; restart the script", round_count
            )
        if step_count := self._round.progress.step_count:
            if step_count == state.global_step and self._interval_state == "empty":
                raise InvalidInputError(self._round.describe_untrained_round())
            _logger.warning(
                "training ended without an update for round %d; its last %d steps are discarded",
                self._parent.round_number,
                step_count,
            )
        # Training must end with the global model, and even without a step the adapter has the momentum.
        if not is_adapter_replaced:
            self._load_parent(state, control)
        self._evaluation = None
        if self._planned_last_round:
            state.max_steps, state.num_train_epochs = state.global_step, math.ceil(state.epoch)
        self._check_planned_end()

    def _wrap_callbacks(self, handler: Any) -> None:
        """Run directly before and after the optimizer's step, wherever this callback is among the others."""
        if handler is self._handler:
            return
        self._handler, call_event = handler, handler.call_event

        def call_checked_event(event: str, args: Any, state: Any, *arguments: Any, **options: Any) -> Any:
            if event == "on_optimizer_step" and self in handler.callbacks:
                with self._handle_event(state):
                    self._round.end_step()
            control = call_event(event, args, state, *arguments, **options)
            if event == "on_pre_optimizer_step" and self in handler.callbacks:
                with self._handle_event(state):
                    self._round.check_unchanged()
            return control

        handler.call_event = call_checked_event
        for callback in handler.callbacks:
            if manager := getattr(callback, "jit_manager", None):
                manager.execute_jit_checkpoint = partial(
                    self._save_preempted_run, manager.execute_jit_checkpoint
                )

    def _save_preempted_run(self, save_checkpoint: Callable[[], None]) -> None:
        self._is_preempted = True
        save_checkpoint()

    def _check_planned_end(self) -> None:
        """The schedule has reached its end, so the script cannot continue with the task."""
        limit, number = self._planned_last_round, self._parent.round_number
        has_left = self._parent.is_final or (self._last_round is not None and number > self._last_round)
        if limit and number > limit and not has_left:
            raise InvalidInputError(
                f"a proposal has deleted plan.last_round={limit}, so the task continues with round {number}. "
                "Restart the script with its own length, which must exceed that of any checkpoint"
            )

    @property
    def _steps_per_round(self) -> int | None:
        return self.plan.steps or self._default_steps_per_round

    @contextmanager
    def _handle_event(self, state: Any) -> Iterator[None]:
        """Update what the next checkpoint stores. After an exception, the Trainer omits on_train_end."""
        try:
            yield
        except BaseException:
            self._consortium.close()
            self._evaluation = None
            raise
        self._last_progress = self._round.progress
        saved = _SavedState(
            self._round.progress,
            self._interval_state,
            self._origin_step,
            self._parent.task_id,
            self._script_values,
            self._round.get_checkpoint_sample(),
            self._data_seed,
        )
        state.stateful_callbacks[_STATE_KEY] = msgspec.to_builtins(saved)

    def _is_finished(self) -> bool:
        limits = [limit for limit in (self._last_round, self._planned_last_round) if limit is not None]
        return self._parent.is_final or any(self._parent.round_number > limit for limit in limits)

    def _count_planned_rounds(self) -> int:
        """Return how many more rounds this script must train for; 0 if the plan has no last round."""
        if self.plan.last_round is None or self._is_finished():
            return 0
        last_round = min(self.plan.last_round, self._last_round or self.plan.last_round)
        return max(0, last_round - self._parent.round_number + 1)

    def _is_at_boundary(self, state: Any) -> bool:
        steps = self._steps_per_round
        return not ((state.global_step - self._origin_step) % steps if steps else state.epoch % 1)

    def _begin_run(self, state: Any, control: Any, *, is_restored: bool) -> None:
        """Continue the round of a resumed checkpoint if it is still the current one; else load the parent."""
        parent, progress = self._parent, self._round.progress
        if not is_restored:
            _logger.warning(
                "the resume has not restored the checkpoint's adapter, so its training is discarded"
            )
        elif parent.needs_new_training and progress.step_count:
            _logger.warning("the checkpoint may have the plan's momentum, so its training is discarded")
            is_restored = False
        is_current = (
            progress.round_number == parent.round_number and progress.parent_fingerprint == parent.fingerprint
        )
        is_exhausted = state.global_step >= state.max_steps
        is_at_boundary = is_exhausted or self._is_at_boundary(state)
        # After an epoch that a deadline cut short, the Trainer resumes at another batch than it had reached.
        epoch_steps = None if self._steps_per_round else self._schedule.steps_per_epoch
        is_shifted = bool(epoch_steps and self._origin_step % epoch_steps and state.global_step % epoch_steps)
        # After a stream's first pass, it skips the batches of every pass, and so the rest of this one.
        is_shifted |= bool(self._origin_step and not (self._steps_per_round or epoch_steps))
        if is_current and is_restored and progress.step_count and not self._is_finished():
            self._round.weights.restore_frozen_tensors(parent.start_tensors)
            self._follow_plan(state, progress.step_count)
            # The checkpoint of an epoch's last step precedes on_epoch_end, which a resume does not repeat.
            if is_at_boundary:
                self._end_interval(state, control)
        else:
            if not is_current:
                self._data_seed = None
            self._load_parent(state, control)
            self._interval_state = "empty" if is_at_boundary else "partial"
            if not is_at_boundary:
                _logger.warning(
                    "the checkpoint of step %d holds no training for round %d, which starts from the global "
                    "model and continues until it includes a whole epoch or steps_per_round interval",
                    state.global_step,
                    parent.round_number,
                )
        if is_exhausted or is_shifted:
            # The Trainer still runs one step if max_steps lies within an epoch.
            self._interval_state = "partial"

    def _end_round_early(self, state: Any, control: Any) -> None:
        round_number, step_count = self._parent.round_number, self._round.progress.step_count
        _logger.warning("round %d: submitting after %d steps, because it closes", round_number, step_count)
        self._interval_state = "whole"
        self._end_interval(state, control, is_early=True)
        if self._parent.round_number != round_number and self._steps_per_round is None:
            control.should_epoch_stop = True

    def _end_interval(self, state: Any, control: Any, *, is_early: bool = False) -> None:
        """Submit the adapter and load the next parent, unless the round needs another interval."""
        if self._is_preempted:
            return
        interval_state, self._interval_state = self._interval_state, "empty"
        if interval_state == "partial":
            self._follow_plan(state)
        if interval_state != "whole":
            return
        self._round.prepare_update()
        # Every rank takes part in gathering the embeddings of a sharded base model.
        tensors = self._round.weights.get_update(self._parent.start_tensors, self._round.progress.load_dtypes)

        def complete_round(participant: Participant) -> _Parent | None:
            if self._round.has_used_gradient():
                try:
                    model = participant.complete_round(self._parent.round_number, tensors, is_early=is_early)
                    return _Parent.from_model(model, participant)
                except RepeatedUpdateError:
                    if control.should_training_stop:
                        raise
                    return None
                except UnchangedUpdateError:
                    pass
            if self._round.progress.step_count >= _MAX_UNTRAINED_STEP_COUNT:
                raise InvalidInputError(self._round.describe_untrained_round())
            _logger.warning("not submitting yet: %s", self._round.describe_untrained_round())
            return None

        if parent := self._consortium.run_request(complete_round):
            self._origin_step, had_steps = state.global_step, self._steps_per_round is not None
            self._set_parent(parent)
            if had_steps and self._steps_per_round is None:
                # The next round lasts a whole epoch, not the remainder of this one.
                control.should_epoch_stop = True
            self._load_parent(state, control)
        elif self._round.progress.max_learning_rate:
            # The next interval repeats the round's learning rates, unless a warmup kept them all at 0.
            self._follow_plan(state)

    def _set_parent(self, parent: _Parent) -> None:
        self._parent, self.plan = parent, parent.plan
        self._planned_last_round = self._planned_last_round and (
            self.plan.last_round or self._planned_last_round
        )
        trained_round = self._round.progress.round_number
        if self._consortium.run_request(lambda participant: participant.needs_state_reset(trained_round)):
            self._optimizer.clear_state()
        if not self._is_finished():
            is_custom = bool(self._has_own_scheduler) and self._schedule.is_custom
            trainer_plan.check_arguments_match(self.plan, self._args, is_custom)
            if is_custom and "learning_rate" in self.plan.hyperparameters:
                self._schedule.check_peak_factor()
            trainer = self._args, self._optimizer.wrapper, self._scheduler
            trainer_plan.apply_hyperparameters(self._select_values(*trainer), *trainer, self._schedule)

    def _select_values(self, args: Any, optimizer: Any, scheduler: Any) -> dict[str, Any]:
        current = trainer_plan.read_values(args, optimizer, scheduler)
        return trainer_plan.select_values(self.plan, current, self._script_values)

    def _follow_plan(self, state: Any, completed_step_count: int = 0) -> None:
        """Set the schedule and the run's length. Both omit abandoned rounds, and ignore missed steps.

        So a member that was slow, absent or restarted has the same learning rate as the others.
        """
        parent = self._parent
        steps = self._steps_per_round or self._schedule.steps_per_epoch or self._scheduled_steps
        last_round = self.plan.last_round or self._planned_last_round
        if not (steps and last_round) or self._is_finished():
            return
        self._scheduled_steps = steps
        step = (parent.round_number - 1 - parent.abandoned_round_count) * steps + completed_step_count % steps
        step_count = (last_round - parent.abandoned_round_count) * steps
        self._schedule.align_position(step, step_count)
        if self._planned_last_round:
            state.compute_steps(self._args, step_count)
            state.max_steps = state.global_step + step_count - step
            state.num_train_epochs = math.ceil(state.max_steps / (self._schedule.steps_per_epoch or math.inf))
            trainer_plan.set_reported_length(self._args, step_count // steps, self._steps_per_round)

    def _load_parent(self, state: Any, control: Any) -> None:
        parent = self._parent
        self._round.load_parent(parent.round_number, parent.fingerprint, parent.tensors)
        self._follow_plan(state)
        if self._reported_metrics and self._evaluated_round != parent.model_round:
            self._evaluation, self._example_count, self._evaluated_round = {}, 0, parent.model_round
            control.should_evaluate = True
        if self._is_finished():
            control.should_training_stop = True

    def _report_metrics(self) -> None:
        results, self._evaluation = self._evaluation, None
        if results:
            metrics, round_number = select_metrics(results, self._reported_metrics), self._parent.model_round
            self._consortium.run_request(
                lambda participant: participant.report_metrics(round_number, metrics, self._example_count)
            )


def _checkpoint_inner_model(trainer: Any) -> None:
    """For a compiled PeftModel, the Trainer would save no tensor of the adapter, and load a whole model."""
    if not hasattr(trainer.model, "_orig_mod") or not hasattr(trainer.model, "peft_config"):
        return
    save = trainer._save

    def get_model() -> Any:
        """With model_init, each call of Trainer.train creates another model."""
        return unwrap_model(trainer.model)

    trainer._save = lambda directory=None, state_dict=None: save(directory, get_model().state_dict())
    trainer._load_from_checkpoint = lambda directory: load_adapter_checkpoint(get_model(), directory)
    trainer._load_best_model = lambda: load_adapter_checkpoint(
        get_model(), trainer.state.best_model_checkpoint
    )


def _count_examples(dataloader: Any, results: dict[str, Any]) -> int:
    """For a data set without a length, the Trainer gives only a duration and a rate."""
    with suppress(TypeError):
        return len(dataloader.dataset)
    prefix = next(name for name in results if name.endswith("runtime")).removesuffix("runtime")
    return max(1, round(float(results[f"{prefix}runtime"] * results[f"{prefix}samples_per_second"])))
