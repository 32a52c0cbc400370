"""`python -m benchmarks.distributed.report ROUNDS_JSONL` prints the figures of rounds.py, by member too."""

import json
import math
import re
import sys
from collections import Counter, defaultdict
from pathlib import Path
from statistics import median

JOB_EVENTS = {"ReadInput": "read", "ComputePartition": "computed", "DescribeModel": "attested"}
MAX_WARNING_COUNT, MAX_REQUEST_TYPE_COUNT = 3, 10


def compute_timeline(times, commits, hosts):
    """Return the first, median and last time of each event, in seconds after the last `saved`, in order.

    An aggregator's time is that of its last job of a kind, or at which it learned of the certified model. The
    close is when the auditor first listed it, which is a few round trips after its commit.
    """
    last_saved_at, events = max(item.saved_at for item in times), defaultdict(list)
    events["submitted"].append(max(item.submitted_at for item in times))
    for at in [at for at, kind in commits if kind == "close"][-1:]:
        events["close"].append(at)
    for host in hosts:
        for name, at in host["jobs"].items():
            events[JOB_EVENTS.get(name, name)].append(at)
    for item in times:
        events["model"].append(item.model_at)
        stages = {
            re.split(r"[:;]|(the model of )?round \d", stage)[0].strip(): at
            for at, stage in reversed(item.stages)
            if at > item.saved_at
        }
        for stage, at in stages.items():
            events[f"member {stage}"].append(at)
    return {
        name: [round(select(events[name]) - last_saved_at, 3) for select in (min, median, max)]
        for name in sorted(events, key=lambda name: median(events[name]))
    }


def _format_values(values):
    return "/".join(dict.fromkeys(f"{value:.2f}" for value in values))


def _format_percentiles(values):
    values = sorted(values)
    return f"{median(values):.2f}/{values[math.ceil(0.99 * len(values)) - 1]:.2f}/{values[-1]:.2f}"


def describe_case(result):
    parts = ["cold"] if result["round"] == 1 else []
    parts.append(f"spread {result['spread_seconds']:g}" if result["spread_seconds"] else "burst")
    parts += [f"idle {result['idle_seconds']}"] if result["idle_seconds"] else []
    return " ".join([*parts, *(str(field) for fault in result["faults"] for field in fault)])


def format_round(result):
    yield (
        f"round {result['round']} {describe_case(result)}: "
        f"close-to-model {result['close_to_model_seconds']:.2f}, "
        f"last-submit-to-model {result['last_submit_to_model_seconds']:.2f}, "
        f"round {result['round_seconds']:.2f}, saved {_format_percentiles(result['saved_seconds'])}, "
        f"{len(result['audit_read_seconds'])}/{result['audit_request_count']} audit reads, model checked"
    )
    names = {"submitted", "close", "certified", "model", *JOB_EVENTS.values()}
    events = (
        f"{name} {_format_values(values)}" for name, values in result["timeline"].items() if name in names
    )
    yield f"  {', '.join(events)}"
    if result["faults"]:
        names = [name for host in result["hosts"] for name in host["failed_servers"]]
        yield f"  failed servers: {len(names)}" + "".join(f", {name}" for name in names[:1])
    cpu_seconds = Counter()
    for host in result["hosts"]:
        cpu_seconds.update({role: entry["cpu_seconds"] for role, entry in host["roles"].items()})
    yield "  CPU s: " + ", ".join(f"{role} {seconds:.1f}" for role, seconds in cpu_seconds.items())
    warnings = sum((Counter(host["warnings"]) for host in result["hosts"]), Counter())
    yield from (f"  {count} x {text}" for text, count in warnings.most_common(MAX_WARNING_COUNT))


def _format_roles(results):
    for role in dict.fromkeys(role for host in results[0]["hosts"] for role in host["roles"]):
        rounds = [
            [host["roles"][role] for host in result["hosts"] if role in host["roles"]] for result in results
        ]

        def format_figure(key, unit, digits, rounds=rounds):
            values = (
                median(select([0, *(host[key] for host in hosts)]) for hosts in rounds)
                for select in (sum, max)
            )
            return "{:.{digits}f} ({:.{digits}f})".format(*(value / unit for value in values), digits=digits)

        peak_bytes = max(host["peak_memory_bytes"] for hosts in rounds for host in hosts)
        yield (
            f"  {role}: CPU s {format_figure('cpu_seconds', 1, 1)}, "
            f"MB out {format_figure('sent_bytes', 1e6, 0)}, in {format_figure('received_bytes', 1e6, 0)}, "
            f"sockets {format_figure('connection_count', 1, 0)}, peak {peak_bytes / 1e6:.0f} MB"
        )


def _format_case(results, per_member):
    close_seconds, submit_seconds, round_seconds = (
        [result[key] for result in results]
        for key in ("close_to_model_seconds", "last_submit_to_model_seconds", "round_seconds")
    )
    saved_seconds = [value for result in results for value in result["saved_seconds"]]
    yield (
        f"{describe_case(results[0])} x{len(results)}: close-to-model {median(close_seconds):.2f} (worst "
        f"{max(close_seconds):.2f}), last-submit-to-model {median(submit_seconds):.2f} (worst "
        f"{max(submit_seconds):.2f}), round {median(round_seconds):.2f} (worst {max(round_seconds):.2f}), "
        f"saved {_format_percentiles(saved_seconds)} n={len(saved_seconds)}"
    )
    events, phases = defaultdict(list), defaultdict(list)
    for result in results:
        for name, values in result["timeline"].items():
            events[name].append(values)
        for name, seconds in result["submission_phases"].items():
            phases[name].append(seconds)
    yield "  submission: " + ", ".join(f"{name} {median(values):.2f}" for name, values in phases.items())
    yield "  timeline: " + ", ".join(
        f"{name} {_format_values(map(median, zip(*rows, strict=True)))}" for name, rows in events.items()
    )
    yield from _format_roles(results)
    if requests := sum((Counter(host["requests"]) for item in results for host in item["hosts"]), Counter()):
        counts = [("all", requests.total()), *requests.most_common(MAX_REQUEST_TYPE_COUNT)]
        yield "  mean requests: " + ", ".join(f"{name} {count / len(results):.0f}" for name, count in counts)
    cpu_uses = [
        median(hosts)
        for hosts in zip(*([host["cpu_use"] for host in item["hosts"]] for item in results), strict=True)
    ]
    busiest = f"host {cpu_uses.index(max(cpu_uses))} {max(cpu_uses):.0%}"
    yield f"  machines' CPU use: median {median(cpu_uses):.0%}, {busiest}"
    for key in ("saved_seconds", "close_to_model_seconds") if per_member else ():
        values = (
            median(result["members"][name][key] for result in results) for name in results[0]["members"]
        )
        yield f"  {key} by member: {' '.join(f'{value:.1f}' for value in values)}"


def format_summary(results, per_member):
    yield (
        "Medians of rounds. saved: median/p99/longest. timeline: first/median/last process, in seconds "
        "after the last saved. Roles: total (largest host)."
    )
    cases = defaultdict(list)
    for result in results:
        cases[describe_case(result)].append(result)
    for items in cases.values():
        yield from _format_case(items, per_member)


if __name__ == "__main__":
    all_results = list(map(json.loads, Path(sys.argv[1]).read_text().splitlines()))
    print(
        *(line for item in all_results for line in format_round(item)),
        *format_summary(all_results, True),
        sep="\n",
    )
