"""The status page in Chromium. Between two addresses, a test waits for the page to update itself."""

import re
import shlex
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise, product
from types import SimpleNamespace

import pytest

from fedvault.errors import RefusedError
from fedvault.runtime.dates import format_time
from fedvault.runtime.text import format_duration
from tests.cluster.browser_support import open_page, read_rows, wait_for_text
from tests.cluster.governance_support import approve_proposal, execute_proposal
from tests.cluster.harness import ADAPTERS, PLAINTEXT, SMALL_MODEL, TIMEOUT, run_cli, wait_until
from tests.cluster.monitoring_support import fetch, open_monitor_process, run_monitor
from tests.support.faulty_monitoring import sign_audit
from tests.support.storage import locate_shards, set_node_states

pytestmark = pytest.mark.skipif(not shutil.which("chromium"), reason="needs chromium on PATH")

MARKUP = """<img src=x onerror="alert(1)"><script>alert(2)</script>&amp;'"""
REASON = f"Trained on records without consent, which the review board found on Tuesday. {MARKUP}"
SENDER, REVOKER, DIVERGED = "member-00", "member-01", "member-02"
WEIGHT, LAST_ROUND = 10581, 12


@pytest.fixture
def page():
    with open_page() as page:
        yield page


def start_servers(cluster):
    with ThreadPoolExecutor(1) as threads:
        threads.submit(cluster.start).result()


@pytest.fixture(scope="module")
def history(create_module_cluster):
    """Round 1 has every outcome, and round 2 a conflict. Round 11 is rolled back to model 8."""
    members = [{"name": f"member-{index:02}", "weight": WEIGHT} for index in range(5)]
    members[0]["region"] = MARKUP
    cluster = create_module_cluster(members, name=f"</title>{MARKUP}", aggregation=PLAINTEXT)
    cluster.get_client(REVOKER).submit_update(ADAPTERS / "llama_f32" / "trained", 1)
    cluster.get_client(REVOKER).revoke_update(1, REASON)
    cluster.get_client(DIVERGED).submit_update(ADAPTERS / "llama_f32" / "diverged", 1, skip_checks=True)
    models = [cluster.get_client().get_model(0), cluster.run_round([SENDER, *cluster.members[3:]])]
    cluster.get_client(SENDER).submit_update(cluster.create_update(SENDER, 2), 2)
    with pytest.raises(RefusedError):
        cluster.get_client(SENDER).submit_update(cluster.create_update(SENDER, 99), 2, skip_checks=True)
    models += [cluster.run_round() for _ in range(9)]
    options = ("--revoke", 9, DIVERGED, "--rollback", 8, "--reason", "Poisoned update")
    approve_proposal(cluster, cluster.run_cli("governance", "propose", *options, home=SENDER))
    with run_monitor(cluster.get_home(SENDER)) as url:
        yield SimpleNamespace(cluster=cluster, models=models, url=url)


def test_status_page_in_a_browser(page, history):
    """A member's name cannot hold markup at all, so the other texts of a member carry it."""
    page.goto(history.url)
    wait_for_text(page, "#current h2", f"Round {LAST_ROUND} ")
    assert page.inner_text("h1") == f"</title>{MARKUP}"
    assert read_rows(page, "servers")[0][0] == MARKUP
    assert page.evaluate("getComputedStyle(document.querySelector('main')).display") == "grid"
    page.goto(f"{history.url}rounds/1")
    wait_for_text(page, "#model", REASON)
    outcomes = {row[0]: (row[1], row[4]) for row in read_rows(page, "model")}
    assert outcomes[REVOKER] == ("revoked", REASON)
    assert (outcomes[DIVERGED], outcomes[SENDER]) == (("excluded", "non_finite. "), ("input", ""))
    assert page.locator("img, body script").count() == 0


def test_rollback_marks_the_abandoned_models_and_gives_its_reason(page, history):
    page.goto(history.url)
    wait_for_text(page, "#rollbacks", "Poisoned update (proposed by member-00)")
    assert read_rows(page, "rollbacks")[0][:2] == ["round 11", "model 8"]
    wait_for_text(page, "#round-10", "abandoned")
    assert [row[0] for row in read_rows(page, "rounds") if "abandoned" in row[-1]] == ["10", "9"]
    page.click("#round-9 a")
    assert "abandoned" in wait_for_text(page, "#model dl", "Poisoned update")
    wait_for_text(page, f"#model tr:has-text('{DIVERGED}')", "revoked after the close: Poisoned update")


def test_any_round_is_reached_and_its_whole_fingerprint_is_copied(page, history):
    page.goto(history.url)
    page.click("text=Older")
    page.click("#round-2 .fingerprint")
    assert page.evaluate("getSelection().toString()") == history.models[2].fingerprint
    page.fill("#rounds input", "3")
    page.press("#rounds input", "Enter")
    wait_for_text(page, "#model h2", "Round 3 ")
    page.click("text=Previous: round 2")
    wait_for_text(
        page, "#model dl", re.compile(f"{history.models[2].fingerprint}.*{history.models[1].fingerprint}")
    )
    assert page.locator("#current").count() == 0


def test_evidence_says_what_happened_and_how_to_verify_it(page, history, tmp_path):
    page.goto(history.url)
    wait_for_text(page, "#evidence", f"{SENDER} signed two different updates in round 2")
    export, verify = (shlex.split(text)[1:] for text in page.locator("#evidence code").all_inner_texts())
    shutil.copy(history.cluster.genesis_path, tmp_path)
    run_cli(*export, "--home", history.cluster.get_home(), cwd=tmp_path)
    assert SENDER in run_cli(*verify, cwd=tmp_path).stdout
    page.click("#evidence a")
    wait_for_text(page, "#model h2", "Round 2 ")


def test_narrow_page_is_readable_and_keeps_its_state_across_updates(page, history):
    page.set_viewport_size({"width": 390, "height": 500})
    for path in ("", "rounds/1"):
        page.goto(history.url + path)
        page.wait_for_selector("table")
        assert page.evaluate("document.documentElement.scrollWidth") <= 390
    reason = page.locator("#model bdi", has_text=REASON)
    assert reason.bounding_box()["width"] > 200
    weight = page.locator("#model td", has_text=re.compile(f"^{WEIGHT}$")).first
    assert weight.evaluate("cell => cell.scrollWidth <= cell.clientWidth")
    page.fill("#model input", "7")
    reason.evaluate("element => getSelection().selectAllChildren(element)")
    page.evaluate("scrollTo(0, document.body.scrollHeight)")
    read_state = "[scrollY > 0, `${getSelection()}`, document.activeElement.value]"
    assert page.evaluate(read_state) == [True, REASON, "7"]
    page.locator("header").filter(has_not_text=page.inner_text("header .note")).wait_for()
    assert page.evaluate(read_state) == [True, REASON, "7"]


def test_late_revocation_suspension_and_missing_round_are_shown(page, history):
    cluster, suspended = history.cluster, "member-04"
    page.goto(f"{history.url}rounds/4")
    page.wait_for_selector("#model table")
    cluster.get_client(REVOKER).revoke_update(4, "found late")
    # The very next observation has the revocation, whatever the monitor has cached.
    record_count = len(cluster.get_client().list_records())
    text = wait_until(
        lambda: (
            (html := fetch(history.url, "/rounds/4")[1])
            and count_records(html) >= record_count
            and "<table" in html
            and html
        )
    )
    assert "revoked after the close" in text
    wait_for_text(page, "#model", "revoked after the close: found late")
    execute_proposal(cluster, "--suspend", suspended)
    page.goto(history.url)
    wait_for_text(page, "#current li", f"{suspended}: suspended")
    page.goto(f"{history.url}rounds/999")
    wait_for_text(page, "#absent", "It has not opened")
    page.click(f"#absent a >> text=round {LAST_ROUND}")
    wait_for_text(page, "#model h2", f"Round {LAST_ROUND} ")


def count_records(html):
    return int(match[1]) if (match := re.search(r": ([0-9]+) records", html)) else 0


def test_page_follows_rounds_and_outages(cluster, page):
    port, validators = cluster.spare_ports[0], cluster.list_names("validator")[2:]
    with run_monitor(cluster.get_home(SENDER), port) as url:
        page.goto(url)
        page.click("#round-1 a")
        wait_for_text(page, "#model dl", "open")
        model = cluster.run_round()
        wait_for_text(page, "#model dl", model.fingerprint)
        cluster.kill(*validators)
        wait_for_text(page, "#problems", "no quorum")
        wait_for_text(page, "#stale", "was last confirmed at")
    page.wait_for_selector("#disconnected")

    with run_monitor(cluster.get_home(SENDER), port):
        page.wait_for_selector("#disconnected", state="hidden")
        page.goto(url)
        wait_for_text(page, "#current", "unknown")
        assert all("Unknown" in page.inner_text(f"#{name}") for name in ("evidence", "storage"))
        assert "was last confirmed at" in page.inner_text("#stale")
        assert page.goto(f"{url}rounds/3").status == 503
        assert "Unknown" in page.inner_text("#absent")
        start_servers(cluster)
        wait_for_text(page, "#absent", "It has not opened")
        page.wait_for_selector("#stale", state="detached")


def test_failed_nodes_are_named_with_the_action(cluster, page):
    cluster.run_round()
    node = next(name for name in locate_shards(cluster, 1) if not name.startswith(SENDER))
    others = cluster.list_names("storage")[1:]
    with run_monitor(cluster.get_home(SENDER)) as url:
        page.goto(url)
        wait_for_text(page, "#storage", "Nothing to repair")
        cluster.kill(node)
        assert f"fedvault node declare-lost {node}" in wait_for_text(page, "#problems li", f"{node} is down")
        assert "Nothing to repair" not in page.inner_text("#storage")
        cluster.kill(*others)
        set_node_states(cluster, [node], "lost")
        wait_for_text(page, "#servers", f"{node} is lost")
        assert "erase none" in wait_for_text(page, "#problems.error li", "blobs are unreadable")
        wait_for_text(page, "#storage .alert", "cannot be repaired")


@pytest.fixture
def overdue_cluster(create_cluster):
    """A round's deadline passes at once, and its grace period does not."""
    return create_cluster(rounds={"deadline_seconds": 1, "grace_seconds": 3600})


def test_page_says_what_a_round_waits_for_and_takes_its_times_from_the_ledger(overdue_cluster, page):
    cluster = overdue_cluster
    updates = {member: cluster.create_update(member, 1) for member in cluster.members}

    def submit_update(index):
        cluster.get_client(cluster.members[index]).submit_update(
            updates[cluster.members[index]], 1, timeout=TIMEOUT
        )

    submit_update(0)
    submit_update(1)
    cluster.get_client(REVOKER).revoke_update(1, "test")
    with open_monitor_process(cluster.get_home(SENDER)) as (process, url):
        page.goto(url)
        wait_for_text(
            page,
            "#current",
            "1 of 4 saved, 1 revoked; 3 needed. It waits for 1 more update. The deadline passed",
        )
        assert "member-02, member-03" in wait_for_text(
            page, "#problems li", "round 1 of task default is stalled"
        )
        submit_update(2)
        wait_for_text(
            page,
            "#current",
            re.compile("closes in [0-9]+ min.*without 1 more update it ends without a model"),
        )

        cluster.kill(*cluster.list_names("aggregator"))
        submit_update(3)
        assert "start them" in wait_for_text(
            page, "#problems.error li", re.compile("is stalled.*has no model")
        )

        process.send_signal(signal.SIGSTOP)
        start_servers(cluster)
        cluster.get_client().wait_for_model(1, timeout=TIMEOUT)
        for _ in range(3):
            cluster.run_round()
        process.send_signal(signal.SIGCONT)
        page.wait_for_selector("#round-5")
        times = [cluster.get_client().get_round(number).closed_at for number in (4, 3, 2, 1)]
        expected = [[format_time(end), format_duration(end - start)] for end, start in pairwise(times)]
        assert [row[2:4] for row in read_rows(page, "rounds")[1:4]] == expected


def test_tags_and_curves_are_found(history, page):
    cluster = history.cluster
    for number, member in product((1, 2, 9), cluster.members[:4]):
        loss = 1e308 if member == DIVERGED else 3.0 - number / 2
        cluster.get_client(member).report_metrics(number, {"loss": loss}, 100)
    approve_proposal(
        cluster, cluster.run_cli("model", "tag", "v1.0", "--round", 2, "--reason", "test", home=SENDER)
    )
    page.goto(history.url)
    wait_for_text(page, "#curves figcaption", "loss 2 from 4 members")
    assert page.locator("#curves circle").count() == 2, "model 9 is abandoned"
    assert "nan" not in page.inner_html("#curves")
    page.click("#tags span:has-text('v1.0') a")
    wait_for_text(page, "#model dl", re.compile(f"{history.models[2].fingerprint}v1.0"))


def test_running_paused_and_finished_tasks_are_found(history, page):
    cluster = history.cluster
    execute_proposal(cluster, "--create-task", "summaries", "--model", SMALL_MODEL)
    page.goto(history.url)
    page.click("#tasks a >> text=summaries")
    wait_for_text(page, "#current h2", "Round 1 of task summaries")
    execute_proposal(cluster, "--pause-task", "summaries")
    wait_for_text(page, "#current", "The task is paused")
    execute_proposal(cluster, "--finish-task", "summaries")
    wait_for_text(page, "#tasks", "summaries finished")
    page.click("#current a")
    wait_for_text(page, "#model h2", "Round 0 of task summaries")
    page.goto(f"{history.url}tasks/other")
    wait_for_text(page, "#absent", "There is no such task")


def test_audit_results_appear_on_their_round(history, page):
    auditor = history.cluster.get_client()
    page.goto(f"{history.url}rounds/5")
    wait_for_text(page, "#model dl", re.compile("Audits *none"))
    key, consortium_id = auditor.home.load_signing_key("client"), history.cluster.genesis.consortium_id
    auditor.run(
        auditor.session.ledger.submit_record(sign_audit(consortium_id, key, 5, "disputed", MARKUP)), TIMEOUT
    )
    wait_for_text(page, "#model dl", f"disputed by auditor-0 {MARKUP}")
    wait_for_text(page, "#problems.error", "auditor-0 disputes round 5")
    page.click("text=All rounds")
    wait_for_text(page, "#round-5", "disputed")
    execute_proposal(history.cluster, "--dismiss-dispute", "auditor-0")
    page.goto(f"{history.url}rounds/5")
    assert "disputed" not in wait_for_text(page, "#model dl", "dismissed dispute by auditor-0")
