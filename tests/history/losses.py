"""When an honest member's storage node may leave service, and that it returns."""

import math

# The time that a storage node may take to become ready after a fault.
RESTART_SECONDS = 5.0


def list_outages(reference, name):
    """Return the merged [start, end] of the faults that may have kept the node `name` from being ready."""
    faults = [
        event for event in reference.select("fault") if {name, "network"} & set(event.arguments["names"])
    ]
    outages = []
    for event in sorted([*faults, *reference.select("no_quorum")], key=lambda event: event.start):
        end = math.inf if event.arguments.get("kind") == "lose_nodes" else event.end + RESTART_SECONDS
        if not outages or event.start > outages[-1][1]:
            outages.append([event.start, end])
        outages[-1][1] = max(outages[-1][1], end)
    return outages


def _measure_preceding_outage(reference, timeline, event):
    """Return the duration, up to the declaration, of the longest outage that can be its cause."""
    loss = event.arguments
    min_time, max_time = timeline.get_commit_interval(loss["ledger_index"])
    max_time = min(max_time, event.start)
    # An outage is no cause if the node was reinstated after it, or has since run for the whole timeout.
    min_end = max(
        timeline.get_commit_interval(loss["reinstated_index"])[0], min_time - loss["lost_after_seconds"]
    )
    outages = list_outages(reference, loss["name"]) + [
        (kill.start, math.inf)
        for kill in reference.select("final_kill")
        if loss["name"] in kill.arguments["names"] and loss["ledger_index"] >= kill.arguments["record_count"]
    ]
    return max([0.0, *(min(end, max_time) - start for start, end in outages if end >= min_end)])


def is_disk_damaged(reference, name, min_time, max_time):
    """Return whether the node's disk may have had unrepaired damage between `min_time` and `max_time`."""
    repairs = [event.end for event in reference.select_succeeded("await_repair") if event.end < min_time]
    return any(
        event.arguments["name"] == name and max(repairs, default=-math.inf) < event.start < max_time
        for event in reference.select("damage_disk")
    )


def check_losses(reference, timeline):
    """The validators declare an honest member's node lost only after an outage of `lost_after_seconds`.

    Without their votes, only a node with a damaged disk is declared. One that runs becomes active again.
    """
    for event in reference.select("node_loss"):
        loss = event.arguments
        if loss["member"] in reference.lying_members:
            continue
        interval = timeline.get_commit_interval(loss["ledger_index"])
        subject = f"declared between {interval[0]:.3f} and {interval[1]:.3f}"
        if not loss["has_votes"]:
            # Without the injector, a proposal or an owner can have retired the node.
            if reference.has_fault_events and not is_disk_damaged(reference, loss["name"], *interval):
                yield f"{subject} without votes and without damage: {event}"
        elif (seconds := _measure_preceding_outage(reference, timeline, event)) < loss["lost_after_seconds"]:
            yield f"{subject}, after an outage of {seconds:.1f} s: {event}"
    for event in reference.select("await_active_nodes"):
        if not event.succeeded or event.result:
            yield f"running nodes are not active: {event}"
