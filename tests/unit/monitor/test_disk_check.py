"""A running server's test of its data directory."""

import asyncio
import os
import shutil

import pytest

from fedvault.formats.requests import Status
from fedvault.services import disk_check
from fedvault.services.disk_check import MAX_RESULT_AGE_SECONDS, WRITE_TIMEOUT_SECONDS, DiskCheck
from fedvault.services.owner_marker import MARKER_NAME, DirectoryOwner, write_marker
from tests.cluster.harness import TIMEOUT

OWNER = DirectoryOwner("ab" * 32, "north", "storage-0")
STATUS = Status("ready", 0, 0, 0.0)


@pytest.fixture
def directory(tmp_path, monkeypatch):
    monkeypatch.setattr(disk_check, "REPLY_WAIT_SECONDS", TIMEOUT)
    (tmp_path / "data").mkdir()
    write_marker(tmp_path / "data", OWNER)
    return tmp_path / "data"


def replace_with_copy(directory):
    shutil.copytree(directory.rename(directory.with_name("unmounted")), directory)


@pytest.mark.parametrize(
    ("damage", "expected"),
    [
        (replace_with_copy, "replaced"),
        (lambda directory: (directory / MARKER_NAME).unlink(), "emptied"),
        (lambda directory: write_marker(directory, OWNER._replace(key_name="storage-1")), "replaced"),
        (shutil.rmtree, "No such file"),
    ],
)
def test_wrong_or_missing_disk_is_a_fault(directory, clock, damage, expected):
    check = DiskCheck(directory, OWNER, clock=clock.read_time)
    status = asyncio.run(check.add_result(STATUS))
    assert (status.disk_fault, os.listdir(directory)) == (None, [MARKER_NAME])
    assert status.gauges["disk_free_bytes"] > 0
    damage(directory)
    assert asyncio.run(check.add_result(STATUS)).disk_fault is None, "the result is reused"
    clock.now += MAX_RESULT_AGE_SECONDS
    fault = asyncio.run(check.add_result(STATUS)).disk_fault
    assert expected in fault and str(directory) not in fault


def test_write_that_hangs_is_a_fault_until_it_ends(directory, clock, monkeypatch):
    async def observe_faults():
        is_released = asyncio.Event()
        check = DiskCheck(directory, OWNER, is_released.wait, clock.read_time)
        with monkeypatch.context() as patch:
            patch.setattr(disk_check, "REPLY_WAIT_SECONDS", 0)
            faults = [(await check.add_result(STATUS)).disk_fault]
            clock.now += WRITE_TIMEOUT_SECONDS + 1
            faults.append((await check.add_result(STATUS)).disk_fault)
        is_released.set()
        return [*faults, (await check.add_result(STATUS)).disk_fault]

    assert asyncio.run(observe_faults()) == [None, "a write has taken over 60 s", None]
