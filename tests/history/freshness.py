"""Linearizability against the final log.

Each answer describes some prefix of the ledger: it shows the records up to one index, and denies those from
another. An answer must not deny a record that any call had shown before this call started.
"""

import bisect
import itertools
import math
from functools import partial
from operator import itemgetter

from tests.history.lineage import is_replay_without_revocation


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
            return [reference.get_index("evidence", number, member)], []
        case "submit", "replay":
            fingerprint = event.arguments["fingerprint"]
            if (index := reference.get_revocation_index(member, fingerprint)) < math.inf:
                # A retry of a saved update is refused only after its revocation, or for a later round.
                is_retry = reference.get_fingerprint(number, member) == fingerprint
                is_in_own_round = is_retry and reference.list_target_rounds(event) == [number]
                if is_in_own_round or not is_replay_without_revocation(reference, event):
                    return [index], []
        case "submit", "erased":
            rounds = reference.update_rounds.get((member, event.arguments["fingerprint"]), ())
            return [min((reference.get_erasure_index(item, member) for item in rounds), default=math.inf)], []
        case "submit", "invalid_input":
            return [reference.first_rollback_index], []
        case _, "task_finished":
            return [reference.finish_index], []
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
        case "get_model" | "wait_for_model" if result["is_final"]:
            return [reference.finish_index], []
        case "get_model" if arguments["round"] is None:
            ends = [reference.get_index("model", result["next_round"] + offset) for offset in (-1, 0)]
            return ends[:1], [ends[1], reference.finish_index]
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


class Timeline:
    """What the answers prove about the time at which each record committed.

    `bounds` has each event with the last index that it shows, and the first that it denies.
    """

    def __init__(self, reference, clock_skew=0.0):
        self._reference, self._clock_skew = reference, clock_skew
        self.bounds = [(event, *self._compute_bounds(event)) for event in reference.events]
        self._consistent = sorted(
            (item for item in self.bounds if item[1] < item[2]), key=lambda item: item[0].end
        )
        self._witnesses = list(itertools.accumulate(self._consistent, partial(max, key=itemgetter(1))))
        latest_first = sorted(self._consistent, key=lambda item: item[0].start, reverse=True)
        self._start_times = [event.start for event, _, _ in reversed(latest_first)]
        denied = itertools.accumulate(map(itemgetter(2), latest_first), min, initial=math.inf)
        self._later_denials = list(denied)[::-1]

    def _compute_bounds(self, event):
        shown, absent = split_facts(self._reference, event)
        return max(shown, default=-1), min(absent, default=math.inf)

    def get_index_interval(self, event):
        """Return the lowest and the highest index of the last record that a fresh answer can reflect."""
        count = bisect.bisect_right(self._start_times, event.end + self._clock_skew)
        min_index = max(self.find_witness(event)[1], self._compute_bounds(event)[0])
        return min_index, self._later_denials[count] - 1

    def find_witness(self, event):
        """Return the event that showed the highest index before `event` started, and that index."""
        count = bisect.bisect_left(
            self._consistent, event.start - self._clock_skew, key=lambda item: item[0].end
        )
        return self._witnesses[count - 1][:2] if count else (None, -1)

    def get_commit_interval(self, ledger_index):
        """Return the earliest and the latest time at which the record can have committed."""
        starts = (event.start for event, _, first_absent in self._consistent if first_absent <= ledger_index)
        ends = (event.end for event, last_shown, _ in self._consistent if last_shown >= ledger_index)
        return max(starts, default=-math.inf) - self._clock_skew, next(ends, math.inf) + self._clock_skew


def check_freshness(reference, timeline):
    """No "latest", "not found" or refusal is stale, and a validator that reports `ready` has caught up."""
    for event, last_shown, first_absent in timeline.bounds:
        witness, witnessed_index = timeline.find_witness(event)
        if last_shown >= len(reference.log):
            yield f"the answer needs a record that the final ledger lacks: {event}"
        elif last_shown >= first_absent:
            yield f"the answer shows record {last_shown} but not record {first_absent}: {event}"
        elif witnessed_index >= first_absent:
            yield f"record {first_absent} is absent from {event}\n    although it precedes {witness}"
