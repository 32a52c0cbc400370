"""The genesis: the root of trust from which every other fact is verified."""

from functools import cached_property
from typing import Literal

from fedvault.formats.blobs import PayloadShape
from fedvault.formats.config import Config, Document, Positive
from fedvault.formats.definitions import Definition
from fedvault.formats.encoding import Digest, Name, Signature, Tag, Text, compute_digest
from fedvault.formats.spec import AdapterSpec


class Genesis(Document, Definition, frozen=True, dict=True):
    """The founding document of a consortium, whose digest is its id.

    `update_length` is the byte length of a payload that matches `spec`. `version` is the file format's.
    """

    version: Literal[1, 2, 3, 4]
    name: Text
    config: Config
    spec: AdapterSpec
    update_length: Positive
    model_fingerprint: Digest
    allows_erasure: bool = False

    @cached_property
    def consortium_id(self) -> bytes:
        return compute_digest(Tag.GENESIS, self)

    @property
    def initial_model_size(self) -> int | PayloadShape:
        return self.model_shape.length if self.version == 1 else self.model_shape

    def get_definition(self, config: Config) -> Definition:
        """Return the definition of the task that `config` has selected."""
        return config.task.definition or self


class GenesisFile(Document, frozen=True):
    """genesis.json. `approvals` maps a member to its admin key's GENESIS_APPROVAL signature of None."""

    genesis: Genesis
    approvals: dict[Name, Signature]
