"""Version 1 rules for group keys. The config held every generation, and the state their confirmations."""

from collections.abc import Iterable

from msgspec.structs import replace

from fedvault.errors import RefusedError
from fedvault.formats.config import GROUPS, Config, Group, GroupKey
from fedvault.formats.encoding import Tag, compute_digest
from fedvault.formats.state import PendingGroupKey
from fedvault.formats.v1 import GroupKeyRecord, Share, ShareRecord, ShareRejectionRecord
from fedvault.ledger.access.readers import list_reader_keys, list_readers
from fedvault.ledger.transition import Transition

READER_ROLES = ("aggregator", "auditor", "member")


def _put_pending_keys(transition: Transition, pending_keys: Iterable[PendingGroupKey]) -> None:
    transition.state = replace(transition.state, pending_keys=tuple(pending_keys))


def _clear_pending_keys(transition: Transition, group: Group) -> None:
    _put_pending_keys(transition, (item for item in transition.state.pending_keys if item.group != group))


def discard_outdated_keys(transition: Transition, previous: Config) -> None:
    """Discard the pending generations whose readers or threshold have changed since `previous`."""
    config = transition.config
    for group in GROUPS:
        if previous.aggregator_threshold != config.aggregator_threshold or (
            set(list_reader_keys(previous, group)) != set(list_reader_keys(config, group))
        ):
            _clear_pending_keys(transition, group)


def apply_group_key(transition: Transition, record: GroupKeyRecord) -> None:
    key, config, pending_keys = record.key, transition.config, transition.state.pending_keys
    signer = transition.authenticate(
        record.signer_key, ("aggregator", "auditor"), Tag.GROUP_KEY, key, record.signature
    )
    current, digest = config.get_group_key(key.group), compute_digest(Tag.GROUP_KEY, key)
    if not current.needs_rotation or key.generation != current.generation + 1:
        raise RefusedError(f"generation {key.generation} of the {key.group} key is not due", "replay")
    if sorted(item.reader_key for item in key.wrapped_secrets) != sorted(list_reader_keys(config, key.group)):
        raise RefusedError(f"the new {key.group} key is not wrapped to exactly its readers", "replay")
    pending = next((item for item in pending_keys if item.digest == digest), None)
    if pending is None:
        pending = PendingGroupKey(key.group, digest, transition.ledger_index, ())
        pending_keys = (*pending_keys, pending)
    confirmed = replace(pending, confirmers=(*pending.confirmers, signer.name))
    _put_pending_keys(transition, (confirmed if item is pending else item for item in pending_keys))
    aggregator_count = sum(f"{name}-aggregator" in confirmed.confirmers for name in config.active_aggregators)
    if aggregator_count >= config.aggregator_threshold:
        _clear_pending_keys(transition, key.group)
        transition.put_config(replace(config, group_keys=(*config.group_keys, key)))


def _get_shared_key(config: Config, share: Share) -> GroupKey:
    if share.wrapped.reader_key in list_reader_keys(config, share.group):
        for key in reversed(config.group_keys):
            if (key.group, key.generation) == (share.group, share.generation):
                return key
    raise RefusedError(
        f"the {share.group} key has no such reader, or no generation {share.generation}", "not_found"
    )


def apply_shares(transition: Transition, record: ShareRecord) -> None:
    transition.authenticate(record.signer_key, READER_ROLES, Tag.KEY_SHARE, record.shares, record.signature)
    config = transition.config
    for share in record.shares:
        key = _get_shared_key(config, share)
        config = config.replace_group_key(
            key, replace(key, wrapped_secrets=(*key.wrapped_secrets, share.wrapped))
        )
    transition.put_config(config)


def apply_share_rejection(transition: Transition, record: ShareRejectionRecord) -> None:
    share, config = record.share, transition.config
    signer = transition.authenticate(
        record.signer_key, READER_ROLES, Tag.KEY_SHARE_REJECTION, share, record.signature
    )
    if (signer.role, signer.name, share.wrapped.reader_key) not in list_readers(config, share.group):
        raise RefusedError(f"the wrapped secret is not that of {signer.name}")
    key = _get_shared_key(config, share)
    remaining = tuple(item for item in key.wrapped_secrets if item != share.wrapped)
    transition.put_config(config.replace_group_key(key, replace(key, wrapped_secrets=remaining)))
