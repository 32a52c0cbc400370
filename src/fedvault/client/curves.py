"""Learning curves from members' metrics. Any member may lie in its names, values and example count."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import asdict, dataclass

from fedvault.client.results import MetricsReport

MAX_CURVE_COUNT = 16
# The median and quartiles of this many values lie within the range of any two of them.
MIN_POINT_MEMBERS = 3


@dataclass(frozen=True)
class CurvePoint:
    """Unweighted order statistics of the values that `member_count` members reported for one model."""

    round_number: int
    median: float
    lower_quartile: float
    upper_quartile: float
    member_count: int

    def to_json(self) -> dict[str, float]:
        values = asdict(self)
        return {"round": values.pop("round_number"), **values}


def _create_point(round_number: int, values: list[float]) -> CurvePoint:
    values, count = sorted(values), len(values)
    trimmed_count = (count + 1) // 4
    # The sum of two finite values can overflow.
    median = values[(count - 1) // 2] / 2 + values[count // 2] / 2
    return CurvePoint(round_number, median, values[trimmed_count], values[-1 - trimmed_count], count)


def _create_curve(values_by_round: dict[int, list[float]]) -> list[CurvePoint]:
    points = [_create_point(*item) for item in sorted(values_by_round.items())]
    min_count = min(MIN_POINT_MEMBERS, max(point.member_count for point in points))
    return [point for point in points if point.member_count >= min_count]


def compute_curves(reports: Iterable[MetricsReport]) -> dict[str, list[CurvePoint]]:
    """Return the curves of the MAX_CURVE_COUNT metrics that the most members report, those first.

    Once MIN_POINT_MEMBERS members report a metric for one model, its curve omits the models with fewer.
    """
    values: dict[str, dict[int, list[float]]] = defaultdict(lambda: defaultdict(list))
    for report in reports:
        for name, value in report.metrics.items():
            values[name][report.round_number].append(value)
    names = sorted(values, key=lambda name: (-max(map(len, values[name].values())), -len(values[name]), name))
    return {name: _create_curve(values[name]) for name in names[:MAX_CURVE_COUNT]}
