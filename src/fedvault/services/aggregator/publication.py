"""Getting an attested model stored and certified."""

from fedvault.formats.blobs import Receipt, list_holders
from fedvault.formats.config import StorageNode, StorageParameters
from fedvault.formats.encoding import Tag
from fedvault.formats.model_requests import ModelTable, PullModelShard
from fedvault.formats.round_records import ModelRecord
from fedvault.formats.statements import MemberSignature, PublishedManifest
from fedvault.remote.certification import certify_blob
from fedvault.remote.shard_writer import Upload
from fedvault.remote.transfers import compute_transfer_timeout
from fedvault.services.aggregator.context import AggregatorContext
from fedvault.shards.geometry import Geometry


async def certify_model(context: AggregatorContext, storage: StorageParameters, table: ModelTable) -> None:
    """The whole first committee does this at once. It asks the same holders, which pull only once."""
    attested, name = table.attested, context.home.name
    if (model := attested.manifest.model) is None:
        await context.ledger.submit_record(ModelRecord(attested, ()))
        return
    header = model.blob.header
    timeout = compute_transfer_timeout(Geometry(header).shard_bytes)

    async def request_pull(node: StorageNode, shard_index: int) -> Receipt:
        permit = context.sign(Tag.SHARD_PERMIT, (header.round_id, shard_index, node.endpoint.public_key))
        request = PullModelShard(table, shard_index, MemberSignature(name, permit))
        return await context.pool.call(node.endpoint, request, Receipt, timeout=timeout)

    def create_record(receipts: tuple[Receipt, ...]) -> ModelRecord:
        publisher = MemberSignature(
            name, context.sign(Tag.MODEL_HOLDERS, (model.blob, list_holders(receipts)))
        )
        return ModelRecord(PublishedManifest(attested.manifest, attested.attestations, publisher), receipts)

    consortium_id = context.home.genesis.consortium_id
    upload = Upload(consortium_id, model.blob, storage, context.uploads, request_pull, uses_own_link=False)
    await certify_blob(context.ledger, upload, create_record)
