"""Whose approvals a proposal needs."""

from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple

from fedvault.errors import FedvaultError
from fedvault.formats.config import Config
from fedvault.formats.governance import Change, Exposure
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
    """The tallies of a proposal. `trainers` is None unless it also needs their approval."""

    validators: Tally
    trainers: Tally | None = None

    @property
    def is_complete(self) -> bool:
        return all(tally.is_met for tally in self if tally)

    def has_approver(self, name: str) -> bool:
        return any(name in tally.approvers for tally in self if tally)


def _list_update_credentials(config: Config) -> set[object]:
    """Return the keys that decrypt updates, that choose their secret, or that can replace such a key."""
    admin_keys = [config.members_by_name[name].admin_key for name in list_reading_members(config)]
    admin_keys += [auditor.admin_key for auditor in config.auditors if auditor.state == "active"]
    return {*list_readers(config, "updates"), *list_proposer_keys(config), *admin_keys}


def _needs_trainers(config: Config, changes: Sequence[Change]) -> bool:
    """Return whether `changes` widen who can read updates, and the trainers are not exactly the voters."""
    if config.trainers.keys() == config.voters.keys():
        return False
    try:
        result = apply_changes(config, config, changes)
    except FedvaultError:
        # The execution of these changes fails too, whoever approves them.
        return False
    has_new_reader = not _list_update_credentials(result) <= _list_update_credentials(config)
    return has_new_reader or any(isinstance(change, Exposure) for change in changes)


def _create_tally(approvers: Iterable[str], eligible: Collection[str], threshold: int) -> Tally:
    return Tally([name for name in approvers if name in eligible], threshold)


def count_approvals(config: Config, changes: Sequence[Change], approvers: Sequence[str]) -> Approvals:
    validators = _create_tally(approvers, config.voters, config.governance_threshold)
    if not _needs_trainers(config, changes):
        return Approvals(validators)
    return Approvals(validators, _create_tally(approvers, config.trainers, -(-2 * len(config.trainers) // 3)))
