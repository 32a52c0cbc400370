"""One member of a benchmark: a long-lived client that submits generated updates at given times."""

import signal
import time
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path

from blake3 import blake3

from fedvault.adapters.payload import PayloadLayout
from fedvault.adapters.synthetic import generate_update
from fedvault.client.api import Client
from fedvault.errors import FedvaultError


@dataclass(frozen=True)
class MemberTimes:
    """Unix times of the call, of its certificate, and of holding the verified model, and the stages."""

    submitted_at: float
    saved_at: float
    model_at: float
    stages: list[tuple[float, str]]


class Member:
    def __init__(self, home: Path, member_index: int, timeout: float) -> None:
        self._member_index, self._timeout = member_index, timeout
        self._stages: list[tuple[float, str]] = []
        self._client = Client(home, lambda stage: self._stages.append((time.time(), stage)))
        self._model = self._client.get_model(timeout=timeout)
        self._buffer = PayloadLayout(self._model.spec).create_buffer()

    def prepare_update(self) -> str:
        """Generate the next update in place of training, and return the BLAKE3 of the model that it holds."""
        model = self._model
        self._update = generate_update(
            model.spec, model.tensors, self._member_index, model.next_round, output=self._buffer
        )
        return blake3(model.payload).hexdigest()

    def run_round(self, submit_at: float) -> MemberTimes:
        round_number = self._model.next_round
        del self._model
        self._stages.clear()
        time.sleep(max(0.0, submit_at - time.time()))
        submitted_at = time.time()
        self._client.submit_update(self._update, round_number, timeout=self._timeout)
        saved_at = time.time()
        self._model = self._client.wait_for_model(round_number, self._timeout)
        return MemberTimes(submitted_at, saved_at, time.time(), self._stages)


def serve_member(connection: Connection, home: Path, member_index: int, timeout: float) -> None:
    """Answer each (method name, arguments) with its result, or with the error that ends this process."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    try:
        member = Member(home, member_index, timeout)
        while True:
            method_name, arguments = connection.recv()
            connection.send(getattr(member, method_name)(*arguments))
    except FedvaultError as error:
        connection.send(error)
    except (EOFError, ConnectionError):
        pass
