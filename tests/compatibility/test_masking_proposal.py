"""A consortium that an earlier release founded masks a task by one proposal."""

import pytest

from fedvault.local_cluster.ports import reserve_ports
from tests.cluster.governance_support import create_inspector, execute_proposal
from tests.cluster.harness import run_cli
from tests.cluster.task_support import MASKABLE_MODEL, PARTICIPANT_OPTIONS, PARTICIPANTS, create_task
from tests.compatibility.fixture_support import extract_fixture, read_expected
from tests.compatibility.write_fixture import SLICED_TASK, open_cluster


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0"])
def test_task_of_an_earlier_release_becomes_masked(tmp_path, release):
    """The model of `default` is too small for masks. Release 0.1.0 has no other task, so it gets one."""
    expected = read_expected(extract_fixture(release, tmp_path))
    with reserve_ports(1) as port, open_cluster(tmp_path / "cluster") as cluster:
        cluster.spare_ports = [port]
        cluster.start()
        options = ("--add", create_inspector(cluster, "notary"), "--privacy", "masked")
        command = ("governance", "propose", "--task", "default", *options, "--reason", "test")
        refusal = cluster.run_cli(*command, home=PARTICIPANTS[0], expected_status=2)
        assert "value count is 512" in refusal["message"]
        if release == "0.1.0":
            create_task(cluster, SLICED_TASK, *PARTICIPANT_OPTIONS, model=MASKABLE_MODEL)
        execute_proposal(cluster, "--task", SLICED_TASK, *options)
        assert run_cli("cluster", "start", cluster.directory, "--json").json["started"] == ["notary"]
        saved = [item.member for item in cluster.get_client(task=SLICED_TASK).get_round().updates]
        models = [cluster.run_round([name for name in PARTICIPANTS if name not in saved], SLICED_TASK)]
        models += [cluster.run_round(PARTICIPANTS, SLICED_TASK) for _ in range(2)]
        assert [model.manifest.privacy for model in models] == ["plaintext", "masked", "masked"]
        assert all(len(model.manifest.inputs) == len(PARTICIPANTS) for model in models)
        rounds = ("--round", models[0].round_number, "--last-round", models[-1].round_number)
        assert cluster.run_cli("audit", "replay", "--task", SLICED_TASK, *rounds)["matches"]
        assert cluster.get_client().get_model(1).fingerprint == expected["models"][1]["fingerprint"]
