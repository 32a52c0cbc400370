"""The checks that use each update's true parent, which the load records, and each model's ancestry."""

import math
from collections import defaultdict

UNKNOWN = "unknown"


def _is_earlier_input(reference, event):
    """Return whether the update had become an input in a round before that of the call."""
    member, fingerprint = event.arguments["member"], event.arguments["fingerprint"]
    last_round = max(reference.list_target_rounds(event))
    return any(
        number < last_round and reference.is_decided_input(number, member)
        for number in reference.update_rounds.get((member, fingerprint), ())
    )


def _is_revoked_update(reference, event):
    """`freshness` checks that the revocation preceded the refusal."""
    update = event.arguments["member"], event.arguments["fingerprint"]
    last_round = max(reference.list_target_rounds(event))
    return reference.get_revocation_index(*update) < math.inf and any(
        number <= last_round for number in reference.update_rounds[update]
    )


def _has_abandoned_parent(reference, event):
    parents = map(reference.get_parent, range(event.arguments["round"], reference.get_last_round(event) + 1))
    return any(
        event.arguments["true_parent"] not in reference.list_ancestors(manifest["round"])
        for manifest in parents
    )


def is_replay_without_revocation(reference, event):
    """Return whether the submission may get `replay`, whether or not its update was revoked."""
    return _is_earlier_input(reference, event) or _has_abandoned_parent(reference, event)


def check_lineage(reference):
    """A saved update starts from its round's parent. A new one that does is never refused as a replay.

    A submission must name its parent exactly if its task has had a rollback.
    """
    attempts_by_update = defaultdict(list)
    for event in reference.select("submit"):
        attempts_by_update[event.arguments["member"], event.arguments["fingerprint"]].append(event.arguments)
    for (number, member), update in reference.updates.items():
        attempts = attempts_by_update[member, update["fingerprint"]]
        parent_round = reference.get_parent(number)["round"]
        if other_parents := {item["true_parent"] for item in attempts} - {parent_round}:
            yield f"round {number} starts from model {parent_round}, and {update} from {other_parents}"
        if update["ledger_index"] > reference.first_rollback_index and all(
            item["parent"] is None and not item["skip_checks"] for item in attempts
        ):
            yield f"round {number} follows a rollback, and {update} never named its parent"
    for event in reference.select("submit"):
        if event.error == "replay" and not (
            _is_revoked_update(reference, event) or is_replay_without_revocation(reference, event)
        ):
            yield f"a new update from the current parent is refused: {event}"
        # `freshness` checks that the rollback preceded the refusal.
        if event.error == "invalid_input" and (
            event.arguments["parent"] is not None or reference.first_rollback_index == math.inf
        ):
            yield f"a submission that lacks no parent is refused: {event}"


def _list_possible_indexes(event_indexes, min_index, max_index):
    """Return one ledger index for each state, with respect to `event_indexes`, that a call can have seen."""
    return [min_index, *(index for index in event_indexes if min_index < index <= max_index)]


def _check_rollback_report(reference, event, min_index, max_index):
    number, reported = event.result["round"], event.result["rolled_back_index"]
    states = {
        reference.is_abandoned(number, index)
        for index in _list_possible_indexes(reference.rollback_indexes, min_index, max_index)
    }
    if (reported is not None) not in states:
        yield f"is_abandoned={states.pop()}, but the read has rolled_back_index={reported}: {event}"
    elif reported is not None and not (
        reported in reference.rollback_indexes and reference.is_abandoned(number, reported)
    ):
        yield f"record {reported} is no rollback that abandons the model: {event}"


def _check_revocation_report(reference, event, min_index, max_index):
    indexes = reference.list_revoked_inputs(event.result["round"])
    expected = [
        {key for key, revoked_index in indexes.items() if revoked_index <= index}
        for index in _list_possible_indexes(indexes.values(), min_index, max_index)
    ]
    if (reported := set(map(tuple, event.result["revoked_inputs"]))) not in expected:
        yield f"the read is wrong about the revoked inputs {sorted(reported ^ expected[0])}: {event}"


def check_ancestry(reference, timeline):
    """A read reports the model's rollback and each revoked input of its ancestors, or else `unknown`."""
    has_final_report = False
    for event in reference.select_succeeded("get_model", "wait_for_model", "get_round"):
        if event.operation == "get_round" and event.result["model"] is None:
            continue
        window = timeline.get_index_interval(event)
        if event.result.get("is_final"):
            indexes = _list_possible_indexes(reference.rollback_indexes, *window)
            if event.result["round"] not in map(reference.get_latest_model, indexes):
                yield f"the task has another final model: {event}"
        if event.result["rolled_back_index"] != UNKNOWN:
            yield from _check_rollback_report(reference, event, *window)
        if event.result.get("revoked_inputs", UNKNOWN) != UNKNOWN:
            has_final_report |= "is_final" in event.arguments
            yield from _check_revocation_report(reference, event, *window)
    if not has_final_report:
        yield "the final reads had a quorum, but none reports a model's ancestry"
