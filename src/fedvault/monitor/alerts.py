"""The Prometheus rules. deploy/prometheus/alerts.yml is a copy of the monitor's /alerts.yml."""

import json

from fedvault.monitor.conditions import Condition

SEVERITIES = {"error": "critical", "warning": "warning", "notice": "info"}
# Either of `no_quorum` and `access_refused` explains why the other conditions are unknown.
UNKNOWN_EXPRESSION = (
    "sum without (condition) (fedvault_condition_unknown) > 0 unless ignoring (condition) "
    'fedvault_condition{condition=~"no_quorum|access_refused"} > 0'
)


def _format_rule(name: str, expression: str, delay_minutes: int, severity: str, summary: str) -> str:
    return f"""\
      - alert: Fedvault{name}
        expr: {expression}
        for: {delay_minutes}m
        labels: {{severity: {severity}}}
        annotations: {{summary: {json.dumps(summary)}}}
"""


def format_alert_rules() -> str:
    rules = [
        _format_rule(
            "MonitorDown",
            'up{job="fedvault"} == 0',
            2,
            "critical",
            "The monitor does not answer, so no other alert can fire.",
        ),
        _format_rule(
            "ConditionUnknown",
            UNKNOWN_EXPRESSION,
            15,
            "warning",
            "The monitor cannot evaluate some conditions. Run fedvault doctor.",
        ),
    ]
    for condition in Condition:
        subject = "{{ with $labels.subject }}: {{ . }}{{ end }}"
        rules.append(
            _format_rule(
                condition.alert_name,
                f'fedvault_problem{{condition="{condition.label}"}}',
                condition.delay_minutes,
                SEVERITIES[condition.level],
                f"{condition.summary}{subject}. Run fedvault doctor.",
            )
        )
    header = "# Generated from fedvault.monitor.conditions; `fedvault monitor` serves it as /alerts.yml.\n"
    return f"{header}groups:\n  - name: fedvault\n    rules:\n{''.join(rules)}"
