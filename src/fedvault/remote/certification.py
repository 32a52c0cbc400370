"""Storing a blob and committing the record that carries its receipts."""

import asyncio
from collections.abc import Callable

from fedvault.formats.blobs import Receipt
from fedvault.formats.blocks import RecordProof
from fedvault.formats.records import Record
from fedvault.remote.ledger_client import LedgerClient
from fedvault.remote.shard_writer import Upload
from fedvault.runtime.tasks import set_stage, start_tasks

UPLOAD_STAGE = "sending shards to the storage nodes"


async def _wait_for_invalid_receipt(ledger: LedgerClient, upload: Upload) -> None:
    while not upload.discard_invalid_receipts(ledger.head.config):
        await ledger.wait_for_head(ledger.head.header.height + 1)


async def certify_blob(
    ledger: LedgerClient, upload: Upload, create_record: Callable[[tuple[Receipt, ...]], Record]
) -> RecordProof:
    """Upload, then commit the record. A holder whose receipt becomes invalid in between is replaced.

    Raises the errors of `Upload.complete` and `LedgerClient.submit_record`.
    """
    while True:
        set_stage(UPLOAD_STAGE)
        record = create_record(await upload.complete(ledger.head.config))
        async with (
            start_tasks(ledger.submit_record(record)) as (submission,),
            start_tasks(_wait_for_invalid_receipt(ledger, upload)) as (invalidation,),
        ):
            await asyncio.wait([submission, invalidation], return_when=asyncio.FIRST_COMPLETED)
            if submission.done():
                return submission.result()
            invalidation.result()
