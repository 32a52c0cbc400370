"""The text form of a benchmark's JSON report."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from statistics import median
from typing import Any, TypeAlias

from fedvault.cli.output import format_bytes, format_table
from fedvault.local_cluster.bench.floors import LINK_TARGET_FACTOR, LINK_TARGET_SECONDS
from fedvault.local_cluster.emulation.relay import LATE_SECONDS

Report: TypeAlias = dict[str, Any]

MAX_LATE_FRACTION = 0.05


def format_round(entry: Report) -> str:
    return (
        f"{entry['arrivals']}: round {entry['round_seconds']:.3f} s, "
        f"close-to-model {entry['close_to_model_seconds']:.3f} s, "
        f"last-submit-to-model {entry['last_submit_to_model_seconds']:.3f} s, "
        f"{sum(entry['cpu_seconds'].values()):.1f} CPU s ("
        + ", ".join(f"{role} {seconds:.1f}" for role, seconds in entry["cpu_seconds"].items())
        + ")"
    )


def _format_times(rounds: Sequence[Report], key: str, floor: Report | None) -> str:
    values = [entry[key] for entry in rounds]
    text = f"median {median(values):.3f} s (" + ", ".join(f"{value:.3f}" for value in values) + ")"
    if floor:
        text += f"; floor {floor['seconds']:.2f} s, of which transfer {floor['transfer_seconds']:.2f} s"
    return text


def _compute_medians(tables: Sequence[Report]) -> dict[str, float]:
    """Return the median of each numeric key, over the `tables` that have it."""
    columns = defaultdict(list)
    for table in tables:
        for key, value in table.items():
            if not isinstance(value, str):
                columns[key].append(value)
    return {key: median(values) for key, values in columns.items()}


def _format_phases(arrivals: str, rounds: Sequence[Report]) -> Iterator[str]:
    phases = _compute_medians([entry["submission_phases"] for entry in rounds])
    rows = [[name, f"{seconds:.3f}"] for name, seconds in phases.items()]
    yield from format_table([f"{arrivals} submission", "median s"], rows)
    yield ""
    events = _compute_medians([entry["close_events"] for entry in rounds])
    rows = [[name, f"{events[name]:+.3f}"] for name in sorted(events, key=events.__getitem__)]
    yield from format_table([f"{arrivals} close", "median s after the last saved"], rows)
    yield ""


def _format_requests(arrivals: str, rounds: Sequence[Report]) -> Iterator[str]:
    for role in rounds[0]["requests"]:
        counts = _compute_medians([entry["requests"].get(role, {}) for entry in rounds])
        names = sorted(counts, key=counts.__getitem__, reverse=True)
        yield f"{arrivals} {role} requests: " + ", ".join(f"{name} {counts[name]:.0f}" for name in names)
    yield ""


def _list_usage_rows(arrivals: str, rounds: Sequence[Report], roles: Sequence[str]) -> Iterator[list[str]]:
    cpu_seconds = _compute_medians([entry["cpu_seconds"] for entry in rounds])
    yield [f"CPU s per {arrivals} round", *(f"{cpu_seconds[role]:.2f}" for role in roles)]
    counts = _compute_medians(
        [{role: sum(counts.values()) for role, counts in entry["requests"].items()} for entry in rounds]
    )
    yield ["requests received", *(f"{counts[role]:.0f}" if role in counts else "-" for role in roles)]
    totals = [_compute_medians([entry["role_bytes"][role] for entry in rounds]) for role in roles]
    for direction in ("sent", "received"):
        yield [f"MB {direction}", *(f"{total[f'{direction}_bytes'] / 1e6:.1f}" for total in totals)]


def _format_links(arrivals: str, rounds: Sequence[Report], network: Report) -> Iterator[str]:
    rows = []
    for host, link in network["links"].items():
        uses = [use for entry in rounds for use in entry["links"] if use["host"] == host]
        up, down = (
            _compute_medians([use for use in uses if use["direction"] == direction])
            for direction in ("up", "down")
        )
        row = [host, f"{link['up_mbit']:g}/{link['down_mbit']:g}"]
        row.append(f"{up['bytes'] / 1e6:.1f}/{down['bytes'] / 1e6:.1f}")
        row += [f"{up[key]:.0%}/{down[key]:.0%}" for key in ("utilization", "close_to_model_utilization")]
        row.append(f"{up['queue_drop_count']:.0f}/{down['queue_drop_count']:.0f}")
        if floor := network["floors"]["members"].get(host):
            times = _compute_medians([entry["members"][host] for entry in rounds])
            row.append(f"{times['saved_seconds']:.2f} ({floor['upload_seconds']:.2f})")
            row.append(f"{times['close_to_model_seconds']:.2f} ({floor['model_seconds']:.2f})")
        else:
            row += ["-", "-"]
        rows.append(row)
    yield f"{arrivals} links: medians, up/down; in parentheses, the link's own transfer time"
    headers = ["host", "Mbit/s", "MB", "use in round", "use after close", "drops", "saved s", "model s"]
    yield from format_table(headers, rows)
    yield ""


def _format_link_ratios(rounds: Sequence[Report]) -> str:
    parts = []
    for figure, label in (("saved", "time to saved"), ("close_to_model", "close-to-model")):
        entries = [entry["worst_link_ratios"][figure] for entry in rounds]
        worst = max(entries, key=lambda item: item["ratio"])
        ratios = ", ".join(f"{item['ratio']:.2f}" for item in entries)
        parts.append(f"{label} {worst['ratio']:.2f} at {worst['member']} ({ratios})")
    target = f"{LINK_TARGET_FACTOR:g} x own transfer + {LINK_TARGET_SECONDS:g} s"
    return f"worst ratio to {target}: {'; '.join(parts)}"


def _format_summary(arrivals: str, rounds: Sequence[Report], floors: Report) -> Iterator[str]:
    if arrivals == "burst":
        yield f"burst round time: {_format_times(rounds, 'round_seconds', floors.get('burst'))}"
    close_to_model = _format_times(rounds, "close_to_model_seconds", floors.get("close_to_model"))
    yield f"{arrivals} close-to-model: {close_to_model}"
    yield f"{arrivals} last-submit-to-model: {_format_times(rounds, 'last_submit_to_model_seconds', None)}"
    saved = [seconds for entry in rounds for seconds in entry["saved_seconds"]]
    yield f"{arrivals} time to saved: p50 {median(saved):.3f} s, max {max(saved):.3f} s, n={len(saved)}"
    if floors and arrivals != "burst":
        yield f"{arrivals} {_format_link_ratios(rounds)}"
    clipped_count, revoked_count, request_count = (
        sum(entry[key] for entry in rounds)
        for key in ("clipped_count", "revoked_count", "audit_request_count")
    )
    reads = [seconds for entry in rounds for seconds in entry["audit_read_seconds"]]
    yield (
        f"{arrivals} traffic: {clipped_count} updates clipped, {revoked_count} revoked before the close, "
        f"{len(reads)} of {request_count} audit reads served"
        + (f" (p50 {median(reads):.3f} s, max {max(reads):.3f} s)" if reads else "")
    )


def _format_packets(rounds: Sequence[Report]) -> Iterator[str]:
    relayed_count, lost_count, late_count, overflow_count = (
        sum(entry["packets"][key] for entry in rounds)
        for key in ("relayed_count", "lost_count", "late_count", "overflow_count")
    )
    yield (
        f"packets: {relayed_count} relayed, {lost_count} lost by the profile, "
        f"{late_count} over {1000 * LATE_SECONDS:g} ms late, {overflow_count} lost by overflow"
    )
    if overflow_count or late_count > MAX_LATE_FRACTION * relayed_count:
        yield "warning: the relays lacked CPU time, which adds delay; use an idle machine or a larger --scale"


def format_report(report: Report) -> Iterator[str]:
    """Yield the details of each arrival pattern, and then the headline figures."""
    network, patterns = report["network"], defaultdict(list)
    for entry in report["rounds"]:
        patterns[entry["arrivals"]].append(entry)
    roles = list(report["peak_memory_bytes"])
    rows: list[list[str]] = []
    for arrivals, rounds in patterns.items():
        if network:
            yield from _format_links(arrivals, rounds, network)
        yield from _format_phases(arrivals, rounds)
        yield from _format_requests(arrivals, rounds)
        rows += _list_usage_rows(arrivals, rounds, roles)
    rows.append(["largest process", *map(format_bytes, report["peak_memory_bytes"].values())])
    yield from format_table(["", *roles], rows)
    yield ""
    yield (
        f"{report['members']} members x {format_bytes(report['update_bytes'])} (scale {report['scale']}), "
        f"{report['privacy']} with {report['aggregators']} aggregators, on "
        f"{report['cores']} cores and {'a test network' if network else 'loopback'}; "
        "every model matched a float64 computation"
    )
    for arrivals, rounds in patterns.items():
        yield from _format_summary(arrivals, rounds, network["floors"] if network else {})
    if network:
        yield from _format_packets(report["rounds"])
