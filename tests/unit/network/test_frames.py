"""Fuzzing of the frame parser, and of both ends of a connection with arbitrary frames."""

import asyncio
import random

import pytest

from fedvault.errors import FedvaultError, InvalidInputError
from fedvault.formats.encoding import encode
from fedvault.network import frames
from fedvault.network.frames import HEADER, FrameParser
from fedvault.network.incoming_body import IncomingBody
from fedvault.network.limits import MAX_MESSAGE_BYTES
from tests.unit.network.body_service import Service
from tests.unit.network.support import Echo, Transfer, get_raw_connection, run_async, start_pair, wait_until

BODY_BYTES = 300


class Recorder:
    def __init__(self, buffer, spool):
        self.frames = []
        self.bodies = {
            1: IncomingBody(1, BODY_BYTES, buffer=memoryview(buffer)),
            2: IncomingBody(2, BODY_BYTES, spool=spool),
        }

    def handle_frame(self, *frame):
        self.frames.append(frame)

    def find_body(self, call_id, end):
        if body := self.bodies.get(call_id):
            body.check_piece(end)
        return body

    def handle_body_progress(self, body, length):
        assert 0 <= length <= body.received_bytes <= body.length


def parse_stream(stream, generator=None):
    """Parse `stream` at once, or in random pieces; return the frames, the bodies and the error, if any."""
    buffer, spool = bytearray(BODY_BYTES), bytearray(BODY_BYTES)
    parser, recorder = FrameParser(), Recorder(buffer, spool)
    try:
        while stream:
            length = min(len(stream), generator.choice([1, 3, 21, 200])) if generator else len(stream)
            destination = parser.get_destination()
            if destination is not None and generator.random() < 0.5:
                length = min(length, len(destination))
                destination[:length] = stream[:length]
                parser.advance(length, recorder)
            else:
                parser.feed(stream[:length], recorder)
            stream = stream[length:]
    except InvalidInputError as error:
        return recorder.frames, buffer, spool, str(error)
    return recorder.frames, buffer, spool, None


def generate_stream(generator):
    stream, expected_frames, bodies = b"", [], {index: bytearray(BODY_BYTES) for index in (1, 2, 3)}
    for _ in range(generator.randrange(12)):
        kind, call_id = generator.choice([1, 2, 3, 4, 5, 6, 7, 7, 7, 7]), generator.randint(1, 3)
        payload, offset = generator.randbytes(generator.choice([0, 1, 25])), generator.randrange(276)
        stream += HEADER.pack(kind, call_id, len(payload), offset) + payload
        if kind == frames.DATA:
            bodies[call_id][offset : offset + len(payload)] = payload
        else:
            expected_frames.append((kind, call_id, payload, offset))
    return stream, (expected_frames, bodies[1], bodies[2], None)


def test_header_known_answer():
    assert HEADER.pack(frames.REQUEST, 2, 3, 4) == bytes.fromhex(
        "01 0200000000000000 03000000 0400000000000000"
    )


def test_valid_streams_parse_however_they_are_split():
    for seed in range(2000):
        generator = random.Random(seed)
        stream, expected = generate_stream(generator)
        assert parse_stream(stream) == parse_stream(stream, generator) == expected, seed


def test_corrupt_streams_give_one_result_however_they_are_split():
    errors = set()
    for seed in range(10_000):
        generator = random.Random(seed)
        stream = bytearray(generate_stream(generator)[0] + b"\0")
        for _ in range(generator.randint(1, 5)):
            stream[generator.randrange(len(stream))] = generator.choice([0, 1, 2, 7, 255])
        result = parse_stream(bytes(stream))
        assert result == parse_stream(bytes(stream), generator), seed
        assert len(result[2]) <= BODY_BYTES
        errors.add(result[3] and result[3].split()[0])
    assert errors == {None, "message", "body"}


def test_oversized_frame_is_rejected_at_its_header():
    assert parse_stream(HEADER.pack(frames.REQUEST, 1, MAX_MESSAGE_BYTES, 0))[3] is None
    assert "exceeds" in parse_stream(HEADER.pack(frames.REQUEST, 1, MAX_MESSAGE_BYTES + 1, 0))[3]


@pytest.mark.parametrize("allocation_delay", [None, 0])
@run_async
async def test_server_survives_arbitrary_frames(allocation_delay, caplog):
    service = Service(allocation_delay)
    payloads = [b"", b"x", b"12345", encode(Echo()), encode(Transfer(0)), encode(Transfer(300_000))]
    kinds = [frames.REQUEST, frames.DATA] * 12 + [frames.CANCEL, frames.NOTIFICATION] * 4 + [0, frames.REPLY]
    async with start_pair(service, **service.options) as (pool, endpoint, server):
        for seed in range(150):
            generator = random.Random(seed)
            connection = await get_raw_connection(pool, endpoint)
            last_call_id = 0
            for _ in range(40):
                kind = generator.choice(kinds)
                last_call_id += kind == frames.REQUEST
                call_id = max(0, last_call_id - (0 if kind == frames.REQUEST else generator.randrange(3)))
                connection.send_frame(kind, call_id, generator.choice(payloads), generator.choice([0, 5, 10]))
                if generator.random() < 0.3:
                    await asyncio.sleep(0)
            connection.send_frame(frames.REQUEST, 0)
            await wait_until(lambda: connection.is_closed and not server.tasks)  # noqa: B023
            assert service.held_count == 0, seed
        assert await pool.call(endpoint, Echo(b"a"), bytes) == b"a"
    assert service.abandoned_count
    assert not caplog.text


@run_async
async def test_client_survives_arbitrary_frames(caplog):
    payloads = [b"", encode(None), b"12345", encode(("conflict", "text")), encode(("unknown", "text"))]
    kinds = [frames.REPLY, frames.DATA] * 8 + [frames.ERROR, frames.ACCEPT_BODY] * 2 + [frames.REQUEST]
    outcomes = set()
    async with start_pair(lambda call: asyncio.Future()) as (pool, endpoint, server):
        for seed in range(200):
            generator = random.Random(seed)
            buffers = [memoryview(bytearray(length)) for length in (0, 5, 6, 10)]
            calls = asyncio.gather(
                *(pool.call(endpoint, Echo(), None, into=into) for into in buffers), return_exceptions=True
            )
            await wait_until(lambda: len(server.tasks) == 4)
            (connection,) = server._admitted
            for _ in range(30):
                frame = generator.choice(kinds), generator.randrange(6), generator.choice(payloads)
                connection.send_frame(*frame, generator.choice([0, 5, 6, 10]))
            connection.send_frame(0, 0)
            for result in await calls:
                assert result is None or isinstance(result, FedvaultError), seed
                outcomes.add(result and result.code)
            await wait_until(lambda: not server.connection_count and not server.tasks)
    assert outcomes == {None, "unavailable", "conflict"}
    assert not caplog.text
