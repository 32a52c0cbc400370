"""The status page's sections about servers, privacy, the store and evidence."""

from collections.abc import Sequence
from xml.etree.ElementTree import Element

from rich.filesize import decimal

from fedvault.client.queries.storage_forecast import describe_forecast
from fedvault.client.results import Evidence
from fedvault.formats.round_ids import describe_task
from fedvault.ledger.heads import Head
from fedvault.ledger.proposals.descriptions import describe_update_readers
from fedvault.monitor.change_detectors import describe_evidence
from fedvault.monitor.elements import (
    Content,
    create_badge,
    create_element,
    create_list,
    create_note,
    create_section,
    create_table,
    create_user_text,
    format_commands,
)
from fedvault.monitor.layout import create_round_link
from fedvault.monitor.observation import Observation
from fedvault.monitor.round_sections import describe_unknown
from fedvault.monitor.server_detectors import describe_failure
from fedvault.remote.status_probes import Probe
from fedvault.runtime.text import format_duration

VISIBLE_EVIDENCE_COUNT = 5
MAX_EVIDENCE_COUNT = 200


def _render_ready_count(probes: Sequence[Probe]) -> Content:
    ready_count = sum(describe_failure(probe) is None for probe in probes)
    css = "ready" if ready_count == len(probes) else "down"
    return create_badge(f"{ready_count} of {len(probes)}", css) if probes else None


def _sum_gauge(probes: Sequence[Probe], key: str) -> str | None:
    """Return None if no server reports `key`. A server reports its own figures, so they may be anything."""
    values = [probe.status.gauges[key] for probe in probes if probe.status and key in probe.status.gauges]
    return decimal(int(sum(value for value in values if 0 <= value < 1e18))) if values else None


def render_servers(observation: Observation) -> Element:
    if observation.access_error:
        return create_section("servers", "Servers", create_note("Unknown: they refuse this home."))
    config, rows = observation.head.config, []
    roles = {"storage": "Storage", "validator": "Validators", "aggregator": "Aggregators"}
    regions = {member.region for member in config.members if member.state != "removed"}
    if inspectors := observation.select_probes("inspector"):
        roles["inspector"] = "Inspectors"
    for region in sorted(regions.union(probe.server.region for probe in inspectors)):
        probes = [probe for probe in observation.probes if probe.server.region == region]
        counts = [
            _render_ready_count([probe for probe in probes if probe.server.role == role]) for role in roles
        ]
        failures = [text for probe in probes if (text := describe_failure(probe))]
        failures += [
            f"{node.name} is {node.state}"
            for member in config.members
            if member.region == region and member.state != "removed"
            for node in member.storage_nodes
            if node.state != "active"
        ]
        names = (
            create_element(
                "span", *(create_element("div", create_user_text(text)) for text in failures), css="reason"
            )
            if failures
            else None
        )
        rows.append(
            (
                create_user_text(region),
                *counts,
                _sum_gauge(probes, "used_bytes"),
                _sum_gauge(probes, "free_bytes"),
                names,
            )
        )
    headers = ["Region", *roles.values(), "Used", "Free", "Not in service"]
    return create_section("servers", "Servers", create_table(headers, rows))


def render_privacy(observation: Observation, head: Head) -> Element:
    """Say who can read the updates of the current round of the task that `head` selects."""
    if not observation.has_quorum:
        return create_section("privacy", "Privacy", create_note(describe_unknown(observation)))
    config = head.round_config
    lines = [f"Updates are {config.rounds.privacy}. Who can read them: {describe_update_readers(config)}."]
    if config.is_masked:
        lines.append(
            f"Inspectors: {', '.join(config.active_inspectors)}. "
            f"Replayer: {config.rounds.replayer or 'none is named'}."
        )
    return create_section("privacy", "Privacy", *(create_element("p", line) for line in lines))


def _render_forecast(observation: Observation) -> Element | None:
    if forecast := observation.forecast:
        return create_element("p", f"Forecast: {describe_forecast(forecast)}.")
    return (
        create_note(f"No forecast: {observation.get_error('forecast')}.") if observation.has_quorum else None
    )


def render_storage(observation: Observation) -> Element:
    if (count := observation.blobs) is None:
        text = (
            f"Unknown: {observation.get_error('blobs')}."
            if observation.has_quorum
            else describe_unknown(observation)
        )
        return create_section("storage", "Stored blobs", create_note(text), _render_forecast(observation))
    status, progress = count.status, count.status.repair
    healthy_count = status.blob_count - status.degraded_count
    if count.is_outdated:
        repair = "A node has changed since this count"
    elif progress.pending_shard_count:
        repair = f"{progress.pending_shard_count:,} shards ({decimal(progress.pending_bytes)}) await repair"
        if progress.blocked_shard_count:
            repair += f", of which {progress.blocked_shard_count:,} cannot move to any active node"
        elif progress.remaining_seconds is None:
            repair += ", and none was restored in the last 30 s"
        else:
            repair += f" at {decimal(int(progress.bytes_per_second))}/s"
            repair += f"; {format_duration(progress.remaining_seconds)} left"
    else:
        repair = (
            "Repair starts once the nodes that are down are declared lost"
            if status.degraded_count
            else "Nothing to repair"
        )
    unreadable = (
        f"{status.unreadable_count:,} are unreadable, and cannot be repaired until their holders return."
    )
    return create_section(
        "storage",
        "Stored blobs",
        create_element("progress", value=str(healthy_count), max=str(max(status.blob_count, 1))),
        create_element("p", f"{healthy_count:,} of {status.blob_count:,} have all their shards."),
        create_element("p", unreadable, css="alert") if status.unreadable_count else None,
        create_note(f"{repair}. Counted {format_duration(max(observation.time - count.time, 0))} ago."),
        _render_forecast(observation),
    )


def _render_evidence_entry(entry: Evidence) -> Element:
    path = f"proof-{entry.ledger_index}"
    command = f"`fedvault audit export-record --index {entry.ledger_index} --output {path}`"
    return create_element(
        "li",
        f"{describe_evidence(entry)} in ",
        create_round_link(entry.task, entry.round_number),
        describe_task(entry.task),
        create_note(
            *format_commands(
                f"To verify it, run {command}, then `fedvault audit verify {path} --genesis genesis.json`"
            )
        ),
    )


def render_evidence(observation: Observation) -> Element:
    if not (entries := observation.evidence):
        return create_section(
            "evidence", "Evidence", create_note(describe_unknown(observation) if entries is None else "None.")
        )
    items = [*map(_render_evidence_entry, entries[: -MAX_EVIDENCE_COUNT - 1 : -1])]
    remainder = format_commands(f"The latest of {len(entries)}: run `fedvault evidence list`.")
    return create_section(
        "evidence",
        "Evidence",
        create_list(items, VISIBLE_EVIDENCE_COUNT, "evidence"),
        create_note(*remainder) if len(entries) > len(items) else None,
    )
