"""A client for one command."""

import gc
import logging
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING

from fedvault.cli.options import find_task_option
from fedvault.cli.output import escape_text, print_progress

if TYPE_CHECKING:
    from fedvault.client.api import Client


class _ProgressHandler(logging.Handler):
    def emit(self, record: logging.LogRecord) -> None:
        from fedvault.client.stage_log import result_logger

        # A command prints the warnings of its result itself.
        if not sys.stderr.isatty() and record.name != result_logger.name:
            print_progress(record.getMessage())


_PROGRESS_HANDLER = _ProgressHandler()


@contextmanager
def _show_stages(is_enabled: bool) -> Iterator[Callable[[str], None] | None]:
    if is_enabled:
        from fedvault.client.stage_log import logger

        logger.setLevel(logging.INFO)
        logger.addHandler(_PROGRESS_HANDLER)
    if not (is_enabled and sys.stderr.isatty()):
        yield None
        return
    from rich.console import Console
    from rich.text import Text

    with Console(stderr=True).status("connecting") as status:
        yield lambda stage: status.update(Text(escape_text(stage)))


@contextmanager
def open_client(home: Path, *, shows_stages: bool = True, task: str | None = None) -> "Iterator[Client]":
    """Yield the home's client. Standard error shows each stage on a terminal, and otherwise the slow ones.

    A command that writes its own progress bar or log there passes `shows_stages=False`.
    """
    # Imports create objects that live until exit, so a collection among them frees nothing.
    gc.disable()
    from fedvault.client.api import Client

    gc.freeze()
    gc.enable()
    with (
        _show_stages(shows_stages) as on_progress,
        Client(home, on_progress, task=task or find_task_option()) as client,
    ):
        # A command uses each buffer once. A virtual machine may have to fetch every new huge page from its
        # host, which more than doubled the time of `submit` (journal/52-command-start-up.md).
        client.session.buffers.uses_huge_pages = client.session.is_long_lived = False
        yield client
