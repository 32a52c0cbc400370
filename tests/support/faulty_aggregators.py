"""Behaviors of faulty aggregators, for `faulty_servers`."""

import asyncio

from msgspec.structs import replace

from fedvault.formats.blobs import Receipt
from fedvault.formats.state import RoundState
from fedvault.services.aggregator import loader
from fedvault.services.aggregator.accumulator import Accumulator
from fedvault.services.aggregator.attestations import Attestations
from fedvault.services.aggregator.publication import Publisher
from fedvault.services.aggregator.round_runner import RoundRunner
from fedvault.services.aggregator.standby_policy import StandbyPolicy
from tests.support.faulty_servers import record_fault, wrap_method


def _record_attestations():
    @wrap_method(Attestations, "share")
    def share(original, *arguments):
        record_fault()
        return original(*arguments)


def attest_wrong_model():
    _record_attestations()

    @wrap_method(Accumulator, "write_model")
    async def write_model(original, accumulator, outcome, updates, offset):
        await original(accumulator, outcome, updates, offset)
        workers = accumulator._workers
        workers.memory[offset + workers.model_layout.length - 4] ^= 1


def omit_input():
    _record_attestations()
    wrap_method(RoundState, "get_input_set")(lambda original, state: original(state)[:3])


def include_revoked_input():
    _record_attestations()
    RoundState.get_input_set = lambda state: sorted(state.updates, key=lambda entry: entry.member)


def stay_busy():
    """Report work for ever, and attest nothing."""
    RoundRunner._publish_outcome = lambda *arguments: asyncio.sleep(0)

    @wrap_method(StandbyPolicy, "_send_reports")
    def send_reports(original, standby_policy):
        record_fault()
        standby_policy._job_count += 1
        original(standby_policy)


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

    async def certify(*arguments):
        record_fault()
        await asyncio.Event().wait()

    Publisher._certify = certify
