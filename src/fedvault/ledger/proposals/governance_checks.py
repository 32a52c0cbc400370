"""Checks that keep what one organization signs from blocking the others, or from costing them much."""

import re
from collections.abc import Sequence

from fedvault.errors import InvalidInputError
from fedvault.formats import governance as formats
from fedvault.formats.config import Aggregator, Member
from fedvault.formats.definitions import MAX_SPEC_BYTES
from fedvault.formats.encoding import ZERO_DIGEST, Tag, encode
from fedvault.formats.signatures import SigningKey, is_signature_valid
from fedvault.ledger.proposals.governance_changes import Organization

# A refused proposal is charged to no budget, so these two limits bound the time that a validator spends on
# it.
MAX_PROPOSAL_BYTES = 2**16
MAX_PROPOSAL_EDITS = 128
# A node never leaves the config, because blobs and bundles name it.
MAX_REGISTERED_NODES_PER_MEMBER = 128

_NODE_NAME_PATTERN = re.compile(r"(.*)-storage-[0-9]+", re.IGNORECASE)


def prove_possession(key: SigningKey, organization: str, key_name: str) -> bytes:
    """The proof names no consortium, because a home can create a key before it has the genesis."""
    return key.sign(Tag.KEY_POSSESSION, ZERO_DIGEST, (organization, key_name))


def _check_possession(organization: str, key_name: str, public_key: bytes, proof: bytes | None) -> None:
    if not is_signature_valid(
        public_key, Tag.KEY_POSSESSION, ZERO_DIGEST, (organization, key_name), proof or b""
    ):
        raise InvalidInputError(
            f"the {key_name} key {public_key.hex()} lacks its proof of possession, expected the whole "
            f"output of `fedvault keys create {key_name}` in a home of {organization}"
        )


def _check_machine_count(organization: Organization, aggregator: Aggregator) -> None:
    """This also binds an aggregator that is not appointed, because a proposal to appoint it may be open."""
    current = organization.aggregator if isinstance(organization, Member) else None
    if len(aggregator.endpoints) != (expected := len(current.endpoints) if current else 1):
        raise InvalidInputError(
            f"the aggregator has {len(aggregator.endpoints)} machine(s), expected {expected}: "
            "only a proposal changes their number"
        )


def check_own_edits(organization: Organization, edits: Sequence[formats.Edit]) -> None:
    """Signing keys are distinct, so one that is registered without a proof could block its real owner."""
    name = organization.name
    added_count = sum(isinstance(edit, formats.AddStorageNode) for edit in edits)
    node_count = len(organization.storage_nodes) if isinstance(organization, Member) else 0
    if added_count and node_count + added_count > MAX_REGISTERED_NODES_PER_MEMBER:
        raise InvalidInputError(
            f"{name!r} would have over {MAX_REGISTERED_NODES_PER_MEMBER} storage nodes, including lost ones; "
            "give a lost node a new key and address, and reinstate it"
        )
    for edit in edits:
        match edit:
            case formats.SetKey(key_name, bytes(public_key), proof) if not key_name.endswith("decryption"):
                _check_possession(name, key_name, public_key, proof)
            case formats.AddStorageNode(index, endpoint, proof):
                _check_possession(name, f"storage-{index}", endpoint.public_key, proof)
            case formats.RegisterAggregator(aggregator, proof):
                _check_possession(name, "aggregator", aggregator.endpoint.public_key, proof)
                _check_machine_count(organization, aggregator)
            case formats.RegisterValidator(endpoint, proof):
                _check_possession(name, "validator", endpoint.public_key, proof)


def _check_admitted_names(organization: Organization) -> None:
    """A member adds the process MEMBER-storage-N alone, so nobody else may depend on such a name."""
    if _NODE_NAME_PATTERN.fullmatch(organization.name):
        raise InvalidInputError(f"the name {organization.name!r} has the reserved form MEMBER-storage-N")
    for node in organization.storage_nodes if isinstance(organization, Member) else ():
        match = _NODE_NAME_PATTERN.fullmatch(node.name)
        if not match or match[1] != organization.name:
            raise InvalidInputError(f"a node is named {node.name!r}, expected {organization.name}-storage-N")


def check_proposal(proposal: formats.Proposal) -> None:
    if (byte_count := len(encode(proposal))) > MAX_PROPOSAL_BYTES:
        raise InvalidInputError(f"the proposal has {byte_count} bytes, expected at most {MAX_PROPOSAL_BYTES}")
    if proposal.spec_bytes > MAX_SPEC_BYTES:
        raise InvalidInputError(
            f"the specs have {proposal.spec_bytes} bytes, expected at most {MAX_SPEC_BYTES}"
        )
    edit_count = 0
    for change in proposal.changes:
        match change:
            case formats.EditOrganization():
                edit_count += len(change.edits)
            case (
                formats.AddMember(organization)
                | formats.AddAuditor(organization)
                | formats.AddInspector(organization)
            ):
                _check_admitted_names(organization)
    if edit_count > MAX_PROPOSAL_EDITS:
        raise InvalidInputError(f"the proposal has {edit_count} edits, expected at most {MAX_PROPOSAL_EDITS}")
