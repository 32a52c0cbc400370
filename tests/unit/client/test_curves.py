"""One member's names, values and example counts do not distort the curves of the others."""

import sys

import pytest

from fedvault.cli.commands.metrics import format_curve
from fedvault.client.queries.curves import MAX_CURVE_COUNT, CurvePoint, compute_curves, describe_omissions
from fedvault.client.results import MetricsReport

MAX_FLOAT = sys.float_info.max


def create_reports(round_number, *values, name="loss"):
    return [
        MetricsReport(round_number, f"m{index}", 1, {name: value}, 0) for index, value in enumerate(values)
    ]


@pytest.mark.parametrize("false_value", [MAX_FLOAT, -MAX_FLOAT])
@pytest.mark.parametrize("correct_count", range(2, 9))
def test_point_lies_among_the_correct_values(false_value, correct_count):
    lie = MetricsReport(1, "liar", 2**40, {"loss": false_value}, 0)
    (point,) = compute_curves([lie, *create_reports(1, *range(correct_count))])["loss"]
    assert 0 <= point.lower_quartile <= point.median <= point.upper_quartile < correct_count


def test_model_that_too_few_members_evaluated_has_no_point():
    reports = create_reports(1, 1, 2, 3, 4) + create_reports(2, MAX_FLOAT) + create_reports(3, MAX_FLOAT, 1)
    assert compute_curves(reports) == {"loss": [CurvePoint(1, 2.5, 2, 3, 4)]}
    (sentence,) = describe_omissions(reports, compute_curves(reports))
    assert sentence.endswith("too few members evaluated: 2, 3")
    assert compute_curves(create_reports(2, 7)) == {"loss": [CurvePoint(2, 7, 7, 7, 1)]}


def test_invented_names_displace_no_shared_metric():
    invented = [item for index in range(100) for item in create_reports(index, 1, name=f"a{index % 50}")]
    curves = compute_curves(invented + create_reports(1, 1, 2))
    assert (next(iter(curves)), len(curves)) == ("loss", MAX_CURVE_COUNT)


def test_drawn_curve_has_a_row_of_bounded_width_for_each_model_and_any_values():
    reports = [
        item for index in range(1000) for item in create_reports(index, *[(-1) ** index * MAX_FLOAT] * 2)
    ]
    _, *rows = format_curve(compute_curves(reports)["loss"])
    assert max(map(len, rows)) < 110
    assert [int(row.split()[0]) for row in rows] == list(range(1000))
