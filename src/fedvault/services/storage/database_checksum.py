"""One checksum of a SQLite database: the sum of the CRC-32 of every row and of the schema.

SQLite detects neither a flipped bit in a row nor a page that has kept its earlier contents. The triggers that
maintain the sum are temporary, so a file that a program without them has changed counts as corrupt.
"""

import sqlite3
import zlib

import msgspec

_TABLES = "SELECT name FROM sqlite_master WHERE type = 'table' AND name != 'checksum'"
_TRIGGER_ROWS = {"INSERT": ["+ new"], "DELETE": ["- old"], "UPDATE": ["+ new", "- old"]}


def _compute_row_checksum(*values: object) -> int:
    """SQLite converts between equal integers and floats when it stores a row."""
    normalized = [float(value) if isinstance(value, int) else value for value in values]
    return zlib.crc32(msgspec.msgpack.encode(normalized))


def _list_columns(connection: sqlite3.Connection) -> dict[str, list[str]]:
    query = "SELECT name FROM pragma_table_info(?)"
    tables = connection.execute(_TABLES).fetchall()
    return {table: [name for (name,) in connection.execute(query, (table,))] for (table,) in tables}


def _compute_checksum(connection: sqlite3.Connection) -> int:
    queries = [f"SELECT * FROM {table}" for table in _list_columns(connection)]
    queries.append("SELECT type, name, tbl_name, sql FROM sqlite_master WHERE name != 'checksum'")
    return sum(_compute_row_checksum(*row) for query in queries for row in connection.execute(query))


def _has_checksum(connection: sqlite3.Connection) -> bool:
    return bool(connection.execute("SELECT 1 FROM sqlite_master WHERE name = 'checksum'").fetchall())


def add_checksum(connection: sqlite3.Connection) -> None:
    """Store the first checksum of a new database, or of one from release 0.1 or 0.2."""
    if not _has_checksum(connection):
        connection.execute(f"CREATE TABLE checksum AS SELECT {_compute_checksum(connection)} AS value")


def format_checksum_update(connection: sqlite3.Connection) -> str:
    """Return the statement that stores the checksum of the current contents, after a change of the schema."""
    return f"UPDATE checksum SET value = {_compute_checksum(connection)}"


def maintain_checksum(connection: sqlite3.Connection) -> None:
    """Let each later statement of `connection` update the checksum."""
    connection.create_function("row_checksum", -1, _compute_row_checksum, deterministic=True)
    # Without `recursive_triggers`, a row that INSERT OR REPLACE deletes runs no trigger.
    connection.executescript("PRAGMA temp_store = MEMORY; PRAGMA recursive_triggers = ON;")
    for table, columns in _list_columns(connection).items():
        for event, terms in _TRIGGER_ROWS.items():
            change = " ".join(
                f"{sign} row_checksum({', '.join(f'{row}.{column}' for column in columns)})"
                for sign, row in map(str.split, terms)
            )
            connection.execute(
                f"CREATE TEMP TRIGGER IF NOT EXISTS checksum_{table}_{event} AFTER {event} ON main.{table}"
                f" BEGIN UPDATE checksum SET value = value {change}; END"
            )


def verify_database(connection: sqlite3.Connection) -> None:
    """Raise the base class sqlite3.DatabaseError if a page, an index or a row is damaged."""
    try:
        if (problems := connection.execute("PRAGMA integrity_check(1)").fetchall()) != [("ok",)]:
            raise sqlite3.DatabaseError(problems[0][0])
        if _has_checksum(connection):
            stored = connection.execute("SELECT value FROM checksum").fetchall()
            if stored != [(_compute_checksum(connection),)]:
                raise sqlite3.DatabaseError("the rows differ from their checksum")
    except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
        raise sqlite3.DatabaseError(f"the verification failed: {error}") from error
