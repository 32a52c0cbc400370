"""Founding of a local cluster: one caller takes every organization's steps."""

from collections.abc import Collection, Mapping, Sequence
from pathlib import Path

from fedvault.adapters.payload import PayloadBytes
from fedvault.errors import InvalidInputError
from fedvault.formats.config import MEMBER_ROLES, Config, Inspector, Member
from fedvault.formats.genesis import Genesis
from fedvault.formats.spec import AdapterSpec
from fedvault.founding import ceremony
from fedvault.founding.settings import ROLE_NAMES, ConsortiumSettings, MemberSettings
from fedvault.home.directory import GENESIS_FILE_NAME, INITIAL_MODEL_FILE_NAME, Home, write_json_file
from fedvault.home.identity import (
    create_auditor_home,
    create_hosted_inspector,
    create_inspector_home,
    create_member_home,
)
from fedvault.ledger.config_rules import MIN_VALIDATOR_COUNT
from fedvault.local_cluster.directory import AUDITOR_NAME, CLUSTER_FILE_NAME, ClusterDirectory, Process
from fedvault.local_cluster.ports import HOST, MAX_PORT_COUNT
from fedvault.remote.status_probes import NEUTRAL_REGION
from fedvault.runtime.files import populate_directory
from fedvault.services.owner_marker import UNUSED_KEY_FILE_NAME, DirectoryOwner, write_marker

REGION_COUNT = 6
DEFAULT_STORAGE_NODE_COUNT = 4


def create_default_settings(member_count: int, trainer_count: int = 0) -> ConsortiumSettings:
    """Return `member_count` members with every role, then others that only train, up to `trainer_count`."""
    members = (
        MemberSettings(f"member-{index:02}", roles=None if index < member_count else ("trainer",))
        for index in range(max(member_count, trainer_count))
    )
    return ConsortiumSettings(tuple(members))


def _count_storage_nodes(member: MemberSettings) -> int:
    if not member.allows_role("storage"):
        return 0
    return DEFAULT_STORAGE_NODE_COUNT if member.storage_nodes is None else member.storage_nodes


def _count_member_ports(member: MemberSettings) -> int:
    """The servers share one port, except the further machines of an aggregator."""
    if member.allows_role("aggregator"):
        return member.aggregator_machines or 1
    return int(member.allows_role("validator") or _count_storage_nodes(member) > 0)


def assign_regions(settings: ConsortiumSettings) -> dict[str, str]:
    """Return each member's region. Those without one take the default regions in turn."""
    return {
        entry.name: f"region-{chr(ord('a') + index % REGION_COUNT)}" if entry.region is None else entry.region
        for index, entry in enumerate(settings.members)
    }


def list_inspector_names(settings: ConsortiumSettings) -> tuple[str, ...]:
    """Return `aggregation.inspectors`. The default of masked rounds is 3 neutrals, or 1 below 10 members."""
    if settings.aggregation.inspectors is not None or settings.aggregation.privacy != "masked":
        return settings.aggregation.inspectors or ()
    return tuple(f"inspector-{index}" for index in range(3 if len(settings.members) >= 10 else 1))


def count_ports(settings: ConsortiumSettings) -> int:
    """Return the number of ports of the members' servers and of the inspectors."""
    port_count = sum(map(_count_member_ports, settings.members)) + len(list_inspector_names(settings))
    if len(settings.members) < MIN_VALIDATOR_COUNT:
        raise InvalidInputError(
            f"the member count is {len(settings.members)}, expected at least {MIN_VALIDATOR_COUNT}"
        )
    if port_count > MAX_PORT_COUNT:
        raise InvalidInputError(
            f"the members and aggregator_machines need {port_count} ports, expected at most {MAX_PORT_COUNT}"
        )
    return port_count


def create_local_member(
    cluster: ClusterDirectory,
    name: str,
    region: str,
    storage_node_count: int,
    base_port: int,
    host: str = HOST,
    aggregator_hosts: Sequence[str] = (),
    roles: Collection[str] = ROLE_NAMES,
) -> Member:
    """Create the home of a member whose servers share `base_port`.

    Its aggregator has a machine on each of `aggregator_hosts`, and by default one on `host`. The
    machines after the first have the next ports.
    """
    first_host, *other_hosts = aggregator_hosts or [host]
    validator = f"{host}:{base_port}" if "validator" in roles else None
    aggregator = f"{first_host}:{base_port}" if "aggregator" in roles else None
    nodes = [f"{host}:{base_port}"] * storage_node_count
    machines = [f"{other_host}:{port}" for port, other_host in enumerate(other_hosts, base_port + 1)]
    member_roles = tuple(role for role in MEMBER_ROLES if role in roles)
    return create_member_home(
        cluster.get_member_home(name), name, region, validator, aggregator, nodes, machines, member_roles
    )


def list_processes(member: Member, *, is_aggregator: bool) -> list[Process]:
    name, region = member.name, member.region
    processes = []
    if member.validator:
        processes.append(Process(f"{name}-validator", "validator", name, region, member.validator.address))
    for node in member.storage_nodes:
        processes.append(Process(node.name, "storage", name, region, node.endpoint.address))
    for index, (process_name, endpoint) in enumerate(member.aggregator_machines.items()):
        processes.append(
            Process(process_name, "aggregator", name, region, endpoint.address, is_aggregator, index)
        )
    return processes


def create_local_inspector(cluster: ClusterDirectory, name: str, address: str) -> Inspector:
    """Add an inspector to the home of the member or auditor `name`, or else create a neutral one's home."""
    if cluster.get_home(name).exists():
        return create_hosted_inspector(Home(cluster.get_home(name)), address)
    return create_inspector_home(cluster.get_inspector_home(name), name, address)


def build_inspector_process(config: Config, inspector: Inspector) -> Process:
    member = config.members_by_name.get(inspector.name)
    region = member.region if member else NEUTRAL_REGION
    return Process(inspector.process_name, "inspector", inspector.name, region, inspector.endpoint.address)


def create_cluster(
    directory: Path,
    settings: ConsortiumSettings,
    spec: AdapterSpec,
    model: PayloadBytes,
    base_port: int,
    hosts: Sequence[str] = (),
    aggregator_hosts: Mapping[str, Sequence[str]] | None = None,
    inspector_hosts: Mapping[str, str] | None = None,
) -> Genesis:
    """Write a cluster to `directory`, which must be absent or empty. `model` is model 0's payload.

    `hosts` has each member's host name, if the members do not all run on this machine.
    `aggregator_hosts` has the host of each aggregator machine by member, if it is not the member's host.
    `inspector_hosts` has an inspector's host by name, if it is neither its member's host nor this machine.
    """
    last_base_port = 2**16 - count_ports(settings)
    if not 0 < base_port <= last_base_port:
        raise InvalidInputError(f"the base port is {base_port}, expected a value from 1 to {last_base_port}")
    with populate_directory(directory, CLUSTER_FILE_NAME) as staged:
        cluster = ClusterDirectory(staged)
        members, port, regions = [], base_port, assign_regions(settings)
        for index, entry in enumerate(settings.members):
            host = hosts[index] if hosts else HOST
            members.append(
                create_local_member(
                    cluster,
                    entry.name,
                    regions[entry.name],
                    _count_storage_nodes(entry),
                    port,
                    host,
                    (aggregator_hosts or {}).get(entry.name) or [host] * (entry.aggregator_machines or 1),
                    entry.roles or ROLE_NAMES,
                )
            )
            port += _count_member_ports(entry)
        auditor = create_auditor_home(cluster.auditor_home, AUDITOR_NAME)
        hosts_by_name = {**dict(zip(regions, hosts, strict=False)), **(inspector_hosts or {})}
        inspectors = [
            create_local_inspector(cluster, name, f"{hosts_by_name.get(name, HOST)}:{port + index}")
            for index, name in enumerate(list_inspector_names(settings))
        ]
        draft = ceremony.assemble_draft([*members, auditor, *inspectors], settings, spec, model)
        genesis = ceremony.add_group_keys(draft, Home(cluster.auditor_home))
        homes = [Home(cluster.get_member_home(member.name)) for member in members]
        approvals = [ceremony.sign_genesis(genesis, home) for home in homes]
        genesis_file = ceremony.merge_approvals(genesis, approvals)
        write_json_file(cluster.genesis_path, genesis_file)
        ceremony.install_genesis(genesis_file, Home(cluster.auditor_home), None, None)
        processes, model_path = [], None
        for member, home in zip(members, homes, strict=True):
            if member.validator or member.aggregator:
                path = cluster.get_data_directory(f"{member.name}-validator") if member.validator else None
                ceremony.install_genesis(genesis_file, home, model_path or model, path)
                if member.name in genesis.config.aggregators:
                    model_path = home.directory / INITIAL_MODEL_FILE_NAME
            else:
                # An installation checks every member's wrapped secret, which would take quadratic time.
                write_json_file(home.directory / GENESIS_FILE_NAME, genesis_file)
            processes += list_processes(member, is_aggregator=member.name in genesis.config.aggregators)
        for inspector in inspectors:
            if inspector.is_neutral:
                ceremony.install_genesis(genesis_file, Home(cluster.get_home(inspector.name)), None, None)
            processes.append(build_inspector_process(genesis.config, inspector))
        for process in processes:
            if process.autostart:
                cluster.get_data_directory(process.name).mkdir(0o700, exist_ok=True)
            if process.autostart and process.role == "storage":
                # The node has signed no receipt, so its first start needs no EmptyStartRecord.
                owner = DirectoryOwner(genesis.consortium_id.hex(), process.member, process.key_name)
                write_marker(cluster.get_data_directory(process.name), owner)
                (cluster.get_data_directory(process.name) / UNUSED_KEY_FILE_NAME).touch()
        cluster.write_processes(processes)
    return genesis
