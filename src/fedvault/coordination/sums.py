"""Which inputs a machine adds to a partition's running sums before a plaintext round's decision."""

import math

from fedvault.aggregation.outcome import compute_member_clip_factors
from fedvault.coordination.inputs import InputTable
from fedvault.coordination.jobs import SumInputs
from fedvault.formats.config import Config
from fedvault.formats.statements import Statement

# The number of recent inputs whose norms predict the clip factors. A wrong prediction costs only time.
SAMPLE_COUNT = 64


class RunningSum:
    """The measured inputs, except those that this partition's norms would clip, which saves a subtraction.

    `job` has the changes that the sums still lack. The driver's result resets it.
    """

    def __init__(self, slices: range) -> None:
        self._slices = slices
        self._known_count = 0
        self._omitted: set[str] = set()
        self.job: SumInputs | None = None

    def select_job(self, inputs: InputTable, config: Config) -> SumInputs | None:
        partition, known_count = inputs.get_partition(self._slices), self._known_count
        if self.job or known_count == len(partition.measured):
            return self.job
        self._known_count, new = len(partition.measured), partition.measured[known_count:]
        sample = partition.measured[-max(len(new), SAMPLE_COUNT) :]
        measurements = {member: partition.measurements[member] for member in sample}
        norms = {
            member: math.sqrt(math.fsum(item.square_sum))
            for member, item in measurements.items()
            if not item.verdict
        }
        self._omitted.update(new)
        added, removed = list[Statement](), list[Statement]()
        for member, factor in compute_member_clip_factors(config, norms).items():
            if (factor == 1) == (member in self._omitted):
                self._omitted ^= {member}
                (added if factor == 1 else removed).append(inputs.get_statement(member))
        if added or removed:
            self.job = SumInputs(self._slices, known_count, tuple(added), tuple(removed))
        return self.job
