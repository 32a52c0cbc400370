"""The status page's figures in Chromium, compared with the ledger and with `round show`."""

import re
import shutil
import time

import pytest

from tests.cluster.browser_support import open_page, read_rows, wait_for_text
from tests.cluster.governance_support import approve_proposal, execute_proposal
from tests.cluster.harness import ADAPTERS, TIMEOUT, run_cli
from tests.cluster.monitoring_support import run_monitor
from tests.support.masked_rounds import MASKED

pytestmark = pytest.mark.skipif(not shutil.which("chromium"), reason="needs chromium on PATH")

VIEWER, LONG_NAME = "member-00", "w" * 55


def submit_updates(cluster, members, round_number):
    for member in members:
        update = cluster.create_update(member, round_number)
        cluster.get_client(member).submit_update(update, round_number, timeout=TIMEOUT)


def propose_with_reason(cluster, reason, *options):
    status = cluster.run_cli("governance", "propose", *options, "--reason", reason, home=VIEWER)
    approve_proposal(cluster, status)


def get_overflow(page, width):
    page.set_viewport_size({"width": width, "height": 400})
    return page.evaluate("document.documentElement.scrollWidth - document.documentElement.clientWidth")


@pytest.mark.parametrize("aggregation", [{"privacy": "plaintext"}, MASKED], ids=["plaintext", "masked"])
def test_open_round_has_the_ledgers_members_and_deadline(create_cluster, aggregation):
    members = [{"name": name} for name in (*(f"member-{index:02}" for index in range(4)), LONG_NAME)]
    rounds = {"deadline_seconds": 1000, "min_updates": 3}
    cluster = create_cluster(members, aggregation=aggregation, rounds=rounds)
    client = cluster.get_client()
    with open_page() as page:
        with run_monitor(cluster.get_home(VIEWER)) as url:
            page.goto(url)
            wait_for_text(page, "#own", "You have no saved update")
            start_time = time.time()
            submit_updates(cluster, cluster.members[:3], 1)
            cluster.get_client("member-01").revoke_update(1, "test")
            # The revoked update can be replaced for two further deadlines.
            assert client.get_round().deadline_at > start_time + 2500
            text = wait_for_text(page, "#current p", "2 of 5 saved, 1 revoked")
            assert 2500 < 60 * int(re.search("closes in ([0-9]+) min", text)[1]) < 4000
            assert page.inner_text("#own") == "Your update is saved."
            assert page.locator("#current li", has_text="(you)").all_inner_texts() == [f"{VIEWER} (you)"]

            execute_proposal(cluster, "--remove-participant", "member-03", "--accept-risks")
            wait_for_text(page, "#current p", "2 of 4 saved")
            assert LONG_NAME in (progress := run_cli("round", "show", "--home", cluster.get_home()).stdout)
            assert "member-03" not in progress
            assert page.locator("#current li.missing").all_inner_texts() == [LONG_NAME]
            assert page.locator("#current li.removed").all_inner_texts() == ["member-03: removed"]
            for path in ("rounds/1", ""):
                page.goto(url + path)
                assert LONG_NAME in page.inner_text("main")
                assert [get_overflow(page, width) for width in (1280, 1010, 390)] == [0, 0, 0]
            if cluster.genesis.config.is_masked:
                assert {row[0]: row[-3:-1] for row in read_rows(page, "servers")}["neutral"] == ["", ""]
            page.evaluate("scrollTo(0, document.body.scrollHeight)")
        box = page.wait_for_selector("#disconnected").bounding_box()
        assert page.evaluate("scrollY") > 400 and 0 <= box["y"] <= 400 - box["height"]
        assert "closes in" not in page.inner_text("#current")


@pytest.mark.plaintext("a round excludes a non-finite update")
def test_ended_rounds_have_their_causes_and_erasures_their_reasons(create_cluster):
    cluster = create_cluster(allow_erasure=True)
    client, (*senders, diverged) = cluster.get_client(), cluster.members
    cluster.run_round()
    cluster.get_client("member-01").revoke_update(1, "sender's reason")
    propose_with_reason(cluster, "court order", "--erase", 1, "member-01")
    submit_updates(cluster, senders[:1], 2)
    cluster.get_client(senders[0]).revoke_update(2, "test")
    submit_updates(cluster, senders[1:], 2)
    cluster.get_client(diverged).submit_update(ADAPTERS / "llama_f32" / "diverged", 2, skip_checks=True)
    client.wait_for_parent(3, TIMEOUT)
    propose_with_reason(cluster, "bad model", "--rollback", 0)
    propose_with_reason(cluster, "trial is over", "--finish-task", "default")
    expected_causes = {
        2: r"too few usable updates \(1 excluded, 1 revoked\); it needed 1 more update",
        3: "a rollback to model 0 ended the round at ledger index [0-9]+: bad model",
        4: "a proposal finished the task at ledger index [0-9]+: trial is over",
    }
    with open_page() as page, run_monitor(cluster.get_home(VIEWER)) as url:
        for number, expected in expected_causes.items():
            page.goto(f"{url}rounds/{number}")
            assert re.search(expected, wait_for_text(page, "#model dd", "none: "))
        page.goto(f"{url}rounds/1")
        wait_for_text(page, "#model table", "court order")
        notes = {row[0]: row[4] for row in read_rows(page, "model")}
        erased = {item.member: item.erased_index for item in client.get_round(1).updates if item.erased_index}
        assert "member-01" in erased
        for member, note in notes.items():
            assert (f"erased at ledger index {erased.get(member)}: court order" in note) == (member in erased)
            assert ("revoked" in note) == ("sender's reason" in note) == (member == "member-01")


def test_axis_labels_of_a_curve_are_inside_its_chart(create_cluster):
    cluster = create_cluster()
    cluster.run_round()
    for member in cluster.members:
        for number, value in enumerate((0.99999991, 0.99999998)):
            cluster.get_client(member).report_metrics(number, {"accuracy": value}, 100)
    with open_page() as page, run_monitor(cluster.get_home(VIEWER)) as url:
        page.goto(url)
        wait_for_text(page, "#curves", "0.9999999")
        assert min(page.locator("#curves text").evaluate_all("items => items.map(i => i.getBBox().x)")) >= 0
