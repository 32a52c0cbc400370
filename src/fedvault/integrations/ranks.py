"""Gives every rank of a torch.distributed job the results of rank 0's requests to the consortium."""

import os
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, TypeVar, cast

import torch.distributed

from fedvault.errors import FedvaultError, create_error
from fedvault.integrations.participant import Participant

T = TypeVar("T")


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

    def __init__(self, home: str | os.PathLike[str], task: str | None, timeout: float | None) -> None:
        self._home, self._task, self._timeout = home, task, timeout
        self._participant: Participant | None = None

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
                    self._home,
                    task=self._task,
                    timeout=self._timeout,
                    before_attempt=lambda: _broadcast(None),
                )
            result = request(self._participant)
        except FedvaultError as error:
            _broadcast(_Reply(error=(error.code, str(error))))
            raise
        _broadcast(_Reply(result))
        return result
