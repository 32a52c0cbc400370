"""The status page's sections say what the observation has."""

from dataclasses import replace

import msgspec
import pytest

from fedvault.client import results
from fedvault.client.queries.storage_status import RepairStatus
from fedvault.formats.round_records import FailureRecord
from fedvault.monitor.curve_section import render_curves
from fedvault.monitor.detection import assess_observation
from fedvault.monitor.history import select_curve_rounds
from fedvault.monitor.observation import RoundSummary
from fedvault.monitor.round_details import render_round
from fedvault.monitor.round_sections import PAGE_ROUND_COUNT, render_rounds
from fedvault.monitor.server_sections import render_evidence, render_privacy, render_storage
from tests.support.governance import build_task_creation
from tests.unit.monitor.situations import NODE, VIEWER, Situation, create_blob_count


def get_text(element):
    return "".join(element.itertext())


@pytest.mark.parametrize(
    ("values", "expected_labels"),
    [((2.0, 2.003), ["2.003", "2"]), ((4.4709, 1.4891), ["4.47", "1.49"]), ((2.0, 2.0), ["2", "2"])],
)
def test_axis_labels_of_a_curve_differ_if_its_values_do(values, expected_labels):
    reports = [
        results.MetricsReport(number, VIEWER, 1, {"loss": value}, number)
        for number, value in enumerate(values)
    ]
    assert [label.text for label in render_curves(reports).iter("text")][:2] == expected_labels


def test_blocked_repair_has_no_remaining_time():
    count = create_blob_count(3, 0)
    status = msgspec.structs.replace(count.status, repair=RepairStatus(3, 3, 4000, 1000.0, 4.0))
    text = get_text(render_storage(replace(Situation().observe(), blobs=replace(count, status=status))))
    assert "3 cannot move" in text and "left" not in text


def test_round_shows_only_its_own_evidence():
    situation = Situation()
    summary = RoundSummary(results.Round(1, "open", None, None, [], None, []), situation.config)
    evidence = [
        results.Evidence("conflicting_updates", member, number, 9, task)
        for member, number, task in [("north", 1, "default"), ("south", 2, "default"), ("west", 1, "other")]
    ]
    text = get_text(render_round(situation.observe().head, summary, {}, {}, [], [], evidence))
    assert "north signed two different updates" in text and "south" not in text and "west" not in text


def test_newest_page_of_rounds_follows_the_ledger():
    situation = Situation()
    for _ in range(PAGE_ROUND_COUNT + 1):
        situation.run_round()
    head = situation.observe().head
    links = [
        {link.text: link.get("href") for link in render_rounds(head, n, [], {}).iter("a")} for n in (1, 2)
    ]
    assert links[0]["Newer"].endswith(f"?last={PAGE_ROUND_COUNT + 1}") and "?" not in links[1]["Newer"]
    number = PAGE_ROUND_COUNT + 2
    assert links[0][f"Latest: round {number}"] == "/tasks/default"
    assert "gains no new rounds" in get_text(render_rounds(head, number - 1, [], {}))
    assert "gains no new rounds" not in get_text(render_rounds(head, number, [], {}))


def test_advice_for_missed_rounds_names_the_task():
    situation = Situation()
    situation.commit_changes(build_task_creation(situation.ledger.head, "second"))
    situation.consortium.run_round(situation.ledger, "second")
    situation.miss_rounds(VIEWER)
    fixes = {item.subject: item.fix for item in assess_observation(situation.observe()).problems}
    assert "`fedvault round show 3 --task second`" in fixes[f"second/{VIEWER}"]


def test_advice_for_an_own_node_that_is_down_is_complete():
    situation = Situation()
    situation.stop(NODE)
    (fix,) = (item.fix for item in assess_observation(situation.observe()).problems if item.subject == NODE)
    assert "--data-directory" in fix and f"`fedvault node declare-lost {NODE}`" in fix


@pytest.mark.parametrize("last_number", [0, 130, 199, 200, 201, 50_000])
def test_curve_spans_every_round_with_a_bounded_sample_that_it_announces(last_number):
    ranges = select_curve_rounds(last_number)
    numbers = [number for item in ranges for number in item]
    assert numbers == sorted(set(numbers)) and len(numbers) == min(last_number + 1, 200)
    assert (numbers[0], numbers[-1]) == (0, last_number)
    reports = [results.MetricsReport(number, VIEWER, 1, {"loss": 2.0}, number) for number in numbers]
    assert ("only a sample" in get_text(render_curves(reports, ranges))) == (len(numbers) <= last_number)


def test_only_a_repair_without_progress_links_to_its_runbook():
    situation, count = Situation(), create_blob_count(3, 0)
    for remaining_seconds in (None, 4.0):
        status = msgspec.structs.replace(
            count.status, repair=RepairStatus(3, 0, 4000, 0.0, remaining_seconds)
        )
        situation.fields["blobs"] = replace(count, status=status)
        (problem,) = assess_observation(situation.observe()).problems
        assert ("Repair does not finish" in problem.fix) == (remaining_seconds is None)


def test_each_evidence_entry_is_exported_to_its_own_file():
    evidence = [results.Evidence("conflicting_updates", VIEWER, 1, index) for index in (7, 9)]
    commands = [
        item.text for item in render_evidence(replace(Situation().observe(), evidence=evidence)).iter("code")
    ]
    paths = [command.split()[-1] for command in commands[::2]]
    assert len(set(paths)) == 2 and [command.split()[3] for command in commands[1::2]] == paths


def test_suspended_member_is_not_told_that_validators_are_down():
    situation = Situation()
    situation.refuse_access()
    observation = situation.observe()
    sections = (
        render_storage(observation),
        render_evidence(observation),
        render_privacy(observation, observation.head),
    )
    assert all(get_text(item).endswith("Unknown: the validators refuse this home.") for item in sections)


@pytest.mark.parametrize(
    ("reason", "expected"), [("missing_seed", "seeds"), ("oversized_sum", "sum exceeded")]
)
def test_failed_masked_round_names_its_cause(reason, expected):
    situation = Situation(privacy="masked")
    value = results.Round(1, "ended", None, 8, [], None, [])
    summary = RoundSummary(value, situation.config, end_index=9, end_record=FailureRecord(1, reason, ()))
    assert expected in get_text(render_round(situation.observe().head, summary, {}, {}, [], [], []))
