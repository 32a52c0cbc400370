"""Calls of a member whose validators pause, and keep their connections open. Time is virtual."""

import asyncio
import math
from contextlib import aclosing

import pytest

from fedvault.remote.ledger_client import HEDGE_SECONDS
from fedvault.remote.validators import ValidatorPool
from tests.support.consortium import create_genesis
from tests.support.pools import UnmeasuredPool
from tests.support.virtual_time import read_loop_time, run_in_virtual_time

CONFIG = create_genesis(40).config
ENDPOINTS = list(CONFIG.validator_endpoints.values())
ROUND_TRIP_SECONDS = 0.05


class PausedValidators(UnmeasuredPool):
    """The pool of member-00. The validators at `paused` answer nothing from `pause_time` to `resume_time`."""

    def __init__(self, paused, pause_time=0.0, resume_time=math.inf):
        super().__init__(paused=paused, pause_time=pause_time, resume_time=resume_time)
        self.asked, self.echo_count = [], 0
        self.validators = ValidatorPool(self, "member-00", CONFIG, None)

    def is_down(self, endpoint):
        return False

    def get_round_trip(self, endpoint):
        return 0.001 if endpoint == ENDPOINTS[0] else ROUND_TRIP_SECONDS

    async def wait_for_reply(self, endpoint):
        await asyncio.sleep(ROUND_TRIP_SECONDS if endpoint != ENDPOINTS[0] else 0.001)
        if ENDPOINTS.index(endpoint) in self.paused and read_loop_time() >= self.pause_time:
            await asyncio.sleep(min(self.resume_time - read_loop_time(), 1000))

    async def measure_echo(self, endpoint, timeout):
        self.echo_count += 1
        await self.wait_for_reply(endpoint)

    async def time_call(self, commit_time=0.0):
        """Return the delay of a result that exists from `commit_time`, and the index of its validator."""

        async def attempt(endpoint, wait_ms):
            self.asked.append(ENDPOINTS.index(endpoint))
            await asyncio.sleep(min(commit_time - read_loop_time(), wait_ms / 1000))
            has_result = read_loop_time() >= commit_time
            await self.wait_for_reply(endpoint)
            return endpoint if has_result else None

        start_time = max(commit_time, read_loop_time())
        endpoint = await self.validators.ask_any(attempt, HEDGE_SECONDS)
        return read_loop_time() - start_time, ENDPOINTS.index(endpoint)


def time_calls(pool, *commit_times):
    async def run():
        return [await pool.time_call(commit_time) for commit_time in commit_times]

    return run_in_virtual_time(run())[0]


@pytest.mark.parametrize("paused_count", [1, 7, 13])
def test_only_the_first_call_waits_for_paused_neighbors(paused_count):
    (first_seconds, _), *others = time_calls(PausedValidators(range(paused_count)), 0, 0, 0)
    assert first_seconds < 0.5
    assert others == [(pytest.approx(ROUND_TRIP_SECONDS), paused_count)] * 2


@pytest.mark.parametrize("commit_time", [1.3, 2.0, 3.0, 5.0])
def test_long_polls_that_pause_after_their_echo_are_replaced(commit_time):
    ((seconds, index),) = time_calls(PausedValidators(range(13), pause_time=1.2), commit_time)
    assert seconds < 0.8 and index >= 13


def test_own_validator_is_first_again_once_it_answers():
    pool = PausedValidators({0}, resume_time=2.0)
    first, second, _, last = (index for _, index in time_calls(pool, 0, 0, 3.0, 0))
    assert (first, second, last) == (1, 1, 0)


def test_replacement_has_a_connection():
    pool = PausedValidators({0, 1})
    pool.get_round_trip = lambda endpoint: 0.0 if endpoint == ENDPOINTS[1] else ROUND_TRIP_SECONDS
    assert [index for _, index in time_calls(pool, 0, 0)] == [2, 2] and 1 not in pool.asked


def test_correct_validator_gets_one_echo_for_a_long_poll_and_none_for_a_prompt_reply():
    pool = PausedValidators(())
    time_calls(pool, 0, 0, 0.7)
    assert (pool.asked, pool.echo_count) == ([0, 0, 0], 1)


def test_full_link_adds_at_most_three_requests_to_a_call():
    pool = PausedValidators(range(40), resume_time=3.7)
    # Each validator becomes silent at another time.
    pool.get_round_trip = lambda endpoint: 0.001 + 0.01 * ENDPOINTS.index(endpoint)
    time_calls(pool, 0)
    assert len(pool.asked) <= math.ceil(3.7 / HEDGE_SECONDS) + 3


@pytest.mark.parametrize("name", ["is_receiving_message", "has_tunnels"])
def test_long_reply_or_tunnel_is_no_silence(name):
    pool = PausedValidators({0}, resume_time=0.7)
    setattr(pool, name, lambda *_: True)
    time_calls(pool, 0)
    assert pool.asked == [0]


async def time_query(pool):
    """Return the seconds until f + 1 validators have answered, and the number of validators asked."""

    async def attempt(endpoint):
        pool.asked.append(endpoint)
        await pool.wait_for_reply(endpoint)

    start_time, answer_count, pool.asked = read_loop_time(), 0, []
    async with aclosing(pool.validators.run_on_all(attempt, 14)) as answers:
        async for _ in answers:
            if (answer_count := answer_count + 1) == 14:
                return read_loop_time() - start_time, len(pool.asked)


@pytest.mark.parametrize(("paused_count", "expected_count"), [(0, 15), (8, 29), (10, 29), (13, 29)])
def test_query_adds_validators_if_most_of_the_previous_ones_pause(paused_count, expected_count):
    async def run():
        pool = PausedValidators(())
        # The first query asks all validators, and the second those that answered first.
        for _ in range(2):
            await time_query(pool)
        pool.paused = [ENDPOINTS.index(item) for item in pool.asked[:paused_count]]
        return await time_query(pool)

    seconds, asked_count = run_in_virtual_time(run())[0]
    assert seconds < 0.4 and asked_count == expected_count
