"""docs/known-issues.md names exactly the tests that are expected to fail."""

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


def test_page_names_every_expected_failure_and_no_other_test():
    page = (REPOSITORY / "docs" / "known-issues.md").read_text()
    assert sorted(re.findall(r"`(test_\w+)`", page)) == sorted(list_expected_failures())
