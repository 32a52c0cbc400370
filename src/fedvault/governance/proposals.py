"""Making, approving, withdrawing and reading proposals. A proposal's number is its record's ledger index."""

import math
import secrets
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Literal

import msgspec
from msgspec.structs import replace

from fedvault.client.session import Session
from fedvault.consensus.ticks import PERIOD_TIMEOUT_MS
from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats import governance as formats
from fedvault.formats.config import GROUPS, Config
from fedvault.formats.encoding import Tag, decode, encode
from fedvault.formats.records import Record
from fedvault.formats.requests import ProposalQuery
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.governance.consequences import add_accepted_risks
from fedvault.governance.descriptions import map_changed_readers
from fedvault.governance.initial_models import upload_initial_model
from fedvault.governance.key_history import list_withheld_tasks
from fedvault.governance.own_keys import load_admin_key
from fedvault.governance.task_drafts import NewTask
from fedvault.governance.validator_quorum import check_validator_quorum
from fedvault.ledger.access.refusals import ExitRefusalError
from fedvault.ledger.config_rules import has_committee
from fedvault.ledger.proposals.approvals import Approvals, Tally, count_approvals, list_named_readers
from fedvault.ledger.proposals.auditor_access import list_key_losses
from fedvault.ledger.proposals.descriptions import describe_change
from fedvault.ledger.proposals.fitted_thresholds import fit_thresholds, map_thresholds
from fedvault.ledger.proposals.governance import MAX_PROPOSAL_ROUNDS, get_open_proposals
from fedvault.ledger.proposals.governance_changes import apply_changes
from fedvault.ledger.proposals.risks import list_added_risks, list_restorations, list_task_finishes
from fedvault.remote.keyring import fetch_auditor_access
from fedvault.remote.ledger_client import Head, LedgerClient

DEFAULT_LIFETIME_SECONDS = 14 * 86_400


def _convert_bytes(value: object) -> object:
    """Return `value` with its fingerprints and keys in hex, as in every other result."""
    if isinstance(value, dict):
        return {name: _convert_bytes(item) for name, item in value.items()}
    if isinstance(value, list | tuple):
        return list(map(_convert_bytes, value))
    return value.hex() if isinstance(value, bytes) else value


@dataclass(frozen=True)
class ProposalStatus:
    """A proposal with its state and approvals.

    `closed` means withdrawn or expired. `approvals` has approvers only while the proposal is open.

    `due_groups` are the group keys that await rotation, once the proposal is executed.
    `withheld_tasks` are the finished tasks that an open proposal leaves closed to an auditor that it admits.
    `conflict` says why an open proposal is outdated. `update_readers` has the organizations that can read
    updates after an open proposal, for each task in which they change.
    """

    number: int
    proposal: formats.Proposal
    state: Literal["open", "executed", "closed"]
    approvals: Approvals
    executed_index: int | None = None
    due_groups: tuple[str, ...] = ()
    withheld_tasks: Sequence[str] = ()
    conflict: str | None = None
    update_readers: Mapping[str, list[str]] = field(default_factory=dict)

    @property
    def approvers(self) -> list[str]:
        return self.approvals.validators.approvers

    @property
    def threshold(self) -> int:
        return self.approvals.validators.threshold

    def to_json(self) -> dict[str, object]:
        proposal, trainers = self.proposal, self.approvals.participants.get(DEFAULT_TASK)
        return {
            "number": self.number,
            "state": self.state,
            "proposer": proposal.proposer,
            "reason": proposal.reason,
            "expiry_round": proposal.expiry_round,
            "changes": _convert_bytes(msgspec.to_builtins(proposal.changes, builtin_types=[bytes])),
            "descriptions": list(map(describe_change, proposal.changes)),
            "approvers": self.approvers,
            "threshold": self.threshold,
            "trainer_approvers": trainers and trainers.approvers,
            "trainer_threshold": trainers and trainers.threshold,
            "participant_approvals": {
                task: tally._asdict() for task, tally in self.approvals.participants.items()
            },
            "withheld_tasks": list(self.withheld_tasks),
            "update_readers": self.update_readers,
            "conflict": self.conflict,
            "executed_index": self.executed_index,
        }


def add_threshold_changes(config: Config, changes: Sequence[formats.Change]) -> list[formats.Change]:
    """Return `changes`, preceded by the thresholds that fit the resulting members and aggregators.

    A SetParameters among `changes` comes later, and so overrides them. A running task that falls below the
    aggregators' threshold is paused, so that no participant of a small task can prevent its own suspension.
    """
    result = apply_changes(config, config, changes)
    current = map_thresholds(config)
    values = {
        name: value for name, value in fit_thresholds(config, result).items() if value != current[name].value
    }
    parameters = replace(formats.SetParameters(), **values)
    for change in changes:
        if isinstance(change, formats.SetParameters):
            overridden = [name for name in change.__struct_fields__ if getattr(change, name) is not None]
            parameters = replace(parameters, **dict.fromkeys(overridden))
    changes = [*changes] if parameters == formats.SetParameters() else [parameters, *changes]
    return changes + [
        formats.SetTaskState(item.task.name, "paused")
        for item in map(apply_changes(config, config, changes).for_task, config.task_names)
        if item.task.state == config.for_task(item.task.name).task.state == "running"
        and not has_committee(item)
    ]


async def _get_status(ledger: LedgerClient, head: Head, number: int) -> ProposalStatus:
    record = (await ledger.get_record(number)).record if 0 <= number < head.state.record_count else None
    if not isinstance(record, formats.ProposalRecord):
        raise RefusedError(f"the record at ledger index {number} is not a proposal", "not_found")
    proposal, no_approvals = record.proposal, Approvals(Tally([], head.config.governance_threshold), {})
    for entry in get_open_proposals(head.state):
        if entry.ledger_index == number:
            approvals = count_approvals(head.config, proposal.changes, entry.approvers)
            withheld_tasks = await list_withheld_tasks(ledger, head, proposal.changes)
            conflict = await ledger.run_query(formats.ConflictQuery(number), str | None, head)
            return ProposalStatus(
                number,
                proposal,
                "open",
                approvals,
                withheld_tasks=withheld_tasks,
                conflict=conflict,
                update_readers=map_changed_readers(head.config, proposal.changes),
            )
    index = await ledger.run_query(ProposalQuery(proposal.compute_digest()), int | None, head)
    if index is None:
        return ProposalStatus(number, proposal, "closed", no_approvals)
    due_groups = tuple(group for group in GROUPS if head.config.get_group_key(group).needs_rotation)
    return ProposalStatus(number, proposal, "executed", no_approvals, index, due_groups)


async def get_proposal(ledger: LedgerClient, number: int) -> ProposalStatus:
    return await _get_status(ledger, await ledger.read_barrier(), number)


async def list_proposals(ledger: LedgerClient) -> list[ProposalStatus]:
    """Return the open proposals, oldest first."""
    head = await ledger.read_barrier()
    return [await _get_status(ledger, head, item.ledger_index) for item in get_open_proposals(head.state)]


def _set_changes(proposal: formats.Proposal, changes: Sequence[formats.Change]) -> formats.Proposal:
    """Decoding checks every bound, and gives each value the type in which validators verify the signature."""
    try:
        return decode(encode(replace(proposal, changes=tuple(changes))), formats.Proposal)
    except (InvalidInputError, UnicodeEncodeError, OverflowError) as error:
        raise InvalidInputError(f"the reason or a value of a change is invalid: {error}") from error


async def submit_proposal(
    session: Session,
    changes: Sequence[formats.Change],
    reason: str,
    round_count: int | None = None,
    *,
    accepts_risks: bool = False,
    new_task: NewTask | None = None,
    draft_index: int | None = None,
) -> ProposalStatus:
    """Propose `changes` for `round_count` periods, by default those of DEFAULT_LIFETIME_SECONDS.

    `draft_index` is the record count of the earliest head on which `changes` depend. A retry returns this
    member's open proposal with the same changes, unless that is outdated. The aggregators first get the
    model of `new_task`, so that the last approval needs nothing from this member.
    """
    ledger, name = session.ledger.for_task(DEFAULT_TASK), session.home.name
    head = await ledger.read_barrier()
    head.config.get_active_member(name).check_role("validator")
    if round_count is None:
        round_count = math.ceil(
            DEFAULT_LIFETIME_SECONDS / min(head.config.rounds.deadline_seconds, PERIOD_TIMEOUT_MS / 1000)
        )
        round_count = min(round_count, MAX_PROPOSAL_ROUNDS)
    draft_index = head.state.record_count if draft_index is None else draft_index
    nonce = draft_index.to_bytes(formats.DRAFT_INDEX_BYTES) + secrets.token_bytes(
        32 - formats.DRAFT_INDEX_BYTES
    )
    draft = formats.Proposal(name, nonce, head.state.period + round_count, reason, ())
    draft = _set_changes(draft, add_threshold_changes(head.config, changes))
    result = apply_changes(head.config, head.round_config, draft.changes)
    access = await fetch_auditor_access(ledger, head)
    # An exposure among the added risks makes a task's participants approve.
    added_risks = list_added_risks(head.config, head.round_config, result)
    readers = list_named_readers(head.config, [*draft.changes, *added_risks])
    history_risks: list[formats.Risk] = [
        *list_restorations(head.state, changes),
        *list_task_finishes(head.state, result, changes),
        *list_key_losses(head.config, result, access.confirmed),
        *(item for item in access.key_replacements if item.organization in readers),
    ]
    proposal = _set_changes(
        draft, add_accepted_risks(head.config, head.round_config, draft.changes, accepts_risks, history_risks)
    )
    for entry in get_open_proposals(head.state):
        if entry.approvers[0] == name:
            status = await _get_status(ledger, head, entry.ledger_index)
            if status.proposal.changes == proposal.changes and status.conflict is None:
                return status
    await check_validator_quorum(ledger, head, proposal.changes)
    key = load_admin_key(session.home, head.config)
    if new_task:
        config = result.for_task(new_task.name)
        await upload_initial_model(session, config, proposal.compute_digest(), new_task.payload)
    signature = key.sign(Tag.PROPOSAL, session.genesis.consortium_id, proposal)
    proof = await ledger.submit_record(formats.ProposalRecord(proposal, signature))
    return await get_proposal(ledger, proof.ledger_index)


def _is_same_proposal(submitted: Record, committed: Record) -> bool:
    return getattr(submitted, "proposal", None) == getattr(committed, "proposal", None)


async def approve_proposal(session: Session, number: int) -> ProposalStatus:
    """Return once the approval counts or the proposal is executed; raise RefusedError if it is closed."""
    status = await get_proposal(session.ledger, number)
    try:
        return await _submit_approval(session, status)
    except ExitRefusalError as error:
        # The execution of this member's own exit ends its access to the ledger, so the refusal reports it.
        if error.proposal_digest != status.proposal.compute_digest():
            raise
        no_approvals = Approvals(Tally([], status.threshold), {})
        return ProposalStatus(number, status.proposal, "executed", no_approvals, error.executed_index)


async def _submit_approval(session: Session, status: ProposalStatus) -> ProposalStatus:
    ledger, name, number = session.ledger, session.home.name, status.number
    while True:
        if status.state == "closed":
            raise RefusedError(f"proposal {number} has been withdrawn or has expired", "not_found")
        if status.state == "executed" or (
            status.approvals.has_approver(name) and not status.approvals.is_complete
        ):
            return status
        ledger.head.config.get_active_member(name)
        if status.conflict is None:
            await check_validator_quorum(ledger, ledger.shared.head, status.proposal.changes)
        key = load_admin_key(session.home, ledger.head.config)
        signature = key.sign(Tag.APPROVAL, session.genesis.consortium_id, status.proposal)
        record = formats.ApprovalRecord(status.proposal, name, signature)
        proof = await ledger.submit_record(record, _is_same_proposal)
        # An execution is final, so it needs no read barrier, for which its new validators may be too few.
        status = await _get_status(ledger, await ledger.wait_for_head(proof.header.height), number)
        if status.state != "executed":
            # The reply may prove another member's approval, so only a current status shows this one.
            status = await get_proposal(ledger, number)


async def withdraw_proposal(session: Session, number: int) -> ProposalStatus:
    ledger, status = session.ledger, await get_proposal(session.ledger, number)
    if status.state == "executed":
        raise RefusedError(f"proposal {number} is already executed; propose its reversal", "not_found")
    if status.state == "open":
        digest, key = status.proposal.compute_digest(), load_admin_key(session.home, ledger.head.config)
        signature = key.sign(Tag.WITHDRAWAL, session.genesis.consortium_id, digest)
        await ledger.submit_record(formats.WithdrawalRecord(digest, session.home.name, signature))
    return await get_proposal(ledger, number)
