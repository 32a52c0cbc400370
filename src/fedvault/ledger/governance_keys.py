"""Rules for group keys: who may hold which generation, and how a new generation takes effect."""

from collections.abc import Collection, Iterable

from msgspec.structs import replace

from fedvault.errors import RefusedError
from fedvault.formats.config import Config, Group, GroupKey, Identity, WrappedSecret
from fedvault.formats.encoding import Tag, compute_digest
from fedvault.formats.governance import GroupKeyRecord, ShareRecord, ShareRejectionRecord
from fedvault.formats.state import PendingGroupKey
from fedvault.ledger.config_rules import GROUPS, check_config, get_reader_keys
from fedvault.ledger.governance_changes import request_rotation
from fedvault.ledger.governance_limits import count_signed_record
from fedvault.ledger.transition import DuplicateRecordError, Transition, find_config


def find_missing_readers(
    config: Config, round_config: Config, parent_generation: int | None, key: GroupKey
) -> set[bytes]:
    """Return the decryption keys that may have `key` and lack it.

    Auditors get every generation. Other readers get those of the current round and later, and
    `parent_generation` of `models`, which encrypts the round's parent.
    """
    is_needed = key.generation >= round_config.get_group_key(key.group).generation or (
        key.group == "models" and key.generation == parent_generation
    )
    # An `updates` generation that awaits rotation may cover rounds that members were not allowed to read.
    admits_members = key.group == "models" or not key.needs_rotation
    auditors = {auditor.name for auditor in config.auditors}
    entitled = {
        reader_key
        for reader_key, name in get_reader_keys(config, key.group).items()
        if name in auditors or (is_needed and (admits_members or name not in config.members_by_name))
    }
    return entitled - {wrapped.reader_key for wrapped in key.wrapped_secrets}


def put_pending_keys(transition: Transition, pending_keys: Iterable[PendingGroupKey]) -> None:
    transition.state = replace(transition.state, pending_keys=tuple(pending_keys))


def _clear_pending_keys(transition: Transition, group: Group) -> None:
    put_pending_keys(transition, (item for item in transition.state.pending_keys if item.group != group))


def update_readers(transition: Transition, config: Config) -> Config:
    """Return `config`, which will replace `transition.config`, with the rotations that its readers require.

    A group rotates when a reader leaves. `updates` also rotates for a new reader other than an auditor,
    because the generation in force opens earlier rounds.

    Pending generations were wrapped to the previous readers, so any change of readers discards them.
    """
    previous = transition.config
    auditor_keys = {auditor.decryption_key for auditor in config.auditors}
    for group in GROUPS:
        before, after = get_reader_keys(previous, group).keys(), get_reader_keys(config, group).keys()
        if before != after or previous.aggregator_threshold != config.aggregator_threshold:
            _clear_pending_keys(transition, group)
        has_new_reader = after - before - auditor_keys or previous.update_readers != config.update_readers
        if before - after or (group == "updates" and has_new_reader):
            config = request_rotation(config, group)
    return config


def _authenticate(
    transition: Transition,
    signer_key: bytes,
    roles: Collection[str],
    tag: Tag,
    value: object,
    signature: bytes,
) -> Identity:
    signer = transition.config.identities.get(signer_key)
    if signer is None or signer.role not in roles:
        raise RefusedError(f"a {tag.name} record needs the key of an active {' or '.join(roles)}")
    transition.check_signature([signer_key], tag, value, signature)
    return signer


def _check_new_generation(config: Config, key: GroupKey) -> None:
    current = config.get_group_key(key.group)
    if not current.needs_rotation or key.needs_rotation or key.generation != current.generation + 1:
        raise RefusedError(f"generation {key.generation} of the {key.group} key is not due", "replay")
    if sorted(item.reader_key for item in key.wrapped_secrets) != sorted(get_reader_keys(config, key.group)):
        raise RefusedError(f"the new {key.group} key is not wrapped to exactly its readers", "replay")


def _is_confirmed(config: Config, confirmers: Collection[str]) -> bool:
    """No auditor is needed: the threshold includes a correct aggregator, which replaces a rejected secret."""
    aggregator_count = sum(f"{name}-aggregator" in confirmers for name in config.active_aggregators)
    return aggregator_count >= config.aggregator_threshold


def apply_group_key(transition: Transition, record: GroupKeyRecord) -> None:
    key, config, pending_keys = record.key, transition.config, transition.state.pending_keys
    signer = _authenticate(
        transition, record.signer_key, ("aggregator", "auditor"), Tag.GROUP_KEY, key, record.signature
    )
    digest = compute_digest(Tag.GROUP_KEY, key)
    transition.check_unique(0, f"group_key/{digest.hex()}")
    _check_new_generation(config, key)
    extended = replace(config, group_keys=(*config.group_keys, key))
    check_config(extended, config)
    pending = next((item for item in pending_keys if item.digest == digest), None)
    if pending is None:
        if any(item.group == key.group and item.confirmers[0] == signer.name for item in pending_keys):
            raise RefusedError(f"{signer.name} already has a pending {key.group} key", "replay")
        pending = PendingGroupKey(key.group, digest, transition.ledger_index, ())
        pending_keys = (*pending_keys, pending)
    elif signer.name in pending.confirmers:
        raise DuplicateRecordError(pending.ledger_index)
    confirmed = replace(pending, confirmers=(*pending.confirmers, signer.name))
    put_pending_keys(transition, (confirmed if item is pending else item for item in pending_keys))
    if _is_confirmed(config, confirmed.confirmers):
        transition.claim_unique(0, f"group_key/{digest.hex()}")
        _clear_pending_keys(transition, key.group)
        transition.put_config(extended)


def _find_parent_generation(transition: Transition) -> int | None:
    parent = transition.state.round.parent
    parent_round = parent and transition.find_round(parent.round_number)
    config = parent_round and find_config(transition.tables, parent_round.config_digest)
    return config.get_group_key("models").generation if config else None


def _put_wrapped_secrets(config: Config, key: GroupKey, wrapped_secrets: Iterable[WrappedSecret]) -> Config:
    changed = replace(key, wrapped_secrets=tuple(wrapped_secrets))
    return replace(config, group_keys=tuple(changed if item is key else item for item in config.group_keys))


def apply_shares(transition: Transition, record: ShareRecord) -> None:
    roles = ("aggregator", "auditor", "member")
    _authenticate(transition, record.signer_key, roles, Tag.KEY_SHARE, record.shares, record.signature)
    transition.claim_unique(0, f"key_share/{compute_digest(Tag.KEY_SHARE, record.shares).hex()}")
    config, parent_generation = transition.config, _find_parent_generation(transition)
    grouped: dict[tuple[Group, int], list[WrappedSecret]] = {}
    for share in record.shares:
        grouped.setdefault((share.group, share.generation), []).append(share.wrapped)
    for (group, generation), wrapped_secrets in grouped.items():
        key = config.get_group_key(group, generation)
        # Without history the parent's generation is unknown, so any generation passes as the parent's.
        allowed_generation = parent_generation if transition.has_history else generation
        missing = find_missing_readers(transition.config, transition.round_config, allowed_generation, key)
        if len(missing & {item.reader_key for item in wrapped_secrets}) != len(wrapped_secrets):
            raise RefusedError(
                f"a recipient already has, or may not have, generation {generation} of the {group} key",
                "replay",
            )
        config = _put_wrapped_secrets(config, key, (*key.wrapped_secrets, *wrapped_secrets))
    transition.put_config(config)


def apply_share_rejection(transition: Transition, record: ShareRejectionRecord) -> None:
    share, config, roles = record.share, transition.config, ("aggregator", "auditor", "member")
    signer = _authenticate(
        transition, record.signer_key, roles, Tag.KEY_SHARE_REJECTION, share, record.signature
    )
    if get_reader_keys(config, share.group).get(share.wrapped.reader_key) != signer.name:
        raise RefusedError(f"the wrapped secret is not that of {signer.name}")
    key = config.get_group_key(share.group, share.generation)
    subject = f"key_share_rejection/{compute_digest(Tag.KEY_SHARE_REJECTION, share).hex()}"
    if share.wrapped not in key.wrapped_secrets:
        transition.check_unique(0, subject)
        raise RefusedError(f"generation {key.generation} has no such wrapped secret", "not_found")
    # The same invalid ciphertext can be shared again, so an earlier rejection does not make this a duplicate.
    transition.put_unique(0, subject)
    count_signed_record(transition, f"reader/{signer.name}")
    remaining = (item for item in key.wrapped_secrets if item != share.wrapped)
    transition.put_config(_put_wrapped_secrets(config, key, remaining))
