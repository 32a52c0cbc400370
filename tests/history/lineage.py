"""When `submit` may refuse an update as trained from an abandoned model (docs/cli.md)."""

import re

import numpy as np

from tests.history.payloads import REFUSED_PREFIX, decode_elements

# Besides the model that it has read, the client compares this many of the newest abandoned ones.
COMPARED_MODEL_COUNT = 4
# Unlike a timeout, these errors come only after the client has logged the attempt.
FINAL_REFUSALS = ("round_closed", "conflict", "replay")


def _list_abandoned_rounds(reference, round_number):
    """Return the rounds that are abandoned in `round_number`, in ascending order."""
    abandoned, limit = [], round_number
    for ended, restored in sorted(reference.restored_rounds.items(), reverse=True):
        # A later rollback to a round before `ended` supersedes this one.
        if ended < limit:
            abandoned, limit = [*range(restored + 1, ended), *abandoned], restored
    return abandoned


def _list_candidate_rounds(reference, event):
    """Return the rounds of the home's last read, and of its reads since its previous new update."""
    submits = [item for item in reference.select("submit") if item.client == event.client]
    first_starts = {item.arguments["fingerprint"]: item.start for item in reversed(submits)}
    first_start = first_starts[event.arguments["fingerprint"]]
    reads = [
        read
        for read in reference.select_succeeded("get_model", "wait_for_model")
        if read.client == event.client and read.start < event.end
    ]
    last_read_start = max((read.start for read in reads if read.end < first_start), default=0)

    def is_pending(read):
        return not any(
            item.error in (None, *FINAL_REFUSALS)
            and item.arguments["round"] > read.result["round"]
            and read.end < first_starts[item.arguments["fingerprint"]]
            and item.end < first_start
            for item in submits
        )

    return [read.result["round"] for read in reads if read.end > last_read_start or is_pending(read)]


def _is_nearer_than_parent(reference, model_round, event):
    manifests = reference.get_manifest(model_round), reference.get_parent(event.arguments["round"])
    stored = [
        reference.payloads.get(REFUSED_PREFIX + event.arguments["fingerprint"]),
        *(item and reference.payloads.get(item["fingerprint"]) for item in manifests),
    ]
    if None in stored:
        return False
    update, model, parent = (decode_elements(payload).astype(np.float64) for payload in stored)
    return np.linalg.norm(update - model) < np.linalg.norm(update - parent)


def is_suspect_update(reference, event):
    """Return whether the update follows a read of an abandoned model, and the distances justify its refusal.

    The load reads a round's parent before it submits, so no refusal may rest on a read alone (journal/424).
    """
    match = re.search(r"than from model (\d+)", event.message)
    if match is None or event.arguments["skip_checks"]:
        return False
    abandoned = _list_abandoned_rounds(reference, event.arguments["round"])
    candidates = set(abandoned).intersection(_list_candidate_rounds(reference, event))
    return (
        bool(candidates)
        and int(match[1]) in (*candidates, *abandoned[-COMPARED_MODEL_COUNT:])
        and _is_nearer_than_parent(reference, int(match[1]), event)
    )
