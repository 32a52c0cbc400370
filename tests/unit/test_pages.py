"""docs/limits.md has the values in the code, and tests/README.md names only tests that exist."""

import pkgutil
import re
from collections import Counter
from pathlib import Path
from types import SimpleNamespace

import pytest

from tests.cluster.runbooks import iterate_runbooks, open_runbook

REPOSITORY = Path(__file__).parents[2]
UNITS = {"": 1, "s": 1, "ms": 1, "KiB": 2**10, "MiB": 2**20, "GiB": 2**30, "MB": 10**6}


def test_documented_limits_have_their_values():
    page = (REPOSITORY / "docs" / "limits.md").read_text()
    rows = re.findall(r"^\|[^|]+\| ([\d.]+) ?(\w*) \|.* `([\w.]+)` \|$", page, re.MULTILINE)
    assert len(rows) == page.count("` |\n")
    for number, unit, name in rows:
        assert pkgutil.resolve_name(f"fedvault.{name}") == float(number) * UNITS[unit], name


@pytest.mark.parametrize(
    ("phrase", "name", "unit"),
    [
        ("at most {:,g} members", "ledger.config_rules.MAX_ORGANIZATION_COUNT", 1),
        ("at most {:g} dimensions", "ledger.proposals.task_changes.MAX_TENSOR_DIMENSIONS", 1),
        ("{:g} times a minute", "services.read_limits.MAX_READS_PER_PERIOD", 1),
        ("or {:g} minutes without one", "consensus.ticks.PERIOD_TIMEOUT_MS", 60_000),
        ("every {:g} periods", "ledger.budgets.KEY_ROTATIONS.refill_periods", 1),
        ("{:g} KiB more each period", "ledger.budgets.GOVERNANCE_BYTES.refill", 2**10),
        ("each request by {:g} s", "remote.ledger_client.HEDGE_SECONDS", 1),
        ("delays its round by {:g} s", "coordination.inputs.UNREADABLE_SECONDS", 1),
        ("by {:g} s if over a third", "coordination.inputs.OUTAGE_SECONDS", 1),
        ("replaced after {:g} s", "services.storage.repair.repairer_election.TAKEOVER_SECONDS", 1),
        ("replaced after {:g} hours", "services.storage.repair.repairer_election.MAX_TERM_SECONDS", 3600),
    ],
)
def test_limits_in_the_prose_have_their_values(phrase, name, unit):
    page = " ".join((REPOSITORY / "docs" / "limits.md").read_text().split())
    assert " " + phrase.format(pkgutil.resolve_name(f"fedvault.{name}") / unit) in page


def test_documented_tests_exist():
    page = (REPOSITORY / "tests" / "README.md").read_text()
    sources = "".join(path.read_text() for path in (REPOSITORY / "tests").rglob("test_*.py"))
    assert not set(re.findall(r"[`:](test_\w+)`", page)) - set(re.findall(r"def (test_\w+)", sources))
    for name in re.findall(r"`([\w/]+\.py)", page):
        assert (REPOSITORY / "tests" / name).exists(), name


def test_each_runbook_stands_in_one_place_and_has_a_test():
    titles = Counter(title for title, _ in iterate_runbooks())
    sources = "".join(path.read_text() for path in (REPOSITORY / "tests" / "cluster").glob("test_*.py"))
    assert titles == Counter(set(re.findall(r'open_runbook\(\s*[\w.]+,\s*"([^"]+)"', sources)))
    assert all(commands for _, commands in iterate_runbooks())


def test_runbook_fails_if_one_of_its_commands_is_not_run(tmp_path):
    text = "## Runbooks\n### Title\nRun `fedvault a NAME`.\n"
    text += "```\nfedvault b 'c d'  # comment\n```\n## Other\n`fedvault e`"
    (tmp_path / "page.md").write_text(text)
    cluster = SimpleNamespace(run_cli=lambda *arguments, **options: arguments)
    with (
        pytest.raises(AssertionError, match=r"""not run: \["b 'c d'"\]"""),
        open_runbook(cluster, "Title", {"NAME": ["x", 1]}, directory=tmp_path) as runbook,
    ):
        assert runbook.run("a") == ("a", "x", "1")


def test_quick_tests_exist():
    selected = re.findall(r"(tests/\S+\.py)::(\w+)", (REPOSITORY / "Makefile").read_text())
    assert selected
    for path, name in selected:
        assert f"def {name}(" in (REPOSITORY / path).read_text()
