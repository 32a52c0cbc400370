"""Governance records: proposals, and the changes that one organization makes alone."""

from typing import Annotated, Literal, TypeAlias

from msgspec import Meta

from fedvault.formats.audits import Dispute
from fedvault.formats.blobs import Blob, Code
from fedvault.formats.config import (
    MAX_AGGREGATOR_MACHINES,
    Aggregator,
    Auditor,
    Bound,
    Document,
    Endpoint,
    Group,
    Inspector,
    Member,
    MemberRoles,
    Positive,
    Privacy,
    Rule,
    Seconds,
    Share,
    TaskConfig,
    TaskParticipant,
    TaskStatus,
)
from fedvault.formats.encoding import (
    Digest,
    Name,
    PublicKey,
    Signature,
    Struct,
    Tag,
    Text,
    Unsigned,
    compute_digest,
)
from fedvault.formats.masking import DeltaBits, RoundNorms
from fedvault.formats.plans import MAX_ENTRY_COUNT, PlanValue
from fedvault.formats.round_ids import DEFAULT_TASK, RoundScoped, TaskName
from fedvault.formats.statements import MAX_MEMBER_COUNT

MAX_CHANGE_COUNT = 128
DRAFT_INDEX_BYTES = 8


class SetKey(Document, frozen=True, tag="set_key"):
    """An edit that replaces one of an organization's keys.

    `key_name` is the name of the key's file in a home. A `public_key` of None disables the submit key.

    `proof`, here and in the other edits, is the new signing key's KEY_POSSESSION signature of
    (organization, key name). A proposal needs none.
    """

    key_name: Name
    public_key: PublicKey | None
    proof: Signature | None = None


class SetAddress(Document, frozen=True, tag="set_address"):
    """An edit that moves one of an organization's servers.

    `process` is "validator", "storage-N", "inspector", "aggregator" or, for its machine N, "aggregator-N".
    """

    process: Name
    address: Text


class AddStorageNode(Document, frozen=True, tag="add_storage_node"):
    """An edit that gives a member another storage node.

    Adds the process "storage-`node_index`". The ledger assigns its node id.
    """

    node_index: Annotated[int, Meta(ge=0, le=9999)]
    endpoint: Endpoint
    proof: Signature | None = None


class RegisterAggregator(Document, frozen=True, tag="register_aggregator"):
    """An edit that registers an aggregator's keys and address.

    Makes the member eligible for SetAggregators.
    """

    aggregator: Aggregator
    proof: Signature | None = None


class RegisterValidator(Document, frozen=True, tag="register_validator"):
    """An edit that registers a validator's key and address.

    Makes a member that has no validator eligible for that role.
    """

    endpoint: Endpoint
    proof: Signature | None = None


Edit: TypeAlias = SetKey | SetAddress | AddStorageNode | RegisterAggregator | RegisterValidator
Edits: TypeAlias = Annotated[tuple[Edit, ...], Meta(min_length=1, max_length=MAX_CHANGE_COUNT)]


class AddMember(Document, frozen=True, tag="add_member"):
    """A change that admits a member. The ledger assigns the node ids."""

    member: Member


class AddAuditor(Document, frozen=True, tag="add_auditor"):
    auditor: Auditor


class AddInspector(Document, frozen=True, tag="add_inspector"):
    """A change that admits a neutral inspector, or appoints that of a member or an auditor."""

    inspector: Inspector


class RemoveInspector(Document, frozen=True, tag="remove_inspector"):
    """A change that removes an inspector. For a neutral organization, that is final."""

    name: Name


class SetState(Document, frozen=True, tag="set_state"):
    """A change of an organization's state.

    Suspends, reinstates or removes a member or an auditor. Removal is final.
    """

    organization: Name
    state: Literal["active", "suspended", "removed"]


class SetAggregators(Document, frozen=True, tag="set_aggregators"):
    """A change that adds or removes aggregators.

    Names stay relative to the list in force, so that concurrent proposals do not undo each other.
    """

    added: Annotated[tuple[Name, ...], Meta(max_length=MAX_MEMBER_COUNT)] = ()
    removed: Annotated[tuple[Name, ...], Meta(max_length=MAX_MEMBER_COUNT)] = ()


class SetRoles(Document, frozen=True, tag="set_roles"):
    """A change that adds or removes roles of a member.

    Like SetAggregators, it is relative to the roles in force. Removing `storage` drains the nodes.
    """

    member: Name
    added: MemberRoles = ()
    removed: MemberRoles = ()


class ReplaceAggregators(Document, frozen=True, tag="replace_aggregators"):
    """A change that replaces all aggregators.

    Appoints exactly `names`. None sets `Config.members_aggregate`, and any other value clears it.
    """

    names: Annotated[tuple[Name, ...], Meta(max_length=MAX_MEMBER_COUNT)] | None


class SetAggregatorMachines(Document, frozen=True, tag="set_aggregator_machines"):
    """A change of the machines of a member's aggregator.

    Keeps the first `kept_count` machines, or all for None, and appends one for each address in `added`.
    """

    member: Name
    kept_count: Positive | None = None
    added: Annotated[tuple[Text, ...], Meta(max_length=MAX_AGGREGATOR_MACHINES)] = ()


class SetLinkRate(Document, frozen=True, tag="set_link_rate"):
    member: Name
    link_mbit: Positive


class CreateTask(Document, frozen=True, tag="create_task"):
    """A change that starts a task.

    `config` has no group keys. Round 0 publishes model 0, once the aggregators have made them.
    """

    config: TaskConfig


class SetTaskState(Document, frozen=True, tag="set_task_state"):
    """A change of a task's state.

    Pauses, resumes or finishes a task. Finishing is final, and ends a round that has no decision.
    """

    task: TaskName
    state: TaskStatus


class SetParticipants(Document, frozen=True, tag="set_participants"):
    """A change that adds or removes participants of a task.

    Like SetAggregators, it is relative to the list in force.
    """

    task: TaskName
    added: Annotated[tuple[TaskParticipant, ...], Meta(max_length=MAX_MEMBER_COUNT)] = ()
    removed: Annotated[tuple[Name, ...], Meta(max_length=MAX_MEMBER_COUNT)] = ()


class SetPlan(Document, frozen=True, tag="set_plan"):
    """A change of a task's training plan.

    Sets the named entries of the task's plan, and keeps the others. None deletes an entry.
    """

    task: TaskName
    entries: Annotated[tuple[tuple[Name, PlanValue | None], ...], Meta(max_length=2 * MAX_ENTRY_COUNT)]


class SetMinWeightShare(Document, frozen=True, tag="set_min_weight_share"):
    task: TaskName
    share: Share


class SetPrivacy(Document, frozen=True, tag="set_privacy"):
    """A change that masks a task from its next round on, or sets a parameter of its masked rounds.

    A field that is not None replaces the same field of RoundParameters.
    """

    task: TaskName
    privacy: Privacy | None = None
    initial_bound: Bound | None = None
    replayer: Name | None = None
    delta_bits: DeltaBits | None = None


class SetWeight(Document, frozen=True, tag="set_weight"):
    member: Name
    weight: Positive
    task: TaskName = DEFAULT_TASK


class SetParameters(Document, frozen=True, tag="set_parameters"):
    """A change of the consortium's parameters.

    A field that is not None replaces the same field of Config, RoundParameters or StorageParameters.
    """

    aggregator_threshold: Positive | None = None
    governance_threshold: Positive | None = None
    rule: Rule | None = None
    update_readers: Literal["auditors", "members"] | None = None
    deadline_seconds: Seconds | None = None
    close_early: bool | None = None
    grace_seconds: Seconds | None = None
    min_updates: Positive | None = None
    code: Code | None = None
    member_cap: Positive | None = None
    region_cap: Positive | None = None
    lost_after_seconds: Seconds | None = None
    node_capacity_bytes: Unsigned | None = None
    key_rotation_rounds: Positive | None = None


class SetTaskParameters(Document, frozen=True, tag="set_task_parameters"):
    """A change of one task's parameters. Applies `parameters` with `task` selected, in place of `default`."""

    task: TaskName
    parameters: SetParameters


class EditOrganization(Document, frozen=True, tag="edit_organization"):
    """Edits on behalf of an organization, such as one that lost its admin key."""

    organization: Name
    edits: Edits


class RotateGroupKey(Document, frozen=True, tag="rotate_group_key"):
    group: Group
    task: TaskName = DEFAULT_TASK


class RevokeUpdate(Document, frozen=True, tag="revoke_update"):
    round_number: Unsigned
    member: Name
    fingerprint: Digest
    task: TaskName = DEFAULT_TASK


class AnnulRevocation(Document, frozen=True, tag="annul_revocation"):
    """A change that cancels a revocation.

    Undoes a revocation that followed its round's close, such as one made with a stolen submit key.
    """

    round_number: Unsigned
    member: Name
    fingerprint: Digest
    task: TaskName = DEFAULT_TASK


class EraseUpdate(Document, frozen=True, tag="erase_update"):
    """A change that erases an update.

    Revokes an update, and makes every node delete its shards. `blob` names the files without history.
    """

    blob: Blob
    fingerprint: Digest


class ErasureQuery(RoundScoped, frozen=True, tag="erasure"):
    """A query before the erasure of these members' updates.

    Answer: the further members whose inputs of the round's model must be erased with them.
    """

    members: Annotated[tuple[Name, ...], Meta(max_length=MAX_CHANGE_COUNT)]


class DismissDispute(Document, frozen=True, tag="dismiss_dispute"):
    dispute: Dispute


class RollBack(Document, frozen=True, tag="roll_back"):
    """A change that returns a task to an earlier model.

    Ends the current round without a model, and opens the next on the model of `round_number`. In a finished
    task, that model becomes the final one, and no round opens. `norms` are those of the model's manifest,
    which a replay without history needs as the next round's baseline.
    """

    round_number: Unsigned
    fingerprint: Digest
    task: TaskName = DEFAULT_TASK
    norms: RoundNorms | None = None


class TagModel(Document, frozen=True, tag="tag_model"):
    """A change that tags a model.

    Gives the model of `round_number` a permanent `name`, which has the syntax of a task's.

    With `requires_audit`, an auditor must have confirmed the round, and no open dispute may affect it.
    """

    task: TaskName
    name: TaskName
    round_number: Unsigned
    fingerprint: Digest
    requires_audit: bool = False


class ApproveAuditors(Document, frozen=True, tag="approve_auditors"):
    """A change that lets auditors have the keys of a task that finished before their admission.

    `participants` are all of the task's, because a replay without history must count their approvals.
    """

    task: TaskName
    auditors: Annotated[tuple[Name, ...], Meta(min_length=1, max_length=MAX_CHANGE_COUNT)]
    participants: Annotated[tuple[Name, ...], Meta(max_length=2 * MAX_MEMBER_COUNT)]


class Investigate(Document, frozen=True, tag="investigate"):
    """A change that lets `auditor` get the seeds of one masked update from the inspectors.

    `participants` are the round's trainers, sorted, because a replay without history must count their
    approvals.
    """

    task: TaskName
    round_number: Unsigned
    member: Name
    auditor: Name
    participants: Annotated[tuple[Name, ...], Meta(max_length=MAX_MEMBER_COUNT)]


class InvestigationQuery(RoundScoped, frozen=True, tag="investigation"):
    """A query about the masked update of `member`. Answer: the sorted auditors that may have its seeds."""

    member: Name


class Redundancy(Document, frozen=True, tag="accept_redundancy"):
    """The shards that a stored blob of `code` lacks on active nodes, and the losses that it survives."""

    code: Code
    missing_shards: Unsigned
    member_losses: Unsigned
    region_losses: Unsigned


class Exposure(Document, frozen=True, tag="accept_exposure"):
    """The members whose update a model can reveal, and the largest share that one of them has in it."""

    members: Annotated[tuple[Name, ...], Meta(max_length=MAX_MEMBER_COUNT)]
    share_percent: Unsigned
    task: TaskName = DEFAULT_TASK


class Restoration(Document, frozen=True, tag="accept_restoration"):
    """A model that a rollback restores, although the record at `rollback_index` abandoned it."""

    task: TaskName
    round_number: Unsigned
    rollback_index: Unsigned


class KeyLoss(Document, frozen=True, tag="accept_key_loss"):
    """An auditor whose decryption key is replaced, while no other has confirmed that it reads every round."""

    auditor: Name


class AggregatorTolerance(Document, frozen=True, tag="accept_aggregator_tolerance"):
    """A task that stops once more than `failure_count` of its aggregators fail, because it has so few."""

    task: TaskName
    failure_count: Unsigned


class TaskFinish(Document, frozen=True, tag="accept_task_finish"):
    """A task that finishes, because a rollback ends the last round of its plan."""

    task: TaskName


class KeyReplacement(Document, frozen=True, tag="accept_key_replacement"):
    """An organization that becomes a reader, and whose keys a proposal last replaced at `ledger_index`."""

    organization: Name
    ledger_index: Unsigned


class InspectorAccess(Document, frozen=True, tag="accept_inspector_access"):
    """A present or former inspector that can also have the `models` key, and so unmask the task's updates."""

    task: TaskName
    inspector: Name


# As a change, a risk has no effect: it is the worst result that the approvers accept.
Risk: TypeAlias = (
    Redundancy
    | Exposure
    | Restoration
    | KeyLoss
    | AggregatorTolerance
    | TaskFinish
    | KeyReplacement
    | InspectorAccess
)
ConfigChange: TypeAlias = (
    AddMember
    | AddAuditor
    | AddInspector
    | RemoveInspector
    | SetState
    | SetAggregators
    | SetRoles
    | ReplaceAggregators
    | SetAggregatorMachines
    | SetLinkRate
    | CreateTask
    | SetTaskState
    | SetParticipants
    | SetPlan
    | SetMinWeightShare
    | SetPrivacy
    | SetWeight
    | SetParameters
    | SetTaskParameters
    | EditOrganization
    | RotateGroupKey
)
Change: TypeAlias = (
    ConfigChange
    | RevokeUpdate
    | AnnulRevocation
    | EraseUpdate
    | DismissDispute
    | RollBack
    | TagModel
    | ApproveAuditors
    | Investigate
    | Risk
)
Version4Change: TypeAlias = AddInspector | RemoveInspector | SetPrivacy | Investigate | InspectorAccess


class Proposal(Struct, frozen=True):
    """A list of changes that the members vote on.

    `changes` take effect together or not at all. The proposal expires in the period `expiry_round`.
    """

    proposer: Name
    nonce: Digest
    expiry_round: Unsigned
    reason: Text
    changes: Annotated[tuple[Change, ...], Meta(min_length=1, max_length=MAX_CHANGE_COUNT)]

    @property
    def draft_index(self) -> int:
        """The ledger's record count when the draft began, with which `nonce` starts from version 3.

        A value above the proposal's own ledger index, as in a random nonce, counts as that index.
        """
        return int.from_bytes(self.nonce[:DRAFT_INDEX_BYTES])

    @property
    def spec_bytes(self) -> int:
        """The size of the new tasks' specs once they are decompressed."""
        definitions = (item.config.task.definition for item in self.changes if isinstance(item, CreateTask))
        return sum(item.spec_bytes for item in definitions if item)

    def compute_digest(self) -> bytes:
        return compute_digest(Tag.PROPOSAL, self)


class ConflictQuery(Struct, frozen=True, tag="conflict"):
    """A query about the open proposal at `ledger_index`. Answer: why it is outdated, or None."""

    ledger_index: Unsigned


class ProposalRecord(Struct, frozen=True, tag="proposal"):
    """The record that opens a proposal.

    Also the proposer's approval. `signature` is its admin key's PROPOSAL signature of `proposal`.
    """

    proposal: Proposal
    signature: Signature

    @property
    def member(self) -> str:
        return self.proposal.proposer


class ApprovalRecord(Struct, frozen=True, tag="approval"):
    """The record of one member's approval of a proposal.

    `signature` is the admin key's APPROVAL signature of `proposal`.

    The record repeats the proposal, so that the state needs only its digest.
    """

    proposal: Proposal
    member: Name
    signature: Signature


class WithdrawalRecord(Struct, frozen=True, tag="withdrawal"):
    """The record that withdraws an open proposal.

    `signature` is the WITHDRAWAL signature of `proposal_digest` by the proposer's admin key.
    """

    proposal_digest: Digest
    member: Name
    signature: Signature


class EditRecord(Struct, frozen=True, tag="edit"):
    """The record of an organization's changes to its own keys and servers.

    The admin key of `member`, which is any organization, signs (member, sequence, edits) with tag EDIT.

    `sequence` is the organization's value before the record.
    """

    member: Name
    sequence: Unsigned
    edits: Edits
    signature: Signature


GovernanceRecord: TypeAlias = ProposalRecord | ApprovalRecord | WithdrawalRecord | EditRecord
