"""The ledger's tolerance at the full size of 40 validators."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from fedvault import UnavailableError
from tests.cluster.harness import TIMEOUT, write_small_layout
from tests.support.deferred_timeouts import defer_timeouts_to_stage
from tests.support.faulty_rounds import ControlledRound


def test_rounds_finish_with_13_validators_down_and_nothing_is_saved_with_14(create_cluster, tmp_path):
    members = [{"name": f"member-{index:02}", "storage_nodes": int(index < 18)} for index in range(40)]
    cluster = create_cluster(members, layout=write_small_layout(tmp_path))
    validators = cluster.list_names("validator")
    cluster.kill(*validators[:13])
    current = ControlledRound(cluster)
    with ThreadPoolExecutor(8) as executor:
        for member in cluster.members:
            cluster.get_client(member)
        list(executor.map(lambda member: current.submit_updates([member]), cluster.members))
    current.check_model()

    later = ControlledRound(cluster)
    cluster.kill(validators[13])
    with (
        defer_timeouts_to_stage("a quorum of"),
        pytest.raises(UnavailableError, match="timeout after 5 s while"),
    ):
        later.submit_updates(["member-39"], timeout=5)
    with (
        defer_timeouts_to_stage("a quorum of"),
        pytest.raises(UnavailableError, match="a quorum of 27 of 40 validators") as caught,
    ):
        later.auditor.get_round(timeout=2)
    assert caught.value.code == "no_quorum"
    assert [item for item in later.auditor.list_records("member-39") if item.round_number == 2] == []

    cluster.start(validators[13])
    later.submit_updates(["member-39", "member-00"])
    state = later.auditor.get_round(timeout=TIMEOUT)
    assert [entry.member for entry in state.updates] == ["member-39", "member-00"]
    assert later.auditor.list_evidence() == []
