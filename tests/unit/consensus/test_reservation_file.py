"""The file of a validator's reservations."""

import os
from unittest import mock

import pytest

from fedvault.formats.encoding import encode
from fedvault.services.validator import reservation_file
from fedvault.services.validator.reservation_file import ReservationFile


@pytest.fixture
def path(tmp_path):
    return tmp_path / "reservations"


def create_entries(count, round_number=1):
    return {("default", round_number, f"member-{index}"): bytes([index]) * 32 for index in range(count)}


def test_further_reservation_takes_one_fsync_and_survives_a_restart(path):
    file = ReservationFile(path)
    file.write_entries(create_entries(1))
    with mock.patch("os.fsync", wraps=os.fsync) as fsync:
        file.write_entries(create_entries(3))
    assert fsync.call_count == 1
    assert ReservationFile(path).entries == create_entries(3)


def test_incomplete_line_loses_no_earlier_or_later_reservation(path):
    ReservationFile(path).write_entries(create_entries(2))
    data = path.read_bytes()
    for length in range(data.index(b"\n") + 1, len(data) - 1):
        path.write_bytes(data[:length])
        file = ReservationFile(path)
        assert file.entries == create_entries(1)
        file.write_entries(create_entries(3))
        assert ReservationFile(path).entries == create_entries(3)


def test_file_of_release_0_3_continues(path):
    path.write_bytes(encode(list(create_entries(2).items())))
    file = ReservationFile(path)
    assert file.entries == create_entries(2)
    file.write_entries(create_entries(3))
    assert ReservationFile(path).entries == create_entries(3)


def test_file_drops_ended_rounds(path, monkeypatch):
    monkeypatch.setattr(reservation_file, "MAX_APPENDED_LINES", 4)
    file = ReservationFile(path)
    for round_number in range(20):
        file.write_entries(entries := create_entries(2, round_number))
        stored = ReservationFile(path).entries
        assert stored.items() >= entries.items() and len(stored) <= 6
