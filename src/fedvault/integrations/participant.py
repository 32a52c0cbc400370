"""One member's participation in consecutive rounds, across crashes, outages and missed rounds."""

import logging
import math
import os
import time
from collections import Counter
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import cached_property, partial
from typing import Any, TypeVar

from msgspec.structs import replace

from fedvault.client.api import Client
from fedvault.client.results import Certificate, Model
from fedvault.client.submitting.near_copies import NearCopyError, ScaledCopyError
from fedvault.client.submitting.parent_checks import WrongParentError, wait_for_resolution
from fedvault.errors import FedvaultError, InvalidInputError, RefusedError, UnavailableError
from fedvault.formats.model_formats import get_model_format
from fedvault.formats.plans import Plan, parse_plan
from fedvault.formats.spec import AdapterSpec
from fedvault.formats.state import ModelReference
from fedvault.integrations.deadlines import Deadline, RoundTime
from fedvault.integrations.updates import (
    RepeatedUpdateError,
    Tensors,
    add_momentum,
    check_changed,
    convert_update,
    randomize_change,
)
from fedvault.ledger.heads import Head
from fedvault.ledger.training.retractions import list_ancestor_rounds
from fedvault.runtime.arguments import RoundNumber, check_arguments

T = TypeVar("T")

RETRY_DELAY_SECONDS = 1.0
# Training continues without the results of these requests.
_POLL_TIMEOUT_SECONDS = 10.0
_REPORT_TIMEOUT_SECONDS = 120.0
MOMENTUM_TIMEOUT_SECONDS = 60.0
# Each earlier run of the same script causes one refusal. Training that no longer changes causes all of them.
_MAX_REPLAY_COUNT = 8

_logger = logging.getLogger(__name__)


def _select_trained_tensors(model: Model) -> Tensors:
    """Running statistics are estimates, not steps of an optimizer, and a variance must stay nonnegative."""
    model_format = get_model_format(model.spec)
    kept_names = {*model_format.map_constants(), *model_format.scale_exponents, *model_format.nonnegative}
    return {name: values for name, values in model.checkpoint_tensors.items() if name not in kept_names}


def _has_momentum(model: Model) -> bool:
    return bool(model.plan.momentum) and not model.is_final and model.manifest.parent is not None


def _compute_start_tensors(model: Model, previous: Model | None) -> Tensors:
    """The result depends only on `model` and its own parent, which no rollback to `model` abandons.

    So a restart, a missed round or a round without a model needs no state and no special case.
    """
    if previous is None:
        return model.checkpoint_tensors
    return {
        **model.checkpoint_tensors,
        **add_momentum(_select_trained_tensors(model), previous.checkpoint_tensors, model.plan.momentum),
    }


class Participant:
    """One member's part in a task's rounds, which both integrations use.

    The caller alternates between training and `join` or `complete_round`, which return a global model.

    The caller trains from `start_tensors`: that model, with the plan's momentum.
    A home signs one fingerprint per round, and training does not reproduce its bytes. So a restarted process
    first completes the submission in the home's outbox.
    `timeout` bounds each request with its retries, in seconds; None retries without a limit.
    """

    @check_arguments
    def __init__(
        self,
        home: str | os.PathLike[str],
        *,
        task: str | None = None,
        gateway: str | None = None,
        timeout: float | None = None,
    ) -> None:
        self._timeout = timeout
        self._client = Client(home, task=task, gateway=gateway)
        self._parent: Model | None = None
        self._replay_counts = Counter[int]()
        self._earlier_round = 0
        self.start_tensors: Tensors = {}
        # Whether a masked update gets its noise only if it is trained from `start_tensors`, because the
        # plan's momentum is unknown. Training that an earlier process has begun may have that momentum.
        self.needs_new_training = False
        self.deadline = Deadline(self._read_round_time)

    def close(self) -> None:
        self._client.close()

    @property
    def task_id(self) -> str:
        """The consortium and the task."""
        assert self._parent is not None
        return f"{self._parent.consortium_id}/{self._parent.task}"

    @cached_property
    def spec(self) -> AdapterSpec:
        if self._parent:
            return self._parent.spec
        return self._client.home.genesis.get_definition(self._retry(self._read_head).config).spec

    def read_plan(self) -> Plan:
        """Return the latest plan with the current round's hyperparameters, without waiting for a round."""
        head = self._retry(self._read_head)
        plan, round_plan = (parse_plan(config.task.plan) for config in (head.config, head.round_config))
        return replace(plan, hyperparameters=round_plan.hyperparameters)

    def join(self, min_round: int = 1) -> Model:
        """Return the model to train from, after completing the round that an earlier process trained for.

        This waits until the task runs a round for which the member is eligible, or has finished.
        Raises InvalidInputError if the member must name its task and has not.
        """
        if self._parent is None:
            self._retry(lambda timeout: self._client.check_task_named(timeout=timeout))
            # A task that is created later does not make this run's task ambiguous.
            self._client.session.is_task_named = True
            self._earlier_round = self._client.read_last_round()
        while True:
            model = self._retry(partial(self._client.wait_for_parent, min_round))
            if previous := self._find_previous_model(model):
                self._share_previous_model(model, previous)
            if model.is_final or not self._finish_earlier_update(model):
                break
            min_round = model.next_round + 1
        if previous is None:
            # An earlier process may have added momentum, so its update must be finished before this.
            self._share_previous_model(model, None)
        is_masked = self._client.session.ledger.head.round_config.is_masked
        self.needs_new_training = is_masked and previous is None and _has_momentum(model)
        self.start_tensors, self._parent = _compute_start_tensors(model, previous), model
        self.deadline.begin_round(model.next_round)
        return model

    def count_abandoned_rounds(self) -> int:
        """Return how many rounds before the current one a rollback has removed from its ancestry."""
        assert self._parent is not None
        rounds = list_ancestor_rounds(self._parent.ancestry.rollbacks, self._parent.next_round)
        return self._parent.next_round + 1 - sum(map(len, rounds))

    def needs_state_reset(self, trained_round: int) -> bool:
        """Return and log whether the optimizer's state of `trained_round` holds retracted training.

        Its moments would add that training to the next update. A state of unknown age has `trained_round` 0.
        """
        if cause := self._find_retraction(trained_round):
            level = logging.WARNING if trained_round else logging.INFO
            _logger.log(level, "%s, so the optimizer's state is cleared", cause)
        return cause is not None

    def read_training_seconds(self) -> float:
        """Return how long the member can train for the current round without interruption."""
        return self._retry(lambda timeout: self.deadline.read_training_seconds())

    def report_metrics(self, round_number: int, metrics: Mapping[str, float], example_count: int) -> None:
        """Publish an evaluation of that round's model. A refusal or an outage does not stop the training."""
        if not all(map(math.isfinite, metrics.values())):
            _logger.warning("not reporting the non-finite metrics %s of model %d", metrics, round_number)
            return
        try:
            timeout = self._limit_timeout(_REPORT_TIMEOUT_SECONDS)
            self._client.report_metrics(round_number, metrics, example_count, timeout=timeout)
        except (RefusedError, UnavailableError) as error:
            # After a restart, the report of the earlier process stands.
            if error.code != "conflict":
                _logger.warning("cannot report the metrics of model %d: %s", round_number, error)

    @check_arguments
    def complete_round(
        self, round_number: RoundNumber, tensors: Mapping[str, Any], *, is_early: bool = False
    ) -> Model:
        """Submit `tensors`, wait for the round to end and return the model to train from next.

        A late update is discarded: it derives from an outdated model, so no later round may use it.
        Raises InvalidInputError, and signs nothing, unless the last returned model is the parent of
        `round_number`, and `tensors` differs from it and from `start_tensors`. Raises RepeatedUpdateError
        instead of waiting for a round that still lacks the member's update, and in the end RefusedError.
        An update that `is_early`, because the round closes, can be a few steps from the previous one, so
        its refusal does not count. If further training does not end the refusals as a near copy, the update
        is randomized, so that it cancels in no difference of two sums (journal/2623).
        """
        if self._parent is None or self._parent.next_round != round_number:
            raise InvalidInputError(
                f"round_number is {round_number}, expected next_round of the model that join or "
                "complete_round returned last"
            )
        start_time = time.monotonic()
        update: Tensors = convert_update(tensors, self.spec)
        for untrained in (self._parent.checkpoint_tensors, self.start_tensors):
            check_changed(update, untrained)
        submit = partial(self._client.submit_update, parent=self._parent, max_round=round_number)
        try:
            self._submit_update(
                round_number, lambda timeout: submit(update, timeout=timeout), is_early=is_early
            )
        except NearCopyError as error:
            _logger.warning("round %d gets the update with random factors, because %s", round_number, error)
            randomized = randomize_change(update, _select_trained_tensors(self._parent))
            self._submit_update(round_number, lambda timeout: submit(randomized, timeout=timeout))
        self.deadline.submission_seconds = time.monotonic() - start_time
        return self.join(round_number + 1)

    def _find_retraction(self, trained_round: int) -> str | None:
        parent = self._parent
        assert parent is not None
        for rollback in reversed(parent.ancestry.rollbacks):
            if rollback.ended_round >= trained_round:
                return f"a rollback in round {rollback.ended_round} restored model {rollback.restored_round}"
        if not trained_round:
            # The script may have stored the state itself, also in another task.
            if self._client.session.ledger.head.state.all_rollbacks:
                return "the consortium has had a rollback"
            trained_round = self._earlier_round
        is_input = any(item.member == self._client.home.name for item in parent.manifest.inputs)
        if trained_round and not (is_input and parent.round_number == trained_round):
            # The member may have no update in that round.
            with suppress(RefusedError):
                outcome = self._retry(
                    lambda timeout: self._client.get_outcome(trained_round, timeout=timeout)
                )
                if outcome.state == "revoked":
                    return f"the update of round {trained_round} was revoked"
        return None

    def _limit_timeout(self, seconds: float) -> float:
        return seconds if self._timeout is None else min(seconds, self._timeout)

    def _read_head(self, timeout: float | None) -> Head:
        return self._client.run(self._client.session.ledger.read_barrier(), timeout)

    def _read_round_time(self, round_number: int) -> RoundTime:
        seconds_left = self._client.get_time_left(
            round_number, timeout=self._limit_timeout(_POLL_TIMEOUT_SECONDS)
        )
        return RoundTime(seconds_left, self._client.session.ledger.head.round_config.rounds.deadline_seconds)

    def _find_previous_model(self, model: Model) -> Model | None:
        """Return the parent of `model`, or None if training starts without momentum."""
        if not _has_momentum(model):
            return None
        if self._parent and self._parent.fingerprint == model.manifest.parent:
            return self._parent
        try:
            return self._read_parent_of_model(model)
        except FedvaultError as error:
            # That model may be lost, or date from before the member joined.
            _logger.warning("round %d starts without momentum: %s", model.next_round, error)
            return None

    def _share_previous_model(self, model: Model, previous: Model | None) -> None:
        """With `previous`, the session finds a masked update's grid without another download."""
        if (session := self._client.session).ledger.head.round_config.is_masked:
            reference = ModelReference(model.round_number, bytes.fromhex(model.fingerprint))
            session.previous_models = {reference: previous.payload if previous else None}

    def _read_parent_of_model(self, model: Model) -> Model:
        timeout = self._limit_timeout(MOMENTUM_TIMEOUT_SECONDS)
        round_number = self._client.get_round(model.round_number, timeout=timeout).parent_round
        return self._client.get_model(round_number, timeout=timeout)

    def _finish_earlier_update(self, parent: Model) -> bool:
        """Submit what an earlier process has left pending. Return whether the round takes no other update."""
        number, client = parent.next_round, self._client
        try:
            if self._submit_update(number, lambda timeout: client.finish_update(parent, timeout=timeout)):
                return True
        except (RepeatedUpdateError, NearCopyError):
            return False
        if client.read_last_round() < number:
            return False
        # A saved update leaves the outbox, so only the ledger shows whether the earlier process has one.
        updates = self._retry(lambda timeout: client.get_round(number, timeout=timeout)).updates
        return any(item.member == client.home.name for item in updates)

    def _submit_on_valid_parent(
        self, submit: Callable[[float | None], Certificate | None], timeout: float | None
    ) -> Certificate | None:
        """A round on a refused parent gets no update, so it would not end after a dispute's dismissal."""
        while True:
            try:
                return submit(timeout)
            except WrongParentError as error:
                _logger.warning("waiting for a rollback or the dismissal of a dispute: %s", error)
                self._client.run(wait_for_resolution(self._client.session, error.head), timeout)

    def _submit_update(
        self,
        round_number: int,
        submit: Callable[[float | None], Certificate | None],
        *,
        is_early: bool = False,
    ) -> bool:
        """Return False if `submit` had no update. Return True if it is saved, or has missed its round."""
        try:
            if self._retry(partial(self._submit_on_valid_parent, submit)) is None:
                return False
            _logger.info("round %d: the update is saved", round_number)
        except RefusedError as error:
            if error.code == "replay" and not isinstance(error, ScaledCopyError):
                self._replay_counts[round_number] += 0 if is_early else 1
                if self._replay_counts[round_number] <= _MAX_REPLAY_COUNT:
                    _logger.warning("round %d needs further training: %s", round_number, error)
                    raise RepeatedUpdateError(str(error), error.code) from error
            if error.code not in ("round_closed", "conflict", "task_finished", "erased"):
                raise
            _logger.warning("round %d continues without this update: %s", round_number, error)
        return True

    def _retry(self, request: Callable[[float | None], T]) -> T:
        """An attempt gets all of the remaining time, because a cancelled transfer would start again."""
        deadline = time.monotonic() + (math.inf if self._timeout is None else self._timeout)
        while True:
            try:
                return request(None if self._timeout is None else max(0.0, deadline - time.monotonic()))
            except UnavailableError as error:
                if deadline - time.monotonic() < 2 * RETRY_DELAY_SECONDS:
                    raise
                _logger.warning("retrying: %s", error)
                time.sleep(RETRY_DELAY_SECONDS)
