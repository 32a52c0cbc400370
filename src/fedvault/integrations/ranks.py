"""Gives every rank of a torch.distributed job the results of rank 0's requests to the consortium."""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import dataclass
from typing import Any, TypeVar, cast

import torch.distributed

from fedvault.errors import FedvaultError, create_error
from fedvault.integrations.participant import Participant

T = TypeVar("T")

# A collective operation of torch.distributed times out after 600 s or more by default.
HEARTBEAT_SECONDS = 60.0


@dataclass(frozen=True)
class _Reply:
    result: Any = None
    error: tuple[str, str] | None = None


def _is_distributed() -> bool:
    return bool(torch.distributed.is_available() and torch.distributed.is_initialized())


def _broadcast(reply: _Reply | None) -> _Reply | None:
    """Return rank 0's `reply` on every rank. None means that rank 0 is still waiting."""
    replies = [reply]
    if _is_distributed():
        torch.distributed.broadcast_object_list(replies, src=0)
    return replies[0]


class SharedParticipant:
    """A Participant on rank 0, which opens at the first request after each `close`."""

    def __init__(
        self,
        home: str | os.PathLike[str],
        task: str | None,
        timeout: float | None,
        gateway: str | None = None,
    ) -> None:
        self._home, self._task, self._timeout, self._gateway = home, task, timeout, gateway
        self._participant: Participant | None = None
        self._executor = ThreadPoolExecutor(1, "fedvault-request")

    def close(self) -> None:
        if self._participant is not None:
            self._participant.close()
            self._participant = None

    def run_request(self, request: Callable[[Participant], T]) -> T:
        """Run `request` on rank 0, and return its result or raise its failure on every rank."""
        if _is_distributed() and torch.distributed.get_rank() != 0:
            while (reply := _broadcast(None)) is None:
                pass
            if reply.error:
                raise create_error(*reply.error)
            return cast(T, reply.result)
        try:
            if self._participant is None:
                self._participant = Participant(
                    self._home, task=self._task, gateway=self._gateway, timeout=self._timeout
                )
            result = self._run_with_heartbeats(request, self._participant)
        except FedvaultError as error:
            _broadcast(_Reply(error=(error.code, str(error))))
            raise
        _broadcast(_Reply(result))
        return result

    def _run_with_heartbeats(self, request: Callable[[Participant], T], participant: Participant) -> T:
        """The broadcasts stay on the calling thread, which has selected this rank's device."""
        if not _is_distributed():
            return request(participant)
        future = self._executor.submit(request, participant)
        while not wait([future], HEARTBEAT_SECONDS).done:
            _broadcast(None)
        return future.result()
