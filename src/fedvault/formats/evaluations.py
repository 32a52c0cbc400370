"""A member's signed evaluation of a global model."""

import math
import re
from typing import Annotated

from msgspec import Meta

from fedvault.errors import InvalidInputError
from fedvault.formats.config import Positive
from fedvault.formats.encoding import Name, Signature, Struct, Unsigned
from fedvault.formats.round_ids import RoundId, RoundScoped

MAX_METRIC_COUNT = 16
METRIC_NAME = re.compile("[A-Za-z][A-Za-z0-9_./-]{0,63}")


class Evaluation(RoundScoped, frozen=True):
    """The (name, value) `metrics` of the round's model on `example_count` examples, sorted by name."""

    member: Name
    example_count: Positive
    metrics: Annotated[tuple[tuple[Name, float], ...], Meta(max_length=MAX_METRIC_COUNT)]

    def check_metrics(self) -> None:
        """Raise InvalidInputError for an invalid count, order, name or value."""
        if not 1 <= len(self.metrics) <= MAX_METRIC_COUNT:
            raise InvalidInputError(
                f"metrics has {len(self.metrics)} items, expected 1 to {MAX_METRIC_COUNT}"
            )
        for name, value in self.metrics:
            if not METRIC_NAME.fullmatch(name):
                raise InvalidInputError(f"the metric name {name!r:.80} does not match {METRIC_NAME.pattern}")
            if not math.isfinite(value):
                raise InvalidInputError(f"the metric {name} is {value}, expected a finite number")
        if [name for name, _ in self.metrics] != sorted(dict(self.metrics)):
            raise InvalidInputError("expected metrics with distinct names, sorted by name")


class EvaluationRecord(Struct, frozen=True, tag="evaluation"):
    """The record of a member's evaluation of a model.

    `signature` is the EVALUATION signature of the member's submit key.
    """

    evaluation: Evaluation
    signature: Signature

    @property
    def round_id(self) -> RoundId:
        return self.evaluation.round_id

    @property
    def member(self) -> str:
        return self.evaluation.member


class EvaluationWithdrawalRecord(Struct, frozen=True, tag="evaluation_withdrawal"):
    """The record that removes a member's evaluation of a model from every list and curve.

    `signature` is the EVALUATION_WITHDRAWAL signature of (round_id, member) by the member's admin key.
    """

    round_id: RoundId
    member: Name
    signature: Signature


class EvaluationEntry(Struct, frozen=True):
    """A committed evaluation. Rows from version 2 lack `withdrawn_index`."""

    ledger_index: Unsigned
    evaluation: Evaluation
    withdrawn_index: Unsigned | None = None

    def is_withdrawn(self, record_count: int) -> bool:
        return self.withdrawn_index is not None and self.withdrawn_index < record_count
