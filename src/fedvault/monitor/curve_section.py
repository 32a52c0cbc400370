"""The status page's learning curves: the members' median for each model, between their quartiles."""

from collections.abc import Iterator, Sequence
from itertools import groupby
from xml.etree.ElementTree import Element

from fedvault.client.queries.curves import CurvePoint, compute_curves, describe_omissions
from fedvault.client.results import MetricsReport
from fedvault.monitor.elements import Content, create_element, create_note, create_section, format_commands
from fedvault.monitor.round_sections import UNKNOWN_TEXT

WIDTH, HEIGHT = 330, 130
MIN_LEFT, RIGHT, TOP, BOTTOM = 62, 322, 8, 108
LABEL_GAP, CHARACTER_WIDTH = 8, 7.5


def _scale(value: float, low: float, high: float, start: float, end: float) -> str:
    """Halving first keeps the difference of any two finite values finite."""
    span = high / 2 - low / 2
    return f"{start + (end - start) * ((value / 2 - low / 2) / span if span else 0.5):.1f}"


def _count_label_digits(low: float, high: float) -> int:
    """Return the significant digits with which the two ends of an axis get different labels."""
    return next((count for count in range(3, 18) if f"{low:.{count}g}" != f"{high:.{count}g}"), 3)


def _render_curve(name: str, points: Sequence[CurvePoint]) -> Element:
    first, last = points[0], points[-1]
    low, high = min(item.lower_quartile for item in points), max(item.upper_quartile for item in points)
    digit_count = _count_label_digits(low, high)
    low_label, high_label = f"{low:.{digit_count}g}", f"{high:.{digit_count}g}"
    left = max(MIN_LEFT, LABEL_GAP + round(CHARACTER_WIDTH * max(len(low_label), len(high_label))))

    def locate_point(point: CurvePoint, value: float) -> tuple[str, str]:
        x = _scale(point.round_number, first.round_number, last.round_number, left, RIGHT)
        return x, _scale(value, low, high, BOTTOM, TOP)

    def create_label(text: str, x: int, y: int, anchor: str) -> Element:
        return create_element("text", text, x=str(x), y=str(y), text_anchor=anchor)

    medians = [locate_point(item, item.median) for item in points]
    band = [locate_point(item, item.lower_quartile) for item in points]
    band += [locate_point(item, item.upper_quartile) for item in reversed(points)]
    markers = [
        create_element(
            "circle",
            create_element(
                "title", f"model {item.round_number}: {item.median:.4g} from {item.member_count} members"
            ),
            cx=x,
            cy=y,
            r="2.5",
        )
        for item, (x, y) in zip(points, medians, strict=True)
    ]
    chart = create_element(
        "svg",
        create_element("polygon", points=" ".join(map(",".join, band))),
        create_element("polyline", points=" ".join(map(",".join, medians))),
        *markers,
        create_label(high_label, left - LABEL_GAP, TOP + 4, "end"),
        create_label(low_label, left - LABEL_GAP, BOTTOM + 4, "end"),
        create_label(f"model {first.round_number}", left, HEIGHT - 4, "start"),
        create_label(f"model {last.round_number}", RIGHT, HEIGHT - 4, "end"),
        viewBox=f"0 0 {WIDTH} {HEIGHT}",
        role="img",
        aria_label=f"{name} by model",
    )
    caption = create_element(
        "figcaption", create_element("strong", name), f" {last.median:.4g} from {last.member_count} members"
    )
    return create_element("figure", caption, chart)


def _describe_statuses(reports: Sequence[MetricsReport]) -> Iterator[str]:
    """Yield a sentence for each run of models with the same status. `reports` is sorted by round."""
    for status, group in groupby(reports, MetricsReport.describe_status):
        first, last = (items := list(group))[0], items[-1]
        if status:
            numbers = " to ".join(map(str, sorted({first.round_number, last.round_number})))
            yield f"Model {numbers}{', not drawn' * (first.rolled_back_index is not None)}: {status}"


def render_curves(
    reports: Sequence[MetricsReport] | None, ranges: Sequence[range] = (), unknown_text: str = UNKNOWN_TEXT
) -> Content:
    """`reports` are those of the rounds in `ranges`.

    Abandoned models are only listed, because later ones do not descend from them.
    """
    if reports is None:
        return create_section("curves", "Evaluations", create_note(unknown_text))
    current = [item for item in reports if item.rolled_back_index is None]
    curves = compute_curves(current)
    figures = create_element("div", *(_render_curve(*item) for item in curves.items()), css="curves")
    notes = [*_describe_statuses(reports), *describe_omissions(current, curves)]
    if len(ranges) > 1:
        notes.append(
            f"Of the rounds before {ranges[-1].start}, only a sample of {sum(map(len, ranges[:-1]))} is "
            "shown. `fedvault metrics curves` has all of them."
        )
    content = (create_note(*format_commands(note)) for note in notes)
    return create_section("curves", "Evaluations", figures, *content) if reports else None
