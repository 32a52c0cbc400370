"""Organizations share the time of a server's event loop."""

import asyncio
from itertools import count

import pytest

from fedvault.formats.config import Identity
from fedvault.network import frames
from fedvault.network.limits import Limits
from fedvault.network.pool import ConnectionPool
from fedvault.network.turns import DECAY_SECONDS, MIN_SHARE_COUNT, TurnQueue
from fedvault.runtime.tasks import cancel_tasks, start_tasks
from tests.unit.network.support import (
    CLIENT,
    CLIENT_KEY,
    OTHER_KEY,
    Echo,
    Transfer,
    allocate_bytearray,
    run_async,
    start_pair,
    take_turns_forever,
    wait_until,
)

SHARE_SECONDS = DECAY_SECONDS / MIN_SHARE_COUNT


class Clock:
    now = 0.0

    def __call__(self):
        return self.now


def test_share_is_regained_and_shrinks_with_the_organization_count():
    turns = TurnQueue(clock := Clock())
    turns.charge_time("north", 2 * SHARE_SECONDS)
    assert turns.start_step("north") is None and turns.start_step("east") is not None
    clock.now += DECAY_SECONDS
    assert turns.start_step("north") is not None
    for index in range(2 * MIN_SHARE_COUNT):
        turns.charge_time(str(index), 0)
    assert turns.start_step("north") is None


@run_async
async def test_steps_beyond_the_share_go_to_the_organization_with_the_least_usage():
    turns, order = TurnQueue(clock := Clock()), []

    async def run_step(organization, seconds):
        order.append(organization)
        clock.now += seconds

    steps = 3 * [("north", 20 * SHARE_SECONDS)] + 3 * [("east", 2 * SHARE_SECONDS)]
    await asyncio.gather(*(turns.run_in_turns(step[0], run_step(*step)) for step in steps))
    assert order == ["north", "east", "east", "east", "north", "north"]


@run_async
async def test_results_errors_timeouts_and_cancellations_pass_through_turns():
    turns, cleanups = TurnQueue(Clock()), []
    turns.charge_time("north", DECAY_SECONDS)

    async def wait_for_future(future, timeout=None):
        try:
            async with asyncio.timeout(timeout):
                return await future
        finally:
            cleanups.append(future)

    futures = [asyncio.Future() for _ in range(5)]
    tasks = [
        asyncio.create_task(turns.run_in_turns("north", wait_for_future(future, timeout)))
        for future, timeout in zip(futures, (None, None, None, 0, None), strict=True)
    ]
    await asyncio.sleep(0)
    await cancel_tasks([tasks.pop()])
    futures[0].set_result(7)
    futures[1].set_exception(KeyError())
    await cancel_tasks([tasks[2]])
    assert await tasks[0] == 7
    for task, error_type in zip(tasks[1:], (KeyError, asyncio.CancelledError, TimeoutError), strict=True):
        with pytest.raises(error_type):
            await task
    assert set(cleanups) == set(futures[:4])


@run_async
async def test_notifications_of_one_organization_do_not_all_precede_the_request_of_another():
    identities = {CLIENT_KEY.public_key: CLIENT, OTHER_KEY.public_key: Identity("member", "east", "east")}
    senders, notification_count = [], 20_000
    pair = start_pair(lambda call: senders.append(call.peer_key), find_identity=identities.get)
    async with pair as (pool, endpoint, server):
        other_pool = ConnectionPool(OTHER_KEY)
        for item in (pool, other_pool):
            await item.call(endpoint, Echo(), None)
        senders.clear()
        server.turns.charge_time(CLIENT.organization, 1e30)
        for _ in range(notification_count):
            pool.notify(endpoint, Echo())
        await wait_until(lambda: senders)
        await other_pool.call(endpoint, Echo(), None)
        await other_pool.close()
        await wait_until(lambda: len(senders) > notification_count)
        assert senders.index(OTHER_KEY.public_key) < notification_count // 2


@run_async
async def test_large_messages_and_bodies_arrive_in_turns():
    data = bytes(range(256)) * 20_000
    pair = start_pair(lambda call: bytes(call.body) or call.request.value, allocate_body=allocate_bytearray)
    async with pair as (pool, endpoint, server):
        server.turns.charge_time(CLIENT.organization, 1e30)
        calls = pool.call(endpoint, Echo(data), bytes), pool.call(endpoint, Transfer(), bytes, body=data)
        assert await asyncio.gather(*calls) == [data, data]


@run_async
async def test_waiter_that_has_regained_its_share_does_not_wait_for_a_cheaper_backlog():
    turns = TurnQueue(clock := Clock())
    turns.charge_time("north", 2 * SHARE_SECONDS)
    backlog = [turns.request_turn("east") for _ in range(100)]
    turn = turns.request_turn("north")
    clock.now += DECAY_SECONDS
    await turn
    assert sum(item.done() for item in backlog) < len(backlog) // 2


@run_async
async def test_body_that_waits_for_a_turn_is_not_refused_as_slow():
    limits, data = Limits(body_timeout=0.2), bytes(8 << 20)
    pair = start_pair(lambda call: len(call.body), allocate_body=allocate_bytearray, limits=limits)
    async with pair as (pool, endpoint, server):
        await pool.connect(endpoint)

        def allocate_and_charge(*arguments):
            server.turns.charge_time(CLIENT.organization, 1e30)
            return allocate_bytearray(*arguments)

        server.allocate_body = allocate_and_charge
        server.turns.charge_time("east", 1e20)
        async with start_tasks(pool.call(endpoint, Transfer(), int, body=data)) as (upload,):
            async with start_tasks(*(take_turns_forever(server.turns, "east") for _ in range(4))):
                await asyncio.sleep(4 * limits.body_timeout)
            assert await upload == len(data)


@run_async
@pytest.mark.parametrize("is_allocation", [False, True])
async def test_tasks_of_one_organization_run_in_separate_iterations(is_allocation):
    events, release = [], asyncio.Event()

    async def wait_for_release(*arguments):
        events.append("start")
        await release.wait()
        events.append("step")
        return memoryview(bytearray(1)) if is_allocation else None

    handler = (lambda call: None) if is_allocation else wait_for_release
    async with start_pair(handler, allocate_body=wait_for_release) as (pool, endpoint, server):
        calls = (pool.call(endpoint, Echo(), None, body=bytes(is_allocation)) for _ in range(100))
        async with start_tasks(*calls) as tasks:
            await wait_until(lambda: len(events) == len(tasks))
            server.turns.charge_time(CLIENT.organization, 1e30)
            release.set()
            for _ in range(10):
                await asyncio.sleep(0)
            assert events.count("step") <= 10
            await asyncio.gather(*tasks)


@run_async
@pytest.mark.parametrize("is_suspended", [False, True])
async def test_handler_with_a_body_starts_although_it_is_cancelled_before_its_turn(is_suspended):
    events = []

    async def free_body():
        try:
            if is_suspended:
                await asyncio.Future()
        finally:
            events.append("freed")

    def handle_call(call):
        server.turns.charge_time(CLIENT.organization, 1e30)
        events.append("called")
        return free_body()

    async with start_pair(handle_call, allocate_body=allocate_bytearray) as (pool, endpoint, server):
        server.turns.charge_time("east", 1e20)
        backlog = (take_turns_forever(server.turns, "east") for _ in range(4))
        async with start_tasks(pool.call(endpoint, Transfer(), None, body=b"x"), *backlog):
            await wait_until(lambda: events)
            for task in server.tasks:
                task.cancel()
        await wait_until(lambda: not server.tasks)
        assert events == ["called", "freed"]


@run_async
@pytest.mark.parametrize("kind", [frames.REPLY, frames.DATA])
async def test_frames_of_a_faulty_server_do_not_occupy_each_iteration_of_the_client(kind, monkeypatch):
    """The frames belong to no call, and are followed by the reply."""
    # Each read takes half a share on the client's clock, whatever the interpreter's speed.
    client_turns = TurnQueue(count(step=SHARE_SECONDS / 2).__next__)
    monkeypatch.setattr("fedvault.network.pool.TurnQueue", lambda: client_turns)
    frame_count, iteration_count = 400_000, 0

    def send_frames(call):
        (connection,) = server.get_usage(CLIENT.organization).connections
        for _ in range(frame_count):
            connection.send_frame(kind, 1 << 40)

    async with start_pair(send_frames) as (pool, endpoint, server):
        await pool.connect(endpoint)
        async with start_tasks(pool.call(endpoint, Echo(), None)) as (call,):
            while not call.done():
                iteration_count += 1
                await asyncio.sleep(0)
            assert call.result() is None and iteration_count > frame_count // 2000
