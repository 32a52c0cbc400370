"""A minority of the aggregators lies. The right model is certified, and a wrong attestation is evidence."""

import pytest

from tests.cluster.harness import wait_until
from tests.support import faulty_aggregators as behaviors
from tests.support.faulty_rounds import MANUAL_CLOSE, ControlledRound
from tests.support.faulty_servers import count_faults, run_faulty


@pytest.fixture(scope="module")
def shared_cluster(create_module_cluster):
    aggregation = {"aggregators": [f"member-{index:02}" for index in range(5)], "threshold": 3}
    return create_module_cluster(5, aggregation=aggregation, rounds=MANUAL_CLOSE | {"min_updates": 3})


@pytest.mark.parametrize(
    "behavior", [behaviors.attest_wrong_model, behaviors.omit_input, behaviors.include_revoked_input]
)
def test_two_colluding_aggregators_certify_nothing_and_leave_evidence(shared_cluster, behavior):
    cluster = shared_cluster
    names = cluster.list_names("aggregator")
    faulty, delayed = names[:2], names[-1]
    with run_faulty(cluster, behavior, faulty):
        current, fault_counts = ControlledRound(cluster), [count_faults(cluster, name) for name in faulty]
        # Without the third correct aggregator, the round lasts until the faulty ones have attested.
        cluster.kill(delayed)
        current.submit_updates()
        cluster.get_client("member-04").revoke_update(current.number, "test")
        current.close()
        for name, fault_count in zip(faulty, fault_counts, strict=True):
            wait_until(lambda: count_faults(cluster, name) > fault_count)  # noqa: B023
        assert current.auditor.get_round(current.number).state == "closed"
        cluster.start(delayed)
        current.check_model(cluster.members[:4])
        wait_until(lambda: len(current.list_evidence()) >= 2)
    assert sorted(current.list_evidence()) == [
        ("conflicting_attestation", name) for name in cluster.members[:2]
    ]


def test_standbys_take_over_from_aggregators_that_stay_busy(shared_cluster):
    cluster = shared_cluster
    with run_faulty(cluster, behaviors.stay_busy, cluster.list_names("aggregator")[:2]):
        for _ in range(2):
            current = ControlledRound(cluster)
            current.submit_updates()
            current.close()
            current.check_model()


@pytest.mark.parametrize(
    ("behavior", "faulty_indexes"),
    [
        (behaviors.ignore_store_requests, [1, 2]),
        (behaviors.forge_receipts, [1, 2]),
        (behaviors.stall_publication, [0, 1]),
    ],
)
def test_model_is_stored_although_two_of_its_signers_do_not_upload(shared_cluster, behavior, faulty_indexes):
    cluster = shared_cluster
    names = cluster.list_names("aggregator")
    faulty = [names[index] for index in faulty_indexes]
    cluster.kill(*names[3:])
    with run_faulty(cluster, behavior, faulty):
        current, fault_counts = ControlledRound(cluster), [count_faults(cluster, name) for name in faulty]
        current.submit_updates()
        current.close()
        current.check_model()
        for name, fault_count in zip(faulty, fault_counts, strict=True):
            assert count_faults(cluster, name) > fault_count
    cluster.start()
