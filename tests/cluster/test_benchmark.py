"""`fedvault bench`, and the test network that it runs on."""

import json
import os
import signal
import socket
import subprocess
import sys
from contextlib import ExitStack, suppress

import pytest

from fedvault.cli.bench_text import format_report
from fedvault.errors import IntegrityError
from fedvault.local_cluster.bench.checks import fetch_checked_model
from fedvault.local_cluster.bench.traffic import PLAIN_TRAFFIC, Traffic
from fedvault.local_cluster.directory import ClusterDirectory
from fedvault.local_cluster.synthetic import generate_update
from tests.cluster.harness import TIMEOUT, run_cli, wait_until, write_small_layout

MEMBERS = ["north", "east", "south", "west"]


@pytest.fixture(scope="module")
def require_namespaces():
    commands = (["unshare", *options, "--net", "true"] for options in ([], ["--user", "--map-root-user"]))
    if all(subprocess.run(command, capture_output=True).returncode for command in commands):
        pytest.skip("this machine does not permit network namespaces")
    if not os.access("/dev/net/tun", os.R_OK | os.W_OK):
        pytest.skip("this machine does not permit a TUN device in a network namespace")


@pytest.fixture
def arguments(tmp_path):
    config = tmp_path / "consortium.toml"
    config.write_text(
        'aggregation.privacy = "plaintext"\n'
        + "".join(
            f'[[members]]\nname = "{name}"\nweight = {weight}\nstorage_nodes = 2\n'
            for weight, name in enumerate(MEMBERS, 1)
        )
    )
    layout = write_small_layout(tmp_path, 2**14)
    return ["bench", "--config", config, "--layout", layout, "--directory", tmp_path / "cluster"]


@pytest.fixture
def run_probe(require_namespaces, pytestconfig):
    def run_named_probe(name):
        command = [sys.executable, "-m", "tests.support.network_probes", name]
        environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
        output = subprocess.check_output(command, cwd=pytestconfig.rootpath, env=environment, timeout=TIMEOUT)
        return json.loads(output)

    return run_named_probe


def read_namespace(pid):
    with suppress(OSError):
        return os.readlink(f"/proc/{pid}/ns/net")


def test_network_drops_the_share_of_packets_in_its_profile(run_probe):
    counts = run_probe("loss")
    # 10% of 5,000, within 5 standard deviations. The relay also drops some of the probe's markers.
    assert 394 <= counts["lost"] <= counts["reported"] <= 630


def test_segments_under_one_header_are_lost_independently(run_probe):
    counts = run_probe("segment_loss")
    assert counts["intact"] and counts["packets"] > 2**24 / 1448
    # 1% of 11,587 segments is 116. Losing a whole frame would resend several times as many.
    assert 60 <= counts["resent"] <= 2 * counts["lost"] and counts["lost"] < 0.015 * counts["packets"]


def test_packets_from_another_region_arrive_later_and_in_order(run_probe):
    assert run_probe("delay") == [f"{host} {index}" for host in ("sender", "distant") for index in range(3)]


def test_each_direction_of_a_link_has_its_own_limit(run_probe):
    result = run_probe("limits")
    slow_up_count, slow_down_count, fast_count = result["delivered"]
    assert 0 < slow_up_count < 50 and 0 < slow_down_count < 50 and fast_count == 50
    sender_drops, neighbor_drops, distant_drops = result["drops"]
    assert sender_drops[0] >= 50 - slow_up_count and distant_drops[1] >= 50 - slow_down_count
    assert [sender_drops[1], *neighbor_drops, distant_drops[0]] == [0] * 4
    assert [byte_count // 1400 for byte_count in result["bytes"][0]] == [slow_up_count, fast_count]


def test_partition_drops_only_the_packets_that_cross_it(run_probe):
    assert run_probe("partition") == {"within": 1, "across": 0}


def test_stock_hosts_use_cubic_although_the_sockets_request_bbr(run_probe):
    expected = {"algorithms": ["cubic"] * 4, "tcp_rmem": "4096 131072 6291456", "slow_start_after_idle": "1"}
    assert run_probe("stock_host") == expected


def test_round_with_realistic_traffic_crosses_every_link(require_namespaces, arguments, tmp_path):
    options = ["--network", "uneven", "--mtu", 1500, "--arrivals", "uneven", "--spread-seconds", 2]
    report = run_cli(*arguments, *options, "--rounds", 1, "--audit-reads-per-second", 2.5, "--json").json
    (entry,) = report["rounds"]
    assert 2**17 < report["update_bytes"] < 2**18
    assert entry["clipped_count"] == 1
    assert entry["audit_read_seconds"] and entry["packets"]["relayed_count"]
    assert entry["close_events"].keys() >= {f"last {kind} record committed" for kind in ("update", "close")}
    assert "sending shards to the storage nodes" in entry["submission_phases"]
    assert report["network"]["floors"]["members"].keys() == entry["members"].keys() == set(MEMBERS)
    used = {
        (use["host"], use["direction"]) for use in entry["links"] if use["bytes"] > report["update_bytes"]
    }
    assert used >= {("auditor-0", "down"), *((name, way) for name in MEMBERS for way in ("up", "down"))}
    assert entry["requests"]["storage"]["StoreShard"] >= len(MEMBERS)
    assert entry["role_bytes"]["member"]["sent_bytes"] > len(MEMBERS) * report["update_bytes"]
    assert not (tmp_path / "cluster").exists()
    text = "\n".join(format_report(report))
    assert "; floor 0.5" in text and all(f"\n{name} " in text for name in MEMBERS)


def test_each_aggregator_machine_has_its_own_link(require_namespaces, arguments, tmp_path):
    # The update needs enough slices for every machine to get some.
    arguments += ["--layout", write_small_layout(tmp_path, 2**19)]
    options = ["--network", "uneven", "--declare-links", "--arrivals", "uneven", "--spread-seconds", 1]
    options += ["--aggregators", "members", "--aggregator-machines", 2]
    report = run_cli(*arguments, *options, "--rounds", 1, "--json").json
    (entry,) = report["rounds"]
    machines = {f"{name}-{process}" for name in MEMBERS for process in ("aggregator", "aggregator-1")}
    assert report["network"]["links"].keys() == {*MEMBERS, *machines, "auditor-0"}
    assert {use["host"] for use in entry["links"] if use["bytes"] > 100_000} >= machines
    assert entry["worst_link_ratios"]["saved"]["member"] in MEMBERS
    assert "uneven worst ratio to 1.25 x own transfer + 1 s: time to" in "\n".join(format_report(report))


def test_round_cases_compare_each_fault_with_a_healthy_round(require_namespaces, pytestconfig, tmp_path):
    cases = ["kill-aggregator@peak", "cut-region@close", "stall-sender"]
    command = [
        sys.executable,
        "-m",
        "benchmarks.round_cases",
        *cases,
        "--members",
        "4",
        "--spread-seconds",
        "1",
    ]
    command += ["--layout", write_small_layout(tmp_path, 2**14), "--directory", tmp_path / "cluster"]
    lines = subprocess.check_output(command, cwd=pytestconfig.rootpath, text=True).splitlines()
    assert [line.partition(" close=")[0] for line in lines] == ["healthy", *cases]


def test_plain_traffic_on_loopback_has_no_clipping_revocation_or_audit(arguments):
    output = run_cli(*arguments, "--arrivals", "burst", "--rounds", 1, "--traffic", "plain").stdout
    assert "burst round time: median" in output
    assert "0 updates clipped, 0 revoked before the close, 0 of 0 audit reads" in output


def test_killed_benchmark_leaves_no_process_device_or_file(require_namespaces, arguments, tmp_path):
    devices, cluster = socket.if_nameindex(), ClusterDirectory(tmp_path / "cluster")
    command = [sys.executable, "-m", "fedvault", *arguments, "--network", "equal", "--rounds", "100"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process, ExitStack() as stack:
        stack.callback(process.kill)
        assert process.stderr.readline().startswith("warm-up")
        pids = [process.pid, *(cluster.get_pid(item.name) for item in cluster.select_processes())]
        for pid in pids:
            # An open namespace keeps its number, which another test's namespace could otherwise get.
            stack.enter_context(open(f"/proc/{pid}/ns/net", "rb"))
        namespaces = set(map(read_namespace, pids))
        assert len(namespaces - {read_namespace("self")}) == 1 + len(MEMBERS)
        assert socket.if_nameindex() == devices
        process.send_signal(signal.SIGKILL)
        wait_until(lambda: namespaces.isdisjoint(map(read_namespace, os.listdir("/proc"))))
    wait_until(lambda: not cluster.directory.exists())


def test_machine_without_namespaces_gets_a_clear_error(require_namespaces, arguments, tmp_path):
    # A process whose user id has no mapping has no privilege, and may create no further user namespace.
    if subprocess.run(["unshare", "--user", "true"], capture_output=True).returncode:
        pytest.skip("this machine does not permit user namespaces")
    command = ["unshare", "--user", sys.executable, "-m", "fedvault", *arguments, "--network", "equal"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT)
    assert result.returncode == 2
    assert result.stderr.startswith("Error: this machine does not permit a private network namespace")
    assert not (tmp_path / "cluster").exists()


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        (["--network", "equl"], "expected stock, tuned, jumbo, equal, uneven or a TOML file"),
        (["--network", "equal", "--loss-percent", "nan"], "loss_percent"),
        (["--mtu", 1500], "need --network"),
        (["--revocations", 2], "expected at most 1"),
        (["--clipped-fraction", "nan"], "expected a number"),
    ],
)
def test_bad_option_is_named(arguments, options, expected):
    assert expected in run_cli(*arguments, *options, "--json", expected_status=2).json["message"]


def test_masked_rounds_clip_the_large_updates_that_the_warm_up_excludes(tmp_path):
    options = [
        "--members",
        4,
        "--privacy",
        "masked",
        "--arrivals",
        "burst",
        "--rounds",
        1,
        "--revocations",
        0,
    ]
    options += ["--layout", write_small_layout(tmp_path, 2**14), "--directory", tmp_path / "cluster"]
    report = run_cli("bench", *options, "--json").json
    (entry,) = report["rounds"]
    assert (report["privacy"], report["aggregators"], report["warm_up"]["excluded_count"]) == ("masked", 4, 1)
    assert (entry["clipped_count"], entry["excluded_count"]) == (1, 0)
    assert entry["close_to_model_seconds"] < entry["last_submit_to_model_seconds"] <= entry["round_seconds"]
    assert entry["cpu_seconds"]["inspector"] > 0
    assert report["peak_memory_bytes"]["front"] > 0


@pytest.mark.parametrize("dtype", ["float32", "bfloat16", "float16"])
def test_masked_check_refuses_a_model_with_one_other_update(create_cluster, tmp_path, dtype):
    """An update's norm is over 1 here, so a tolerance that grows with it would exceed every change."""
    layout = write_small_layout(tmp_path, 2**18)
    layout.write_text(json.dumps(json.loads(layout.read_text()) | {"dtype": dtype}))
    cluster = create_cluster(layout=layout, aggregation={"privacy": "masked"})
    auditor = cluster.get_client()
    parent = auditor.get_model()
    cluster.run_round()
    parent = fetch_checked_model(auditor, parent, PLAIN_TRAFFIC, TIMEOUT)
    for index, member in enumerate(cluster.members):
        update = generate_update(parent.spec, parent.tensors, index, 2, norm_factor=1 if index else -1)
        cluster.get_client(member).submit_update(update, parent=parent)
    auditor.wait_for_model(2, TIMEOUT)
    with pytest.raises(IntegrityError, match="differs from the float64 computation"):
        fetch_checked_model(auditor, parent, PLAIN_TRAFFIC, TIMEOUT)


@pytest.mark.plaintext("it checks the plaintext clipping")
def test_check_refuses_a_model_of_other_updates(cluster):
    auditor, traffic = cluster.get_client(), Traffic(revocation_count=0)
    parent = auditor.get_model()
    for index, factor in enumerate(traffic.draw_norm_factors(len(cluster.members))):
        update = generate_update(parent.spec, parent.tensors, index, 1, norm_factor=factor)
        cluster.get_client(cluster.members[index]).submit_update(update, 1)
    expected = auditor.wait_for_model(1, TIMEOUT)
    assert fetch_checked_model(auditor, parent, traffic, TIMEOUT).fingerprint == expected.fingerprint
    with pytest.raises(IntegrityError, match="differs from the float64 computation"):
        fetch_checked_model(auditor, parent, PLAIN_TRAFFIC, TIMEOUT)
    with pytest.raises(IntegrityError, match="expected a close and revocations"):
        fetch_checked_model(auditor, parent, Traffic(), TIMEOUT)
