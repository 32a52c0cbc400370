"""Proposed changes as people read them. An approver sees every value that it signs."""

import re
from collections.abc import Iterable, Iterator
from typing import Any

from msgspec import to_builtins
from msgspec.structs import asdict, replace

from fedvault.formats import governance as formats
from fedvault.formats.blobs import Blob
from fedvault.formats.config import Config, Member, RoundParameters, TaskConfig, TaskParticipant
from fedvault.formats.plans import format_plan
from fedvault.formats.round_ids import DEFAULT_TASK, describe_task
from fedvault.ledger.access.former_readers import list_reading_members
from fedvault.ledger.proposals.governance_changes import Organization, get_endpoints, get_public_keys
from fedvault.ledger.proposals.inspector_changes import map_reading_inspectors
from fedvault.ledger.proposals.risks import describe_risk

_STATE_VERBS = {
    "active": "reinstate",
    "suspended": "suspend",
    "removed": "remove",
    "running": "resume",
    "paused": "pause",
    "finished": "permanently finish",
}

# The base64 text of a constant tensor in a spec, which can have tens of kilobytes.
_CONSTANT_DATA = re.compile(r'(?<="data": ")[A-Za-z\d+/=]{64,}')


def flatten_parameters(values: dict[str, Any]) -> dict[str, Any]:
    """Select the fields of SetParameters, with the code as its two shard counts."""
    selected = {name: values[name] for name in formats.SetParameters.__struct_fields__}
    code = selected.pop("code")
    return selected | ({"data_shards": code.data_shards, "parity_shards": code.parity_shards} if code else {})


def list_update_readers(config: Config) -> list[str]:
    """Return the organizations that can read each update of the task's next round without any help."""
    if config.is_masked:
        return [name for name in map_reading_inspectors(config) if name in config.active_inspectors]
    return [*sorted(list_reading_members(config)), *(a.name for a in config.auditors if a.state == "active")]


def describe_update_readers(config: Config) -> str:
    if config.is_masked:
        names = ", ".join(list_update_readers(config)) or "no single organization"
        return f"{names}; an inspector could also collude with a trainer, aggregator or auditor"
    if config.update_readers == "members":
        return "the aggregators and auditors, and every trainer"
    if config.members_aggregate:
        return "the auditors, and every present and future trainer that runs servers, as an aggregator"
    return "the aggregators and auditors"


def _describe_keys(organization: Organization) -> Iterator[str]:
    endpoints = get_endpoints(organization)
    for name, key in get_public_keys(organization).items():
        address = f" at {endpoints[name].address}" if name in endpoints else ""
        yield f"{name} key {key.hex() if key else 'disabled'}{address}"


def _describe_links(member: Member) -> Iterator[str]:
    for name, endpoint in list(member.aggregator_machines.items())[1:]:
        yield f"aggregator machine {name} at {endpoint.address}"
    if member.link_mbit:
        yield f"link_mbit = {member.link_mbit}"


def describe_edit(edit: formats.Edit) -> str:
    match edit:
        case formats.SetKey(name, key):
            return f"set the {name} key to {key.hex()}" if key else f"disable the {name} key"
        case formats.SetAddress(process, address):
            return f"move {process} to {address}"
        case formats.AddStorageNode(index, endpoint):
            return f"add storage-{index} at {endpoint.address} with key {endpoint.public_key.hex()}"
        case formats.RegisterValidator(endpoint):
            return f"register a validator at {endpoint.address} with key {endpoint.public_key.hex()}"
        case formats.RegisterAggregator(aggregator):
            addresses = ", ".join(item.address for item in aggregator.endpoints)
            return (
                f"register an aggregator at {addresses} with key {aggregator.endpoint.public_key.hex()} "
                f"and decryption key {aggregator.decryption_key.hex()}"
            )


def _describe_participants(participants: Iterable[TaskParticipant]) -> list[str]:
    return [f"add the participant {item.member} with weight {item.weight}" for item in participants]


def _describe_new_task(config: TaskConfig) -> list[str]:
    settings = to_builtins(replace(config.task, definition=None, participants=None))
    values = settings | {"rule": config.rule, "update_readers": config.update_readers} | asdict(config.rounds)
    if config.rounds.privacy != "masked":
        del values["delta_bits"]
    lines = [f"create the task {values.pop('name', DEFAULT_TASK)}"]
    if definition := config.task.definition:
        spec = definition.spec
        lines += [
            f"model 0 is {definition.model_fingerprint.hex()}",
            f"updates have {len(spec.tensors)} tensors with {spec.element_count} elements of {spec.dtype}",
            f"adapter_config = {' '.join(_CONSTANT_DATA.sub('...', spec.adapter_config).split())}",
        ]
    lines.append(", ".join(f"{name} = {value}" for name, value in values.items() if value is not None))
    return lines + _describe_participants(config.task.participants or ())


def _describe_assignments(values: dict[str, Any]) -> str:
    return "set " + ", ".join(f"{name} = {value}" for name, value in values.items() if value is not None)


def _describe_task_parameters(change: formats.SetTaskParameters) -> list[str]:
    """Only some parameters belong to the task. An approver must not take the others for such."""
    task_fields = {*TaskConfig.__struct_fields__, *RoundParameters.__struct_fields__}
    groups: dict[str, dict[str, Any]] = {}
    for name, value in flatten_parameters(asdict(change.parameters)).items():
        if value is not None:
            scope = describe_task(change.task) if name in task_fields else " for the whole consortium"
            groups.setdefault(scope, {})[name] = value
    return [_describe_assignments(values) + scope for scope, values in groups.items()] or ["set nothing"]


def describe_change(change: formats.Change) -> list[str]:
    """Return a summary, followed by any details."""
    summary, *details = _describe_change(change)
    names_task = isinstance(change, formats.SetTaskState | formats.SetTaskParameters | formats.Risk)
    return [summary + ("" if names_task else describe_task(getattr(change, "task", DEFAULT_TASK))), *details]


def _describe_change(change: formats.Change) -> list[str]:
    match change:
        case formats.CreateTask(config):
            return _describe_new_task(config)
        case formats.SetTaskParameters():
            return _describe_task_parameters(change)
        case formats.SetTaskState(task, task_state):
            return [f"{_STATE_VERBS[task_state]} the task {task}"]
        case formats.SetPlan(_, entries):
            return ["change the plan", *(format_plan([entry]) for entry in entries)]
        case formats.SetMinWeightShare(_, share):
            return [f"set min_weight_share = {share}"]
        case formats.TagModel(_, name, round_number, fingerprint, requires_audit):
            details = ["only while an auditor confirms it, and none disputes it"] if requires_audit else []
            return [f"permanently tag model {round_number}, {fingerprint.hex()}, as {name}", *details]
        case formats.SetParticipants(_, participants, removed):
            details = [*_describe_participants(participants), *(f"remove {name}" for name in removed)]
            return ["change the participants, which read the models", *details]
        case formats.AddMember(member):
            weight = f" with weight {member.weight}" if "trainer" in member.roles else ""
            summary = f"add the member {member.name} in region {member.region}{weight}"
            return [
                summary,
                f"roles: {', '.join(member.roles) or 'none'}",
                *_describe_keys(member),
                *_describe_links(member),
            ]
        case formats.AddAuditor(auditor):
            summary = (
                f"add the auditor {auditor.name}, who can then read all past and future plaintext updates"
            )
            return [summary, *_describe_keys(auditor)]
        case formats.AddInspector(inspector):
            kind = "neutral inspector" if inspector.is_neutral else "inspector of"
            summary = f"add the {kind} {inspector.name}, which gets the seeds of every masked update"
            return [summary, *_describe_keys(inspector)]
        case formats.RemoveInspector(name):
            return [f"remove the inspector {name}"]
        case formats.SetPrivacy(_, privacy, initial_bound, replayer, delta_bits):
            values = {
                "privacy": privacy,
                "initial_bound": initial_bound,
                "replayer": replayer,
                "delta_bits": delta_bits,
            }
            details = ["from the next round on, and permanently"] if privacy == "masked" else []
            return [_describe_assignments(values), *details]
        case formats.Investigate(_, round_number, name, auditor, trainers):
            return [
                f"let {auditor} unmask and read the update of {name} in round {round_number}",
                f"the round's trainers are {', '.join(trainers)}",
            ]
        case formats.SetState(name, state):
            return [f"{_STATE_VERBS[state]} {name}"]
        case formats.SetAggregators(added, removed):
            details = [*(f"add {name}" for name in added), *(f"remove {name}" for name in removed)]
            return ["change the aggregators, which read the updates of plaintext tasks", *details]
        case formats.SetRoles(name, granted, withdrawn):
            details = [*(f"add {role}" for role in granted), *(f"remove {role}" for role in withdrawn)]
            return [f"change the roles of {name}", *details]
        case formats.ReplaceAggregators(names):
            appointed = (
                "every present and future trainer that runs servers" if names is None else ", ".join(names)
            )
            return [
                "replace the aggregators, which read the updates of plaintext tasks",
                f"appoint {appointed}",
            ]
        case formats.SetAggregatorMachines(name, kept_count, added):
            details = [f"keep only the first {kept_count}"] if kept_count else []
            return [f"change the aggregator machines of {name}", *details, *(f"add {item}" for item in added)]
        case formats.SetLinkRate(name, link_mbit):
            return [f"set the link_mbit of {name} to {link_mbit}"]
        case formats.SetWeight(name, weight):
            return [f"set the weight of {name} to {weight}"]
        case formats.SetParameters():
            return [_describe_assignments(flatten_parameters(asdict(change)))]
        case formats.EditOrganization(name, edits):
            return [f"on behalf of {name}", *map(describe_edit, edits)]
        case formats.RotateGroupKey(group):
            return [f"rotate the {group} key"]
        case formats.RevokeUpdate(round_number, name, fingerprint):
            return [f"revoke update {fingerprint.hex()} of {name} in round {round_number}"]
        case formats.AnnulRevocation(round_number, name, fingerprint):
            return [f"annul the revocation of update {fingerprint.hex()} of {name} in round {round_number}"]
        case formats.EraseUpdate(Blob(header), fingerprint):
            return [
                f"permanently erase update {fingerprint.hex()} of {header.member} in round {header.round_id}",
                "a model that used it can then no longer be recomputed",
            ]
        case formats.ApproveAuditors(_, auditors, task_participants):
            return [
                f"let {', '.join(auditors)} read every update and model",
                f"it has finished, and its participants are {', '.join(task_participants)}",
            ]
        case formats.DismissDispute(dispute):
            return [f"dismiss a dispute: {dispute.describe()}"]
        case formats.RollBack(round_number, fingerprint):
            return [
                f"end the current round, and continue from model {round_number}, {fingerprint.hex()}",
                "if the task has finished, this only becomes its final model",
            ]
        case _:
            return [f"RISK: {describe_risk(change)}"]
