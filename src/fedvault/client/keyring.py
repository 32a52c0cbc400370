"""The group secrets that one decryption key opens, and the content keys that follow from them."""

from fedvault.disk.home import Home
from fedvault.errors import RefusedError
from fedvault.formats.config import Config, Group
from fedvault.formats.statements import Statement, StoredModel
from fedvault.shards import keys


class Keyring:
    """`key_name` is "decryption" or "aggregator-decryption". Pass the newest config: it has every wrap."""

    def __init__(self, home: Home, key_name: str) -> None:
        self._home, self._key_name = home, key_name
        self._consortium_id = home.genesis.consortium_id
        self._secrets: dict[bytes, bytes] = {}

    def get_group_secret(self, config: Config, group: Group, generation: int) -> bytes:
        """Raise RefusedError if this home is not a reader of that generation."""
        group_key = config.get_group_key(group, generation)
        if group_key.public_key not in self._secrets:
            own = {
                keys.derive_encryption_public_key(key): key for key in self._home.load_secrets(self._key_name)
            }
            wrapped = next((item for item in group_key.wrapped_secrets if item.reader_key in own), None)
            if wrapped is None:
                raise RefusedError(
                    f"{self._home.name!r} may not read {group}: it lacks generation {generation} of their key"
                )
            self._secrets[group_key.public_key] = keys.unwrap_group_secret(
                wrapped.ciphertext, own[wrapped.reader_key], group_key.public_key
            )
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
