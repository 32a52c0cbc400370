"""A refused home cannot learn later validator keys, and reports no failure of a healthy consortium."""

from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import run_cli, wait_until

MEMBER = "member-03"


def test_refused_home_asserts_no_other_error_after_rotations_of_validator_keys(create_cluster):
    cluster = create_cluster(4, storage_nodes=1, storage={"data_shards": 1, "parity_shards": 1})
    options = "--home", cluster.get_home(MEMBER), "--json"

    def list_findings(level):
        findings = run_cli("doctor", *options, expected_status=None).json["findings"]
        return [item for item in findings if item["level"] == level and item["check"] != "host"]

    execute_proposal(cluster, "--suspend", MEMBER, "--accept-risks")
    for name in ("member-00", "member-01"):
        cluster.run_cli("keys", "rotate", "validator", home=name)
    wait_until(lambda: [item["condition"] for item in list_findings("error")] == ["access_refused"])
    wait_until(
        lambda: (
            "member-01 has an unknown key" in (error := read_error(options))["message"]
            and error["error"] == "timeout"
        )
    )

    # One authenticated refusal proves nothing.
    cluster.run_cli("keys", "rotate", "validator", home="member-02")
    wait_until(lambda: not list_findings("error"))
    wait_until(lambda: any("its owner is suspended" in item["message"] for item in list_findings("unknown")))


def read_error(options):
    return run_cli("governance", "list", *options, "--timeout", 3, expected_status=4).json
