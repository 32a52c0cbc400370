"""Checks of statements, attestations and receipts. Validators and storage nodes share them."""

from collections.abc import Sequence
from functools import lru_cache
from itertools import pairwise

from blake3 import blake3

from fedvault.aggregation.outcome import is_model_due
from fedvault.aggregation.partitions import Partition
from fedvault.errors import InvalidInputError, RefusedError, UnavailableError
from fedvault.formats.blobs import Blob, Receipt, ReceiptClaim
from fedvault.formats.config import Config, Group, StorageNode
from fedvault.formats.encoding import Tag, encode
from fedvault.formats.genesis import Genesis
from fedvault.formats.signatures import is_signature_valid
from fedvault.formats.state import FingerprintEntry, RoundState, State
from fedvault.formats.statements import (
    MAX_MEMBER_COUNT,
    Manifest,
    MemberSignature,
    SignedStatement,
    Statement,
)
from fedvault.ledger.storage.placement import is_within_caps

RETRAINING_ADVICE = "train again with another seed or other data"
MASKED_REASONS = ("projection_mismatch", "seed_mismatch", "over_bound")


def check_unfinished(current_round: RoundState) -> None:
    if current_round.phase == "ended":
        raise RefusedError(f"the task {current_round.task!r} is finished", "task_finished")


def check_running(config: Config) -> None:
    """A paused task takes no update, and its round does not close."""
    if config.task.state == "paused":
        raise UnavailableError(f"the task {config.task.name!r} is paused")


def check_round_open(round_state: RoundState, round_number: int) -> None:
    check_unfinished(round_state)
    if round_number > round_state.number:
        raise RefusedError(
            f"round {round_number} is not open yet; the current round is {round_state.number}",
            "round_not_open",
        )
    if round_number < round_state.number or round_state.phase != "open":
        raise RefusedError(f"round {round_number} is closed", "round_closed")


def check_sender(genesis: Genesis, config: Config, signed: SignedStatement) -> None:
    """Check the signature against the member's current submit key, so that disabling it acts at once."""
    statement = signed.statement
    key = config.get_trainer(statement.member).submit_key
    tag, value = signed.get_signed_value()
    if not key or not is_signature_valid(key, tag, genesis.consortium_id, value, signed.signature):
        raise RefusedError(f"the statement lacks the signature of {statement.member!r}", "unauthorized")


def check_replay(earlier: FingerprintEntry, state: State, member: str, fingerprint: bytes) -> None:
    """A member may repeat its update only in its task and on its parent, after a round without a model.

    Two models with some inputs in common reveal the others by their difference (journal/232). An erasure and
    `audit impact` search one task for the update's certificates.
    """
    if earlier.is_revoked:
        cause = "was revoked"
    elif state.round.parent is None or earlier.parent != state.round.parent.fingerprint:
        cause = "started from another model"
    elif earlier.is_disclosed:
        cause = f"became an input of a model; {RETRAINING_ADVICE}"
    elif earlier.task != state.task:
        cause = f"belongs to the task {earlier.task!r}; {RETRAINING_ADVICE}"
    else:
        return
    raise RefusedError(
        f"update {fingerprint.hex()} is a replay: {member!r} submitted it in round {earlier.round_id}, "
        f"where it {cause}",
        "replay",
    )


def _check_key_generation(round_config: Config, group: Group, generation: int) -> None:
    """A former reader has the generations of a round that awaits keys. Version 1 ran rounds under them."""
    if round_config.version > 1 and round_config.awaits_keys:
        raise UnavailableError("the round waits for the aggregators to confirm new group keys")
    if generation != round_config.get_group_key(group).generation:
        raise InvalidInputError(f"key_generation={generation} is not in force in this round")


def _check_blob(genesis: Genesis, round_config: Config, blob: Blob) -> None:
    definition = genesis.get_definition(round_config)
    if blob.header.code != round_config.storage.code:
        raise InvalidInputError(f"the code is {blob.header.code}, expected {round_config.storage.code}")
    if blob.header.length > definition.max_payload_length:
        raise InvalidInputError(
            f"the payload has {blob.header.length} bytes, expected at most {definition.max_payload_length}"
        )
    size = blob.header.size
    if isinstance(size, int) != (round_config.version == 1):
        raise InvalidInputError(f"the blob does not have the format of version {round_config.version}")
    if isinstance(size, int):
        return
    if blob.header.is_model and size != definition.model_shape:
        raise InvalidInputError(f"the model has {size}, expected {definition.model_shape}")
    # The header's bytes enlarge each stripe without adding any, and a stripe is read whole.
    if size.header_bytes > (limit := 2 * definition.update_shape.header_bytes + 2**16):
        raise InvalidInputError(
            f"the payload's header has {size.header_bytes} bytes, expected at most {limit}"
        )


def check_statement(
    genesis: Genesis, round_state: RoundState, round_config: Config, statement: Statement
) -> None:
    """Check that `statement` is for the open round, and matches that round's settings.

    The claims of a masked statement also need `MaskParameters.check_masking`.
    """
    check_round_open(round_state, statement.round_number)
    round_config.get_trainer(statement.member)
    if round_state.parent is None or statement.parent != round_state.parent.fingerprint:
        raise RefusedError(
            f"{statement.parent.hex()} is not the parent of round {round_state.number}", "replay"
        )
    definition = genesis.get_definition(round_config)
    if statement.spec_digest != definition.spec_digest:
        raise InvalidInputError("the statement names another adapter spec")
    if (statement.masking is not None) != round_config.is_masked:
        raise InvalidInputError(
            f"round {round_state.round_id} takes only {round_config.rounds.privacy} updates"
        )
    _check_key_generation(round_config, statement.key_group, statement.key_generation)
    _check_blob(genesis, round_config, statement.blob)
    if statement.masking and (size := statement.blob.header.size) != definition.masked_shape:
        raise InvalidInputError(f"the masked update has {size}, expected {definition.masked_shape}")


def is_signed_by_aggregator(
    genesis: Genesis, config: Config, member: str, tag: Tag, value: object, signature: bytes
) -> bool:
    aggregator = config.active_aggregators.get(member)
    return aggregator is not None and is_signature_valid(
        aggregator.endpoint.public_key, tag, genesis.consortium_id, value, signature
    )


def check_aggregator_signatures(
    genesis: Genesis, config: Config, tag: Tag, value: object, signatures: Sequence[MemberSignature]
) -> None:
    """Check that the threshold of distinct current aggregators signed `value`."""
    if len(signatures) < config.aggregator_threshold or any(
        left.member >= right.member for left, right in pairwise(signatures)
    ):
        raise RefusedError(
            f"expected {tag.name} signatures of {config.aggregator_threshold} aggregators, sorted by member"
        )
    for item in signatures:
        if not is_signed_by_aggregator(genesis, config, item.member, tag, value, item.signature):
            raise RefusedError(f"the {tag.name} signature of {item.member!r} is not an aggregator's")


def check_committee(partitions: Sequence[Partition], tag: Tag, signatures: Sequence[MemberSignature]) -> None:
    """Check that the committee of one of `partitions` has all signers."""
    signers = {item.member for item in signatures}
    if not any(signers <= partition.organizations for partition in partitions):
        raise RefusedError(f"the {tag.name} signatures are not from a committee that may sign them")


def check_round_closed(round_state: RoundState, round_number: int) -> None:
    if round_number < round_state.number:
        raise RefusedError(f"round {round_number} has ended", "round_closed")
    if round_number > round_state.number or round_state.phase != "closed":
        raise RefusedError(f"round {round_number} is not closed yet", "round_not_open")


def is_plaintext_manifest(manifest: Manifest) -> bool:
    """Return whether `manifest` has no field or reason of a masked round."""
    return manifest.norms is None and not any(item.reason in MASKED_REASONS for item in manifest.excluded)


def check_decision(round_state: RoundState, round_config: Config, manifest: Manifest) -> None:
    """Check that `manifest` accounts for exactly the input set of the closed round."""
    check_round_closed(round_state, manifest.round_number)
    parent = round_state.parent
    if manifest.parent != (parent and parent.fingerprint) or manifest.rule != round_config.rule:
        raise InvalidInputError("the manifest's parent or rule is not the round's")
    privacy = round_config.rounds.privacy if parent else "plaintext"
    if manifest.privacy != privacy or (privacy == "plaintext" and not is_plaintext_manifest(manifest)):
        raise InvalidInputError(f"the manifest is not that of a {privacy} round")
    if manifest.unreadable_members != round_state.unreadable_members:
        raise InvalidInputError("the manifest does not name the round's exclusion records")
    input_set, excluded = round_state.get_input_set(), [item.member for item in manifest.excluded]
    excluded_set = set(excluded)
    expected_inputs = [
        (entry.member, entry.fingerprint, round_config.weights[entry.member])
        for entry in input_set
        if entry.member not in excluded_set
    ]
    if [(item.member, item.fingerprint, item.weight) for item in manifest.inputs] != expected_inputs or (
        excluded != [entry.member for entry in input_set if entry.member in excluded_set]
    ):
        raise InvalidInputError("the manifest's inputs and exclusions are not the round's input set")


def check_manifest(
    genesis: Genesis, round_state: RoundState, round_config: Config, manifest: Manifest
) -> None:
    """Like `check_decision`, and check the model."""
    check_decision(round_state, round_config, manifest)
    parent, model = round_state.parent, manifest.model
    if (model is not None) != is_model_due(round_state, round_config, manifest.inputs):
        raise InvalidInputError(
            "a model needs, and follows from, inputs that reach min_updates and min_weight_share"
        )
    if model is None:
        return
    # After an upgrade in round 0, only a reader of model 0 can compare it with the version 1 fingerprint.
    definition = genesis.get_definition(round_config)
    is_comparable = definition is not genesis or (genesis.version == 1) == (round_config.version == 1)
    if parent is None and is_comparable and model.fingerprint != definition.model_fingerprint:
        raise InvalidInputError(
            "model 0 does not have the fingerprint that the genesis or its proposal names"
        )
    if not model.blob.header.is_model or model.blob.header.round_id != manifest.round_id:
        raise InvalidInputError("the manifest names a blob that is not its round's model")
    _check_key_generation(round_config, "models", model.key_generation)
    _check_blob(genesis, round_config, model.blob)


def check_receipt(consortium_id: bytes, config: Config, claim: ReceiptClaim, receipt: Receipt) -> None:
    """Raise UnavailableError if the node is inactive, has another key or was emptied since it signed."""
    _check_node_receipt(consortium_id, config.nodes.get(receipt.node_id), claim, receipt)


def _check_node_receipt(
    consortium_id: bytes, node: StorageNode | None, claim: ReceiptClaim, receipt: Receipt
) -> None:
    if node is None or node.state != "active":
        raise UnavailableError(f"shard {claim.shard_index} is on node {receipt.node_id}, which is not active")
    value = claim.build_signed_value(node.empty_start_count)
    if not is_signature_valid(node.endpoint.public_key, Tag.RECEIPT, consortium_id, value, receipt.signature):
        raise UnavailableError(f"the receipt of {node.name} for shard {claim.shard_index} is invalid")


@lru_cache(maxsize=2 * MAX_MEMBER_COUNT)
def get_valid_shard_indexes(digest: bytes) -> list[int]:
    """Return the mutable cache entry of `digest`. A key of the receipts themselves would retain 3 kB."""
    return []


def _check_blob_receipts(
    consortium_id: bytes, nodes: tuple[StorageNode | None, ...], blob: Blob, receipts: tuple[Receipt, ...]
) -> None:
    """Each commit checks pending updates again, and a burst can exceed the cache of single signatures."""
    valid_indexes = get_valid_shard_indexes(blake3(encode((consortium_id, nodes, blob, receipts))).digest())
    for shard_index, (node, receipt) in enumerate(zip(nodes, receipts, strict=True)):
        if shard_index not in valid_indexes:
            _check_node_receipt(consortium_id, node, ReceiptClaim(blob, shard_index, 0), receipt)
            valid_indexes.append(shard_index)


def check_receipts(
    consortium_id: bytes, config: Config, round_config: Config, blob: Blob, receipts: Sequence[Receipt]
) -> None:
    """Check that every shard of a new blob has a receipt, within the round's caps."""
    if len(receipts) != blob.header.code.shard_count:
        raise InvalidInputError(f"found {len(receipts)} receipts, expected {blob.header.code.shard_count}")
    nodes = tuple(config.nodes.get(receipt.node_id) for receipt in receipts)
    _check_blob_receipts(consortium_id, nodes, blob, tuple(receipts))
    if not is_within_caps(config, round_config.storage, [receipt.node_id for receipt in receipts]):
        raise InvalidInputError("the receipts repeat a node, or exceed the member or region cap")
