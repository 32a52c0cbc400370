"""Executes the commands of the runbooks in docs/, as they are written there.

A runbook is a `###` section under a `## Runbooks` heading. Its commands start with `fedvault`.
"""

import re
import shlex
from contextlib import contextmanager
from pathlib import Path

DOCS = Path(__file__).parents[2] / "docs"
_COMMAND = re.compile(r"^ *fedvault (.+)$|`fedvault ([^`]+)`", re.MULTILINE)


def iterate_runbooks(directory=DOCS):
    """Yield each runbook's title and its commands, each a list of arguments."""
    for path in sorted(directory.glob("*.md")):
        for chapter in re.findall(
            r"^## Runbooks?\n(.*?)(?=^## |\Z)", path.read_text(), re.MULTILINE | re.DOTALL
        ):
            for section in re.split(r"^### ", chapter, flags=re.MULTILINE)[1:]:
                title, _, text = section.partition("\n")
                lines = (fenced or inline for fenced, inline in _COMMAND.findall(text))
                yield title, [shlex.split(line, comments=True) for line in lines]


class Runbook:
    def __init__(self, cluster, commands, replacements, home):
        self._cluster, self._commands, self._replacements, self._home = cluster, commands, replacements, home
        self.remaining = {shlex.join(command) for command in commands}

    def get_arguments(self, prefix, replacements=None):
        """Return the command that starts with `prefix`, for a caller that runs it itself.

        Each argument that is a key of the replacements becomes that value, or the items of a list.
        """
        words, replacements = prefix.split(), self._replacements | (replacements or {})
        matches = {tuple(command) for command in self._commands if command[: len(words)] == words}
        assert len(matches) == 1, f"{prefix!r} matches {matches}, expected one of {self._commands}"
        (command,) = matches
        self.remaining.discard(shlex.join(command))
        values = (replacements.get(argument, argument) for argument in command)
        return [str(item) for value in values for item in (value if isinstance(value, list) else [value])]

    def run(self, prefix, replacements=None, *, home=None, expected_status=0):
        """Run the command with --home and --json, and return the decoded output."""
        arguments = self.get_arguments(prefix, replacements)
        return self._cluster.run_cli(*arguments, home=home or self._home, expected_status=expected_status)


@contextmanager
def open_runbook(cluster, title, replacements=None, home="auditor-0", directory=DOCS):
    """Yield the Runbook with that `title`. Fail unless the block runs each of its commands."""
    runbook = Runbook(cluster, dict(iterate_runbooks(directory))[title], replacements or {}, home)
    yield runbook
    assert not runbook.remaining, f"these commands of {title!r} were not run: {sorted(runbook.remaining)}"
