"""At most f validators lie while the others recover, and the ledger client still returns no wrong answer."""

import asyncio

from msgspec.structs import replace

from fedvault.errors import RefusedError, UnavailableError
from fedvault.formats import requests
from fedvault.ledger import prover
from fedvault.remote.ledger_client import LedgerClient
from tests.support.consortium import Consortium
from tests.support.virtual_time import read_loop_time, run_in_virtual_time

CHANGE_SECONDS, REPLY_SECONDS, RECOVERY_SECONDS = 1, 2, 30


class LyingValidators:
    """A pool in which the `liars` call `lie`, and the others `answer` from RECOVERY_SECONDS."""

    def __init__(self, config, liars, lie, answer):
        self._lying_keys = {config.validator_endpoints[name].public_key for name in liars}
        self._lie, self._answer = lie, answer

    async def call(self, endpoint, request, response_type, timeout, min_message_rate, server_name=None):
        await asyncio.sleep(REPLY_SECONDS)
        if endpoint.public_key in self._lying_keys:
            return self._lie(request)
        if read_loop_time() < RECOVERY_SECONDS:
            raise UnavailableError("the validator is recovering")
        return self._answer(request)

    def get_round_trip(self, endpoint):
        return 0.0

    def is_receiving_message(self, endpoint):
        return False

    def is_down(self, endpoint):
        return False


def refuse_request(request):
    raise RefusedError("a false refusal", "not_found")


def run_during_change(genesis, liars, lie, answer, changed_config, operation):
    """Return the result of `operation(client)`. Meanwhile the client adopts `changed_config`."""

    async def run():
        client = LedgerClient(genesis, LyingValidators(genesis.config, liars, lie, answer), liars[0])
        asyncio.get_running_loop().call_later(CHANGE_SECONDS, client.validators.set_config, changed_config)
        return await operation(client)

    return run_in_virtual_time(run())[0]


def get_first_record(consortium, liars, first_config, changed_config):
    ledger = consortium.create_ledger()

    async def get_record(client):
        client.validators.set_config(first_config)
        return await client.get_record(0)

    def answer(request):
        return prover.create_record_proof(ledger, 0, request.epoch)

    return run_during_change(consortium.genesis, liars, refuse_request, answer, changed_config, get_record)


def test_validator_that_changes_its_address_refuses_only_once():
    consortium = Consortium(4)
    config = consortium.genesis.config
    liar, *others = config.members
    moved = replace(liar, validator=replace(liar.validator, address="moved.localhost:1"))
    changed = replace(config, members=(moved, *others))
    assert get_first_record(consortium, [liar.name], config, changed).ledger_index == 0


def test_refusal_needs_more_than_f_of_the_validators_that_have_joined():
    consortium = Consortium(7)
    config = consortium.genesis.config
    first = replace(config, members=config.members[:4])
    assert get_first_record(consortium, ["member-00", "member-04"], first, config).ledger_index == 0


def test_query_needs_more_than_f_of_the_validators_that_it_has_asked():
    genesis = Consortium(7).genesis
    changed = replace(genesis.config, members=genesis.config.members[3:])

    async def run_query(client):
        return await client.run_query(requests.ProposalQuery(bytes(32)), int | None, client.head)

    liars = ["member-00", "member-01"]
    assert run_during_change(genesis, liars, lambda _: 7, lambda _: None, changed, run_query) is None
