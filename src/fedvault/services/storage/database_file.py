"""A SQLite database of derived data that continues in memory while its file cannot be written."""

import asyncio
import logging
import sqlite3
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from typing import Any, TypeVar

from fedvault.errors import InvalidInputError, UnavailableError
from fedvault.runtime.files import create_empty_file
from fedvault.services.storage.database_checksum import (
    add_checksum,
    format_checksum_update,
    maintain_checksum,
    verify_database,
)

T = TypeVar("T")

_ACCESS_CODES = (sqlite3.SQLITE_FULL, sqlite3.SQLITE_READONLY, sqlite3.SQLITE_IOERR, sqlite3.SQLITE_CANTOPEN)

logger = logging.getLogger(__name__)


def _get_error_code(error: BaseException) -> int:
    return getattr(error, "sqlite_errorcode", 0) & 0xFF


def is_corruption(error: BaseException) -> bool:
    """`sqlite3` raises the base class for a damaged file. Its subclasses report a wrong statement or disk."""
    return type(error) is sqlite3.DatabaseError


def discard_database(path: Path) -> None:
    for suffix in ("-wal", "-shm", ""):
        Path(f"{path}{suffix}").unlink(missing_ok=True)


def _open_file(path: Path) -> sqlite3.Connection:
    create_empty_file(path)
    connection = sqlite3.connect(path, isolation_level=None)
    try:
        connection.executescript(
            "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL;"
        )
    except BaseException:
        connection.close()
        raise
    return connection


def _open_read_only(path: Path) -> sqlite3.Connection:
    """SQLite reads an existing log without locks. It would create a missing one, unless told `immutable`."""
    option = "vfs=unix-none" if Path(f"{path}-wal").exists() else "immutable=1"
    connection = sqlite3.connect(f"{path.absolute().as_uri()}?mode=ro&{option}", uri=True)
    connection.execute("PRAGMA locking_mode = EXCLUSIVE")
    return connection


def _open_memory() -> sqlite3.Connection:
    return sqlite3.connect(":memory:", isolation_level=None, check_same_thread=False)


def _verify_copy(copy: sqlite3.Connection) -> None:
    with closing(copy):
        verify_database(copy)


class DatabaseFile:
    """The database at `path`, or only in memory for None. `schema` creates it, and sets `user_version`.

    Commits are atomic but not synchronous. No statement fails for a full or read-only disk: the file then
    keeps an earlier commit until `check_writes` succeeds. `is_corruption` identifies a damaged file's errors.
    The constructor verifies the whole file.
    """

    def __init__(self, path: Path | None, schema: str, expected_version: int) -> None:
        self._path, self._version, self.is_in_memory = path, expected_version, path is None
        self._connection = _open_memory()
        # The statements of the open transaction, which a move to memory rolls back.
        self._statements: list[tuple[str, Sequence[Any]]] = []
        self._is_initialized = False
        try:
            self._initialize(schema)
        except BaseException as error:
            self.close()
            # A damaged schema can also cause SQLITE_ERROR, or a message that is not UTF-8.
            if isinstance(error, UnicodeDecodeError) or _get_error_code(error) == sqlite3.SQLITE_ERROR:
                raise sqlite3.DatabaseError(f"the schema is corrupt: {error}") from error
            raise

    def _initialize(self, schema: str) -> None:
        if self._path:
            try:
                self._replace_connection(_open_file(self._path))
            except sqlite3.OperationalError as error:
                self._move_to_memory(error, self._path)
        (version,) = self.execute("PRAGMA user_version").fetchone()
        if version and (version ^ self._version).bit_count() == 1:
            # A later release must choose a version that differs from the earlier ones in at least two bits.
            raise sqlite3.DatabaseError(f"user_version={version} differs from {self._version} in one bit")
        if version not in (0, self._version):
            raise InvalidInputError(f"{self._path} has format version {version}, expected {self._version}")
        if version == 0:
            self._run_with_fallback(lambda: self._connection.executescript(schema))
        verify_database(self._connection)
        self._run_with_fallback(lambda: add_checksum(self._connection))
        maintain_checksum(self._connection)
        self._is_initialized = True

    async def verify_contents(self) -> None:
        """Raise sqlite3.DatabaseError for a damaged database. A thread checks a copy, so writes continue."""
        try:
            self._connection.backup(copy := _open_memory())
        except sqlite3.OperationalError as error:
            raise sqlite3.DatabaseError(f"the file is unreadable: {error}") from error
        await asyncio.to_thread(_verify_copy, copy)

    def close(self) -> None:
        self._connection.close()

    def _replace_connection(self, connection: sqlite3.Connection) -> None:
        self.close()
        self._connection = connection

    def _move_to_memory(self, error: sqlite3.OperationalError, unopened_path: Path | None = None) -> None:
        """Copy the last commit of the connection or of `unopened_path`, if the disk caused `error`."""
        if self.is_in_memory and _get_error_code(error) == sqlite3.SQLITE_READONLY:
            raise sqlite3.DatabaseError(f"the header is corrupt: {error}") from error
        if self.is_in_memory or _get_error_code(error) not in _ACCESS_CODES:
            raise error
        logger.error("continuing in memory until %s can be written: %s", self._path, error)
        try:
            if unopened_path and unopened_path.exists():
                self._replace_connection(_open_read_only(unopened_path))
            self._connection.rollback()
            self._connection.backup(memory := _open_memory())
        except sqlite3.OperationalError as read_error:
            raise sqlite3.DatabaseError(f"the file is unreadable: {read_error}") from read_error
        self._replace_connection(memory)
        if self._is_initialized:
            maintain_checksum(memory)
        self.is_in_memory = True
        for statement in self._statements:
            self._connection.execute(*statement)

    def _run_with_fallback(self, run: Callable[[], T]) -> T:
        try:
            return run()
        except sqlite3.OperationalError as error:
            self._move_to_memory(error)
        return self._run_with_fallback(run)

    def execute(self, statement: str, parameters: Sequence[Any] = ()) -> sqlite3.Cursor:
        cursor = self._run_with_fallback(lambda: self._connection.execute(statement, parameters))
        if self._connection.in_transaction:
            self._statements.append((statement, parameters))
        else:
            self._statements.clear()
        return cursor

    @contextmanager
    def open_transaction(self) -> Iterator[None]:
        self.execute("BEGIN")
        try:
            yield
            self.execute("COMMIT")
        finally:
            self._statements.clear()
            self._connection.rollback()

    def has_table(self, name: str) -> bool:
        return bool(self.execute("SELECT 1 FROM sqlite_master WHERE name = ?", (name,)).fetchone())

    def extend_schema(self, statements: Sequence[str]) -> None:
        """Add tables and triggers atomically. Call it directly after the constructor's verification."""
        with self.open_transaction():
            for statement in statements:
                self.execute(statement)
            self.execute(format_checksum_update(self._connection))
        maintain_checksum(self._connection)

    def compute_required_bytes(self) -> int:
        """Return the disk space that `check_writes` needs: for a database in memory, its file and its log."""
        query = "SELECT 2 * page_count * page_size FROM pragma_page_count, pragma_page_size"
        return int(self.execute(query).fetchone()[0]) if self.is_in_memory else 0

    def check_writes(self) -> None:
        """Write to the file, and replace its contents if they are in memory. Raise UnavailableError."""
        self.execute(f"PRAGMA user_version = {self._version}")
        if self._path is None:
            raise UnavailableError(
                "cannot replace its corrupt database; restart it once the disk is writable"
            )
        if not self.is_in_memory:
            return
        try:
            with ExitStack() as stack:
                file = stack.enter_context(closing(_open_file(self._path)))
                self._connection.backup(file)
                maintain_checksum(file)
                stack.pop_all()
        except sqlite3.DatabaseError as error:
            raise UnavailableError(f"cannot write {self._path.name}: {error}") from error
        self._replace_connection(file)
        self.is_in_memory = False
        logger.info("%s is current again", self._path)
