"""Durable and atomic creation of files and directories.

What root creates in another user's directory belongs to that user, so `sudo fedvault` locks no server out.
With `is_private`, for exported plaintext, it remains the caller's.

The writer of a temporary file locks it, so the next writer in that directory can delete one that a killed
process has left. A temporary directory is named after such a file, because NFS shares no lock on a directory.
"""

import errno
import fcntl
import io
import itertools
import json
import os
import secrets
import shutil
import stat
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from pathlib import Path
from typing import BinaryIO

from fedvault.errors import DurabilityError, InvalidInputError
from fedvault.formats.encoding import Buffer

# The root of an ext4 volume has this directory, which only root can read.
RECOVERY_DIRECTORY_NAME = "lost+found"
TEMPORARY_SUFFIX = ".fedvault.tmp"

_is_exporting = ContextVar("is_exporting", default=False)


def read_text_file(path: Path, max_bytes: int | None = None) -> str:
    """Return the text of a UTF-8 or UTF-16 file, with or without a byte order mark.

    Raise InvalidInputError for one of over `max_bytes`. A pipe or a device has no size to check first.
    """
    with path.open("rb") as file:
        data = file.read(-1 if max_bytes is None else max_bytes + 1)
    if max_bytes is not None and len(data) > max_bytes:
        raise InvalidInputError(f"expected a file of at most {max_bytes} bytes")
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


@contextmanager
def export_files() -> Iterator[None]:
    """Within the block, accept a filesystem that has no fsync for directories, such as some CIFS mounts.

    Only for copies that the user can request again. A home and a server need durable directory entries.
    """
    token = _is_exporting.set(True)
    try:
        yield
    finally:
        _is_exporting.reset(token)


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        sync_descriptor(descriptor, directory)
    except DurabilityError as error:
        if not (_is_exporting.get() and getattr(error.__cause__, "errno", None) == errno.EINVAL):
            raise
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


def _remove_temporary(temporary: Path) -> None:
    """The file is removed last, so an interrupted removal is repeated."""
    try:
        shutil.rmtree(f"{temporary}.d", ignore_errors=True)
        temporary.unlink(missing_ok=True)
    except KeyboardInterrupt:
        # Either can hold plaintext, so a signal takes effect only after the removal.
        _remove_temporary(temporary)
        raise


def _remove_abandoned_temporaries(directory: Path) -> None:
    for temporary in directory.glob(f".*{TEMPORARY_SUFFIX}"):
        with suppress(OSError), open(os.open(temporary, os.O_NOFOLLOW | os.O_NONBLOCK), "rb") as file:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            _remove_temporary(temporary)


@contextmanager
def _open_temporary_file(path: Path, mode: int) -> Iterator[tuple[Path, BinaryIO]]:
    """Yield a new, locked file beside `path`, which is removed afterwards."""
    while True:
        temporary = path.with_name(f".{path.name[:50]}.{secrets.token_hex(8)}{TEMPORARY_SUFFIX}")
        try:
            with open(temporary, "xb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
                # On a filesystem without locks, no other process can lock and remove the file either.
                with suppress(OSError):
                    fcntl.flock(file, fcntl.LOCK_EX)
                # Another process may have found the file before it was locked.
                if temporary.exists():
                    yield temporary, file
                    return
        finally:
            _remove_temporary(temporary)


@contextmanager
def open_temporary_directory(path: Path, *, is_private: bool = False) -> Iterator[Path]:
    """Yield a new hidden directory beside `path`, which is removed afterwards."""
    _remove_abandoned_temporaries(path.parent)
    with _open_temporary_file(path, 0o666) as (lock_path, _):
        (temporary := Path(f"{lock_path}.d")).mkdir()
        if not is_private:
            inherit_directory_owner(temporary)
        yield temporary


def _resolve_link(link: Path) -> Path:
    """Return the target of `link`. Raise OSError unless it is a regular file that the link may redirect to.

    Another user's link leads only to that user's files, so it cannot make root replace any other.
    """
    target = Path(os.path.realpath(link, strict=True))
    status, link_owner = target.stat(), link.lstat().st_uid
    if not stat.S_ISREG(status.st_mode):
        raise OSError(errno.EINVAL, f"it links to {target}, which is not a regular file", str(link))
    if link_owner not in (0, os.geteuid(), status.st_uid):
        raise OSError(errno.EACCES, f"its owner, uid={link_owner}, does not own {target}", str(link))
    return target


def write_file(
    path: Path,
    data: Buffer | Iterator[Buffer],
    *,
    mode: int = 0o666,
    overwrite: bool = True,
    is_private: bool = False,
) -> None:
    """Make `path` appear whole or not at all. Without `overwrite`, raise FileExistsError if it exists.

    If `path` is a symbolic link, its target is replaced. Raise OSError for a device, FIFO or socket.
    """
    if overwrite and path.is_symlink():
        path = _resolve_link(path)
    if overwrite and path.exists() and not (path.is_file() or path.is_dir()):
        raise OSError(errno.EINVAL, "it exists, and is not a regular file", str(path))
    # Any other file is a log's entry. It has no secret, and listing a log would delay each submission.
    if overwrite or is_private:
        _remove_abandoned_temporaries(path.parent)
    with _open_temporary_file(path, mode) as (temporary, file):
        if not is_private:
            inherit_owner(file.fileno(), path)
        file.writelines(data if isinstance(data, Iterator) else [data])
        file.flush()
        sync_descriptor(file.fileno(), path)
        (os.replace if overwrite else os.link)(temporary, path)
    sync_directory(path.parent)


def write_cache_file(path: Path, data: Buffer) -> None:
    """Make `path` appear whole to other processes, for its owner alone. A power loss can leave any bytes."""
    _remove_abandoned_temporaries(path.parent)
    with _open_temporary_file(path, 0o600) as (temporary, file):
        inherit_owner(file.fileno(), path)
        file.write(data)
        file.flush()
        os.replace(temporary, path)


@contextmanager
def open_hidden_file(path: Path, mode: int) -> Iterator[tuple[Path, BinaryIO]]:
    """Yield a new file beside `path`. Its name is removed afterwards or, after a crash, by a later write."""
    _remove_abandoned_temporaries(path.parent)
    with _open_temporary_file(path, mode) as (temporary, file):
        inherit_owner(file.fileno(), path)
        yield temporary, file


def create_unsynced_file(path: Path, parts: Iterable[Buffer], mode: int) -> None:
    """Make `path` appear whole, or raise FileExistsError. A power loss before `sync_file` can damage it."""
    with open_hidden_file(path, mode) as (temporary, file):
        file.writelines(parts)
        file.flush()
        os.link(temporary, path)


def sync_file(path: Path) -> None:
    """Make the content and the directory entry of `path` durable."""
    with path.open("rb") as file:
        sync_descriptor(file.fileno(), path)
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
    with open_temporary_directory(directory.absolute(), is_private=is_private) as temporary:
        yield temporary
        sync_directory(temporary)
        temporary.rename(directory)
    sync_directory(directory.parent)


def require_empty_directory(directory: Path) -> None:
    _remove_abandoned_temporaries(directory)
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
    with open_temporary_directory(directory / marker_name, is_private=is_private) as staged:
        yield staged
        for path in sorted(staged.iterdir(), key=lambda path: path.name == marker_name):
            path.rename(directory / path.name)
    sync_directory(directory)
