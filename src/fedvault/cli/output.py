"""Results on standard output and progress on standard error. Text from users never acts as a control code."""

import json
import shutil
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager

import click

JSON_MODE_KEY = "fedvault.json"
PROGRESS_LOG_INTERVAL_SECONDS = 5.0
MAX_SPOOL_BYTES = 2**23


def escape_text(value: object) -> str:
    """Return `value` as one line, with each unprintable character as its Python escape sequence."""
    text = "-" if value is None else str(value)
    if text.isprintable():
        return text
    return "".join(character if character.isprintable() else ascii(character)[1:-1] for character in text)


def is_json_mode() -> bool:
    return bool(click.get_current_context().meta.get(JSON_MODE_KEY))


def print_json(value: object) -> None:
    click.echo(json.dumps(value))


def print_result(value: object, text: str | Iterable[str]) -> None:
    """Print `value` as JSON with --json, and otherwise `text`: one line, or an iterable of lines."""
    if is_json_mode():
        print_json(value)
    else:
        click.echo("\n".join(map(escape_text, [text] if isinstance(text, str) else text)))


def format_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> Iterator[str]:
    """Yield aligned lines. No cell is truncated or wrapped, so the output also suits grep."""
    cells = [[header.upper() for header in headers], *([escape_text(cell) for cell in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    for row in cells:
        yield "  ".join(cell.ljust(width) for cell, width in zip(row, widths, strict=True)).rstrip()


def format_records(records: Iterable[Mapping[str, object]], keys: Sequence[str]) -> Iterator[str]:
    """Yield a table of the `keys` of JSON objects."""
    rows = ([record.get(key) for key in keys] for record in records)
    yield from format_table([key.replace("_", " ") for key in keys], rows)


def print_record_pages(pages: Iterable[Sequence[Mapping[str, object]]], keys: Sequence[str]) -> None:
    """Print one table, or one JSON array, with one page in memory. Only the first page may be empty."""
    if not is_json_mode():
        for index, page in enumerate(pages):
            print_result(None, list(format_records(page, keys))[1 if index else 0 :])
        return
    # If a later page fails, the error must be the only JSON value on standard output.
    with tempfile.SpooledTemporaryFile(MAX_SPOOL_BYTES, "w+") as file:
        for index, page in enumerate(pages):
            file.write((", " if index else "[") + json.dumps(page)[1:-1])
        file.write("]\n")
        file.seek(0)
        shutil.copyfileobj(file, sys.stdout)


def format_bytes(byte_count: float) -> str:
    from rich.filesize import decimal

    return decimal(round(byte_count))


def print_progress(message: str) -> None:
    click.echo(escape_text(message), err=True)


@contextmanager
def show_progress(description: str) -> Iterator[Callable[[int, int], None]]:
    """Yield `report(completed, total)`. A terminal shows a bar; a log gets a line every few seconds."""
    if not sys.stderr.isatty():
        last_time = time.monotonic()

        def print_line(completed: int, total: int) -> None:
            nonlocal last_time
            if time.monotonic() - last_time > PROGRESS_LOG_INTERVAL_SECONDS:
                last_time = time.monotonic()
                print_progress(f"{description}: {completed} of {total}")

        yield print_line
        return
    from rich import progress
    from rich.console import Console

    columns = (
        progress.TextColumn("{task.description}", markup=False),
        progress.BarColumn(),
        progress.TaskProgressColumn(),
        progress.TimeElapsedColumn(),
    )
    with progress.Progress(
        *columns, console=Console(stderr=True), transient=True, redirect_stdout=False
    ) as bar:
        task = bar.add_task(escape_text(description), total=None)
        yield lambda completed, total: bar.update(task, completed=completed, total=total)
