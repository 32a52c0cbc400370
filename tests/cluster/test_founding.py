"""The steps of docs/founding.md, with one directory per organization and only public files between them."""

import base64
import subprocess
import sys
from contextlib import ExitStack

import pytest

from fedvault.home.directory import read_genesis
from fedvault.home.identity import read_public_file
from fedvault.ledger.config_rules import list_endpoints
from fedvault.local_cluster.ports import reserve_ports
from tests.cluster.founding_support import (
    MASKED_CONFIG,
    MEMBERS,
    NEUTRALS,
    found_consortium,
)
from tests.cluster.harness import ADAPTERS, SMALL_MODEL, run_cli


@pytest.mark.parametrize("inspectors", [[], NEUTRALS])
def test_consortium_from_separate_homes_runs_a_round(tmp_path, inspectors):
    with ExitStack() as stack:
        shared = found_consortium(tmp_path, stack.enter_context(reserve_ports(15)), inspectors)
        summary = run_cli("found", "show", shared / "genesis.json", "--json").json
        assert summary["update_readers"] == ([] if inspectors else ["north", "audit"])
        exchanged = b"".join(path.read_bytes() for path in shared.iterdir())
        secrets = [bytes.fromhex(path.read_text()) for path in tmp_path.glob("*/home/keys/*")]
        assert len(secrets) == 4 * 8 + 3 + 3 * len(inspectors)
        assert not any(
            secret.hex().encode() in exchanged or base64.b64encode(secret) in exchanged for secret in secrets
        )

        servers = []
        for name, role in [
            *((name, "aggregator") for name in summary["aggregators"]),
            *((name, "inspector") for name in inspectors),
            *((name, role) for name in MEMBERS for role in ("validator", "storage-0")),
        ]:
            command = [
                sys.executable,
                "-m",
                "fedvault",
                "serve",
                role,
                "--home",
                "home",
                "--data-directory",
                role,
            ]
            servers.append(stack.enter_context(subprocess.Popen(command, cwd=tmp_path / name)))
            stack.callback(servers[-1].kill)

        def run_as(name, *arguments):
            return run_cli(*arguments, "--home", "home", "--json", cwd=tmp_path / name).json

        run_as("west", "model", "get", "--round", 0, "--wait", "--output", "global", "--timeout", 180)
        for name in MEMBERS:
            run_as(name, "submit", ADAPTERS / "llama_f32" / "trained", "--round", 1)
        manifest = run_as(
            "west", "model", "get", "--round", 1, "--wait", "--output", "global", "--timeout", 180
        )
        assert {item["member"]: item["weight"] for item in manifest["inputs"]} == {
            "north": 1,
            "east": 2,
            "south": 3,
            "west": 4,
        }
        assert manifest["privacy"] == ("masked" if inspectors else "plaintext")
        run_as("audit", "audit", "export", "--round", 1, "--output", shared / "bundle")
        for server in servers:
            server.terminate()
        assert [server.wait(60) for server in servers] == [0] * (15 if inspectors else 9)
    report = run_cli("audit", "verify", "bundle", "--genesis", "genesis.json", "--json", cwd=shared).json
    assert (report["fingerprint"], report["matches"]) == (manifest["fingerprint"], True)


def test_draft_states_the_machines_readers_tolerance_and_burst_time(tmp_path):
    for name in MEMBERS:
        options = ["--name", name, "--region", name, "--host", f"{name}.example", "--aggregator-machines", 3]
        run_cli("found", "member", "--home", tmp_path / name, *options, "--address", f"aggregator-2={name}:1")
    run_cli("found", "auditor", "--home", tmp_path / "audit", "--name", "audit")
    tables = "".join(f'[[members]]\nname = "{name}"\nlink_mbit = 1\n' for name in MEMBERS)
    (config := tmp_path / "consortium.toml").write_text(f'[aggregation]\naggregators = "members"\n{tables}')
    options = ["--config", config, "--model", SMALL_MODEL, "--output", tmp_path / "draft", "--json"]
    command = ["found", "draft", *tmp_path.glob("*/public.json"), *options]
    assert "members.weight is missing" in run_cli(*command, expected_status=2).json["message"]
    config.write_text(config.read_text().replace("link_mbit", "weight = 1\nlink_mbit"))
    assert "`fedvault found inspector`" in run_cli(*command, expected_status=2).json["message"]
    result = run_cli(*command, "--privacy", "plaintext").json
    genesis = read_genesis(tmp_path / "draft")
    assert genesis.config.active_aggregators["north"].other_addresses == ("north.example:7401", "north:1")
    assert result["update_readers"] == [*sorted(MEMBERS), "audit"]
    # A member sends 1.5 updates as 8+4 shards, and receives the model.
    expected = 2.5 * genesis.update_length / 119_551 + 0.81
    assert result["predicted_burst_seconds"] == pytest.approx(expected, abs=0.002)
    text = run_cli("found", "show", tmp_path / "draft").stdout
    for phrase in (
        "north (3 machines)",
        "future trainer",
        "2 lying aggregator(s)",
        f"at least {expected:.1f} s",
    ):
        assert phrase in text


def test_servers_share_one_address_except_the_machines_of_an_aggregator(tmp_path):
    options = ("--home", tmp_path / "north", "--host", "a.example")
    member = ("found", "member", *options, "--name", "north", "--region", "eu", "--port", 443)
    machines = ("--aggregator-machines", 2, "--address", "aggregator-1=A.example:443")
    result = run_cli(*member, *machines, expected_status=2)
    assert "aggregator and aggregator-1 have the same address" in result.stderr and not list(
        tmp_path.iterdir()
    )
    run_cli(*member)
    run_cli("found", "inspector", *options)
    endpoints = dict(list_endpoints(read_public_file(tmp_path / "north" / "public.json")))
    inspector = read_public_file(tmp_path / "north" / "public-inspector.json")
    assert [item.address for item in (*endpoints.values(), inspector.endpoint)] == ["a.example:443"] * 7


def test_member_approves_only_its_own_inspector(tmp_path):
    """The drafter has swapped in the inspector of another home with the same name."""
    model = ("--model", SMALL_MODEL)
    for name in (*MEMBERS, "impostor"):
        options = ("--name", name.replace("impostor", "north"), "--region", name, "--host", f"{name}.example")
        run_cli("found", "member", "--home", tmp_path / name, *options)
    run_cli("found", "auditor", "--home", tmp_path / "audit", "--name", "audit")
    config = MASKED_CONFIG.replace("[storage]", "accept_reading_inspectors = true\n[storage]")
    (tmp_path / "consortium.toml").write_text(config)
    for name, expected_status in (("north", 0), ("impostor", 1)):
        run_cli("found", "inspector", "--home", tmp_path / name, "--host", "north.example")
        files = [f"{item}/public.json" for item in (*MEMBERS, "audit")] + [f"{name}/public-inspector.json"]
        draft = ("draft", *files, "--config", "consortium.toml", *model, "--output", "draft")
        result = run_cli("found", *draft, cwd=tmp_path)
        assert "RISK: north can read every masked update" in result.stderr
        assert "Update readers: north;" in result.stdout
        run_cli("found", "keys", "draft", "--home", "audit", "--output", "proposal", cwd=tmp_path)
        approval = ("approve", "proposal", "--home", "north", *model, "--output", "approval")
        result = run_cli("found", *approval, cwd=tmp_path, expected_status=expected_status)
    assert "the inspector of north in the genesis differs" in result.stderr
