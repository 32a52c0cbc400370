"""A node's database is either what the node wrote, or is reported as corrupt."""

import asyncio
import random
import sqlite3
from contextlib import closing
from dataclasses import replace

import pytest

from fedvault.errors import InvalidInputError
from fedvault.formats.blobs import Blob, BlobHeader, Code
from fedvault.formats.round_ids import build_round_id
from fedvault.formats.state import BlobEntry
from fedvault.services.storage.assignments import NEVER, Assignment, AssignmentDatabase
from fedvault.services.storage.database_file import is_corruption
from tests.support.write_failures import refuse_writes

PAGE_BYTES = 4096


def write_round(database, number):
    """Insert, replace, update and delete rows of every table."""
    for task in ("default", "notes"):
        blob = Blob(BlobHeader(build_round_id(task, number), "north", 192, Code(2, 1)), number.to_bytes(32))
        assignment = Assignment(BlobEntry(number, bytes(32), blob, (0, 2, 4), (0,) * 3), 0, False, None)
        database.add_unassigned(assignment.key, 1, "north", number)
        database.put_unassigned_entry(assignment.entry)
        database.put_assignment(assignment)
        database.put_assignment(replace(assignment, is_damaged=True, redundancy=0, retry_at=NEVER))
        database.put_property("scrub_position", assignment.position)
    database.delete_unassigned(assignment.key)
    database.delete_assignment(assignment.position)


def write_rounds(path, numbers):
    with closing(AssignmentDatabase(path)) as database:
        for number in numbers:
            write_round(database, number)
    return path.read_bytes()


def read_rows(path, contents):
    """Return every row of a database with `contents`, or None if it is refused."""
    path.write_bytes(contents)
    try:
        database = AssignmentDatabase(path)
    except (sqlite3.DatabaseError, InvalidInputError) as error:
        assert is_corruption(error) or "has format version" in str(error)
        return None
    with closing(database):
        tables = ("properties", "assigned", "unassigned", "totals")
        return [database.execute(f"SELECT * FROM {table}").fetchall() for table in tables]


def test_flipped_bit_in_the_format_version_counts_as_corruption(tmp_path):
    path, user_version_offset = tmp_path / "database", 60
    contents = write_rounds(path, range(1))
    for bit_index in range(32):
        damaged = bytearray(contents)
        damaged[user_version_offset + bit_index // 8] ^= 1 << bit_index % 8
        path.write_bytes(damaged)
        with pytest.raises(sqlite3.DatabaseError) as raised:
            AssignmentDatabase(path)
        assert is_corruption(raised.value)


def test_flipped_bit_is_detected_or_changes_no_row(tmp_path):
    contents = write_rounds(tmp_path / "original", range(3))
    expected, refused_count = read_rows(tmp_path / "copy", contents), 0
    assert len(expected[1]) == 3
    offsets = [offset for offset, value in enumerate(contents) if value and offset >= 100]
    for offset in random.Random(0).sample(offsets, 300):
        damaged = bytearray(contents)
        damaged[offset] ^= 1 << offset % 8
        rows = read_rows(tmp_path / f"copy-{offset}", damaged)
        assert rows in (None, expected), offset
        refused_count += rows is None
    assert refused_count > 100


def test_header_that_forbids_writes_counts_as_corruption(tmp_path):
    contents = bytearray(write_rounds(tmp_path / "original", [0]))
    contents[18] ^= 4  # The file format's write version.
    (tmp_path / "copy").write_bytes(contents)
    with pytest.raises(sqlite3.DatabaseError) as caught:
        write_rounds(tmp_path / "copy", [1])
    assert is_corruption(caught.value)


def test_page_with_its_earlier_contents_is_detected(tmp_path):
    old, new = (write_rounds(tmp_path / "original", numbers) for numbers in (range(3), range(3, 5)))
    pages = [slice(start, start + PAGE_BYTES) for start in range(PAGE_BYTES, len(old), PAGE_BYTES)]
    changed_pages = [page for page in pages if old[page] != new[page]]
    assert len(changed_pages) > 5
    for page in changed_pages:
        assert (
            read_rows(tmp_path / f"copy-{page.start}", new[: page.start] + old[page] + new[page.stop :])
            is None
        )


def test_checksum_follows_the_database_to_memory_and_back(tmp_path):
    with closing(AssignmentDatabase(tmp_path / "database")) as database:
        with refuse_writes(), database.open_transaction():
            write_round(database, 0)
        assert database.is_in_memory
        asyncio.run(database.verify_contents())
        database.check_writes()
        write_round(database, 1)
        asyncio.run(database.verify_contents())
        database.execute("UPDATE checksum SET value = value + 1")
        with pytest.raises(sqlite3.DatabaseError, match="differ from their checksum"):
            asyncio.run(database.verify_contents())
