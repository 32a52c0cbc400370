"""The status page's sections about one task's rounds."""

from collections import Counter
from collections.abc import Mapping, Sequence
from xml.etree.ElementTree import Element

from fedvault.client.queries.tasks import TaskSummary
from fedvault.client.results import Round
from fedvault.formats.state import AFTER_LAST_ROUND, RollbackEntry
from fedvault.ledger.training.audits import list_open_disputes
from fedvault.ledger.training.retractions import find_rollback_index
from fedvault.monitor.elements import (
    Content,
    create_badge,
    create_element,
    create_fingerprint,
    create_note,
    create_section,
    create_table,
    create_user_text,
)
from fedvault.monitor.layout import build_task_path, create_round_form, create_round_link
from fedvault.monitor.observation import Observation, RoundSummary, TaskObservation
from fedvault.monitor.round_detectors import describe_wait
from fedvault.remote.ledger_client import Head
from fedvault.runtime.dates import format_time
from fedvault.runtime.text import format_duration

PAGE_ROUND_COUNT = 10
OUTCOMES = ("input", "clipped", "saved", "excluded", "revoked", "missing")
UNKNOWN_TEXT = "Unknown: too few validators answer."
OWN_OUTCOME_TEXTS = {
    "saved": "Your update is saved.",
    "missing": "You have no saved update in this round.",
    "revoked": "Your update is revoked.",
    "suspended": "You are suspended.",
    "removed": "You no longer train in this task.",
}


def describe_unknown(observation: Observation) -> str:
    """Return the text of a section whose values the validators did not give."""
    return f"Unknown: {observation.access_error}." if observation.access_error else UNKNOWN_TEXT


def render_tasks(observation: Observation, heads: Sequence[Head], selected: str) -> Content:
    states = {item.name: item.state for item in map(TaskSummary.from_head, heads)}
    links = [
        create_element(
            "span",
            create_element(
                "a",
                name,
                href=build_task_path(name),
                **({"aria_current": "page"} if name == selected else {}),
            ),
            " ",
            create_badge(state if observation.has_quorum else "unknown"),
        )
        for name, state in states.items()
    ]
    return create_section("tasks", "Tasks", create_element("nav", *links)) if len(links) > 1 else None


def render_current_round(
    head: Head, summary: RoundSummary, task: TaskObservation | None, viewer: str
) -> Element:
    """`task` is None without a quorum, when `head` may be old."""
    name, number = head.state.task, summary.round.round_number
    if task is None:
        known: list[Content] = (
            [" The last one seen is ", create_round_link(name, number), "."] if head.header.height else []
        )
        return create_section(
            "current", "Current round", create_element("p", create_badge("unknown"), *known)
        )
    if head.state.is_finished:
        parent = head.state.round.parent
        last_model: list[Content] = (
            [" Its last model is that of ", create_round_link(name, parent.round_number), "."]
            if parent
            else []
        )
        return create_section(
            "current", f"Task {name}", create_element("p", create_badge("finished"), *last_model)
        )
    outcomes = summary.get_outcomes()
    counts = Counter(outcomes.values())
    revoked = f", {counts['revoked']} revoked" if counts["revoked"] else ""
    expected_count = len(outcomes) - counts["suspended"] - counts["removed"]
    progress = (
        f" {counts['saved']} of {expected_count} saved{revoked}; {summary.config.rounds.min_updates} needed."
    )
    own_text = OWN_OUTCOME_TEXTS.get(outcomes.get(viewer, ""))
    members = [
        create_element(
            "li",
            member,
            " (you)" if member == viewer else None,
            None if outcome in ("saved", "missing") else f": {outcome}",
            css=f"badge {outcome}",
            title=outcome,
            aria_label=f"{member}: {outcome}",
        )
        for member, outcome in sorted(outcomes.items())
    ]
    return create_section(
        "current",
        f"Round {number} of task {name}",
        create_element(
            "p",
            create_badge(summary.round.state if task.is_running else "paused"),
            progress if number else None,
            " ",
            create_element("span", describe_wait(task), css="wait"),
        ),
        create_element("p", create_element("strong", own_text), id="own") if number and own_text else None,
        create_element("ul", *members, css="members") if number else None,
    )


def _render_tags(tags: Mapping[str, int] | None, number: int) -> list[Element]:
    return [
        create_badge(name, "tag") for name, tagged_number in (tags or {}).items() if tagged_number == number
    ]


def render_result(head: Head, value: Round, tags: Mapping[str, int] | None) -> Content:
    if value.model is None or value.model.fingerprint is None:
        return create_badge("no model", "missing") if value.state == "ended" else create_badge(value.state)
    marks = [] if value.rolled_back_index is None else [create_badge("abandoned")]
    disputes = (item for item in list_open_disputes(head.state) if item.task == head.state.task)
    if any(item.first_round <= value.round_number <= item.last_round for item in disputes):
        marks.append(create_badge("disputed"))
    fingerprint = create_fingerprint(value.model.fingerprint)
    return create_element("div", fingerprint, *marks, *_render_tags(tags, value.round_number), css="result")


def _render_strip(summary: RoundSummary) -> Content:
    outcomes = sorted(summary.get_outcomes().items())
    cells = [create_element("i", css=outcome, title=f"{name}: {outcome}") for name, outcome in outcomes]
    counts = Counter(outcome for _, outcome in outcomes)
    label = ", ".join(f"{count} {outcome}" for outcome, count in counts.items())
    return create_element("div", *cells, css="strip", role="img", aria_label=label)


def render_rounds(
    head: Head,
    last_number: int,
    rounds: Sequence[RoundSummary] | None,
    tags: Mapping[str, int] | None,
    unknown_text: str = UNKNOWN_TEXT,
) -> Element:
    """`rounds` starts at `last_number`, and has one more than is shown, for the last row's duration."""
    name, current_number = head.state.task, head.state.last_opened_round
    close_times = {item.round.round_number: item.round.closed_at for item in rounds or ()}
    rows = []
    for summary in (rounds or ())[:PAGE_ROUND_COUNT]:
        number = summary.round.round_number
        start_time, close_time = close_times.get(number - 1), close_times[number]
        rows.append(
            (
                create_round_link(name, number, str(number)),
                _render_strip(summary) if number else "initial model",
                format_time(close_time) if close_time else None,
                format_duration(close_time - start_time) if start_time and close_time else None,
                render_result(head, summary.round, tags),
            )
        )
    table = create_table(["Round", "Members", "Closed", "Duration", "Model"], rows)
    for row, summary in zip(table.findall("tbody/tr"), rounds or (), strict=False):
        row.set("id", f"round-{summary.round.round_number}")
    pages = {
        "Newer": min(last_number + PAGE_ROUND_COUNT, current_number),
        "Older": last_number - PAGE_ROUND_COUNT,
    }
    links = [
        create_element("a", text, href=build_task_path(name) + f"?last={number}" * (number != current_number))
        for text, number in pages.items()
        if number >= 0 and number != last_number
    ]
    return create_section(
        "rounds",
        "Rounds",
        create_note(
            f"This list ends at round {last_number}, and gains no new rounds. ",
            create_element("a", f"Latest: round {current_number}", href=build_task_path(name)),
        )
        if last_number < current_number
        else None,
        create_note(unknown_text) if rounds is None else table,
        create_element(
            "div", create_round_form(name), *links, create_note(*map(create_badge, OUTCOMES)), css="tools"
        ),
    )


def render_reason(reasons: Mapping[int, str | None], ledger_index: int) -> Element:
    return create_user_text("reason unknown" if (reason := reasons.get(ledger_index)) is None else reason)


def render_rollbacks(
    task: str, rollbacks: Sequence[RollbackEntry], reasons: Mapping[int, str | None]
) -> Content:
    rows = [
        (
            "no round"
            if entry.ended_round == AFTER_LAST_ROUND
            else create_round_link(task, entry.ended_round),
            create_round_link(task, entry.restored_round, f"model {entry.restored_round}"),
            entry.ledger_index,
            render_reason(reasons, entry.ledger_index),
        )
        for entry in reversed(rollbacks)
    ]
    table = create_table(["Ended", "Restored", "Ledger index", "Reason"], rows)
    return create_section("rollbacks", "Rollbacks", table) if rows else None


def render_tags(head: Head, tags: Mapping[str, int] | None, unknown_text: str) -> Content:
    items = [
        create_element(
            "span",
            create_badge(tag, "tag"),
            " ",
            create_round_link(head.state.task, number, f"model {number}"),
            None
            if find_rollback_index(head.state.rollbacks, number) is None
            else " (withdrawn by a rollback)",
        )
        for tag, number in reversed(dict(tags or {}).items())
    ]
    content = create_note(unknown_text) if tags is None else create_element("nav", *items)
    return create_section("tags", "Tags", content) if tags != {} else None
