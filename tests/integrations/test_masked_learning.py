"""Short runs of benchmarks.masked_learning. test_known_issues.py has one with a dominant member."""

from contextlib import closing
from itertools import islice

import pytest

pytest.importorskip("peft")

from benchmarks.masked_learning import OUTLIER_FACTOR, SCENARIOS, compute_reference_losses, run_masked_rounds
from benchmarks.topic_classification import TEXT_DIRECTORY, Scenario

pytestmark = pytest.mark.skipif(not TEXT_DIRECTORY.is_dir(), reason="needs Debian's fortunes")
SEED, ROUND_COUNT = 1, 4


def test_warmup_of_forty_unequal_members_reaches_the_loss_of_fedavg(tmp_path):
    """These are the first 3 of the benchmark's 12 rounds."""
    initial_loss, *expected = compute_reference_losses(SCENARIOS["forty"], SEED, 12, last_round=3)
    with closing(run_masked_rounds(SCENARIOS["forty"], SEED, 12, tmp_path)) as rounds:
        manifests, losses = zip(*islice(rounds, 3), strict=True)
    assert {(item.privacy, len(item.inputs)) for item in manifests} == {("masked", 40)}
    assert expected[-1] < 0.95 * initial_loss
    assert losses == pytest.approx(expected, rel=0.002)


def test_member_with_5_times_the_norm_is_included_and_clipped_from_its_second_round(tmp_path):
    rounds = run_masked_rounds(Scenario((32,) * 5), SEED, ROUND_COUNT, tmp_path, OUTLIER_FACTOR)
    manifests = [manifest for manifest, _ in rounds]
    for manifest in manifests[1:]:
        assert [item.clip_factor < 1 for item in manifest.inputs] == [False] * 4 + [True], manifest
