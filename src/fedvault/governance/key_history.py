"""Which auditors can open the earlier generations of the group keys, also those of finished tasks."""

from collections.abc import Collection, Sequence
from dataclasses import dataclass, field
from itertools import product

from fedvault.client.queries.tasks import list_task_heads
from fedvault.client.session import Session
from fedvault.errors import FedvaultError, InvalidInputError, RefusedError
from fedvault.formats.config import GROUPS, Config, Group, GroupKey
from fedvault.formats.encoding import Tag, encode
from fedvault.formats.governance import MAX_CHANGE_COUNT, ApproveAuditors, Change
from fedvault.formats.key_records import KeyConfirmation, KeyConfirmationRecord
from fedvault.formats.records import Record
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.ledger.proposals.auditor_access import list_admitted_auditors
from fedvault.ledger.proposals.governance_changes import apply_changes, get_organization, get_public_keys
from fedvault.ledger.proposals.governance_checks import MAX_PROPOSAL_BYTES
from fedvault.remote.keyring import fetch_auditor_access, iterate_group_keys
from fedvault.remote.ledger_client import Head, LedgerClient
from fedvault.remote.task_history import fetch_finished_tasks
from fedvault.runtime.text import join_names


@dataclass
class HistoryGap:
    """Generations of `group` that `auditor` lacks or may not use. Each of `holders` has at least one.

    Without `is_approved`, the participants of the finished `task` must first approve the auditor.
    """

    auditor: str
    task: str
    group: Group
    is_approved: bool
    generations: list[int] = field(default_factory=list)
    holders: set[str] = field(default_factory=set)

    def describe_fix(self) -> str:
        approval = f"`fedvault governance propose --task {self.task} --approve-auditor {self.auditor}`, then "
        names = join_names(sorted(self.holders - {self.auditor})) or "a former reader"
        return (
            f"Run {'' if self.is_approved else approval}`fedvault keys sync` in the home of {names}, "
            f"and then of {self.auditor}"
        )


def _map_key_owners(config: Config) -> dict[str, set[bytes | None]]:
    return {
        item.name: set(get_public_keys(item).values())
        for item in config.organizations
        if item.state == "active"
    }


def _find_holders(owners: dict[str, set[bytes | None]], key: GroupKey) -> set[str]:
    reader_keys = {item.reader_key for item in key.wrapped_secrets if item.round_number is None}
    return {name for name, public_keys in owners.items() if not public_keys.isdisjoint(reader_keys)}


def _has_auditor_key(session: Session, config: Config) -> bool:
    """Return whether the session's home is an auditor's, and has its decryption key in force."""
    home = session.home
    return (
        home.identity.kind == "auditor"
        and home.get_key_path("decryption").exists()
        and get_public_keys(get_organization(config, home.name))["decryption"]
        in home.list_public_keys("decryption")
    )


async def find_history_gaps(session: Session, head: Head) -> list[HistoryGap]:
    """Return what the active auditors lack. Only an auditor's own home checks that its secrets unwrap."""
    owners, name, gaps = _map_key_owners(head.config), session.home.name, list[HistoryGap]()
    has_own_key = _has_auditor_key(session, head.config)
    auditors = [item.name for item in head.config.auditors if item.name in owners]
    for task_head in await list_task_heads(session.ledger, head):
        approved = (await fetch_auditor_access(session.ledger, task_head)).approved
        for group in GROUPS:
            group_gaps = [
                HistoryGap(item, task_head.state.task, group, item in approved) for item in auditors
            ]
            async for key in iterate_group_keys(session.ledger, task_head, group):
                holders = _find_holders(owners, key)
                if has_own_key:
                    holders = holders | {name} if session.keyring.unwrap_secret(key) else holders - {name}
                for gap in group_gaps:
                    if gap.auditor not in holders or not gap.is_approved:
                        gap.generations.append(key.generation)
                        gap.holders |= holders
            gaps += [gap for gap in group_gaps if gap.generations]
    return gaps


async def list_unverified_auditors(session: Session, head: Head) -> list[str]:
    """Return the other auditors that depend on shares, which anyone can forge, and have not confirmed."""
    verified = {*(await fetch_auditor_access(session.ledger, head)).confirmed, session.home.name}
    founding_keys = {item.decryption_key for item in session.genesis.config.auditors}
    return [
        item.name
        for item in head.config.auditors
        if item.state == "active" and item.name not in verified and item.decryption_key not in founding_keys
    ]


def _is_same_confirmation(submitted: Record, committed: Record) -> bool:
    return (
        isinstance(submitted, KeyConfirmationRecord)
        and isinstance(committed, KeyConfirmationRecord)
        and (submitted.member, submitted.confirmation.sequence)
        == (committed.member, committed.confirmation.sequence)
    )


async def confirm_own_keys(session: Session) -> bool:
    """Sign that this auditor opens every generation; return False if that is wrong or already signed."""
    ledger, home = session.ledger.for_task(DEFAULT_TASK), session.home
    head = await ledger.read_barrier()
    if (
        not _has_auditor_key(session, head.config)
        or home.name in (await fetch_auditor_access(ledger, head)).confirmed
        or any(gap.auditor == home.name for gap in await find_history_gaps(session, head))
    ):
        return False
    entry = get_organization(head.config, home.name)
    confirmation = KeyConfirmation(home.name, entry.sequence, head.state.record_count)
    key = home.load_signing_key("client", entry.client_key)
    signature = key.sign(Tag.KEY_CONFIRMATION, session.genesis.consortium_id, confirmation)
    try:
        await ledger.submit_record(KeyConfirmationRecord(confirmation, signature), _is_same_confirmation)
    except RefusedError:
        # The refusal came after a read barrier, so `ledger.head` has any edit that outdated the confirmation.
        if get_organization(ledger.head.config, home.name) == entry:
            raise
        return await confirm_own_keys(session)
    return True


def _list_admissions(config: Config, changes: Sequence[Change]) -> tuple[str, ...]:
    return tuple(list_admitted_auditors(config, apply_changes(config, config, changes)))


async def list_withheld_tasks(ledger: LedgerClient, head: Head, changes: Sequence[Change]) -> list[str]:
    """Return the finished tasks that `changes` leave closed to an auditor that they admit."""
    try:
        admitted = _list_admissions(head.config, changes)
    except FedvaultError:
        # The execution of these changes fails too.
        return []
    tasks = [item.config.task.name for item in (await fetch_finished_tasks(ledger, head) if admitted else ())]
    approved = {
        (change.task, auditor)
        for change in changes
        if isinstance(change, ApproveAuditors)
        for auditor in change.auditors
    }
    return sorted({task for task, _ in set(product(tasks, admitted)) - approved})


async def draft_auditor_approvals(
    ledger: LedgerClient,
    changes: Sequence[Change],
    named_auditors: Sequence[str],
    withheld_tasks: Collection[str],
) -> list[ApproveAuditors]:
    """Let `named_auditors` read the task of `ledger`, and those that `changes` admit every finished task.

    The latter take at most half of a proposal's limits. `find_history_gaps` shows the tasks that remain.
    """
    head, approvals = ledger.shared.head, []
    if named_auditors:
        approvals.append(
            ApproveAuditors(ledger.task, tuple(named_auditors), tuple(ledger.head.config.weights))
        )
    admitted = _list_admissions(head.config, changes)
    tasks = {
        item.config.task.name: item for item in (await fetch_finished_tasks(ledger, head) if admitted else ())
    }
    if unknown := set(withheld_tasks).difference(tasks):
        raise InvalidInputError(
            f"--withhold-task: the proposal opens no finished task {min(unknown)!r} to an auditor"
        )
    for name in sorted(tasks.keys() - withheld_tasks)[: MAX_CHANGE_COUNT // 2]:
        approval = ApproveAuditors(name, admitted, tuple(head.restore_task(tasks[name]).config.weights))
        if len(encode([*approvals, approval])) <= MAX_PROPOSAL_BYTES // 2:
            approvals.append(approval)
    return approvals
