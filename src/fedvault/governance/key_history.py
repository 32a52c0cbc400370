"""Which auditors can still open the earlier generations of the group keys."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import product

from fedvault.client.session import Session
from fedvault.errors import InvalidInputError
from fedvault.formats.config import GROUPS, Auditor, Config, Group, GroupKey, Member
from fedvault.formats.governance import Change, SetState
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.ledger.governance_changes import get_public_keys
from fedvault.remote.keyring import iterate_group_keys
from fedvault.remote.ledger_client import Head


@dataclass
class HistoryGap:
    """Generations of `group` that `auditor` lacks. Each of `holders` has at least one of them."""

    auditor: str
    group: Group
    generations: list[int] = field(default_factory=list)
    holders: set[str] = field(default_factory=set)
    task: str = DEFAULT_TASK


def _map_key_owners(config: Config) -> dict[str, set[bytes | None]]:
    organizations: list[Auditor | Member] = [*config.auditors, *config.members]
    return {
        item.name: set(get_public_keys(item).values()) for item in organizations if item.state == "active"
    }


def _find_holders(owners: dict[str, set[bytes | None]], key: GroupKey) -> set[str]:
    reader_keys = {item.reader_key for item in key.wrapped_secrets if item.round_number is None}
    return {name for name, public_keys in owners.items() if not public_keys.isdisjoint(reader_keys)}


async def find_history_gaps(session: Session, head: Head) -> list[HistoryGap]:
    """Return what the active auditors lack. An auditor's own home also checks that its secrets unwrap."""
    owners, home, gaps = _map_key_owners(head.config), session.home, list[HistoryGap]()
    has_own_key = home.identity.kind == "auditor" and home.get_key_path("decryption").exists()
    unfinished = (item for item in head.list_tasks() if not item.state.is_finished)
    for task_head, group in product(unfinished, GROUPS):
        group_gaps = [
            HistoryGap(item.name, group, task=task_head.state.task)
            for item in head.config.auditors
            if item.name in owners
        ]
        async for key in iterate_group_keys(session.ledger, task_head, group):
            holders = _find_holders(owners, key)
            if has_own_key:
                holders = (
                    holders | {home.name} if session.keyring.unwrap_secret(key) else holders - {home.name}
                )
            for gap in group_gaps:
                if gap.auditor not in holders:
                    gap.generations.append(key.generation)
                    gap.holders |= holders
        gaps += [gap for gap in group_gaps if gap.generations]
    return gaps


async def check_auditor_removal(session: Session, head: Head, changes: Sequence[Change]) -> None:
    """Raise InvalidInputError if `changes` remove an auditor, and none of the others has every generation."""
    removed = [item.name for item in head.config.auditors if SetState(item.name, "removed") in changes]
    if not removed:
        return
    incomplete = {gap.auditor for gap in await find_history_gaps(session, head)}
    leaving = {change.organization for change in changes if isinstance(change, SetState)}
    if not any(
        item.state == "active" and item.name not in incomplete | leaving for item in head.config.auditors
    ):
        raise InvalidInputError(
            f"without {removed[0]!r}, no auditor could read every round, and a removal is final. Add another "
            "auditor, and run `fedvault keys sync` where `fedvault doctor` says; or use --suspend"
        )
