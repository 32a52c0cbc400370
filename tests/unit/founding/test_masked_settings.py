"""The founding of a local cluster with masked rounds."""

import numpy as np
import pytest

from fedvault.adapters.reader import create_spec
from fedvault.errors import InvalidInputError
from fedvault.formats.model_formats import select_default_delta_bits
from fedvault.founding.settings import convert_settings
from fedvault.home.directory import Home
from fedvault.local_cluster.creation import create_cluster
from fedvault.local_cluster.directory import ClusterDirectory
from fedvault.local_cluster.synthetic import load_layout
from tests.cluster.harness import SMALL_MODEL, write_small_layout
from tests.support.state_dicts import create_state, save_checkpoint


def found_cluster(directory, member_count=4, rounds=None, **aggregation):
    members = [{"name": f"member-{index:02}", "storage_nodes": 2} for index in range(member_count)]
    table = {"members": members, "rounds": rounds or {}, "aggregation": aggregation}
    return create_cluster(directory, convert_settings(table), *create_spec(SMALL_MODEL), 3000).config


@pytest.mark.parametrize(("member_count", "inspector_count", "min_updates"), [(4, 1, 3), (10, 3, 7)])
def test_masked_defaults(tmp_path, member_count, inspector_count, min_updates):
    config = found_cluster(tmp_path, member_count)
    names = [f"inspector-{index}" for index in range(inspector_count)]
    assert config.is_masked and config.members_aggregate and list(config.active_inspectors) == names
    assert (config.rounds.min_updates, config.rounds.replayer) == (min_updates, "auditor-0")
    processes = ClusterDirectory(tmp_path).read_processes()
    assert [item.name for item in processes if item.role == "inspector"] == names
    home = Home(tmp_path / "inspectors" / "inspector-0")
    assert home.genesis.config == config
    roles = {
        path.stem: config.identities[home.list_public_keys(path.stem)[0]].role
        for path in home.key_directory.iterdir()
    }
    assert roles == {"admin": "admin", "client": "operator", "inspector": "inspector"}


def test_member_and_auditor_inspect_only_with_an_accepted_risk(tmp_path):
    names = ["member-01", "auditor-0", "neutral"]
    with pytest.raises(
        InvalidInputError, match=r"auditor-0, member-01 would inspect.*accept_reading_inspectors"
    ):
        found_cluster(tmp_path / "refused", inspectors=names)
    found_cluster(tmp_path / "accepted", inspectors=names, accept_reading_inspectors=True)
    cluster = ClusterDirectory(tmp_path / "accepted")
    processes = [item for item in cluster.read_processes() if item.role == "inspector"]
    assert [item.name for item in processes] == ["member-01-inspector", "auditor-0-inspector", "neutral"]
    assert all(Home(cluster.get_home(item.member)).get_key_path("inspector").exists() for item in processes)


@pytest.mark.parametrize(
    "settings",
    [{"rule": "mean"}, {"rule": "trimmed_mean"}, {"rounds": {"min_updates": 2}}, {"inspectors": []}],
)
def test_settings_that_cannot_be_masked_are_refused_unless_they_say_plaintext(tmp_path, settings):
    with pytest.raises(
        InvalidInputError, match=r'in masked rounds, or privacy = "plaintext" \(--privacy plai'
    ):
        found_cluster(tmp_path, **settings)
    assert not found_cluster(tmp_path, privacy="plaintext", **settings).is_masked


def test_model_that_an_inspectors_sums_reveal_is_refused(tmp_path):
    members = [{"name": f"member-{index:02}"} for index in range(4)]
    settings = convert_settings({"members": members})
    with pytest.raises(InvalidInputError, match=r"is 2232, expected at least 2240 .* learns 256 sums"):
        create_cluster(tmp_path / "cluster", settings, *load_layout(write_small_layout(tmp_path, 279)), 3000)


def test_delta_of_8_bits_is_refused_only_for_running_statistics(tmp_path):
    members = [{"name": f"member-{index:02}", "storage_nodes": 2} for index in range(4)]
    settings = convert_settings({"members": members, "aggregation": {"delta_bits": 8}})
    model = save_checkpoint(tmp_path / "model-0", state := create_state())
    with pytest.raises(InvalidInputError, match="delta_bits is 8, expected 16 for a model with running"):
        create_cluster(tmp_path / "refused", settings, *create_spec(model), 3000)
    save_checkpoint(model, {name: item for name, item in state.items() if "running" not in name})
    assert (
        create_cluster(tmp_path / "cluster", settings, *create_spec(model), 3000).config.rounds.delta_bits
        == 8
    )


@pytest.mark.parametrize(
    ("column_count", "aggregation", "expected"),
    [
        (2**19, {}, 8),
        (2**19 - 1, {}, 16),
        (2**19, {"delta_bits": 16}, 16),
        (2**19, {"privacy": "plaintext"}, 16),
    ],
)
def test_large_adapter_has_8_delta_bits_by_default(tmp_path, column_count, aggregation, expected):
    members = [{"name": f"member-{index:02}", "storage_nodes": 2} for index in range(4)]
    settings = convert_settings({"members": members, "aggregation": aggregation})
    model = load_layout(write_small_layout(tmp_path, column_count))
    assert create_cluster(tmp_path / "cluster", settings, *model, 3000).config.rounds.delta_bits == expected


def test_large_model_that_may_have_running_statistics_has_16_delta_bits_by_default(tmp_path):
    state = create_state() | {"large.weight": np.ones((2**11, 2**11), np.float16)}
    assert select_default_delta_bits(create_spec(save_checkpoint(tmp_path, state))[0]) == 16
    save_checkpoint(tmp_path, {name: item for name, item in state.items() if "running" not in name})
    assert select_default_delta_bits(create_spec(tmp_path)[0]) == 8
    (tmp_path / "config.json").unlink()
    assert select_default_delta_bits(create_spec(tmp_path / "model.safetensors")[0]) == 16


def test_weights_that_g_members_expose_are_refused_only_with_masks(tmp_path):
    weights = [5000] * 3 + [10] * 4
    members = [{"name": f"member-{index:02}", "weight": weight} for index, weight in enumerate(weights)]

    def found_weighted_cluster(name, **aggregation):
        table = {"members": members, "rounds": {"min_updates": 6}, "aggregation": aggregation}
        create_cluster(tmp_path / name, convert_settings(table), *create_spec(SMALL_MODEL), 3000)

    with pytest.raises(InvalidInputError, match="recover the update of member-00, member-01, member-02 from"):
        found_weighted_cluster("refused", privacy="masked")
    found_weighted_cluster("accepted", privacy="masked", accept_exposed_updates=True)
    found_weighted_cluster("plaintext", privacy="plaintext")
