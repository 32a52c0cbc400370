"""The product of a GF(2^8) matrix and chunks, by ISA-L or, where that is missing, by numpy."""

import ctypes
from collections.abc import Sequence
from functools import cache, lru_cache
from glob import escape, glob
from importlib.util import find_spec

from fedvault.shards.galois import MATRIX_CACHE_SIZE, Matrix, get_product_table

ISAL_TABLE_BYTES_PER_COEFFICIENT = 32
PYBUF_SIMPLE = 0
PYBUF_WRITABLE = 1


class _PyBuffer(ctypes.Structure):
    """CPython's `Py_buffer` (stable ABI since 3.11). ctypes' own `from_buffer` refuses read-only buffers."""

    _fields_ = (
        ("buf", ctypes.c_void_p),
        ("obj", ctypes.c_void_p),
        ("len", ctypes.c_ssize_t),
        ("itemsize", ctypes.c_ssize_t),
        ("readonly", ctypes.c_int),
        ("ndim", ctypes.c_int),
        ("unused_pointers", ctypes.c_void_p * 5),
    )


_get_buffer = ctypes.PYFUNCTYPE(ctypes.c_int, ctypes.py_object, ctypes.POINTER(_PyBuffer), ctypes.c_int)(
    ("PyObject_GetBuffer", ctypes.pythonapi)
)
_release_buffer = ctypes.PYFUNCTYPE(None, ctypes.POINTER(_PyBuffer))(("PyBuffer_Release", ctypes.pythonapi))


def _get_addresses(views: Sequence[memoryview], flags: int) -> "ctypes.Array[ctypes.c_void_p]":
    """The addresses stay valid while the caller holds `views`, which pin their exporters."""
    addresses = (ctypes.c_void_p * len(views))()
    buffer = _PyBuffer()
    for index, view in enumerate(views):
        _get_buffer(view, buffer, flags)
        addresses[index] = buffer.buf
        _release_buffer(buffer)
    return addresses


@cache
def load_isal() -> ctypes.CDLL | None:
    """Return the ISA-L library of the pyeclib wheel or else of the system, or None if neither has one."""
    specification = find_spec("pyeclib")
    directories = (specification.submodule_search_locations if specification else None) or []
    paths = [path for directory in directories for path in glob(escape(directory) + ".libs/libisal*.so*")]
    try:
        library = ctypes.CDLL(paths[0] if paths else "libisal.so.2")
    except OSError:
        return None
    integer, pointer = ctypes.c_int, ctypes.c_void_p
    library.ec_init_tables.argtypes = (integer, integer, pointer, pointer)
    library.ec_init_tables.restype = None
    library.ec_encode_data.argtypes = (integer, integer, integer, pointer, pointer, pointer)
    library.ec_encode_data.restype = None
    return library


@lru_cache(maxsize=MATRIX_CACHE_SIZE)
def _expand_matrix(library: ctypes.CDLL, matrix: Matrix) -> "ctypes.Array[ctypes.c_char]":
    coefficients = b"".join(matrix)
    tables = ctypes.create_string_buffer(len(coefficients) * ISAL_TABLE_BYTES_PER_COEFFICIENT)
    library.ec_init_tables(len(matrix[0]), len(matrix), coefficients, tables)
    return tables


def multiply_with_numpy(matrix: Matrix, sources: Sequence[memoryview], outputs: Sequence[memoryview]) -> None:
    import numpy as np

    for row, output in zip(matrix, outputs, strict=True):
        total = np.frombuffer(output, np.uint8)
        total[:] = 0
        for factor, source in zip(row, sources, strict=True):
            total ^= np.frombuffer(get_product_table(factor), np.uint8).take(np.frombuffer(source, np.uint8))


def multiply_chunks(matrix: Matrix, sources: Sequence[memoryview], outputs: Sequence[memoryview]) -> None:
    """Set `outputs[i]` to the sum over j of `matrix[i][j] * sources[j]`. ISA-L runs without the GIL."""
    if not outputs:
        return
    chunk_bytes = sources[0].nbytes
    # ISA-L checks no bounds.
    if (len(matrix), len(matrix[0])) != (len(outputs), len(sources)) or any(
        view.nbytes != chunk_bytes for view in (*sources, *outputs)
    ):
        raise AssertionError(f"chunks do not match the matrix's shape and chunk_bytes={chunk_bytes}")
    library = load_isal()
    if library is None:
        multiply_with_numpy(matrix, sources, outputs)
        return
    library.ec_encode_data(
        chunk_bytes,
        len(sources),
        len(outputs),
        _expand_matrix(library, matrix),
        _get_addresses(sources, PYBUF_SIMPLE),
        _get_addresses(outputs, PYBUF_WRITABLE),
    )
