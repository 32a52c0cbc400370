"""What a member can make an aggregator keep as a proposed model 0."""

import asyncio
import math
import shutil
import threading
from pathlib import Path
from types import SimpleNamespace

import pytest

from fedvault.errors import InvalidInputError, RefusedError, UnavailableError
from fedvault.formats.config import Identity
from fedvault.formats.governance import SetAggregatorMachines
from fedvault.formats.model_requests import INITIAL_MODEL_PART_BYTES, ReadInitialModel, StoreInitialModel
from fedvault.formats.round_ids import TaskRound
from fedvault.formats.spec import build_payload_header
from fedvault.network.server import Reply
from fedvault.runtime.tasks import start_tasks
from fedvault.services import read_limits
from fedvault.services.aggregator import initial_models, spooled_payload
from fedvault.shards.fingerprints import compute_fingerprint
from tests.support.governance import TASK_SPEC, build_task_creation
from tests.support.ledger_scenario import Scenario
from tests.support.local_ledger import LocalLedgerClient
from tests.support.resetting_relay import start_resetting_calls
from tests.unit.network.support import run_async

PAYLOAD = build_payload_header(TASK_SPEC, "float32") + b"marker, " * 16
FINGERPRINT = compute_fingerprint(PAYLOAD)


@pytest.fixture
def scenario(request):
    return Scenario(**getattr(request, "param", {"member_count": 4}))


class Peers:
    """A pool whose `stalling` aggregators never answer. The others lack the model until `has_model`."""

    def __init__(self):
        self.stalling, self.has_model, self.has_refused = set(), False, asyncio.Event()

    async def call(self, endpoint, request, reply_type, into, timeout, min_byte_rate):
        if endpoint in self.stalling:
            await asyncio.Future()
        if not self.has_model:
            self.has_refused.set()
            raise RefusedError("this aggregator lacks model 0", "not_found")
        into[:] = PAYLOAD


@pytest.fixture
def peers():
    return Peers()


@pytest.fixture
def models(scenario, peers, tmp_path):
    home = SimpleNamespace(genesis=scenario.consortium.genesis, load_secrets=lambda name: [bytes(32)])
    return initial_models.InitialModels(home, tmp_path, LocalLedgerClient(scenario.ledger, tmp_path), peers)


async def store(models, member, data, proposal_digest=bytes(32), fingerprint=FINGERPRINT, part_index=0):
    body = models.allocate_part(Identity("member", member, member), len(data))
    body[:] = data
    await models.store_part(StoreInitialModel(proposal_digest, fingerprint, part_index), body)


def create_task(scenario, name="second", fingerprint=FINGERPRINT):
    """Return the digest of the proposal."""
    change = build_task_creation(scenario.ledger.head, name, model_fingerprint=fingerprint)
    records = scenario.create_approved_proposal(change)
    scenario.commit(*records)
    return records[0].proposal.compute_digest()


@run_async
async def test_model_is_encrypted_and_no_other_member_replaces_it(scenario, models, tmp_path):
    await store(models, "member-01", PAYLOAD, digest := create_task(scenario))
    for member in ("member-00", "member-02"):
        await store(models, member, bytes(len(PAYLOAD)), digest)
    assert not any(b"marker" in path.read_bytes() for path in tmp_path.glob("*/*/*"))
    assert (await models.load_model(scenario.config.for_task("second")))[:] == PAYLOAD


@run_async
async def test_member_cannot_change_its_model_after_the_verification(scenario, models, monkeypatch):
    monkeypatch.setattr(spooled_payload, "MAX_MEMORY_BYTES", 0)
    await store(models, "member-01", PAYLOAD, digest := create_task(scenario))
    payload = await models.load_model(scenario.config.for_task("second"))
    await store(models, "member-01", bytes(len(PAYLOAD)), digest)
    assert payload[:] == PAYLOAD


@pytest.mark.parametrize("name", ["private", "other"])
@run_async
async def test_task_does_not_get_the_model_of_another_proposal_by_its_fingerprint(scenario, models, name):
    change = build_task_creation(scenario.ledger.head, "private", model_fingerprint=FINGERPRINT)
    scenario.commit(record := scenario.create_proposal(change))
    await store(models, "member-00", PAYLOAD, record.proposal.compute_digest())
    create_task(scenario, name)
    with pytest.raises(UnavailableError, match="no aggregator has model 0"):
        await models.load_model(scenario.config.for_task(name))
    with pytest.raises(RefusedError, match="lacks model 0"):
        await start_peer_reads(scenario, models, name, 1)[0]


@pytest.mark.parametrize(
    "payload", [PAYLOAD[:-4] + b"\xff" * 4, PAYLOAD.replace(b"other", b"wrong")], ids=["nan", "header"]
)
@run_async
async def test_invalid_model_is_never_published(scenario, models, payload):
    """From a parent that is not finite, every correct update would be excluded as `non_finite`."""
    fingerprint = compute_fingerprint(payload)
    await store(models, "member-01", payload, create_task(scenario, fingerprint=fingerprint), fingerprint)
    with pytest.raises(InvalidInputError, match="finish the task"):
        await models.load_model(scenario.config.for_task("second"))


@run_async
async def test_limit_evicts_only_models_that_nothing_needs(scenario, models, tmp_path, monkeypatch):
    monkeypatch.setattr(initial_models, "MAX_BYTES_PER_MEMBER", 3 * len(PAYLOAD) // 2)
    scenario.commit(record := scenario.create_proposal(build_task_creation(scenario.ledger.head, "second")))
    await store(models, "member-00", PAYLOAD, fingerprint=bytes(32))
    await store(models, "member-00", PAYLOAD, record.proposal.compute_digest())
    with pytest.raises(UnavailableError, match="limit"):
        await store(models, "member-00", PAYLOAD)
    assert [path.name[:64] for path in tmp_path.glob("member-00/*")] == [FINGERPRINT.hex()]
    await store(models, "member-01", PAYLOAD)


@run_async
async def test_small_parts_have_a_count_limit(models, monkeypatch):
    monkeypatch.setattr(initial_models, "MAX_PARTS_PER_MEMBER", 3)
    for part_index in (0, 1, 2, 2):
        await store(models, "member-00", b"x", part_index=part_index)
    with pytest.raises(UnavailableError, match="limit"):
        await store(models, "member-00", b"x", part_index=3)


@run_async
async def test_faulty_members_leave_disk_space_for_the_others(models, tmp_path, monkeypatch):
    def get_disk_usage(path):
        return SimpleNamespace(free=100_000 - sum(item.stat().st_size for item in tmp_path.glob("*/*/*")))

    monkeypatch.setattr(shutil, "disk_usage", get_disk_usage)
    for member in ("member-00", "member-01", "member-02"):
        with pytest.raises(UnavailableError, match="limit"):
            for part_index in range(100):
                await store(models, member, bytes(1000), part_index=part_index)
    assert get_disk_usage(tmp_path).free > 65_000
    await store(models, "member-03", PAYLOAD)


def start_peer_reads(scenario, models, task, read_count):
    name = next(iter(scenario.config.active_aggregators))
    peer, request = Identity("aggregator", name, name), ReadInitialModel(TaskRound(task, 0), 0)

    async def read_part():
        (reply := await models.read_part(peer, request)).on_sent()
        return reply

    return [asyncio.create_task(read_part()) for _ in range(read_count)]


@run_async
async def test_concurrent_requests_share_one_read_of_a_wrong_model(scenario, models, monkeypatch):
    await store(models, "member-00", bytes(len(PAYLOAD)), digest := create_task(scenario))
    paths, read_bytes = [], Path.read_bytes
    monkeypatch.setattr(Path, "read_bytes", lambda path: paths.append(path) or read_bytes(path))
    errors = await asyncio.gather(*start_peer_reads(scenario, models, "second", 50), return_exceptions=True)
    assert ({error.code for error in errors}, len(paths)) == ({"not_found"}, 1)
    await store(models, "member-01", PAYLOAD, digest)
    assert (await models.load_model(scenario.config.for_task("second")))[:] == PAYLOAD


@run_async
async def test_read_of_a_wrong_model_delays_no_other_task(scenario, models, monkeypatch):
    for member, task, fingerprint in [
        ("member-00", "second", bytes(32)),
        ("member-01", "third", FINGERPRINT),
    ]:
        await store(models, member, PAYLOAD, create_task(scenario, task, fingerprint), fingerprint)
    is_released, read_bytes = threading.Event(), Path.read_bytes

    def read_slowly(path):
        if "member-00" in path.parts:
            is_released.wait()
        return read_bytes(path)

    monkeypatch.setattr(Path, "read_bytes", read_slowly)
    reads = start_peer_reads(scenario, models, "second", 50)
    try:
        await asyncio.sleep(0)
        assert (await asyncio.wait_for(models.load_model(scenario.config.for_task("third")), 20))[
            :
        ] == PAYLOAD
    finally:
        is_released.set()
        await asyncio.gather(*reads, return_exceptions=True)


@pytest.mark.parametrize("scenario", [{"aggregator_count": 5}], indirect=True, ids=["five"])
@pytest.mark.parametrize("source", ["peer", "late peer", "late upload"])
@run_async
async def test_stalling_aggregators_do_not_delay_the_download(scenario, models, peers, source):
    digest, config = create_task(scenario), scenario.config.for_task("second")
    endpoints = [item.endpoint for item in config.active_aggregators.values()]
    peers.stalling, peers.has_model = set(endpoints[:2]), source == "peer"
    async with asyncio.timeout(20), start_tasks(models.load_model(config)) as (download,):
        if source != "peer":
            await peers.has_refused.wait()
            peers.has_model = source == "late peer"
        if source == "late upload":
            await store(models, "member-01", PAYLOAD, digest)
        assert (await download)[:] == PAYLOAD


@run_async
async def test_download_continues_after_each_connection_reset(scenario, models, peers, monkeypatch):
    part_bytes, reset_indexes = 16, set()

    def read_part(call):
        if (index := call.request.part_index) not in reset_indexes and index % 3 == 0:
            reset_indexes.add(index)
            relay.reset_connections()
        return Reply(None, PAYLOAD[index * part_bytes :][:part_bytes])

    monkeypatch.setattr(initial_models, "INITIAL_MODEL_PART_BYTES", part_bytes)
    create_task(scenario)
    async with start_resetting_calls(read_part, ReadInitialModel, math.inf) as (relay, peers.call):
        assert (await models.load_model(scenario.config.for_task("second")))[:] == PAYLOAD
    assert len(reset_indexes) > 1


@run_async
async def test_download_fails_once_every_aggregator_has_refused(scenario, models):
    create_task(scenario)
    with pytest.raises(UnavailableError, match="task upload-model second"):
        await models.load_model(scenario.config.for_task("second"))


@pytest.mark.parametrize("machine_count", [1, 3])
@run_async
async def test_repeated_reads_of_one_aggregator_are_refused(scenario, models, monkeypatch, machine_count):
    monkeypatch.setattr(read_limits, "PERIOD_SECONDS", float("inf"))
    await store(models, "member-01", PAYLOAD, create_task(scenario))
    name = next(iter(scenario.config.active_aggregators))
    if addresses := tuple(f"127.0.0.1:{port}" for port in range(1, machine_count)):
        scenario.commit_changes(SetAggregatorMachines(name, added=addresses))
    replies = await asyncio.gather(*start_peer_reads(scenario, models, "second", 50), return_exceptions=True)
    served_count = sum(not isinstance(reply, RefusedError) for reply in replies)
    assert served_count == machine_count * read_limits.MAX_READS_PER_PERIOD


def test_only_voters_get_a_few_buffers(models):
    member = Identity("member", "member-00", "member-00")
    with pytest.raises(RefusedError):
        models.allocate_part(Identity("auditor", "auditor-0", "auditor-0"), 1)
    with pytest.raises(InvalidInputError):
        models.allocate_part(member, INITIAL_MODEL_PART_BYTES + 1)
    bodies = [models.allocate_part(member, 1) for _ in range(initial_models.MAX_ARRIVING_PARTS_PER_MEMBER)]
    with pytest.raises(UnavailableError):
        models.allocate_part(member, 1)
    models.release_part(bodies[0])
    assert len(models.allocate_part(member, 1)) == 1
