"""Behaviors of faulty aggregators, for `faulty_servers`."""

import asyncio
from contextlib import ExitStack, nullcontext

from msgspec.structs import replace

from fedvault.formats.blobs import Receipt
from fedvault.formats.state import RoundState
from fedvault.network.pool import ConnectionPool
from fedvault.services.aggregator import loader, publication
from fedvault.services.aggregator.accumulator import Accumulator
from fedvault.services.aggregator.attestations import Attestations
from fedvault.services.aggregator.messages import AggregatorHeartbeat
from fedvault.services.aggregator.publication import Publisher
from fedvault.services.aggregator.standby_policy import StandbyPolicy
from tests.support.faulty_servers import capture_arguments, record_fault, wrap_method


def _record_attestations():
    @wrap_method(Attestations, "share")
    def share(original, *arguments):
        record_fault()
        return original(*arguments)


def attest_wrong_model():
    _record_attestations()
    accumulator_arguments = capture_arguments(Accumulator, "__init__")

    @wrap_method(Accumulator, "write_model")
    async def write_model(original, accumulator, outcome, updates, offset):
        await original(accumulator, outcome, updates, offset)
        workers = accumulator_arguments["workers"]
        workers.memory[offset + workers.model_layout.length - 4] ^= 1


def omit_input():
    _record_attestations()
    wrap_method(RoundState, "get_input_set")(lambda original, state: original(state)[:3])


def include_revoked_input():
    _record_attestations()
    RoundState.get_input_set = lambda state: sorted(state.updates, key=lambda entry: entry.member)


def stay_busy():
    """Report work for ever, and attest nothing."""
    Publisher.publish = lambda *arguments: asyncio.sleep(0)
    unfinished_jobs = ExitStack()

    @wrap_method(StandbyPolicy, "report_busy")
    def report_busy(original, standby_policy):
        unfinished_jobs.enter_context(original(standby_policy))
        return nullcontext()

    @wrap_method(ConnectionPool, "notify")
    def record_heartbeat(original, pool, endpoint, message):
        if message == AggregatorHeartbeat(True):
            record_fault()
        return original(pool, endpoint, message)


def lose_storage_links(closed_address):
    """Reads reach no storage node directly. Nothing listens at `closed_address`."""

    @wrap_method(loader, "get_endpoints")
    def get_endpoints(original, *arguments):
        record_fault()
        return tuple(replace(endpoint, address=closed_address) for endpoint in original(*arguments))


def _answer_store_requests(answer):
    def handle_store_request(publisher, request):
        record_fault()
        return answer()

    Publisher.handle_store_request = handle_store_request


def ignore_store_requests():
    _answer_store_requests(asyncio.Event().wait)


def forge_receipts():
    _answer_store_requests(lambda: asyncio.sleep(0, Receipt(0, bytes(64))))


def stall_publication():
    """Attest the right model, and report an upload that never ends."""

    async def certify_blob(*arguments):
        record_fault()
        await asyncio.Event().wait()

    publication.certify_blob = certify_blob
