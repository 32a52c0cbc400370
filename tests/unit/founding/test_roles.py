"""The `roles` key of a configuration file, and the homes and genesis that follow from it."""

import pytest

from fedvault.adapters.reader import create_spec
from fedvault.errors import InvalidInputError
from fedvault.founding import ceremony
from fedvault.founding.settings import convert_settings
from fedvault.home.identity import read_public_file
from fedvault.local_cluster.creation import count_ports, create_cluster, create_default_settings
from fedvault.local_cluster.directory import ClusterDirectory
from tests.cluster.harness import SMALL_MODEL

TRAINER = {"name": "clinic", "roles": ["trainer"]}
AGGREGATOR = {"name": "neutral", "roles": ["aggregator"]}


def create_settings(*members, **keys):
    defaults = [{"name": f"member-{index}", "storage_nodes": 2} for index in range(4)]
    return convert_settings({"members": [*defaults, *members], **keys})


def found_cluster(directory, settings):
    return create_cluster(directory, settings, *create_spec(SMALL_MODEL), 10_000).config


def test_thresholds_follow_the_validators_and_the_trainers(tmp_path):
    trainers = [{"name": f"clinic-{index}", "roles": ["trainer"]} for index in range(6)]
    config = found_cluster(tmp_path, create_settings(*trainers, {"name": "notary", "roles": ["validator"]}))
    assert (len(config.validators), config.governance_threshold) == (5, 4)
    assert (config.total_weight, config.rounds.min_updates) == (10, 7)
    assert config.aggregators == ("member-0", "member-1", "member-2", "member-3")


def test_member_has_only_the_keys_and_ports_of_its_roles(tmp_path):
    settings = create_settings(TRAINER, AGGREGATOR, {"name": "archive", "roles": ["storage"]})
    config, cluster = found_cluster(tmp_path, settings), ClusterDirectory(tmp_path)
    assert config.aggregators == ("neutral",)
    key_names = {path.stem for path in cluster.get_member_home("clinic").glob("keys/*")}
    assert key_names == {"admin", "submit", "client", "decryption"}
    processes = cluster.read_processes()
    assert len({process.address for process in processes}) == count_ports(settings)
    expected = ["neutral-aggregator", *(f"archive-storage-{index}" for index in range(4)), "inspector-0"]
    assert [item.name for item in processes if not item.member.startswith("member")] == expected


def test_trainers_use_no_ports():
    assert count_ports(create_default_settings(40, 1000)) == count_ports(create_default_settings(40))


def test_only_trainers_need_a_weight():
    assert convert_settings({"members": [TRAINER | {"weight": 5}, AGGREGATOR]}).members[1].weight is None


@pytest.mark.parametrize(
    ("member", "aggregators", "expected"),
    [
        (TRAINER | {"roles": []}, None, r"members\[4\].roles is \[\], expected one or more of trainer"),
        (TRAINER | {"roles": ["training"]}, None, r"roles\[0\] is 'training', expected one of"),
        (TRAINER | {"roles": ["trainer", "trainer"]}, None, "each once"),
        (TRAINER | {"roles": 1}, None, r"members\[4\].roles"),
        (TRAINER | {"storage_nodes": 1}, None, "expected storage in"),
        (TRAINER | {"aggregator_machines": 2}, None, "expected aggregator in"),
        (AGGREGATOR | {"weight": 2}, None, "expected trainer in"),
        (TRAINER, ["clinic"], "aggregation.aggregators includes 'clinic'"),
        (AGGREGATOR, ["member-0"], "does not include 'neutral'"),
        (AGGREGATOR, "members", "does not include 'neutral'"),
    ],
)
def test_contradictory_roles_are_refused(tmp_path, member, aggregators, expected):
    with pytest.raises(InvalidInputError, match=expected):
        found_cluster(tmp_path, create_settings(member, aggregation={"aggregators": aggregators}))


def test_public_file_cannot_claim_other_roles_than_the_configuration(tmp_path):
    found_cluster(tmp_path, create_settings(AGGREGATOR | {"roles": ["aggregator", "trainer"]}))
    organizations = list(map(read_public_file, tmp_path.glob("*/*/public.json")))
    with pytest.raises(InvalidInputError, match=r"roles is \[\], expected \['trainer'\] as in its public"):
        ceremony.assemble_draft(organizations, create_settings(AGGREGATOR), *create_spec(SMALL_MODEL))


def test_roles_default_to_those_of_the_public_file(tmp_path):
    notary = {"name": "notary", "roles": ["validator", "aggregator"]}
    organizations = found_cluster(tmp_path, create_settings(TRAINER, notary)).organizations
    trainers = [f"member-{index}" for index in range(4)]
    entries = [{"name": name, "weight": 7} for name in (*trainers, "clinic")] + [{"name": "notary"}]
    settings = convert_settings({"members": entries, "aggregation": {"aggregators": "members"}})
    config = ceremony.assemble_draft(organizations, settings, *create_spec(SMALL_MODEL)).config
    assert [member.roles for member in config.members[4:]] == [("trainer",), ("validator",)]
    assert (config.total_weight, list(config.aggregators)) == (35, trainers)


def test_masked_default_names_the_aggregators_if_a_trainers_servers_include_none(tmp_path):
    archive = {"name": "archive", "roles": ["trainer", "storage"]}
    config = found_cluster(tmp_path / "default", create_settings(archive))
    assert config.is_masked and not config.members_aggregate
    assert (config.aggregators, config.aggregator_threshold) == (tuple(f"member-{i}" for i in range(4)), 3)
    with pytest.raises(InvalidInputError, match="but archive lacks it; list the aggregators"):
        found_cluster(tmp_path / "refused", create_settings(archive, aggregation={"aggregators": "members"}))
