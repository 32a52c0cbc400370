"""The access log of a running cluster, whose servers log only errors otherwise."""

from collections import Counter
from datetime import datetime

import pytest

from fedvault.errors import RefusedError
from tests.cluster.governance_support import read_shard
from tests.cluster.harness import TIMEOUT, copy_home, run_cli, wait_until, write_sliced_layout
from tests.support.access_logs import read_events

VALIDATOR = "member-00-validator"
SLICE_COUNT = 12


@pytest.fixture(scope="module")
def cluster(create_module_cluster, tmp_path_factory):
    layout = write_sliced_layout(tmp_path_factory.mktemp("layout"), SLICE_COUNT)
    cluster = create_module_cluster(layout=layout, start=False)
    cluster.start(environment={"FEDVAULT_LOG_LEVEL": "error"})
    cluster.run_round()
    return cluster


def test_export_names_the_reader_of_every_update_at_each_holder(cluster, tmp_path):
    assert not read_events(cluster, "read", organization="auditor-0", blob="update")
    cluster.run_cli("audit", "export", "--round", 1, "--output", tmp_path / "bundle")
    for member in cluster.members:
        events = read_events(cluster, "read", organization="auditor-0", member=member)
        located = cluster.run_cli("storage", "locate", "--round", 1, "--member", member)
        senders = {event["process"] for event in events}
        assert senders <= {shard["node"] for shard in located["shards"]}
        assert len(senders) >= cluster.genesis.config.storage.code.data_shards
        for event in events:
            assert (event["key"], event["address"], event["task"], event["round"]) == (
                "client",
                "127.0.0.1",
                "default",
                1,
            )
            assert datetime.fromisoformat(event["time"]).tzinfo


def test_round_logs_its_readers_and_not_each_slice(cluster):
    reads = read_events(cluster, "read", round=1)
    assert {event["member"] for event in reads if event["key"] == "aggregator"} >= set(cluster.members)
    pulls = [event for event in reads if event["request"] == "read_model_shard"]
    assert {event["process"].split("-")[2] for event in pulls} == {"aggregator"}
    assert {event["blob"] for event in pulls} == {"model"}
    counts = Counter((item["process"], item["public_key"], item["request"], item["member"]) for item in reads)
    assert max(counts.values()) < SLICE_COUNT / 2


@pytest.mark.plaintext("a trainer is refused the update of another")
def test_refusals_name_the_blob_and_the_owner_of_a_replaced_key(cluster, tmp_path):
    with pytest.raises(RefusedError):
        read_shard(cluster, "member-01", "client", 1, "member-02")
    events = read_events(cluster, "refusal", organization="member-01", key="client", code="unauthorized")
    assert [event for event in events if "may not read" in event["reason"] and "member-02" in event["reason"]]
    assert not read_events(cluster, "read", organization="member-01", key="client", member="member-02")

    stolen = copy_home(cluster.get_home("member-03"), tmp_path / "stolen")
    (stolen / "keys" / "admin.key").unlink()
    old_key = cluster.genesis.config.members_by_name["member-03"].client_key.hex()
    cluster.run_cli("keys", "rotate", "client", home="member-03")

    def find_refusals():
        run_cli("round", "show", "--home", stolen, "--timeout", TIMEOUT, expected_status=None)
        return read_events(cluster, "refusal", public_key=old_key)

    assert {(event["organization"], event["key"]) for event in wait_until(find_refusals)} == {
        ("member-03", "client")
    }
    (change,) = wait_until(lambda: read_events(cluster, "change", VALIDATOR, old=old_key))
    assert change["setting"] == "members.member-03.client_key"


def test_validator_logs_address_changes_and_proposals_without_injected_lines(cluster):
    address = f"127.0.0.1:{cluster.spare_ports[0]}"
    cluster.run_cli("governance", "set-address", "storage-1", address, home="member-02")
    reason = (
        'x"}\n{"logger": "fedvault.access", "message": "read", "organization": "forged"}\u2028\x1b[2J'
        + 900 * "."
    )
    options = ["--set", "lost_after_seconds", "1h", "--reason", reason]
    number = cluster.run_cli("governance", "propose", *options, home="member-01")["number"]
    for name in ("member-02", "member-03"):
        status = cluster.run_cli("governance", "approve", number, home=name)
    (change,) = wait_until(
        lambda: read_events(cluster, "change", VALIDATOR, setting="storage.lost_after_seconds")
    )
    assert (change["old"], change["new"]) == (1800, 3600)
    (move,) = read_events(cluster, "change", VALIDATOR, new=address)
    assert move["setting"] == "members.member-02.storage_nodes.member-02-storage-1.endpoint.address"
    (proposal,) = read_events(cluster, "record", VALIDATOR, ledger_index=number)
    assert (proposal["kind"], proposal["organization"]) == ("proposal", "member-01")
    assert "lost_after_seconds = 3600" in proposal["description"]
    assert "forged" in proposal["description"] and not read_events(cluster, "read", organization="forged")
    assert cluster.read_log(VALIDATOR).replace("\n", "").isprintable()
    (approval,) = read_events(cluster, "record", VALIDATOR, ledger_index=status["executed_index"])
    assert (approval["organization"], approval["height"]) == ("member-03", change["height"])
