"""What a client takes from a located record besides its proof."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedvault.formats import governance
from fedvault.formats.blobs import MODEL_MEMBER, list_holders
from fedvault.formats.requests import FindRecord, GetConfig, LocatedRecord
from fedvault.ledger import prover
from fedvault.remote.ledger_client import LedgerClient
from fedvault.services.validator.queries import LedgerQueries
from tests.support.ledger_scenario import Scenario
from tests.unit.ledger.support import MEMBER


@pytest.mark.parametrize("drained_count", [0, 1])
def test_validator_replaces_only_holders_that_are_not_active(drained_count):
    """A read would otherwise wait for the timeouts of a lying validator's own node."""
    scenario = Scenario()
    ledger_index = scenario.state.record_count
    record = scenario.consortium.create_update(scenario.ledger.head, MEMBER)
    scenario.commit(record)
    holders = list_holders(record.receipts)
    for node_id in holders[:drained_count]:
        owner = scenario.config.node_owners[node_id]
        scenario.commit_changes(governance.SetRoles(owner.name, removed=("storage",)))
    hint = (min(scenario.config.nodes.keys() - holders),) * len(holders)

    async def call(endpoint, request, response_type, **options):
        return LocatedRecord(prover.create_record_proof(scenario.ledger, ledger_index, request.epoch), hint)

    pool = SimpleNamespace(call=call, get_round_trip=lambda _: 0.0, is_down=lambda _: False)
    client = LedgerClient(scenario.consortium.genesis, pool, MEMBER)
    client.shared.head = scenario.ledger.head
    located = asyncio.run(client.find_record(1, MEMBER))
    assert located.holders == hint[:drained_count] + holders[drained_count:]


@pytest.mark.parametrize("liar_count", [0, 1])
def test_record_of_the_latest_model_brings_the_head(liar_count, tmp_path):
    """Another request would wait for its hedge if the member's own validator is silent."""
    scenario, requests = Scenario(), []
    scenario.run_round()
    queries = LedgerQueries(scenario.ledger, tmp_path)

    async def call(endpoint, request, response_type, **options):
        requests.append(request)
        reply = await queries.answer(request)
        is_false = len(requests) <= liar_count
        return replace(reply, state=replace(reply.state, tick_count=1)) if is_false else reply

    pool = SimpleNamespace(call=call, get_round_trip=lambda _: 0.0, is_down=lambda _: False)
    client = LedgerClient(scenario.consortium.genesis, pool, MEMBER)
    asyncio.run(client.find_record(1, MODEL_MEMBER))
    assert client.head.state == scenario.state
    assert [type(item) for item in requests if not isinstance(item, GetConfig)] == [FindRecord] * (
        1 + liar_count
    )
