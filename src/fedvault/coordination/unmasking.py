"""What a masked round adds after its decision: the released seeds, the check of the sum, and the failure."""

from collections.abc import Mapping

from fedvault.coordination.board import ReportBoard
from fedvault.coordination.timers import Timers
from fedvault.formats.masking import Masking
from fedvault.formats.round_records import FailureReason
from fedvault.masking.rounds import MaskParameters

# A round fails if a seed is still missing this long after the machine has learned of the decision.
SEED_TIMEOUT_SECONDS = 300.0


class Unmasking:
    """One machine's state for the committed decision of a masked round, whose `inputs` are due a model.

    `seeds` are the verified ReleasedSeeds, once the inspectors have sent all of them.
    """

    def __init__(self, parameters: MaskParameters, inputs: Mapping[str, Masking], now: float) -> None:
        self.inputs = inputs
        self.seeds: bytes | None = None
        self.is_timed_out = False
        self._max_square_sum = parameters.compute_sum_limit(inputs) ** 2
        self._deadline = now + SEED_TIMEOUT_SECONDS

    def observe_time(self, timers: Timers) -> None:
        self.is_timed_out = self.seeds is None and timers.has_reached(self._deadline)

    def is_sum_oversized(self, board: ReportBoard) -> bool:
        """The square sums are not negative, so the partitions that have agreed can suffice."""
        return board.add_square_sums() > self._max_square_sum

    def find_failure(self, board: ReportBoard) -> FailureReason | None:
        """An inspector can release to some machines only, so another committee's lack of seeds counts too."""
        if self.is_sum_oversized(board):
            return "oversized_sum"
        return "missing_seed" if self.is_timed_out or board.has_committee_without_seeds() else None
