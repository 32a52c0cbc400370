"""What a task trains: its adapter spec and model 0, and the sizes that follow from them."""

import zlib
from functools import cached_property
from typing import TYPE_CHECKING, Annotated

from msgspec import Meta

from fedvault.errors import InvalidInputError
from fedvault.formats.blobs import PayloadShape
from fedvault.formats.encoding import Digest, Struct, Tag, compute_digest, decode, encode
from fedvault.formats.spec import (
    ELEMENT_BYTES,
    SAFETENSORS_DTYPES,
    AdapterSpec,
    build_masked_header,
    build_payload_header,
)

MAX_SPEC_BYTES = 2**20
MAX_COMPRESSED_SPEC_BYTES = 2**15


class Definition:
    """Base of Genesis, which defines the task `default`, and of TaskDefinition."""

    __slots__ = ()

    if TYPE_CHECKING:

        @property
        def spec(self) -> AdapterSpec: ...
        @property
        def update_length(self) -> int: ...
        @property
        def model_fingerprint(self) -> bytes: ...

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

    @cached_property
    def masked_shape(self) -> PayloadShape:
        """The shape of a masked update. Its slices have the same elements as the model's."""
        count = self.spec.element_count
        return PayloadShape(len(build_masked_header(count)), count, 4)

    @property
    def initial_model_size(self) -> int | PayloadShape:
        """The size, in the sense of `BlobHeader.size`, under which model 0 has `model_fingerprint`."""
        return self.model_shape

    @property
    def max_payload_length(self) -> int:
        """The limit for any blob. It admits a float32 model of a 16-bit spec, with its longer header."""
        return 2 * self.update_length + 2**16


class TaskDefinition(Struct, Definition, frozen=True, dict=True):
    """A new task's spec and model 0, which every approval and config repeats.

    `compressed_spec` is the zlib stream of the encoded spec. `spec_bytes`, its size, bounds its cost.
    """

    compressed_spec: Annotated[bytes, Meta(max_length=MAX_COMPRESSED_SPEC_BYTES)]
    model_fingerprint: Digest
    spec_bytes: Annotated[int, Meta(ge=0, le=MAX_SPEC_BYTES)]

    @classmethod
    def from_spec(cls, spec: AdapterSpec, model_fingerprint: bytes) -> "TaskDefinition":
        compressed = zlib.compress(encoded := encode(spec), 9)
        if len(encoded) > MAX_SPEC_BYTES or len(compressed) > MAX_COMPRESSED_SPEC_BYTES:
            raise InvalidInputError(
                f"the spec of the {len(spec.tensors)} tensors has {len(encoded)} bytes, or {len(compressed)} "
                f"compressed; expected at most {MAX_SPEC_BYTES} and {MAX_COMPRESSED_SPEC_BYTES}. Its configs "
                f"and constants have {len(spec.adapter_config)} characters, which includes any label names"
            )
        return cls(compressed, model_fingerprint, len(encoded))

    @cached_property
    def spec(self) -> AdapterSpec:
        """Raises InvalidInputError for a malformed definition, which the ledger never admits."""
        stream = zlib.decompressobj()
        try:
            encoded = stream.decompress(self.compressed_spec, self.spec_bytes + 1)
        except zlib.error as error:
            raise InvalidInputError(f"compressed_spec is malformed: {error}") from error
        if len(encoded) != self.spec_bytes or not stream.eof or stream.unused_data:
            raise InvalidInputError(f"compressed_spec is not one stream of spec_bytes={self.spec_bytes}")
        return decode(encoded, AdapterSpec)

    @cached_property
    def update_length(self) -> int:
        spec = self.spec
        element_bytes = ELEMENT_BYTES[SAFETENSORS_DTYPES[spec.dtype]]
        return len(build_payload_header(spec, spec.dtype)) + spec.element_count * element_bytes
