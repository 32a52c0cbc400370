"""Which aggregators a machine reports while a round stays closed, to have them replaced."""

from collections.abc import Mapping

from fedvault.coordination.board import ReportBoard
from fedvault.coordination.view import RoundView
from fedvault.ledger.executor import ChainHead


def select_probed_aggregator(head: ChainHead, prober: str, results: Mapping[str, bool]) -> str | None:
    """Return the next aggregator to probe, if any. `results` says whether each earlier one was ready.

    The probes go on until the threshold has answered, so a correct aggregator probes each. There are none if
    committees cannot grow.
    """
    names, threshold = list(head.config.active_aggregators), head.config.aggregator_threshold
    if prober not in names or len(names) < 2 * threshold or sum(results.values()) >= threshold:
        return None
    start, skipped = names.index(prober), {*results, *head.state.absent_aggregators}
    return next((name for name in names[start + 1 :] + names[:start] if name not in skipped), None)


def select_idle_aggregator(view: RoundView, board: ReportBoard) -> str | None:
    """Return an aggregator whose report an own partition lacks for the current step of a closed round.

    This machine must have done that step itself, so an unreadable input gets nobody reported.
    """
    idle_names: set[str] = set()
    for partition in view.own_partitions:
        tally, is_decided = board.get_tally(partition), view.state.decision is not None
        senders = tally.attestations if is_decided else tally.measurements_by_sender
        has_agreement = (tally.rows if is_decided else tally.measurements) is not None
        can_grow = len(partition.organizations) < len(view.config.active_aggregators)
        if can_grow and not has_agreement and view.machine.organization in senders:
            idle_names.update(partition.organizations - senders.keys())
    return min(idle_names.difference(view.state.absent_aggregators), default=None)
