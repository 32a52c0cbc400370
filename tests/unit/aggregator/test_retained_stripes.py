"""What an aggregator serves of the updates that it has read, and to whom."""

from contextlib import closing, suppress
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedvault.adapters.payload import PayloadLayout
from fedvault.errors import FedvaultError, RefusedError
from fedvault.formats.aggregator_requests import ReadRetainedStripe
from fedvault.formats.blobs import Blob, BlobHeader, Code
from fedvault.remote.shard_reader import BlobSource
from fedvault.remote.transfers import Transfers
from fedvault.services.aggregator.blob_reads import find_peers
from fedvault.services.aggregator.readers import PeerReader
from fedvault.services.aggregator.retained_stripes import StripeServer
from fedvault.services.aggregator.slice_store import MemoryBudget, SliceStore
from fedvault.services.aggregator.workspace import Workspace
from fedvault.services.read_limits import MAX_READS_PER_PERIOD
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.codec import encode_payload
from fedvault.shards.errors import InvalidBlobError
from fedvault.shards.fingerprints import hash_slices
from fedvault.shards.hashes import compute_shard_root, hash_chunk, verify_shard, verify_table
from tests.support.coordinated_round import Round
from tests.support.pools import UnmeasuredPool
from tests.unit.network.support import run_async

UPDATE_KEY = "member-05", bytes(32)
VERDICTS = {None: None, "header": "spec_mismatch", "parity": "corrupt_payload", "element": "non_finite"}


class MeasuredUpdate:
    """An update of one stripe with a `defect`. Every peer of `view` has measured it from shards 1 and 2."""

    def __init__(self, directory, defect=None):
        current = Round(6)
        self.view = view = current.coordinators[current.committee[0]].view
        self._directory, layout = directory, PayloadLayout(view.definition.spec)
        header = BlobHeader(1, UPDATE_KEY[0], layout.shape, Code(2, 2))
        self._cipher = cipher = BlobCipher(view.genesis.consortium_id, header, bytes(32))
        payload = bytearray(layout.header.ljust(header.length, b"\xff" if defect == "element" else b"\x3c"))
        payload[10] ^= defect == "header"
        shards = [memoryview(bytearray(cipher.geometry.shard_bytes)) for _ in range(4)]
        hashes = encode_payload(cipher, payload, hash_slices(layout.shape, payload), shards)
        shards[3][0] ^= defect == "parity"
        hashes = b"".join(map(hash_chunk, shards)) + cipher.geometry.get_sealed_hash(hashes, 0)
        self.blob = Blob(header, compute_shard_root(view.genesis.consortium_id, header, hashes))
        table = verify_table(view.genesis.consortium_id, self.blob, hashes)
        self.workspace = self._create_workspace()
        verified = [verify_shard(table, index, range(1), shards[index]) for index in (2, 1)]
        self.measurement = self._measure_slice(self.workspace, verified)
        runner = SimpleNamespace(find_table={self.blob: table}.get, workspace=self)
        self._server = StripeServer(current.ledger, {0: runner, 1: runner})
        self.lies = []

    def _create_workspace(self):
        return Workspace(self.view.definition.spec, SliceStore(self._directory, MemoryBudget(0)))

    def close(self):
        self.workspace.close()

    def _measure_slice(self, workspace, shards):
        workspace.set_parent(0, memoryview(bytes(4 * self.blob.header.size.element_count)))
        return workspace.add_update(0, UPDATE_KEY, self._cipher, shards)

    async def call_method(self, method, *arguments):
        return method(self.workspace, *arguments)

    async def send_request(self, sender, request):
        reply = await self._server.read_stripe(sender, request)
        reply.on_sent()
        return reply.value, reply.body

    async def _call_peer(self, endpoint, request, reply_type, into, timeout, min_byte_rate):
        """Each of `lies` changes one reply with chunks."""
        reply = await self.send_request(self.view.machine.organization, request)
        value, into[:] = self.lies.pop()(*reply) if self.lies and into else reply
        return value

    async def measure_from_peers(self):
        pool = UnmeasuredPool(call=self._call_peer)
        reader = PeerReader(Transfers(pool), self.view.genesis.consortium_id, find_peers(self.view, range(1)))
        source = BlobSource(self.blob, ())
        source.table = await reader.fetch_table(source)
        reader.has_table.set()
        shards = await reader.read_stripes(source, range(1))
        with closing(self._create_workspace()) as workspace:
            return self._measure_slice(workspace, shards)


@pytest.mark.parametrize("defect", VERDICTS)
@run_async
async def test_peer_reaches_the_same_measurement_of_a_valid_or_invalid_update(tmp_path, defect):
    with closing(MeasuredUpdate(tmp_path, defect)) as update:
        assert update.measurement.verdict == VERDICTS[defect]
        assert await update.measure_from_peers() == update.measurement


@pytest.mark.parametrize(
    "lie",
    [
        pytest.param(lambda indexes, chunks: (indexes, bytes(len(chunks))), id="wrong_chunks"),
        pytest.param(lambda indexes, chunks: (indexes[::-1], chunks), id="swapped_indexes"),
        pytest.param(lambda indexes, chunks: (b"\x00\xff", chunks), id="unknown_index"),
        pytest.param(lambda indexes, chunks: (indexes[:1], chunks), id="missing_index"),
        pytest.param(lambda indexes, chunks: (bytes(2), chunks[: len(chunks) // 2] * 2), id="repeated_chunk"),
    ],
)
@run_async
async def test_wrong_reply_is_the_failure_of_its_peer_and_no_verdict(tmp_path, lie):
    with closing(MeasuredUpdate(tmp_path)) as update:
        update.lies = [lie] * 3
        assert await update.measure_from_peers() == update.measurement
    with closing(MeasuredUpdate(tmp_path)) as update:
        update.lies = [lie] * 4
        with pytest.raises(FedvaultError) as caught:
            await update.measure_from_peers()
        assert not isinstance(caught.value, InvalidBlobError) and not update.lies


@run_async
async def test_only_an_aggregator_reads_and_only_until_the_round_ends(tmp_path):
    with closing(MeasuredUpdate(tmp_path)) as update:
        request = ReadRetainedStripe(1, update.blob, 0)
        for sender, changes, expected in (
            ("member-05", {}, "unauthorized"),
            ("member-01", {"round_id": 0}, "not_found"),
            ("member-01", {"stripe": 1}, "not_found"),
            ("member-01", {"blob": replace(update.blob, shard_root=bytes(32))}, "not_found"),
        ):
            with pytest.raises(RefusedError) as caught:
                await update.send_request(sender, replace(request, **changes))
            assert caught.value.code == expected


@pytest.mark.parametrize("stripe", [None, 0])
@run_async
async def test_each_aggregator_has_its_own_limit(tmp_path, stripe):
    with closing(MeasuredUpdate(tmp_path)) as update:

        async def count_bytes(sender, stripe):
            return sum(
                map(len, await update.send_request(sender, ReadRetainedStripe(1, update.blob, stripe)))
            )

        faulty_bytes = 0
        for _ in range(100):
            with suppress(RefusedError):
                faulty_bytes += await count_bytes("member-01", stripe)
        blob_bytes = await count_bytes("member-02", None) + await count_bytes("member-02", 0)
        assert blob_bytes < faulty_bytes < (MAX_READS_PER_PERIOD + 1) * blob_bytes
