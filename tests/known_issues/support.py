"""Expected failures. Each test shows one open bug of docs/known-issues.md."""

import pytest


class KnownIssueError(Exception):
    """The symptom of a known issue. A failed assertion or any other error still fails its test."""


known_issue = pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="see docs/known-issues.md")
