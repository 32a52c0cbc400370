"""`doctor` and `monitor` in a masked consortium, also in an inspector's own home."""

from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import wait_until
from tests.cluster.monitoring_support import (
    fetch,
    fetch_metrics,
    run_doctor,
    run_monitor,
    wait_for_conditions,
)
from tests.support.masked_rounds import MASKED

INSPECTOR = "inspector-0"


def test_neutral_inspector_monitors_its_server(create_cluster):
    cluster = create_cluster(aggregation=MASKED)
    assert run_doctor(cluster, INSPECTOR) == (0, {})
    cluster.get_client("member-00").submit_update(cluster.create_update("member-00", 1), 1)
    with run_monitor(cluster.get_home(INSPECTOR)) as url:
        wait_until(lambda: fetch_metrics(url).get(("fedvault_inspector_approved_updates", INSPECTOR)) == 1)
        assert fetch(url, "/readyz/inspector")[0] == 200
        assert "Updates are masked" in fetch(url, "/")[1]
        cluster.kill(INSPECTOR)
        problems = wait_for_conditions(cluster, INSPECTOR, url, {"server_down", "too_few_inspectors"}, True)
        assert "`fedvault serve inspector " in problems["server_down"]["fix"]
        assert fetch(url, "/healthz/inspector")[0] == 503
    assert run_doctor(cluster, "member-00")[1].keys() == {"peer_down", "too_few_inspectors"}


def test_rotation_of_an_inspectors_key_is_no_failure(create_cluster):
    cluster = create_cluster(aggregation=MASKED)
    cluster.run_cli("keys", "rotate", "inspector", home=INSPECTOR)
    for _ in range(2):
        wait_until(lambda: run_doctor(cluster, INSPECTOR)[1].keys() == {"own_key_changed"})
        cluster.run_round()


def test_doctor_warns_of_a_member_that_inspects(create_cluster):
    cluster = create_cluster(
        aggregation=MASKED | {"inspectors": ["member-01"], "accept_reading_inspectors": True}
    )
    exit_status, problems = run_doctor(cluster, "member-00")
    assert (exit_status, list(problems)) == (0, ["privacy"])
    assert "member-01 can read every masked update" in problems["privacy"]["message"]


def test_only_the_masked_rounds_of_a_task_need_a_replay(create_cluster):
    cluster = create_cluster(aggregation={"privacy": "plaintext", "inspectors": [INSPECTOR]})
    execute_proposal(cluster, "--privacy", "masked")
    for _ in range(5):
        cluster.run_round()
    message = run_doctor(cluster, "member-00")[1]["round_unreplayed"]["message"]
    assert message.startswith("1 masked round(s) of task default have no replay, from round 2 on")
