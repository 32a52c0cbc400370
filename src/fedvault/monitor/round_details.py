"""The status page of one round: its model, its audits and every member's outcome."""

from collections import Counter
from collections.abc import Mapping, Sequence
from xml.etree.ElementTree import Element

from fedvault.client.results import Audit, Evidence
from fedvault.formats.governance import ApprovalRecord, ProposalRecord, RollBack, SetTaskState
from fedvault.formats.plans import format_plan
from fedvault.formats.records import get_record_kind
from fedvault.formats.round_records import ExclusionRecord, FailureRecord, ModelRecord
from fedvault.ledger.training.retractions import find_rollback_index
from fedvault.monitor.change_detectors import describe_evidence
from fedvault.monitor.elements import (
    Content,
    create_badge,
    create_element,
    create_fingerprint,
    create_section,
    create_table,
    create_user_text,
)
from fedvault.monitor.layout import build_task_path, create_round_form, create_round_link
from fedvault.monitor.observation import RoundSummary
from fedvault.monitor.round_detectors import describe_shortfall
from fedvault.monitor.round_sections import render_reason, render_result
from fedvault.remote.ledger_client import Head
from fedvault.runtime.dates import format_time

FAILURE_TEXTS = {
    "missing_seed": "no inspector released the seeds of an input in time",
    "oversized_sum": "the unmasked sum exceeded the inputs' declared norms",
}
END_CAUSES = {
    **dict.fromkeys(("node_state", "own_node_state", "node_loss"), "a storage node's change"),
    "log_loss": "the validators' recovery",
    "upgrade": "the ledger's upgrade",
}


def _render_updates(summary: RoundSummary, reasons: Mapping[int, str | None]) -> Element:
    value, outcomes = summary.round, summary.get_outcomes()
    inputs = {item.member: item for item in value.model.inputs} if value.model else {}
    updates = {entry.member: entry for entry in value.updates}
    exclusions = {item.member: item.reason for item in value.excluded}
    rows = []
    for member in sorted(outcomes, key=lambda member: (outcomes[member] == "input", member)):
        item, entry = inputs.get(member), updates.get(member)
        notes: list[Content] = [
            f"scaled by {item.clip_factor:.3g}. " if item and item.clip_factor < 1 else None
        ]
        notes.append(f"{exclusions[member]}. " if member in exclusions else None)
        if entry and entry.revoked_index is not None and entry.revoked_index != entry.erased_index:
            notes += [
                None if outcomes[member] == "revoked" else "revoked after the close: ",
                render_reason(reasons, entry.revoked_index),
            ]
        if entry and entry.erased_index is not None:
            text = f"erased at ledger index {entry.erased_index}: "
            notes.append(create_element("div", text, render_reason(reasons, entry.erased_index)))
        fingerprint = create_fingerprint(entry.fingerprint) if entry else None
        note = (
            create_element("span", *notes, css="reason") if any(item is not None for item in notes) else None
        )
        name = create_element("span", member, css="name")
        rows.append((name, create_badge(outcomes[member]), item.weight if item else None, fingerprint, note))
    return create_table(["Member", "Outcome", "Weight", "Update", "Note"], rows)


def _describe_shortage(summary: RoundSummary) -> str:
    outcomes = summary.get_outcomes()
    counts = Counter(outcomes.values())
    shortfall = describe_shortfall(summary.config, [name for name in outcomes if outcomes[name] == "saved"])
    details = ", ".join(
        f"{counts[name]} {name}" for name in ("excluded", "revoked", "missing") if counts[name]
    )
    return f"too few usable updates ({details})" + (f"; it needed {shortfall}" if shortfall else "")


def _describe_end(head: Head, summary: RoundSummary, reasons: Mapping[int, str | None]) -> list[Content]:
    """Return why a round ended without a model."""
    record, index = summary.end_record, summary.end_index
    if record is None or index is None:
        return ["the task has finished"]
    match record:
        case ModelRecord():
            return [_describe_shortage(summary)]
        case FailureRecord(reason=reason):
            return [FAILURE_TEXTS[reason]]
        case ExclusionRecord():
            return [f"an input was excluded as unreadable after the decision, at ledger index {index}"]
        case ProposalRecord(proposal=proposal) | ApprovalRecord(proposal=proposal):
            task, action = head.state.task, "a proposal ended the round"
            if SetTaskState(task, "finished") in proposal.changes:
                action = "a proposal finished the task"
            for change in proposal.changes:
                if isinstance(change, RollBack) and change.task == task:
                    action = f"a rollback to model {change.round_number} ended the round"
            return [f"{action} at ledger index {index}: ", render_reason(reasons, index)]
    kind = get_record_kind(record)
    return [f"{END_CAUSES.get(kind, f'the {kind} record')} ended the round at ledger index {index}"]


def _render_audit(head: Head, audit: Audit) -> Element:
    """The state keeps a dispute until a proposal dismisses it or, before version 3, abandons its rounds."""
    is_closed = (
        audit.result == "disputed"
        and audit.ledger_index < head.state.record_count
        and not any(
            (item.task, item.auditor) == (head.state.task, audit.auditor)
            and item.first_round <= audit.round_number <= item.last_round
            for item in head.state.disputes
        )
    )
    is_abandoned = find_rollback_index(head.state.rollbacks, audit.round_number) is not None
    badge = create_badge(("closed" if is_abandoned else "dismissed") if is_closed else audit.result)
    text = f" {'dispute ' * is_closed}by {audit.auditor} "
    return create_element("div", badge, text, create_user_text(audit.detail))


def render_round(
    head: Head,
    summary: RoundSummary,
    reasons: Mapping[int, str | None],
    tags: Mapping[str, int] | None,
    audits: Sequence[Audit] | None,
    warnings: Sequence[str] | None,
    evidence: Sequence[Evidence] | None,
) -> Element:
    """`warnings` are those of the model's ancestry, or None if they are unknown."""
    name, value = head.state.task, summary.round
    model, number = value.model, value.round_number
    facts: dict[str, list[Content]] = {"State": [create_badge(value.state)]}
    if value.closed_at:
        facts["Closed"] = [format_time(value.closed_at)]
    if model and model.fingerprint:
        facts["Model"] = [render_result(head, value, tags)]
        facts["Warnings"] = [create_element("div", text, css="disputed") for text in warnings or ()] or [
            "unknown" if warnings is None else "none"
        ]
    elif value.state == "ended":
        facts["Model"] = ["none: ", *_describe_end(head, summary, reasons)]
    if value.rolled_back_index is not None:
        text = f"by the rollback at ledger index {value.rolled_back_index}: "
        facts["Abandoned"] = [text, render_reason(reasons, value.rolled_back_index)]
    if value.parent_round is not None:
        fingerprint = create_fingerprint(model.parent) if model and model.parent else None
        facts["Parent"] = [
            fingerprint,
            " ",
            create_round_link(name, value.parent_round, f"model {value.parent_round}"),
        ]
    if plan := summary.config.task.plan:
        facts["Plan"] = [create_user_text(format_plan(plan))]
    if model and model.parent:
        facts["Rule"] = [
            f"{model.rule} of {len(model.inputs)}{' masked' * (model.privacy == 'masked')} inputs"
        ]
    if value.state == "ended":
        facts["Audits"] = [_render_audit(head, item) for item in audits or ()] or [
            "unknown" if audits is None else "none"
        ]
    entries = [item for item in evidence or () if (item.task, item.round_number) == (name, number)]
    if entries or evidence is None:
        facts["Evidence"] = [create_element("div", describe_evidence(item)) for item in entries] or [
            "unknown"
        ]
    terms = [
        element
        for term, content in facts.items()
        for element in (create_element("dt", term), create_element("dd", *content))
    ]
    links = [
        create_round_link(name, other, f"{text}: round {other}")
        for text, other in (("Previous", number - 1), ("Next", number + 1))
        if 0 <= other <= head.state.last_opened_round
    ]
    return create_section(
        "model",
        f"Round {number} of task {name}",
        create_element(
            "div",
            create_round_form(name),
            *links,
            create_element("a", "All rounds", href=build_task_path(name)),
            css="tools",
        ),
        create_element("dl", *terms),
        _render_updates(summary, reasons) if number else None,
    )
