"""Linearizability against the final log.

Each answer describes some prefix of the ledger: it shows the records up to one index, and denies those from
another. An answer must not deny a record that any call had shown before this call started.
"""

import bisect
import itertools
import math


def _split_round_facts(reference, shown):
    number = shown["round"]
    entries = {update["member"]: update for update in shown["updates"]}
    facts = [
        (reference.get_index("model", number), shown["state"] == "ended"),
        (reference.get_index("close", number), shown["close_index"] is not None),
        *([(reference.get_index("model", number - 1), True)] if number else []),
    ]
    for update in reference.rounds.get(number, {}).get("updates", []):
        member = update["member"]
        facts.append((update["ledger_index"], member in entries))
        for key in ("revoked_index", "erased_index"):
            if update[key] is not None:
                facts.append((update[key], entries.get(member, {}).get(key) is not None))
    return [index for index, is_shown in facts if is_shown], [
        index for index, is_shown in facts if not is_shown
    ]


def _split_refusal_facts(reference, event):
    number, member = event.arguments.get("round"), event.arguments.get("member")
    match event.operation, event.error:
        case "submit", "round_closed":
            return [min(reference.get_index(kind, number) for kind in ("close", "model"))], []
        case "submit", "conflict" if event.arguments["skip_checks"]:
            # `conflicts` reports missing evidence. The refusal then still shows the certified update.
            kind = "evidence" if reference.get_index("evidence", number, member) < math.inf else "update"
            return [reference.get_index(kind, number, member)], []
        case ("submit", "round_not_open") | ("get_round", "not_found") if number:
            return [], [reference.get_index("model", number - 1)]
        case "revoke" | "get_update", "not_found":
            return [], [reference.get_index("update", number, member)]
        case "get_update", "erased":
            return [reference.get_erasure_index(number, member)], []
        case "get_model", "not_found" if number is None or reference.get_manifest(number):
            return [], [reference.get_index("model", number or 0)]
        case "wait_for_model", "not_found":
            return [reference.get_index("model", number)], []
    return [], []


def split_facts(reference, event):
    """Return the ledger indexes that the answer shows as committed, and those that it shows as absent."""
    if not event.succeeded:
        return _split_refusal_facts(reference, event)
    arguments, result = event.arguments, event.result
    match event.operation:
        case "submit" | "revoke":
            return [result["ledger_index"]], []
        case "get_update":
            return [result["ledger_index"]], [reference.get_erasure_index(result["round"], result["member"])]
        case "get_model" if arguments["round"] is None:
            ends = [reference.get_index("model", result["next_round"] + offset) for offset in (-1, 0)]
            return ends[:1], ends[1:]
        case "get_model" | "wait_for_model":
            return [reference.get_index("model", result["round"])], []
        case "get_round":
            return _split_round_facts(reference, result)
        case "list_evidence":
            absent = reference.evidence[len(result) :][:1]
            return [item["ledger_index"] for item in result], [item["ledger_index"] for item in absent]
        case "list_records":
            end_index = arguments["first_index"] + result["count"]
            is_fresh = arguments["validator"] is None or arguments["is_ready"]
            return [end_index - 1] if result["count"] else [], [end_index] if is_fresh else []
    return [], []


def check_freshness(reference, clock_skew):
    """No "latest", "not found" or refusal is stale, and a validator that reports `ready` has caught up."""
    bounds = []
    for event in reference.events:
        shown, absent = split_facts(reference, event)
        last_shown, first_absent = max(shown, default=-1), min(absent, default=math.inf)
        if last_shown >= len(reference.log):
            yield f"the answer needs a record that the final ledger lacks: {event}"
        elif last_shown >= first_absent:
            yield f"the answer shows record {last_shown} but not record {first_absent}: {event}"
        else:
            bounds.append((event, last_shown, first_absent))
    bounds.sort(key=lambda item: item[0].end)
    end_times = [event.end for event, _, _ in bounds]
    witnesses = list(itertools.accumulate(bounds, lambda best, item: max(best, item, key=lambda x: x[1])))
    for event, _, first_absent in bounds:
        if earlier_count := bisect.bisect_left(end_times, event.start - clock_skew):
            witness, last_shown, _ = witnesses[earlier_count - 1]
            if first_absent <= last_shown:
                yield f"record {first_absent} is absent from {event}\n    although it precedes {witness}"
