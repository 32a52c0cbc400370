"""The status page's learning curves: the members' median for each model, between their quartiles."""

from collections.abc import Sequence
from xml.etree.ElementTree import Element

from fedvault.client.curves import CurvePoint, compute_curves
from fedvault.client.results import MetricsReport
from fedvault.ledger.retractions import find_rollback_index
from fedvault.monitor.elements import Content, create_element, create_note, create_section
from fedvault.monitor.round_sections import UNKNOWN_TEXT
from fedvault.remote.ledger_client import Head

WIDTH, HEIGHT = 330, 130
LEFT, RIGHT, TOP, BOTTOM = 62, 322, 8, 108


def _scale(value: float, low: float, high: float, start: float, end: float) -> str:
    """Halving first keeps the difference of any two finite values finite."""
    span = high / 2 - low / 2
    return f"{start + (end - start) * ((value / 2 - low / 2) / span if span else 0.5):.1f}"


def _render_curve(name: str, points: Sequence[CurvePoint]) -> Element:
    first, last = points[0], points[-1]
    low, high = min(item.lower_quartile for item in points), max(item.upper_quartile for item in points)

    def locate_point(point: CurvePoint, value: float) -> tuple[str, str]:
        x = _scale(point.round_number, first.round_number, last.round_number, LEFT, RIGHT)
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
        create_label(f"{high:.3g}", LEFT - 8, TOP + 4, "end"),
        create_label(f"{low:.3g}", LEFT - 8, BOTTOM + 4, "end"),
        create_label(f"model {first.round_number}", LEFT, HEIGHT - 4, "start"),
        create_label(f"model {last.round_number}", RIGHT, HEIGHT - 4, "end"),
        viewBox=f"0 0 {WIDTH} {HEIGHT}",
        role="img",
        aria_label=f"{name} by model",
    )
    caption = create_element(
        "figcaption", create_element("strong", name), f" {last.median:.4g} from {last.member_count} members"
    )
    return create_element("figure", caption, chart)


def render_curves(head: Head, reports: Sequence[MetricsReport] | None) -> Content:
    """Abandoned models are left out, because later ones do not descend from them."""
    if reports is None:
        return create_section("curves", "Evaluations", create_note(UNKNOWN_TEXT))
    abandoned = {
        number
        for number in {item.round_number for item in reports}
        if find_rollback_index(head.state.rollbacks, number) is not None
    }
    curves = compute_curves(item for item in reports if item.round_number not in abandoned)
    figures = create_element("div", *(_render_curve(*item) for item in curves.items()), css="curves")
    return create_section("curves", "Evaluations", figures) if curves else None
