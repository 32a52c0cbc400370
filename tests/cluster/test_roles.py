"""Running consortia whose organizations have only some of the roles."""

import shutil
from functools import partial

import pytest

from fedvault.errors import RefusedError
from fedvault.formats.blobs import MODEL_MEMBER
from tests.cluster.governance_support import execute_proposal, read_head, read_shard
from tests.cluster.harness import THREE_AGGREGATORS, TIMEOUT, run_cli, run_cluster, write_small_layout

TRAINERS = ["clinic-0", "clinic-1", "member-00", "member-01", "member-02"]
MEMBERS = [
    *({"name": name} for name in TRAINERS[2:]),
    *({"name": name, "roles": ["trainer"]} for name in TRAINERS[:2]),
    {"name": "notary", "roles": ["validator"]},
    {"name": "archive", "roles": ["storage"]},
    {"name": "neutral", "roles": ["aggregator"]},
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A cluster after two rounds, which closed early. Its trainers may read every update."""
    with run_cluster(
        tmp_path_factory.mktemp("roles") / "cluster", MEMBERS, update_readers="members"
    ) as value:
        for _ in range(2):
            value.run_round(TRAINERS)
        yield value


def test_trainer_without_servers_gets_the_model_of_a_neutral_aggregator(cluster):
    assert cluster.list_names("aggregator") == ["neutral-aggregator"]
    assert cluster.list_names(member="clinic-0") == []
    model = cluster.get_client("clinic-0").wait_for_model(2, TIMEOUT)
    assert [item.member for item in model.manifest.inputs] == TRAINERS


def test_round_passes_its_audits(cluster, tmp_path):
    assert cluster.run_cli("audit", "replay", "--round", 2)["matches"]
    cluster.run_cli("audit", "export", "--round", 2, "--output", tmp_path / "bundle")
    result = run_cli("audit", "verify", tmp_path / "bundle", "--genesis", cluster.genesis_path, "--json")
    assert result.json["matches"]


@pytest.mark.parametrize("name", ["notary", "archive", "neutral"])
def test_member_that_does_not_train_reads_only_the_ledger(cluster, name):
    client = cluster.get_client(name)
    assert client.get_round().round_number == 3
    with pytest.raises(RefusedError, match="lacks the trainer role"):
        client.submit_update(cluster.create_update(name, 3), 3, timeout=TIMEOUT)
    with pytest.raises(RefusedError, match="may not read"):
        client.get_model(timeout=TIMEOUT)
    with pytest.raises(RefusedError, match="may not read"):
        client.get_update(2, "clinic-0", timeout=TIMEOUT)


@pytest.mark.parametrize("member", ["clinic-1", MODEL_MEMBER])
def test_holders_serve_shards_only_to_the_client_keys_of_trainers(cluster, member):
    read_shard(cluster, "clinic-0", "client", 2, member)
    for name in ("notary", "archive", "neutral"):
        with pytest.raises(RefusedError, match="may not read"):
            read_shard(cluster, name, "client", 2, member)


@pytest.mark.parametrize("name", ["clinic-0", "notary", "archive", "neutral"])
def test_doctor_finds_no_error(cluster, name):
    assert cluster.run_cli("doctor", "--timeout", TIMEOUT, home=name)["ok"]


def test_storage_organization_scrubs_its_nodes(cluster):
    assert "archive-storage-1" in str(cluster.run_cli("storage", "scrub", home="archive"))


def test_benchmark_adds_trainers(tmp_path):
    options = ["--members", 4, "--trainers", 7, "--rounds", 1, "--arrivals", "burst", "--json"]
    paths = ["--layout", write_small_layout(tmp_path, 512), "--directory", tmp_path / "cluster"]
    report = run_cli("bench", *options, *paths).json
    assert (report["validators"], len(report["rounds"][0]["saved_seconds"])) == (4, 7)


def test_trainer_cannot_start_a_server(cluster, tmp_path):
    result = cluster.run_cli(
        "serve", "validator", "--data-directory", tmp_path, home="clinic-0", expected_status=2
    )
    assert "with the roles trainer;" in result["message"]


def create_home(cluster, name, *options):
    home = cluster.get_member_home(name)
    run_cli("found", "member", "--home", home, "--name", name, "--region", "region-f", *options)
    shutil.copy(cluster.genesis_path, home)
    cluster.members.append(name)
    return home / "public.json"


def run_round(cluster):
    """Return the senders: the trainers that the round opened with."""
    head = read_head(cluster)
    model = cluster.run_round([name for name in head.round_config.trainers if name in head.config.trainers])
    return [item.member for item in model.manifest.inputs]


def test_organizations_join_with_one_role_and_change_roles_by_proposal(tmp_path):
    with run_cluster(tmp_path / "cluster", aggregation=THREE_AGGREGATORS) as cluster:
        ports = cluster.spare_ports
        execute_proposal(cluster, "--add", create_home(cluster, "clinic", "--role", "trainer"))
        run_round(cluster)
        cluster.run_cli("keys", "rotate", "submit", "client", "admin", home="clinic")
        assert "clinic" in run_round(cluster)

        options = ["--role", "aggregator", "--host", "127.0.0.1", "--base-port", ports[0]]
        addition = ["--add", create_home(cluster, "neutral", *options), "--add-role", "neutral", "aggregator"]
        options = [*addition, "--remove-role", "member-00", "aggregator", "--reason", "test"]
        number = cluster.run_cli("governance", "propose", *options, home="member-00")["number"]
        for name in ("member-01", "member-02"):
            status = cluster.run_cli("governance", "approve", number, home=name)
        assert (status["state"], status["threshold"], status["trainer_threshold"]) == ("open", 3, 4)
        assert cluster.run_cli("governance", "approve", number, home="clinic")["state"] == "executed"

        add_node = partial(cluster.run_cli, "governance", "add-node", f"127.0.0.1:{ports[3]}", home="clinic")
        assert "lacks the storage role" in add_node(expected_status=3)["message"]
        cluster.run_cli("governance", "register-validator", f"127.0.0.1:{ports[2]}", home="clinic")
        options = ["--add-role", "clinic", "validator", "--add-role", "clinic", "storage"]
        execute_proposal(cluster, *options, "--remove-role", "member-03", "trainer")
        add_node()
        started = run_cli("cluster", "start", cluster.directory, "--json").json["started"]
        assert sorted(started) == ["clinic-storage-0", "clinic-validator", "neutral-aggregator"]
        # The round now needs both of the new servers' signatures.
        cluster.kill("member-00-validator", "member-01-aggregator")
        assert run_round(cluster) == ["clinic", "member-00", "member-01", "member-02"]
        status = cluster.run_cli("governance", "status", home="neutral")
        assert (status["members"][-1]["roles"], status["members"][-1]["weight"]) == (["aggregator"], None)
        assert status["parameters"]["governance_threshold"] == 4
