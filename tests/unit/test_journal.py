"""journal/README.md lists every entry with a status."""

import re
from pathlib import Path

JOURNAL = Path(__file__).parents[2] / "journal"
ROW_PATTERN = r"^\| \[[^|]+\]\(([^|]+)\) \| [^|]+ \| (?:Holds|(?:Revised|Superseded) by \[)[^|]*\|$"


def test_index_lists_every_entry_once():
    listed = re.findall(ROW_PATTERN, (JOURNAL / "README.md").read_text(), re.MULTILINE)
    assert sorted([*listed, "README.md"]) == sorted(path.name for path in JOURNAL.glob("*.md"))
