"""A member that takes the steps of a submission one by one, with any contents."""

from blake3 import blake3
from msgspec.structs import replace

from fedvault.adapters.reader import build_payload
from fedvault.errors import InvalidInputError, RefusedError, UnavailableError
from fedvault.formats import requests
from fedvault.formats.blobs import Blob, BlobHeader, Receipt, list_holders
from fedvault.formats.blocks import RecordProof
from fedvault.formats.round_records import UpdateRecord
from fedvault.formats.statements import MaskedProtection, Statement, sign_statement
from fedvault.remote.shard_writer import Upload
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.codec import encode_payload
from fedvault.shards.fingerprints import combine_slice_hashes, hash_slices, read_payload_shape
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import compute_shard_root, hash_chunk
from fedvault.shards.keys import wrap_content_key
from tests.cluster.harness import TIMEOUT


class CraftedUpdate:
    """A valid update of `tensors` in the open round, until a method or the test changes it.

    `change_payload` gets the payload as a bytearray, before it is hashed.
    """

    def __init__(self, cluster, member, tensors, change_payload=lambda payload: None):
        self.cluster, self.client, self.tensors = cluster, cluster.get_client(member), tensors
        self.consortium_id = cluster.genesis.consortium_id
        head = self.client.run(self.client.session.ledger.read_barrier(), TIMEOUT)
        self.config, round_state = head.round_config, head.state.round
        payload = bytearray(build_payload(tensors, cluster.genesis.spec, skip_checks=True))
        shape = read_payload_shape(payload)
        change_payload(payload)
        self.header = header = BlobHeader(round_state.number, member, shape, self.config.storage.code)
        geometry, group_key = Geometry(header), self.config.get_group_key("updates")
        self.content_key = blake3(payload, derive_key_context="test").digest()
        self.shards = [memoryview(bytearray(geometry.shard_bytes)) for _ in range(geometry.shard_count)]
        cipher = BlobCipher(self.consortium_id, header, self.content_key)
        slice_hashes = hash_slices(shape, payload)
        self.table = encode_payload(cipher, payload, slice_hashes, self.shards)
        self.statement = Statement(
            self._create_blob(),
            combine_slice_hashes(shape, slice_hashes),
            round_state.parent.fingerprint,
            cluster.genesis.spec_digest,
            group_key.generation,
            wrap_content_key(
                self.content_key, group_key.get_round_key(header.round_number), self.consortium_id, header
            ),
        )

    def _create_blob(self):
        return Blob(self.header, compute_shard_root(self.consortium_id, self.header, self.table))

    def change_statement(self, **changes):
        self.statement = replace(self.statement, **changes)

    def set_wrapped_key(self, wrapped_key):
        masking = self.statement.masking
        self.change_statement(protection=MaskedProtection(wrapped_key, masking) if masking else wrapped_key)

    def set_shards(self, shards):
        """Commit to `shards`, whatever they hold. The table keeps its sealed slice hashes."""
        geometry = Geometry(self.header)
        rows = [
            b"".join(hash_chunk(geometry.get_chunk(shard, stripe)) for shard in shards)
            + geometry.get_sealed_hash(self.table, stripe)
            for stripe in geometry.stripes
        ]
        self.shards, self.table = shards, b"".join(rows)
        self.change_statement(blob=self._create_blob())

    def sign_statement(self, signer=None, consortium_id=None, holders=None):
        key = self.cluster.get_client(signer or self.header.member).home.load_signing_key("submit")
        return sign_statement(key, consortium_id or self.consortium_id, self.statement, holders)

    def upload_shards(self, signed=None):
        """Return the receipts. If too few nodes take a shard, raise the first refusal of a node."""
        session, signed, refusals = self.client.session, signed or self.sign_statement(), []

        async def send(node, index):
            request = requests.StoreShard(signed, index, self.table)
            try:
                return await session.pool.call(node.endpoint, request, Receipt, body=self.shards[index])
            except (RefusedError, InvalidInputError) as error:
                refusals.append(error)
                raise

        storage = self.config.storage
        upload = Upload(self.consortium_id, self.statement.blob, storage, session.uploads, send)
        # As in the client, receipts are checked against the latest config, which counts the nodes' starts.
        try:
            return self.client.run(upload.complete(session.ledger.head.config), TIMEOUT)
        except UnavailableError as error:
            raise next(iter(refusals), error) from None

    def announce(self, holders):
        """Return once every aggregator has handled the announcement."""
        request = requests.AnnounceUpdate(self.statement, tuple(holders))
        for aggregator in self.config.active_aggregators.values():
            for endpoint in aggregator.endpoints:
                self.client.run(self.client.session.pool.call(endpoint, request, None), TIMEOUT)

    def create_record(self, **forgery):
        receipts = self.upload_shards()
        return UpdateRecord(self.sign_statement(holders=list_holders(receipts), **forgery), receipts)

    def submit_record(self, record=None):
        record = record or self.create_record()
        return self.client.run(self.client.session.ledger.submit_record(record), TIMEOUT)

    def submit_through(self, validator_member, record):
        """Return a coroutine that gives `record` to that member's validator only."""
        endpoint = self.config.members_by_name[validator_member].validator
        return self.client.session.pool.call(endpoint, requests.SubmitRecord(record, 0), RecordProof)
