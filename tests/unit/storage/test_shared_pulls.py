"""Concurrent requests for one model shard, on a node whose downloads and disk are functions."""

import asyncio
from types import SimpleNamespace

from msgspec.structs import replace

from fedvault.errors import UnavailableError
from fedvault.formats.blobs import Blob, Receipt
from fedvault.formats.config import Identity
from fedvault.formats.model_requests import ModelTable, PullModelShard
from fedvault.formats.statements import AttestedManifest, MemberSignature
from fedvault.ledger.chain import Ledger
from fedvault.services.storage.models.model_pulls import ModelPulls
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import compute_shard_root, verify_table
from tests.support.consortium import Consortium
from tests.support.memory_store import MemoryStore
from tests.support.pools import UnmeasuredPool

FAULTY, CORRECT = "member-00", "member-01"
RECEIPT = Receipt(0, bytes(64))


def test_upload_limit_of_one_aggregator_fails_no_request_of_another():
    consortium = Consortium()
    head, consortium_id = Ledger(consortium.genesis, MemoryStore()).head, consortium.consortium_id
    manifest = consortium.create_manifest(head)
    header = manifest.model.blob.header
    hashes = bytes(Geometry(header).table_bytes)
    blob = Blob(header, compute_shard_root(consortium_id, header, hashes))
    attested = AttestedManifest(replace(manifest, model=replace(manifest.model, blob=blob)), ())

    class Uploads:
        async def authorize(self, peer, request):
            return verify_table(consortium_id, blob, hashes)

        def is_stored(self, claim):
            return False

        async def admit(self, peer, request, length):
            if peer.organization == FAULTY:
                raise UnavailableError(f"{FAULTY} has too many uploads in progress")
            return memoryview(bytearray(length))

        async def store(self, body):
            return RECEIPT

    node = SimpleNamespace(
        genesis=consortium.genesis,
        consortium_id=consortium_id,
        replica=head,
        start_task=asyncio.create_task,
        downloads=SimpleNamespace(
            fetch_one=lambda job, read: asyncio.sleep(0, bytes(job.byte_count)),
            request_poll=lambda: None,
            pool=UnmeasuredPool(),
        ),
    )
    pulls = ModelPulls(node, Uploads(), None)

    def request_pull(name):
        request = PullModelShard(ModelTable(attested, hashes), 0, MemberSignature(name, bytes(64)))
        return pulls.answer_request(Identity("aggregator", f"{name}-aggregator", name), request)

    async def request_concurrently():
        return await asyncio.gather(request_pull(FAULTY), request_pull(CORRECT), return_exceptions=True)

    error, receipt = asyncio.run(request_concurrently())
    assert (type(error), receipt) == (UnavailableError, RECEIPT)
