"""Large replies of validators on a slow link, and from validators that send them slowly."""

import asyncio
import math
from collections import Counter
from unittest import mock

import pytest

from fedvault.errors import UnavailableError
from fedvault.formats import requests
from fedvault.ledger import prover
from fedvault.remote.ledger_client import LedgerClient
from fedvault.services.storage.follower import LedgerFollower
from tests.support.consortium import Consortium
from tests.support.pools import UnmeasuredPool
from tests.support.repair import create_state_record
from tests.support.virtual_time import read_loop_time, run_in_virtual_time

STEP_SECONDS, REPLY_BYTES = 0.05, 2**20


class SharedLink(UnmeasuredPool):
    """A pool whose replies share `byte_rate` equally. As in TCP, a cancelled call's reply still arrives.

    The first `faulty_count` validators that are asked start a reply, and never finish it.
    """

    def __init__(self, validator_count, byte_rate, faulty_count=0):
        consortium = Consortium(validator_count)
        self.ledger = consortium.create_ledger()
        consortium.commit(self.ledger, create_state_record(consortium, self.ledger.head, 0, "draining"))
        self.client = LedgerClient(consortium.genesis, self, "auditor-0")
        self.byte_rate, self.faulty_count, self.faulty = byte_rate, faulty_count, set()
        self.requested_bytes, self.received_bytes = Counter(), Counter()

    def is_down(self, endpoint):
        return False

    def is_receiving_message(self, endpoint):
        return endpoint in self.faulty or self.received_bytes[endpoint] < self.requested_bytes[endpoint]

    async def call(
        self, endpoint, request, response_type, timeout, min_message_rate=math.inf, server_name=None
    ):
        if isinstance(request, requests.GetHead):
            return None
        if len(self.faulty) < self.faulty_count or endpoint in self.faulty:
            self.faulty.add(endpoint)
            await asyncio.Future()
        self.requested_bytes[endpoint] += REPLY_BYTES
        end_bytes, start_bytes = self.requested_bytes[endpoint], self.received_bytes[endpoint]
        start_time = read_loop_time()
        while self.received_bytes[endpoint] < end_bytes:
            seconds = read_loop_time() - start_time
            if seconds > timeout and self.received_bytes[endpoint] - start_bytes < min_message_rate * seconds:
                raise UnavailableError("no reply within the timeout")
            await asyncio.sleep(STEP_SECONDS)
        if isinstance(request, requests.GetBlocks):
            return prover.create_batch(self.ledger, request.first_height, request.epoch)
        return self.ledger.head.config if isinstance(request, requests.GetConfig) else 7

    def measure_seconds(self, operation):
        async def deliver_replies():
            task = asyncio.create_task(operation)
            while not task.done():
                assert read_loop_time() < 1000, "the operation does not end"
                senders = self.requested_bytes - self.received_bytes
                for endpoint, missing_bytes in senders.items():
                    share_bytes = self.byte_rate * STEP_SECONDS / len(senders)
                    self.received_bytes[endpoint] += min(missing_bytes, share_bytes)
                await asyncio.sleep(STEP_SECONDS)
            task.result()

        return run_in_virtual_time(deliver_replies())[1]


def fetch_blocks(link):
    return link.client.fetch_batch(1)


def fetch_config(link):
    return link.client.get_config(link.ledger.head.config.digest)


@pytest.mark.parametrize("fetch", [fetch_blocks, fetch_config])
@pytest.mark.parametrize("validator_count", [7, 40])
def test_reply_is_requested_only_twice_at_2_megabits_per_second(fetch, validator_count):
    link = SharedLink(validator_count, 250_000)
    link.measure_seconds(fetch(link))
    assert link.requested_bytes.total() <= 2 * REPLY_BYTES


def test_reply_that_takes_longer_than_the_timeout_arrives():
    link = SharedLink(7, 25_000)
    link.measure_seconds(fetch_blocks(link))
    assert link.requested_bytes.total() <= 7 * REPLY_BYTES


def test_answers_that_take_longer_than_an_attempt_arrive():
    link = SharedLink(4, 100_000)
    link.measure_seconds(link.client.run_query(requests.ProposalQuery(bytes(32)), int, link.client.head))
    assert link.requested_bytes.total() <= 16 * REPLY_BYTES


def test_idle_storage_node_does_not_abandon_an_arriving_batch():
    link, replica = SharedLink(4, 25_000), mock.MagicMock()
    replica.header.height = 0
    link.measure_seconds(LedgerFollower(link.client, replica).follow_ledger())
    assert replica.apply_blocks.call_args.args[0][-1].header == link.ledger.head.header


@pytest.mark.parametrize(("faulty_count", "max_virtual_seconds"), [(1, 1.0), (2, 10.5), (13, 120.5)])
def test_validators_that_never_finish_a_reply_cause_a_bounded_delay(faulty_count, max_virtual_seconds):
    link = SharedLink(40, 10**9, faulty_count)
    assert link.measure_seconds(fetch_blocks(link)) <= max_virtual_seconds
    assert len(link.faulty) == faulty_count
