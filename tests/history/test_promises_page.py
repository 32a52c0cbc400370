"""docs/promises.md names only tests that exist, and every check of the history checker."""

import re
from pathlib import Path

from tests.history.test_checker import CHECK_NAMES

REPOSITORY = Path(__file__).parents[2]


def test_page_names_existing_tests_and_every_check():
    page = (REPOSITORY / "docs" / "promises.md").read_text()
    sources = "".join(path.read_text() for path in (REPOSITORY / "tests").rglob("test_*.py"))
    assert not set(re.findall(r"`(test_\w+)`", page)) - set(re.findall(r"def (test_\w+)", sources))
    assert set(re.findall(r"^\| `(\w+)` \|", page, re.MULTILINE)) == CHECK_NAMES
