import math
from concurrent.futures import ThreadPoolExecutor

import ml_dtypes
import numpy as np
import pytest
from blake3 import blake3

from fedvault.aggregation.kernels import (
    SEGMENT_ELEMENTS,
    accumulate_updates,
    compute_trimmed_mean,
    finalize_mean,
    measure_update,
    merge_measurements,
)
from fedvault.aggregation.rules import compute_clip_factors, compute_divisor, compute_multiplier

pytestmark = pytest.mark.filterwarnings("error")

ELEMENT_COUNT = 3 * SEGMENT_ELEMENTS + 1234
DTYPES = [np.float32, np.float16, ml_dtypes.bfloat16]


def generate_values(seed, scale, count=ELEMENT_COUNT):
    """Values from BLAKE3's output stream, which unlike numpy's generators is fixed across versions."""
    integers = np.frombuffer(blake3(bytes([seed])).digest(4 * count), "<i4")
    return (integers.astype(np.float64) / 2**31 * scale).astype(np.float32)


def generate_round(dtype=np.float32, scales=(1e-3, 2e-3, 1e-3, 0.5, 100.0)):
    parent = generate_values(0, 0.05)
    updates = [(parent + generate_values(i + 1, scale)).astype(dtype) for i, scale in enumerate(scales)]
    weights = [7815, 12, 400, 999, 3000][: len(updates)]
    return parent, updates, [compute_multiplier(weight, sum(weights) + 5) for weight in weights]


def compute_reference_deltas(parent, update):
    return [x - p for x, p in zip(update.astype(np.float32).tolist(), parent.tolist(), strict=True)]


def compute_reference_norm(parent, update):
    """docs/arithmetic.md in Python floats."""
    deltas = compute_reference_deltas(parent, update)
    square_sums = []
    for start in range(0, len(deltas), 32768):
        squares = [d * d for d in deltas[start : start + 32768]]
        squares += [0.0] * (32768 - len(squares))
        while len(squares) > 32:
            half = len(squares) // 2
            squares = [squares[i] + squares[half + i] for i in range(half)]
        square_sums.append(math.fsum(squares))
    return math.sqrt(math.fsum(square_sums))


def aggregate(parent, updates, multipliers, rule):
    sums = np.zeros(len(parent), np.int64)
    measurements = accumulate_updates(sums, parent, list(zip(updates, multipliers, strict=True)))
    norms = [merge_measurements([measurement])[0] for measurement in measurements]
    factors = compute_clip_factors(rule, norms)
    for update, multiplier, factor in zip(updates, multipliers, factors, strict=True):
        if factor != 1:
            accumulate_updates(sums, parent, [(update, -multiplier), (update, multiplier * factor)])
    model = np.empty_like(parent)
    finalize_mean(sums, parent, compute_divisor(multipliers), model)
    return model, norms, factors


@pytest.mark.parametrize("dtype", DTYPES)
def test_sums_and_norms_equal_the_specification(dtype):
    parent, updates, multipliers = generate_round(dtype)
    sums = np.zeros(ELEMENT_COUNT, np.int64)
    measurements = accumulate_updates(sums, parent, list(zip(updates, multipliers, strict=True)))
    expected = [0] * ELEMENT_COUNT
    for update, multiplier, measurement in zip(updates, multipliers, measurements, strict=True):
        for index, delta in enumerate(compute_reference_deltas(parent, update)):
            expected[index] += round(delta * multiplier)
        assert merge_measurements([measurement]) == (compute_reference_norm(parent, update), None)
        assert measure_update(parent, update) == measurement
    assert sums.tolist() == expected


@pytest.mark.parametrize("exponent", [0, 1, 20, 43, 44, 45, 46, 47, 55])
@pytest.mark.parametrize("largest", [2.5, 64.0, 127.99999])
def test_rounding_is_to_even_on_both_sides_of_the_offset_limit(exponent, largest):
    ties = [(index + 0.5) / 2**exponent for index in range(-4, 4)]
    update = np.array([*ties, largest, -largest], np.float32)
    sums = np.zeros(len(update), np.int64)
    accumulate_updates(sums, np.zeros_like(update), [(update, 2.0**exponent)])
    assert sums.tolist() == [round(value * 2**exponent) for value in update.tolist()]


@pytest.mark.parametrize("seed", range(4))
def test_result_is_independent_of_ranges_order_and_threads(seed):
    parent, updates, multipliers = generate_round()
    expected_sums = np.zeros(ELEMENT_COUNT, np.int64)
    expected = accumulate_updates(expected_sums, parent, list(zip(updates, multipliers, strict=True)))
    generator = np.random.default_rng(seed)
    boundaries = [0, *sorted(generator.integers(0, 4, 3) * SEGMENT_ELEMENTS), ELEMENT_COUNT]
    ranges = [slice(boundaries[index], boundaries[index + 1]) for index in generator.permutation(4)]
    sums = np.zeros(ELEMENT_COUNT, np.int64)
    with ThreadPoolExecutor(4) as executor:
        for index in generator.permutation(len(updates)):
            futures = [
                executor.submit(
                    accumulate_updates, sums[r], parent[r], [(updates[index][r], multipliers[index])]
                )
                for r in ranges
            ]
            parts = [future.result()[0] for future in futures]
            assert merge_measurements(parts) == merge_measurements([expected[index]])
    assert np.array_equal(sums, expected_sums)


SIGNALING_NAN = np.array(0x7F800001, np.uint32).view(np.float32)


@pytest.mark.parametrize(
    ("values", "expected_reason"),
    [
        ({5: np.nan}, "non_finite"),
        ({5: SIGNALING_NAN}, "non_finite"),
        ({-1: np.inf}, "non_finite"),
        ({0: np.inf, 1: -np.inf}, "non_finite"),
        ({0: 128.0}, "out_of_range"),
        ({-1: -128.0}, "out_of_range"),
        ({0: 3.4e38, 1: -3.4e38}, "out_of_range"),
        ({0: 500.0, -1: np.nan}, "non_finite"),
        ({0: np.nan, -1: 500.0}, "non_finite"),
        ({0: 127.99999, 1: -127.99999}, None),
    ],
)
def test_bad_update_has_a_reason_and_subtracts_exactly(values, expected_reason):
    parent = np.zeros(ELEMENT_COUNT, np.float32)
    update = generate_values(1, 0.01)
    for index, value in values.items():
        update[index] = value
    original = np.arange(ELEMENT_COUNT, dtype=np.int64)
    sums = original.copy()
    ranges = [slice(0, SEGMENT_ELEMENTS), slice(SEGMENT_ELEMENTS, None)]
    parts = [accumulate_updates(sums[r], parent[r], [(update[r], 2.0**55)])[0] for r in ranges]
    assert merge_measurements(parts)[1] == merge_measurements(parts[::-1])[1] == expected_reason
    assert not np.array_equal(sums, original)
    accumulate_updates(sums, parent, [(update, -(2.0**55))])
    assert np.array_equal(sums, original)


def test_bad_update_does_not_affect_its_batch():
    parent, updates, multipliers = generate_round()
    bad_update = np.full(ELEMENT_COUNT, np.nan, np.float32)
    sums, expected_sums = np.zeros((2, ELEMENT_COUNT), np.int64)
    measurements = accumulate_updates(sums, parent, [(bad_update, 1e9), (updates[0], multipliers[0])])
    assert measurements[1:] == accumulate_updates(expected_sums, parent, [(updates[0], multipliers[0])])
    assert np.array_equal(sums, expected_sums)


@pytest.mark.parametrize("rule", ["mean", "clipped_mean"])
def test_model_equals_float64_mean_within_float32_rounding(rule):
    parent, updates, multipliers = generate_round()
    model, _, factors = aggregate(parent, updates, multipliers, rule)
    deltas = np.array(updates, np.float64) - parent
    expected = parent + np.average(deltas * np.array(factors)[:, None], axis=0, weights=multipliers)
    assert np.all(np.abs(model - expected) <= np.spacing(np.abs(model)) / 2 + 1e-13)
    assert (min(factors) < 1) == (rule == "clipped_mean")


def test_largest_deltas_do_not_overflow():
    update = np.array([127.99999, -127.99999], np.float32)
    model, _, _ = aggregate(
        np.zeros(2, np.float32), [update] * 100, [compute_multiplier(1, 100)] * 100, "mean"
    )
    assert np.array_equal(model, update)


def test_known_answers():
    parent, updates, multipliers = generate_round()
    model, norms, _ = aggregate(parent, updates, multipliers, "clipped_mean")
    assert norms[0].hex() == "0x1.75bd2d92cd879p-3"
    assert blake3(model.tobytes()).hexdigest(16) == "7d4a9049e56675afdf4f5fa6803aee57"
    compute_trimmed_mean(parent, updates, model)
    assert blake3(model.tobytes()).hexdigest(16) == "d9bc013e834c3638c08d52d810fa8d01"


@pytest.mark.parametrize("dtype", DTYPES)
@pytest.mark.parametrize("input_count", [1, 2, 3, 4, 27, 40])
def test_trimmed_mean_equals_the_specification(dtype, input_count):
    updates = [generate_values(seed, 10.0 ** -(seed % 9), 2500).astype(dtype) for seed in range(input_count)]
    for index, update in enumerate(updates):
        update[:2] = [-0.0, -0.0 if index % 2 else 0.0]
    expected = []
    for values in np.array(updates).astype(np.float64).T.tolist():
        retained = sorted(values)[input_count // 3 : input_count - input_count // 3]
        total = 0.0
        for value in retained:
            total += value
        expected.append(total / len(retained))
    for ordered_updates in (updates, updates[::-1]):
        model = np.empty(2500, np.float32)
        compute_trimmed_mean(np.zeros_like(model), ordered_updates, model)
        assert model.tobytes() == np.array(expected, np.float32).tobytes()


def test_mismatched_lengths_are_refused():
    parent = np.zeros(10, np.float32)
    with pytest.raises(ValueError, match="shape"):
        accumulate_updates(np.zeros(10, np.int64), parent, [(parent[:9], 1.0)])
