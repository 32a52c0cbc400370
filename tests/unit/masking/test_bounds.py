"""How the bounds of successive masked rounds follow the declared norms."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedvault.formats.masking import Masking, RoundNorms
from fedvault.masking.bounds import compute_median_bounds, round_norm
from tests.support import independent_masking
from tests.support.masked_arithmetic import MaskedArithmetic, create_config


@pytest.fixture(scope="module")
def first_round():
    return MaskedArithmetic(*create_config([1] * 40, (16,), min_updates=27, initial_bound=10.0))


def create_norms(median, outlier_ratio=1):
    """The first 10 of 40 trainers have `outlier_ratio` times the others' norm."""
    return {f"member-{index:02}": median * (outlier_ratio if index < 10 else 1) for index in range(40)}


def decide_norms(round_, norms, liars=()):
    """Each of `liars` takes the largest clip factor with which it is not excluded."""
    parameters, maskings = round_.parameters, {}
    declared = {name: round_norm(norm) for name, norm in norms.items()}
    bounds = compute_median_bounds(declared, parameters.sizes)
    for name, norm in declared.items():
        factor = parameters.select_clip_factor(name, norm)
        if name in liars:
            factor = min(parameters.compute_max_clip_factor(name, norm), 2 * bounds[name] / norm)
        maskings[name] = Masking(
            parameters.context, norm, factor, b"", (bytes(32 * len(round_.names)),), 0, b"", b""
        )
        parameters.check_masking(name, maskings[name])
    return round_.decide_claims(maskings)


def simulate_rounds(round_, norm_lists, liars=()):
    """Return the clipped norms of each round's inputs."""
    results = []
    for norms in norm_lists:
        decision = decide_norms(round_, norms, liars)
        results.append(
            {item.member: round_norm(norms[item.member]) * item.clip_factor for item in decision.inputs}
        )
        round_ = round_.create_next(decision)
    return results


def test_norm_rounds_up_to_five_bits():
    assert list(map(round_norm, [0, 1e-30, 1, 1.001, 31.5])) == [0, 2.0**-64, 1, 1.0625, 32]


def test_absent_trainer_has_a_bound():
    bounds = compute_median_bounds({"a": 100.0, "b": 4.0, "c": 1.0}, {"a": 81, "b": 16, "c": 1, "d": 16})
    assert bounds == pytest.approx({"a": 54, "b": 16, "c": 8, "d": 16}, rel=1e-3)


def test_warm_up_is_not_clipped(first_round):
    norms = list(map(create_norms, [0.25, 0.75, 1.25, 1.375, 1.25, 1.0]))
    assert simulate_rounds(first_round, norms) == norms


@pytest.mark.parametrize(
    ("medians", "max_ratio"),
    [([1] * 6, 2.2), ([1, 3, 5, 5, 4, 3], 2.2), ([1, 1, 1, 3, 3, 3], 2.2), ([1, 1, 1, 0.1, 0.1, 0.1], 2.7)],
)
def test_persistent_outliers_are_clipped_inputs_from_their_second_round(first_round, medians, max_ratio):
    """After a fall of all norms, a client's last clip factor has a floor of 1/2, which gives 2.5 medians."""
    results = simulate_rounds(first_round, (create_norms(median, 5) for median in medians))
    assert [len(result) for result in results] == [30, 40, 40, 40, 40, 40]
    for result, median in zip(results[1:], medians[1:], strict=True):
        assert 0.66 * median <= result["member-39"] <= 1.07 * median
        assert result["member-00"] <= max_ratio * median


def test_outlier_keeps_its_clip_factor_while_absent(first_round):
    norms = create_norms(1, 5)
    assert simulate_rounds(first_round, [norms, dict(list(norms.items())[10:]), norms])[2] == create_norms(
        1, 2
    )


def test_sudden_growth_is_clipped_once(first_round):
    results = simulate_rounds(first_round, map(create_norms, [1, 1, 1, 3, 3]))
    assert [result["member-00"] for result in results] == [1, 1, 1, 2, 3]


def test_spike_is_clipped_and_at_most_halves_the_next_update(first_round):
    results = simulate_rounds(first_round, (create_norms(1, ratio) for ratio in [1, 1, 16, 1, 1]))
    assert [result["member-00"] for result in results] == [1, 1, 2, 1 / 2, 1]


@pytest.mark.parametrize(
    ("medians", "expected"),
    [
        ([1, 1, 1, 1], 2),
        ([1], 4),
        ([1, 1], 4),
        ([1, 3, 3], 4),
        ([1, 1, 1, 1 / 16], 4),
        ([1, 1, 1, 0.75], 8 / 3),
    ],
)
@pytest.mark.parametrize("earlier_ratio", [1, 64])
def test_liar_gets_at_most_four_median_norms(first_round, medians, expected, earlier_ratio):
    norms = [
        *(create_norms(median, earlier_ratio) for median in medians[:-1]),
        create_norms(medians[-1], 1024),
    ]
    last_result = simulate_rounds(first_round, norms, first_round.names[:10])[-1]
    assert last_result["member-00"] / medians[-1] == pytest.approx(expected)


@pytest.mark.parametrize("false_norm", [2.0**-64, 2.0**64])
def test_false_norms_of_a_third_change_no_step(first_round, false_norm):
    second_round = first_round.create_next(decide_norms(first_round, create_norms(1)))
    norms = create_norms(1) | dict.fromkeys(first_round.names[:13], false_norm)
    assert second_round.create_next(decide_norms(second_round, norms)).parameters.step == 2 / 2**24


@pytest.mark.parametrize("false_norm", [0.0, 2.0**-64, 2.0**60])
@pytest.mark.parametrize(("trainer_count", "liar_count"), [(4, 1), (40, 13)])
@pytest.mark.parametrize("is_correct_trainer_removed", [False, True])
def test_liars_set_no_bound_with_the_fewest_norms(
    trainer_count, liar_count, false_norm, is_correct_trainer_removed
):
    genesis, config = create_config([1] * trainer_count, (16,), initial_bound=10.0)
    round_ = MaskedArithmetic(genesis, config)
    norms = dict(zip(round_.names, [1.0] * (liar_count + 1) + [false_norm] * liar_count, strict=False))
    previous = replace(round_.parameters.masked_round, decided_norms=RoundNorms(tuple(norms.items()), 1.0))
    config = replace(config, members=config.members[is_correct_trainer_removed:])
    parameters = MaskedArithmetic(genesis, config, previous=previous).parameters
    assert set(parameters.bounds.values()) == {2}
    assert parameters.select_clip_factor(round_.names[1], 1.0) == 1


def test_diverged_trainer_and_a_liar_coarsen_the_step_by_a_limited_factor():
    round_ = MaskedArithmetic(*create_config([1] * 4, (16,), initial_bound=2.0))
    norms = dict(zip(round_.names, [1.0, 2.0**15, 2.0**15], strict=False))
    assert round_.create_next(decide_norms(round_, norms)).parameters.step == 4 * 2 * 32 * 2 / 2**24


@pytest.mark.parametrize(("large_norm", "expected"), [(1.0, 2), (8.0, 16), (64.0, 54), (None, 54)])
def test_bound_of_a_large_trainer_follows_its_own_norm(large_norm, expected):
    genesis, config = create_config([81, 1, 1, 1], (16,))
    round_ = MaskedArithmetic(genesis, replace(config, rule="scaled_clipped_mean"))
    norms = [(name, 1.0) for name in round_.names[1:]] + [(round_.names[0], large_norm)] * bool(large_norm)
    previous = replace(round_.parameters.masked_round, decided_norms=RoundNorms(tuple(norms), 1.0))
    bounds = MaskedArithmetic(genesis, round_.config, previous=previous).parameters.bounds
    assert list(bounds.values()) == [expected, 2, 2, 2]


@pytest.mark.parametrize("growth", [1.0, 4.0])
def test_absent_large_trainer_leaves_the_others_a_fine_step(growth):
    genesis, config = create_config([57] + [1] * 9, (15_000_000,))
    config, parent = replace(config, rule="scaled_clipped_mean"), np.zeros(1)
    round_ = MaskedArithmetic(genesis, config, parent)
    norms = RoundNorms(tuple((name, 1.0) for name in round_.names[1:]), growth)
    previous = replace(round_.parameters.masked_round, decided_norms=norms)
    parameters = MaskedArithmetic(genesis, config, parent, previous=previous).parameters
    words = np.random.default_rng(0).normal(0, 15_000_000**-0.5, 10_000) / parameters.step
    assert np.linalg.norm(np.rint(words) - words) < 0.04 * np.linalg.norm(words)
    assert parameters.bounds[round_.names[0]] > 9
    weights = parameters.weights
    baseline = dict(norms.norms), growth
    assert parameters.bounds == independent_masking.compute_bounds(baseline, weights, 1, weights, 15_000_000)


def test_round_without_a_model_sets_the_baseline(first_round):
    next_round = first_round.create_next(
        decide_norms(first_round, create_norms(1)), has_model=False
    ).parameters
    assert (set(next_round.bounds.values()), next_round.masked_round.parent_norms) == ({8.0}, None)


def test_context_depends_on_the_round_the_config_and_the_baseline(first_round):
    genesis, config, previous = first_round.genesis, first_round.config, first_round.parameters.masked_round
    rounds = [
        first_round,
        MaskedArithmetic(genesis, config, number=2),
        MaskedArithmetic(genesis, replace(config, rule="scaled_clipped_mean")),
        MaskedArithmetic(genesis, config, previous=replace(previous, decided_norms=RoundNorms((), 2.0))),
    ]
    assert len({item.parameters.context for item in rounds}) == 4
