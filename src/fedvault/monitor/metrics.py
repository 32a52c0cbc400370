"""Prometheus metrics of the ledger, as this member sees it, and of the member's own servers."""

import asyncio
import re
import time
from collections import Counter
from collections.abc import Iterable

from prometheus_client import generate_latest
from prometheus_client.core import Metric

from fedvault.formats.config import compute_fault_limit
from fedvault.monitor.observer import Observer
from fedvault.remote.ledger_client import Head
from fedvault.remote.status_probes import Probe, fetch_head


class _Metrics:
    def __init__(self) -> None:
        self._families: dict[str, Metric] = {}

    def add(self, name: str, documentation: str, value: float, **labels: str) -> None:
        name = f"fedvault_{name}"
        if name not in self._families:
            metric_type = "counter" if name.endswith("_total") else "gauge"
            self._families[name] = Metric(name.removesuffix("_total"), documentation, metric_type)
        self._families[name].add_sample(name, labels, value)

    def collect(self) -> Iterable[Metric]:
        return self._families.values()


def _add_ledger_metrics(metrics: _Metrics, observer: Observer, head: Head) -> None:
    current, config, name = head.state.round, head.config, observer.session.home.name
    metrics.add("ledger_height", "Height of the newest verified block.", head.header.height)
    metrics.add("ledger_epoch", "Number of changes of the validator set.", head.state.epoch)
    metrics.add("ledger_records", "Number of committed records.", head.state.record_count)
    fault_limit = compute_fault_limit(len(config.validators))
    metrics.add("ledger_fault_limit", "Number of validators that may be down or lying.", fault_limit)
    metrics.add("round_number", "The current round.", current.number)
    metrics.add("round_closed", "1 while the round waits for its model.", current.phase != "open")
    metrics.add("round_updates", "Certified updates in the current round.", len(current.updates))
    deadline = head.round_config.rounds.deadline_seconds
    metrics.add("round_deadline_seconds", "The configured length of a round.", deadline)
    age = time.time() - observer.get_round_times(current.number).first_seen
    metrics.add("round_age_seconds", "Time since the monitor first saw the round.", age)
    if name in head.round_config.trainers:
        is_saved = current.find_update(name) is not None
        metrics.add("round_own_update_saved", "1 once this member's update is certified.", is_saved)
    previous = observer.round_times.get(current.number - 1)
    if previous and previous.closed and previous.ended:
        description = "Time from the last round's close to its end, as the monitor saw them."
        metrics.add("round_close_to_end_seconds", description, previous.ended - previous.closed)
    for state in ("active", "draining", "lost"):
        nodes = [node for node in config.nodes.values() if node.state == state]
        metrics.add(
            "ledger_storage_nodes", "Storage nodes of the consortium, by state.", len(nodes), state=state
        )
        own_count = sum(config.node_owners[node.node_id].name == name for node in nodes)
        metrics.add(
            "ledger_own_storage_nodes", "Storage nodes of this member, by state.", own_count, state=state
        )


def _add_server_metrics(metrics: _Metrics, probe: Probe, head: Head) -> None:
    labels = {"server": probe.server.name, "role": probe.server.role}
    metrics.add("server_up", "1 if the server answers.", probe.status is not None, **labels)
    metrics.add("server_ready", "1 if the server has caught up.", probe.state == "ready", **labels)
    if probe.status is None:
        return
    lag = max(0, head.header.height - probe.status.height)
    metrics.add("server_lag_blocks", "Committed blocks that the server lacks.", lag, **labels)
    description = "The server's clock minus the monitor's."
    metrics.add("server_clock_offset_seconds", description, probe.clock_offset, **labels)
    for key, value in probe.status.gauges.items():
        if re.fullmatch(r"[a-z][a-z0-9_]*", key):
            name = f"{probe.server.role}_{key.removesuffix('_count')}{'s' if key.endswith('_count') else ''}"
            metrics.add(name, f"The server's own figure for {key}.", value, server=probe.server.name)


async def collect_metrics(observer: Observer) -> bytes:
    """Return the text exposition format. This takes at most about 7 s, also if nothing answers."""
    (head, has_quorum), probes = await asyncio.gather(
        fetch_head(observer.ledger), observer.probe_own_servers()
    )
    metrics = _Metrics()
    metrics.add("ledger_quorum", "1 if a quorum of validators confirmed the head.", has_quorum)
    _add_ledger_metrics(metrics, observer, head)
    if has_quorum:
        counts = Counter(item.member for item in await observer.list_evidence(head))
        metrics.add("ledger_evidence_records", "Pieces of evidence on the ledger.", counts.total())
        own_count = counts[observer.session.home.name]
        metrics.add("ledger_own_evidence_records", "Pieces of evidence against this member.", own_count)
    for probe in probes:
        _add_server_metrics(metrics, probe, head)
    return generate_latest(metrics)
