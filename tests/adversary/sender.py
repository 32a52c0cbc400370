"""Delivery of generated messages to the honest servers, and the counts of their outcomes."""

from collections import Counter, defaultdict

from msgspec import Raw

from fedvault.consensus.messages import Envelope
from fedvault.errors import FedvaultError, UnavailableError
from fedvault.formats import requests
from fedvault.formats import storage_requests as storage
from fedvault.formats.aggregator_requests import ReadRetainedStripe
from fedvault.formats.blobs import Blob
from fedvault.formats.inspector_requests import GetReleasedSeeds, InspectUpdate
from fedvault.formats.model_requests import (
    ExpectModel,
    GetModelTable,
    PullModelShard,
    ReadModelDelta,
    ReadModelShard,
    ReadModelSlice,
    StoreInitialModel,
)
from fedvault.ledger.storage.repair import select_new_holder
from fedvault.network.pool import ConnectionPool
from fedvault.shards.geometry import Geometry
from tests.adversary.mutation import find_values

CALL_TIMEOUT_SECONDS = 5.0
MAX_BODY_BYTES = 2**20
NODE_REQUEST_TYPES = (
    storage.StoreRepairedShard,
    storage.RebuildShard,
    storage.ReadForRebuild,
    storage.ChallengeShard,
    storage.ChallengeParity,
    storage.ReportNode,
    storage.DateNodeChange,
    ReadModelShard,
)
MEMBER_REQUEST_TYPES = (requests.AnnounceUpdate, GetModelTable, ReadModelSlice)
AGGREGATOR_REQUEST_TYPES = (
    ExpectModel,
    PullModelShard,
    requests.ReportAbsence,
    requests.ReportOverdue,
    GetReleasedSeeds,
)
# These take effect only if several servers get them.
BROADCAST_TYPES = (requests.AnnounceUpdate, requests.ReportAbsence, storage.DateNodeChange, InspectUpdate)
CONNECTION_KEY_NAMES = ("client", "admin", "submit", "validator", "aggregator", "storage-0", "storage-1")


def _allocate_reply_body(message, model_geometry):
    """Return a buffer of the length that the reply to `message` has, if it has a body."""
    if isinstance(message, ReadModelDelta):
        return None
    if reads := find_values(message, requests.ReadShard):
        byte_count = reads[0].stripe_count * Geometry(reads[0].blob.header).chunk_bytes
    elif isinstance(message, storage.RebuildShard):
        byte_count = Geometry(message.blob.header).shard_bytes
    elif isinstance(message, ReadModelSlice) or (
        isinstance(message, ReadRetainedStripe) and message.stripe is not None
    ):
        byte_count = model_geometry.data_shards * model_geometry.chunk_bytes
    elif isinstance(message, ReadModelShard):
        byte_count = max(message.end_slice - message.first_slice, 0) * model_geometry.chunk_bytes
    else:
        return None
    return memoryview(bytearray(min(byte_count, MAX_BODY_BYTES)))


class Sender:
    """The member's connections. Most messages go to a suitable server, with the key of a suitable role.

    `handle_acceptance` is called with the label of each accepted message.
    """

    def __init__(self, generator, handle_acceptance, timeout=CALL_TIMEOUT_SECONDS):
        self._generator, self._view, self._random = generator, generator.view, generator.random
        self._pools, self._handle_acceptance, self._timeout = {}, handle_acceptance, timeout
        # By the label of `catalog.MESSAGE_TYPES`, then by outcome.
        self.counts = defaultdict(Counter)

    async def close(self):
        for pool in self._pools.values():
            await pool.close()

    def _select_key(self, channel, message):
        signer = self._generator.signer
        if self._random.random() < 0.1:
            return signer.get_key(self._random.choice(CONNECTION_KEY_NAMES))
        if isinstance(message, NODE_REQUEST_TYPES):
            holders = [self._view.find_holder(blob, is_own=True) for blob in find_values(message, Blob)]
            node = self._view.config.nodes.get(holders[0]) if holders else None
            return (node and signer.keys.get(node.endpoint.public_key)) or signer.get_key("storage-0")
        is_peer_request = channel == "aggregator" and not isinstance(message, MEMBER_REQUEST_TYPES)
        if is_peer_request or isinstance(message, AGGREGATOR_REQUEST_TYPES):
            return signer.get_key("aggregator")
        return signer.get_key("validator" if channel == "consensus" else "client")

    def _list_suitable_nodes(self, message):
        view = self._view
        match getattr(message, "request", message):
            case requests.StoreShard(_, index):
                return view.plan_holders(view.name)[index : index + 1]
            case requests.ReadShard(blob, index) | storage.ChallengeShard(blob, index):
                return view.list_holders(blob)[index : index + 1]
            case ReadModelSlice():
                return [
                    member.storage_nodes[0].node_id for member in view.config.members if member.storage_nodes
                ]
            case PullModelShard():
                return [view.select_pulling_node(message)]
            case storage.RebuildShard(blob) | storage.ChallengeParity(blob):
                return [view.find_holder(blob, is_own=False)]
            case storage.StoreRepairedShard(claim) if claim.shard_index < len(view.list_holders(claim.blob)):
                nodes = view.list_honest_nodes()
                return [
                    select_new_holder(view.config, view.list_holders(claim.blob), claim.shard_index, nodes)
                ]
        return []

    def _list_servers(self, channel, message):
        """Return (member name, endpoint) for each honest server that `message` may go to."""
        config = self._view.config
        if channel == "storage":
            honest = self._view.list_honest_nodes()
            suitable = [node_id for node_id in self._list_suitable_nodes(message) if node_id in honest]
            node_ids = suitable if suitable and self._random.random() < 0.9 else honest
            return [(config.node_owners[item].name, config.nodes[item].endpoint) for item in node_ids]
        servers = [(member.name, member.validator) for member in config.validators]
        if channel == "aggregator":
            servers = [(name, item.endpoint) for name, item in config.active_aggregators.items()]
        if channel == "inspector":
            servers = [(name, item.endpoint) for name, item in config.active_inspectors.items()]
        return [server for server in servers if server[0] != self._view.name]

    def _create_body(self, message):
        if isinstance(message, StoreInitialModel):
            return self._random.randbytes(1024)
        if not isinstance(message, requests.StoreShard | storage.StoreRepairedShard):
            return b""
        blobs, shard_index = find_values(message, Blob), getattr(message, "claim", message).shard_index
        if blobs and blobs[0] in self._generator.templates.encodings:
            shards = self._generator.templates.encodings[blobs[0]][1]
            return shards[shard_index % len(shards)]
        return bytes(min(Geometry(blobs[0].header).shard_bytes, MAX_BODY_BYTES) if blobs else 1)

    def create_calls(self, channel, message):
        """Return coroutines that send `message` to one server; to all for consensus and BROADCAST_TYPES."""
        key, servers = self._select_key(channel, message), self._list_servers(channel, message)
        if key.public_key not in self._pools:
            self._pools[key.public_key] = ConnectionPool(key)
        if channel != "consensus" and not isinstance(message, BROADCAST_TYPES):
            servers = servers and [self._random.choice(servers)]
        return [
            self._call_server(self._pools[key.public_key], *server, channel, message) for server in servers
        ]

    async def _call_server(self, pool, member, endpoint, channel, message):
        label = f"{channel}.{type(message).__name__}"
        counts, request = self.counts[label], message
        if channel == "record":
            request = requests.SubmitRecord(message, self._view.state.epoch)
        elif channel == "consensus":
            request = Envelope((message,))
        body = self._create_body(message)
        into = _allocate_reply_body(message, Geometry(self._view.model_header))
        try:
            reply = await pool.call(endpoint, request, Raw, body=body, into=into, timeout=self._timeout)
        except FedvaultError as error:
            counts["unavailable" if isinstance(error, UnavailableError) else "refused"] += 1
        else:
            counts["accepted"] += 1
            self._generator.templates.record_reply(member, message, bytes(reply))
            self._handle_acceptance(label)
