"""A log whose reader has stalled."""

import json
import logging
import os
import socket
import subprocess
import sys
import threading

import pytest

from fedvault.runtime import log_writer
from fedvault.runtime.logs import JsonFormatter

LINE_COUNT = 5000


def create_socket_pair():
    return [stream.detach() for stream in socket.socketpair()]


@pytest.mark.parametrize("create_descriptors", [os.pipe, create_socket_pair])
@pytest.mark.parametrize("max_backlog_bytes", [10**5, 10**8])
def test_lines_keep_their_order_and_dropped_ones_are_counted(
    monkeypatch, create_descriptors, max_backlog_bytes
):
    monkeypatch.setattr(log_writer, "MAX_BACKLOG_BYTES", max_backlog_bytes)
    read_descriptor, write_descriptor = create_descriptors()
    handler = log_writer.NonBlockingHandler(write_descriptor)
    handler.setFormatter(JsonFormatter("test"))
    for index in range(LINE_COUNT):
        handler.handle(logging.makeLogRecord({"msg": "x" * index, "index": index}))
    expected_index, dropped_count = 0, 0
    with open(read_descriptor) as reader, open(write_descriptor, "w"):
        while expected_index < LINE_COUNT:
            entry = json.loads(reader.readline())
            assert entry["message"] == "lines_dropped" or entry["index"] == expected_index
            expected_index += entry.get("count", 1)
            dropped_count += entry.get("count", 0)
    assert (expected_index, dropped_count > 0) == (LINE_COUNT, max_backlog_bytes == 10**5)


@pytest.mark.parametrize(
    ("last_statement", "expected_status"), [("pass", 0), ("stop_process(DurabilityError())", os.EX_IOERR)]
)
def test_process_exits_while_its_log_is_blocked(last_statement, expected_status):
    script = f"""
import logging
from fedvault.errors import DurabilityError
from fedvault.runtime.logs import configure_logging
from fedvault.runtime.loop import stop_process
configure_logging("test", "info")
for index in range({LINE_COUNT}):
    logging.info("line %d", index)
{last_statement}
"""
    with subprocess.Popen([sys.executable, "-c", script], stderr=subprocess.PIPE) as process:
        assert process.wait(60) == expected_status


def test_line_that_a_full_disk_refuses_is_written_later(monkeypatch):
    read_descriptor, write_descriptor = os.pipe()
    has_failed = threading.Event()
    monkeypatch.setattr(log_writer.time, "sleep", lambda seconds: has_failed.set())
    with open("/dev/full", "wb") as disk, open(read_descriptor) as reader, open(write_descriptor, "w"):
        handler = log_writer.NonBlockingHandler(disk.fileno())
        handler.handle(logging.makeLogRecord({"msg": "kept"}))
        assert has_failed.wait(60)
        os.dup2(write_descriptor, disk.fileno())
        assert reader.readline() == "kept\n"
