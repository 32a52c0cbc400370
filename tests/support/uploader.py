"""A client that uploads to storage nodes that are functions, in virtual time."""

from itertools import count

from msgspec.structs import replace

from fedvault.formats.blobs import Blob, BlobHeader, Code, PayloadShape, Receipt, ReceiptClaim
from fedvault.formats.config import Endpoint, StorageNode
from fedvault.formats.encoding import Tag
from fedvault.ledger.access.authorization import check_receipts
from fedvault.ledger.proposals.governance_changes import MAX_NODES_PER_MEMBER
from fedvault.ledger.storage.placement import select_nodes
from fedvault.remote import shard_writer
from fedvault.remote.shard_writer import Upload
from fedvault.remote.transfers import Transfers
from fedvault.transfers.scheduler import UPLOAD
from tests.support.consortium import Consortium
from tests.support.pools import UnmeasuredPool
from tests.support.virtual_time import read_loop_time


def create_config(consortium, host_of_member=lambda name: "127.0.0.1"):
    """Return the config with 10 + 4 shards, and each member's processes on `host_of_member(name)`."""

    def move(item, name):
        address = item.endpoint.address.replace("127.0.0.1", host_of_member(name))
        return replace(item, endpoint=replace(item.endpoint, address=address))

    config = consortium.genesis.config
    members = tuple(
        replace(
            member,
            storage_nodes=tuple(move(node, member.name) for node in member.storage_nodes),
            aggregator=move(member.aggregator, member.name),
        )
        for member in config.members
    )
    storage = replace(config.storage, code=Code(10, 4), member_cap=1, region_cap=4)
    return replace(config, members=members, storage=storage)


class Uploader:
    """One client of a consortium of 40 members. The node with id n has a round trip of n ms."""

    def __init__(self, round_number=1):
        self.consortium, self.round_number = Consortium(40), round_number
        self.config = create_config(self.consortium, "{}.example".format)
        self.round_trips = {node.endpoint: node_id / 1000 for node_id, node in self.config.nodes.items()}
        pool = UnmeasuredPool(get_round_trip=self.round_trips.get, call=self.answer_probe)
        self.transfers = Transfers(pool, UPLOAD, read_loop_time)

    async def answer_probe(self, endpoint, request, reply_type, timeout):
        """A node takes as long for a probe as for a shard of the latest upload."""
        (node_id,) = (key for key, node in self.config.nodes.items() if node.endpoint == endpoint)
        await self._transfer(node_id)

    def select_holders(self, member="member-00"):
        config, consortium_id = self.config, self.consortium.consortium_id
        ranking = shard_writer.rank_upload_nodes(config, consortium_id, self.round_number, member)
        return select_nodes(config, config.storage, (), ranking, 14)

    async def upload_blob(self, transfer, member="member-00", length=1000, **options):
        """Return the start time of each transfer by node id, in order. A node awaits `transfer(node_id)`."""
        consortium, config, start_times = self.consortium, self.config, {}
        self._transfer = transfer
        header = BlobHeader(self.round_number, member, PayloadShape(0, length // 4, 4), Code(10, 4))
        blob = Blob(header, bytes(32))

        async def send(node, shard_index):
            start_times[node.node_id] = read_loop_time()
            await transfer(node.node_id)
            claim = ReceiptClaim(blob, shard_index, 0)
            return Receipt(0, consortium.sign(node.endpoint.public_key, Tag.RECEIPT, claim))

        upload = Upload(consortium.consortium_id, blob, config.storage, self.transfers, send, **options)
        self.receipts = await upload.complete(config)
        check_receipts(consortium.consortium_id, config, config, blob, self.receipts)
        return start_times


def add_nodes(uploader, names):
    """Give each of `names` the most nodes that a member can register alone, and return their ids."""
    node_ids, members = count(max(uploader.config.nodes) + 1), []
    for member in uploader.config.members:
        nodes = list(member.storage_nodes)
        while member.name in names and len(nodes) < MAX_NODES_PER_MEMBER:
            node_id = next(node_ids)
            endpoint = Endpoint(f"{member.name}.example:{node_id}", node_id.to_bytes(32))
            nodes.append(StorageNode(node_id, f"{member.name}-storage-{node_id}", endpoint))
            uploader.round_trips[endpoint] = 0.0
        members.append(replace(member, storage_nodes=tuple(nodes)))
    uploader.config = replace(uploader.config, members=tuple(members))
    return {node_id for node_id, owner in uploader.config.node_owners.items() if owner.name in names}
