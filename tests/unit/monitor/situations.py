"""Observations of a ledger in memory. SITUATIONS has one for each condition."""

import time
from dataclasses import replace

import msgspec

from fedvault.client import results
from fedvault.client.queries.storage_forecast import StorageForecast
from fedvault.client.queries.storage_status import NodeStatus, RepairStatus, StorageStatus
from fedvault.errors import RefusedError, UnavailableError
from fedvault.formats.audits import READABLE_EXCLUSION_PREFIX
from fedvault.formats.governance import AddAuditor, SetWeight
from fedvault.formats.requests import Status
from fedvault.ledger.access.refusals import RefusalCause
from fedvault.ledger.training.ancestry import Ancestry, RevokedInput
from fedvault.monitor.conditions import Condition
from fedvault.monitor.observation import (
    Baseline,
    BlobCount,
    ModelObservation,
    Observation,
    RoundSummary,
    TaskObservation,
)
from fedvault.remote.status_probes import Probe, ServerEntry, list_servers
from fedvault.services.validator.change_lookup import read_notable_changes
from tests.support.consortium import get_key
from tests.support.faulty_monitoring import sign_audit
from tests.support.governance import create_auditor
from tests.support.ledger_scenario import Scenario

VIEWER, PEER = "member-00", "member-04"
NODE, VALIDATOR = f"{VIEWER}-storage-0", f"{VIEWER}-validator"
HEALTHY_GAUGES = {"free_bytes": 10**12, "used_bytes": 10**9, "disk_free_bytes": 10**12}


def observe_revoked_model(ledger_index):
    revoked = RevokedInput("default", 1, PEER, "", ledger_index, False, "")
    return ModelObservation("default", 1, None, Ancestry(revoked_inputs=(revoked,)))


class Situation(Scenario):
    """7 healthy members. `probes` has changes of a server's Probe or Status, by name; None if it is down."""

    def __init__(self, **options):
        super().__init__(**options)
        self.baseline = Baseline(self.state.record_count, self.config)
        self.probes, self.fields, self.task_fields, self.audits = {}, {}, {}, []

    def _create_probe(self, server):
        if (changes := self.probes.get(server.name, {})) is None:
            return Probe(server, None, UnavailableError("cannot connect"))
        changes = dict(changes)
        offset, gauges = changes.pop("clock_offset", 0.0), HEALTHY_GAUGES | changes.pop("gauges", {})
        status = Status("ready", self.ledger.head.header.height, self.state.round.number, 0.0, gauges=gauges)
        return Probe(server, msgspec.structs.replace(status, **changes), None, offset)

    def observe(self):
        head, now = self.ledger.head.for_task("default"), time.time()
        fields = {
            "remaining_seconds": 300.0,
            "ended_rounds": [],
            "recent_audits": self.audits,
            "first_masked_round": 1,
        } | self.task_fields
        observation = Observation(
            now,
            VIEWER,
            head,
            True,
            now,
            [*map(self._create_probe, list_servers(head.config))],
            unreachable=[],
            tasks=[TaskObservation(item, **fields) for item in head.list_tasks()],
            blobs=create_blob_count(0, 0),
            forecast=StorageForecast(10**12, 10**9, 1000 * 86_400, {"default": 144_000}),
            evidence=[],
            models=[],
            baseline=self.baseline,
            changes=read_notable_changes(self.ledger),
        )
        return replace(observation, **self.fields)

    def stop(self, *names):
        self.probes |= dict.fromkeys(names)

    def lose_quorum(self):
        self.stop(*(f"member-0{index}-validator" for index in (4, 5, 6)))
        self.fields |= dict.fromkeys(
            ("unreachable", "tasks", "blobs", "forecast", "evidence", "baseline", "changes")
        )
        self.fields["has_quorum"] = False

    def refuse_access(self, cause=RefusalCause.SUSPENDED):
        self.lose_quorum()
        probes = [Probe(server, None, RefusedError(cause)) for server in list_servers(self.config)]
        self.fields |= {"refusal": cause, "probes": probes}

    def rotate_submit_key(self, name):
        self.commit(self.create_key_rotation(name, "submit"))

    def declare_node_lost(self, is_running):
        head = self.ledger.head.for_task("default")
        member = head.config.members[0]
        node = msgspec.structs.replace(member.storage_nodes[0], state="lost")
        member = msgspec.structs.replace(member, storage_nodes=(node, *member.storage_nodes[1:]))
        config = msgspec.structs.replace(head.config, members=(member, *head.config.members[1:]))
        server = ServerEntry(node.name, "storage", VIEWER, member.region, node.endpoint)
        self.fields["head"] = replace(head, config=config)
        self.fields["lost_probes"] = [self._create_probe(server)] if is_running else []

    def miss_rounds(self, name, count=3):
        """The last `count` of three closed rounds lack the update of `name`."""
        self.task_fields["ended_rounds"] = [
            RoundSummary(results.Round(number, "ended", None, 99, updates, None, []), self.config)
            for number in (3, 2, 1)
            for senders in [[item for item in self.config.trainers if item != name or number <= 3 - count]]
            for updates in [[results.RoundUpdate(item, "", 0, None) for item in senders]]
        ]

    def close_round(self, elapsed_seconds):
        for member in self.config.trainers:
            self.commit(self.consortium.create_update(self.ledger.head, member))
        self.commit(self.consortium.create_close(self.ledger.head))
        self.fields["time"] = self.state.last_close_ms / 1000 + elapsed_seconds

    def audit_first_round(self, result, round_count, detail=""):
        for _ in range(round_count):
            self.run_round()
        self.audit_round("auditor-0", 1, result, detail)

    def audit_round(self, auditor, round_number, result, detail=""):
        key = get_key(auditor, "client")
        self.commit(
            sign_audit(
                self.consortium.consortium_id, key, round_number, result, auditor=auditor, detail=detail
            )
        )
        self.audits.append(results.Audit(round_number, auditor, result, "", self.state.record_count - 1))

    def run_rounds(self, round_count, idle_seconds=0):
        for _ in range(round_count):
            self.run_round()
        self.fields["time"] = self.state.last_close_ms / 1000 + idle_seconds

    def add_evidence(self, member):
        evidence = results.Evidence("conflicting_updates", member, 1, self.state.record_count)
        self.fields["evidence"] = [evidence]


def create_blob_count(degraded_count, unreadable_count, nodes=()):
    repair = RepairStatus(0, 0, 0, 0.0, None)
    return BlobCount(
        StorageStatus(76, degraded_count, unreadable_count, 0, repair, [], list(nodes)), time.time()
    )


def set_probe(name, **changes):
    return lambda situation: situation.probes.update({name: changes})


def set_fields(**fields):
    return lambda situation: situation.fields.update(fields)


def stop_servers(*names):
    return lambda situation: situation.stop(*names)


UNPROVEN_NODE = NodeStatus(NODE, VIEWER, "region", "active", True, 0, parity_reporters=(PEER,))
PEER_NODES = [f"member-0{member}-storage-{index}" for member in range(2, 7) for index in range(2)]
# By condition: its cause, its subject, and the other conditions that the cause implies.
SITUATIONS = {
    Condition.ACCESS_REFUSED: (Situation.refuse_access, None),
    Condition.NO_QUORUM: (Situation.lose_quorum, None, Condition.PEER_DOWN),
    Condition.QUORUM_AT_RISK: (set_probe(VALIDATOR, gauges={"down_validators": 2}), None),
    Condition.SERVER_DOWN: (stop_servers(NODE), NODE),
    Condition.SERVER_RECOVERING: (set_probe(NODE, state="recovering"), NODE),
    Condition.SERVER_LAGGING: (set_probe(NODE, height=-20), NODE),
    Condition.SERVER_UNREACHABLE: (set_fields(unreachable=[VALIDATOR]), VALIDATOR),
    Condition.LOST_NODE_RUNNING: (lambda situation: situation.declare_node_lost(is_running=True), NODE),
    Condition.DISK_FAULT: (set_probe(NODE, disk_fault="cannot write"), NODE),
    Condition.DISK_ALMOST_FULL: (set_probe(VALIDATOR, gauges={"disk_free_bytes": 10**8}), VALIDATOR),
    Condition.STORAGE_ALMOST_FULL: (set_probe(NODE, gauges={"free_bytes": 10**8}), NODE),
    Condition.SHARDS_DAMAGED: (set_probe(NODE, gauges={"damaged_shard_count": 3}), NODE),
    Condition.STORAGE_DATA_LOST: (set_probe(NODE, gauges={"seconds_since_data_loss": 60}), NODE),
    Condition.ARCHIVE_FAULT: (set_probe(NODE, gauges={"is_archive_full": 1}), NODE),
    Condition.CLOCK_SKEW: (set_probe(VALIDATOR, clock_offset=5.0), VALIDATOR),
    Condition.PEER_DOWN: (set_probe(f"{PEER}-storage-0", disk_fault="cannot write"), f"{PEER}-storage-0"),
    Condition.TOO_FEW_NODES: (stop_servers(*PEER_NODES), None, Condition.PEER_DOWN),
    Condition.TOO_FEW_AGGREGATORS: (
        stop_servers("member-01-aggregator", "member-02-aggregator"),
        "default",
        Condition.PEER_DOWN,
    ),
    Condition.TOO_FEW_INSPECTORS: (
        stop_servers("inspector-0", "inspector-2"),
        "default",
        Condition.PEER_DOWN,
    ),
    Condition.BLOBS_UNREADABLE: (set_fields(blobs=create_blob_count(70, 67)), None, Condition.BLOBS_DEGRADED),
    Condition.BLOBS_DEGRADED: (set_fields(blobs=create_blob_count(70, 0)), None),
    Condition.STORE_FILLING_UP: (
        set_fields(forecast=StorageForecast(10**9, 10**9, 86_400, {"default": 145}, True)),
        None,
    ),
    Condition.PARITY_CHECK_FAILED: (set_fields(blobs=create_blob_count(0, 0, [UNPROVEN_NODE])), NODE),
    Condition.ROUND_OVERDUE: (
        lambda situation: situation.task_fields.update(remaining_seconds=-601.0),
        "default",
    ),
    Condition.MODEL_OVERDUE: (lambda situation: situation.close_round(301), "default"),
    Condition.ROUNDS_MISSED: (lambda situation: situation.miss_rounds(VIEWER), f"default/{VIEWER}"),
    Condition.PEER_ROUNDS_MISSED: (lambda situation: situation.miss_rounds(PEER), f"default/{PEER}"),
    Condition.MODEL_DISPUTED: (
        lambda situation: situation.audit_first_round("disputed", 4),
        "default/auditor-0",
    ),
    Condition.EXCLUSION_UNCONFIRMED: (
        lambda situation: situation.audit_first_round("incomplete", 1, READABLE_EXCLUSION_PREFIX + PEER),
        "default/auditor-0",
    ),
    Condition.INPUT_REVOKED: (set_fields(models=[observe_revoked_model(2**30)]), "default"),
    Condition.MODEL_RETRACTED: (set_fields(models=[observe_revoked_model(-1)]), "default"),
    Condition.AUDIT_LAGGING: (lambda situation: situation.audit_first_round("confirmed", 5), "default"),
    Condition.ROUND_UNREPLAYED: (lambda situation: situation.run_rounds(4), "default"),
    Condition.CLIENT_KEY_OUTDATED: (set_fields(is_client_key_outdated=True), None),
    Condition.PROPOSAL_OPEN: (
        lambda situation: situation.commit(situation.create_proposal(SetWeight(PEER, 2))),
        "2",
    ),
    Condition.OWN_KEY_CHANGED: (lambda situation: situation.rotate_submit_key(VIEWER), VIEWER),
    Condition.PEER_KEY_CHANGED: (lambda situation: situation.rotate_submit_key(PEER), PEER),
    Condition.NEW_READER: (
        lambda situation: situation.commit_changes(AddAuditor(create_auditor("auditor-1"))),
        "auditor-1",
        Condition.PEER_KEY_CHANGED,
    ),
    Condition.NODE_DECLARED_LOST: (lambda situation: situation.declare_node_lost(is_running=False), NODE),
    Condition.EVIDENCE_AGAINST_US: (lambda situation: situation.add_evidence(VIEWER), VIEWER),
    Condition.NEW_EVIDENCE: (lambda situation: situation.add_evidence(PEER), PEER),
}


def observe_condition(condition):
    is_masked = condition in (Condition.TOO_FEW_INSPECTORS, Condition.ROUND_UNREPLAYED)
    situation = Situation(privacy="masked") if is_masked else Situation()
    SITUATIONS[condition][0](situation)
    return situation.observe()
