"""Durable and atomic creation of files and directories."""

import os
import secrets
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from fedvault.errors import DurabilityError
from fedvault.formats.encoding import Buffer


def sync_descriptor(descriptor: int, path: Path) -> None:
    """A failed fsync may have dropped the data, and a retry could report success, so it is fatal."""
    try:
        os.fsync(descriptor)
    except OSError as error:
        raise DurabilityError(f"fsync of {path} failed: {error}") from error


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        sync_descriptor(descriptor, directory)
    finally:
        os.close(descriptor)


def create_directory(directory: Path, mode: int = 0o777) -> None:
    """Create `directory` and its parents, each with a durable directory entry."""
    if not directory.is_dir():
        create_directory(directory.parent)
        directory.mkdir(mode, exist_ok=True)
        sync_directory(directory.parent)


def _get_temporary_path(path: Path) -> Path:
    return path.with_name(f".{path.name[:100]}.{secrets.token_hex(8)}.tmp")


def write_file(path: Path, data: Buffer, *, mode: int = 0o666, overwrite: bool = True) -> None:
    """Make `path` appear whole or not at all. Without `overwrite`, raise FileExistsError if it exists."""
    temporary = _get_temporary_path(path)
    try:
        with open(temporary, "xb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
            file.write(data)
            file.flush()
            sync_descriptor(file.fileno(), path)
        (os.replace if overwrite else os.link)(temporary, path)
    finally:
        temporary.unlink(missing_ok=True)
    sync_directory(path.parent)


@contextmanager
def stage_directory(directory: Path) -> Iterator[Path]:
    """Yield a temporary directory that becomes `directory` on success, which must be absent or empty."""
    create_directory(directory.parent)
    temporary = _get_temporary_path(directory.absolute())
    temporary.mkdir()
    try:
        yield temporary
        sync_directory(temporary)
        temporary.rename(directory)
    finally:
        shutil.rmtree(temporary, ignore_errors=True)
    sync_directory(directory.parent)
