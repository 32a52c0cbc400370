"""What every page has: the head, the navigation and the current problems."""

from itertools import groupby
from xml.etree.ElementTree import Element

from fedvault.monitor.conditions import Finding
from fedvault.monitor.detection import assess_observation
from fedvault.monitor.elements import (
    Content,
    create_badge,
    create_element,
    create_list,
    create_note,
    create_section,
    format_commands,
    serialize_document,
)
from fedvault.monitor.observation import Observation
from fedvault.runtime.dates import format_time

RELOAD_SECONDS = 5
VISIBLE_PROBLEM_COUNT = 3


def build_task_path(task: str) -> str:
    return f"/tasks/{task}"


def create_round_link(task: str, number: int, text: str | None = None) -> Element:
    return create_element("a", text or f"round {number}", href=f"{build_task_path(task)}/rounds/{number}")


def create_round_form(task: str) -> Element:
    field = create_element("input", name="round", type="number", min="0", required="")
    label = create_element("label", "Round ", field)
    return create_element("form", label, create_element("button", "Show"), action=build_task_path(task))


def _render_finding(finding: Finding) -> Element:
    message = create_element("strong", create_element("bdi", finding.message))
    fix = create_note(*format_commands(finding.fix)) if finding.fix else None
    return create_element(
        "li",
        create_badge(finding.level),
        create_element("div", message, fix),
        data_condition=finding.condition or "",
    )


def _render_problems(observation: Observation) -> Element:
    assessment = assess_observation(observation)
    lists = [
        create_list([*map(_render_finding, findings)], VISIBLE_PROBLEM_COUNT, "problems")
        for _, findings in groupby(assessment.problems, key=lambda finding: finding.condition)
    ]
    causes: dict[str, list[str]] = {}
    for condition, cause in assessment.unknown.items():
        causes.setdefault(cause, []).append(condition.check)
    for cause, checks in causes.items():
        finding = Finding("", "unknown", f"Not checked, because {cause}: {', '.join(dict.fromkeys(checks))}")
        lists.append(create_list([_render_finding(finding)], 1, "problems"))
    section = create_section("problems", "Problems", *lists or [create_note("None.")])
    section.set("class", assessment.problems[0].level if assessment.problems else "")
    return section


def _render_staleness(observation: Observation) -> Content:
    if observation.has_quorum:
        return None
    last_time = observation.confirmed_time
    text = f"last confirmed at {format_time(last_time)}" if last_time else "has never been confirmed here"
    text = f"The ledger {'was ' if last_time else ''}{text}, so this page may be out of date."
    return create_element("p", text, id="stale", css="alert", role="alert")


def render_page(observation: Observation, consortium: str, title: str, *sections: Content) -> str:
    head = create_element(
        "head",
        create_element("meta", charset="utf-8"),
        create_element("meta", name="viewport", content="width=device-width, initial-scale=1"),
        create_element("title", f"{consortium}: {title}"),
        create_element("link", rel="stylesheet", href="/style.css"),
        create_element("link", rel="icon", href="data:,"),
        create_element("script", src="/refresh.js", defer=""),
        create_element("noscript", create_element("meta", http_equiv="refresh", content=str(RELOAD_SECONDS))),
    )
    records = f": {observation.head.state.record_count:,} records" if observation.has_quorum else ""
    header = create_element(
        "header",
        create_element("h1", create_element("a", consortium, href="/")),
        create_note(f"Seen by {observation.viewer}, {format_time(observation.time)}{records}"),
    )
    disconnected = f"The monitor does not answer, so this page is from {format_time(observation.time)}."
    banners = create_element(
        "div",
        create_element("p", disconnected, id="disconnected", css="alert", role="alert", hidden=""),
        _render_staleness(observation),
        id="banners",
    )
    main = create_element("main", _render_problems(observation), *sections)
    return serialize_document(
        create_element("html", head, create_element("body", header, banners, main), lang="en")
    )
