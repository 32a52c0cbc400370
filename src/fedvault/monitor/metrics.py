"""An observation as Prometheus metrics. A value that is unknown has no sample."""

import math
import re
from collections import Counter
from collections.abc import Iterable, Mapping

from prometheus_client import generate_latest
from prometheus_client.core import Metric

from fedvault.client.queries.storage_forecast import SECONDS_PER_DAY, StorageForecast
from fedvault.formats.thresholds import compute_fault_limit
from fedvault.monitor.conditions import Condition
from fedvault.monitor.detection import assess_observation
from fedvault.monitor.observation import BlobCount, Observation, TaskObservation
from fedvault.remote.ledger_client import Head
from fedvault.remote.status_probes import Probe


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


def _add_condition_metrics(metrics: _Metrics, observation: Observation) -> None:
    assessment = assess_observation(observation)
    for condition in Condition:
        label, is_unknown = condition.label, condition in assessment.unknown
        subjects = [item.subject or "" for item in assessment.problems if item.condition == label]
        metrics.add(
            "condition_unknown", "1 if the condition could not be evaluated.", is_unknown, condition=label
        )
        if not is_unknown:
            metrics.add(
                "condition",
                "The number of subjects for which the condition holds.",
                len(subjects),
                condition=label,
            )
        for subject in subjects:
            metrics.add(
                "problem", "1 while the condition holds for the subject.", 1, condition=label, subject=subject
            )


def _add_ledger_metrics(metrics: _Metrics, observation: Observation) -> None:
    head, config, viewer = observation.head, observation.head.config, observation.viewer
    metrics.add("ledger_height", "Height of the newest verified block.", head.header.height)
    metrics.add("ledger_epoch", "Number of changes of the validator set.", head.state.epoch)
    metrics.add("ledger_records", "Number of committed records.", head.state.record_count)
    fault_limit = compute_fault_limit(len(config.validators))
    metrics.add("ledger_fault_limit", "Number of validators that may be down or lying.", fault_limit)
    for state in ("active", "draining", "lost"):
        nodes = [node for node in config.nodes.values() if node.state == state]
        metrics.add(
            "ledger_storage_nodes", "Storage nodes of the consortium, by state.", len(nodes), state=state
        )
        own_count = sum(config.node_owners[node.node_id].name == viewer for node in nodes)
        metrics.add(
            "ledger_own_storage_nodes", "Storage nodes of this member, by state.", own_count, state=state
        )
    if observation.evidence is not None:
        counts = Counter(item.member for item in observation.evidence)
        metrics.add("ledger_evidence_records", "Pieces of evidence on the ledger.", counts.total())
        metrics.add("ledger_own_evidence_records", "Pieces of evidence against this member.", counts[viewer])


def _add_task_metrics(metrics: _Metrics, task: TaskObservation, viewer: str) -> None:
    current, config, labels = task.head.state.round, task.head.round_config, {"task": task.name}
    deadline = config.rounds.deadline_seconds
    metrics.add(
        "round_number", "The current round, or the last.", task.head.state.last_opened_round, **labels
    )
    metrics.add("round_closed", "1 while the round waits for its model.", current.phase == "closed", **labels)
    metrics.add("round_updates", "Certified updates in the current round.", len(current.updates), **labels)
    metrics.add("round_deadline_seconds", "The configured length of a round.", deadline, **labels)
    if task.remaining_seconds is not None and math.isfinite(task.remaining_seconds):
        description = "Time until the open round is due to close; negative once that has passed."
        metrics.add("round_remaining_seconds", description, task.remaining_seconds, **labels)
    if viewer in config.trainers:
        is_saved = current.find_update(viewer) is not None
        metrics.add("round_own_update_saved", "1 once this member's update is certified.", is_saved, **labels)


def _add_blob_metrics(metrics: _Metrics, count: BlobCount) -> None:
    status = count.status
    metrics.add("blobs", "Stored updates and models.", status.blob_count)
    metrics.add(
        "blobs_degraded", "Blobs that lack a shard, including unreadable ones.", status.degraded_count
    )
    metrics.add("blobs_unreadable", "Blobs that lack more shards than their parity.", status.unreadable_count)
    metrics.add(
        "blobs_pending_shards",
        "Shards that repair has yet to restore or move.",
        status.repair.pending_shard_count,
    )
    metrics.add("blobs_count_timestamp_seconds", "The Unix time of these counts.", count.time)


def _add_forecast_metrics(metrics: _Metrics, forecast: StorageForecast) -> None:
    metrics.add(
        "store_room_bytes", "Bytes of shards that fit until updates are refused.", forecast.room_bytes
    )
    description = "Bytes of shards that the unfinished tasks add while their rounds run."
    metrics.add("store_growth_bytes_per_second", description, forecast.bytes_per_day / SECONDS_PER_DAY)
    seconds = math.inf if forecast.remaining_seconds is None else forecast.remaining_seconds
    description = "Time until updates are refused; infinite if all planned rounds fit."
    metrics.add("store_remaining_seconds", description, seconds)


def _add_server_metrics(metrics: _Metrics, probe: Probe, head: Head) -> None:
    labels = {"server": probe.server.name, "role": probe.server.role}
    metrics.add("server_up", "1 if the server answers.", probe.state != "down", **labels)
    if probe.is_refused:
        return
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


def format_metrics(observation: Observation, round_timings: Mapping[str, Mapping[str, float]]) -> bytes:
    """Return the text exposition format. `round_timings` is that of RoundTimer."""
    metrics = _Metrics()
    _add_condition_metrics(metrics, observation)
    if not observation.access_error:
        metrics.add(
            "ledger_quorum", "1 if a quorum of validators confirmed the head.", observation.has_quorum
        )
    if observation.has_quorum:
        _add_ledger_metrics(metrics, observation)
    for task in observation.tasks or ():
        _add_task_metrics(metrics, task, observation.viewer)
        for name, seconds in round_timings.get(task.name, {}).items():
            metrics.add(
                f"round_{name}_seconds", "As this monitor saw the round's records.", seconds, task=task.name
            )
    if observation.blobs:
        _add_blob_metrics(metrics, observation.blobs)
    if observation.forecast:
        _add_forecast_metrics(metrics, observation.forecast)
    for probe in observation.own_probes:
        _add_server_metrics(metrics, probe, observation.head)
    return generate_latest(metrics)
