"""Known issues in which a party stays with a slow source, although others could answer at once."""

import asyncio
from types import SimpleNamespace
from unittest import mock

from fedvault.client import blob_reads
from fedvault.errors import UnavailableError
from fedvault.runtime.tasks import gather_all, wait_at_most
from fedvault.services.validator import bootstrap
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.consortium import Consortium, create_genesis, get_key
from tests.support.virtual_time import run_in_virtual_time

STALL_SECONDS = 100


def list_asked_validators(monkeypatch, block_interval_seconds):
    """A recovering validator knows only a liar's current key, and gets one block from it in each interval."""
    config, call = create_genesis(4).config, mock.AsyncMock(return_value=None)
    ledger = SimpleNamespace(verifier=SimpleNamespace(epoch=0), is_catching_up=True)
    replica = SimpleNamespace(
        ledger=ledger,
        is_ready=False,
        validators=SimpleNamespace(own_index=0),
        list_bootstrap_sources=lambda: config.validators,
    )

    async def send_blocks():
        for height in range(1000):
            ledger.head = SimpleNamespace(config=config, header=SimpleNamespace(height=height))
            await asyncio.sleep(block_interval_seconds)

    monkeypatch.setattr(bootstrap.ConnectionPool, "call", call)
    fetch = bootstrap.fetch_blocks_when_stalled(replica, lambda: [get_key("member-00", "validator")], print)
    run_in_virtual_time(wait_at_most(gather_all([send_blocks(), fetch]), 600))
    return call.call_args_list


@known_issue
def test_validator_that_gets_its_blocks_slowly_asks_other_peers(monkeypatch):
    assert list_asked_validators(monkeypatch, block_interval_seconds=60)
    if not list_asked_validators(monkeypatch, block_interval_seconds=0.9 * bootstrap.STALL_SECONDS):
        raise KnownIssueError("the validator asks no other peer in 10 minutes")


@known_issue
def test_certified_model_is_read_from_its_holders_while_the_early_download_stalls(monkeypatch):
    consortium = Consortium()
    ledger = consortium.create_ledger()
    consortium.commit(
        ledger, *(consortium.create_update(ledger.head, n) for n in ledger.head.config.trainers)
    )
    consortium.commit(ledger, consortium.create_close(ledger.head))
    record, header = consortium.create_model(ledger.head), ledger.head.header
    proof = SimpleNamespace(record=record, header=header, anchor=SimpleNamespace(commit=ledger.head_commit))
    session = mock.AsyncMock(genesis=consortium.genesis, model_layout=SimpleNamespace(matches=bool))
    session.ledger.head = session.ledger.wait_for_head.return_value = ledger.head

    async def stall_download(*arguments):
        await asyncio.sleep(STALL_SECONDS)
        raise UnavailableError("every aggregator and relay has timed out")

    async def find_certified(*arguments, **options):
        await asyncio.sleep(1)
        return SimpleNamespace(proof=proof, holders=())

    table_reply = record.attested.manifest.model, None
    monkeypatch.setattr(blob_reads, "fetch_model_table", mock.AsyncMock(return_value=table_reply))
    monkeypatch.setattr(blob_reads, "download_model", stall_download)
    monkeypatch.setattr(blob_reads, "find_certified", find_certified)
    monkeypatch.setattr(blob_reads, "read_model_payload", mock.AsyncMock(return_value=b"from the holders"))
    model, seconds = run_in_virtual_time(blob_reads.read_new_model(session, 1))
    assert model.payload == b"from the holders"
    if seconds >= STALL_SECONDS:
        raise KnownIssueError("the holders are asked only after the early download has failed")
