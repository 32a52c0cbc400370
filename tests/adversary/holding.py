"""Holds each honest party's record until the liar releases it, so the liar wins every race on any machine.

A held record is a file in a directory that the cluster's processes share. Its deletion releases the record.
"""

import asyncio
import threading
import time
from unittest import mock

from fedvault.formats.encoding import decode, encode
from fedvault.formats.requests import SubmitRecord
from fedvault.remote.ledger_client import LedgerClient

HOLD_DIRECTORY_NAME = "held-records"
POLL_SECONDS = 0.02


def hold_records(directory):
    """Return a patch that holds each record of this process in `directory` before its submission."""
    submit_record = LedgerClient.submit_record

    async def submit_after_release(ledger, record, *arguments):
        head = await ledger.read_barrier()
        path = directory / f"{time.monotonic_ns():020}-{threading.get_native_id()}.tmp"
        path.write_bytes(encode(SubmitRecord(record, head.state.epoch, head.header.height)))
        path = path.replace(path.with_suffix(".held"))
        while path.exists():
            await asyncio.sleep(POLL_SECONDS)
        return await submit_record(ledger, record, *arguments)

    return mock.patch.object(LedgerClient, "submit_record", submit_after_release)


async def iterate_held_requests(directory):
    """Yield the SubmitRecord of each held record, oldest first. The next iteration releases the record."""
    while True:
        for path in sorted(directory.glob("*.held")):
            yield decode(path.read_bytes(), SubmitRecord)
            path.unlink()
        await asyncio.sleep(POLL_SECONDS)
