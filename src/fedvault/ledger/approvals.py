"""Whose approvals a proposal needs."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

from fedvault.errors import FedvaultError
from fedvault.formats.config import Config
from fedvault.formats.governance import ApproveAuditors, Change, Exposure
from fedvault.ledger.former_readers import list_reading_members
from fedvault.ledger.governance_changes import apply_changes
from fedvault.ledger.readers import list_proposer_keys, list_readers


class Tally(NamedTuple):
    """The approvers that count in one group of organizations, and how many a proposal needs."""

    approvers: list[str]
    threshold: int

    @property
    def is_met(self) -> bool:
        return len(self.approvers) >= self.threshold


class Approvals(NamedTuple):
    """The tallies of a proposal. `participants` has one for each task whose participants must approve too."""

    validators: Tally
    participants: Mapping[str, Tally]

    @property
    def is_complete(self) -> bool:
        return all(tally.is_met for tally in (self.validators, *self.participants.values()))

    def has_approver(self, name: str) -> bool:
        return any(name in tally.approvers for tally in (self.validators, *self.participants.values()))


def _list_update_credentials(config: Config) -> set[object]:
    """Return the keys that decrypt updates, that choose their secret, or that can replace such a key."""
    admin_keys = [config.members_by_name[name].admin_key for name in list_reading_members(config)]
    admin_keys += [auditor.admin_key for auditor in config.auditors if auditor.state == "active"]
    return {*list_readers(config, "updates"), *list_proposer_keys(config), *admin_keys}


def _has_new_reader(config: Config, result: Config) -> bool:
    """A task that lists its participants also keeps its models from the other members."""
    has_new_participant = (
        config.task.participants is not None and result.trainers.keys() - config.trainers.keys()
    )
    return bool(has_new_participant or _list_update_credentials(result) - _list_update_credentials(config))


def _list_widened_tasks(config: Config, changes: Sequence[Change]) -> list[Config]:
    """Return the tasks whose readers `changes` widen, and whose participants are not exactly the voters."""
    tasks = [item for item in config.list_tasks() if item.trainers.keys() != config.voters.keys()]
    try:
        result = apply_changes(config, config, changes) if tasks else config
    except FedvaultError:
        # The execution of these changes fails too, whoever approves them.
        return []
    exposed_tasks = {change.task for change in changes if isinstance(change, Exposure)}
    return [
        item
        for item in tasks
        if item.task.name in exposed_tasks or _has_new_reader(item, result.for_task(item.task.name))
    ]


def _create_tally(approvers: Iterable[str], eligible: Collection[str], threshold: int) -> Tally:
    return Tally([name for name in approvers if name in eligible], threshold)


def count_approvals(config: Config, changes: Sequence[Change], approvers: Sequence[str]) -> Approvals:
    trainers: dict[str, Collection[str]] = {
        change.task: remaining
        for change in changes
        if isinstance(change, ApproveAuditors)
        and (remaining := config.all_trainers.keys() & change.participants) != config.voters.keys()
    }
    trainers |= {item.task.name: item.trainers for item in _list_widened_tasks(config, changes)}
    participants = {
        task: _create_tally(approvers, names, -(-2 * len(names) // 3)) for task, names in trainers.items()
    }
    return Approvals(_create_tally(approvers, config.voters, config.governance_threshold), participants)
