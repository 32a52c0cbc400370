"""The precision of small trainers' updates beside a large trainer."""

import numpy as np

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
