"""The config that a governance change yields. A change that does not apply raises FedvaultError."""

from collections.abc import Iterator, Sequence
from functools import partial
from itertools import count
from typing import TypeVar

from msgspec.structs import asdict, replace

from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats import governance as formats
from fedvault.formats.config import (
    MAX_AGGREGATOR_MACHINES,
    MEMBER_ROLES,
    Auditor,
    Config,
    Document,
    Endpoint,
    Inspector,
    Member,
    RoundParameters,
    StorageNode,
)
from fedvault.formats.config import Organization as Organization
from fedvault.formats.thresholds import compute_default_grace
from fedvault.ledger.proposals import inspector_changes, task_changes

D = TypeVar("D", bound=Document)

MAX_NODES_PER_MEMBER = 64
AGGREGATOR_DECRYPTION_KEY_NAME = "aggregator-decryption"
INSPECTOR_KEY_NAME = "inspector"
# An organization has this key only once it has set one.
MONITOR_KEY_NAME = "monitor"

_KEY_FIELDS = {name: f"{name}_key" for name in ("admin", "submit", "client", "decryption")}


def get_organization(config: Config, name: str) -> Organization:
    """Return the member, auditor or neutral inspector `name`, in any state."""
    for organization in config.organizations:
        if organization.name == name:
            return organization
    raise RefusedError(f"{name!r} is neither a member nor an auditor nor an inspector", "not_found")


def put_organization(config: Config, organization: Organization) -> Config:
    name = organization.name
    if isinstance(organization, Inspector):
        return inspector_changes.put_inspector(config, organization)
    if isinstance(organization, Member):
        return replace(config, members=tuple(organization if m.name == name else m for m in config.members))
    return replace(config, auditors=tuple(organization if a.name == name else a for a in config.auditors))


def get_endpoints(organization: Organization) -> dict[str, Endpoint]:
    """Return the servers by process, which is also the name of the process's key."""
    if isinstance(organization, Inspector):
        return {INSPECTOR_KEY_NAME: organization.endpoint}
    if not isinstance(organization, Member):
        return {}
    endpoints = {"validator": organization.validator} if organization.validator else {}
    if organization.aggregator:
        endpoints["aggregator"] = organization.aggregator.endpoint
    for node in organization.storage_nodes:
        endpoints[node.name.removeprefix(f"{organization.name}-")] = node.endpoint
    return endpoints


def get_public_keys(organization: Organization) -> dict[str, bytes | None]:
    """Return every key by the name of its file in a home. A disabled submit key is None."""
    keys = {
        key_name: getattr(organization, field)
        for key_name, field in _KEY_FIELDS.items()
        if hasattr(organization, field) and (key_name == "submit" or getattr(organization, field))
    }
    if organization.monitor_key:
        keys[MONITOR_KEY_NAME] = organization.monitor_key
    keys |= {process: endpoint.public_key for process, endpoint in get_endpoints(organization).items()}
    if isinstance(organization, Member) and organization.aggregator:
        keys[AGGREGATOR_DECRYPTION_KEY_NAME] = organization.aggregator.decryption_key
    return keys


def map_registered_keys(config: Config, name: str) -> dict[str, bytes | None]:
    """Return `get_public_keys` of the organization `name`, with the key of any inspector that it runs."""
    inspector = config.active_inspectors.get(name)
    return get_public_keys(get_organization(config, name)) | (get_public_keys(inspector) if inspector else {})


def list_added_keys(previous: Organization, organization: Organization) -> set[str]:
    """Return the names of the keys that are new in `organization`. Disabling a submit key adds none."""
    previous_keys = get_public_keys(previous)
    return {
        name for name, key in get_public_keys(organization).items() if key and key != previous_keys.get(name)
    }


def list_rekeyed_organizations(previous: Config, config: Config) -> set[str]:
    """Return the organizations of `previous` that have a new key in `config`, or whose inspector has one.

    The key of a newly appointed inspector does not count, because its proposal shows it.
    """
    earlier = {(type(item), item.name): item for item in previous.key_owners}
    return {
        item.name
        for item in config.key_owners
        if (before := earlier.get((type(item), item.name), item)) is not item
        and list_added_keys(before, item)
    }


def _edit_endpoint(member: Organization, process: str, **fields: object) -> Organization:
    endpoints = get_endpoints(member)
    if isinstance(member, Auditor) or process not in endpoints:
        raise RefusedError(f"{member.name!r} has no process {process!r}", "not_found")
    endpoint = replace(endpoints[process], **fields)
    if isinstance(member, Inspector):
        return replace(member, endpoint=endpoint)
    if process == "validator":
        return replace(member, validator=endpoint)
    if process == "aggregator" and member.aggregator:
        return replace(member, aggregator=replace(member.aggregator, endpoint=endpoint))
    name = f"{member.name}-{process}"
    nodes = [replace(node, endpoint=endpoint) if node.name == name else node for node in member.storage_nodes]
    return replace(member, storage_nodes=tuple(nodes))


def _set_address(organization: Organization, process: str, address: str) -> Organization:
    if isinstance(organization, Member) and (aggregator := organization.aggregator):
        addresses = dict(
            zip(list(organization.aggregator_machines)[1:], aggregator.other_addresses, strict=True)
        )
        if (name := f"{organization.name}-{process}") in addresses:
            other_addresses = tuple((addresses | {name: address}).values())
            return replace(organization, aggregator=replace(aggregator, other_addresses=other_addresses))
    return _edit_endpoint(organization, process, address=address)


def _set_key(organization: Organization, key_name: str, public_key: bytes | None) -> Organization:
    if key_name not in (*get_public_keys(organization), MONITOR_KEY_NAME):
        raise RefusedError(f"{organization.name!r} has no key {key_name!r}", "not_found")
    if public_key is None and key_name != "submit":
        raise InvalidInputError(f"only the submit key can be disabled, not {key_name!r}")
    if key_name == MONITOR_KEY_NAME:
        return replace(organization, monitor_key=public_key)
    if key_name in _KEY_FIELDS:
        return replace(organization, **{_KEY_FIELDS[key_name]: public_key})
    if key_name == AGGREGATOR_DECRYPTION_KEY_NAME and isinstance(organization, Member):
        aggregator = organization.aggregator and replace(organization.aggregator, decryption_key=public_key)
        return replace(organization, aggregator=aggregator)
    return _edit_endpoint(organization, key_name, public_key=public_key)


def _check_node_count(member: Member) -> Member:
    if sum(node.state != "lost" for node in member.storage_nodes) > MAX_NODES_PER_MEMBER:
        raise InvalidInputError(f"{member.name!r} would have over {MAX_NODES_PER_MEMBER} storage nodes")
    return member


def _generate_node_ids(config: Config) -> Iterator[int]:
    yield from count(max(config.nodes, default=-1) + 1)


def _apply_edit(organization: Organization, edit: formats.Edit, node_ids: Iterator[int]) -> Organization:
    if isinstance(edit, formats.SetKey):
        return _set_key(organization, edit.key_name, edit.public_key)
    if isinstance(edit, formats.SetAddress):
        return _set_address(organization, edit.process, edit.address)
    if not isinstance(organization, Member) or organization.state == "removed":
        raise RefusedError(f"{organization.name!r} is not a member, so it cannot add a process")
    if isinstance(edit, formats.RegisterAggregator):
        return replace(organization, aggregator=edit.aggregator)
    if isinstance(edit, formats.RegisterValidator):
        if organization.validator:
            raise InvalidInputError(f"{organization.name!r} has already registered a validator")
        return replace(organization, validator=edit.endpoint)
    organization.check_role("storage")
    name = f"{organization.name}-storage-{edit.node_index}"
    if any(node.name == name for node in organization.storage_nodes):
        raise InvalidInputError(f"the storage node {name} already exists")
    node = StorageNode(next(node_ids), name, edit.endpoint)
    return _check_node_count(replace(organization, storage_nodes=(*organization.storage_nodes, node)))


def _is_inspector_edit(edit: formats.Edit) -> bool:
    return INSPECTOR_KEY_NAME in (getattr(edit, "key_name", None), getattr(edit, "process", None))


def _edit_organization(config: Config, change: formats.EditOrganization, node_ids: Iterator[int]) -> Config:
    """Also increment the organization's `sequence`, which invalidates the edits that it has signed so far."""
    organization = get_organization(config, change.organization)
    for edit in change.edits:
        inspector = config.active_inspectors.get(organization.name)
        if inspector and not inspector.is_neutral and _is_inspector_edit(edit):
            config = put_organization(config, _apply_edit(inspector, edit, node_ids))
        else:
            organization = _apply_edit(organization, edit, node_ids)
    return put_organization(config, replace(organization, sequence=organization.sequence + 1))


def _add_organization(config: Config, organization: Member | Auditor, node_ids: Iterator[int]) -> Config:
    if any(item.name == organization.name for item in config.organizations):
        raise InvalidInputError(f"the name {organization.name!r} is already registered")
    organization = replace(organization, state="active", sequence=0)
    if isinstance(organization, Auditor):
        return replace(config, auditors=(*config.auditors, organization))
    nodes = tuple(
        StorageNode(next(node_ids), node.name, node.endpoint) for node in organization.storage_nodes
    )
    member = _check_node_count(replace(organization, storage_nodes=nodes))
    return replace(config, members=(*config.members, member))


def _drain_nodes(member: Member) -> Member:
    nodes = [replace(n, state="draining") if n.state == "active" else n for n in member.storage_nodes]
    return replace(member, storage_nodes=tuple(replace(node, loss_history=None) for node in nodes))


def _get_member(config: Config, name: str) -> Member:
    member = config.members_by_name.get(name)
    if member is None or member.state == "removed":
        raise RefusedError(f"{name!r} is not a member", "not_found")
    return member


def _set_roles(config: Config, change: formats.SetRoles) -> Config:
    member = _get_member(config, change.member)
    for role in change.added:
        if role in member.roles:
            raise InvalidInputError(f"{member.name!r} already has the {role} role")
    for role in change.removed:
        if role not in member.roles:
            raise InvalidInputError(f"{member.name!r} does not have the {role} role")
    roles = {*member.roles, *change.added}.difference(change.removed)
    member = replace(member, roles=tuple(role for role in MEMBER_ROLES if role in roles))
    return put_organization(config, member if "storage" in roles else _drain_nodes(member))


def _set_state(config: Config, change: formats.SetState) -> Config:
    organization = get_organization(config, change.organization)
    if organization.state in ("removed", change.state):
        raise InvalidInputError(f"{organization.name!r} is already {organization.state}")
    if isinstance(organization, Inspector):
        raise InvalidInputError(f"{organization.name!r} is an inspector, which only --remove-inspector stops")
    if change.state == "removed" and organization.name in config.active_inspectors:
        config = inspector_changes.remove_inspector(config, organization.name)
    organization = replace(organization, state=change.state)
    if isinstance(organization, Member) and change.state == "removed":
        organization = _drain_nodes(organization)
    if change.state != "active":
        config = replace(config, aggregators=tuple(n for n in config.aggregators if n != organization.name))
    return put_organization(config, organization)


def _set_aggregators(config: Config, change: formats.SetAggregators) -> Config:
    if config.members_aggregate:
        raise InvalidInputError(
            'aggregators is "members", so none is added or removed alone; pass a whole list as --aggregators'
        )
    for name in change.removed:
        if name not in config.aggregators:
            raise InvalidInputError(f"{name!r} is not an aggregator")
    names = [name for name in config.aggregators if name not in change.removed]
    for name in change.added:
        if name in names:
            raise InvalidInputError(f"{name!r} is already an aggregator")
        if config.get_active_member(name).aggregator is None:
            raise InvalidInputError(f"{name!r} has not registered an aggregator")
        names.append(name)
    return replace(config, aggregators=tuple(names))


def _replace_aggregators(config: Config, change: formats.ReplaceAggregators) -> Config:
    if change.names is None:
        return replace(config, members_aggregate=True)
    cleared = replace(config, members_aggregate=False, aggregators=())
    return _set_aggregators(cleared, formats.SetAggregators(added=change.names))


def _set_aggregator_machines(config: Config, change: formats.SetAggregatorMachines) -> Config:
    member = _get_member(config, change.member)
    if member.aggregator is None:
        raise InvalidInputError(f"{member.name!r} has not registered an aggregator")
    machine_count = len(member.aggregator_machines)
    if (kept_count := change.kept_count or machine_count) > machine_count:
        raise InvalidInputError(
            f"{member.name!r} has {machine_count} machine(s), so it cannot keep {kept_count}"
        )
    if kept_count + len(change.added) > MAX_AGGREGATOR_MACHINES:
        raise InvalidInputError(
            f"{member.name!r} would have over {MAX_AGGREGATOR_MACHINES} aggregator machines"
        )
    addresses = (*member.aggregator.other_addresses[: kept_count - 1], *change.added)
    aggregator = replace(member.aggregator, other_addresses=addresses)
    return put_organization(config, replace(member, aggregator=aggregator))


def _replace_fields(document: D, change: formats.SetParameters) -> D:
    values = {
        field: value
        for field, value in asdict(change).items()
        if value is not None and field in document.__struct_fields__
    }
    return replace(document, **values)


def _set_round_parameters(config: Config, change: formats.SetParameters) -> RoundParameters:
    """From version 2, a default `grace_seconds` follows `deadline_seconds`."""
    rounds = config.rounds
    is_default = rounds.grace_seconds == compute_default_grace(rounds.deadline_seconds)
    if config.version > 1 and is_default and change.deadline_seconds is not None:
        rounds = replace(rounds, grace_seconds=compute_default_grace(change.deadline_seconds))
    return _replace_fields(rounds, change)


def _apply_change(config: Config, change: formats.ConfigChange, node_ids: Iterator[int]) -> Config:
    match change:
        case formats.AddMember():
            return _add_organization(config, change.member, node_ids)
        case formats.AddAuditor():
            return _add_organization(config, change.auditor, node_ids)
        case formats.AddInspector():
            return inspector_changes.add_inspector(config, change.inspector)
        case formats.RemoveInspector():
            return inspector_changes.remove_inspector(config, change.name)
        case formats.SetPrivacy():
            return inspector_changes.set_privacy(config, change)
        case formats.SetState():
            return _set_state(config, change)
        case formats.SetAggregators():
            return _set_aggregators(config, change)
        case formats.SetRoles():
            return _set_roles(config, change)
        case formats.ReplaceAggregators():
            return _replace_aggregators(config, change)
        case formats.SetAggregatorMachines():
            return _set_aggregator_machines(config, change)
        case formats.SetLinkRate(name, link_mbit):
            return put_organization(config, replace(_get_member(config, name), link_mbit=link_mbit))
        case formats.CreateTask():
            return task_changes.create_task(config, change.config)
        case formats.SetTaskState():
            return task_changes.set_task_state(config, change)
        case formats.SetMinWeightShare():
            return task_changes.set_min_weight_share(config, change)
        case formats.SetPlan():
            return task_changes.set_plan(config, change)
        case formats.SetParticipants():
            return task_changes.set_participants(config, change)
        case formats.SetWeight() if task_changes.is_participant_weight(config, change):
            return task_changes.set_participant_weight(config.for_task(change.task), change)
        case formats.SetWeight():
            if change.member not in config.members_by_name:
                raise RefusedError(f"{change.member!r} is not a member", "not_found")
            member = config.members_by_name[change.member]
            return put_organization(config, replace(member, weight=change.weight))
        case formats.SetTaskParameters(task, parameters):
            return _apply_change(config.for_task(task), parameters, node_ids)
        case formats.SetParameters():
            rounds, storage = _set_round_parameters(config, change), _replace_fields(config.storage, change)
            return replace(_replace_fields(config, change), rounds=rounds, storage=storage)
        case formats.EditOrganization():
            return _edit_organization(config, change, node_ids)
        case formats.RotateGroupKey():
            return config.for_task(change.task).request_rotation(change.group)


def record_stored_code(config: Config, round_config: Config) -> Config:
    """Keep the code in force among `earlier_codes`, for a finished task that may have blobs of it.

    `apply_changes` records a replaced code only for `round_config`, that of `default`, and unfinished tasks.
    """
    if config.storage.code in (round_config.storage.code, *config.earlier_codes):
        return config
    return replace(config, earlier_codes=(*config.earlier_codes, config.storage.code))


def apply_changes(config: Config, round_config: Config, changes: Sequence[formats.Change]) -> Config:
    """Return the result of the config changes among `changes`, while `default` has `round_config`."""
    previous, node_ids = config, _generate_node_ids(config)
    for change in changes:
        if isinstance(change, formats.ConfigChange):
            config = _apply_change(config, change, node_ids).for_task(previous.task.name)
    if config.members_aggregate and config.aggregators != config.aggregator_candidates:
        config = replace(config, aggregators=config.aggregator_candidates)
    # Another task may have opened a round with the code in force.
    for item in (round_config, previous) if previous.tasks.others else (round_config,):
        if config.version > 1 and item.storage.code not in (config.storage.code, *config.earlier_codes):
            config = replace(config, earlier_codes=(*config.earlier_codes, item.storage.code))
    return config.map_tasks(partial(task_changes.scale_min_updates, previous, changes))
