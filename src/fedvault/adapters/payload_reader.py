"""Any range of the canonical payload of a member's tensors, which is converted and checked as it is read."""

import bisect
from collections.abc import Iterator, Mapping

import numpy as np

from fedvault.adapters.messages import prefix_errors
from fedvault.adapters.payload import Array, PayloadLayout, allocate_buffer
from fedvault.adapters.sources import BLOCK_ELEMENTS, TensorSource
from fedvault.errors import InvalidInputError
from fedvault.formats.sizes import divide_rounding_up

# The bits of infinity in each 16-bit dtype. Without its sign bit, a finite value is lower and NaN is higher.
_INFINITY_BITS = {"float16": 0x7C00, "bfloat16": 0x7F80}


def is_finite(values: Array) -> bool:
    if values.itemsize == 2:  # np.isfinite is not vectorized for 16-bit dtypes.
        return bool((values.view(np.uint16) & 0x7FFF).max() < _INFINITY_BITS[values.dtype.name])
    return bool(np.isfinite(values).all())


def _format_index(source: TensorSource, flat_index: int) -> str:
    return str([int(index) for index in np.unravel_index(flat_index, source.shape)])


def _convert_values(values: Array, target: Array) -> int | None:
    """Return the index of the first value that `target` cannot represent, if there is one."""
    target[...] = values
    if values.itemsize < target.itemsize:
        return None
    is_changed = (target.astype(np.float64) != values.astype(np.float64)) & ~np.isnan(values)
    return int(is_changed.argmax()) if is_changed.any() else None


class PayloadReader:
    """A payload that is never whole in memory. `reader[start:stop]` gives its bytes, to any thread.

    `reader.elements[start:stop]` gives its flat elements. Each read returns a checked copy, or raises
    InvalidInputError: for a non-finite value, a lossy conversion, or a file that has changed. A caller's
    array can change between two reads unnoticed, so whoever reads a range twice must compare its hash.
    """

    def __init__(
        self,
        sources: Mapping[str, TensorSource],
        layout: PayloadLayout,
        scale_exponents: Mapping[str, int],
        *,
        check_finite: bool = True,
    ) -> None:
        self.layout, self.shape = layout, layout.shape
        self._sources, self._scale_exponents, self._check_finite = sources, scale_exponents, check_finite
        self._ends = [end for *_, end in layout.ranges]

    @property
    def elements(self) -> "ElementView":
        return ElementView(self)

    def __len__(self) -> int:
        return self.layout.length

    def __getitem__(self, offsets: slice, /) -> memoryview:
        start, stop, _ = offsets.indices(len(self))
        self.read_into(start, output := allocate_buffer(max(stop - start, 0)))
        return output

    def read_into(self, offset: int, output: memoryview) -> None:
        """Fill `output` with the payload's bytes from `offset` on."""
        header, size = self.layout.header[offset : offset + len(output)], self.shape.element_bytes
        output[: len(header)], output = header, output[len(header) :]
        first, skipped_bytes = divmod(max(offset - self.shape.header_bytes, 0), size)
        if skipped_bytes or len(output) % size:
            elements = self.elements[first : first + divide_rounding_up(skipped_bytes + len(output), size)]
            output[:] = elements.view(np.uint8).data[skipped_bytes : skipped_bytes + len(output)]
        else:
            self.read_elements(first, np.frombuffer(output, self.layout.dtype))

    def read_payload(self, output: memoryview | None = None) -> memoryview:
        """Return the whole payload: in `output`, if that has its length."""
        payload = self.layout.create_buffer(output)
        self.read_elements(0, self.layout.get_elements(payload))
        return payload

    def read_elements(self, start: int, output: Array) -> None:
        """Fill `output`, a flat array of the layout's dtype, with the elements from `start` on."""
        with np.errstate(all="ignore"):
            for name, offset, target in self._split_range(start, output):
                with prefix_errors(self._sources[name].location):
                    self._read_block(name, offset, target)

    def _split_range(self, start: int, output: Array) -> Iterator[tuple[str, int, Array]]:
        while len(output):
            name, _, first, end = self.layout.ranges[bisect.bisect_right(self._ends, start)]
            count = min(end - start, len(output), BLOCK_ELEMENTS)
            yield name, start - first, output[:count]
            start, output = start + count, output[count:]

    def _read_block(self, name: str, offset: int, target: Array) -> None:
        source = self._sources[name]
        values = target if source.dtype == target.dtype else np.empty(len(target), source.dtype)
        source.read_elements(offset, values)
        if self._check_finite and not is_finite(values):
            index = int(np.isfinite(values).argmin())
            raise InvalidInputError(
                f"tensor {name} has the non-finite value {float(values[index])} at index "
                f"{_format_index(source, offset + index)}, expected finite values. The training diverged or "
                "overflowed"
            )
        if values is not target and (changed := _convert_values(values, target)) is not None:
            raise InvalidInputError(
                f"tensor {name} has dtype {values.dtype}, expected {target.dtype}, and the conversion is "
                f"lossy: {float(values[changed])} at index {_format_index(source, offset + changed)} would "
                f"become {float(target[changed])}. To accept the rounding, cast before saving, with "
                f"model.to(torch.{target.dtype}). To train in {target.dtype}, load the adapter with "
                "autocast_adapter_dtype=False"
            )
        if exponent := self._scale_exponents.get(name):
            np.multiply(target, target.dtype.type(2.0**-exponent), target)


class ElementView:
    """The flat elements of a PayloadReader. A slice of it is a new array."""

    def __init__(self, reader: PayloadReader) -> None:
        self._reader, self.dtype = reader, reader.layout.dtype

    def __len__(self) -> int:
        return self._reader.layout.element_count

    def __getitem__(self, indexes: slice, /) -> Array:
        start, stop, _ = indexes.indices(len(self))
        output = np.frombuffer(allocate_buffer(max(stop - start, 0) * self.dtype.itemsize), self.dtype)
        self._reader.read_elements(start, output)
        return output
