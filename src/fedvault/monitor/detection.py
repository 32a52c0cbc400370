"""Turns an observation into findings. Each condition is present, absent or unknown."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import get_args

from fedvault.monitor import (
    ancestry_detectors,
    change_detectors,
    masking_detectors,
    round_detectors,
    server_detectors,
)
from fedvault.monitor.conditions import Condition, Finding, Level
from fedvault.monitor.observation import Observation, UnknownValueError

DETECTORS: dict[Callable[[Observation], Iterable[Finding]], tuple[Condition, ...]] = {
    server_detectors.detect_refusal: (Condition.ACCESS_REFUSED,),
    server_detectors.detect_quorum_loss: (Condition.NO_QUORUM, Condition.QUORUM_AT_RISK),
    server_detectors.detect_own_failures: (
        Condition.SERVER_DOWN,
        Condition.SERVER_RECOVERING,
        Condition.SERVER_LAGGING,
    ),
    server_detectors.detect_unreachable_servers: (Condition.SERVER_UNREACHABLE,),
    server_detectors.detect_running_lost_nodes: (Condition.LOST_NODE_RUNNING,),
    server_detectors.detect_disk_problems: (
        Condition.DISK_FAULT,
        Condition.DISK_ALMOST_FULL,
        Condition.STORAGE_ALMOST_FULL,
        Condition.SHARDS_DAMAGED,
        Condition.STORAGE_DATA_LOST,
    ),
    server_detectors.detect_archive_faults: (Condition.ARCHIVE_FAULT,),
    server_detectors.detect_clock_skew: (Condition.CLOCK_SKEW,),
    server_detectors.detect_peer_failures: (
        Condition.PEER_DOWN,
        Condition.TOO_FEW_NODES,
        Condition.TOO_FEW_AGGREGATORS,
    ),
    masking_detectors.detect_inspector_shortage: (Condition.TOO_FEW_INSPECTORS,),
    server_detectors.detect_missing_shards: (Condition.BLOBS_UNREADABLE, Condition.BLOBS_DEGRADED),
    server_detectors.detect_filling_store: (Condition.STORE_FILLING_UP,),
    server_detectors.detect_parity_failures: (Condition.PARITY_CHECK_FAILED,),
    round_detectors.detect_overdue_rounds: (Condition.ROUND_OVERDUE,),
    round_detectors.detect_overdue_models: (Condition.MODEL_OVERDUE,),
    round_detectors.detect_missed_rounds: (Condition.ROUNDS_MISSED, Condition.PEER_ROUNDS_MISSED),
    round_detectors.detect_disputes: (Condition.MODEL_DISPUTED,),
    change_detectors.detect_readable_exclusions: (Condition.EXCLUSION_UNCONFIRMED,),
    ancestry_detectors.detect_retracted_models: (Condition.INPUT_REVOKED, Condition.MODEL_RETRACTED),
    round_detectors.detect_audit_lag: (Condition.AUDIT_LAGGING,),
    masking_detectors.detect_unreplayed_rounds: (Condition.ROUND_UNREPLAYED,),
    change_detectors.detect_outdated_client_key: (Condition.CLIENT_KEY_OUTDATED,),
    change_detectors.detect_open_proposals: (Condition.PROPOSAL_OPEN,),
    change_detectors.detect_key_changes: (Condition.OWN_KEY_CHANGED, Condition.PEER_KEY_CHANGED),
    change_detectors.detect_new_readers: (Condition.NEW_READER,),
    change_detectors.detect_lost_nodes: (Condition.NODE_DECLARED_LOST,),
    change_detectors.detect_new_evidence: (Condition.EVIDENCE_AGAINST_US, Condition.NEW_EVIDENCE),
}


@dataclass(frozen=True, slots=True)
class Assessment:
    """The problems that the detectors found in one observation.

    `problems` has the most severe first. `unknown` maps each such condition to the cause.
    """

    problems: list[Finding]
    unknown: dict[Condition, str]

    def list_findings(self) -> list[Finding]:
        """Return the problems, and one finding for each check and cause of the unknown conditions."""
        groups: dict[tuple[str, str], list[str]] = {}
        for condition, cause in self.unknown.items():
            groups.setdefault((condition.check, cause), []).append(condition.label)
        return self.problems + [
            Finding(check, "unknown", f"{', '.join(labels)}: {cause}")
            for (check, cause), labels in groups.items()
        ]


def assess_observation(observation: Observation) -> Assessment:
    problems: list[Finding] = []
    unknown: dict[Condition, str] = {}
    for detect, conditions in DETECTORS.items():
        try:
            # What a detector has found before it meets an unknown value still counts.
            for finding in detect(observation):
                problems.append(finding)
        except UnknownValueError as error:
            found = {finding.condition for finding in problems}
            unknown |= {condition: str(error) for condition in conditions if condition.label not in found}
    return Assessment(sorted(problems, key=lambda finding: get_args(Level).index(finding.level)), unknown)
