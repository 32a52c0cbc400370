"""Rounds with more aggregators than one committee, and with aggregators of several machines."""

from dataclasses import replace

import pytest

from fedvault.aggregation.partitions import plan_partitions
from tests.cluster.governance_support import execute_proposal, read_head
from tests.cluster.harness import PRIVACIES, write_sliced_layout
from tests.support.faulty_aggregators import (
    limit_slice_memory,
    report_measurements_only,
    shorten_overdue_timeout,
    stay_silent,
    stop_computing,
)
from tests.support.faulty_rounds import MANUAL_CLOSE, ControlledRound
from tests.support.faulty_servers import run_faulty, spawn_faulty


def test_rounds_finish_with_f_members_down_that_are_a_whole_committee(create_cluster, tmp_path):
    cluster = create_cluster(
        16,
        storage_nodes=1,
        layout=write_sliced_layout(tmp_path, 8),
        aggregation={"aggregators": "members"},
        storage={"data_shards": 2, "parity_shards": 5},
        rounds=MANUAL_CLOSE,
    )
    committee = plan_partitions(cluster.genesis, cluster.genesis.config)[0].organizations
    assert len(committee) == 5
    current = ControlledRound(cluster)
    current.scale_update("member-07", 100)
    current.submit_updates(cluster.members[1:])
    cluster.kill(*(name for member in committee for name in cluster.list_names(member=member)))
    current.close()
    current.check_model(cluster.members[1:])
    ControlledRound(cluster).finish([member for member in cluster.members if member not in committee])
    absent = {item.member for item in current.auditor.list_records() if item.kind == "absence"}
    assert len(absent & committee) >= 3
    assert current.auditor.list_evidence() == []


@pytest.fixture(scope="module")
def six_aggregators(create_module_cluster):
    """The payload has one slice, so one aggregator is outside the only committee."""
    aggregation = {"aggregators": "members"}
    cluster = create_module_cluster(
        6, storage_nodes=1, aggregation=aggregation, rounds=MANUAL_CLOSE, start=False
    )
    for role in ("validator", "aggregator"):
        spawn_faulty(cluster, shorten_overdue_timeout, cluster.list_names(role), [])
    cluster.start()
    return cluster


def check_overdue_round(current):
    """The ledger names no aggregator."""
    kinds = {item.kind for item in current.auditor.list_records() if item.round_number == current.number}
    assert "overdue" in kinds and "absence" not in kinds
    assert current.auditor.list_evidence() == []


@pytest.mark.parametrize("behavior", [stay_silent, stop_computing])
def test_aggregators_that_answer_probes_and_do_no_work_are_replaced(six_aggregators, behavior):
    cluster = six_aggregators
    (partition,) = plan_partitions(cluster.genesis, cluster.genesis.config)
    idle_members = sorted(partition.organizations)[:3]
    with run_faulty(cluster, behavior, [f"{member}-aggregator" for member in idle_members]):
        current = ControlledRound(cluster)
        current.finish()
    check_overdue_round(current)


def test_committee_grows_although_a_liar_shows_its_working_members_an_agreement(six_aggregators, tmp_path):
    cluster = six_aggregators
    (partition,) = plan_partitions(cluster.genesis, cluster.genesis.config)
    *idle_members, first, second = sorted(partition.organizations)
    liar, *full_names = (f"{member}-aggregator" for member in idle_members)
    with (
        run_faulty(cluster, limit_slice_memory, full_names, 0, tmp_path),
        run_faulty(cluster, report_measurements_only, [liar], first, second),
    ):
        current = ControlledRound(cluster)
        current.finish()
    check_overdue_round(current)


@pytest.mark.parametrize("privacy", PRIVACIES)
def test_model_is_independent_of_machines_and_link_rates(create_cluster, tmp_path):
    members = [
        {"name": f"member-{index:02}", "aggregator_machines": machine_count, "link_mbit": link_mbit}
        for index, (machine_count, link_mbit) in enumerate([(3, 1000), (1, 200), (2, 10000), (1, 1000)])
    ]
    aggregation = {"aggregators": [member["name"] for member in members[:3]]}
    layout = write_sliced_layout(tmp_path, 19)
    first_cluster, cluster = (
        create_cluster(members, layout=layout, aggregation=aggregation, rounds=MANUAL_CLOSE) for _ in range(2)
    )
    first = ControlledRound(first_cluster)
    first.scale_update("member-03", 100)
    expected = first.finish()
    execute_proposal(
        cluster, "--keep-machines", "member-00", 1, "--link-mbit", "member-01", 40000, "--rollback", 0
    )
    genesis = cluster.genesis
    assert len(plan_partitions(genesis, read_head(cluster).config)) < len(
        plan_partitions(genesis, genesis.config)
    )
    second = ControlledRound(cluster)
    second.updates, cluster.scaled_members = first.updates, first_cluster.scaled_members
    model = second.finish()
    assert model.fingerprint == expected.fingerprint
    for actual, item in zip(model.manifest.inputs, expected.manifest.inputs, strict=True):
        # Another consortium has other masks.
        assert replace(actual, fingerprint=item.fingerprint) == item
        assert (actual.fingerprint == item.fingerprint) == (not genesis.config.is_masked)
