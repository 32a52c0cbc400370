"""One check for each promise of docs/promises.md. Each yields a description of every violation."""

import math
from collections import Counter, defaultdict

import numpy as np

from tests.history import payloads
from tests.history.freshness import Timeline, check_freshness
from tests.history.lineage import UNKNOWN, check_ancestry, check_lineage
from tests.history.losses import check_losses, is_disk_damaged, list_outages
from tests.history.masked import MaskedRounds, check_masks, substitute_adapter_fingerprints
from tests.history.recorder import RETRYABLE_CODES
from tests.history.reference import Reference

MAX_TIMEOUT_OVERRUN_SECONDS = 30.0
DECIDED_INPUT_SECONDS = 300.0
CONTENT_REASONS = {"non_finite", "out_of_range"}
EXPECTED_REFUSALS = {
    # `lineage` checks each `replay` and `invalid_input`, and `freshness` each `erased`.
    "submit": {
        "conflict",
        "round_closed",
        "round_not_open",
        "task_finished",
        "replay",
        "invalid_input",
        "erased",
    },
    "revoke": {"not_found"},
    "get_model": {"not_found"},
    "wait_for_model": {"not_found"},
    # `freshness` checks that the update was erased.
    "get_update": {"not_found", "erased"},
    "get_round": {"not_found"},
}


def check_durability(reference):
    """What was reported as saved or revoked is on the final ledger, and every certified blob is readable."""
    if not reference.log or not reference.select_succeeded("submit"):
        yield "the history has no final ledger or no saved update"
    for event in reference.select_succeeded("submit", "revoke"):
        arguments = event.arguments
        number = reference.list_target_rounds(event)[0] if event.operation == "submit" else arguments["round"]
        update = reference.updates.get((number, arguments["member"]), {})
        expected = {"task": reference.task, "round": number, "member": arguments["member"]}
        if event.operation == "revoke":
            expected |= {"ledger_index": update.get("revoked_index")}
        else:
            expected |= {"fingerprint": update.get("fingerprint"), "ledger_index": update.get("ledger_index")}
        if event.result != expected or arguments.get("fingerprint") != expected.get("fingerprint"):
            yield f"the final ledger has {update}: {event}"
    blobs = {f"the update {key}": update for key, update in reference.updates.items()}
    for key, claims in reference.maskings.items():
        blobs[f"the update {key}"] = reference.updates.get(key, {}) | {"fingerprint": claims["fingerprint"]}
    blobs |= {f"model {number}": state["model"] for number, state in reference.rounds.items()}
    for name, blob in blobs.items():
        if blob and not blob.get("erased_index") and reference.payloads.get(blob["fingerprint"]) is None:
            yield f"{name} is certified, but the final read did not return it"
    for event in reference.events:
        if event.arguments.get("is_final") and not event.succeeded:
            yield f"a final read failed: {event}"


def check_reads(reference):
    """A read returns the certified bytes and the certified description of what was requested."""
    for event in reference.select_succeeded("get_update"):
        key = event.arguments["round"], event.arguments["member"]
        fingerprint = reference.get_fingerprint(*key)
        expected = {
            "task": reference.task,
            "round": key[0],
            "member": key[1],
            "fingerprint": fingerprint,
            "content_hash": fingerprint,
            "ledger_index": reference.get_index("update", *key),
        }
        if event.result != expected:
            yield f"expected {expected}: {event}"
    for event in reference.select_succeeded("get_model", "wait_for_model"):
        number, result = event.arguments["round"], event.result
        if number is None and result["is_final"]:
            number = result["round"]  # `ancestry` checks which model is the final one.
        manifest = (
            reference.get_parent(result["next_round"]) if number is None else reference.get_manifest(number)
        ) or {}
        expected = {
            "round": manifest.get("round"),
            "fingerprint": manifest.get("fingerprint"),
            "content_hash": manifest.get("fingerprint"),
            "manifest_digest": payloads.compute_json_digest(manifest),
        }
        if not expected.items() <= result.items():
            yield f"expected {expected}: {event}"
    for event in reference.select("wait_for_model"):
        if event.error == "not_found" and reference.get_manifest(event.arguments["round"]):
            yield f"the round has a model: {event}"
    for event in reference.select_succeeded("get_round"):
        shown = event.result
        final = reference.rounds.get(shown["round"], {})
        is_consistent = event.arguments["round"] in (None, shown["round"])
        is_consistent &= shown["close_index"] in (None, final.get("close_index"))
        is_consistent &= shown["closed_at"] in (None, final.get("closed_at"))
        is_consistent &= shown["model"] == (final.get("model") if shown["state"] == "ended" else None)
        for update in shown["updates"]:
            expected = reference.updates.get((shown["round"], update["member"]), {})
            unerased = expected | {"erased_index": None}
            is_consistent &= update in (expected, unerased, unerased | {"revoked_index": None})
        if not is_consistent:
            yield f"the round differs from its final state: {event}"


def check_conflicts(reference):
    """One update per member and round. A conflict is evidence, a retry is not, and a refusal is final."""
    for (kind, number, member), indexes in reference.indexes.items():
        if kind in ("update", "evidence", "close", "decision", "model") and len(indexes) > 1:
            yield f"records {indexes} are all of kind {kind} for round {number} and member {member}"
    for event in reference.select("submit"):
        arguments = event.arguments
        keys = [(number, arguments["member"]) for number in reference.list_target_rounds(event)]
        sent = {item.arguments["fingerprint"] for key in keys for item in reference.submissions[key]}
        is_certified = all(reference.get_fingerprint(*key) == arguments["fingerprint"] for key in keys)
        has_evidence = any(reference.get_index("evidence", *key) < math.inf for key in keys)
        if event.error in ("conflict", "round_closed", "task_finished") and is_certified:
            yield f"the refused update is certified: {event}"
        if event.error == "conflict" and len(sent) < 2:
            yield f"the member sent only one update: {event}"
        if event.error == "conflict" and arguments["skip_checks"] and not has_evidence:
            yield f"the conflict left no evidence: {event}"
    for item in reference.evidence:
        events = reference.submissions.get((item["round"], item["member"]), [])
        is_deliberate = any(event.arguments["skip_checks"] for event in events)
        fingerprints = {event.arguments["fingerprint"] for event in events}
        if item["kind"] == "conflicting_attestation" and item["member"] in reference.lying_members:
            continue
        if item["kind"] != "conflicting_updates" or len(fingerprints) < 2 or not is_deliberate:
            yield f"evidence against a party that signed no conflict: {item}"
    listed = [item["ledger_index"] for item in reference.evidence]
    if listed != [entry["index"] for entry in reference.own_log if entry["kind"].endswith("evidence")]:
        yield f"the evidence list has the records {listed}, which differ from the ledger's"
    for event in reference.select_succeeded("list_evidence"):
        if event.result != reference.evidence[: len(event.result)]:
            yield f"the list is not a prefix of the final one: {event}"


def _check_model(reference, number, state, genesis, masked):
    close_index, candidates = reference.get_index("close", number), reference.get_input_set(number)
    manifest, parent_manifest = state["model"], reference.get_parent(number)
    excluded = {item["member"]: item["reason"] for item in state["excluded"]}
    if any(update["ledger_index"] > close_index for update in state["updates"]):
        yield "an update was certified after the close"
    if excluded.keys() - candidates.keys():
        yield f"the exclusions {excluded} are not all in the input set"
    # The load sends only well-formed payloads, so any other reason would drop a correct update.
    if number in masked.weights:
        yield from masked.check_exclusions(number, excluded)
    elif set(excluded.values()) - {*CONTENT_REASONS, "unreadable"}:
        yield f"the exclusions {excluded} reject a well-formed payload"
    usable = {member: fingerprint for member, fingerprint in candidates.items() if member not in excluded}
    if (manifest is not None) != (len(usable) >= genesis["min_updates"]):
        yield f"{len(usable)} inputs are usable, and the manifest is {manifest}"
    if manifest is None:
        return
    inputs = manifest["inputs"]
    if sorted(reference.list_inputs(number)) != sorted(usable.items()):
        yield f"the inputs are {[item['member'] for item in inputs]}, expected {list(usable)}"
        return
    if manifest["parent"] != parent_manifest["fingerprint"]:
        yield f"the parent is {manifest['parent']}, expected {parent_manifest['fingerprint']}"
    is_erased = any(reference.get_erasure_index(number, member) < math.inf for member in candidates)
    if is_erased and number not in masked.weights:
        return
    stored = [parent_manifest["fingerprint"], manifest["fingerprint"], *candidates.values()]
    stored = list(map(reference.payloads.get, stored))
    if None in stored:
        yield "a payload is missing, so the model cannot be recomputed"
        return
    if number in masked.weights:
        updates = {
            member: item for member, item in zip(candidates, stored[2:], strict=True) if member in usable
        }
        yield from masked.check_model(number, manifest, *stored[:2], updates)
        return
    parent, model, *updates = map(payloads.decode_elements, stored)
    # Every difference from the parent is then float64, and only one at a time is in memory.
    parent, updates = parent.astype(np.float64), dict(zip(candidates, updates, strict=True))
    for member, update in updates.items():
        reason = payloads.find_exclusion_reason(parent, update)
        # The content does not decide an exclusion as `unreadable`.
        if excluded.get(member) in (None, *CONTENT_REASONS) and excluded.get(member) != reason:
            yield f"the exclusion reason of {member} is {excluded.get(member)}, expected {reason}"
            return
    weights = [genesis["weights"][item["member"]] for item in inputs]
    expected, factors = payloads.compute_clipped_mean(
        parent, [updates[item["member"]] for item in inputs], weights
    )
    if [item["weight"] for item in inputs] != weights:
        yield f"the weights differ from {weights}"
    if not np.allclose([item["clip_factor"] for item in inputs], factors, rtol=1e-12, atol=0):
        yield f"the clip factors differ from {factors}"
    # Half a float32 step, and the fixed-point rounding of 2**-56 per input.
    if not (np.abs(model - expected) <= np.abs(expected) * 2.0**-24 + 1e-14).all():
        yield f"the model differs from the float64 result by {np.abs(model - expected).max()}"


def _check_unreadable_update(reference, timeline, number, member, genesis):
    """An update is unreadable only if faults can have affected more than `parity_shards` of its shards."""
    min_time = timeline.get_commit_interval(reference.get_index("update", number, member))[0]
    max_time = timeline.get_commit_interval(reference.get_index("model", number))[1]
    faulty_counts = Counter(
        owner
        for name, owner in genesis["node_owners"].items()
        if owner in reference.lying_members
        or is_disk_damaged(reference, name, min_time, max_time)
        or any(start < max_time and end > min_time for start, end in list_outages(reference, name))
    )
    shard_count = sum(min(count, genesis["member_cap"]) for count in faulty_counts.values())
    if shard_count <= genesis["parity_shards"]:
        yield f"round {number} excludes {member} as unreadable, with at most {shard_count} faulty holders"


def _check_abort(reference, timeline, abort):
    """Only a lost input of a decided round, or the replacement of too many aggregators, aborts a round.

    A history has no change of the erasure code, and keeps enough participants for `min_updates`.
    """
    number, index = abort["ended_round"], abort["ledger_index"]
    state, entry = reference.rounds[number], reference.log[index]
    if entry["kind"] == "exclusion":
        if reference.get_index("decision", number) > index:
            yield "an exclusion ended it without a decision"
        if {"member": entry["member"], "reason": "unreadable"} not in state["excluded"]:
            yield f"it does not show the exclusion of {entry['member']} that ended it"
        if (seconds := timeline.get_commit_interval(index)[1] - state["closed_at"]) < DECIDED_INPUT_SECONDS:
            yield f"an exclusion ended it at most {seconds:.1f} s after its close"
    elif entry["kind"] in ("proposal", "approval") and state["updates"]:
        aggregators, threshold = set(abort["next_aggregators"]), abort["next_threshold"]
        kept = aggregators.intersection(abort["aggregators"])
        if aggregators == set(abort["aggregators"]) or len(kept) > min(
            threshold - 1, len(aggregators) - threshold
        ):
            yield f"a proposal ended it, although the aggregators {sorted(kept)} remain"
    else:
        yield f"the {entry['kind']} record {index} ended it with {len(state['updates'])} updates"


def check_models(reference, timeline):
    """A model is the clipped mean of exactly the round's certified, unrevoked and valid updates."""
    genesis = reference.select("genesis")[-1].arguments
    masked = MaskedRounds(reference, genesis["min_updates"])
    for number, state in sorted(reference.rounds.items()):
        is_aborted = number in reference.aborted_rounds and state["model"] is None
        for item in state["excluded"] if reference.has_fault_events else ():
            if item["reason"] == "unreadable":
                yield from _check_unreadable_update(reference, timeline, number, item["member"], genesis)
        if number and state["state"] == "ended" and not is_aborted:
            texts = _check_model(reference, number, state, genesis, masked)
            yield from (f"round {number}: {text}" for text in texts)
    for number, abort in reference.other_aborts.items():
        yield from (f"round {number}: {text}" for text in _check_abort(reference, timeline, abort))
    for event in reference.select("audit"):
        if not event.succeeded:
            yield f"the replay or the bundle does not verify: {event}"


def check_quorum(reference, clock_skew):
    """Without a quorum, no new update is reported as saved, and no model as not rolled back."""
    reads = reference.select_succeeded("get_model", "wait_for_model")
    for outage in reference.select("no_quorum"):
        for event in reads:
            is_within = outage.start + clock_skew < event.start and event.end < outage.end - clock_skew
            if is_within and event.result["rolled_back_index"] is None:
                yield f"expected {UNKNOWN!r} between {outage.start:.3f} and {outage.end:.3f}: {event}"
        for events in reference.submissions.values():
            if events[0].start > outage.start + clock_skew:
                for event in events:
                    if event.succeeded and event.end < outage.end - clock_skew:
                        yield f"saved between {outage.start:.3f} and {outage.end:.3f}: {event}"


def check_deadlines(reference, clock_skew):
    """A round closes with `min_updates` updates, and early only with every honest participant."""
    genesis = reference.select("genesis")[-1].arguments
    participants, previous_time = set(genesis["participants"]) - reference.lying_members, -math.inf
    for number, state in sorted(reference.rounds.items()):
        if state["closed_at"] is None:
            continue
        # The round opened after the previous one had closed.
        seconds, previous_time = state["closed_at"] - previous_time, state["closed_at"]
        missing = participants - {update["member"] for update in state["updates"]}
        if len(state["updates"]) < genesis["min_updates"]:
            yield f"round {number} closed with {len(state['updates'])} updates"
        if seconds < (genesis["deadline_seconds"] - clock_skew if missing else 0):
            yield f"round {number} closed {seconds:.3f} s after the previous one, without {sorted(missing)}"


def check_audits(reference):
    """The honest auditor disputes no round."""
    for number, state in reference.rounds.items():
        for audit in state["audits"]:
            if audit["result"] == "disputed":
                yield f"round {number} is disputed: {audit}"


def check_erasure(reference):
    """Every honest server deletes the shards of an erased update."""
    for event in reference.select("await_erasure"):
        if not event.succeeded:
            yield f"shards of an erased update remain: {event}"


def check_authenticity(reference):
    """Every certified update and revocation was sent by that member for that round, and no input twice."""
    input_rounds = {
        fingerprint: number
        for number in sorted(reference.rounds, reverse=True)
        for _, fingerprint in reference.list_inputs(number)
    }
    for key, update in reference.updates.items():
        if input_rounds.get(update["fingerprint"], math.inf) < key[0]:
            yield f"{key} has the certified update {update['fingerprint']}, an input of an earlier model"
        sent = {event.arguments["fingerprint"] for event in reference.submissions.get(key, [])}
        if update["fingerprint"] not in sent:
            yield f"{key} has the certified update {update['fingerprint']}, but the member sent {sent}"
    revoked = {(event.arguments["round"], event.arguments["member"]) for event in reference.select("revoke")}
    for (kind, *key), indexes in reference.indexes.items():
        update = reference.updates.get(tuple(key), {})
        if kind == "update" and update.get("ledger_index") not in indexes:
            yield f"record {indexes} is missing from its round"
        if kind == "revocation" and (tuple(key) not in revoked or update.get("revoked_index") not in indexes):
            yield f"the revocation {indexes} was not requested, or its round shows {update}"


def check_repair(reference):
    """After each loss of shards, every blob gets all its shards back. A deleted one needs no command."""
    for event in reference.select("await_restoration"):
        if not event.succeeded or event.result:
            yield f"shards are on no active node: {event}"
    for event in reference.select("await_repair"):
        if not event.succeeded or event.result["degraded_count"] or event.result["unreadable_count"]:
            yield f"the repair did not finish: {event}"


def check_power_loss(reference):
    """After a power loss, every honest server has each shard, vote, block and seed it acknowledged."""
    for event in reference.select("verify_acknowledgements"):
        if not event.succeeded or event.result["losses"]:
            yield f"an acknowledged write is missing: {event}"


def check_confidentiality(reference):
    """No server has plaintext on its disk."""
    scans = reference.select_succeeded("scan_disk")
    if not any(event.result["byte_count"] for event in scans):
        yield "the history has no scan of a disk"
    yield from (f"found plaintext: {event}" for event in scans if event.result["plaintext_files"])


def check_former_readers(reference):
    """A member's keys open no round that began after it stopped being a reader."""
    for event in reference.select("open_rounds"):
        if event.result:
            yield f"a former reader opens later rounds: {event}"


def check_changes(reference):
    """Every proposal, key rotation and node change of the honest members finishes."""
    for event in reference.select("change"):
        if not event.succeeded:
            yield f"the change did not finish: {event}"


def _remove_execution_remark(entry):
    """The log of one validator must have only what its blocks prove."""
    return entry | {"details": [item for item in entry["details"] if item != "executes it"]}


def check_agreement(reference):
    """Every log that any validator served at any time is a prefix of the final one."""
    if [entry["index"] for entry in reference.log] != list(range(len(reference.log))):
        yield "the indexes of the final ledger are not consecutive from 0"
    for event in reference.select_succeeded("list_records"):
        first_index = event.arguments["first_index"]
        expected = reference.log[first_index : first_index + event.result["count"]]
        if event.arguments["validator"] is not None:
            expected = list(map(_remove_execution_remark, expected))
        if event.result["digest"] != payloads.compute_json_digest(expected):
            yield f"the log is not a prefix of the final one: {event}"


def check_progress(reference):
    """Once faults stop, processes become ready, rounds end and members read. No process exits by itself."""
    required_reads = [event for event in reference.events if event.arguments.get("is_required")]
    for event in (*reference.select("await_progress"), *required_reads):
        if not event.succeeded:
            yield f"no progress after the faults ended: {event}"
    yield from (f"a process exited by itself: {event}" for event in reference.select("unexpected_exit"))


def _is_caused_by_lie(reference, event):
    """A lying member is suspended at times, and a call to one lying validator has no other to ask."""
    lying_members = reference.lying_members
    if event.arguments.get("validator") in lying_members:
        return event.error != "exception"
    return event.client in lying_members and event.error == "unauthorized"


def _is_after_last_round(reference, event):
    """Finishing a task ends only its training, so every call about one of its rounds still works."""
    last_round = reference.finish["ended_round"] if reference.finish else math.inf
    return event.error == "task_finished" and (event.arguments.get("round") or 0) > last_round


def check_errors(reference):
    """A call ends by its timeout, with a result, a retryable error or a refusal that applies to it."""
    last_starts = defaultdict(float)
    for event in reference.events:
        last_starts[event.writer_id] = max(last_starts[event.writer_id], event.monotonic_start)
    for event in reference.events:
        if "timeout" not in event.arguments:
            continue
        expected = {None, *RETRYABLE_CODES, *EXPECTED_REFUSALS.get(event.operation, ())}
        if not (
            event.error in expected
            or _is_caused_by_lie(reference, event)
            or _is_after_last_round(reference, event)
        ):
            yield f"unexpected error: {event}"
        # A call without an end lasted at least until its process began its last call.
        min_duration = last_starts[event.writer_id] - event.monotonic_start
        overrun = (event.duration if event.end < math.inf else min_duration) - event.arguments["timeout"]
        if overrun > MAX_TIMEOUT_OVERRUN_SECONDS:
            yield f"the call outlasted its timeout by {overrun:.1f} s: {event}"


def check_history(events, payload_store, clock_skew=0.0):
    """Return the violations by check name. `clock_skew` bounds the difference of two clients' clocks."""
    reference = Reference(substitute_adapter_fingerprints(events), payload_store)
    timeline = Timeline(reference, clock_skew)
    checks = {
        "durability": check_durability(reference),
        "reads": check_reads(reference),
        "conflicts": check_conflicts(reference),
        "models": check_models(reference, timeline),
        "lineage": check_lineage(reference),
        "ancestry": check_ancestry(reference, timeline),
        "quorum": check_quorum(reference, clock_skew),
        "authenticity": check_authenticity(reference),
        "repair": check_repair(reference),
        "confidentiality": check_confidentiality(reference),
        "masks": check_masks(reference),
        "freshness": check_freshness(reference, timeline),
        "agreement": check_agreement(reference),
        "progress": check_progress(reference),
        "errors": check_errors(reference),
        "losses": check_losses(reference, timeline),
        "former_readers": check_former_readers(reference),
        "changes": check_changes(reference),
        "deadlines": check_deadlines(reference, clock_skew),
        "audits": check_audits(reference),
        "erasure": check_erasure(reference),
        "power_loss": check_power_loss(reference),
    }
    return {name: list(violations) for name, violations in checks.items()}
