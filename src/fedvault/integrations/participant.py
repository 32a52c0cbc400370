"""One member's participation in consecutive rounds, across crashes, outages and missed rounds."""

import logging
import os
import shutil
import time
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any, TypeVar

from fedvault.adapters.payload import PayloadLayout
from fedvault.adapters.reader import build_payload
from fedvault.adapters.writer import save_adapter
from fedvault.client.api import Client
from fedvault.client.results import Model
from fedvault.errors import InvalidInputError, RefusedError, UnavailableError
from fedvault.integrations.updates import Tensors, check_changed
from fedvault.runtime.arguments import RoundNumber, check_arguments
from fedvault.runtime.files import create_directory

T = TypeVar("T")

PENDING_DIRECTORY_NAME = "pending-updates"
# Below the timeouts of torch.distributed, so that `before_attempt` can keep the other ranks from timing out.
_ATTEMPT_TIMEOUT_SECONDS = 300.0
_RETRY_DELAY_SECONDS = 1.0

_logger = logging.getLogger(__name__)


class Participant:
    """Alternates between `join` or `complete_round`, which return a global model, and the caller's training.

    A home signs one fingerprint per round, and training does not reproduce its bytes. So each update is
    durable in the home before it is signed, and a restarted process submits that copy again.
    `timeout` bounds each request with its retries, in seconds; None retries without a limit.
    """

    @check_arguments
    def __init__(
        self,
        home: str | os.PathLike[str],
        *,
        timeout: float | None = None,
        before_attempt: Callable[[], object] = lambda: None,
    ) -> None:
        self._timeout = timeout
        self._before_attempt = before_attempt
        self._client = Client(home)
        self._pending_directory = self._client.home.directory / PENDING_DIRECTORY_NAME
        self.spec = self._client.home.genesis.spec
        self._parent: Model | None = None

    def close(self) -> None:
        self._client.close()

    def join(self) -> Model:
        """Return the model to train from, after completing the round that an earlier process trained for."""
        while True:
            model = self._retry(lambda timeout: self._client.get_model(timeout=timeout))
            if not self._get_pending_path(model.next_round).is_dir():
                self._remove_pending_updates(model.next_round)
                self._parent = model
                return model
            _logger.info("round %d: submitting the update of an earlier process", model.next_round)
            self._finish_round(model.next_round)

    def read_earlier_weights(self, parent: Model) -> list[Tensors]:
        """Return what a new process may have loaded instead of `parent`: model 0 and the member's input."""
        if parent.round_number == 0:
            return []
        member = self._client.home.name
        weights: list[Tensors] = [self._client.get_model(0).tensors]
        if any(item.member == member for item in parent.manifest.inputs):
            weights.append(self._client.get_update(parent.round_number, member).tensors)
        return weights

    @check_arguments
    def complete_round(self, round_number: RoundNumber, tensors: Mapping[str, Any]) -> Model:
        """Submit `tensors`, wait for the round to end and return the model to train from next.

        A late update is discarded: it derives from an outdated model, so no later round may use it.
        Raises InvalidInputError, and signs nothing, unless the last returned model is the parent of
        `round_number` and differs from `tensors`.
        """
        if self._parent is None or self._parent.next_round != round_number:
            raise InvalidInputError(
                f"round_number is {round_number}, expected next_round of the model that join or "
                "complete_round returned last"
            )
        payload = build_payload(tensors, self.spec)
        check_changed(PayloadLayout(self.spec).get_tensors(payload), self._parent.tensors)
        pending_path = self._get_pending_path(round_number)
        if not pending_path.is_dir():
            create_directory(self._pending_directory, 0o700)
            save_adapter(pending_path, payload, self.spec)
        self._finish_round(round_number)
        return self.join()

    def _get_pending_path(self, round_number: int) -> Path:
        return self._pending_directory / f"round-{round_number}"

    def _remove_pending_updates(self, next_round: int) -> None:
        """Also remove the temporary directories, `.round-N.*.tmp`, of processes that were killed."""
        for path in self._pending_directory.glob("*round-*"):
            number = path.name.partition("round-")[2].partition(".")[0]
            if number.isdecimal() and int(number) < next_round:
                shutil.rmtree(path, ignore_errors=True)

    def _finish_round(self, round_number: int) -> None:
        """Submit the pending update, and wait until the round has ended.

        The round's model is not read: the round may have none, and after a rollback or a long outage the
        next round starts from another.
        """
        client, path = self._client, self._get_pending_path(round_number)
        try:
            self._retry(lambda timeout: client.submit_update(path, round_number, timeout=timeout))
            _logger.info("round %d: the update is saved", round_number)
        except RefusedError as error:
            if error.code not in ("round_closed", "conflict", "replay"):
                raise
            _logger.warning("round %d continues without this update: %s", round_number, error)
        ledger = client.session.ledger
        self._retry(lambda timeout: client.run(ledger.wait_for_head(min_round=round_number + 1), timeout))

    def _retry(self, request: Callable[[float], T]) -> T:
        deadline = time.monotonic() + (float("inf") if self._timeout is None else self._timeout)
        while True:
            self._before_attempt()
            try:
                return request(min(_ATTEMPT_TIMEOUT_SECONDS, deadline - time.monotonic()))
            except UnavailableError as error:
                if deadline - time.monotonic() < 2 * _RETRY_DELAY_SECONDS:
                    raise
                _logger.warning("retrying: %s", error)
                time.sleep(_RETRY_DELAY_SECONDS)
