"""Storing a blob and committing the record that carries its receipts."""

from collections.abc import Callable

from fedvault.formats.blobs import Receipt
from fedvault.formats.blocks import RecordProof
from fedvault.formats.records import Record
from fedvault.formats.statements import SignedStatement
from fedvault.ledger.access.authorization import check_sender, check_statement
from fedvault.remote.ledger_client import LedgerClient
from fedvault.remote.shard_writer import Upload
from fedvault.runtime.tasks import set_stage, wait_for_first

UPLOAD_STAGE = "sending shards to the storage nodes"


async def check_authorization(ledger: LedgerClient, signed: SignedStatement) -> None:
    """Raise the error with which a correct node refuses the shards of `signed` after a read barrier."""
    head = await ledger.read_barrier()
    check_sender(ledger.genesis, head.config, signed)
    check_statement(ledger.genesis, head.state.round, head.round_config, signed.statement)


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
        if proof := await wait_for_first(
            ledger.submit_record(record), _wait_for_invalid_receipt(ledger, upload)
        ):
            return proof
