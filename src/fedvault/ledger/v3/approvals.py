"""Which participants had to approve a proposal up to version 3. Replays of those blocks need it."""

from collections.abc import Collection, Sequence

from msgspec.structs import replace

from fedvault.errors import FedvaultError
from fedvault.formats.config import Config
from fedvault.formats.governance import ApproveAuditors, Change, CreateTask, Exposure
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.ledger.access.former_readers import list_reading_members
from fedvault.ledger.access.readers import list_proposer_keys, list_readers
from fedvault.ledger.proposals.governance_changes import apply_changes, list_added_keys

_TRAINER_KEY_NAMES = ("admin", "submit", "client", "decryption")


def _list_update_credentials(config: Config) -> set[object]:
    """Return the keys that decrypt updates, that choose their secret, or that can replace such a key."""
    admin_keys = [config.members_by_name[name].admin_key for name in list_reading_members(config)]
    admin_keys += [auditor.admin_key for auditor in config.auditors if auditor.state == "active"]
    return {*list_readers(config, "updates"), *list_proposer_keys(config), *admin_keys}


def _has_new_suspended_auditor_key(config: Config, result: Config) -> bool:
    """A reinstatement names an auditor without its keys, so they need approval when they are set."""
    keys = {(item.name, item.admin_key, item.decryption_key) for item in config.auditors}
    return config.version > 2 and any(
        item.state == "suspended" and (item.name, item.admin_key, item.decryption_key) not in keys
        for item in result.auditors
    )


def _has_new_reader(config: Config, result: Config) -> bool:
    """A task that lists its participants also keeps its models from the other members."""
    has_new_participant = (
        config.task.participants is not None and result.trainers.keys() - config.trainers.keys()
    )
    new_credentials = _list_update_credentials(result) - _list_update_credentials(config)
    return bool(has_new_participant or new_credentials or _has_new_suspended_auditor_key(config, result))


def reinstate_trainers(config: Config) -> Config:
    """Return `config` with its suspended trainers active, except those with the validator role."""
    members = tuple(
        replace(item, state="active")
        if item.state == "suspended" and "trainer" in item.roles and "validator" not in item.roles
        else item
        for item in config.members
    )
    if members == config.members:
        return config
    config = replace(config, members=members)
    return replace(config, aggregators=config.aggregator_candidates) if config.members_aggregate else config


def _map_tasks_with_suspended_trainers(
    config: Config, changes: Sequence[Change]
) -> dict[str, Collection[str]]:
    """Return the participants, with the suspended ones, of each task that `changes` give a new reader.

    Otherwise the validators could choose who is asked, or change a trainer while they suspend it. A plain
    reinstatement is no new reader here, so that the suspension of many trainers can always be undone.
    """
    if config.version < 3:
        return {}
    try:
        result = apply_changes(config, config, changes)
    except FedvaultError:
        return {}
    before, after = reinstate_trainers(config), reinstate_trainers(result)
    return {
        name: before.for_task(name).trainers
        for name in config.task_names
        if any(
            reinstated.for_task(name).trainers.keys() != actual.for_task(name).trainers.keys()
            for reinstated, actual in ((before, config), (after, result))
        )
        and _has_new_reader(before.for_task(name), after.for_task(name))
    }


def _map_widened_tasks(config: Config, changes: Sequence[Change]) -> dict[str, Collection[str]]:
    """Return the participants of each task whose readers `changes` widen, unless they are the voters.

    A new task is compared with `default`. A participant that the proposal admits cannot approve it.
    """
    new_names = [
        change.config.task.name for change in changes if isinstance(change, CreateTask) and config.version > 2
    ]
    tasks = [item for item in config.list_tasks() if item.trainers.keys() != config.voters.keys()]
    try:
        result = apply_changes(config, config, changes) if tasks or new_names else config
    except FedvaultError:
        # The execution of these changes fails too, whoever approves them.
        return {}
    exposed_tasks = {change.task for change in changes if isinstance(change, Exposure)}
    widened: dict[str, Collection[str]] = {
        item.task.name: item.trainers
        for item in tasks
        if item.task.name in exposed_tasks or _has_new_reader(item, result.for_task(item.task.name))
    }
    for item in map(result.for_task, new_names):
        participants = item.trainers.keys() & config.active_members
        has_new_reader = _list_update_credentials(item) - _list_update_credentials(
            config.for_task(DEFAULT_TASK)
        )
        if participants != config.voters.keys() and (item.task.name in exposed_tasks or has_new_reader):
            widened[item.task.name] = participants
    return widened


def _list_unrepresented_trainers(config: Config) -> set[str]:
    """Return the task's trainers that lack the validator role."""
    return {name for name, item in config.trainers.items() if "validator" not in item.roles}


def _is_private(config: Config) -> bool:
    """Return whether the task lists its participants, and they are not the voters."""
    return config.task.participants is not None and config.trainers.keys() != config.voters.keys()


def _has_new_trainer_key(config: Config, result: Config) -> bool:
    """Return whether `result` has a new key with which its holder acts or reads as a trainer of the task.

    Servers grant some rights to any key of an organization. For a trainer with the validator role, only a
    private task counts, and no server's key.
    """
    for name in _list_participants(config):
        before, after = config.members_by_name[name], result.members_by_name[name]
        added = list_added_keys(before, after)
        if "validator" in before.roles:
            added.intersection_update(_TRAINER_KEY_NAMES if _is_private(config) else ())
        if added and after.state != "removed":
            return True
    return False


def _has_other_approvers(config: Config, result: Config) -> bool:
    """Return whether a task with trainers that lack the validator role loses one, or gains a participant."""
    if not (names := _list_unrepresented_trainers(config)):
        return False
    missing = names - _list_unrepresented_trainers(result)
    is_replaced = any(result.members_by_name[name].state != "removed" for name in missing)
    return is_replaced or bool(_list_participants(result) - _list_participants(config))


def _map_tasks_with_changed_approvers(
    config: Config, changes: Sequence[Change]
) -> dict[str, Collection[str]]:
    """Return the participants, with the suspended ones, of each task whose trainers `changes` alter.

    Otherwise the validators could act as a trainer, or choose who approves a later reader. A permanent
    removal is exempt, so that trainers that are down or hostile cannot block a task.
    """
    tasks = reinstate_trainers(config).list_tasks() if config.version > 2 else []
    if not (tasks := [item for item in tasks if _list_unrepresented_trainers(item) or _is_private(item)]):
        return {}
    try:
        after = reinstate_trainers(apply_changes(config, config, changes))
    except FedvaultError:
        return {}
    return {
        item.task.name: item.trainers
        for item in tasks
        if _has_new_trainer_key(item, after) or _has_other_approvers(item, after.for_task(item.task.name))
    }


def _list_participants(config: Config) -> set[str]:
    """Return the task's trainers in any state."""
    return {name for name in config.weights if "trainer" in config.members_by_name[name].roles}


def map_electorates(config: Config, changes: Sequence[Change]) -> dict[str, tuple[Collection[str], int]]:
    """Return the members that count and their threshold, for each task whose participants must approve."""
    trainers: dict[str, Collection[str]] = {
        change.task: remaining
        for change in changes
        if isinstance(change, ApproveAuditors)
        and (remaining := reinstate_trainers(config).all_trainers.keys() & change.participants)
        != config.voters.keys()
    }
    trainers |= _map_widened_tasks(config, changes) | _map_tasks_with_suspended_trainers(config, changes)
    electorates = {task: (names, -(-2 * len(names) // 3)) for task, names in trainers.items()}
    for task, names in _map_tasks_with_changed_approvers(config, changes).items():
        # Of two trainers, one that has lost its admin key could otherwise never get another.
        electorates[task] = names, 1 if len(names) == 2 and task not in trainers else -(-2 * len(names) // 3)
    return electorates
