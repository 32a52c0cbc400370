"""A consortium that an earlier release founded masks its task by one proposal."""

import pytest

from fedvault.local_cluster.ports import reserve_ports
from tests.cluster.governance_support import create_inspector, execute_proposal
from tests.cluster.harness import run_cli
from tests.compatibility.fixture_support import extract_fixture, read_expected
from tests.compatibility.write_fixture import open_cluster


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0"])
def test_task_of_an_earlier_release_becomes_masked(tmp_path, release):
    expected = read_expected(extract_fixture(release, tmp_path))
    with reserve_ports(1) as port, open_cluster(tmp_path / "cluster") as cluster:
        cluster.spare_ports = [port]
        cluster.start()
        execute_proposal(cluster, "--add", create_inspector(cluster, "notary"), "--privacy", "masked")
        assert run_cli("cluster", "start", cluster.directory, "--json").json["started"] == ["notary"]
        models = [cluster.run_round() for _ in range(3)]
        assert [model.manifest.privacy for model in models] == ["plaintext", "masked", "masked"]
        assert all(len(model.manifest.inputs) == 4 for model in models)
        rounds = ("--round", models[0].round_number, "--last-round", models[-1].round_number)
        assert cluster.run_cli("audit", "replay", *rounds)["matches"]
        assert cluster.get_client().get_model(1).fingerprint == expected["models"][1]["fingerprint"]
