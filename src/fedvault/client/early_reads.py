"""Prototype: fetching a model's sealed shards from its likely holders while it is stored and certified."""

import asyncio

from blake3 import blake3
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from fedvault.client.session import Session
from fedvault.client.shard_reader import WINDOWS_IN_FLIGHT, BlobSource, ShardReader, get_endpoints
from fedvault.errors import IntegrityError
from fedvault.formats.blobs import MODEL_MEMBER, Blob, BlobHeader
from fedvault.formats.config import Endpoint
from fedvault.formats.requests import ReadShard
from fedvault.formats.statements import StoredModel
from fedvault.formats.storage_requests import GetSealKey, ReadSealedShard
from fedvault.ledger.mirrors import READ_WINDOW_BYTES
from fedvault.ledger.placement import rank_nodes, select_nodes
from fedvault.shards.codec import decode_stripes
from fedvault.shards.geometry import Geometry
from fedvault.tasks import gather_all, set_stage, start_tasks


class _SealedReader(ShardReader):
    def route_request(self, holder: Endpoint, request: ReadShard) -> tuple[Endpoint, object]:
        return holder, ReadSealedShard(request)


async def read_early(
    session: Session, round_number: int, certified: "asyncio.Future[tuple[StoredModel, bytes]]"
) -> memoryview:
    """`certified` resolves to the model and its content key."""
    config, consortium_id, pool = session.ledger.head.config, session.genesis.consortium_id, session.pool
    header = BlobHeader(round_number, MODEL_MEMBER, session.model_layout.length, config.storage.code)
    geometry, blob = Geometry(header), Blob(header, bytes(32))
    ranking = rank_nodes(config, consortium_id, round_number, MODEL_MEMBER)
    holders = get_endpoints(config, select_nodes(config, config.storage, (), ranking, geometry.shard_count))
    polls = (
        pool.call(holder, ReadSealedShard(ReadShard(blob, index, 0, 0, False)), bytes)
        for index, holder in enumerate(holders)
    )
    async with start_tasks(*polls) as tasks:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    set_stage("fetching sealed shards")
    first_shard = list(config.active_members).index(session.home.name) * geometry.data_shards
    source = BlobSource(blob, holders, first_shard, verify_chunks=False)
    reader = _SealedReader(pool, consortium_id, session.buffers)
    windows = geometry.split_stripes(geometry.stripes, READ_WINDOW_BYTES)
    remaining, results = iter(windows), {window: asyncio.Future() for window in windows}

    async def read_windows() -> None:
        for window in remaining:
            results[window].set_result((await reader.read_stripes(source, window))[1])

    async def get_key(index: int) -> bytes:
        return await pool.call(holders[index], GetSealKey((await certified)[0].blob, index), bytes)

    async def decode_windows() -> None:
        content_key = (await certified)[1]
        for window in windows:
            shards, offset = await results[window], window.start * geometry.chunk_bytes
            for index, data in shards.items():
                cipher = Cipher(algorithms.AES(await keys[index]), modes.CTR((offset // 16).to_bytes(16)))
                data[:] = cipher.decryptor().update(data)
            decode_stripes(
                consortium_id, header, content_key, b"", window, shards, payload, check_consistency=False
            )
            size = geometry.plaintext_stripe_bytes
            hasher.update(payload[window.start * size : window.stop * size])

    payload, hasher = session.buffers.allocate(header.length), blake3()
    async with start_tasks(*map(get_key, range(geometry.shard_count))) as keys:
        await gather_all([decode_windows(), *(read_windows() for _ in range(WINDOWS_IN_FLIGHT))])
    if hasher.digest() != (await certified)[0].fingerprint:
        raise IntegrityError("the sealed shards are not those of the certified model")
    return payload
