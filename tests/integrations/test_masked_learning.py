"""A short run of benchmarks.masked_learning: masks and their clipping cost no learning."""

import pytest

pytest.importorskip("peft")

from benchmarks.masked_learning import OUTLIER_FACTOR, compute_reference_losses, run_masked_rounds
from benchmarks.topic_classification import TEXT_DIRECTORY, Scenario

pytestmark = pytest.mark.skipif(not TEXT_DIRECTORY.is_dir(), reason="needs Debian's fortunes")
SEED, ROUND_COUNT = 1, 4


def test_unequal_members_with_warmup_reach_the_loss_of_fedavg(tmp_path):
    scenario = Scenario((400, 40, 8, 4))
    initial_loss, *_, expected = compute_reference_losses(scenario, SEED, ROUND_COUNT)
    manifests, losses = zip(*run_masked_rounds(scenario, SEED, ROUND_COUNT, tmp_path), strict=True)
    assert {(item.privacy, len(item.inputs)) for item in manifests} == {("masked", 4)}
    assert expected < 0.95 * initial_loss
    assert losses[-1] == pytest.approx(expected, rel=0.002)


def test_member_with_5_times_the_norm_is_included_and_clipped_from_its_second_round(tmp_path):
    rounds = run_masked_rounds(Scenario((32,) * 5), SEED, ROUND_COUNT, tmp_path, OUTLIER_FACTOR)
    manifests = [manifest for manifest, _ in rounds]
    for manifest in manifests[1:]:
        assert [item.clip_factor < 1 for item in manifest.inputs] == [False] * 4 + [True], manifest
