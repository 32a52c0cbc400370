"""The default rule bounds each update by its member's size, and every auditor agrees."""

import pytest

from fedvault.local_cluster import reference
from tests.cluster.harness import TIMEOUT, run_cli
from tests.support import independent_verifier
from tests.support.faulty_rounds import ControlledRound

WEIGHTS = {"member-00": 1200, "member-01": 120, "member-02": 100, "member-03": 80}


@pytest.mark.parametrize("plan", [{}, {"steps": 5}], ids=["epochs", "steps"])
@pytest.mark.plaintext("it recomputes the plaintext clipping")
def test_longer_epoch_is_kept_and_a_scaled_update_is_clipped(create_cluster, tmp_path, plan):
    members = [{"name": name, "weight": weight} for name, weight in WEIGHTS.items()]
    cluster = create_cluster(members, plan=plan, aggregation={"accept_exposed_updates": True})
    for scale in (10, 1000):
        current = ControlledRound(cluster)
        current.scale_update("member-00", scale)
        current.submit_updates()
        model = current.auditor.wait_for_model(current.number, TIMEOUT)
        clipped = [item.member for item in model.manifest.inputs if item.clip_factor < 1]
        assert clipped == (["member-00"] if plan or scale == 1000 else [])
        expected = reference.compute_clipped_mean(
            current.parent.tensors, WEIGHTS, current.updates.get, scales_bounds=not plan
        )
        reference.check_model(model.tensors, expected)
        run_cli("audit", "replay", "--round", current.number, "--home", cluster.get_home())
        bundle = tmp_path / f"bundle-{scale}"
        run_cli(
            "audit", "export", "--round", current.number, "--output", bundle, "--home", cluster.get_home()
        )
        run_cli("audit", "verify", bundle, "--genesis", cluster.genesis_path)
        assert independent_verifier.verify_bundle(bundle, cluster.genesis_path) == {
            current.number: model.fingerprint
        }
