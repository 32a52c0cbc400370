"""The conditions and the status page of a masked task."""

import pytest

from fedvault.monitor.detection import assess_observation
from fedvault.monitor.server_sections import render_privacy, render_servers
from tests.unit.monitor.situations import Situation


@pytest.fixture
def situation():
    return Situation(privacy="masked")


def map_problems(situation):
    return {item.condition: item.message for item in assess_observation(situation.observe()).problems}


def test_healthy_masked_task_has_no_finding(situation):
    situation.run_rounds(3, idle_seconds=3599)
    assert assess_observation(situation.observe()).list_findings() == []


def test_inspector_that_cannot_write_counts_as_down(situation):
    situation.stop("inspector-0")
    assert list(map_problems(situation)) == ["peer_down"]
    situation.probes["inspector-1"] = {"disk_fault": "cannot write"}
    assert "not inspector-0, inspector-1" in map_problems(situation)["too_few_inspectors"]
    text = "".join(render_servers(situation.observe()).itertext())
    assert "Inspectors" in text and "1 of 3" in text and "inspector-0 is down" in text


def test_later_replays_hide_no_unreplayed_round(situation):
    situation.run_rounds(6)
    for number, result in enumerate(["confirmed", "incomplete", *4 * ["confirmed"]], 1):
        situation.audit_round("auditor-0", number, result)
    assert map_problems(situation)["round_unreplayed"].startswith("1 masked round(s) of task default")
    situation.audit_round("auditor-0", 2, "confirmed")
    assert not map_problems(situation)


def test_last_round_is_due_after_an_hour(situation):
    situation.run_rounds(1, idle_seconds=3601)
    assert "from round 1 on" in map_problems(situation)["round_unreplayed"]


def test_plaintext_rounds_before_the_first_masked_one_need_no_replay(situation):
    situation.run_rounds(5)
    situation.task_fields["first_masked_round"] = 3
    assert not map_problems(situation)


@pytest.mark.parametrize("privacy", ["masked", "plaintext"])
def test_page_says_who_can_read_updates(privacy):
    observation = Situation(privacy=privacy).observe()
    text = "".join(render_privacy(observation, observation.head).itertext())
    assert f"Updates are {privacy}" in text
    assert ("the aggregators and auditors" in text, "inspector-2" in text) == (
        privacy != "masked",
        privacy == "masked",
    )
