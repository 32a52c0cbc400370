"""docs/limits.md has the values in the code, and docs/testing.md names only tests that exist."""

import pkgutil
import re
from pathlib import Path

REPOSITORY = Path(__file__).parents[2]
UNITS = {"": 1, "s": 1, "ms": 1, "KiB": 2**10, "MiB": 2**20, "GiB": 2**30, "MB": 10**6}


def test_documented_limits_have_their_values():
    page = (REPOSITORY / "docs" / "limits.md").read_text()
    rows = re.findall(r"^\|[^|]+\| ([\d.]+) ?(\w*) \|.* `([\w.]+)` \|$", page, re.MULTILINE)
    assert len(rows) == page.count("` |\n")
    for number, unit, name in rows:
        prefix = "fedvault.network.limits.DEFAULT_LIMITS" if name.startswith(".") else "fedvault."
        assert pkgutil.resolve_name(prefix + name) == float(number) * UNITS[unit], name


def test_documented_tests_exist():
    page = (REPOSITORY / "docs" / "testing.md").read_text()
    sources = "".join(path.read_text() for path in (REPOSITORY / "tests").rglob("test_*.py"))
    assert not set(re.findall(r"`(test_\w+)`", page)) - set(re.findall(r"def (test_\w+)", sources))
    for name in re.findall(r"`(test_\w+\.py)`", page):
        assert (REPOSITORY / "tests" / "cluster" / name).exists()
