"""A Bloom filter of a table's keys, which proves most absent keys absent without a query."""

# With two bits for each key, 1.3% of the absent keys need a query at 1 million rows, and 20% at 5 million.
INDEX_BITS = 24
_INDEX_MASK = (1 << INDEX_BITS) - 1


class KeyFilter:
    """A superset of the added keys. It uses this process's `hash`, so it must never be stored."""

    def __init__(self) -> None:
        self._bits = bytearray(1 << INDEX_BITS - 3)

    def add_key(self, key: bytes) -> None:
        value = hash(key)
        for index in (value & _INDEX_MASK, value >> INDEX_BITS & _INDEX_MASK):
            self._bits[index >> 3] |= 1 << (index & 7)

    def may_contain(self, key: bytes) -> bool:
        value, bits = hash(key), self._bits
        first, second = value & _INDEX_MASK, value >> INDEX_BITS & _INDEX_MASK
        return bool(bits[first >> 3] >> (first & 7) & bits[second >> 3] >> (second & 7) & 1)
