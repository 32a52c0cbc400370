"""The choice between a new model's relays and its holders, in virtual time."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from fedvault.client.downloads import blob_reads, early_downloads
from fedvault.errors import RefusedError
from tests.support.consortium import Consortium
from tests.support.virtual_time import read_loop_time, run_in_virtual_time

DOWNLOAD_SECONDS = 100


def read_new_model(monkeypatch, tmp_path, byte_rate, error_seconds=None):
    """Return the payload and the seconds. The model is certified after 1 s."""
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
        await asyncio.sleep(DOWNLOAD_SECONDS if error_seconds is None else error_seconds)
        if error_seconds is not None:
            raise RefusedError("this aggregator lacks that part of the model", "not_found")
        return b"from the relays"

    async def find_certified(*arguments, **options):
        await asyncio.sleep(1)
        return SimpleNamespace(proof=proof, holders=())

    table_reply = record.attested.manifest.model, mock.Mock()
    monkeypatch.setattr(early_downloads, "fetch_model_table", mock.AsyncMock(return_value=table_reply))
    monkeypatch.setattr(early_downloads, "download_model", download_model)
    monkeypatch.setattr(blob_reads, "find_certified", find_certified)
    monkeypatch.setattr(blob_reads, "read_model_payload", mock.AsyncMock(return_value=b"from the holders"))
    monkeypatch.setattr(
        blob_reads, "download_certified_delta", mock.AsyncMock(return_value=b"from the delta")
    )
    model, seconds = run_in_virtual_time(blob_reads.read_new_model(session, 1))
    return model.payload, seconds


@pytest.mark.parametrize(
    ("byte_rate", "expected"),
    [
        (0, (b"from the holders", 1 + early_downloads.EARLY_STALL_SECONDS)),
        (1000, (b"from the holders", 1 + early_downloads.EARLY_STALL_SECONDS)),
        (10_000, (b"from the relays", DOWNLOAD_SECONDS)),
    ],
)
def test_holders_replace_an_early_download_only_if_it_stalls(monkeypatch, tmp_path, byte_rate, expected):
    assert read_new_model(monkeypatch, tmp_path, byte_rate) == expected


@pytest.mark.parametrize("error_seconds", [0.5, 2])
def test_delta_is_requested_again_after_a_failed_early_download(monkeypatch, tmp_path, error_seconds):
    assert read_new_model(monkeypatch, tmp_path, 0, error_seconds) == (
        b"from the delta",
        max(error_seconds, 1),
    )
