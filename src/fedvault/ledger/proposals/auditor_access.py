"""Which auditors may read a finished task, and the guard for the last one that can read every round.

These rules only write history rows and refuse records, so a replay without history skips them.
"""

from collections.abc import Collection

from msgspec.structs import replace

from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.config import Auditor, Config
from fedvault.formats.encoding import Tag
from fedvault.formats.governance import ApproveAuditors, KeyLoss
from fedvault.formats.key_records import AuditorAccess, KeyConfirmationRecord
from fedvault.formats.state import FinishedTask
from fedvault.ledger.config_rows import find_config
from fedvault.ledger.proposals.notable_changes import record_auditor_approval
from fedvault.ledger.tables import Table, build_key
from fedvault.ledger.transition import Transition, find_finished_task

_UPGRADE_CONFIG_KEY = build_key(Table.EXECUTION, "upgrade config")


def _list_active_auditors(config: Config) -> list[Auditor]:
    return [item for item in config.auditors if item.state == "active"]


def _get_active_auditor(config: Config, name: str) -> Auditor:
    for auditor in _list_active_auditors(config):
        if auditor.name == name:
            return auditor
    raise RefusedError(f"{name!r} is not an active auditor")


def _get_ledger_index(transition: Transition, subject: str) -> int:
    """Return the index of the last record with `subject`, or -1."""
    ledger_index = transition.tables.get(build_key(Table.UNIQUE, 0, subject), int)
    return -1 if ledger_index is None else ledger_index


def get_admission_index(transition: Transition, name: str) -> int:
    return _get_ledger_index(transition, f"admission/{name}")


def _get_confirmation_subject(transition: Transition, auditor: Auditor) -> str:
    """An edit of any key may follow a lost home, and a reinstatement follows missed generations."""
    return (
        f"key_confirmation/{auditor.name}/{auditor.sequence}/{get_admission_index(transition, auditor.name)}"
    )


def list_admitted_auditors(previous: Config, config: Config) -> list[str]:
    """Return the auditors that a proposal adds, reinstates, or gives another admin or decryption key."""
    before, after = (
        {(item.name, item.admin_key, item.decryption_key) for item in _list_active_auditors(selected)}
        for selected in (previous, config)
    )
    return sorted(name for name, _, _ in after - before)


def record_admissions(transition: Transition, previous: Config) -> None:
    for name in list_admitted_auditors(previous, transition.config):
        transition.put_unique(0, f"admission/{name}")


def record_upgrade_config(transition: Transition) -> None:
    """The config at the upgrade to version 3 decides which finished tasks the earlier auditors may read."""
    transition.tables.put(_UPGRADE_CONFIG_KEY, transition.config.digest)


def _find_upgrade_config(transition: Transition) -> Config | None:
    """Return the current config while the upgrade is pending, and None if the genesis has version 3."""
    if transition.config.version < 3:
        return transition.config
    digest = transition.tables.get(_UPGRADE_CONFIG_KEY, bytes)
    return find_config(transition.tables, digest) if digest else None


def _had_voters_as_participants(transition: Transition, finished: FinishedTask, last_config: Config) -> bool:
    """Return whether the task's participants were the voters, both at its finish and at the upgrade."""
    config, name = _find_upgrade_config(transition), finished.config.task.name
    if config is None or name in config.task_names:
        return False
    trainers = config.add_task(finished.config).for_task(name).trainers
    return trainers.keys() == config.voters.keys() == last_config.voters.keys()


def approve_auditors(transition: Transition, change: ApproveAuditors) -> None:
    config = transition.get_task(change.task)[1]
    if change.task in transition.config.task_names:
        raise InvalidInputError(f"every auditor already reads the task {change.task!r}")
    if change.participants != tuple(config.weights):
        raise InvalidInputError(f"expected the participants of {change.task!r}: {', '.join(config.weights)}")
    for name in change.auditors:
        if not _is_approved(transition, change.task, _get_active_auditor(config, name)):
            record_auditor_approval(transition.tables, name, change.task, transition.ledger_index)
        transition.put_unique(0, f"reader/{change.task}/{name}")


def _is_approved(transition: Transition, task: str, auditor: Auditor) -> bool:
    """Return whether the task's participants have approved the auditor's latest admission.

    `count_approvals` asks them while the config has the task, and afterwards for an ApproveAuditors.
    """
    transition.get_task(task)  # Refuses an unknown task.
    if (finished := find_finished_task(transition.tables, task)) is None:
        return True
    admission_index = get_admission_index(transition, auditor.name)
    approval_index = _get_ledger_index(transition, f"reader/{task}/{auditor.name}")
    # Version 2 recorded no admission. Its auditors count if they read the task at the finish, or if the
    # participants were the voters, who approve every admission. No later config changes either fact.
    last_config = find_config(transition.tables, finished.state.round.config_digest)
    if last_config and (
        any(item.name == auditor.name for item in _list_active_auditors(last_config))
        or _had_voters_as_participants(transition, finished, last_config)
    ):
        approval_index = max(approval_index, finished.ledger_index)
    return approval_index >= max(admission_index, 0)


def list_auditor_access(transition: Transition, task: str) -> AuditorAccess:
    auditors = _list_active_auditors(transition.config)
    return AuditorAccess(
        tuple(item.name for item in auditors if _is_approved(transition, task, item)),
        tuple(
            item.name
            for item in auditors
            if _get_ledger_index(transition, _get_confirmation_subject(transition, item)) >= 0
        ),
    )


def select_approved_auditors(config: Config, access: AuditorAccess) -> Config:
    """Return `config` with only the auditors that may read its task."""
    return replace(config, auditors=tuple(item for item in config.auditors if item.name in access.approved))


def apply_key_confirmation(transition: Transition, record: KeyConfirmationRecord) -> None:
    """Every later generation is wrapped to the auditor, until it is suspended or its key is replaced."""
    confirmation = record.confirmation
    auditor = _get_active_auditor(transition.config, confirmation.auditor)
    transition.check_signature([auditor.client_key], Tag.KEY_CONFIRMATION, confirmation, record.signature)
    if not transition.has_history:
        return
    is_current = (
        get_admission_index(transition, auditor.name) < confirmation.record_count <= transition.ledger_index
    )
    if confirmation.sequence != auditor.sequence or not is_current:
        raise RefusedError(f"the confirmation is not for the current entry of {auditor.name!r}", "replay")
    transition.claim_unique(0, _get_confirmation_subject(transition, auditor))


def list_key_losses(previous: Config, config: Config, confirmed: Collection[str]) -> list[KeyLoss]:
    """Return the decryption keys that a proposal replaces, if it leaves none of the `confirmed` auditors.

    Raise InvalidInputError if it then removes an auditor.
    """
    if any(item.name in confirmed and item in config.auditors for item in previous.auditors):
        return []
    losses = []
    for before, after in zip(previous.auditors, config.auditors, strict=False):
        if after.state == "removed" != before.state:
            raise InvalidInputError(
                f"without {before.name!r}, no auditor could read every round, as far as one has confirmed, "
                "and a removal is final. Add another auditor, and run `fedvault keys sync` in a reader's "
                "home and then in the new auditor's; or use --suspend"
            )
        if before.decryption_key != after.decryption_key:
            losses.append(KeyLoss(before.name))
    return losses
