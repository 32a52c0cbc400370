"""promtool runs the shipped rules on the metrics that the monitor exports in each situation."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

from fedvault.monitor.alerts import SEVERITIES, format_alert_rules
from fedvault.monitor.conditions import Condition
from fedvault.monitor.metrics import format_metrics
from tests.unit.monitor.situations import SITUATIONS, Situation, observe_condition

DIRECTORY = Path(__file__).parents[3] / "deploy" / "prometheus"
TARGET = {"job": "fedvault", "instance": "monitor"}
# In minutes: the situation begins, and ends.
START, END = 5, 70

needs_promtool = pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool on PATH")


def read_series(observation):
    """Return the values by series. An observation of None is a monitor that does not answer."""
    families = text_string_to_metric_families(format_metrics(observation, {}).decode()) if observation else ()
    samples = [(item.name, item.labels, item.value) for family in families for item in family.samples]
    return {
        name
        + "{"
        + ",".join(f"{key}={json.dumps(text)}" for key, text in (labels | TARGET).items() if text)
        + "}": value
        for name, labels, value in [*samples, ("up", {}, int(observation is not None))]
    }


def create_test(observation, name, delay, labels, summary, silent_alerts=()):
    """The alert `name` fires only from `delay` minutes into the situation until its end."""
    healthy, faulty = read_series(Situation().observe()), read_series(observation)
    inputs = []
    for series in healthy | faulty:
        normal = healthy.get(series, "stale")
        values = [normal] * START + [faulty.get(series, "stale")] * (END - START) + [normal] * 2
        inputs.append({"series": series, "values": " ".join(map(str, values))})
    expected = [{"exp_labels": labels | TARGET, "exp_annotations": {"summary": summary}}]
    checks = [
        (name, START + delay - 1, []),
        (name, START + delay, expected),
        (name, END - 1, expected),
        (name, END, []),
    ]
    checks += [(other, END - 1, []) for other in silent_alerts]
    return {
        "interval": "1m",
        "input_series": inputs,
        "alert_rule_test": [
            {"alertname": f"Fedvault{alert}", "eval_time": f"{minute}m", "exp_alerts": alerts}
            for alert, minute, alerts in checks
        ],
    }


def run_promtool(directory, test, rules=DIRECTORY / "alerts.yml"):
    """JSON is YAML."""
    (directory / "test.yml").write_text(json.dumps({"rule_files": [str(rules)], "tests": [test]}))
    return subprocess.run(
        ["promtool", "test", "rules", directory / "test.yml"], capture_output=True, text=True
    )


def create_condition_test(condition):
    _, subject, *implied = SITUATIONS[condition]
    labels = {"severity": SEVERITIES[condition.level], "condition": condition.label} | (
        {"subject": subject} if subject else {}
    )
    summary = f"{condition.summary}{f': {subject}' if subject else ''}. Run fedvault doctor."
    silent = [item.alert_name for item in Condition if item not in (condition, *implied)]
    return create_test(
        observe_condition(condition),
        condition.alert_name,
        condition.delay_minutes,
        labels,
        summary,
        [*silent, "MonitorDown", "ConditionUnknown"],
    )


def test_shipped_rules_are_those_of_the_conditions():
    assert (DIRECTORY / "alerts.yml").read_text() == format_alert_rules()
    assert format_alert_rules().count("- alert:") == len(Condition) + 2


@needs_promtool
@pytest.mark.parametrize("condition", Condition, ids=lambda condition: condition.label)
def test_condition_raises_its_alert_and_no_unrelated_one(tmp_path, condition):
    result = run_promtool(tmp_path, create_condition_test(condition))
    assert result.returncode == 0, result.stdout + result.stderr


@needs_promtool
def test_silent_monitor_and_unknown_condition_raise_alerts(tmp_path):
    situation = Situation()
    situation.fields["blobs"] = None
    summary = "The monitor cannot evaluate some conditions. Run fedvault doctor."
    for test in (
        create_test(
            None,
            "MonitorDown",
            2,
            {"severity": "critical"},
            "The monitor does not answer, so no other alert can fire.",
        ),
        create_test(situation.observe(), "ConditionUnknown", 15, {"severity": "warning"}, summary),
    ):
        result = run_promtool(tmp_path, test)
        assert result.returncode == 0, result.stdout + result.stderr


@needs_promtool
def test_promtool_accepts_the_config_and_detects_a_wrong_rule(tmp_path):
    subprocess.run(["promtool", "check", "config", DIRECTORY / "prometheus.yml"], check=True)
    (tmp_path / "wrong.yml").write_text(format_alert_rules().replace('"blobs_unreadable"', '"unreadable"'))
    result = run_promtool(tmp_path, create_condition_test(Condition.BLOBS_UNREADABLE), tmp_path / "wrong.yml")
    assert result.returncode and "FedvaultBlobsUnreadable" in result.stderr
