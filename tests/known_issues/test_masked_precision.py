"""Where a masked sum has too little precision, and where it has too much."""

from itertools import product

import numpy as np

from fedvault.masking.deltas import apply_delta, encode_delta
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.masked_arithmetic import MaskedArithmetic, create_config


@known_issue
def test_small_updates_of_light_trainers_survive_the_first_round():
    round_ = MaskedArithmetic(*create_config([57] + [1] * 9, (2**20,)))
    updates = {name: round_.create_update(index, 2e-5) for index, name in enumerate(round_.names[1:8])}
    model = round_.compute_model({name: round_.mask_update(name, item) for name, item in updates.items()})
    expected = np.mean(list(updates.values()), axis=0, dtype=np.float64)
    error = np.linalg.norm(model - expected) / np.linalg.norm(expected - round_.parent)
    if error > 0.05:
        raise KnownIssueError(f"the model's change has a relative error of {error:.2f}")


@known_issue
def test_small_running_variance_survives_beside_a_changed_weight():
    """A row has a weight that changes by 0.1, and a variance with a fresh one's scale that falls to 0.001."""
    parent = np.array([0.5, 0.003 / 1024], np.float32)
    expected, mean_step = np.array([0.6, 0.001 / 1024]), 2.0**-30
    delta = encode_delta(parent, np.rint((expected - parent) / mean_step).astype(np.int32), mean_step, 16)
    apply_delta(parent, delta, model := np.empty_like(parent), 16)
    if (ratio := model[1] / expected[1]) > 1.1:
        raise KnownIssueError(f"the variance is {ratio:.1f} times the mean of the updates")


@known_issue
def test_model_does_not_separate_two_bfloat16_updates():
    """The third input is that of the reader. Each value changes by at most 3 units of bfloat16."""
    weights, unit, generator = [1000, 1213, 1571], 2.0**-13, np.random.default_rng(0)
    round_ = MaskedArithmetic(*create_config(weights, (2**14,)))
    changes = generator.integers(-3, 4, (3, len(round_.parent)))
    updates = dict(zip(round_.names, (round_.parent + unit * changes).astype(np.float32), strict=True))
    model = round_.compute_model({name: round_.mask_update(name, item) for name, item in updates.items()})
    total = (model - round_.parent.astype(np.float64)) / unit * sum(weights) - weights[0] * changes[0]
    candidates = np.array(list(product(range(-3, 4), repeat=2)))
    estimates = candidates[np.abs(total[:, None] - candidates @ weights[1:]).argmin(axis=1)]
    if (share := np.mean(changes[1:] == estimates.T)) > 0.5:
        raise KnownIssueError(f"{share:.0%} of the other updates' values follow from the model")
