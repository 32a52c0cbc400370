"""A storage node with shards of uploads that were never certified, in a consortium that allows erasure."""

import asyncio
from unittest import mock

from msgspec.structs import replace

from fedvault.formats.governance import EraseUpdate
from fedvault.formats.signatures import SigningKey
from fedvault.runtime.buffers import BufferPool
from fedvault.services.storage.assignments import AssignmentDatabase
from fedvault.services.storage.maintenance import erased_uploads
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.replica import LedgerReplica
from fedvault.services.storage.shard_files import ShardFiles, ShardKey
from fedvault.shards.hashes import verify_table
from tests.support.blocks import list_committed_blocks
from tests.support.consortium import Consortium
from tests.support.encoded_blobs import encode_blob
from tests.support.governance import commit_changes

SENDER = "member-00"


class UncertifiedUploads:
    """SENDER has updates in rounds 1 and 2. `erase_update` erases the first during round 4."""

    def __init__(self, directory):
        self._consortium = consortium = Consortium()
        consortium.genesis = self._genesis = replace(consortium.genesis, allows_erasure=True)
        consortium.consortium_id = self._genesis.consortium_id
        self._ledger = ledger = consortium.create_ledger()
        self.files = ShardFiles(directory / "shards", consortium.consortium_id, BufferPool(0))
        self._statements, self.certified_keys = [], []
        for round_number in (1, 2, 3):
            statement = consortium.create_update(ledger.head, SENDER).signed.statement
            self._header = statement.blob.header
            if round_number < 3:
                key = self.write_shard(round_number, SENDER, variant=1)
                statement = replace(statement, blob=replace(statement.blob, shard_root=key.shard_root))
                self._statements.append(statement)
                self.certified_keys.append(key)
            else:
                statement = consortium.create_update(ledger.head, "member-01").signed.statement
            self._end_round(statement)

    @property
    def fingerprints(self):
        """Those of SENDER's updates in rounds 1 and 2."""
        return [statement.fingerprint for statement in self._statements]

    def sign_upload(self, fingerprint):
        """Return SENDER's authorization of an upload for the open round."""
        return self._consortium.create_update(self._ledger.head, SENDER, fingerprint=fingerprint).signed

    def _end_round(self, statement):
        consortium, ledger = self._consortium, self._ledger
        update = consortium.create_update_record(ledger.head, statement)
        consortium.commit(ledger, update, consortium.create_close(ledger.head))
        consortium.commit(ledger, consortium.create_model(ledger.head))

    def write_shard(self, round_number, member, variant=0, fingerprint=None):
        consortium_id = self._genesis.consortium_id
        header = replace(self._header, round_id=round_number, member=member)
        blob, table, (data, *_) = encode_blob(consortium_id, header, bytes([variant]) * header.length)
        image = self.files.create_image(verify_table(consortium_id, blob, table), 0, fingerprint)
        image.data[:] = data
        self.files.write(image, 0)
        return ShardKey.from_blob(blob, 0, 0)

    def erase_update(self, later_round_count=2):
        """Return the node, restarted after it has applied the erasure and `later_round_count` rounds."""
        statement, database = self._statements[0], AssignmentDatabase(":memory:")
        commit_changes(self._consortium, self._ledger, EraseUpdate(statement.blob, statement.fingerprint))
        for _ in range(later_round_count):
            self._end_round(self._consortium.create_update(self._ledger.head, "member-01").signed.statement)
        arguments = self._genesis, f"{SENDER}-storage-0", database, self.files.get_size
        LedgerReplica(*arguments).apply_blocks(list_committed_blocks(self._ledger, 1))
        node = NodeContext(
            SENDER, SigningKey(bytes(32)), LedgerReplica(*arguments), self.files, lambda step: step.close()
        )
        node.ledger.run_query = self._find_entry
        return node

    async def _find_entry(self, query, reply_type, head):
        blobs = {(item.round_id, item.member): item.blob for item in self._statements}
        blob = blobs.get((query.round_id, query.member))
        return blob and mock.Mock(blob=blob)


def erase_uploads(eraser):
    """Run one step, without its pause."""
    with mock.patch.multiple(erased_uploads, RETRY_SECONDS=0, COLLECTION_INTERVAL_SECONDS=0):
        asyncio.run(eraser.erase_uploads())
