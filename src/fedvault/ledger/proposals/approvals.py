"""Whose approvals a proposal needs: the validators', and those of each task's participants that it affects.

One rule selects the tasks. Whatever gives a party access to a task is a *grant*, and a proposal that adds a
grant needs two thirds of that task's participants. So does one that changes who those participants are,
except by removing a member from the consortium. Suspended participants count, so a suspension can delay an
approval but never lower its threshold. A new task is compared with `default`.
"""

from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from fedvault.errors import FedvaultError
from fedvault.formats.config import Config
from fedvault.formats.governance import ApproveAuditors, Change, Exposure, Investigate
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.ledger.access.former_readers import list_reading_members
from fedvault.ledger.access.readers import list_readers
from fedvault.ledger.proposals.governance_changes import apply_changes, list_rekeyed_organizations
from fedvault.ledger.v3 import approvals as version_3


class Tally(NamedTuple):
    """The approvers that count in one group of organizations, and how many a proposal needs."""

    approvers: list[str]
    threshold: int

    @property
    def is_met(self) -> bool:
        return len(self.approvers) >= self.threshold


class Approvals(NamedTuple):
    """The tallies of a proposal.

    `participants` has one for each task whose participants must approve too, and one under the key
    "TASK/ROUND" for each round with an investigation. It omits those that the validators' tally implies.
    """

    validators: Tally
    participants: Mapping[str, Tally]

    @property
    def is_complete(self) -> bool:
        return all(tally.is_met for tally in (self.validators, *self.participants.values()))

    def has_approver(self, name: str) -> bool:
        return any(name in tally.approvers for tally in (self.validators, *self.participants.values()))


def _reinstate_trainers(config: Config) -> Config:
    """Return `config` with its suspended trainers active."""
    if config.version < 4:
        return version_3.reinstate_trainers(config)
    members = tuple(
        replace(item, state="active") if item.state == "suspended" and "trainer" in item.roles else item
        for item in config.members
    )
    if members == config.members:
        return config
    config = replace(config, members=members)
    return replace(config, aggregators=config.aggregator_candidates) if config.members_aggregate else config


def _list_grants(config: Config) -> set[object]:
    """Return the names of the organizations that read or inspect the task, and what lets them read more.

    A suspended auditor counts, because a reinstatement does not show its keys.
    """
    grants: set[object] = {
        *list_reading_members(config),
        *list_readers(config, "updates"),
        ("privacy", config.rounds.privacy),
    }
    grants.update(item.name for item in config.auditors if item.state != "removed")
    if config.task.state != "finished" and config.active_inspectors:
        # These also count in a plaintext task, because a proposal to mask it does not show them.
        grants.update(config.active_inspectors, [frozenset(config.active_inspectors)])
    if config.task.state != "finished" and config.is_masked:
        # These values determine how much of an update the sum reveals.
        grants.add(("initial_bound", config.rounds.initial_bound))
        grants.update(("weight", name, config.weights[name]) for name in config.trainers)
    return grants


def _is_access_widened(before: Config, after: Config, rekeyed: set[str]) -> bool:
    """`rekeyed` has the organizations with a new key. Servers grant some rights to any of their keys."""
    is_masked = after.is_masked and after.task.state != "finished"
    has_smaller_sums = is_masked and after.rounds.min_updates < before.rounds.min_updates
    return has_smaller_sums or not _list_grants(after) <= _list_grants(before) - rekeyed


def _is_trainer_changed(before: Config, after: Config, rekeyed: set[str]) -> bool:
    """A removal is exempt, so that trainers that are down or hostile cannot block a task for ever.

    In a masked task, `min_updates` participants always remain, and only they can lower that number.
    """
    leavers = (after.members_by_name[name] for name in before.trainers.keys() - after.trainers.keys())
    has_new_trainer = not after.trainers.keys() <= before.trainers.keys() - rekeyed
    return has_new_trainer or any(item.state != "removed" for item in leavers)


def _compute_two_thirds(names: Collection[str]) -> tuple[Collection[str], int]:
    return names, -(-2 * len(names) // 3)


def _iterate_electorates(
    config: Config, changes: Sequence[Change]
) -> Iterator[tuple[str, tuple[Collection[str], int]]]:
    """Yield each key of `Approvals.participants`, with the members that count and their threshold."""
    remaining = {item.name for item in config.members if item.state != "removed"}
    for change in changes:
        if isinstance(change, ApproveAuditors):
            yield change.task, _compute_two_thirds(remaining.intersection(change.participants))
        elif isinstance(change, Investigate):
            # Removed members count too, because a finished task has no minimum of participants.
            yield f"{change.task}/{change.round_number}", _compute_two_thirds(set(change.participants))
    try:
        result = apply_changes(config, config, changes)
    except FedvaultError:
        # The execution of these changes fails too, whoever approves them.
        return
    exposed_tasks = {change.task for change in changes if isinstance(change, Exposure)}
    if result is config and not exposed_tasks:
        return
    previous, rekeyed = _reinstate_trainers(config), list_rekeyed_organizations(config, result)
    for after in _reinstate_trainers(result).list_tasks():
        task, is_new = after.task.name, after.task.name not in config.task_names
        before = previous.for_task(DEFAULT_TASK if is_new else task)
        if task in exposed_tasks or _is_access_widened(before, after, rekeyed):
            # A participant that the proposal admits cannot approve it.
            yield task, _compute_two_thirds(remaining.intersection((after if is_new else before).trainers))
        elif not is_new and _is_trainer_changed(before, after, rekeyed):
            # Of two trainers, one that has lost its admin key could otherwise never get another.
            is_pair = len(before.trainers) == 2 and before.trainers.keys() >= after.trainers.keys()
            yield task, (before.trainers, 1) if is_pair else _compute_two_thirds(before.trainers)


def _create_tally(approvers: Iterable[str], eligible: Collection[str], threshold: int) -> Tally:
    return Tally([name for name in approvers if name in eligible], threshold)


def count_approvals(config: Config, changes: Sequence[Change], approvers: Sequence[str]) -> Approvals:
    if config.version < 4:
        electorates = version_3.map_electorates(config, changes)
    else:
        electorates = {
            key: (names, threshold)
            for key, (names, threshold) in _iterate_electorates(config, changes)
            if not (config.voters.keys() <= set(names) and config.governance_threshold >= threshold)
        }
    participants = {key: _create_tally(approvers, *electorate) for key, electorate in electorates.items()}
    return Approvals(_create_tally(approvers, config.voters, config.governance_threshold), participants)


def _list_task_inspectors(config: Config, task: str) -> set[str]:
    is_masked = task in config.task_names and config.for_task(task).is_masked
    return set(config.active_inspectors if is_masked else ())


def _list_task_readers(config: Config) -> tuple[set[str], set[str]]:
    """Return the organizations that read the task's updates, and its trainers, which read its models."""
    auditors = {item.name for item in config.auditors if item.state == "active"}
    return list_reading_members(config) | auditors, set(config.trainers)


def list_named_readers(config: Config, changes: Sequence[Change]) -> list[str]:
    """Return the organizations that `changes` make readers of a task whose participants must approve.

    A proposal has the keys of an organization that it adds, and only the name of any other.
    """
    tasks, names = count_approvals(config, changes, []).participants, set[str]()
    try:
        result = apply_changes(config, config, changes) if tasks else config
    except FedvaultError:
        return []
    for change in changes:
        if isinstance(change, ApproveAuditors) and change.task in tasks:
            names.update(change.auditors)
        elif isinstance(change, Investigate) and f"{change.task}/{change.round_number}" in tasks:
            names.add(change.auditor)
    for before, after in ((config, result), (_reinstate_trainers(config), _reinstate_trainers(result))):
        for name in tasks.keys() & result.task_names:
            previous = _list_task_readers(
                before.for_task(name if name in config.task_names else DEFAULT_TASK)
            )
            names.update(*map(set.difference, _list_task_readers(after.for_task(name)), previous))
    for name in tasks.keys() & result.task_names:
        names.update(_list_task_inspectors(result, name) - _list_task_inspectors(config, name))
    return sorted(names.intersection(item.name for item in config.organizations))
