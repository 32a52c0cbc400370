"""Storage nodes pull a model's shards from aggregators that the test implements."""

import asyncio
from collections import Counter

import pytest
from msgspec.structs import replace

from fedvault.errors import FedvaultError, RefusedError
from fedvault.formats.aggregator_requests import AggregatorRequest
from fedvault.formats.blobs import MODEL_MEMBER, Receipt, ReceiptClaim, list_holders
from fedvault.formats.encoding import Tag
from fedvault.formats.model_requests import ModelTable, PullModelShard, ReadModelShard
from fedvault.formats.requests import ReadShard
from fedvault.formats.round_records import DecisionRecord, MaskedModelRecord, ModelRecord
from fedvault.formats.statements import Manifest, ManifestInput, MemberSignature, PublishedManifest
from fedvault.home.directory import Home
from fedvault.ledger.access.authorization import check_receipt
from fedvault.ledger.storage.model_holders import ModelHolders
from fedvault.masking.decision import decide_masked_round
from fedvault.masking.seeds import list_released_seeds, select_seeds
from fedvault.network.server import Reply, Server
from fedvault.runtime.tasks import start_tasks
from fedvault.services.lifecycle import ServiceOptions
from tests.cluster.governance_support import read_head
from tests.cluster.harness import PRIVACIES, TIMEOUT, wait_until
from tests.support.crafted_blobs import (
    NODE,
    SENDER,
    EncodedBlob,
    call_node,
    get_error_code,
    list_round_files,
    submit_record,
)
from tests.support.faulty_rounds import ControlledRound
from tests.support.masked_rounds import craft_valid_update
from tests.support.storage import get_endpoint, load_key

pytestmark = pytest.mark.parametrize("privacy", PRIVACIES)


class FakeAggregators:
    """Servers on the addresses of the cluster's aggregators, which reply with `await read(name, request)`."""

    def __init__(self, cluster):
        self.cluster, self.names = cluster, cluster.genesis.config.aggregators
        self.model, self.read, self.read_counts = (
            EncodedBlob(cluster, MODEL_MEMBER),
            self.read_shard,
            Counter(),
        )

    async def read_shard(self, name, request):
        return self.model.shards[request.shard_index]

    async def start_server(self, name):
        async def handle_call(call):
            if not isinstance(call.request, ReadModelShard):
                raise RefusedError("this aggregator serves only shards", "not_found")
            self.read_counts[name] += 1
            return Reply(None, await self.read(name, call.request))

        config, key = self.cluster.genesis.config, load_key(self.cluster, name, "aggregator")
        server = Server(key, handle_call, AggregatorRequest, find_identity=config.identities.get)
        options = ServiceOptions(Home(self.cluster.get_home(name)), "aggregator", self.cluster.directory)
        server.port_claim = options.create_port_claim(key.public_key)
        await server.start(config.active_aggregators[name].endpoint.address)
        return server

    def create_request(self, shard_index=0, node=NODE, signer=SENDER, attested=None):
        value = (1, shard_index, get_endpoint(self.cluster, node).public_key)
        signature = load_key(self.cluster, signer, "aggregator").sign(
            Tag.SHARD_PERMIT, self.model.consortium_id, value
        )
        table = ModelTable(attested or self.model.attest(), self.model.table)
        return PullModelShard(table, shard_index, MemberSignature(signer, signature))

    def request_pull(self, request, node=NODE, caller=None):
        return call_node(
            self.cluster, caller or (request.permit.member, "aggregator"), request, Receipt, node
        )

    def check_pull(self, shard_index, signer=SENDER):
        receipt, model = self.request_pull(self.create_request(shard_index, signer=signer)), self.model
        claim = ReceiptClaim(model.blob, shard_index, 0)
        check_receipt(model.consortium_id, self.cluster.genesis.config, claim, receipt)
        assert any(model.shards[shard_index] in path.read_bytes() for path in list_round_files(self.cluster))


@pytest.fixture
def aggregators(cluster):
    cluster.kill(*cluster.list_names("aggregator"))
    fake, client = FakeAggregators(cluster), cluster.get_client()
    servers = [client.run(fake.start_server(name), TIMEOUT) for name in fake.names]
    yield fake
    for server in servers:
        client.run(server.close(), TIMEOUT)


def test_invalid_pulls_read_nothing_and_leave_no_file(cluster, aggregators):
    create_request, valid = aggregators.create_request, aggregators.create_request()
    # With masks, every member aggregates.
    outsider_requests = [
        create_request(signer=name) for name in cluster.members if name not in aggregators.names
    ]
    for expected_code, request, caller in [
        ("unauthorized", create_request(attested=aggregators.model.attest(missing_count=1)), None),
        ("unauthorized", valid, (SENDER, "client")),
        ("unauthorized", valid, ("member-01", "aggregator")),
        *(("unauthorized", request, None) for request in outsider_requests),
        ("unauthorized", replace(valid, shard_index=1), None),
        ("invalid_input", create_request(len(aggregators.model.shards)), None),
        ("invalid_input", replace(valid, table=replace(valid.table, hashes=valid.table.hashes[::-1])), None),
    ]:
        assert get_error_code(aggregators.request_pull, request, caller=caller) == expected_code, request
    assert (list_round_files(cluster), aggregators.read_counts) == ([], {})


def test_holder_signs_only_for_the_attested_chunks(cluster, aggregators):
    async def send_wrong_chunks(name, request):
        return bytes(await aggregators.read_shard(name, request))[::-1]

    async def stall(name, request):
        await asyncio.Future()

    aggregators.read = send_wrong_chunks
    assert get_error_code(aggregators.check_pull, 0) == "integrity"
    assert (list_round_files(cluster), aggregators.read_counts) == ([], Counter(aggregators.names))
    behaviors = [send_wrong_chunks, stall, aggregators.read_shard]
    aggregators.read = lambda *arguments: behaviors.pop(0)(*arguments)
    aggregators.check_pull(0)


def test_requests_of_all_aggregators_share_one_pull(cluster, aggregators):
    """Both active aggregators stall, so the pull lasts until the other requests have arrived."""

    async def read(name, request):
        if name in list(aggregators.read_counts)[:2]:
            await asyncio.Future()
        return await aggregators.read_shard(name, request)

    async def pull_concurrently():
        await asyncio.gather(
            *(asyncio.to_thread(aggregators.check_pull, 0, name) for name in aggregators.names)
        )

    aggregators.read = read
    cluster.get_client().run(pull_concurrently(), TIMEOUT)
    aggregators.check_pull(0)
    assert list(aggregators.read_counts.values()) == [1, 1, 1]


def test_used_up_permit_does_not_fail_the_request_of_another_aggregator(cluster, aggregators):
    """The refusals of the first permit wait until every aggregator has it, so the second one joins."""
    has_started, may_refuse = asyncio.Event(), asyncio.Event()

    async def read(name, request):
        if request.permit.member == SENDER:
            has_started.set()
            if len(aggregators.read_counts) == len(aggregators.names):
                may_refuse.set()
            await may_refuse.wait()
            raise RefusedError("the permit is used up")
        return await aggregators.read_shard(name, request)

    async def pull_concurrently():
        async with start_tasks(asyncio.to_thread(aggregators.check_pull, 0)) as (first,):
            await has_started.wait()
            await asyncio.to_thread(aggregators.check_pull, 0, "member-01")
            await first

    aggregators.read = read
    cluster.get_client().run(pull_concurrently(), TIMEOUT)
    assert len(list_round_files(cluster)) == 1


def close_round(cluster):
    """Return the decision of round 1, and its released seeds if it is masked."""
    current = ControlledRound(cluster)
    updates = {member: craft_valid_update(current, member) for member in cluster.members}
    for update in updates.values():
        submit_record(cluster, update.create_record())
    wait_until(lambda: cluster.get_client().get_round(1).state == "closed")
    head = read_head(cluster)
    config, round_state = head.round_config, head.state.round
    if not config.is_masked:
        inputs = tuple(
            ManifestInput(item.member, item.fingerprint, 1, 1.0) for item in round_state.get_input_set()
        )
        return Manifest(1, round_state.parent.fingerprint, config.rule, inputs, (), None), None
    maskings = {member: update.masked.masking for member, update in updates.items()}
    released = list_released_seeds(current.parameters, maskings)
    seeds = b"".join(select_seeds(updates[member].masked.seeds, items) for member, items in released.items())
    return decide_masked_round(round_state, config, current.parameters, maskings, {}), seeds


def list_default_holders(cluster):
    config = cluster.genesis.config
    node_ids = ModelHolders(config, config.storage, cluster.genesis.consortium_id, 1).default_node_ids
    return [config.nodes[node_id].name for node_id in node_ids]


def sign_value(cluster, name, tag, value):
    key = load_key(cluster, name, "aggregator")
    return MemberSignature(name, key.sign(tag, cluster.genesis.consortium_id, value))


def create_decision_record(cluster, attested):
    decision = replace(attested.manifest, model=None)
    names = (item.member for item in attested.attestations)
    return DecisionRecord(
        decision, tuple(sign_value(cluster, name, Tag.DECISION, decision) for name in names)
    )


def test_default_holders_read_from_the_decision_on_and_sign_only_for_the_attested_chunks(
    cluster, aggregators
):
    """The first holder's early read gets wrong chunks."""
    attested, holders = aggregators.model.attest(close_round(cluster)[0]), list_default_holders(cluster)
    client, early_reads, permitted_reads = cluster.get_client(), set(), set()

    async def read(name, request):
        (permitted_reads if request.permit else early_reads).add(request.shard_index)
        shard = bytes(await aggregators.read_shard(name, request))
        return shard if request.permit or request.shard_index else shard[::-1]

    aggregators.read = read
    client.run(client.session.ledger.submit_record(create_decision_record(cluster, attested)), TIMEOUT)
    wait_until(lambda: len(early_reads) == len(holders))
    for index, name in enumerate(holders):
        receipt = aggregators.request_pull(aggregators.create_request(index, name, attested=attested), name)
        claim = ReceiptClaim(aggregators.model.blob, index, 0)
        check_receipt(cluster.genesis.consortium_id, cluster.genesis.config, claim, receipt)
    assert permitted_reads == {0}


def test_model_is_served_only_once_certified(cluster, aggregators):
    winner, loser = (EncodedBlob(cluster, member="", seed=seed) for seed in range(2))
    decision, seeds = close_round(cluster)
    attested = winner.attest(decision)
    holder, *_ = holders = list_default_holders(cluster)
    receipts = tuple(
        aggregators.request_pull(aggregators.create_request(index, name, attested=attested), name)
        for index, name in enumerate(holders)
    )
    aggregators.model = loser
    aggregators.request_pull(aggregators.create_request(node=holder), holder)
    client = cluster.get_client(SENDER)
    # A false header, which names the reader as the sender, gets nothing.
    false_blob = replace(loser.blob, header=replace(loser.blob.header, member=SENDER))
    request, output = ReadShard(false_blob, 0, 0, 1, False), memoryview(bytearray(len(loser.shards[0])))
    for key_name, message in (("client", "wrong size, header or padding"), ("storage-0", "may not read")):
        with pytest.raises(FedvaultError, match=message):
            call_node(cluster, (SENDER, key_name), request, bytes, node=holder, into=output)

    async def read_shard(model):
        output = memoryview(bytearray(len(model.shards[0])))
        request = ReadShard(model.blob, 0, 0, 1, False)
        await client.session.pool.call(get_endpoint(cluster, holder), request, bytes, into=output)
        return output

    async def read_during_certification():
        await client.session.ledger.submit_record(create_decision_record(cluster, attested))
        name, value = attested.attestations[0].member, (winner.blob, list_holders(receipts))
        publisher = sign_value(cluster, name, Tag.MODEL_HOLDERS, value)
        published = PublishedManifest(attested.manifest, attested.attestations, publisher)
        record = MaskedModelRecord(published, receipts, seeds) if seeds else ModelRecord(published, receipts)
        async with start_tasks(read_shard(winner), read_shard(loser)) as reads:
            assert not (await asyncio.wait(reads, timeout=1))[0]
            await client.session.ledger.submit_record(record)
            return await asyncio.gather(*reads, return_exceptions=True)

    served, refusal = client.run(read_during_certification(), TIMEOUT)
    assert (served, refusal.code) == (winner.shards[0], "not_found")
