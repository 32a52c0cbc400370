"""Known issues of the aggregation rule and of a round's inputs."""

import numpy as np

from fedvault.aggregation.rules import compute_clip_factors
from fedvault.coordination.inputs import UNREADABLE_SECONDS
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.coordinated_round import find_signature_time


def compute_model_step(deltas):
    factors = compute_clip_factors("scaled_clipped_mean", np.abs(deltas).tolist(), [1] * len(deltas))
    return float(np.mean(np.multiply(factors, deltas)))


@known_issue
def test_negated_update_cancels_no_correct_one():
    """An update that changes nothing costs its own share of the step. No update should cost more."""
    assert compute_model_step([1.0, 1.0, 1.0, 0.0]) == 0.75
    if (step := compute_model_step([1.0, 1.0, 1.0, -100.0])) == 0.25:
        raise KnownIssueError("one update scaled by -100 cancels two of three correct ones")
    assert step >= 0.75


@known_issue
def test_silent_holders_delay_a_round_no_longer_than_refusing_ones():
    """A read from a silent holder fails after 20 s."""
    refusing_seconds = find_signature_time(lambda job, start: (start, start))
    silent_seconds = find_signature_time(lambda job, start: (start + 20 * (not job.uses_peers), start))
    assert refusing_seconds <= UNREADABLE_SECONDS + 1 and silent_seconds <= 45
    if silent_seconds > refusing_seconds:
        raise KnownIssueError(f"the exclusion takes {silent_seconds} s instead of {refusing_seconds} s")
