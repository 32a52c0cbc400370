"""Where a masked sum has too little precision."""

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
def test_tiny_changes_of_a_large_model_survive_the_first_round():
    round_ = MaskedArithmetic(*create_config([1] * 4, (2**20,)))
    updates = {name: round_.create_update(index, 2e-7) for index, name in enumerate(round_.names)}
    model = round_.compute_model({name: round_.mask_update(name, item) for name, item in updates.items()})
    expected = np.mean(list(updates.values()), axis=0, dtype=np.float64)
    if (error := np.linalg.norm(model - expected) / np.linalg.norm(expected - round_.parent)) > 0.1:
        raise KnownIssueError(f"the model's change has a relative error of {error:.2f}")
