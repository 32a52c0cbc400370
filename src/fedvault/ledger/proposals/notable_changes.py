"""The table of notable changes. A later one replaces its row, so no organization can enlarge it."""

from collections.abc import Iterator

from fedvault.formats.audits import Audit
from fedvault.formats.config import Config, Member
from fedvault.formats.notable_changes import NotableChange
from fedvault.formats.round_ids import build_round_id, split_round_id
from fedvault.ledger.access.former_readers import list_reading_members
from fedvault.ledger.proposals.governance_changes import Organization, get_endpoints, get_public_keys
from fedvault.ledger.tables import Table, Tables, build_key


def _map_identity(organization: Organization) -> dict[str, object]:
    values: dict[str, object] = {f"{name} key": key for name, key in get_public_keys(organization).items()}
    values |= {f"{name} address": item.address for name, item in get_endpoints(organization).items()}
    if isinstance(organization, Member) and organization.aggregator:
        addresses = enumerate(organization.aggregator.other_addresses, 1)
        values |= {f"aggregator-{index} address": address for index, address in addresses}
    return values


def list_identity_changes(before: Organization, after: Organization) -> list[str]:
    """Return the name of each key and address of `after` that differs in `before`."""
    previous = _map_identity(before)
    return [name for name, value in _map_identity(after).items() if previous.get(name) != value]


def list_task_readers(config: Config, task: str) -> set[str]:
    """Return the auditors and members that read the updates of `task` or, if `config` lacks it, of any."""
    configs = [config.for_task(task)] if task in config.task_names else config.list_tasks()
    return {item.name for item in config.auditors if item.state == "active"}.union(
        *map(list_reading_members, configs)
    )


def iterate_new_readers(previous: Config, config: Config) -> Iterator[tuple[str, str]]:
    """Yield each task of `config` with each reader that it has gained."""
    for task in config.task_names:
        for name in sorted(list_task_readers(config, task) - list_task_readers(previous, task)):
            yield task, name


def _build_change_key(change: NotableChange) -> bytes:
    return build_key(
        Table.NOTABLE_CHANGE, f"{change.kind}/{change.name}/{split_round_id(change.round_id)[0]}"
    )


def _iterate_config_changes(previous: Config, config: Config, ledger_index: int) -> Iterator[NotableChange]:
    earlier = {(type(item), item.name): item for item in previous.key_owners}
    for item in config.key_owners:
        if (before := earlier.get((type(item), item.name), item)) != item and list_identity_changes(
            before, item
        ):
            yield NotableChange("identity", item.name, ledger_index)
    for task, name in iterate_new_readers(previous, config):
        yield NotableChange("reader", name, ledger_index, build_round_id(task, 0))


def record_config_changes(tables: Tables, previous: Config, config: Config, ledger_index: int) -> None:
    for change in _iterate_config_changes(previous, config, ledger_index):
        tables.put(_build_change_key(change), change)


def record_auditor_approval(tables: Tables, name: str, task: str, ledger_index: int) -> None:
    change = NotableChange("auditor_approval", name, ledger_index, build_round_id(task, 0))
    tables.put(_build_change_key(change), change)


def record_audit(tables: Tables, audit: Audit, ledger_index: int) -> None:
    change = NotableChange("first_audit", audit.member, ledger_index, audit.round_id)
    if tables.read_value(key := _build_change_key(change)) is None:
        tables.put(key, change)
    if audit.reports_readable_exclusion:
        change = NotableChange("readable_exclusion", audit.member, ledger_index, audit.round_id)
        tables.put(_build_change_key(change), change)
