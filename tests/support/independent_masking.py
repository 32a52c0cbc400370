"""The arithmetic of a masked round, written from docs/masking.md without fedvault.

A `masking` is the list [context, norm, clip_factor, salt, seed_hashes, attempt, projection, adapter].
"""

import math
from statistics import median_low

import numpy as np
from blake3 import blake3
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from msgspec.msgpack import encode

CONTEXT, NORM, CLIP_FACTOR, _, SEED_HASHES, ATTEMPT, PROJECTION, _ = range(8)
SEGMENT_WORDS, PROJECTION_WORDS, ROW_ELEMENTS = 8192, 256, 256


def hash_value(tag, value):
    return blake3(f"fedvault/4/{tag}\0".encode() + encode(value)).digest()


def derive_secret(key, tag, value):
    return blake3(f"fedvault/4/{tag}\0".encode() + encode(value), key=key).digest()


def derive_adapter_tag(secret, fingerprint):
    return derive_secret(secret, "adapter-tag", fingerprint)


def compute_median_bound(member, norms, sizes):
    """`sizes` has every trainer of the round."""
    if not norms or not (median := median_low(norms.values())):
        return math.inf
    roots = {name: math.sqrt(size / min(sizes.values())) for name, size in sizes.items()}
    scales = {name: root * math.sqrt(root) for name, root in roots.items()}
    predicted = scales[member] * median_low(norm / scales.get(name, 1) for name, norm in norms.items())
    return 2 * min(max(predicted, median), 32 * median)


def compute_bounds(baseline, sizes, initial_bound, weights, element_count):
    """`baseline` is (norms by member, growth), or None."""
    norms, growth = baseline or ({}, 1.0)
    bounds = {name: compute_median_bound(name, norms, sizes) for name in sizes}
    if math.inf in bounds.values():
        return dict.fromkeys(sizes, initial_bound)
    median = median_low(norms.values())
    ordinary = {name: growth * min(bounds[name], 2 * max(norms.get(name, 0), median)) for name in sizes}
    fine_step = min(weights.values()) * median / (8 * math.sqrt(element_count))
    limit = max(fine_step, compute_step(ordinary, weights)) * 2**24
    return {
        name: bound if name in norms else min(growth * bounds[name], max(limit / weights[name], bound))
        for name, bound in ordinary.items()
    }


def limit_norms(norms, input_factors):
    """Return the baseline's norms, given a decision's norms and the clip factors of its inputs."""
    return {
        name: norm and max(norm * min(32 * input_factors.get(name, 1), 1), 2.0**-64)
        for name, norm in norms.items()
    }


def compute_step(bounds, weights):
    return max(weights[name] * bound for name, bound in bounds.items()) / 2**24


def compute_growth(norms, parent_norms):
    ratios = [norm / parent_norms[name] for name, norm in norms.items() if norm and parent_norms.get(name)]
    return min(max(median_low(ratios), 1.0), 4.0) if ratios else 4.0


def list_over_bound(norms, clip_factors, sizes):
    return [
        name
        for name, norm in norms.items()
        if norm * clip_factors[name] > 2 * compute_median_bound(name, norms, sizes)
    ]


def _multiply_matrix(rows, key):
    keystream = (
        Cipher(algorithms.AES(key), modes.CTR(bytes(16))).encryptor().update(bytes(64 * rows.shape[1]))
    )
    bits = np.unpackbits(np.frombuffer(keystream, np.uint8), bitorder="little").view(np.int8)
    entries = (bits[0::2] - bits[1::2]).reshape(-1, PROJECTION_WORDS)
    return np.einsum("ij,jk->ik", rows, entries.astype(np.int32))


def compute_projection(member, fingerprint, masking, words):
    fields = [masking[CONTEXT], member, fingerprint, masking[SEED_HASHES], masking[ATTEMPT]]
    challenge = hash_value("challenge", fields)
    segments = np.pad(words.view(np.int32), (0, -len(words) % SEGMENT_WORDS)).reshape(-1, SEGMENT_WORDS)
    inner = _multiply_matrix(segments, hash_value("inner-projection", challenge))
    return _multiply_matrix(inner.reshape(1, -1), hash_value("outer-projection", challenge)).tobytes()


def get_seed_hash(masking, trainers, peer):
    return masking[SEED_HASHES][0][32 * trainers.index(peer) :][:32]


def is_pair_agreed(maskings, trainers, left, right):
    return get_seed_hash(maskings[left], trainers, right) == get_seed_hash(maskings[right], trainers, left)


def list_seed_mismatches(maskings, trainers):
    return [
        name
        for name in maskings
        if sum(not is_pair_agreed(maskings, trainers, name, peer) for peer in maskings)
        > (len(maskings) - 1) / 2
    ]


def expand_seed(seed, element_count, slice_elements):
    parts = []
    for index, start in enumerate(range(0, element_count, slice_elements)):
        counters = np.full((math.ceil(min(slice_elements, element_count - start) / 4), 2), index, "<u8")
        counters[:, 0] = np.arange(len(counters))
        parts.append(
            Cipher(algorithms.AES(seed), modes.CBC(bytes(16))).decryptor().update(counters.tobytes())
        )
    return np.frombuffer(b"".join(parts), "<u4", element_count)


def unmask_sum(total, maskings, trainers, seeds, slice_elements):
    """Return the signed words of the inputs' wrapping sum `total`; raise ValueError for wrong `seeds`."""
    for member in sorted(maskings):
        for peer in trainers:
            if peer != member and peer in maskings and is_pair_agreed(maskings, trainers, member, peer):
                continue
            seed, seeds = seeds[:32], seeds[32:]
            if hash_value("seed-hash", seed) != get_seed_hash(maskings[member], trainers, peer):
                raise ValueError("wrong seed")
            mask = expand_seed(seed, len(total), slice_elements)
            total = total - mask if member <= peer else total + mask
    if seeds:
        raise ValueError("wrong seed count")
    return total.view(np.int32)


def is_sum_within_limit(total, maskings, weights, step):
    lengths = (item[NORM] * (item[CLIP_FACTOR] * weights[name] / step) for name, item in maskings.items())
    limit = sum(math.ceil(length + min(length, math.sqrt(len(total)) / 2)) for length in lengths)
    return sum(value * value for value in total.tolist()) <= (2 * limit) ** 2


def compute_model(parent, total, mean_step, delta_bits):
    """`parent` and the result are float32."""
    rows = np.pad(total, (0, -len(total) % ROW_ELEMENTS)).astype(np.float32).reshape(-1, ROW_ELEMENTS)
    max_code = np.float32({8: 127, 16: 32767}[delta_bits])
    divisors = np.maximum(np.abs(rows).max(axis=1, keepdims=True) / max_code, np.float32(1))
    quotients, row_steps = rows / divisors, divisors * np.float32(mean_step)
    exact = np.pad(parent, (0, rows.size - len(total))).reshape(rows.shape) + quotients * row_steps
    is_nearest = (delta_bits == 8) & (np.abs(exact) >= row_steps)
    changes = np.where(is_nearest, np.rint(quotients), np.trunc(quotients)).astype(np.int16) * row_steps
    return parent + changes.reshape(-1)[: len(total)]
