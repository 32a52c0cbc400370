"""Learning curves from members' metrics. Any member may lie in its names, values and example count."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from fedvault.client.results import MetricsReport, ModelStatus
from fedvault.runtime.text import join_names

MAX_CURVE_COUNT = 16
MAX_LISTED_OMISSIONS = 50
# The median and quartiles of this many values lie within the range of any two of them.
MIN_POINT_MEMBERS = 3


@dataclass(frozen=True)
class CurvePoint(ModelStatus):
    """Unweighted order statistics of the values that `member_count` members reported for one model."""

    round_number: int
    median: float
    lower_quartile: float
    upper_quartile: float
    member_count: int


def _create_point(name: str, reports: list[MetricsReport]) -> CurvePoint:
    values, count = sorted(report.metrics[name] for report in reports), len(reports)
    trimmed_count = (count + 1) // 4
    # The sum of two finite values can overflow.
    median = values[(count - 1) // 2] / 2 + values[count // 2] / 2
    quartiles = values[trimmed_count], values[-1 - trimmed_count]
    return CurvePoint(reports[0].round_number, median, *quartiles, count, **reports[0].get_status_fields())


def _create_curve(name: str, reports_by_round: dict[int, list[MetricsReport]]) -> list[CurvePoint]:
    points = [_create_point(name, reports_by_round[number]) for number in sorted(reports_by_round)]
    min_count = min(MIN_POINT_MEMBERS, max(point.member_count for point in points))
    return [point for point in points if point.member_count >= min_count]


def compute_curves(reports: Iterable[MetricsReport]) -> dict[str, list[CurvePoint]]:
    """Return the curves of the MAX_CURVE_COUNT metrics that the most members report, those first."""
    groups: dict[str, dict[int, list[MetricsReport]]] = defaultdict(lambda: defaultdict(list))
    for report in reports:
        for name in report.metrics:
            groups[name][report.round_number].append(report)
    names = sorted(groups, key=lambda name: (-max(map(len, groups[name].values())), -len(groups[name]), name))
    return {name: _create_curve(name, groups[name]) for name in names[:MAX_CURVE_COUNT]}


def describe_omissions(reports: Iterable[MetricsReport], curves: Mapping[str, list[CurvePoint]]) -> list[str]:
    """Return a sentence for each curve that lacks reported models, and one for the omitted metrics."""
    rounds_by_name = defaultdict[str, set[int]](set)
    for report in reports:
        for name in report.metrics:
            rounds_by_name[name].add(report.round_number)
    sentences = [
        f"The curve of {name} omits the models that too few members evaluated: "
        + join_names([str(number) for number in sorted(omitted)], MAX_LISTED_OMISSIONS)
        for name, points in curves.items()
        if (omitted := rounds_by_name[name] - {point.round_number for point in points})
    ]
    if names := sorted(rounds_by_name.keys() - curves.keys()):
        sentences.append(f"These metrics have no curve: {join_names(names, MAX_LISTED_OMISSIONS)}")
    return sentences
