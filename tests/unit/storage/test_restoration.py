"""A node stops retrying a damaged shard only if the repairers of two members call its blob invalid."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from fedvault.errors import IntegrityError, UnavailableError
from fedvault.formats.blobs import Blob, BlobHeader, Code
from fedvault.formats.state import BlobEntry
from fedvault.runtime.buffers import BufferPool
from fedvault.services.storage.assignments import Assignment
from fedvault.services.storage.repair.restoration import Restorer
from fedvault.shards.errors import InvalidBlobError
from tests.support.consortium import Consortium, get_key
from tests.support.repair import create_state_record
from tests.support.storage_node import create_node

BLOB = Blob(BlobHeader(1, "member-00", 192, Code(2, 1)), bytes(32))
ASSIGNMENT = Assignment(BlobEntry(0, bytes(32), BLOB, (0, 2, 4), (0,) * 3), 0, True, 0)


@pytest.mark.parametrize(("lost_nodes", "expected"), [([], InvalidBlobError), ([4], UnavailableError)])
def test_one_members_claim_of_an_invalid_encoding_is_retried(lost_nodes, expected):
    async def claim_invalid_encoding(*arguments, **options):
        raise IntegrityError("not a valid encoding")

    consortium = Consortium(4)
    ledger = consortium.create_ledger()
    for node_id in lost_nodes:
        consortium.commit(ledger, create_state_record(consortium, ledger.head, node_id, "lost"))
    node = SimpleNamespace(
        key=get_key("member-00", "storage-0"),
        consortium_id=consortium.consortium_id,
        replica=ledger.head,
        files=SimpleNamespace(buffers=BufferPool(0)),
        pool=SimpleNamespace(call=claim_invalid_encoding, is_down=lambda endpoint: False),
        pacer=SimpleNamespace(compute_peer_timeout=lambda *arguments: 0.0),
    )
    with pytest.raises(expected):
        asyncio.run(Restorer(node, None).obtain_own_shard(ASSIGNMENT))


def test_repairer_that_is_down_is_skipped_once_another_has_answered(tmp_path):
    node = create_node(tmp_path)
    down, running = (node.replica.config.nodes[node_id].endpoint for node_id in (2, 4))
    node.pool.is_down = lambda endpoint: endpoint == down
    node.pool.call = mock.AsyncMock(side_effect=UnavailableError("too few sources"))
    with pytest.raises(UnavailableError, match="too few sources"):
        asyncio.run(Restorer(node, None).obtain_own_shard(ASSIGNMENT))
    assert [call.args[0] for call in node.pool.call.call_args_list] == [running]
