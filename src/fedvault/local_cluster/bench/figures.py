"""The figures of one round, computed from the times that its members and observers recorded."""

import re
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from statistics import median
from typing import Any

from fedvault.client.results import Model
from fedvault.local_cluster.bench.member import MemberTimes


@dataclass(frozen=True)
class RoundFigures:
    """The result of a round. `round_seconds` runs from the first submission until the last verified model.

    `details` has the other keys of the round's JSON report.
    """

    round_number: int
    started_at: float
    round_seconds: float
    close_to_model_seconds: float
    saved_seconds: list[float]
    cpu_seconds: dict[str, float]
    details: dict[str, Any] = field(default_factory=dict)


def get_boundaries(times: Sequence[MemberTimes]) -> tuple[float, float, float]:
    """Return the times of the first submission, of the last `saved` and of the last verified model."""
    return (
        min(item.submitted_at for item in times),
        max(item.saved_at for item in times),
        max(item.model_at for item in times),
    )


def summarize_times(
    round_number: int, times: Sequence[MemberTimes], cpu_seconds: dict[str, float]
) -> RoundFigures:
    start, last_saved_at, end = get_boundaries(times)
    saved_seconds = sorted(round(item.saved_at - item.submitted_at, 4) for item in times)
    return RoundFigures(
        round_number, start, round(end - start, 4), round(end - last_saved_at, 4), saved_seconds, cpu_seconds
    )


def summarize_members(names: Iterable[str], times: Sequence[MemberTimes]) -> dict[str, dict[str, float]]:
    start, last_saved_at, _ = get_boundaries(times)
    return {
        name: {
            "arrival_seconds": round(item.submitted_at - start, 4),
            "saved_seconds": round(item.saved_at - item.submitted_at, 4),
            "close_to_model_seconds": round(item.model_at - last_saved_at, 4),
        }
        for name, item in zip(names, times, strict=True)
    }


def compute_submission_phases(times: Sequence[MemberTimes]) -> dict[str, float]:
    """Return the members' median seconds in each stage that their clients reported before `saved`."""
    durations: dict[str, list[float]] = defaultdict(lambda: [0.0] * len(times))
    for index, item in enumerate(times):
        stages = [(at, stage) for at, stage in item.stages if at < item.saved_at]
        for (start, stage), (end, _) in pairwise(
            [(item.submitted_at, "building the payload"), *stages, (item.saved_at, "")]
        ):
            # An error message or a remark follows a colon or semicolon.
            durations[re.split("[:;]", stage)[0]][index] += end - start
    return {stage: round(median(values), 4) for stage, values in durations.items()}


def compute_close_events(
    times: Sequence[MemberTimes], commits: Iterable[tuple[float, str]]
) -> dict[str, float]:
    """Return the events that end the round's phases, in order, in seconds after the last `saved`.

    `commits` has the time and kind of each ledger record; the last record of each kind is an event.
    """
    _, last_saved_at, end = get_boundaries(times)
    events = {f"last {kind} record committed": at for at, kind in commits}
    events["last member submits"] = max(item.submitted_at for item in times)
    events["first member holds the model"] = min(item.model_at for item in times)
    events["last member holds the model"] = end
    return {name: round(events[name] - last_saved_at, 4) for name in sorted(events, key=events.__getitem__)}


def describe_round(
    names: Sequence[str],
    times: Sequence[MemberTimes],
    model: Model,
    audit_seconds: Sequence[float | None],
    commits: Iterable[tuple[float, str]],
) -> dict[str, object]:
    """Return a report's details of one round. `audit_seconds` has None for a read that did not start."""
    inputs = model.manifest.inputs
    return {
        "clipped_count": sum(item.clip_factor < 1 for item in inputs),
        "revoked_count": len(names) - len(inputs) - len(model.manifest.excluded),
        "excluded_count": len(model.manifest.excluded),
        "last_submit_to_model_seconds": round(
            max(item.model_at for item in times) - max(item.submitted_at for item in times), 4
        ),
        "audit_request_count": len(audit_seconds),
        "audit_read_seconds": sorted(round(item, 4) for item in audit_seconds if item is not None),
        "submission_phases": compute_submission_phases(times),
        "close_events": compute_close_events(times, commits),
        "members": summarize_members(names, times),
    }
