"""Creation of a group key's generations."""

import secrets

from fedvault.formats.config import Config, Group, GroupKey, WrappedSecret
from fedvault.ledger.config_rules import get_reader_keys
from fedvault.shards import keys


def wrap_secret(secret: bytes, reader_key: bytes, public_key: bytes) -> WrappedSecret:
    return WrappedSecret(reader_key, keys.wrap_group_secret(secret, reader_key, public_key))


def create_group_key(config: Config, group: Group, generation: int) -> GroupKey:
    """Return a new secret, wrapped to each of the group's readers."""
    secret = secrets.token_bytes(keys.KEY_BYTES)
    public_key = keys.derive_encryption_public_key(secret)
    wrapped_secrets = [wrap_secret(secret, key, public_key) for key in get_reader_keys(config, group)]
    return GroupKey(group, generation, public_key, tuple(wrapped_secrets))
