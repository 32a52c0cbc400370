"""The status page's HTML. It has no script, and reloads itself."""

from collections import Counter
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from xml.etree.ElementTree import Element

from rich.filesize import decimal

from fedvault.client.results import Round
from fedvault.monitor.elements import Content, create_element, create_table, serialize_document
from fedvault.monitor.overview import Overview, RoundDetails
from fedvault.remote.status_probes import Probe

RELOAD_SECONDS = 5
SHORT_DIGEST_LENGTH = 16
MAX_EVIDENCE_ROWS = 20
OUTCOMES = ("input", "clipped", "saved", "excluded", "revoked", "missing")


def _format_duration(seconds: float) -> str:
    return f"{seconds:.1f} s" if seconds < 60 else str(timedelta(seconds=round(min(seconds, 1e9))))


def _create_badge(text: str, css: str | None = None) -> Element:
    return create_element("span", text, css=f"badge {css or text}")


def _create_digest(digest: str | None) -> Content:
    return create_element("code", digest[:SHORT_DIGEST_LENGTH], title=digest) if digest else "none"


def _create_section(identifier: str, title: str, *children: Content, css: str | None = None) -> Element:
    return create_element("section", create_element("h2", title), *children, id=identifier, css=css)


def _create_note(*children: Content) -> Element:
    return create_element("p", *children, css="note")


def _get_outcomes(value: Round) -> dict[str, str]:
    """An update that was revoked after the close is still an input of the model."""
    outcomes = {
        entry.member: "saved" if entry.revoked_index is None else "revoked" for entry in value.updates
    }
    outcomes |= {item.member: "excluded" for item in value.excluded}
    for item in value.model.inputs if value.model else ():
        outcomes[item.member] = "input" if item.clip_factor == 1 else "clipped"
    return outcomes


def _render_current_round(overview: Overview) -> Element:
    current, config = overview.rounds[0], overview.head.round_config
    outcomes = _get_outcomes(current)
    deadlines = sorted(
        probe.status.deadline_at
        for probe in overview.probes
        if probe.status and probe.status.deadline_at and probe.status.round_number == current.round_number
    )
    if current.state != "open":
        timing = "The aggregators are computing the model."
    elif deadlines and (remaining := deadlines[len(deadlines) // 2] - overview.time) > 0:
        timing = f"The deadline is in {_format_duration(remaining)}."
    else:
        timing = ""
    saved_count = Counter(outcomes.values())["saved"]
    summary = f" {saved_count} of {len(config.trainers)} saved; {config.rounds.min_updates} needed. {timing}"
    members = [
        create_element("li", name, css=f"badge {outcome}", title=outcome, aria_label=f"{name}: {outcome}")
        for name in config.trainers
        for outcome in [outcomes.get(name, "missing")]
    ]
    return _create_section(
        "current",
        f"Round {current.round_number}",
        create_element("p", _create_badge(current.state), summary),
        create_element("ul", *members, css="members"),
        css="wide",
    )


def _render_time_bar(overview: Overview, number: int, scale_seconds: float) -> Content:
    """Draw the open phase with a tick per saved update, and then the aggregation."""
    times = overview.round_times.get(number)
    if times is None or times.opened is None:
        return create_element("span", "opened before this monitor started", css="note")
    opened, end = times.opened, times.ended or overview.time

    def create_rectangle(start: float, stop: float | None, css: str, title: str) -> Element:
        x = f"{99 * (start - opened) / scale_seconds:.2f}%"
        width = "2" if stop is None else f"{max(99 * (stop - start) / scale_seconds, 0.4):.2f}%"
        return create_element("rect", create_element("title", title), x=x, width=width, height="16", css=css)

    closed = times.closed or end
    shapes = [create_rectangle(opened, closed, "phase-open", f"open for {_format_duration(closed - opened)}")]
    if times.closed:
        shapes.append(
            create_rectangle(closed, end, "phase-closed", f"aggregated in {_format_duration(end - closed)}")
        )
    for member, saved in times.saved.items():
        shapes.append(
            create_rectangle(saved, None, "tick", f"{member} after {_format_duration(saved - opened)}")
        )
    bar = create_element("svg", *shapes, role="img", aria_label=f"timeline of round {number}")
    return create_element("div", bar, _format_duration(max(end - opened, 0)), css="bar")


def _render_timeline(overview: Overview) -> Element:
    durations = [
        (times.ended or overview.time) - times.opened
        for value in overview.rounds
        if (times := overview.round_times.get(value.round_number)) and times.opened
    ]
    rows = []
    for value in overview.rounds:
        number, outcomes = value.round_number, _get_outcomes(value)
        cells = [
            create_element("i", css=outcome, title=f"{name}: {outcome}")
            for name in dict.fromkeys([*overview.head.config.trainers, *outcomes])
            for outcome in [outcomes.get(name, "missing")]
        ]
        rows.append(
            (
                create_element("a", number, href=f"/rounds/{number}#model"),
                create_element("div", *cells, css="strip") if number else "initial model",
                _render_time_bar(overview, number, max([1.0, *durations])) if number else None,
                _create_digest(value.model.fingerprint if value.model else None)
                if value.state == "ended"
                else _create_badge(value.state),
            )
        )
    table = create_table(["Round", "Members", "Timeline", "Model"], rows)
    return _create_section(
        "timeline", "Recent rounds", table, _create_note(*map(_create_badge, OUTCOMES)), css="wide"
    )


def _render_model(details: RoundDetails) -> Element:
    value, model = details.round, details.round.model
    outcomes, inputs = _get_outcomes(value), {item.member: item for item in model.inputs} if model else {}
    notes = {item.member: item.reason for item in value.excluded}
    rows = []
    for entry in sorted(value.updates, key=lambda entry: (outcomes[entry.member] == "input", entry.member)):
        item, note = inputs.get(entry.member), notes.get(entry.member, "")
        if item and item.clip_factor < 1:
            note = f"scaled by {item.clip_factor:.3g}"
        if entry.revoked_index is not None:
            prefix = "revoked after the close: " if outcomes[entry.member] != "revoked" else ""
            note = f"{note} {prefix}{details.revocation_reasons.get(entry.member, '')}".strip()
        outcome, weight = _create_badge(outcomes[entry.member]), item.weight if item else None
        rows.append(
            (entry.member, outcome, weight, _create_digest(entry.fingerprint), create_element("bdi", note))
        )
    if model and model.parent:
        description = f" is the {model.rule} of {len(model.inputs)} inputs, from parent "
        summary = create_element(
            "p", _create_digest(model.fingerprint), description, _create_digest(model.parent)
        )
    elif model:
        summary = create_element("p", _create_digest(model.fingerprint), " is the initial adapter.")
    else:
        summary = create_element("p", f"The round is {value.state}, and has no model.")
    table = create_table(["Member", "Outcome", "Weight", "Update", "Note"], rows) if rows else None
    return _create_section("model", f"Model of round {value.round_number}", summary, table, css="wide")


def _create_ready_count(probes: Sequence[Probe]) -> Content:
    failures = [f"{probe.server.name} is {probe.state}" for probe in probes if probe.state != "ready"]
    text = f"{len(probes) - len(failures)} of {len(probes)}"
    css = "badge down" if failures else "badge ready"
    return create_element("span", text, css=css, title="\n".join(failures)) if probes else None


def _render_regions(overview: Overview) -> Element:
    config, rows = overview.head.config, []
    for region in sorted({probe.server.region for probe in overview.probes}):
        probes = [probe for probe in overview.probes if probe.server.region == region]
        counts = [
            _create_ready_count([probe for probe in probes if probe.server.role == role])
            for role in ("storage", "validator", "aggregator")
        ]
        nodes = [
            node for member in config.members if member.region == region for node in member.storage_nodes
        ]
        # A server reports its own figures, so they may be anything.
        used_bytes, free_bytes = (
            sum(
                value
                for probe in probes
                if probe.status and 0 <= (value := probe.status.gauges.get(key, 0)) < 1e18
            )
            for key in ("used_bytes", "free_bytes")
        )
        lost_count = sum(node.state == "lost" for node in nodes)
        rows.append((region, *counts, lost_count, decimal(int(used_bytes)), decimal(int(free_bytes))))
    table = create_table(["Region", "Storage", "Validators", "Aggregators", "Lost", "Used", "Free"], rows)
    return _create_section("regions", "Ready servers by region", table)


def _render_repair(overview: Overview) -> Element:
    if (status := overview.storage) is None:
        return _create_section("repair", "Repair", _create_note("The shards have not been counted yet."))
    healthy_count = status.blob_count - status.degraded_count
    summary = f"{healthy_count:,} of {status.blob_count:,} blobs have all their shards."
    if (progress := status.repair).pending_shard_count:
        repair = f"Restoring {progress.pending_shard_count:,} shards ({decimal(progress.pending_bytes)})"
        if progress.remaining_seconds is not None:
            repair += f" at {decimal(int(progress.bytes_per_second))}/s"
            repair += f"; {_format_duration(progress.remaining_seconds)} left"
    elif status.degraded_count:
        repair = "Repair starts when the silent nodes are declared lost"
    else:
        repair = "Nothing to repair"
    return _create_section(
        "repair",
        "Repair",
        create_element("progress", value=str(healthy_count), max=str(max(status.blob_count, 1))),
        create_element("p", summary),
        _create_badge(f"{status.unreadable_count:,} unreadable", "down") if status.unreadable_count else None,
        _create_note(
            f"{repair}. Counted {_format_duration(max(overview.time - overview.storage_time, 0))} ago."
        ),
    )


def _render_evidence(overview: Overview) -> Element:
    entries = overview.evidence[::-1]
    rows = [
        (item.member, item.kind, item.round_number, item.ledger_index) for item in entries[:MAX_EVIDENCE_ROWS]
    ]
    return _create_section(
        "evidence",
        "Evidence",
        create_table(["Member", "Kind", "Round", "Index"], rows) if rows else _create_note("None."),
        _create_note(f"The latest of {len(entries)}: run fedvault evidence list.")
        if len(entries) > len(rows)
        else None,
    )


def render_page(overview: Overview, details: RoundDetails) -> str:
    name, state = overview.genesis.name, overview.head.state
    head = create_element(
        "head",
        create_element("meta", charset="utf-8"),
        create_element("meta", name="viewport", content="width=device-width, initial-scale=1"),
        create_element("meta", http_equiv="refresh", content=str(RELOAD_SECONDS)),
        create_element("title", f"{name}: round {state.round.number}"),
        create_element("link", rel="stylesheet", href="/style.css"),
        create_element("link", rel="icon", href="data:,"),
    )
    time_text = datetime.fromtimestamp(overview.time, UTC).strftime("%Y-%m-%d %H:%M:%S UTC")
    header = create_element(
        "header",
        create_element("h1", create_element("a", name, href="/")),
        _create_note(
            f"Seen by {overview.viewer}, {time_text}: {state.record_count:,} records, epoch {state.epoch}"
        ),
    )
    warning = "No quorum of validators answers, so this page may be out of date. Run fedvault doctor."
    main = create_element(
        "main",
        None if overview.has_quorum else create_element("p", warning, css="wide alert", role="alert"),
        _render_current_round(overview),
        _render_timeline(overview),
        _render_regions(overview),
        create_element("div", _render_repair(overview), _render_evidence(overview), css="stack"),
        _render_model(details),
    )
    return serialize_document(create_element("html", head, create_element("body", header, main), lang="en"))
