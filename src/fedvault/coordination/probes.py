"""Which aggregators a machine probes while a round stays closed, to have those that are down replaced."""

from collections.abc import Mapping

from fedvault.ledger.executor import ChainHead

MIN_PROBE_DELAY_SECONDS, MAX_PROBE_DELAY_SECONDS = 1.0, 8.0


def compute_probe_delay(closed_seconds: float) -> float:
    """Return the delay before the next probes of a round that has been closed for `closed_seconds`."""
    return min(max(closed_seconds / 4, MIN_PROBE_DELAY_SECONDS), MAX_PROBE_DELAY_SECONDS)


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
