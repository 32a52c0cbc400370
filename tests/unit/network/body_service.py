"""A handler for the tests of request and reply bodies."""

import asyncio
import random

from fedvault.network.server import Reply
from tests.unit.network.support import (
    Echo,
)

DATA = random.Random(0).randbytes(1_000_003) * 24


class Service:
    """A service that echoes a request body, or serves a prefix of DATA, and counts the buffers that the
    transport holds.
    """

    def __init__(self, allocation_delay=None):
        self.allocation_delay = allocation_delay
        self.held_count = self.abandoned_count = 0
        self.options = {"allocate_body": self.allocate_body, "on_body_abandoned": self.abandon_body}

    def allocate_body(self, peer_key, request, length):
        return self.take_buffer(length) if self.allocation_delay is None else self.take_buffer_later(length)

    def take_buffer(self, length):
        self.held_count += 1
        return memoryview(bytearray(length))

    async def take_buffer_later(self, length):
        await asyncio.sleep(self.allocation_delay)
        return self.take_buffer(length)

    def release_buffer(self):
        self.held_count -= 1
        assert self.held_count >= 0

    def abandon_body(self, peer_key, request, buffer):
        self.abandoned_count += 1
        self.release_buffer()

    def __call__(self, call):
        if isinstance(call.request, Echo):
            if call.body:
                self.release_buffer()
            return call.request.value
        if not call.body:
            self.held_count += 1
        return Reply(None, call.body or memoryview(DATA)[: call.request.length], self.release_buffer)
