"""The hosts of a benchmark's consortium, and the settings that depend on them."""

import math

from msgspec.structs import replace

from fedvault.formats.config import DEFAULT_LINK_MBIT, format_aggregator_process
from fedvault.founding.planning import choose_aggregators
from fedvault.founding.settings import ConsortiumSettings
from fedvault.local_cluster.creation import assign_regions, list_inspector_names
from fedvault.local_cluster.directory import AUDITOR_NAME, Process
from fedvault.local_cluster.emulation.profile import Profile, Topology, draw_topology


def _list_aggregators(settings: ConsortiumSettings) -> tuple[str, ...]:
    return choose_aggregators(settings, assign_regions(settings))


def override_aggregators(
    settings: ConsortiumSettings, aggregators: str | None, machine_count: int | None
) -> ConsortiumSettings:
    """Apply the values that are not None. `aggregators` is "members", or names separated by commas."""
    if aggregators is not None:
        value = aggregators if aggregators == "members" else tuple(aggregators.split(","))
        settings = replace(settings, aggregation=replace(settings.aggregation, aggregators=value))
    names = _list_aggregators(settings) if machine_count else ()
    members = tuple(
        replace(entry, aggregator_machines=machine_count) if entry.name in names else entry
        for entry in settings.members
    )
    return replace(settings, members=members)


def draw_consortium_topology(settings: ConsortiumSettings, profile: Profile, scale: int) -> Topology:
    """Each member is a host, and so is a neutral inspector, and each of an aggregator's several machines."""
    aggregators = _list_aggregators(settings)
    aggregator_hosts = {
        entry.name: [f"{entry.name}-{format_aggregator_process(index)}" for index in range(machine_count)]
        for entry in settings.members
        if entry.name in aggregators and (machine_count := entry.aggregator_machines or 1) > 1
    }
    regions = assign_regions(settings)
    neutrals = [name for name in list_inspector_names(settings) if name not in (*regions, AUDITOR_NAME)]
    return draw_topology(profile, regions, scale, aggregators, [AUDITOR_NAME], aggregator_hosts, neutrals)


def declare_link_rates(settings: ConsortiumSettings, profile: Profile) -> ConsortiumSettings:
    """Set each member's `link_mbit` to the slower direction of its drawn link, before scaling."""
    links = draw_consortium_topology(settings, profile, 1).links
    members = tuple(
        replace(entry, link_mbit=round(min(links[entry.name].up_mbit, links[entry.name].down_mbit)))
        for entry in settings.members
    )
    return replace(settings, members=members)


def scale_link_rates(settings: ConsortiumSettings, scale: int) -> ConsortiumSettings:
    """Divide each member's declared or default `link_mbit`, from which storage nodes derive their pacing."""
    members = tuple(
        replace(entry, link_mbit=math.ceil((entry.link_mbit or DEFAULT_LINK_MBIT) / scale))
        for entry in settings.members
    )
    return replace(settings, members=members)


def get_process_host(topology: Topology, process: Process) -> str:
    return process.name if process.name in topology.links else process.member
