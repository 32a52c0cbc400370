"""The group secrets that one decryption key opens, and the content keys that follow from them."""

from collections.abc import Iterable
from contextlib import suppress

from fedvault.disk.home import Home
from fedvault.errors import IntegrityError, RefusedError
from fedvault.formats.config import Config, Group, GroupKey, WrappedSecret
from fedvault.formats.statements import Statement, StoredModel
from fedvault.shards import keys


class Keyring:
    """`key_name` is "decryption" or "aggregator-decryption". Pass the newest config: it has every wrap."""

    def __init__(self, home: Home, key_name: str) -> None:
        self._home, self._key_name = home, key_name
        self._consortium_id = home.genesis.consortium_id
        self._secrets: dict[bytes, bytes] = {}

    def _load_secrets(self) -> dict[bytes, bytes]:
        """A rotation adds to the key file, so it is read each time."""
        own_secrets = self._home.load_secrets(self._key_name)
        return {keys.derive_encryption_public_key(secret): secret for secret in own_secrets}

    def has_key(self, public_key: bytes) -> bool:
        return public_key in self._load_secrets()

    def unwrap_secret(self, group_key: GroupKey, candidates: Iterable[WrappedSecret]) -> bytes | None:
        """Return the secret of `group_key` if one of `candidates` holds it for this reader."""
        own = self._load_secrets()
        for item in candidates:
            if item.reader_key in own:
                with suppress(IntegrityError):
                    return keys.unwrap_group_secret(
                        item.ciphertext, own[item.reader_key], group_key.public_key
                    )
        return None

    def get_group_secret(self, config: Config, group: Group, generation: int) -> bytes:
        """Raise RefusedError unless `config` has a valid wrap of that generation for this home."""
        group_key = config.get_group_key(group, generation)
        if group_key.public_key not in self._secrets:
            if (secret := self.unwrap_secret(group_key, group_key.wrapped_secrets)) is None:
                raise RefusedError(
                    f"{self._home.name!r} may not read {group}: it lacks generation {generation} of their key"
                )
            self._secrets[group_key.public_key] = secret
        return self._secrets[group_key.public_key]

    def get_update_key(self, config: Config, statement: Statement) -> bytes:
        """Also raises InvalidBlobError, if the sender's wrapped key is invalid."""
        secret = self.get_group_secret(config, "updates", statement.key_generation)
        return keys.unwrap_content_key(
            statement.wrapped_key, secret, self._consortium_id, statement.blob.header
        )

    def get_model_key(self, config: Config, model: StoredModel) -> bytes:
        secret = self.get_group_secret(config, "models", model.key_generation)
        header = model.blob.header
        return keys.derive_content_key(
            secret, self._consortium_id, header, model.key_generation, model.fingerprint
        )
