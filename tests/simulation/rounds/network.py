"""Links with a rate in each direction, and the faults of messages and replies."""

from dataclasses import dataclass

from fedvault.errors import RefusedError, UnavailableError
from tests.simulation.rounds.runtime import Future, sleep

# The transfers on a link take turns, one segment each.
SEGMENT_BYTES = 2**18
LOCAL_DELAY_SECONDS, DELAY_SECONDS_PER_REGION = 0.001, 0.015
MAX_REPLY_DELAY_SECONDS = 5.0
REPLY_FAULTS = ("none", "corrupt", "refuse", "delay", "stall")
CORRUPT_REPLY = b"corrupt"


@dataclass
class Link:
    region_index: int
    byte_rate: float
    send_end_time: float = 0.0
    receive_end_time: float = 0.0


def get_delay(sender, receiver):
    distance = abs(sender.link.region_index - receiver.link.region_index)
    return LOCAL_DELAY_SECONDS + DELAY_SECONDS_PER_REGION * distance


class Network:
    """The simulated links.

    `partitions` has (end time, isolated members) pairs, and `message_faults` (end time, fault) pairs.
    """

    def __init__(self, clock, generator):
        self._clock, self._generator = clock, generator
        self.servers, self.partitions, self.message_faults = {}, [], []

    def get_blocked_seconds(self, sender, receiver):
        end_time = max(sender.resume_time, receiver.resume_time)
        for time, members in self.partitions:
            if (sender.member in members) != (receiver.member in members):
                end_time = max(end_time, time)
        return max(end_time - self._clock.now, 0.0)

    def send_message(self, sender, receiver, function, *arguments):
        """Call `function` in `receiver`, unless the message is lost."""
        delay = get_delay(sender, receiver) + self.get_blocked_seconds(sender, receiver)
        for end_time, fault in self.message_faults:
            if self._clock.now < end_time:
                if self._generator.random() < fault.loss_probability:
                    return
                delay += self._generator.uniform(0, fault.max_delay_seconds)
        receiver.schedule_call(delay, function, *arguments)

    async def transmit_bytes(self, sender, receiver, byte_count=0, on_segment=None):
        """Like a connection, the transfer outlasts a partition or a pause."""
        source, destination = sender.link, receiver.link
        for offset in range(0, byte_count, SEGMENT_BYTES):
            size, now = min(SEGMENT_BYTES, byte_count - offset), self._clock.now
            source.send_end_time = max(source.send_end_time, now) + size / source.byte_rate
            destination.receive_end_time = (
                max(destination.receive_end_time, now) + size / destination.byte_rate
            )
            if on_segment:
                on_segment(size)
            seconds = max(source.send_end_time, destination.receive_end_time) - now
            await sleep(seconds + self.get_blocked_seconds(sender, receiver))
        await sleep(get_delay(sender, receiver) + self.get_blocked_seconds(sender, receiver))

    async def call_server(self, client, server, handle_request, byte_count=0, on_segment=None):
        """Return the result of `handle_request()`, which takes `byte_count` bytes, or CORRUPT_REPLY."""
        await self.transmit_bytes(client, server)
        if not server.is_running:
            raise UnavailableError(f"{server} is down")
        stop_count = server.stop_count
        fault = self._generator.choice(server.reply_faults) if server.reply_faults else "none"
        match fault:
            case "refuse":
                raise RefusedError(f"{server} refuses the request")
            case "delay":
                await sleep(self._generator.uniform(0, MAX_REPLY_DELAY_SECONDS))
            case "stall":
                await Future()
        reply = CORRUPT_REPLY if fault == "corrupt" or not server.is_running else await handle_request()
        await self.transmit_bytes(server, client, byte_count, on_segment)
        if server.stop_count != stop_count:
            raise UnavailableError(f"{server} has closed the connection")
        return reply
