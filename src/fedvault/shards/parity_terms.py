"""A check that holders have their chunks, from which the challenger learns only the outcome.

Any `data_shards + 1` chunks of a stripe, a *group*, satisfy one linear equation, and so do their images under
a common linear map. Each holder returns its term of that equation plus one mask for each other holder of the
group. Both holders of a pair add the same mask, so the terms sum to zero, and any fewer of them look random.

A node fails if it is in no group that passes, while another group does. After a failed group, every one is
checked, or a sample if there are more than 512. So up to `parity_shards - 1` holders without chunks are
found; with more, no group passes. `parity_shards` liars can fail every group of a correct holder, so a
failure only raises an alert.
"""

from collections.abc import Iterable, Sequence
from functools import reduce
from operator import xor

from blake3 import blake3

from fedvault.formats.blobs import Blob
from fedvault.formats.encoding import Tag, compute_digest
from fedvault.shards.galois import compute_check_coefficient, get_product_table
from fedvault.shards.geometry import CHUNK_ALIGNMENT

TERM_BYTES = CHUNK_ALIGNMENT


def derive_seed(blob: Blob, challenger_name: str, nonce: bytes) -> bytes:
    """The seed includes `challenger_name`, so a holder cannot get its own term by challenging the others."""
    return compute_digest(Tag.PARITY_SEED, (blob, challenger_name, nonce))


def add_terms(terms: Iterable[bytes]) -> bytes:
    total: int = reduce(xor, map(int.from_bytes, terms), 0)
    return total.to_bytes(TERM_BYTES)


def _combine_rows(seed: bytes, chunk: bytes) -> bytes:
    """Return the sum of the chunk's rows of TERM_BYTES, each times a factor that `seed` determines."""
    totals = [0] * 256
    for index, factor in enumerate(blake3(seed).digest(len(chunk) // TERM_BYTES)):
        totals[factor] ^= int.from_bytes(chunk[index * TERM_BYTES : (index + 1) * TERM_BYTES])
    return add_terms(
        total.to_bytes(TERM_BYTES).translate(get_product_table(factor))
        for factor, total in enumerate(totals)
        if total
    )


def compute_terms(
    seed: bytes, shard_index: int, chunk: bytes, groups: Sequence[bytes], shared_secrets: Sequence[bytes]
) -> tuple[bytes, ...]:
    """Return the masked term of `chunk` for each group, whose bytes are shard indexes.

    `shared_secrets` has this holder's secret with the holder of each shard index.
    """
    combination = _combine_rows(seed, chunk)
    # A key includes the indexes, because a holder's negated public key gives the same shared secret.
    keys = {
        index: compute_digest(Tag.PARITY_MASK, (secret, seed, sorted((index, shard_index))))
        for index, secret in enumerate(shared_secrets)
    }

    def compute_term(group: bytes) -> bytes:
        masks = (blake3(group, key=keys[index]).digest(TERM_BYTES) for index in group if index != shard_index)
        products = get_product_table(compute_check_coefficient(group, shard_index))
        return add_terms((combination.translate(products), *masks))

    return tuple(map(compute_term, groups))
