"""One member of a benchmark: a long-lived client that submits generated updates at given times."""

import time
from collections.abc import Sequence
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from blake3 import blake3

from fedvault.adapters.payload import PayloadLayout
from fedvault.client.api import Client
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.local_cluster.bench.traffic import Schedule
from fedvault.local_cluster.emulation.namespaces import set_namespace
from fedvault.local_cluster.synthetic import generate_update
from fedvault.runtime.host_resources import raise_descriptor_limit


@dataclass(frozen=True)
class MemberTimes:
    """Unix times of the call, of its certificate, and of holding the verified model, and the stages."""

    submitted_at: float
    saved_at: float
    model_at: float
    stages: list[tuple[float, str]]


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0.0, unix_time - time.time()))


class SimulatedMember:
    def __init__(self, home: Path, member_index: int, timeout: float, task: str = DEFAULT_TASK) -> None:
        self._member_index, self._timeout = member_index, timeout
        self._stages: list[tuple[float, str]] = []
        self._client = Client(home, lambda stage: self._stages.append((time.time(), stage)), task=task)
        self._model = self._client.get_model(timeout=timeout)
        self._buffer = PayloadLayout(self._model.spec).create_buffer()

    def hash_model(self) -> str:
        """Return the BLAKE3 of the model that the member holds."""
        return blake3(self._model.payload).hexdigest()

    def prepare_update(self, norm_factor: float) -> None:
        """Generate the next update in place of training."""
        model = self._model
        self._update = generate_update(
            model.spec,
            model.tensors,
            self._member_index,
            model.next_round,
            norm_factor=norm_factor,
            output=self._buffer,
        )

    def run_round(self, start: float, schedule: Schedule) -> MemberTimes:
        round_number = self._model.next_round
        self._stages.clear()
        sleep_until(start + schedule.submit_seconds)
        submitted_at = time.time()
        self._client.submit_update(self._update, parent=self._model, timeout=self._timeout)
        saved_at = time.time()
        del self._model
        if schedule.revoke_seconds is not None:
            stage_count = len(self._stages)
            sleep_until(start + schedule.revoke_seconds)
            self._client.revoke_update(round_number, "benchmark", timeout=self._timeout)
            del self._stages[stage_count:]
        self._model = self._client.wait_for_model(round_number, self._timeout)
        return MemberTimes(submitted_at, saved_at, time.time(), self._stages)


class MemberLocation(NamedTuple):
    """A simulated member's home, and on a test network the namespace of its host."""

    home: Path
    member_index: int
    namespace_path: Path | None
    task: str = DEFAULT_TASK


class MemberGroup:
    """The simulated members of one process, each with its own client. A list has one item per member."""

    def __init__(self, locations: Sequence[MemberLocation], timeout: float) -> None:
        raise_descriptor_limit()
        self._members = []
        for home, member_index, namespace_path, task in locations:
            if namespace_path:
                # The client's thread, which opens its sockets, inherits the namespace.
                with open(namespace_path, "rb") as namespace:
                    set_namespace(namespace.fileno())
            self._members.append(SimulatedMember(home, member_index, timeout, task))
        self._executor = ThreadPoolExecutor(len(locations))

    def hash_models(self) -> list[str]:
        return [member.hash_model() for member in self._members]

    def prepare_updates(self, norm_factors: Sequence[float]) -> None:
        for member, norm_factor in zip(self._members, norm_factors, strict=True):
            member.prepare_update(norm_factor)

    def run_round(self, start: float, schedules: Sequence[Schedule]) -> list[MemberTimes]:
        """Raise the first error at once, because the other members wait for the failed one's update."""
        futures = [
            self._executor.submit(member.run_round, start, schedule)
            for member, schedule in zip(self._members, schedules, strict=True)
        ]
        for future in wait(futures, return_when=FIRST_EXCEPTION).done:
            future.result()
        return [future.result() for future in futures]
