"""`fedvault monitor` and `doctor`."""

import json
import re
import shutil
from pathlib import Path

import pytest

from fedvault.doctor.checks import check_clocks
from fedvault.errors import RefusedError
from fedvault.formats.requests import Status
from fedvault.remote.status_probes import Probe, ServerEntry
from tests.cluster.harness import ADAPTERS, wait_until
from tests.cluster.monitoring_support import fetch, fetch_metrics, run_doctor, run_monitor

DEPLOY = Path(__file__).parents[2] / "deploy"
MARKUP = """<img src=x onerror="alert(1)"><script>alert(2)</script>&amp;'"""


def test_metrics_health_and_doctor_follow_failures(cluster):
    with run_monitor(cluster.get_home("member-00")) as url:
        cluster.run_round()
        metrics = fetch_metrics(url)
        assert (metrics["fedvault_ledger_quorum"], metrics["fedvault_round_number"]) == (1, 2)
        assert metrics["fedvault_server_ready", "member-00-aggregator"] == 1
        alerting_names = set(re.findall(r"fedvault_\w+", (DEPLOY / "prometheus" / "alerts.yml").read_text()))
        assert alerting_names <= {key[0] if isinstance(key, tuple) else key for key in metrics}
        assert [fetch(url, path)[0] for path in ("/healthz", "/readyz", "/readyz/validator")] == [200] * 3
        assert [fetch(url, path)[0] for path in ("/readyz/storage-9", "/rounds/9", "/keys/admin.key")] == [
            404
        ] * 3
        assert fetch(url, "/", "POST")[0] == 501
        assert fetch(url, "/", Host="other.example")[0] == 403
        assert run_doctor(cluster, "member-00", 0) == run_doctor(cluster, "auditor-0", 0) == {}

        cluster.kill("member-00-storage-1")
        assert fetch_metrics(url)["fedvault_server_up", "member-00-storage-1"] == 0
        status, body = fetch(url, "/healthz")
        assert (status, json.loads(body)["storage-1"], fetch(url, "/readyz/storage-0")[0]) == (
            503,
            "down",
            200,
        )
        assert "member-00-storage-1" in run_doctor(cluster, "member-00", 1)["servers", "error"]
        assert "member-00-storage-1" in run_doctor(cluster, "member-01", 0)["reachability", "warning"]

        cluster.kill("member-02-validator", "member-03-validator")
        assert fetch_metrics(url)["fedvault_ledger_quorum"] == 0
        wait_until(lambda: "No quorum" in fetch(url, "/")[1])
        home = cluster.get_home("member-01")
        (home / "keys" / "admin.key").chmod(0o644)
        (home / "keys" / "submit.key").write_text("ab" * 32)
        problems = run_doctor(cluster, "member-01", 1)
        assert "2 validators are ready, expected 3" in problems["ledger", "error"]
        assert "admin.key" in problems["permissions", "error"]
        assert "another key for submit" in problems["keys", "error"]
        (home / "genesis.json").unlink()
        assert ("genesis", "error") in run_doctor(cluster, "member-01", 1)


def test_doctor_compares_clocks_with_the_median():
    def get_levels(offsets):
        probes = [
            Probe(
                ServerEntry(f"{index}-validator", "validator", str(index), "", None),
                Status("ready", 0, 0, 0),
                None,
                offset,
            )
            for index, offset in enumerate(offsets)
        ]
        return [(finding.level, finding.message) for finding in check_clocks(probes, "0")]

    assert get_levels([0, 0, 0, 900])[0][0] == "ok"
    assert get_levels([30, 30, 30, 30]) == [
        ("warning", "the clock of this machine differs from the validators' by -30.0 s")
    ]
    assert get_levels([5, 0, 0, 0]) == [
        ("warning", "the clock of 0-validator differs from the validators' by +5.0 s")
    ]


@pytest.mark.skipif(not shutil.which("chromium"), reason="needs chromium on PATH")
def test_status_page_in_a_browser(create_cluster):
    """A member's name cannot hold markup at all, so the other texts of a member carry it."""
    from playwright.sync_api import sync_playwright

    members = [{"name": f"member-{index:02}"} for index in range(5)]
    members[0]["region"] = MARKUP
    cluster = create_cluster(members, name=f"</title>{MARKUP}")
    sender, revoker, diverged, *others = cluster.members
    with run_monitor(cluster.get_home(sender)) as url, sync_playwright() as playwright:
        trained = ADAPTERS / "llama_f32" / "trained"
        cluster.get_client(revoker).submit_update(trained, 1)
        cluster.get_client(revoker).revoke_update(1, MARKUP)
        cluster.get_client(diverged).submit_update(ADAPTERS / "llama_f32" / "diverged", 1, skip_checks=True)
        model = cluster.run_round([sender, *others])
        cluster.get_client(sender).submit_update(trained, 2)
        with pytest.raises(RefusedError):
            cluster.get_client(sender).submit_update(cluster.create_update(sender, 2), 2, skip_checks=True)
        cluster.kill("member-00-storage-0")

        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        requests, problems = [], []
        page.on("request", lambda request: requests.append(request.url))
        page.on("dialog", lambda dialog: problems.append(dialog.message))
        page.on("console", lambda message: problems.append(message.text))
        page.goto(url)

        def get_rows(section):
            return [row.split("\t") for row in page.locator(f"#{section} tbody tr").all_inner_texts()]

        assert page.inner_text("h1") == f"</title>{MARKUP}"
        assert page.inner_text("#current h2") == "Round 2"
        assert page.locator("#current li.saved").all_inner_texts() == [sender]
        outcomes = {row[0]: (row[1], row[4]) for row in get_rows("model")}
        assert outcomes[revoker] == ("revoked", MARKUP)
        assert (outcomes[diverged], outcomes[sender]) == (("excluded", "non_finite"), ("input", ""))
        assert model.fingerprint[:16] in page.inner_text("#timeline")
        assert get_rows("evidence")[0][:3] == [sender, "conflicting_updates", "2"]
        assert get_rows("regions")[0][:2] == [MARKUP, "1 of 2"]
        assert page.locator("img, script, form").count() == 0
        assert page.evaluate("getComputedStyle(document.querySelector('main')).display") == "grid"
        page.wait_for_selector("#repair progress", timeout=120_000)
        assert "of 8 blobs have all their shards" in page.inner_text("#repair")
        cluster.get_client(revoker).submit_update(cluster.create_update(revoker, 2), 2)
        page.wait_for_selector(f"#current li.saved >> text={revoker}", timeout=120_000)
        page.click("#timeline a >> text=0")
        assert page.inner_text("#model h2") == "Model of round 0"
        assert problems == []
        assert all(request.startswith(url) for request in requests)
