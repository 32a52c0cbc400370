"""The end of an upload of which a node has only some pieces."""

import asyncio
from unittest import mock

import pytest

from fedvault.errors import RefusedError
from fedvault.formats.requests import StoreShard
from fedvault.formats.storage_requests import StoreShardPiece, get_upload_claim
from fedvault.services.storage.ingest.partial_uploads import PartialUploads
from fedvault.services.storage.ingest.uploads import Uploads
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import VerifiedTable
from tests.support.uncertified_uploads import SENDER, UncertifiedUploads


@pytest.mark.parametrize("is_erased", [False, True])
def test_block_with_an_erasure_deletes_the_pieces_of_that_update(tmp_path, is_erased):
    scenario, tasks = UncertifiedUploads(tmp_path), []
    node = scenario.erase_update(later_round_count=0)
    identities = node.genesis.config.identities.values()
    peer = next(item for item in identities if (item.role, item.organization) == ("member", SENDER))
    request = StoreShard(scenario.sign_upload(bytes(32)), 0, b"", opens_upload=True)
    claim, uploads = get_upload_claim(request), Uploads(node)
    uploads.authorize = mock.AsyncMock(return_value=VerifiedTable(node.consortium_id, claim.blob, b""))
    partial_uploads, used_bytes = PartialUploads(node, uploads), node.quota.get_usage()[0]
    node.start_task = lambda coroutine: tasks.append(asyncio.create_task(coroutine))

    async def apply_block():
        path = (await partial_uploads.open_upload(peer, request)).file.path
        assert path.exists() and node.quota.get_usage()[0] > used_bytes
        if is_erased:
            node.replica.erased_fingerprints.add((SENDER, bytes(32)))
        for listener in node.follower.listeners:
            listener([])
        await asyncio.gather(*tasks)
        return path

    assert asyncio.run(apply_block()).exists() != is_erased
    assert (node.quota.get_usage()[0] == used_bytes) == is_erased
    if is_erased:
        with pytest.raises(RefusedError, match="no open upload"):
            partial_uploads.admit_piece(
                peer, StoreShardPiece(claim, 0), Geometry(claim.blob.header).chunk_bytes
            )
