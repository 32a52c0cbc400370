"""The conditions of keys, readers and evidence. Most compare the ledger with the acknowledged baseline."""

from collections.abc import Iterator

from msgspec.structs import replace

from fedvault.client.results import Evidence
from fedvault.formats.config import Config
from fedvault.formats.round_ids import DEFAULT_TASK, describe_task, split_round_id
from fedvault.ledger.access.former_readers import list_reading_members
from fedvault.ledger.proposals.governance import get_open_proposals
from fedvault.ledger.proposals.governance_changes import Organization
from fedvault.ledger.proposals.inspector_changes import map_reading_inspectors
from fedvault.ledger.proposals.notable_changes import (
    iterate_new_readers,
    list_identity_changes,
    list_task_readers,
)
from fedvault.monitor.conditions import Condition, Finding
from fedvault.monitor.observation import Baseline, Observation
from fedvault.monitor.server_detectors import REPLACED_KEY_FIX

ACKNOWLEDGE_COMMAND = "`fedvault doctor --acknowledge`"


def _get_baseline(observation: Observation) -> Baseline:
    return observation.require_value(observation.baseline, "baseline")


def detect_outdated_client_key(observation: Observation) -> Iterator[Finding]:
    observation.require_quorum()
    if observation.is_client_key_outdated:
        message = "the ledger has another client key, so this home cannot read or submit blobs"
        yield Condition.CLIENT_KEY_OUTDATED.create_finding(None, message, REPLACED_KEY_FIX)


def detect_open_proposals(observation: Observation) -> Iterator[Finding]:
    observation.require_quorum()
    for proposal in get_open_proposals(observation.head.state):
        number, approvers = proposal.ledger_index, proposal.approvers
        message = f"proposal {number} of {approvers[0]} is open, with {len(approvers)} approval(s)"
        fix = f"Review it with `fedvault governance show {number}`"
        yield Condition.PROPOSAL_OPEN.create_finding(str(number), message, fix)


def _map_organizations(config: Config) -> dict[str, Organization]:
    return {item.name: item for item in config.organizations}


def _describe_change(
    before: Organization | None, after: Organization, change_index: int | None
) -> str | None:
    """`change_index` is the last record since the baseline that changed a key or address."""
    if before is None:
        return f"{after.name} has joined"
    if changed := list_identity_changes(before, after):
        return f"{after.name} has a new {', '.join(changed)}"
    if after != before and replace(after, sequence=before.sequence) == before:
        change_count = after.sequence - before.sequence
        return f"the admin key of {after.name} signed {change_count} changes that cancel each other"
    if change_index is not None:
        return f"{after.name} has had another key or address, up to ledger index {change_index}"
    return None


def detect_key_changes(observation: Observation) -> Iterator[Finding]:
    baseline = _get_baseline(observation)
    previous = _map_organizations(baseline.config)
    indexes = {
        item.name: item.ledger_index for item in observation.list_changes("identity", baseline.record_count)
    }
    for name, organization in _map_organizations(observation.head.config).items():
        if (message := _describe_change(previous.get(name), organization, indexes.get(name))) is None:
            continue
        if name == observation.viewer:
            fix = (
                f"If your organization did this, run {ACKNOWLEDGE_COMMAND}. If not, see 'A lost or stolen "
                "admin key' in docs/governance.md"
            )
            yield Condition.OWN_KEY_CHANGED.create_finding(name, message, fix)
        else:
            yield Condition.PEER_KEY_CHANGED.create_finding(
                name, message, f"If it is expected, run {ACKNOWLEDGE_COMMAND}"
            )


def _list_former_readers(config: Config) -> set[str]:
    return {*config.last_read_rounds, *config.tasks.former_readers}


def detect_new_readers(observation: Observation) -> Iterator[Finding]:
    """A reader that came and went in ledger version 2 remains as an inactive auditor, or a former reader."""
    baseline, config = _get_baseline(observation), observation.head.config
    previous = baseline.config
    known = set[str]().union(*map(list_reading_members, previous.list_tasks()))
    names = {name for _, name in iterate_new_readers(previous, config)}
    for change in observation.list_changes("reader", baseline.record_count):
        names |= {change.name} - list_task_readers(previous, split_round_id(change.round_id)[0])
    names |= {item.name for item in observation.list_changes("auditor_approval", baseline.record_count)}
    names |= {item.name for item in config.auditors} - {item.name for item in previous.auditors}
    names |= _list_former_readers(config) - _list_former_readers(previous) - known
    names |= {item.member for item in config.former_readers if item not in previous.former_readers} - known
    names |= map_reading_inspectors(config).keys() - map_reading_inspectors(previous).keys()
    for name in sorted(names):
        fix = f"If `fedvault ledger log` shows a proposal that you expected, run {ACKNOWLEDGE_COMMAND}"
        yield Condition.NEW_READER.create_finding(
            name, f"{name} was given access to other members' updates", fix
        )


def detect_readable_exclusions(observation: Observation) -> Iterator[Finding]:
    for item in observation.list_changes("readable_exclusion", _get_baseline(observation).record_count):
        task, number = split_round_id(item.round_id)
        message = f"{item.name} has read an update that round {number}{describe_task(task)} called unreadable"
        fix = f"See 'An excluded update is readable' in docs/audit.md, then run {ACKNOWLEDGE_COMMAND}"
        yield Condition.EXCLUSION_UNCONFIRMED.create_finding(f"{task}/{item.name}", message, fix)


def detect_lost_nodes(observation: Observation) -> Iterator[Finding]:
    previous, config = _get_baseline(observation).config, observation.head.config
    running = {probe.server.name for probe in observation.lost_probes if probe.status}
    for node_id, node in config.nodes.items():
        is_own = config.node_owners[node_id].name == observation.viewer
        if (
            is_own
            and node.state == "lost"
            and node != previous.nodes.get(node_id)
            and node.name not in running
        ):
            command = "" if node.is_temporarily_lost else f" and run `fedvault node reinstate {node.name}`"
            fix = (
                f"Start it{command}. If it is gone for good, replace it "
                f"with `fedvault governance add-node`, and run {ACKNOWLEDGE_COMMAND}"
            )
            yield Condition.NODE_DECLARED_LOST.create_finding(
                node.name, f"{node.name} was declared lost", fix
            )


def describe_evidence(evidence: Evidence) -> str:
    if evidence.kind == "conflicting_updates":
        return f"{evidence.member} signed two different updates"
    return f"the aggregator of {evidence.member} attested another model than the certified one"


def detect_new_evidence(observation: Observation) -> Iterator[Finding]:
    first_index = _get_baseline(observation).record_count
    entries = observation.require_value(observation.evidence, "evidence")
    for name, item in {item.member: item for item in entries if item.ledger_index >= first_index}.items():
        message = f"{describe_evidence(item)} in round {item.round_number}{describe_task(item.task)}"
        if name == observation.viewer:
            fix = f"The key may be stolen: see Runbooks in docs/governance.md, then run {ACKNOWLEDGE_COMMAND}"
            yield Condition.EVIDENCE_AGAINST_US.create_finding(name, message, fix)
        else:
            option = "" if item.task == DEFAULT_TASK else f" --task {item.task}"
            fix = f"Review `fedvault evidence list{option}`, then run {ACKNOWLEDGE_COMMAND}"
            yield Condition.NEW_EVIDENCE.create_finding(name, message, fix)
