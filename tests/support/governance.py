"""Builders of valid governance records for a `Consortium`. `snapshot` is the state that they follow."""

from msgspec.structs import replace

from fedvault.formats import governance as formats
from fedvault.formats.config import Auditor, Endpoint, Task, TaskConfig, TaskParticipant
from fedvault.formats.definitions import TaskDefinition
from fedvault.formats.encoding import Tag
from fedvault.formats.key_records import KeyConfirmation, KeyConfirmationRecord, SecretSharesRecord
from fedvault.formats.round_ids import TaskRound
from fedvault.formats.round_records import TickRecord
from fedvault.formats.spec import AdapterSpec, TensorSpec
from fedvault.formats.thresholds import compute_default_min_updates
from fedvault.ledger.proposals.governance_changes import get_organization
from fedvault.ledger.proposals.governance_checks import prove_possession
from tests.support.consortium import create_digest, create_encryption_key, get_key

TASK_SPEC = AdapterSpec("float16", (TensorSpec("other.lora_A.weight", (2, 16)),), "{}")
MASKABLE_TASK_SPEC = AdapterSpec("float16", (TensorSpec("other.lora_A.weight", (2, 1120)),), "{}")


def create_auditor(name):
    keys = [get_key(name, key_name).public_key for key_name in ("admin", "client")]
    return Auditor(name, *keys, create_encryption_key(name, "decryption"))


def _sign_as_admin(consortium, snapshot, name, tag, value):
    return consortium.sign(get_organization(snapshot.config, name).admin_key, tag, value)


def create_proposal(consortium, snapshot, *changes, proposer=None, round_count=100, variant=0):
    proposer = proposer or next(iter(snapshot.config.voters))
    nonce = create_digest(snapshot.state.record_count, variant)
    proposal = formats.Proposal(proposer, nonce, snapshot.state.period + round_count, "test", changes)
    return formats.ProposalRecord(
        proposal, _sign_as_admin(consortium, snapshot, proposer, Tag.PROPOSAL, proposal)
    )


def create_approval(consortium, snapshot, proposal_record, member):
    proposal = proposal_record.proposal
    signature = _sign_as_admin(consortium, snapshot, member, Tag.APPROVAL, proposal)
    return formats.ApprovalRecord(proposal, member, signature)


def create_withdrawal(consortium, snapshot, proposal_record, member=None):
    member, digest = member or proposal_record.member, proposal_record.proposal.compute_digest()
    signature = _sign_as_admin(consortium, snapshot, member, Tag.WITHDRAWAL, digest)
    return formats.WithdrawalRecord(digest, member, signature)


def create_approved_proposal(consortium, snapshot, *changes):
    """Return a proposal and exactly the approvals that execute it. The proposal must commit first.

    `AddMember(create_member(index))` and `SetState(name, "removed")` change the validator set. A removal may
    need `SetParameters` for the thresholds.
    """
    proposal = create_proposal(consortium, snapshot, *changes)
    approvers = list(snapshot.config.voters)[1 : snapshot.config.governance_threshold]
    return (proposal, *(create_approval(consortium, snapshot, proposal, name) for name in approvers))


def commit_changes(consortium, ledger, *changes):
    return consortium.commit(ledger, *create_approved_proposal(consortium, ledger.head, *changes))


def build_task_creation(snapshot, name, participants=None, spec=None, model_fingerprint=None):
    """The participants are by default every trainer. Model 0 is by default that of `create_manifest`."""
    config = snapshot.config
    spec = spec or (MASKABLE_TASK_SPEC if config.active_inspectors else TASK_SPEC)
    members = tuple(TaskParticipant(member, 1) for member in participants or config.all_trainers)
    definition = TaskDefinition.from_spec(
        spec, model_fingerprint or create_digest("model", TaskRound(name, 0))
    )
    rounds = replace(config.rounds, min_updates=compute_default_min_updates(len(members)))
    task = Task(name, definition=definition, participants=members)
    return formats.CreateTask(TaskConfig(task, config.rule, config.update_readers, rounds))


def create_tick(consortium, snapshot, signers=None):
    state, keys = snapshot.state, snapshot.config.validator_keys
    return TickRecord(
        state.period, consortium.sign_quorum(keys, Tag.TICK, (state.epoch, state.period), signers)
    )


def create_edit(consortium, snapshot, name, *edits):
    value = (name, get_organization(snapshot.config, name).sequence, edits)
    return formats.EditRecord(*value, _sign_as_admin(consortium, snapshot, name, Tag.EDIT, value))


def build_key_edit(name, key_name, key):
    return formats.SetKey(key_name, key.public_key, prove_possession(key, name, key_name))


def list_node_additions(name, indexes, address=None):
    additions = []
    for index in indexes:
        key = get_key(name, f"storage-{index}")
        endpoint = Endpoint(address or f"127.0.0.1:{9000 + index}", key.public_key)
        additions.append(
            formats.AddStorageNode(index, endpoint, prove_possession(key, name, f"storage-{index}"))
        )
    return additions


def create_key_rotation(consortium, snapshot, name, key_name):
    """Return an edit to the key `get_key(name, f"{key_name}/{sequence}")`. "validator" ends the epoch."""
    parts = name, f"{key_name}/{get_organization(snapshot.config, name).sequence}"
    if key_name.endswith("decryption"):
        edit = formats.SetKey(key_name, create_encryption_key(*parts))
    else:
        edit = build_key_edit(name, key_name, get_key(*parts))
    return create_edit(consortium, snapshot, name, edit)


def create_key_confirmation(consortium, snapshot, name):
    auditor = get_organization(snapshot.config, name)
    confirmation = KeyConfirmation(name, auditor.sequence, snapshot.state.record_count)
    return KeyConfirmationRecord(
        confirmation, consortium.sign(auditor.client_key, Tag.KEY_CONFIRMATION, confirmation)
    )


def create_shares(consortium, snapshot, signer, *shares):
    """`signer` is an identity's name, such as "member-00-aggregator" or "auditor-0"."""
    signer_key = next(key for key, identity in snapshot.config.identities.items() if identity.name == signer)
    return SecretSharesRecord(shares, signer_key, consortium.sign(signer_key, Tag.SECRET_SHARES, shares))
