"""Parity checks prove that holders have their chunks, reveal none, and blame no correct holder."""

import asyncio
import random
from itertools import combinations
from types import SimpleNamespace

import pytest

from fedvault.errors import UnavailableError
from fedvault.formats.signatures import SigningKey
from fedvault.remote.parity_checks import attribute_failures, run_parity_check, select_groups
from fedvault.shards.galois import compute_coding_matrix
from fedvault.shards.multiply import multiply_chunks
from fedvault.shards.parity_terms import add_terms, compute_terms

CHUNK_BYTES = 1024
SEED = bytes(32)
KEYS = [SigningKey(bytes([index]) * 32) for index in range(64)]
DISTINCT_OWNERS = "abcdefghijklmn"


def encode_stripe(data_shards, parity_shards):
    generator, indexes = random.Random(0), tuple(range(data_shards + parity_shards))
    chunks = [memoryview(bytearray(generator.randbytes(CHUNK_BYTES))) for _ in indexes]
    matrix = compute_coding_matrix(indexes[:data_shards], indexes[data_shards:])
    multiply_chunks(matrix, chunks[:data_shards], chunks[data_shards:])
    return list(map(bytes, chunks))


def compute_term(chunks, group, index, seed=SEED):
    secrets = [KEYS[index].derive_shared_secret(key.public_key) for key in KEYS[: len(chunks)]]
    return compute_terms(seed, index, chunks[index], [group], secrets)[0]


def find_failures(owners, data_shards, is_failing, silent=()):
    groups = select_groups(owners, data_shards)
    answered = set(range(len(owners))).difference(silent)
    passed = [group for group in groups if answered.issuperset(group) and not is_failing(set(group))]
    return {
        index for index, is_proven in attribute_failures(groups, passed, answered).items() if not is_proven
    }


@pytest.mark.parametrize(("data_shards", "parity_shards"), [(1, 2), (3, 2), (10, 4), (32, 32)])
def test_terms_sum_to_zero_only_with_every_chunk(data_shards, parity_shards):
    generator = random.Random(1)
    for _ in range(3):
        chunks = encode_stripe(data_shards, parity_shards)
        group = bytes(generator.sample(range(len(chunks)), data_shards + 1))
        terms = [compute_term(chunks, group, index) for index in group]
        assert not any(add_terms(terms))
        chunks[group[0]] = chunks[group[0]][:-8] + bytes(8)
        assert any(add_terms([compute_term(chunks, group, group[0]), *terms[1:]]))


def test_no_mask_is_zero_or_used_twice():
    """The terms of zero chunks are the masks."""
    chunks = [bytes(CHUNK_BYTES)] * 5
    masks = [
        compute_term(chunks, group, index, seed)
        for seed in (SEED, b"\1" * 32)
        for group in select_groups("abcde", 3)
        for index in group
    ]
    assert all(map(any, masks)) and len(set(masks)) == len(masks)


def test_holder_with_a_negated_key_does_not_cancel_the_mask_of_another():
    public_key = KEYS[1].public_key
    negated = public_key[:-1] + bytes([public_key[-1] ^ 0x80])
    secrets = list(map(KEYS[0].derive_shared_secret, (KEYS[0].public_key, public_key, negated)))
    assert secrets[1] == secrets[2]
    assert any(compute_terms(SEED, 0, bytes(CHUNK_BYTES), [b"\0\1\2"], secrets)[0])


@pytest.mark.parametrize("owners", [DISTINCT_OWNERS, "aaabbbcccdddee", "aaabbbbccccddd"])
def test_three_holders_without_chunks_are_found_and_four_leave_no_evidence(owners):
    assert find_failures(owners, 10, {0, 1, 2}.intersection) == {0, 1, 2}
    assert find_failures(owners, 10, {0, 1, 2, 3}.intersection) == set()


def test_three_colluding_holders_cannot_make_another_fail():
    for liars in combinations(range(1, 6), 3):
        assert not find_failures(
            DISTINCT_OWNERS, 10, lambda group, liars=liars: 0 in group and group & {*liars}
        )


@pytest.mark.parametrize(
    ("owners", "data_shards"),
    [(DISTINCT_OWNERS, 10), ("aaaabbbbcccddd", 10), ("aabbccdd", 6), ("abcdefgh" * 4, 20)],
)
def test_one_holder_without_chunks_is_the_only_one_that_fails(owners, data_shards):
    assert find_failures(owners, data_shards, {0}.intersection) == {0}


@pytest.mark.parametrize("owners", [DISTINCT_OWNERS, "aaabbbcccdddee"])
def test_holder_that_times_out_does_not_fail_and_hides_no_wrong_answer(owners):
    for silent_count in range(1, len(owners) + 1):
        assert not find_failures(owners, 10, lambda group: False, silent=range(silent_count))
    assert find_failures(owners, 10, {0}.intersection, silent=[1, 2]) == {0}


@pytest.mark.parametrize(
    ("damaged", "silent", "expected_failures", "max_term_count"),
    [
        ((), (), set(), 22),
        ((), (0, 13), set(), 44),
        ((), (0, 1, 2, 3), None, 22),
        ((5,), (), {5}, 22 + 364 * 11),
        ((13,), (0,), {13}, 44 + 78 * 11),
    ],
)
def test_every_group_is_checked_only_after_a_failure(damaged, silent, expected_failures, max_term_count):
    chunks, indexes, term_counts = encode_stripe(10, 4), range(14), []
    for index in damaged:
        chunks[index] = bytes(CHUNK_BYTES)

    async def call(index, request, response_type, timeout):
        term_counts.append(len(request.groups))
        if index in silent:
            raise UnavailableError("timeout")
        secrets = [KEYS[index].derive_shared_secret(key.public_key) for key in KEYS[:14]]
        return compute_terms(request.nonce, index, chunks[index], request.groups, secrets)

    nodes = [SimpleNamespace(endpoint=index, name=DISTINCT_OWNERS[index]) for index in indexes]
    blob = SimpleNamespace(header=SimpleNamespace(code=SimpleNamespace(data_shards=10)))
    config, entry = (
        SimpleNamespace(nodes=nodes, node_owners=nodes),
        SimpleNamespace(blob=blob, holders=indexes),
    )
    results = asyncio.run(run_parity_check(SimpleNamespace(call=call), config, entry))
    answering = [] if expected_failures is None else [index for index in indexes if index not in silent]
    assert results == {index: index not in expected_failures for index in answering}
    assert sum(term_counts) <= max_term_count
