"""Durable and atomic creation of files and directories.

What root creates in another user's directory belongs to that user, so `sudo fedvault` locks no server out.
With `is_private`, for exported plaintext, it remains the caller's.
"""

import io
import itertools
import json
import os
import secrets
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from tempfile import TemporaryDirectory

from fedvault.errors import DurabilityError, InvalidInputError
from fedvault.formats.encoding import Buffer

# The root of an ext4 volume has this directory, which only root can read.
RECOVERY_DIRECTORY_NAME = "lost+found"


def read_text_file(path: Path) -> str:
    """Return the text of a UTF-8 or UTF-16 file, with or without a byte order mark."""
    data = path.read_bytes()
    return io.TextIOWrapper(io.BytesIO(data), json.detect_encoding(data)).read()


def list_entries(directory: Path) -> list[Path]:
    """Return the sorted entries of `directory`, without the one that belongs to the filesystem."""
    return sorted(path for path in directory.iterdir() if path.name != RECOVERY_DIRECTORY_NAME)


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


def inherit_owner(descriptor: int, path: Path) -> None:
    """Give the file `descriptor`, which is to be `path`, the owner of `path` or else of its directory.

    Root counts as no owner. Raise OSError if the file would replace one of a user who could not have it.
    """
    statuses = [path.parent.stat()]
    with suppress(FileNotFoundError):
        statuses.insert(0, path.lstat())
    owner = next((status for status in statuses if status.st_uid), None)
    if owner and owner.st_uid != os.fstat(descriptor).st_uid:
        try:
            os.fchown(descriptor, owner.st_uid, owner.st_gid)
        except OSError as error:
            if owner is not statuses[-1]:
                raise OSError(error.errno, f"it belongs to uid={owner.st_uid}", str(path)) from error


def inherit_directory_owner(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
    try:
        inherit_owner(descriptor, directory)
    finally:
        os.close(descriptor)


def create_empty_file(path: Path) -> None:
    """Create `path` if possible, for a library that would create it with the wrong owner."""
    with suppress(OSError), open(path, "xb") as file:
        inherit_owner(file.fileno(), path)


def create_directory(directory: Path, mode: int = 0o777) -> None:
    """Create `directory` and its parents, each with a durable directory entry."""
    if not directory.is_dir():
        create_directory(directory.parent)
        directory.mkdir(mode, exist_ok=True)
        inherit_directory_owner(directory)
        sync_directory(directory.parent)


def _get_temporary_path(path: Path) -> Path:
    return path.with_name(f".{path.name[:100]}.{secrets.token_hex(8)}.tmp")


def write_file(
    path: Path, data: Buffer, *, mode: int = 0o666, overwrite: bool = True, is_private: bool = False
) -> None:
    """Make `path` appear whole or not at all. Without `overwrite`, raise FileExistsError if it exists."""
    temporary = _get_temporary_path(path)
    try:
        with open(temporary, "xb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
            if not is_private:
                inherit_owner(file.fileno(), path)
            file.write(data)
            file.flush()
            sync_descriptor(file.fileno(), path)
        (os.replace if overwrite else os.link)(temporary, path)
    finally:
        temporary.unlink(missing_ok=True)
    sync_directory(path.parent)


def find_unused_path(directory: Path, name_template: str) -> Path:
    """Return the first absent path in `directory`, with "", "-2", "-3", ... for {} in `name_template`."""
    suffixes = (f"-{number}" if number > 1 else "" for number in itertools.count(1))
    paths = (directory / name_template.format(suffix) for suffix in suffixes)
    return next(path for path in paths if not path.exists())


@contextmanager
def stage_directory(directory: Path, *, is_private: bool = False) -> Iterator[Path]:
    """Yield a temporary directory that becomes `directory` on success, which must be absent or empty."""
    create_directory(directory.parent)
    temporary = _get_temporary_path(directory.absolute())
    temporary.mkdir()
    try:
        if not is_private:
            inherit_directory_owner(temporary)
        yield temporary
        sync_directory(temporary)
        temporary.rename(directory)
    finally:
        shutil.rmtree(temporary, ignore_errors=True)
    sync_directory(directory.parent)


def require_empty_directory(directory: Path) -> None:
    if directory.exists() and (not directory.is_dir() or list_entries(directory)):
        raise InvalidInputError(f"{directory} already exists and is not an empty directory")


@contextmanager
def populate_directory(directory: Path, marker_name: str, *, is_private: bool = False) -> Iterator[Path]:
    """Yield a temporary directory whose entries become those of `directory`, which must be absent or empty.

    An existing directory is kept, as it may be a mount point. The entry `marker_name` then appears last.
    """
    require_empty_directory(directory)
    if not directory.exists():
        with stage_directory(directory, is_private=is_private) as staged:
            yield staged
        return
    with TemporaryDirectory(prefix=".", suffix=".tmp", dir=directory) as name:
        if not is_private:
            inherit_directory_owner(Path(name))
        yield Path(name)
        for path in sorted(Path(name).iterdir(), key=lambda path: path.name == marker_name):
            path.rename(directory / path.name)
    sync_directory(directory)
