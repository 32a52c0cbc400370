"""docs/masking.md, implemented without the product's kernels, gives the product's bits."""

import math
import struct
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

import numpy as np
import pytest
from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from msgspec.msgpack import encode

from fedvault.masking.projection import add_projections, project_each_slice, project_slices
from fedvault.masking.sender import list_pair_masks
from fedvault.masking.streams import add_masks
from fedvault.masking.sums import sum_squares
from tests.support.masked_arithmetic import MaskedArithmetic, create_config, get_secret

CHALLENGE = bytes(range(32))
SLICE_ELEMENTS = 32768


def compute_hash(tag, value, **key):
    return blake3(f"fedvault/4/{tag}\0".encode() + encode(value), **key).digest()


def expand_keystream(key, counter, length):
    return Cipher(algorithms.AES(key), modes.CTR(counter)).encryptor().update(bytes(length))


def create_words(count, seed=0):
    return np.frombuffer(blake3(bytes([seed])).digest(4 * count), np.uint32)


def compute_projection(challenge, words):
    def expand_matrix(tag, row_count):
        keystream = expand_keystream(compute_hash(tag, challenge), bytes(16), 64 * row_count)
        bits = np.unpackbits(np.frombuffer(keystream, np.uint8), bitorder="little").astype(np.int64)
        return (bits[0::2] - bits[1::2]).reshape(row_count, 256)

    segments = np.pad(words, (0, -len(words) % 8192)).astype(np.int64).reshape(-1, 8192)
    inner = (segments @ expand_matrix("inner-projection", 8192) % 2**32).reshape(-1)
    return (inner @ expand_matrix("outer-projection", len(inner))).astype("<u4").tobytes()


def expand_slice_mask(seed, index, count):
    """CBC decrypts each block by itself, and XORs the result with the previous block."""
    counters = b"".join(struct.pack("<QQ", number, index) for number in range(math.ceil(count / 4)))
    blocks = Cipher(algorithms.AES(seed), modes.ECB()).decryptor().update(counters)
    return np.frombuffer(blocks, "<u4", count) ^ np.frombuffer(bytes(16) + counters, "<u4", count)


def expand_mask(seed, count):
    indexes = range(math.ceil(count / SLICE_ELEMENTS))
    parts = [expand_slice_mask(seed, index, SLICE_ELEMENTS) for index in indexes]
    return np.concatenate(parts)[:count].astype(np.int64)


@pytest.mark.parametrize("call_words", [None, 1, 1000, 2**16])
@pytest.mark.parametrize("count", [1, 4000, 2**17 + 3])
def test_masks_are_independent_of_the_call_length(count, call_words):
    words, seeds = create_words(count).copy(), (bytes(32), CHALLENGE)
    expected = words + expand_slice_mask(seeds[0], 300, count) - expand_slice_mask(seeds[1], 300, count)
    add_masks(words, 300, list(zip(seeds, (1, -1), strict=True)), call_words)
    assert np.array_equal(words, expected)


@pytest.mark.parametrize("magnitude", [2**15, 2**15 + 1, 2**17 + 1, 2**31])
def test_projection_is_exact_around_the_range_of_float32(magnitude):
    """With the signs of the matrix's first column, the sums are as large as that magnitude allows."""
    keystream = expand_keystream(compute_hash("inner-projection", CHALLENGE), bytes(16), 64 * 8192)
    signs = np.where(np.frombuffer(keystream, np.uint8)[::64] & 1, 1, -1)
    words = (np.tile(signs, 3)[:-5] * (magnitude - create_words(3 * 8192 - 5) % 2)).astype(np.uint32)
    assert project_slices(CHALLENGE, [(0, words)]) == compute_projection(CHALLENGE, words)


@pytest.mark.parametrize("segment_count", [1, 24, 257])
def test_projection_is_independent_of_the_slices_and_their_order(segment_count):
    words = create_words(2 * segment_count * 8192 + 100)
    slices = [
        (start, words[start:][: segment_count * 8192]) for start in range(0, len(words), segment_count * 8192)
    ]
    expected = project_slices(CHALLENGE, [(0, words)])
    assert project_slices(CHALLENGE, reversed(slices)) == expected
    parts = [project_slices(CHALLENGE, [item]) for item in slices]
    assert (add_projections(parts), project_each_slice(CHALLENGE, slices)) == (expected, parts)


def test_square_sum_is_exact():
    for values in (create_words(10_000).view(np.int32), np.full(2**19, -(2**31), np.int32)):
        assert sum_squares(values) == sum(value * value for value in values.tolist())


@pytest.mark.parametrize(("delta_bits", "max_code"), [(16, 32767), (8, 127)])
def test_round_matches_the_specification(delta_bits, max_code):
    weights, sizes = [1, 2, 3, 50], (30_000, 40_000, 1_001)
    count, generator = sum(sizes), np.random.default_rng(0)
    parent = generator.normal(0, 0.02, count).astype(np.float32)
    parent[30_000], parent[69_999] = 4.5, -4
    round_ = MaskedArithmetic(*create_config(weights, sizes, delta_bits=delta_bits), parent)
    bound, context, names = 0.01 * math.sqrt(count), round_.parameters.context, round_.names
    step, total, submissions = 50 * bound / 2**24, np.zeros(count, np.int64), {}
    for index, name in enumerate(names[1:], 1):
        update = round_.create_update(index, 0.02 if index == 1 else 0.005)
        submission = submissions[name] = round_.mask_update(name, update)
        masking, delta = submission.masking, update.astype(np.float64) - parent
        assert np.linalg.norm(delta) <= masking.norm < np.linalg.norm(delta) * (1 + 1 / 16)
        assert masking.clip_factor == min(1, bound / masking.norm)
        values = delta * (masking.clip_factor * weights[index] / step)
        words = np.rint(values).astype(np.int64)
        total += words
        seeds, secret = [], get_secret(name)
        fields = [context, masking.adapter_fingerprint, masking.norm, masking.clip_factor]
        assert masking.salt == compute_hash("seed-salt", fields, key=secret)
        for peer in names:
            public_key = X25519PublicKey.from_public_bytes(round_.config.trainers[peer].decryption_key)
            shared_secret = X25519PrivateKey.from_private_bytes(secret).exchange(public_key)
            pair_seed = compute_hash("pair-seed", [context, sorted([name, peer])], key=shared_secret)
            seeds.append(compute_hash("self-seed", masking.salt, key=secret) if peer == name else pair_seed)
            words = words + (1 if name <= peer else -1) * expand_mask(seeds[-1], count)
        assert submission.words.tolist() == (words % 2**32).tolist()
        assert masking.seed_hashes == (b"".join(compute_hash("seed-hash", seed) for seed in seeds),)
        fields = context, name, submission.fingerprint, masking.seed_hashes, masking.attempt
        assert masking.projection == compute_projection(compute_hash("challenge", fields), submission.words)
    expected = np.empty_like(parent)
    for row in (slice(*ends) for ends in pairwise([*range(0, count, 256), count])):
        values = total[row].astype(np.float32)
        divisor = max(np.float32(1), abs(values).max() / np.float32(max_code))
        quotients, row_step = values / divisor, divisor * np.float32(step / 55)
        codes = [
            round(quotient)
            if delta_bits == 8 and abs(value + quotient * row_step) >= row_step
            else int(quotient)
            for value, quotient in zip(parent[row], quotients, strict=True)
        ]
        expected[row] = parent[row] + np.array(codes, np.float32) * row_step
    assert abs(total).max() > 32767
    assert round_.compute_model(submissions).tobytes() == expected.tobytes()


def test_results_have_their_pinned_digests():
    projection = project_slices(CHALLENGE, [(7 * 8192, create_words(4 * 8192 + 1))])
    parent = (create_words(71_001).view(np.int32) * 2.0**-36).astype(np.float32)
    round_ = MaskedArithmetic(*create_config([1, 2, 3, 4]), parent)
    updates = (
        parent + (create_words(71_001, seed).view(np.int32) * 2.0**-38).astype("f4") for seed in (1, 2, 3)
    )
    model = round_.compute_model({name: round_.mask_update(name, next(updates)) for name in round_.names[:3]})
    assert [blake3(item).hexdigest(12) for item in (projection, model.tobytes())] == [
        "065fcc21a92b370e8cce9226",
        "166f896c4e6059ae14711236",
    ]


def test_threads_change_no_bit():
    round_ = MaskedArithmetic(*create_config([1, 1, 1, 1], (2**21 + 5,)))
    name, update = round_.names[0], round_.create_update(0)
    with ThreadPoolExecutor(4) as pool:
        assert round_.mask_update(name, update, pool.map)[:3] == round_.mask_update(name, update)[:3]


def test_prepared_pair_masks_change_no_bit():
    round_ = MaskedArithmetic(*create_config([1, 1, 1, 1], (2**20 + 5,)))
    name, update, layout = round_.names[2], round_.create_update(0), round_.layout
    masks = list_pair_masks(round_.parameters, name, get_secret(name))
    words, expected = round_.add_masks(np.zeros(len(update), "<u4"), masks), round_.mask_update(name, update)
    for count in (0, layout.locate_elements(0).stop, len(words)):
        assert round_.mask_update(name, update, pair_words=words[:count])[:3] == expected[:3]
    assert round_.mask_update(name, update, pair_words=words + 1).fingerprint != expected.fingerprint
