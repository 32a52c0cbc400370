"""Blobs that a test stores with single requests to storage nodes."""

import pytest
from blake3 import blake3
from msgspec.structs import replace

from fedvault.aggregation.partitions import plan_partitions
from fedvault.errors import FedvaultError
from fedvault.formats.blobs import Blob, BlobHeader, Receipt, list_holders
from fedvault.formats.encoding import Tag
from fedvault.formats.requests import ReadShard, StoreShard
from fedvault.formats.round_records import MaskedUpdateRecord, UpdateRecord
from fedvault.formats.statements import (
    AttestedManifest,
    Manifest,
    MaskedProtection,
    MemberSignature,
    Statement,
    StoredModel,
    sign_statement,
)
from fedvault.ledger.storage.placement import select_nodes
from fedvault.remote.inspectors import collect_approvals
from fedvault.shards.fingerprints import compute_fingerprint
from fedvault.shards.hashes import compute_shard_root
from tests.cluster.harness import TIMEOUT
from tests.support import storage
from tests.support.encoded_blobs import encode_blob
from tests.support.faulty_rounds import ControlledRound
from tests.support.masked_rounds import craft_valid_update
from tests.support.storage import (
    list_shard_files,
    load_key,
)

NODE = "member-03-storage-0"
SENDER = "member-00"


class EncodedBlob:
    """Random bytes as SENDER's update, or as the model, of round 1. A masked update has valid words."""

    def __init__(self, cluster, member=SENDER, seed=0, round_number=1, is_consistent=True):
        self.cluster, genesis = cluster, cluster.genesis
        self.consortium_id = genesis.consortium_id
        shape, self.masked = genesis.update_shape if member else genesis.model_shape, None
        payload = blake3(bytes([seed])).digest(shape.length)
        if member and genesis.config.is_masked:
            tensors = cluster.create_update(member, seed + 1)
            self.masked = craft_valid_update(ControlledRound(cluster), member, tensors).masked
            shape, payload = genesis.masked_shape, self.masked.payload
        header = BlobHeader(round_number, member, shape, genesis.config.storage.code)
        _, self.table, self.shards = encode_blob(self.consortium_id, header, payload)
        if not is_consistent:
            self.shards[0][0] ^= 1
            self.table = blake3(self.shards[0]).digest() + self.table[32:]
        self.blob = Blob(header, compute_shard_root(self.consortium_id, header, self.table))
        self.fingerprint = compute_fingerprint(payload, shape)

    def sign_statement(self, signer=SENDER, holders=None):
        genesis = self.cluster.genesis
        protection = MaskedProtection(bytes(80), self.masked.masking) if self.masked else bytes(80)
        statement = Statement(
            self.blob, self.fingerprint, genesis.model_fingerprint, genesis.spec_digest, 0, protection
        )
        key = load_key(self.cluster, signer, "submit")
        return sign_statement(key, self.consortium_id, statement, holders)

    def create_record(self, receipts):
        signed, client = self.sign_statement(holders=list_holders(receipts)), self.cluster.get_client(SENDER)
        if not self.masked:
            return UpdateRecord(signed, receipts)
        arguments = self.cluster.genesis.config, self.sign_statement(), self.masked.seeds
        approvals = client.run(
            collect_approvals(client.session.pool, client.session.ledger, *arguments), TIMEOUT
        )
        return MaskedUpdateRecord(signed, receipts, approvals)

    def attest(self, decision=None, missing_count=0):
        """The first committee's threshold signs, less `missing_count`. By default there are no inputs."""
        config, model = self.cluster.genesis.config, StoredModel(self.fingerprint, self.blob, 0)
        decision = decision or Manifest(1, self.cluster.genesis.model_fingerprint, config.rule, (), (), None)
        manifest = replace(decision, model=model)
        committee = plan_partitions(self.cluster.genesis, config)[0].organizations
        names = sorted(committee)[: config.aggregator_threshold - missing_count]
        keys = {name: load_key(self.cluster, name, "aggregator") for name in names}
        signatures = (
            MemberSignature(name, key.sign(Tag.ATTESTATION, self.consortium_id, manifest))
            for name, key in keys.items()
        )
        return AttestedManifest(manifest, tuple(signatures))

    def store(self, index=0, node=NODE, caller=(SENDER, "client"), body=None, **changes):
        request = StoreShard(changes.pop("authorization", None) or self.sign_statement(), index, self.table)
        body = self.shards[index] if body is None else body
        return call_node(self.cluster, caller, replace(request, **changes), Receipt, node, body=body)

    def select_holders(self):
        config = self.cluster.genesis.config
        node_ids = select_nodes(config, config.storage, (), reversed(config.nodes), len(self.shards))
        return [config.nodes[node_id].name for node_id in node_ids]

    def store_all(self):
        return tuple(self.store(*item) for item in enumerate(self.select_holders()))

    def read(self, caller, request=None):
        output = memoryview(bytearray(len(self.shards[0])))
        call_node(self.cluster, caller, request or ReadShard(self.blob, 0, 0, 1, True), bytes, into=output)
        return output


def call_node(cluster, caller, request, response_type, node=NODE, **options):
    return storage.call_node(cluster, caller, request, response_type, node, **options)


def get_error_code(function, *arguments, **options):
    with pytest.raises(FedvaultError) as caught:
        function(*arguments, **options)
    return caught.value.code


def list_round_files(cluster, name=NODE, directory="shards"):
    return [path for path in list_shard_files(cluster, name, directory) if path.name.startswith("1-")]


def submit_record(cluster, record):
    client = cluster.get_client(SENDER)
    return client.run(client.session.ledger.submit_record(record), TIMEOUT)
