"""The README's "Known issues" name exactly the tests that are expected to fail."""

import ast
import re
from pathlib import Path

REPOSITORY = Path(__file__).parents[2]


def list_expected_failures():
    return [
        node.name
        for path in (REPOSITORY / "tests").rglob("test_*.py")
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef)
        and any(re.search(r"\b(known_issue|xfail)\b", ast.unparse(item)) for item in node.decorator_list)
    ]


def test_readme_names_every_expected_failure_and_no_other_test():
    section = (REPOSITORY / "README.md").read_text().split("\n## Known issues\n")[1].split("\n## ")[0]
    assert sorted(re.findall(r"`(test_\w+)`", section)) == sorted(list_expected_failures())
