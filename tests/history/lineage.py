"""When `submit` may refuse an update as trained from an abandoned model (docs/cli.md)."""

import re

import numpy as np

from tests.history.payloads import decode_elements


def _is_abandoned(reference, model_round, round_number):
    return any(
        restored < model_round < ended < round_number for ended, restored in reference.restored_rounds.items()
    )


def _is_next_update(reference, read, event):
    """Return False if another update was first submitted after `read`, and saved before that of `event`."""
    submits = [item for item in reference.select("submit") if item.client == event.client]
    first_starts = {item.arguments["fingerprint"]: item.start for item in reversed(submits)}
    return not any(
        item.succeeded
        and item.arguments["round"] > read.result["round"]
        and read.end < first_starts[item.arguments["fingerprint"]]
        and item.end < first_starts[event.arguments["fingerprint"]]
        for item in submits
    )


def _is_nearer_than_parent(reference, model_round, event):
    manifests = reference.get_manifest(model_round), reference.get_parent(event.arguments["round"])
    stored = [item and reference.payloads.get(item["fingerprint"]) for item in (event.arguments, *manifests)]
    if None in stored:
        return False
    update, model, parent = (decode_elements(payload).astype(np.float64) for payload in stored)
    return np.linalg.norm(update - model) < np.linalg.norm(update - parent)


def is_suspect_update(reference, event):
    """Return whether the home's last read was an abandoned model, or the distances justify the refusal.

    The distances count only for the first update after such a read (journal/424).
    """
    round_number = event.arguments["round"]
    reads = [
        read
        for read in reference.select_succeeded("get_model", "wait_for_model")
        if read.client == event.client and read.start < event.end
    ]
    last_start = max((read.start for read in reads if read.end < event.start), default=0)
    abandoned = [read for read in reads if _is_abandoned(reference, read.result["round"], round_number)]
    if any(read.end > last_start for read in abandoned):
        return True
    match = re.search(r"than from model (\d+)", event.message)
    return (
        match is not None
        and _is_abandoned(reference, int(match[1]), round_number)
        and any(_is_next_update(reference, read, event) for read in abandoned)
        and _is_nearer_than_parent(reference, int(match[1]), event)
    )
