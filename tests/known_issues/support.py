"""Expected failures. Each test shows one open bug of the README's "Known issues"."""

import pytest


class KnownIssueError(Exception):
    """The symptom of a known issue. A failed assertion or any other error still fails its test."""


known_issue = pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="see Known issues in README.md")
