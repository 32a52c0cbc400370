"""The one list of conditions. Alerts, metrics, `doctor`, `/readyz` and the status page all derive from it."""

from dataclasses import dataclass
from enum import Enum
from typing import Literal, TypeAlias

Level: TypeAlias = Literal["error", "warning", "unknown", "notice", "ok"]


@dataclass(frozen=True, slots=True)
class Finding:
    """One result of a check, with its fix.

    `condition` is None for a check that only `doctor` makes. `subject` is a server, task or member.
    """

    check: str
    level: Level
    message: str
    fix: str | None = None
    condition: str | None = None
    subject: str | None = None


class Condition(Enum):
    """A problem that `doctor`, the alerts and the status page report.

    `check` groups the conditions in `doctor`. An alert fires once one has held for `delay_minutes`.
    """

    ACCESS_REFUSED = "membership", "error", 2, "The validators refuse this home's key"
    NO_QUORUM = "ledger", "error", 2, "No quorum of validators answers"
    QUORUM_AT_RISK = "ledger", "warning", 5, "One more failed validator stops the ledger"
    SERVER_DOWN = "servers", "error", 2, "An own server does not answer"
    SERVER_RECOVERING = "servers", "error", 20, "An own server has not caught up"
    SERVER_LAGGING = "ledger lag", "warning", 5, "An own server is over 20 blocks behind"
    SERVER_UNREACHABLE = "reachability", "error", 5, "Other members cannot reach an own server that runs"
    LOST_NODE_RUNNING = "servers", "error", 5, "An own storage node runs, but is declared lost"
    DISK_FAULT = "disk", "error", 1, "An own server cannot write, or its disk was replaced"
    DISK_ALMOST_FULL = "disk", "warning", 10, "An own server without shards has under 1 GB free"
    STORAGE_ALMOST_FULL = "disk", "warning", 10, "An own storage node refuses updates, or has under 10% free"
    SHARDS_DAMAGED = "disk", "warning", 60, "An own storage node has missing or corrupt shards"
    STORAGE_DATA_LOST = "disk", "warning", 0, "An own storage node found its disk empty in the last day"
    ARCHIVE_FAULT = "archive", "warning", 10, "An own storage node's archive is slow, or fails"
    CLOCK_SKEW = "clock", "warning", 10, "An own clock is over 2 s from the validators' median"
    PEER_DOWN = "reachability", "warning", 60, "Another member's server is not ready, or cannot write"
    TOO_FEW_NODES = "reachability", "error", 2, "Too few storage nodes can take a new blob"
    TOO_FEW_AGGREGATORS = "reachability", "error", 2, "Too few aggregators are ready to certify a model"
    TOO_FEW_INSPECTORS = "reachability", "error", 2, "Too few inspectors are ready to approve an update"
    BLOBS_UNREADABLE = "storage", "error", 2, "Stored updates or models are unreadable"
    BLOBS_DEGRADED = "storage", "warning", 60, "Stored updates or models lack shards"
    STORE_FILLING_UP = "capacity", "warning", 60, "The store will refuse updates within 28 days"
    PARITY_CHECK_FAILED = "storage", "warning", 10, "A storage node lacks its shards, or others lie about it"
    ROUND_OVERDUE = "rounds", "warning", 1, "A round is still open a whole deadline after it was due"
    MODEL_OVERDUE = "rounds", "error", 1, "A round has no model half a deadline after its close"
    ROUNDS_MISSED = "rounds", "warning", 0, "This member had no usable update in the last 3 rounds"
    PEER_ROUNDS_MISSED = "rounds", "notice", 0, "Another member had no usable update in the last 3 rounds"
    MODEL_DISPUTED = "audit", "error", 0, "An auditor's replay does not match a certified model"
    EXCLUSION_UNCONFIRMED = (
        "audit",
        "error",
        0,
        "An update that was excluded as unreadable is readable",
    )
    INPUT_REVOKED = "models", "warning", 0, "An update in a latest or tagged model has been revoked"
    MODEL_RETRACTED = "models", "notice", 0, "A latest or tagged model has a revoked input, or is rolled back"
    AUDIT_LAGGING = "audit", "warning", 10, "The auditors' results are over 3 rounds behind"
    ROUND_UNREPLAYED = "audit", "warning", 10, "Nobody has replayed a masked round"
    CLIENT_KEY_OUTDATED = "keys", "error", 2, "The ledger has another client key than this home"
    PROPOSAL_OPEN = "governance", "notice", 0, "A proposal awaits approvals"
    OWN_KEY_CHANGED = "keys", "warning", 0, "An own key or address has changed"
    PEER_KEY_CHANGED = "keys", "notice", 0, "Another organization has joined, or changed a key or address"
    NEW_READER = "privacy", "warning", 0, "Another party was given access to updates"
    NODE_DECLARED_LOST = "servers", "warning", 0, "An own storage node was declared lost"
    EVIDENCE_AGAINST_US = "evidence", "error", 0, "An own key signed conflicting statements"
    NEW_EVIDENCE = "evidence", "warning", 0, "Another member's key signed conflicting statements"

    def __init__(self, check: str, level: Level, delay_minutes: int, summary: str) -> None:
        self.check, self.level, self.delay_minutes, self.summary = check, level, delay_minutes, summary

    @property
    def label(self) -> str:
        return self.name.lower()

    @property
    def alert_name(self) -> str:
        return self.name.title().replace("_", "")

    def create_finding(self, subject: str | None, message: str, fix: str) -> Finding:
        return Finding(self.check, self.level, message, fix, self.label, subject)
