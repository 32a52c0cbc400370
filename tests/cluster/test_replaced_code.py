"""A round that a node's change ends is like any other round without a model."""

import pytest

from fedvault import RefusedError
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT, run_cli
from tests.support.storage import set_node_states


def test_members_and_auditors_continue_after_a_drain_ends_the_round(create_cluster, tmp_path):
    cluster = create_cluster(storage={"data_shards": 4, "parity_shards": 4})
    client, update = cluster.get_client("member-00"), cluster.create_update("member-00", 1)
    client.submit_update(update, 1, timeout=TIMEOUT)
    execute_proposal(cluster, "--set", "data_shards", 2)
    set_node_states(cluster, ["member-03-storage-0"], "draining")
    with pytest.raises(RefusedError, match="round 1 has no model"):
        client.wait_for_model(1, TIMEOUT)
    certificate = client.submit_update(update, 2, timeout=TIMEOUT)
    model = cluster.run_round(cluster.members[1:])
    assert (model.round_number, model.manifest.inputs[0].fingerprint) == (2, certificate.fingerprint)
    bundle = tmp_path / "bundle"
    cluster.run_cli("audit", "export", "--round", 1, "--last-round", 2, "--output", bundle)
    assert "a node's change" in run_cli("audit", "verify", bundle, "--genesis", cluster.genesis_path).stdout
