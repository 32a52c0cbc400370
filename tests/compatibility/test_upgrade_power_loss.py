"""Every server loses power during the upgrade from release 0.1."""

from itertools import product

from tests.cluster.harness import wait_until
from tests.compatibility.fixture_support import (
    check_upgraded_cluster,
    extract_fixture,
    read_expected,
)
from tests.compatibility.write_fixture import open_cluster
from tests.history.acknowledgements import record_acknowledgements, verify_acknowledgements
from tests.history.power_loss import mount_volumes
from tests.support.faulty_servers import count_faults, spawn_faulty
from tests.support.interrupted_upgrades import exit_at_commit
from tests.support.loop_volumes import use_private_mounts


def record_and_exit_at_commit(*step):
    record_acknowledgements("validator")
    exit_at_commit(*step)


@use_private_mounts
def test_upgrade_with_a_power_loss_around_each_commit_loses_nothing(tmp_path):
    expected = read_expected(extract_fixture("0.1.0", tmp_path))
    with open_cluster(tmp_path / "cluster") as cluster, mount_volumes(cluster) as power_supply:
        names, validators = cluster.list_names(), cluster.list_names("validator")
        fault_count = 0
        for step in product(("upgrade", "upgrade_3", "key_generation"), ("before", "after")):
            cluster.start(*cluster.list_names("storage"), *cluster.list_names("aggregator"), wait=False)
            spawn_faulty(cluster, record_and_exit_at_commit, validators, step)
            wait_until(lambda count=fault_count: count_faults(cluster, *validators) > count, interval=0.002)
            power_supply.cut_power(names)
            power_supply.restore_power(names)
            fault_count = count_faults(cluster, *validators)
            for name in validators:
                assert verify_acknowledgements(cluster, name)["losses"] == []
        cluster.start()
        check_upgraded_cluster(cluster, expected)
