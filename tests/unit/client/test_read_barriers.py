"""Which validators a barrier, a query and a poll ask, and for how long faulty ones can delay them."""

import asyncio
from collections import Counter

import pytest
from msgspec.structs import replace

from fedvault.errors import RefusedError, UnavailableError
from fedvault.formats import requests
from fedvault.ledger import prover
from fedvault.ledger.access.refusals import RefusalCause
from fedvault.remote.ledger_client import HEDGE_SECONDS, PROOF_HEDGE_SECONDS, LedgerClient
from fedvault.remote.validators import LONG_POLL_MS
from fedvault.runtime.tasks import run_with_timeout
from tests.support.consortium import Consortium
from tests.support.governance import create_key_rotation
from tests.support.pools import UnmeasuredPool
from tests.support.repair import create_state_record
from tests.support.virtual_time import read_loop_time, run_in_virtual_time

VALIDATOR_COUNT, FAULT_LIMIT, QUORUM = 40, 13, 27
QUERY = requests.ProposalQuery(bytes(32))


def compute_delay(index):
    return 0.02 + 0.07 * index / VALIDATOR_COUNT


class Validators(UnmeasuredPool):
    """A pool of validators at height 1. `answer_faultily(request)` replaces the nearest `faulty_count`."""

    def __init__(self):
        consortium = Consortium(VALIDATOR_COUNT)
        self.ledger = consortium.create_ledger()
        consortium.commit(self.ledger, create_state_record(consortium, self.ledger.head, 0, "draining"))
        self.endpoints = list(consortium.genesis.config.validator_endpoints.values())
        self.request_counts, self.faulty_count, self.answer_faultily = Counter(), 0, None
        self.client = LedgerClient(consortium.genesis, self, "auditor-0")

    async def call(self, endpoint, request, response_type, timeout, min_message_rate, server_name=None):
        if endpoint not in self.endpoints:
            raise UnavailableError("the validator has moved")
        index = self.endpoints.index(endpoint)
        self.request_counts[type(request)] += 1
        await asyncio.sleep(compute_delay(index))
        if index < self.faulty_count:
            return await self.answer_faultily(request)
        match request:
            case requests.ReadBarrier():
                return self.ledger.head.header
            case requests.GetHead(epoch):
                return prover.create_head_proof(self.ledger, epoch)
            case requests.GetConfig():
                return self.ledger.head.config
        return 7

    def is_down(self, endpoint):
        return False

    async def measure(self, operation):
        """Return the result, the seconds and the counts of the requests."""
        self.request_counts, start_time = Counter(), read_loop_time()
        return await operation, read_loop_time() - start_time, self.request_counts

    def run_query(self):
        return self.client.run_query(QUERY, int | None, self.client.head)


async def stay_silent(request):
    await asyncio.Future()


async def fail(request):
    raise UnavailableError("the connection is refused")


async def deny_proposal(request):
    return None


def test_barrier_fetches_one_proof_and_later_calls_ask_only_the_nearest_validators():
    async def run_scenario():
        validators = Validators()
        head, _, counts = await validators.measure(validators.client.read_barrier())
        assert head.header == validators.ledger.head.header
        assert counts == {requests.ReadBarrier: VALIDATOR_COUNT, requests.GetHead: 1, requests.GetConfig: 1}
        await validators.run_query()
        for _ in range(VALIDATOR_COUNT):
            _, seconds, counts = await validators.measure(validators.client.read_barrier())
            assert counts == {requests.ReadBarrier: QUORUM + 1}
            assert seconds == pytest.approx(compute_delay(QUORUM - 1))
            _, seconds, counts = await validators.measure(validators.run_query())
            assert counts == {requests.RunQuery: FAULT_LIMIT + 2}
            assert seconds == pytest.approx(compute_delay(FAULT_LIMIT))

    run_in_virtual_time(run_scenario())


@pytest.mark.parametrize(("answer_faultily", "max_seconds"), [(stay_silent, 0.35), (fail, 0.2)])
def test_validators_that_stop_answering_delay_only_one_barrier(answer_faultily, max_seconds):
    async def run_scenario():
        validators = Validators()
        await validators.client.read_barrier()
        validators.faulty_count, validators.answer_faultily = FAULT_LIMIT, answer_faultily
        assert (await validators.measure(validators.client.read_barrier()))[1] < max_seconds
        seconds = (await validators.measure(validators.client.read_barrier()))[1]
        assert seconds == pytest.approx(compute_delay(VALIDATOR_COUNT - 1))

    run_in_virtual_time(run_scenario())


@pytest.mark.parametrize("answer_faultily", [stay_silent, fail, deny_proposal])
def test_query_outvotes_the_validators_that_it_prefers(answer_faultily):
    async def run_scenario():
        validators = Validators()
        await validators.run_query()
        validators.faulty_count, validators.answer_faultily = FAULT_LIMIT, answer_faultily
        answer, seconds, _ = await validators.measure(validators.run_query())
        assert answer == 7 and seconds < 2

    run_in_virtual_time(run_scenario())


@pytest.mark.parametrize("claimed_height", [0, 1, 2**53])
def test_claims_without_a_proof_neither_hide_the_head_nor_stop_the_barrier(claimed_height):
    async def run_scenario():
        validators = Validators()

        async def claim_height(request):
            if not isinstance(request, requests.ReadBarrier):
                await asyncio.Future()
            return replace(validators.ledger.head.header, height=claimed_height)

        validators.faulty_count, validators.answer_faultily = FAULT_LIMIT, claim_height
        head, seconds, _ = await validators.measure(validators.client.read_barrier())
        assert head.header == validators.ledger.head.header
        assert seconds < (FAULT_LIMIT.bit_length() + 1) * PROOF_HEDGE_SECONDS

    run_in_virtual_time(run_scenario())


def test_barrier_fetches_the_proof_from_a_validator_that_has_moved_meanwhile():
    async def run_scenario():
        validators = Validators()
        config = validators.client.head.config
        members = tuple(
            replace(member, validator=replace(member.validator, address=f"{member.name}.localhost:1"))
            for member in config.members
        )
        validators.endpoints = [member.validator for member in members]
        set_config = validators.client.validators.set_config
        asyncio.get_running_loop().call_later(1, set_config, replace(config, members=members))
        async with asyncio.timeout(10):
            assert (await validators.client.read_barrier()).header == validators.ledger.head.header

    run_in_virtual_time(run_scenario())


@pytest.mark.parametrize(("silent_count", "max_delay"), [(0, 0), (1, 0), (FAULT_LIMIT, 3 * FAULT_LIMIT)])
def test_long_wait_sends_few_polls_and_keeps_one_at_the_first_validator(silent_count, max_delay):
    async def run_scenario():
        pool, asked_indexes = Validators().client.validators, []

        async def poll(endpoint, wait_ms):
            asked_indexes.append(index := pool.endpoints.index(endpoint))
            if index < silent_count:
                await asyncio.sleep(wait_ms / 1000)
                return None
            await asyncio.sleep(min(wait_ms / 1000, max(0, 600 - read_loop_time())))
            return (index,) if read_loop_time() >= 600 else None

        await pool.ask_any(poll, HEDGE_SECONDS)
        assert read_loop_time() <= 600 + max_delay + 0.001
        assert asked_indexes.count(0) >= 600_000 // LONG_POLL_MS
        return len(asked_indexes)

    assert run_in_virtual_time(run_scenario())[0] < 300


def test_barrier_pauses_between_the_answers_of_an_ended_epoch():
    """The client has the proof of that epoch's end, and the validators answer in 20 to 90 ms."""

    async def run_scenario():
        validators, consortium = Validators(), Consortium(VALIDATOR_COUNT)
        await validators.client.read_barrier()
        later = consortium.create_ledger()
        consortium.commit(later, *validators.ledger.head.block.records)
        consortium.commit(later, create_key_rotation(consortium, later.head, "member-00", "validator"))
        validators.client.verifier.advance_epochs(later.verifier.epoch_proofs)
        head, _, counts = await validators.measure(validators.client.find_confirmed_head(10))
        assert head is None
        assert QUORUM < counts[requests.ReadBarrier] <= 4 * 10 * (QUORUM + 1)

    run_in_virtual_time(run_scenario())


@pytest.mark.parametrize(
    ("refusal_count", "expected_code"), [(FAULT_LIMIT, "no_quorum"), (FAULT_LIMIT + 1, "timeout")]
)
def test_refusals_of_faulty_validators_do_not_hide_the_loss_of_the_quorum(refusal_count, expected_code):
    async def run_scenario():
        validators = Validators()

        async def refuse_key(request):
            raise RefusedError(RefusalCause.SUSPENDED)

        del validators.endpoints[refusal_count:]
        validators.faulty_count, validators.answer_faultily = refusal_count, refuse_key
        with pytest.raises(UnavailableError) as caught:
            await run_with_timeout(validators.client.read_barrier(), 10)
        assert caught.value.code == expected_code

    run_in_virtual_time(run_scenario())
