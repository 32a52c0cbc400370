"""A minority of the aggregators lies. The right model is certified, and a wrong attestation is evidence."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from fedvault import Client
from tests.cluster.harness import PRIVACIES, wait_until, write_sliced_layout
from tests.support import faulty_aggregators as behaviors
from tests.support.faulty_rounds import MANUAL_CLOSE, ControlledRound
from tests.support.faulty_servers import count_faults, run_faulty


@pytest.fixture(scope="module", params=PRIVACIES)
def shared_cluster(create_module_cluster, tmp_path_factory, request):
    layout = write_sliced_layout(tmp_path_factory.mktemp("layout"), 11)
    aggregation = {"aggregators": [f"member-{index:02}" for index in range(5)], "threshold": 3}
    aggregation["privacy"] = request.param
    return create_module_cluster(
        5, layout=layout, aggregation=aggregation, rounds=MANUAL_CLOSE | {"min_updates": 3}
    )


@pytest.mark.parametrize(
    "behavior",
    [
        behaviors.attest_wrong_model,
        behaviors.attest_wrong_manifest,
        behaviors.omit_input_without_certifying,
        behaviors.include_revoked_input,
    ],
)
def test_two_colluding_aggregators_certify_nothing_and_leave_evidence(shared_cluster, tmp_path, behavior):
    cluster, hold_path = shared_cluster, tmp_path / "DescribeModel"
    names = cluster.list_names("aggregator")
    faulty, delayed = names[:2], names[-1:]
    hold_path.touch()
    with run_faulty(cluster, behavior, faulty), run_faulty(cluster, behaviors.hold_jobs, delayed, tmp_path):
        current = ControlledRound(cluster)
        fault_counts = {name: count_faults(cluster, name) for name in faulty + delayed}
        current.submit_updates()
        cluster.get_client("member-04").revoke_update(current.number, "test")
        current.close()
        # Without the third correct aggregator's manifest, the round lasts until the faulty ones attest.
        wait_until(lambda: all(count_faults(cluster, name) > count for name, count in fault_counts.items()))
        assert current.auditor.get_round(current.number).state == "closed"
        hold_path.unlink()
        current.check_model(cluster.members[:4])
        wait_until(lambda: len(current.list_evidence()) >= 2)
    assert sorted(current.list_evidence()) == [
        ("conflicting_attestation", name) for name in cluster.members[:2]
    ]


@pytest.mark.parametrize(
    "behavior",
    [
        behaviors.stay_silent,
        behaviors.stop_after_measuring,
        behaviors.report_wrong_measurements,
        behaviors.report_unreadable_inputs,
    ],
)
def test_standbys_take_over_from_two_aggregators_with_false_or_missing_reports(shared_cluster, behavior):
    cluster = shared_cluster
    with run_faulty(cluster, behavior, cluster.list_names("aggregator")[:2]):
        for _ in range(2):
            current = ControlledRound(cluster)
            current.scale_update("member-03", 100)
            current.finish()
            assert current.list_evidence() == []


@pytest.mark.parametrize(
    "behavior",
    [behaviors.corrupt_chunks, behaviors.stall_chunks, behaviors.stall_publication, behaviors.abuse_permits],
)
def test_model_is_stored_although_two_of_its_three_signers_obstruct_it(shared_cluster, tmp_path, behavior):
    cluster, hold_path = shared_cluster, tmp_path / "CertifyModel"
    names = cluster.list_names("aggregator")
    faulty = names[:2]
    cluster.kill(*names[3:])
    hold_path.touch()
    with (
        run_faulty(cluster, behavior, faulty),
        run_faulty(cluster, behaviors.hold_jobs, names[2:3], tmp_path),
    ):
        current = ControlledRound(cluster)
        fault_counts = {name: count_faults(cluster, name) for name in names[:3]}
        current.submit_updates()
        current.close()
        with Client(cluster.get_home("member-04")) as reader, ThreadPoolExecutor() as threads:
            # A new client suspects no aggregator, and reads from them before the certification.
            early_read = threads.submit(current.check_model, reader=reader)
            wait_until(
                lambda: all(count_faults(cluster, name) > count for name, count in fault_counts.items())
            )
            hold_path.unlink()
            model = early_read.result()
        cluster.kill(*names)
        assert current.auditor.get_model(current.number).fingerprint == model.fingerprint
    cluster.start()
