"""The genesis: the root of trust from which every other fact is verified."""

from functools import cached_property
from typing import Literal

from fedvault.formats.blobs import PayloadShape
from fedvault.formats.config import Config, Document, Positive
from fedvault.formats.encoding import Digest, Name, Signature, Tag, Text, compute_digest
from fedvault.formats.spec import ELEMENT_BYTES, SAFETENSORS_DTYPES, AdapterSpec, build_payload_header


class Genesis(Document, frozen=True, dict=True):
    """`update_length` is the byte length of a payload that matches `spec`. `version` is the file format's."""

    version: Literal[1, 2]
    name: Text
    config: Config
    spec: AdapterSpec
    update_length: Positive
    model_fingerprint: Digest

    @cached_property
    def consortium_id(self) -> bytes:
        return compute_digest(Tag.GENESIS, self)

    @cached_property
    def spec_digest(self) -> bytes:
        return compute_digest(Tag.SPEC, self.spec)

    @cached_property
    def update_shape(self) -> PayloadShape:
        count, element_bytes = self.spec.element_count, ELEMENT_BYTES[SAFETENSORS_DTYPES[self.spec.dtype]]
        return PayloadShape(self.update_length - count * element_bytes, count, element_bytes)

    @cached_property
    def model_shape(self) -> PayloadShape:
        return PayloadShape(len(build_payload_header(self.spec, "float32")), self.spec.element_count, 4)

    @property
    def initial_model_size(self) -> int | PayloadShape:
        """The size, in the sense of `BlobHeader.size`, under which model 0 has `model_fingerprint`."""
        return self.model_shape.length if self.version == 1 else self.model_shape

    @property
    def max_payload_length(self) -> int:
        """The limit for any blob. It admits a float32 model of a 16-bit spec, with its longer header."""
        return 2 * self.update_length + 2**16


class GenesisFile(Document, frozen=True):
    """genesis.json. `approvals` maps a member to its admin key's GENESIS_APPROVAL signature of None."""

    genesis: Genesis
    approvals: dict[Name, Signature]
