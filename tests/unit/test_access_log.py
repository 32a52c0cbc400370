"""What a member can and cannot do to the access log."""

import asyncio
import json
import logging
import os

import pytest
from msgspec.structs import replace

from fedvault.errors import InvalidInputError, RefusedError, UnavailableError
from fedvault.formats.aggregator_requests import ReadRetainedStripe
from fedvault.formats.blobs import Blob, BlobHeader
from fedvault.formats.model_requests import ReadModelSlice
from fedvault.formats.requests import ReadShard
from fedvault.formats.round_ids import build_round_id
from fedvault.formats.storage_requests import DamageReport, ReadForRebuild, RebuildShard
from fedvault.network.server import Call, Reply
from fedvault.runtime import log_writer
from fedvault.runtime.logs import JsonFormatter
from fedvault.services import access_log
from fedvault.services.validator.change_log import iterate_changes
from tests.support.consortium import create_genesis, create_member
from tests.unit.network.support import run_async

CONFIG = create_genesis(4).config
FIRST, SECOND = CONFIG.members[:2]
BURST = 50


def create_read(round_id, stripe=0):
    return ReadShard(
        Blob(BlobHeader(round_id, "member-03", 1, CONFIG.storage.code), bytes(32)), 0, stripe, 1, False
    )


class LoggedServer:
    """A server that answers every request with a body."""

    def __init__(self, caplog, clock, data_directory=None):
        self.config, self.released_count, self._caplog = CONFIG, 0, caplog
        self.log = access_log.AccessLog(
            self, CONFIG, lambda: self.config, clock.read_time, data_directory=data_directory
        )

    async def handler(self, call):
        return Reply(None, b"bytes", self.release_reply)

    def release_reply(self):
        self.released_count += 1

    def read(self, key, request, address="192.0.2.1"):
        return asyncio.ensure_future(self.handler(Call(key, request, peer_address=address)))

    def list_events(self, message):
        return [record for record in self._caplog.records if record.msg == message]


@pytest.fixture
def server(caplog, clock, monkeypatch):
    monkeypatch.setattr(access_log, "READ_LINE_BURST", BURST)
    return LoggedServer(caplog, clock)


@run_async
async def test_repeated_read_has_one_line_for_each_address_and_period(server):
    await asyncio.gather(*(server.read(FIRST.client_key, create_read(1, stripe)) for stripe in range(1000)))
    await server.read(FIRST.client_key, create_read(1), "192.0.2.2")
    server.log.end_period()
    await server.read(FIRST.client_key, create_read(1))
    assert [event.address[-1] for event in server.list_events("read")] == ["1", "2", "1"]


@run_async
async def test_every_form_of_read_names_its_task_and_blob(server):
    round_id, report = build_round_id("notes", 7), DamageReport(0, bytes(64))
    read = create_read(round_id)
    wrapped = [
        ReadForRebuild(read, report),
        RebuildShard(read.blob, report),
        ReadRetainedStripe(round_id, read.blob, 0),
    ]
    for request in (create_read(7), read, *wrapped, ReadModelSlice(round_id, 0)):
        await server.read(FIRST.client_key, request)
    assert [(event.task, event.round, event.member) for event in server.list_events("read")] == [
        ("default", 7, "member-03"),
        *[("notes", 7, "member-03")] * 4,
        ("notes", 7, None),
    ]


@run_async
async def test_flood_of_reads_waits_for_its_lines_and_delays_nobody_else(server, clock):
    reads = [server.read(FIRST.client_key, create_read(number)) for number in range(BURST + 40)]
    await server.read(SECOND.client_key, create_read(1))
    await server.read(FIRST.aggregator.endpoint.public_key, create_read(1))

    def check_lines():
        """Return the number of reads that got bytes, after checking that exactly those have a line."""
        logged = [
            item.round for item in server.list_events("read") if item.public_key == FIRST.client_key.hex()
        ]
        assert logged == [number for number, read in enumerate(reads) if read.done() and not read.cancelled()]
        return len(logged)

    assert check_lines() == pytest.approx(BURST, abs=1)
    clock.now += 1
    await reads[BURST + access_log.READ_LINES_PER_SECOND - 2]
    assert check_lines() == pytest.approx(BURST + access_log.READ_LINES_PER_SECOND, abs=1)
    waiting = [read for read in reads if read.cancel()]
    await asyncio.wait(waiting)
    assert server.released_count == len(waiting) == len(reads) - check_lines()


def test_flood_of_refusals_is_counted_and_hides_no_other_party(server):
    limit = access_log.REFUSAL_LINES_PER_PERIOD
    for index in range(1000):
        server.log.log_refusal(FIRST.client_key, "192.0.2.1", InvalidInputError(f"{index}" * 5000))
        server.log.log_refusal(index.to_bytes(32), f"192.0.2.{index % 200}", RefusedError("unknown"))
        server.log.log_refusal(FIRST.client_key, "192.0.2.1", RefusedError("routine", "not_found"))
    server.log.log_refusal(FIRST.client_key, "192.0.2.1", RefusedError("may not read"))
    server.log.log_refusal(SECOND.client_key, "192.0.2.1", InvalidInputError("malformed"))
    server.log.end_period()
    events = server.list_events("refusal")
    assert [event.reason for event in events[2 * limit :]] == ["may not read", "malformed"]
    assert max(len(event.reason) for event in events) == access_log.MAX_TEXT_CHARACTERS + 3
    counts = {event.organization: event.count for event in server.list_events("more_refusals")}
    assert counts == {FIRST.name: 1000 - limit, None: 1000 - limit}


def test_refused_key_keeps_its_owner_after_two_rotations(server):
    for key in (b"1" * 32, b"2" * 32):
        server.config = replace(CONFIG, members=(replace(FIRST, client_key=key), *CONFIG.members[1:]))
        server.log.end_period()
    for key in (FIRST.client_key, b"1" * 32):
        server.log.log_refusal(key, "192.0.2.1", RefusedError("replaced"))
    assert [(item.organization, item.key) for item in server.list_events("refusal")] == [
        (FIRST.name, "client")
    ] * 2


def test_change_of_a_plan_is_named_by_its_entry():
    planned = CONFIG.replace_task(plan=(("steps", 20),))
    assert list(iterate_changes(CONFIG, planned)) == [("tasks.selected.plan.steps", None, 20)]


def test_changes_are_named_by_their_owner():
    newcomer = create_member(4)
    members = (
        replace(FIRST, submit_key=None, sequence=1, roles=("trainer", "validator")),
        *CONFIG.members[1:],
    )
    changes = list(iterate_changes(CONFIG, replace(CONFIG, members=(*members, newcomer))))
    assert changes[:2] == [
        ("members.member-00.submit_key", FIRST.submit_key.hex(), None),
        ("members.member-00.roles.storage", True, None),
    ]
    assert ("members.member-04.admin_key", None, newcomer.admin_key.hex()) in changes
    assert all(path.startswith("members.member-04.") for path, _, _ in changes[2:])


@pytest.fixture(params=["full backlog", "no reader"])
def failing_handler(request, monkeypatch):
    """A handler whose level keeps it from writing."""
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor) as reader, open(write_descriptor, "w"):
        if request.param == "no reader":
            reader.close()
        else:
            monkeypatch.setattr(log_writer, "MAX_BACKLOG_BYTES", 0)
        handler = log_writer.NonBlockingHandler(write_descriptor)
        handler.setLevel(logging.CRITICAL)
        yield handler


@run_async
async def test_only_repairs_read_while_the_log_would_lose_their_line(server, monkeypatch, failing_handler):
    monkeypatch.setattr(logging.root, "handlers", [*logging.root.handlers, failing_handler])
    with pytest.raises(UnavailableError, match="access log"):
        await server.read(FIRST.client_key, create_read(1))
    assert server.released_count == 1
    await server.read(FIRST.storage_nodes[0].endpoint.public_key, create_read(1))
    logging.root.handlers.pop()
    await server.read(FIRST.client_key, create_read(1))
    assert [event.key for event in server.list_events("read")] == ["storage-0", "client"]


def read_backlog_files(directory):
    lines = (line for path in directory.glob("access-*.log") for line in path.read_text().splitlines())
    return [(entry["message"], entry["key"], entry["round"]) for entry in map(json.loads, lines)]


@run_async
async def test_repair_has_its_line_in_the_data_directory_while_the_log_fails(
    caplog, clock, tmp_path, monkeypatch, failing_handler
):
    failing_handler.setFormatter(JsonFormatter("node"))
    monkeypatch.setattr(logging.root, "handlers", [failing_handler])
    server = LoggedServer(caplog, clock, tmp_path)
    for round_number in (1, 2):
        await server.read(FIRST.storage_nodes[0].endpoint.public_key, create_read(round_number))
        server.log.end_period()
    assert read_backlog_files(tmp_path) == [("read", "storage-0", 1), ("read", "storage-0", 2)]


@pytest.mark.parametrize("drops_line", [False, True])
@run_async
async def test_line_for_a_stalled_log_is_in_a_file_until_the_log_has_it(
    caplog, clock, tmp_path, monkeypatch, drops_line
):
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor) as reader, open(write_descriptor, "w"):
        handler = log_writer.NonBlockingHandler(write_descriptor)
        handler.setFormatter(JsonFormatter("node"))
        monkeypatch.setattr(logging.root, "handlers", [handler])
        server = LoggedServer(caplog, clock, tmp_path)
        access_log.logger.info("x" * 2**21)
        await server.read(FIRST.client_key, create_read(1))
        expected = [("read", "client", 1)]
        if drops_line:
            with monkeypatch.context() as patch:
                patch.setattr(log_writer, "MAX_BACKLOG_BYTES", 2**20)
                await server.read(FIRST.storage_nodes[0].endpoint.public_key, create_read(2))
            expected.append(("read", "storage-0", 2))
        server.log.end_period()
        assert read_backlog_files(tmp_path) == expected

        while json.loads(reader.readline())["message"] != ("lines_dropped" if drops_line else "read"):
            pass
        while handler.has_backlog:
            handler.flush()
        server.log.end_period()
        assert read_backlog_files(tmp_path) == (expected if drops_line else [])
