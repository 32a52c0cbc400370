"""The history of what each executed proposal changed in the config. Each value has a readable name."""

from collections.abc import Iterator

from msgspec.structs import asdict

from fedvault.formats.config import MEMBER_ROLES, Config, Inspector, Member
from fedvault.formats.encoding import Digest, Struct
from fedvault.formats.round_ids import describe_task
from fedvault.ledger.proposals.fitted_thresholds import map_thresholds
from fedvault.ledger.proposals.governance_changes import Organization, get_endpoints, get_public_keys
from fedvault.ledger.proposals.task_changes import map_default_weights
from fedvault.ledger.tables import Table, Tables, build_key

_LAST_INDEX_KEY = build_key(Table.EXECUTION)
_UPGRADE_INDEX_KEY = build_key(Table.EXECUTION, "upgrade")


class ExecutionEntry(Struct, frozen=True):
    """The record at `ledger_index` changed the values `names` of the config with `config_digest`."""

    ledger_index: int
    previous_index: int | None
    config_digest: Digest
    names: tuple[str, ...]


def map_task_settings(config: Config) -> dict[str, object]:
    """Return the settings of the selected task with which a new one starts."""
    settings = {"rule": config.rule, "update_readers": config.update_readers} | asdict(config.rounds)
    del settings["min_updates"]
    if config.version < 4:
        del settings["privacy"], settings["initial_bound"], settings["replayer"], settings["delta_bits"]
    return settings


def format_threshold_name(field: str, config: Config) -> str:
    task = describe_task(config.task.name) if field == "min_updates" else ""
    return f"{field}{task}, or the count that it must fit"


def _iterate_task_values(config: Config) -> Iterator[tuple[str, object]]:
    task = describe_task(config.task.name)
    yield f"the state of the task {config.task.name!r}", config.task.state
    yield from ((f"{name}{task}", value) for name, value in map_task_settings(config).items())
    yield from ((f"plan.{name}{task}", value) for name, value in config.task.plan)
    yield from ((f"the participation of {name}{task}", True) for name in config.weights)
    weights = config.weights if task else map_default_weights(config)
    yield from ((f"the weight of {name}{task}", weight) for name, weight in weights.items())
    yield from (
        (format_threshold_name(field, config), item) for field, item in map_thresholds(config).items()
    )


def _iterate_organization_values(organization: Organization) -> Iterator[tuple[str, object]]:
    is_hosted = isinstance(organization, Inspector) and not organization.is_neutral
    yield "inspector state" if is_hosted else "state", organization.state
    yield from ((f"{name} key", key) for name, key in get_public_keys(organization).items())
    yield from ((f"{name} address", item.address) for name, item in get_endpoints(organization).items())
    if isinstance(organization, Member):
        yield from ((f"{role} role", role in organization.roles) for role in MEMBER_ROLES)
        yield "link_mbit", organization.link_mbit
        yield "aggregator machines", organization.aggregator and organization.aggregator.other_addresses


def _format_value_name(name: str, organization: str) -> str:
    return f"the {name} of {organization}"


def format_key_name(key_name: str, organization: str) -> str:
    return _format_value_name(f"{key_name} key", organization)


def list_value_names(organization: Organization) -> list[str]:
    return [
        _format_value_name(name, organization.name) for name, _ in _iterate_organization_values(organization)
    ]


def _map_values(config: Config) -> dict[str, object]:
    storage = asdict(config.storage)
    values = asdict(storage.pop("code")) | storage | {"the setting aggregators": config.members_aggregate}
    values |= {f"the aggregator role of {name}": True for name in config.aggregators}
    for item in config.key_owners:
        values |= {
            _format_value_name(name, item.name): value for name, value in _iterate_organization_values(item)
        }
    for task in config.list_tasks():
        values.update(_iterate_task_values(task))
    return values


def list_changed_values(previous: Config, config: Config) -> list[str]:
    """Return the sorted names of the values that a proposal can set, and in which the configs differ."""
    if config is previous:
        return []
    before, after = _map_values(previous), _map_values(config)
    return sorted(name for name in before.keys() | after.keys() if before.get(name) != after.get(name))


def record_execution(tables: Tables, ledger_index: int, previous: Config, config: Config) -> None:
    if names := tuple(list_changed_values(previous, config)):
        entry = ExecutionEntry(ledger_index, tables.get(_LAST_INDEX_KEY, int), previous.digest, names)
        tables.put(build_key(Table.EXECUTION, ledger_index), entry)
        tables.put(_LAST_INDEX_KEY, ledger_index)


def iterate_executions(tables: Tables, first_index: int) -> Iterator[ExecutionEntry]:
    """Yield the entries from the latest back to the ledger index `first_index`."""
    ledger_index = tables.get(_LAST_INDEX_KEY, int)
    while ledger_index is not None and ledger_index >= first_index:
        entry = tables.get(build_key(Table.EXECUTION, ledger_index), ExecutionEntry)
        assert entry
        yield entry
        ledger_index = entry.previous_index


def find_state_change(tables: Tables, organization: str) -> int | None:
    """Return the ledger index of the latest execution that changed the state of `organization`."""
    name = _format_value_name("state", organization)
    return next((entry.ledger_index for entry in iterate_executions(tables, 0) if name in entry.names), None)


def record_upgrade(tables: Tables, ledger_index: int) -> None:
    """Note where the entries begin. Earlier versions kept none."""
    tables.put(_UPGRADE_INDEX_KEY, ledger_index)


def read_upgrade_index(tables: Tables) -> int:
    """Return the ledger index of the upgrade to version 3, or 0 if the genesis has that version."""
    return tables.get(_UPGRADE_INDEX_KEY, int) or 0
