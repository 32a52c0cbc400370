"""The choice between a new model's relays and its holders, in virtual time."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from fedvault.client.downloads import blob_reads, early_downloads
from tests.support.consortium import Consortium
from tests.support.virtual_time import read_loop_time, run_in_virtual_time

DOWNLOAD_SECONDS = 100


@pytest.mark.parametrize(
    ("byte_rate", "expected"),
    [
        (0, (b"from the holders", 1 + early_downloads.EARLY_STALL_SECONDS)),
        (1000, (b"from the holders", 1 + early_downloads.EARLY_STALL_SECONDS)),
        (10_000, (b"from the relays", DOWNLOAD_SECONDS)),
    ],
)
def test_holders_replace_an_early_download_only_if_it_stalls(monkeypatch, tmp_path, byte_rate, expected):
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
    session.ledger.get_round_id, session.model_cache, session.outcomes = int, mock.Mock(), mock.Mock()
    session.home.directory, session.definition = tmp_path, consortium.genesis
    session.pool.count_received_bytes = lambda: byte_rate * read_loop_time()
    session.keyring.wait_for_model_cipher.return_value = mock.Mock()

    async def download_model(*arguments):
        await asyncio.sleep(DOWNLOAD_SECONDS)
        return b"from the relays"

    async def find_certified(*arguments, **options):
        await asyncio.sleep(1)
        return SimpleNamespace(proof=proof, holders=())

    table_reply = record.attested.manifest.model, mock.Mock()
    monkeypatch.setattr(early_downloads, "fetch_model_table", mock.AsyncMock(return_value=table_reply))
    monkeypatch.setattr(early_downloads, "download_model", download_model)
    monkeypatch.setattr(blob_reads, "find_certified", find_certified)
    monkeypatch.setattr(blob_reads, "read_model_payload", mock.AsyncMock(return_value=b"from the holders"))
    model, seconds = run_in_virtual_time(blob_reads.read_new_model(session, 1))
    assert (model.payload, seconds) == expected
