"""One round's workspaces in the worker processes, and which of them has each slice."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import count, starmap
from typing import Any, Concatenate, ParamSpec, TypeVar

from msgspec.structs import replace

from fedvault.coordination.inputs import compute_reading_limit
from fedvault.coordination.view import RoundView
from fedvault.runtime.tasks import gather_all
from fedvault.services.aggregator.slice_store import compute_round_memory_limit
from fedvault.services.aggregator.worker_reads import ReadingWorkspace, WorkerState
from fedvault.services.aggregator.workspace import Formula, MaskedFormula, ModelSlice, UpdateKey, Workspace
from fedvault.services.workers import Worker
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.geometry import Geometry

R = TypeVar("R")
P = ParamSpec("P")

# Each worker sends each holder its own request, which costs as much CPU time as 200 kB of its reply. So only
# as many workers are used as have requests of about this size.
TARGET_REQUEST_BYTES = 700_000
# The slices of one projection are in memory together, also those from the disk.
MAX_SLICES_PER_CALL = 10
# What a busy worker needs besides its slices. A round's workers together need at most its memory limit again.
WORKER_BUFFER_BYTES = 64 * 10**6

_workspace_ids = count()


def assign_slices(groups: Sequence[Sequence[int]], worker_count: int, run_length: int) -> dict[int, int]:
    """Return each slice's worker. A group is read together, and split into runs of about `run_length`.

    All groups use the first group's workers, so each worker's scheduler puts its active reads first.
    """
    worker_indexes, next_index = dict[int, int](), 0
    worker_count = max(1, min(worker_count, round(len(groups[0]) / run_length)))
    for group in groups:
        run_count = max(1, min(worker_count, round(len(group) / run_length)))
        for position, index in enumerate(group):
            worker_indexes[index] = (next_index + position * run_count // len(group)) % worker_count
        next_index += run_count
    return worker_indexes


class RoundWorkers:
    """A ReadingWorkspace in each of `workers`. A slice stays with one worker until the round ends."""

    def __init__(self, workers: Sequence[Worker], view: RoundView) -> None:
        self.max_memory_bytes = compute_round_memory_limit(len(view.round_config.trainers))
        self._workers, self._id = workers, next(_workspace_ids)
        self._worker_indexes: dict[int, int] = {}
        self._connections: list[asyncio.Future[None]] = []
        self._is_in_tail = False
        for worker in workers:
            worker.submit_call(
                WorkerState.open_workspace,
                self._id,
                view.genesis.consortium_id,
                view.definition.spec,
                view.is_masked,
                compute_reading_limit(view.round_config),
                self.max_memory_bytes,
            )
        self._assign_partitions(view)

    def add_slices(self, slices: range, view: RoundView) -> None:
        """Give `slices` workers, even if `view` is newer than their job and no longer lists them."""
        if not all(index in self._worker_indexes for index in slices):
            self._assign_partitions(view)
            self._worker_indexes = dict.fromkeys(slices, 0) | self._worker_indexes

    def _assign_partitions(self, view: RoundView) -> None:
        """Assign the slices that `view` adds to this machine, and connect their workers to the nodes."""
        groups: defaultdict[int, list[int]] = defaultdict(list)
        for partition in view.own_partitions:
            rank = view.get_standby_rank(partition)
            groups[-1 if rank is None else rank] += partition.slices
        if all(index in self._worker_indexes for group in groups.values() for index in group):
            return
        chunk_bytes = Geometry(replace(view.model_header, size=view.input_shape)).chunk_bytes
        run_length = max(1, round(TARGET_REQUEST_BYTES / chunk_bytes))
        worker_count = min(len(self._workers), self.max_memory_bytes // WORKER_BUFFER_BYTES)
        added = assign_slices([groups[rank] for rank in sorted(groups)], worker_count, run_length)
        slice_counts = Counter(added[index] for index in groups[min(groups)])
        nodes = [node.endpoint for node in view.config.nodes.values() if node.state != "lost"]
        self._connections += (
            self.submit_call(
                worker_index,
                ReadingWorkspace.connect_nodes,
                nodes,
                slice_count * chunk_bytes,
                1 / len(slice_counts),
            )
            for worker_index, slice_count in slice_counts.items()
        )
        self._worker_indexes = added | self._worker_indexes

    def start_tail(self) -> None:
        if not self._is_in_tail:
            self._is_in_tail = True
            for worker_index in range(len(self._workers)):
                self.submit_call(worker_index, ReadingWorkspace.start_tail)

    def split_slices(self, indexes: Iterable[int]) -> dict[int, list[int]]:
        """Return `indexes` by the index of their worker."""
        parts: dict[int, list[int]] = {}
        for index in indexes:
            parts.setdefault(self._worker_indexes[index], []).append(index)
        return parts

    def submit_call(
        self,
        worker_index: int,
        method: Callable[Concatenate[ReadingWorkspace, P], object],
        *arguments: P.args,
        **_: P.kwargs,
    ) -> "asyncio.Future[Any]":
        return self._workers[worker_index].submit_call(
            WorkerState.call_workspace, self._id, method, *arguments
        )

    async def call_method(
        self,
        method: Callable[Concatenate[Workspace, int, P], R],
        slice_index: int,
        *arguments: P.args,
        **keywords: P.kwargs,
    ) -> R:
        """Return `method(workspace, slice_index, *arguments)` from the slice's worker, or else the first."""
        worker_index = self._worker_indexes.get(slice_index, 0)
        result: R = await self.submit_call(worker_index, method, slice_index, *arguments, **keywords)
        return result

    async def _call_in_parts(
        self,
        method: Callable[Concatenate[Workspace, list[int], P], R],
        indexes: Iterable[int],
        *arguments: P.args,
        **keywords: P.kwargs,
    ) -> list[R]:
        """Each worker gets one call at a time, so its connections and other calls run between them."""
        results: list[R] = []

        async def call_worker(worker_index: int, part: list[int]) -> None:
            for start in range(0, len(part), MAX_SLICES_PER_CALL):
                call_indexes = part[start : start + MAX_SLICES_PER_CALL]
                results.append(
                    await self.submit_call(worker_index, method, call_indexes, *arguments, **keywords)
                )

        await gather_all(starmap(call_worker, self.split_slices(indexes).items()))
        return results

    async def update_sum(self, slices: range, changes: Mapping[UpdateKey, float]) -> None:
        """Give each update of `changes` that multiplier in the sums of `slices`. 0.0 removes it."""
        await self._call_in_parts(Workspace.update_sums, slices, changes)

    async def project_update(
        self, indexes: Iterable[int], update: UpdateKey, challenge: bytes
    ) -> dict[int, bytes]:
        """Return the projection of each slice. A call expands the matrix once for all its slices."""
        parts = await self._call_in_parts(Workspace.project_update, indexes, update, challenge)
        return {index: projection for part in parts for index, projection in part.items()}

    async def compute_slice(
        self, index: int, cipher: BlobCipher, formula: Formula | MaskedFormula
    ) -> ModelSlice:
        """The masks need no update, so workers without slices expand them, if there are more of those."""
        idle_indexes = sorted(set(range(len(self._workers))).difference(self._worker_indexes.values()))
        if isinstance(formula, MaskedFormula) and 2 * len(idle_indexes) > len(self._workers):
            worker_index = idle_indexes[index % len(idle_indexes)]
            words = await self.submit_call(worker_index, Workspace.expand_masks, index, formula.masks)
            formula = formula._replace(masks=(), expanded_masks=words)
        return await self.call_method(Workspace.compute_slice, index, cipher, formula)

    def close(self) -> None:
        for connection in self._connections:
            connection.cancel()
        for worker in self._workers:
            worker.submit_call(WorkerState.close_workspace, self._id)
