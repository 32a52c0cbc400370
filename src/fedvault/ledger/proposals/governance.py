"""Rules for proposals, and for the edits that an organization signs alone."""

from collections.abc import Iterable
from contextlib import suppress
from dataclasses import replace as replace_dataclass

from msgspec.structs import replace

from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats import governance as formats
from fedvault.formats.config import Config, Member
from fedvault.formats.encoding import ZERO_DIGEST, Tag, compute_digest, encode
from fedvault.formats.masking import MaskedRound
from fedvault.formats.round_ids import DEFAULT_TASK, build_round_id
from fedvault.formats.round_records import Revocation
from fedvault.formats.state import AFTER_LAST_ROUND, ModelReference, OpenProposal, RollbackEntry, State
from fedvault.formats.thresholds import compute_majority
from fedvault.ledger import budgets
from fedvault.ledger.access.authorization import check_unfinished
from fedvault.ledger.access.former_readers import (
    list_reading_members,
    record_former_readers,
    record_former_task_readers,
)
from fedvault.ledger.access.readers import list_left_groups, request_due_rotations
from fedvault.ledger.config_rules import (
    check_config,
    check_masked_models,
    count_missing_slots,
    has_committee,
)
from fedvault.ledger.proposals import auditor_access, governance_checks
from fedvault.ledger.proposals.approvals import count_approvals
from fedvault.ledger.proposals.executions import record_execution
from fedvault.ledger.proposals.governance_changes import (
    Organization,
    apply_changes,
    get_organization,
    get_public_keys,
)
from fedvault.ledger.proposals.investigations import record_investigation
from fedvault.ledger.proposals.key_replacements import record_key_replacements
from fedvault.ledger.proposals.proposal_conflicts import check_no_conflict
from fedvault.ledger.proposals.risks import (
    check_risks_accepted,
    list_added_risks,
    list_restorations,
    list_stated_code_risks,
)
from fedvault.ledger.proposals.tags import tag_model
from fedvault.ledger.training import audits, erasures, revocations
from fedvault.ledger.training.masked_rows import find_masked_round
from fedvault.ledger.training.round_storage import is_storage_outdated
from fedvault.ledger.training.rounds import find_missing_members
from fedvault.ledger.training.tasks import start_task
from fedvault.ledger.transition import DuplicateRecordError, Rule, Transition

MAX_OPEN_PROPOSALS_PER_MEMBER = 4
MAX_PROPOSAL_ROUNDS = 10_000
DISABLE_SUBMIT_KEY = (formats.SetKey("submit", None),)


def get_open_proposals(state: State) -> list[OpenProposal]:
    """Return the proposals that have not expired. The next governance record deletes the others."""
    return [item for item in state.proposals if item.expiry_round > state.period]


def _put_proposals(transition: Transition, proposals: Iterable[OpenProposal]) -> None:
    transition.state = replace(transition.state, proposals=tuple(proposals))


def _get_open_proposal(transition: Transition, digest: bytes) -> OpenProposal:
    for item in get_open_proposals(transition.state):
        if item.digest == digest:
            return item
    raise RefusedError(f"proposal {digest.hex()} is not open", "not_found")


def _close_proposal(transition: Transition, digest: bytes, outcome: str) -> None:
    transition.claim_unique(0, f"{outcome}/{digest.hex()}")
    _put_proposals(
        transition, (item for item in get_open_proposals(transition.state) if item.digest != digest)
    )


def _request_round_rotations(transition: Transition, config: Config) -> None:
    """Let each open round without an update await new generations if `config` drops a reader."""
    for name in transition.iterate_tasks():
        current = transition.state.round
        if (
            current.phase == "open"
            and not current.updates
            and (groups := list_left_groups(transition.config, config.for_task(name)))
        ):
            transition.put_round_config(transition.round_config.request_rotation(*groups))


def _put_config(transition: Transition, config: Config) -> None:
    """Check and adopt `config`. What a removed member or a replaced admin key signed no longer counts."""
    check_config(config, transition.config)
    check_masked_models(transition.genesis, config, transition.config)
    previous = transition.config.members_by_name
    invalidated = {
        member.name
        for member in config.members
        if member.state == "removed" or member.admin_key != previous.get(member.name, member).admin_key
    }
    proposals = [
        replace(item, approvers=tuple(name for name in item.approvers if name not in invalidated))
        for item in get_open_proposals(transition.state)
        if item.approvers[0] not in invalidated
    ]
    _put_proposals(transition, proposals)
    if config.version > 1:
        previous_readers = list_reading_members(transition.config)
        config = record_former_readers(config, previous_readers, transition.state.round.number)
        config = record_former_task_readers(transition.config, config)
    if config.version > 2:
        _request_round_rotations(transition, config)
    transition.put_config(request_due_rotations(transition.config, config))


def _roll_back(transition: Transition, change: formats.RollBack) -> None:
    """A finished task opens no round. Once it has left the state, `set_final_model` applies the rollback."""
    round_id = build_round_id(change.task, change.round_number)
    transition.check_model(round_id, change.fingerprint)
    if transition.has_history:
        restored = find_masked_round(transition.tables, round_id, transition.ledger_index)
        if encode(change.norms) != encode(restored and restored.decided_norms):
            raise InvalidInputError(f"the rollback's norms are not those of the manifest of model {round_id}")
    if transition.config.version < 3:
        transition.select_task(change.task)
        check_unfinished(transition.state.round)
        audits.close_abandoned_disputes(transition, change.task, change.round_number)
    state, model = transition.state, ModelReference(change.round_number, change.fingerprint)
    current = state.current_rounds.get(change.task)
    ended_round = current.number if current and current.phase != "ended" else AFTER_LAST_ROUND
    if transition.config.version > 1:
        rollback = RollbackEntry(transition.ledger_index, ended_round, change.round_number, change.task)
        transition.state = replace(state, all_rollbacks=(*state.all_rollbacks, rollback))
    if ended_round != AFTER_LAST_ROUND:
        transition.select_task(change.task)
        transition.end_round(model, MaskedRound(round_id, ZERO_DIGEST, decided_norms=change.norms))
    elif current:
        transition.put_round(replace(current, parent=model))


def _may_lose_round_key(round_config: Config, previous: Config, config: Config) -> bool:
    """Return whether the change from `previous` leaves the round's key to aggregators that may all fail.

    Of the servers, only aggregators have the key of the round's updates, and a new one gets it from another.
    """
    previous_names = set(previous.for_task(config.task.name).active_aggregators)
    threshold = config.aggregator_threshold
    tolerated_count = min(threshold - 1, len(config.active_aggregators) - threshold)
    return any(
        len(names.intersection(config.active_aggregators)) < min(len(names), tolerated_count + 1)
        for names in (previous_names, previous_names.intersection(round_config.active_aggregators))
    )


def _has_lost_inspectors(transition: Transition, previous: Config) -> bool:
    """Return whether the change from `previous` leaves an undecided masked round too few of its inspectors.

    A decided round ends by itself if its seeds stay missing.
    """
    pinned, before, after = (
        {(name, item.endpoint.public_key) for name, item in config.active_inspectors.items()}
        for config in (transition.round_config, previous, transition.config)
    )
    is_undecided = transition.state.masked_round is not None and not transition.state.decision
    return is_undecided and not before <= after and len(pinned & after) < compute_majority(len(pinned))


def _end_unfinishable_round(transition: Transition, previous: Config) -> None:
    """End the round without a model if its task is finished, or its parameters cannot be met any more."""
    round_state, config, round_config = transition.state.round, transition.config, transition.round_config
    # A decided model counts as disclosed, so its round is the last to end with one. Model 0 has no input.
    is_disclosed = transition.state.decision and (round_state.parent or config.version < 3)
    if config.task.state == "finished" and not is_disclosed:
        transition.end_round(round_state.parent)
        return
    had_committee = round_state.parent is None or has_committee(previous.for_task(round_state.task))
    if not has_committee(config):
        # The task is finished or paused, and an aggregator cannot plan a round without a committee.
        if transition.state.decision or round_state.parent is None:
            raise RefusedError(
                f"too few aggregators remain for the model of round {round_state.round_id}; retry once it "
                f"is certified, or {'add a rollback' if round_state.parent else 'finish the task'}"
            )
        if had_committee:
            transition.end_round(round_state.parent)
        return
    if not had_committee:
        # The round opened with too few participants, and has been paused since.
        if config.is_masked and round_state.parent:
            # A masked round's context pins its trainers.
            transition.end_round(round_state.parent)
        else:
            transition.put_round_config(config)
        return
    missing_slot_count = count_missing_slots(config, round_config.storage)
    if round_state.parent is None:
        if missing_slot_count > count_missing_slots(previous, round_config.storage):
            raise RefusedError("the remaining storage nodes cannot hold model 0; retry once it is certified")
        return
    senders = find_missing_members(round_state, round_config, config).union(round_state.list_senders())
    if missing_slot_count > count_missing_slots(config, config.storage) or (
        round_state.phase == "open" and not round_config.has_required_updates(senders)
    ):
        if transition.state.decision:
            # The model counts as disclosed, so the approvers must abandon it explicitly.
            raise RefusedError(
                f"the remaining storage nodes cannot hold the decided model of round {round_state.round_id}; "
                f"retry once it is certified, or add a rollback to model {round_state.parent.round_number}"
            )
        transition.end_round(round_state.parent)
    elif config.version > 2 and (
        (round_state.updates and _may_lose_round_key(round_config, previous, config))
        or is_storage_outdated(config, round_config)
        or _has_lost_inspectors(transition, previous)
    ):
        transition.end_round(round_state.parent)


def _check_last_round(state: State, change: formats.SetPlan) -> None:
    """Finishing is final, so a `last_round` that has passed must not cause it unnoticed."""
    current, last_round = state.current_rounds.get(change.task), dict(change.entries).get("last_round")
    if current and isinstance(last_round, int) and last_round < current.number:
        raise InvalidInputError(
            f"plan.last_round is {last_round}, expected at least the current round, {current.number}"
        )


def _update_auditor_access(transition: Transition, previous: Config, proposal: formats.Proposal) -> None:
    auditor_access.record_admissions(transition, previous)
    confirmed = auditor_access.list_auditor_access(transition, DEFAULT_TASK).confirmed
    check_risks_accepted(
        auditor_access.list_key_losses(previous, transition.config, confirmed), proposal.changes
    )
    for change in proposal.changes:
        if isinstance(change, formats.ApproveAuditors):
            auditor_access.approve_auditors(transition, change)


def _execute_proposal(transition: Transition, proposal: formats.Proposal, proposal_index: int) -> None:
    """A rollback comes last, so that the round it opens has the proposal's other changes."""
    check_no_conflict(transition, proposal, proposal_index)
    previous, rollbacks = transition.config, dict[str, formats.RollBack]()
    for change in proposal.changes:
        if isinstance(change, formats.Version4Change) and previous.version < 4:
            raise InvalidInputError(f"a version {previous.version} ledger has no masked rounds")
        if isinstance(change, formats.RollBack):
            if change.task in rollbacks:
                raise InvalidInputError("the proposal has 2 rollbacks of one task, expected at most 1")
            rollbacks[change.task] = change
        elif isinstance(change, formats.SetPlan):
            _check_last_round(transition.state, change)
        elif isinstance(change, formats.RevokeUpdate):
            round_id = build_round_id(change.task, change.round_number)
            revocation = Revocation(round_id, change.member, change.fingerprint, proposal.reason)
            if previous.version > 2:
                revocations.check_no_later_copy(transition, revocation, proposal_index)
            # The sender may have revoked the update since the proposal was made.
            with suppress(DuplicateRecordError):
                revocations.revoke_update(transition, revocation)
        elif isinstance(change, formats.AnnulRevocation):
            revocations.annul_revocation(transition, change, proposal.reason)
    config = apply_changes(previous, transition.round_config, proposal.changes)
    if config is not previous:
        _put_config(transition, config)
    if config.version > 1:
        check_risks_accepted(list_added_risks(previous, transition.round_config, config), proposal.changes)
    if config.version > 2:
        check_risks_accepted(list_restorations(transition.state, proposal.changes), proposal.changes)
        check_risks_accepted(list_stated_code_risks(previous, config, proposal.changes), proposal.changes)
    if config.version > 2 and transition.has_history:
        _update_auditor_access(transition, previous, proposal)
        record_key_replacements(transition, previous)
        record_execution(transition.tables, transition.ledger_index, previous, config)
    for name in sorted(set(config.task_names).difference(previous.task_names)):
        start_task(transition, name)
    for name in sorted({*config.task_names, *rollbacks}):
        if name in rollbacks:
            _roll_back(transition, rollbacks[name])
        elif config.version > 1 and not transition.state.for_task(name).is_finished:
            transition.select_task(name)
            _end_unfinishable_round(transition, previous)
    # The following changes depend on the rounds that the proposal has ended, and on the auditors that it has
    # suspended.
    for change in proposal.changes:
        if isinstance(change, formats.EraseUpdate):
            revocations.erase_update(transition, change, proposal.reason)
        elif isinstance(change, formats.DismissDispute):
            audits.dismiss_dispute(transition, change.dispute)
    for change in proposal.changes:
        if isinstance(change, formats.TagModel):
            tag_model(transition, change)
        elif isinstance(change, formats.Investigate) and transition.has_history:
            record_investigation(transition, change)
    if config.version > 2 and transition.has_history:
        erasures.check_copies_erased(transition, proposal.changes)
        erasures.check_erased_inputs_hidden(transition, proposal.changes)


def _execute_if_approved(transition: Transition, entry: OpenProposal, proposal: formats.Proposal) -> bool:
    if not count_approvals(transition.config, proposal.changes, entry.approvers).is_complete:
        return False
    _close_proposal(transition, entry.digest, "executed")
    _execute_proposal(transition, proposal, entry.ledger_index)
    return True


def apply_proposal(transition: Transition, record: formats.ProposalRecord) -> None:
    proposal, period = record.proposal, transition.state.period
    digest, proposals = proposal.compute_digest(), get_open_proposals(transition.state)
    transition.claim_unique(0, f"proposal/{digest.hex()}")
    proposer = transition.config.get_active_member(proposal.proposer)
    transition.check_signature([proposer.admin_key], Tag.PROPOSAL, proposal, record.signature)
    proposer.check_role("validator")
    if not period < proposal.expiry_round <= period + MAX_PROPOSAL_ROUNDS:
        raise InvalidInputError(
            f"expiry_round={proposal.expiry_round} is not within {MAX_PROPOSAL_ROUNDS} periods "
            f"after the current period, {period}"
        )
    if sum(item.approvers[0] == proposer.name for item in proposals) >= MAX_OPEN_PROPOSALS_PER_MEMBER:
        raise RefusedError(
            f"{proposer.name!r} has {MAX_OPEN_PROPOSALS_PER_MEMBER} open proposals; withdraw one first"
        )
    budgets.GOVERNANCE_BYTES.charge(transition, proposer.name, budgets.measure_record(record))
    if transition.config.version > 1:
        governance_checks.check_proposal(proposal)
    entry = OpenProposal(digest, transition.ledger_index, proposal.expiry_round, (proposer.name,))
    _put_proposals(transition, (*proposals, entry))
    if not _execute_if_approved(transition, entry, proposal):
        # A dry run refuses an inapplicable proposal before anyone is asked to approve it.
        dry_run = replace_dataclass(transition, tables=transition.tables.create_overlay())
        _execute_proposal(dry_run, proposal, entry.ledger_index)


def apply_approval(transition: Transition, record: formats.ApprovalRecord) -> None:
    proposal, digest = record.proposal, record.proposal.compute_digest()
    transition.check_unique(0, f"executed/{digest.hex()}")
    member = transition.config.get_active_member(record.member)
    transition.check_signature([member.admin_key], Tag.APPROVAL, proposal, record.signature)
    entry = _get_open_proposal(transition, digest)
    if member.name in entry.approvers:
        # A reinstated approver or a lower threshold may have completed the approvals since.
        if not _execute_if_approved(transition, entry, proposal):
            raise DuplicateRecordError(entry.ledger_index)
        return
    if not count_approvals(transition.config, proposal.changes, [member.name]).has_approver(member.name):
        raise RefusedError(
            f"the approval of {member.name!r} does not count: it lacks the validator role, and trainers "
            "approve only proposals that change the readers or the trainers of their tasks"
        )
    budgets.GOVERNANCE_BYTES.charge(transition, member.name, budgets.measure_record(record))
    approved = replace(entry, approvers=(*entry.approvers, member.name))
    proposals = get_open_proposals(transition.state)
    _put_proposals(transition, (approved if item is entry else item for item in proposals))
    if not _execute_if_approved(transition, approved, proposal):
        check_no_conflict(transition, proposal, entry.ledger_index)


def apply_withdrawal(transition: Transition, record: formats.WithdrawalRecord) -> None:
    digest = record.proposal_digest
    transition.check_unique(0, f"withdrawn/{digest.hex()}")
    if _get_open_proposal(transition, digest).approvers[0] != record.member:
        raise RefusedError(f"{record.member!r} did not make proposal {digest.hex()}")
    if transition.config.version > 2:
        transition.config.get_active_member(record.member)
    admin_key = transition.config.members_by_name[record.member].admin_key
    transition.check_signature([admin_key], Tag.WITHDRAWAL, digest, record.signature)
    _close_proposal(transition, digest, "withdrawn")


def _list_budgeted_keys(organization: Organization) -> list[bytes | None]:
    return [
        key
        for name, key in get_public_keys(organization).items()
        if name.endswith(("validator", "aggregator", "decryption"))
    ]


def apply_edit(transition: Transition, record: formats.EditRecord) -> None:
    """A suspension also stops a stolen admin key, so only an active organization may edit its entry."""
    name, value = record.member, (record.member, record.sequence, record.edits)
    transition.claim_unique(0, f"edit/{compute_digest(Tag.EDIT, value).hex()}")
    organization = get_organization(transition.config, name)
    transition.check_signature([organization.admin_key], Tag.EDIT, value, record.signature)
    if record.sequence != organization.sequence:
        raise RefusedError(f"sequence={record.sequence}, expected {organization.sequence}", "replay")
    # Neither a suspension nor a budget delays disabling a stolen submit key.
    if not (
        record.edits == DISABLE_SUBMIT_KEY and isinstance(organization, Member) and organization.submit_key
    ):
        if organization.state != "active":
            raise RefusedError(f"{name!r} is {organization.state}, so only a proposal can change its entry")
        budgets.CONFIG_CHANGES.charge(transition, name)
        budgets.GOVERNANCE_BYTES.charge(transition, name, budgets.measure_record(record))
    if transition.config.version > 1 and transition.verify_signatures:
        governance_checks.check_own_edits(organization, record.edits)
    change = formats.EditOrganization(name, record.edits)
    config = apply_changes(transition.config, transition.round_config, [change])
    if _list_budgeted_keys(get_organization(config, name)) != _list_budgeted_keys(organization):
        budgets.KEY_ROTATIONS.charge(transition, name)
    if config.validator_keys != transition.config.validator_keys:
        # Every client verifies every epoch, so one member must not be able to start them at will.
        budgets.VALIDATOR_KEY_CHANGES.charge(transition, name)
    _put_config(transition, config)


RULES: dict[type, Rule] = {
    formats.ProposalRecord: apply_proposal,
    formats.ApprovalRecord: apply_approval,
    formats.WithdrawalRecord: apply_withdrawal,
    formats.EditRecord: apply_edit,
}
