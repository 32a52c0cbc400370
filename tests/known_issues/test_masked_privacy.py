"""Where a masked round discloses more than a sum of unknown updates."""

from contextlib import suppress

import numpy as np

from fedvault import Client, RefusedError
from fedvault.masking.concentration import check_concentration
from fedvault.masking.dither import dither_update
from fedvault.masking.projection import project_slices
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT, copy_home
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.interrupted_submissions import create_near_copy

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


@known_issue
def test_first_step_of_adam_after_a_programs_own_momentum_has_noise():
    generator = np.random.default_rng(0)
    parent, momentum = generator.normal(0, 1e-3, (2, COUNT)).astype(np.float32)
    update = parent + momentum + generator.choice(np.float32([-1e-3, 1e-3]), COUNT)
    if np.array_equal(dither_update(update, parent, bytes(32))[0:COUNT], update):
        raise KnownIssueError("the update has no noise")


@known_issue
def test_restored_home_refuses_a_near_copy_of_a_dithered_update(create_cluster, tmp_path):
    cluster, generator = create_cluster(aggregation={"privacy": "masked"}), np.random.default_rng(0)
    home = copy_home(cluster.get_home("member-00"), tmp_path / "home")
    parent = (client := cluster.get_client("member-00")).get_model()
    update = {
        name: values + generator.choice(np.float32([-1e-3, 1e-3]), values.shape)
        for name, values in parent.tensors.items()
    }
    client.submit_update(update, parent=parent, timeout=TIMEOUT)
    cluster.run_round(cluster.members[1:])
    execute_proposal(cluster, "--rollback", 0)
    with Client(home) as restored, suppress(RefusedError):
        restored.submit_update(create_near_copy(update), parent=parent, timeout=TIMEOUT)
        raise KnownIssueError("the near copy is saved")
