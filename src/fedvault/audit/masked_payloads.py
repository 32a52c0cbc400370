"""The arithmetic of a masked round on a bundle's files, in bounded memory.

A task covers a few slices of all files, and hashes the bytes on which it computes, as `payloads` does.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from fedvault.aggregation.floors import VarianceFloors
from fedvault.audit.payloads import FileResult, Workers
from fedvault.formats.blobs import PayloadShape, get_parts
from fedvault.formats.masking import DeltaBits
from fedvault.formats.sizes import divide_rounding_up
from fedvault.masking.layout import SliceLayout
from fedvault.masking.projection import add_projections, project_slices
from fedvault.masking.seeds import Mask
from fedvault.masking.streams import Words
from fedvault.masking.sums import unmask_slice
from fedvault.shards.fingerprints import combine_slice_hashes, hash_slice

# Each task expands the inner matrix of every update once, so larger tasks cost less, and need more memory.
MAX_TASK_ELEMENTS = 2**22


@dataclass(frozen=True, slots=True)
class WordFile:
    """A file that is expected to have `header`, and then the 4-byte elements of `shape`."""

    path: Path
    header: bytes
    shape: PayloadShape

    def get_header_part(self, index: int) -> memoryview:
        return get_parts(self.header, self.shape.locate_slice(index))[1]

    def read_slice(self, index: int) -> tuple[Words, FileResult]:
        """A short file gives zeros. Its length then fails the check."""
        element_offsets, header_offsets = self.shape.locate_slice(index)
        words, header_part = np.zeros(len(element_offsets) // 4, "<u4"), bytearray(len(header_offsets))
        with open(self.path, "rb", buffering=0) as file:
            for offsets, buffer in ((element_offsets, words.data), (header_offsets, memoryview(header_part))):
                file.seek(offsets.start)
                file.readinto(buffer)
        digest = hash_slice((words.view(np.uint8).data, memoryview(header_part)))
        return words, FileResult(digest, header_part == self.get_header_part(index), [])


@dataclass(frozen=True, slots=True)
class Unmasking:
    """What turns the sum of a round's inputs into its model."""

    layout: SliceLayout
    masks: Sequence[Mask]
    mean_step: float
    delta_bits: DeltaBits
    floors: VarianceFloors

    def compute_slice(
        self, index: int, parent: NDArray[np.float32], masked_sum: Words
    ) -> tuple[NDArray[np.float32], int]:
        """Return the model's elements, and the sum of the squares of the unmasked sum."""
        result = unmask_slice(index, parent, masked_sum, self.masks, self.mean_step, self.delta_bits)
        self.floors.raise_values(self.layout.locate_elements(index).start, parent, result.elements)
        return result.elements, result.square_sum


@dataclass(frozen=True, slots=True)
class MaskedFile:
    """A masked update, and the challenge of its projection. With `is_input`, it enters the sum."""

    file: WordFile
    challenge: bytes
    is_input: bool


@dataclass(frozen=True, slots=True)
class MaskedComputation:
    """Without `unmasking`, the updates are only projected, and the models only hashed."""

    parent: WordFile
    updates: Sequence[MaskedFile]
    model: WordFile | None
    unmasking: Unmasking | None

    @property
    def files(self) -> list[WordFile]:
        return [self.parent, *(item.file for item in self.updates), *filter(None, [self.model])]


@dataclass(frozen=True, slots=True)
class MaskedResult:
    """`file_slices` has each slice of each of `MaskedComputation.files`, and `projections` each update.

    `model_hashes` are the slice hashes of the recomputed model.
    """

    file_slices: list[list[FileResult]]
    projections: list[bytes]
    model_hashes: list[bytes]
    square_sum: int


def _compute_slices(computation: MaskedComputation, indexes: range) -> MaskedResult:
    parent, unmasking = computation.parent, computation.unmasking
    sums = [np.zeros(len(parent.shape.locate_slice(index)[0]) // 4, np.uint32) for index in indexes]
    file_slices: list[list[FileResult]] = [[] for _ in computation.files]

    def read_update(update: MaskedFile, results: list[FileResult]) -> Iterator[tuple[int, Words]]:
        for index, total in zip(indexes, sums, strict=True):
            words, result = update.file.read_slice(index)
            results.append(result)
            if update.is_input and unmasking:
                total += words
            yield index * parent.shape.slice_elements, words

    projections = [
        project_slices(update.challenge, read_update(update, results))
        for update, results in zip(computation.updates, file_slices[1:], strict=False)
    ]
    model_hashes, square_sum = [], 0
    for index, total in zip(indexes, sums, strict=True):
        words, result = parent.read_slice(index)
        file_slices[0].append(result)
        if computation.model:
            file_slices[-1].append(computation.model.read_slice(index)[1])
        if unmasking:
            elements, slice_square_sum = unmasking.compute_slice(index, words.view("<f4"), total)
            model_hashes.append(hash_slice((elements.view(np.uint8).data, parent.get_header_part(index))))
            square_sum += slice_square_sum
    return MaskedResult(file_slices, projections, model_hashes, square_sum)


def run_masked_computation(workers: Workers, computation: MaskedComputation) -> MaskedResult:
    shape = computation.parent.shape
    indexes = range(shape.slice_count)
    # A multiple of the worker count, so that all workers finish together.
    task_count = workers.process_count * max(
        divide_rounding_up(shape.element_count, workers.process_count * MAX_TASK_ELEMENTS), 1
    )
    groups = (
        indexes[task * len(indexes) // task_count : (task + 1) * len(indexes) // task_count]
        for task in range(task_count)
    )
    parts = workers.map_tasks(partial(_compute_slices, computation), filter(None, groups))
    return MaskedResult(
        [
            [result for results in by_task for result in results]
            for by_task in zip(*(part.file_slices for part in parts), strict=True)
        ],
        list(map(add_projections, zip(*(part.projections for part in parts), strict=True))),
        [digest for part in parts for digest in part.model_hashes],
        sum(part.square_sum for part in parts),
    )


def merge_file_slices(file: WordFile, parts: Sequence[FileResult]) -> FileResult:
    digest = combine_slice_hashes(file.shape, (part.digest for part in parts))
    return FileResult(digest, all(part.matches_header for part in parts), [])
