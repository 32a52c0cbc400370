"""What a history covered, and its violations, as text."""

from collections import Counter
from operator import itemgetter

from tests.history.reference import Reference

MAX_EXAMPLE_COUNT = 5
# Without an event of this operation, the check cannot fail for the reason that it names.
REQUIRED_OPERATIONS = {
    "quorum": "no_quorum",
    "repair": "await_repair",
    "progress": "await_progress",
    "losses": "await_active_nodes",
    "former_readers": "open_rounds",
    "changes": "change",
    "audits": "audit_watch",
    "masks": "masking",
    "erasure": "await_erasure",
    "power_loss": "verify_acknowledgements",
}


def _format_counts(values):
    return ", ".join(f"{name} {count}" for name, count in sorted(Counter(values).items())) or "none"


def format_report(events, violations):
    reference = Reference(events, None)
    lines = [f"records: {_format_counts(entry['kind'] for entry in reference.log)}"]
    for operation in sorted({event.operation for event in events if "timeout" in event.arguments}):
        outcomes = [e.error or ("ok" if e.succeeded else "killed") for e in reference.select(operation)]
        lines.append(f"{operation}: {_format_counts(outcomes)}")
    ended = [state for state in reference.rounds.values() if state["state"] == "ended"]
    revocation_order = [
        "before the close" if indexes[0] < reference.get_index("close", number) else "after the close"
        for (kind, number, _), indexes in reference.indexes.items()
        if kind == "revocation"
    ]
    declarers = [
        "by the validators" if event.arguments["has_votes"] else "by the node or its owner"
        for event in reference.select("node_loss")
        if event.arguments["member"] not in reference.lying_members
    ]
    lines += [
        f"honest nodes declared lost: {_format_counts(declarers)}",
        f"rounds: {_format_counts('with a model' if state['model'] else 'without' for state in ended)}",
        f"exclusions: {_format_counts(item['reason'] for state in ended for item in state['excluded'])}",
        f"audit results: {_format_counts(item['result'] for state in ended for item in state['audits'])}",
        f"revocations: {_format_counts(revocation_order)}",
        f"faults: {_format_counts(event.arguments['kind'] for event in reference.select('fault'))}",
        f"changes: {_format_counts(event.arguments['kind'] for event in reference.select('change'))}",
    ]
    if reference.lying_members:
        generations = [event.result for event in reference.select("lie") if event.result]
        behaviors = [name for event in reference.select("start_lying") for name in event.result]
        lines += [
            f"lying members: {', '.join(sorted(reference.lying_members))}",
            f"lying servers: {_format_counts(behaviors)}",
            f"lies: {_format_counts(event.arguments['kind'] for event in reference.select('lie'))}",
            f"generations of lying members: {_format_counts(generations)}",
        ]
    if verified := reference.select_succeeded("verify_acknowledgements"):
        counts = sum((Counter(event.result["counts"]) for event in verified), Counter())
        lines.append(f"verified after a power loss: {_format_counts(counts)}")
    for operation in ("await_progress", "await_restoration", "await_active_nodes", "await_repair"):
        durations = [f"{event.end - event.start:.1f}" for event in reference.select(operation)]
        lines.append(f"{operation} seconds: {' '.join(durations)}")
    failures = []
    for name, texts in violations.items():
        is_exercised = name not in REQUIRED_OPERATIONS or reference.select(REQUIRED_OPERATIONS[name])
        verdict = "passed" if is_exercised else "not exercised"
        lines.append(f"{name}: {f'FAILED, {len(texts)} violations' if texts else verdict}")
        failures += [(rank, f"{name}: {text}") for rank, text in enumerate(texts[:MAX_EXAMPLE_COUNT])]
    # A log that is cut short still has the seed, and the first violation of each check.
    seeds = [f"seed: {event.arguments['seed']}" for event in reference.select("scenario")]
    return "\n".join([*seeds, *(text for _, text in sorted(failures, key=itemgetter(0))), *lines])
