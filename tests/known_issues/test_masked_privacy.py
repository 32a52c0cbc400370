"""Where a masked round discloses more than a sum of unknown updates."""

import numpy as np

from fedvault.masking.concentration import check_concentration
from fedvault.masking.projection import project_slices
from tests.known_issues.support import KnownIssueError, known_issue

COUNT = 2240


@known_issue
def test_inspector_cannot_estimate_a_dominant_value():
    words = np.random.default_rng(0).integers(-100, 100, COUNT, np.int32)
    words[7] = 50_000
    check_concentration(words.astype(np.float32), np.zeros(COUNT, np.float32))
    sums, column = (
        np.frombuffer(project_slices(bytes(32), [(0, item.view(np.uint32))]), "<i4").astype(float)
        for item in (words, (np.arange(COUNT) == 7).astype(np.int32))
    )
    if (error := abs(sums @ column / (column @ column) / words[7] - 1)) < 0.1:
        raise KnownIssueError(f"the estimate has a relative error of {error:.3f}")
