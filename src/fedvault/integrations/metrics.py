"""Selection of the evaluation results that a member has chosen to publish."""

from collections.abc import Mapping, Sequence
from typing import Any, TypeAlias

from fedvault.errors import InvalidInputError
from fedvault.formats.evaluations import MAX_METRIC_COUNT, METRIC_NAME

MetricNames: TypeAlias = list[str] | tuple[str, ...]


def check_metric_names(names: Sequence[str]) -> None:
    is_valid = all(isinstance(name, str) and METRIC_NAME.fullmatch(name) for name in names)
    if not is_valid or len(names) > MAX_METRIC_COUNT:
        raise InvalidInputError(
            f"reported_metrics is {names!r}, expected at most {MAX_METRIC_COUNT} names that match "
            f"{METRIC_NAME.pattern}"
        )


def select_metrics(results: Mapping[str, Any], names: Sequence[str]) -> dict[str, float]:
    """Return the entries `names` of `results`; raise InvalidInputError unless each is a number."""
    try:
        return {name: float(results[name]) for name in names}
    except (KeyError, TypeError, ValueError):
        raise InvalidInputError(
            f"reported_metrics is {list(names)}, expected names of numbers in the evaluation {results}"
        ) from None
