"""Matrices of the systematic Cauchy Reed-Solomon code over GF(2^8), as tuples of `bytes` rows."""

from collections.abc import Iterable, Sequence
from functools import cache, lru_cache
from typing import TypeAlias

Matrix: TypeAlias = tuple[bytes, ...]

FIELD_POLYNOMIAL = 0x11D
MATRIX_CACHE_SIZE = 256


@cache
def get_product_table(factor: int) -> bytes:
    """Return `factor * x` for every field element x."""
    products = [0]
    for _ in range(8):
        products += [product ^ factor for product in products]
        factor = (factor << 1) ^ (FIELD_POLYNOMIAL if factor & 0x80 else 0)
    return bytes(products)


def _invert_element(element: int) -> int:
    return get_product_table(element).index(1)


def _add_scaled_row(row: bytes, factor: int, other_row: bytes) -> bytes:
    total = int.from_bytes(row) ^ int.from_bytes(other_row.translate(get_product_table(factor)))
    return total.to_bytes(len(row))


def get_generator_row(data_shards: int, shard_index: int) -> bytes:
    """Return the coefficients of a shard over the data shards: a unit row, or 1 / (shard_index ^ column)."""
    if shard_index < data_shards:
        return bytes(column == shard_index for column in range(data_shards))
    return bytes(_invert_element(shard_index ^ column) for column in range(data_shards))


def compute_check_coefficient(group: Sequence[int], shard_index: int) -> int:
    """Return the factor of a shard in the sum over `group`, of `data_shards + 1` shard indexes, that is zero.

    Shard i times the product of its differences to the data shards' indexes is the value at i of one
    polynomial of degree below `data_shards`, whose divided difference over `group` vanishes.
    """

    def multiply_differences(indexes: Iterable[int]) -> int:
        product = 1
        for index in indexes:
            if index != shard_index:
                product = get_product_table(product)[index ^ shard_index]
        return product

    return get_product_table(multiply_differences(group)).index(multiply_differences(range(len(group) - 1)))


def _invert_matrix(matrix: Matrix) -> Matrix:
    """Gauss-Jordan elimination. Any distinct generator rows are independent, so a pivot always exists."""
    size = len(matrix)
    rows = [row + get_generator_row(size, index) for index, row in enumerate(matrix)]
    for column in range(size):
        pivot = next(index for index in range(column, size) if rows[index][column])
        rows[column], rows[pivot] = rows[pivot], rows[column]
        pivot_row = rows[column].translate(get_product_table(_invert_element(rows[column][column])))
        rows = [_add_scaled_row(row, row[column], pivot_row) for row in rows]
        rows[column] = pivot_row
    return tuple(row[size:] for row in rows)


@lru_cache(maxsize=MATRIX_CACHE_SIZE)
def compute_coding_matrix(source_indexes: tuple[int, ...], target_indexes: tuple[int, ...]) -> Matrix:
    """Return the matrix that maps `data_shards` distinct source shards to the target shards."""
    data_shards = len(source_indexes)
    inverse = _invert_matrix(tuple(get_generator_row(data_shards, index) for index in source_indexes))
    rows = []
    for target_index in target_indexes:
        row = bytes(data_shards)
        for factor, inverse_row in zip(get_generator_row(data_shards, target_index), inverse, strict=True):
            row = _add_scaled_row(row, factor, inverse_row)
        rows.append(row)
    return tuple(rows)
