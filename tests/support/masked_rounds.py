"""A masked round of a local cluster under a test's control, with members that lie in any field."""

import numpy as np
from blake3 import blake3
from msgspec.structs import replace

from fedvault.adapters.reader import build_payload
from fedvault.aggregation.partitions import plan_partitions
from fedvault.formats.blobs import MODEL_MEMBER, BlobHeader, list_holders
from fedvault.formats.round_records import MaskedUpdateRecord
from fedvault.formats.statements import MaskedProtection, Statement
from fedvault.masking import inspection
from fedvault.masking.bounds import round_norm
from fedvault.masking.seeds import derive_seeds
from fedvault.remote.inspectors import collect_approvals
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.codec import encode_payload
from fedvault.shards.fingerprints import compute_fingerprint, hash_slices
from fedvault.shards.geometry import Geometry
from fedvault.shards.keys import wrap_content_key
from tests.cluster.harness import TIMEOUT
from tests.support.faulty_members import CraftedUpdate
from tests.support.faulty_rounds import ControlledRound, flatten_tensors
from tests.support.faulty_servers import record_fault
from tests.support.masked_words import mask_update, mask_words, replace_pair_seeds

MASKED = {"privacy": "masked"}
INSPECTORS = [f"inspector-{index}" for index in range(3)]


def approve_any_norm():
    """A behavior of a faulty inspector, for `faulty_servers`."""
    inspection.is_within_limit = lambda *arguments: record_fault() or True


class CraftedMaskedUpdate(CraftedUpdate):
    """The MaskedWords `masked` as the update of `member` in the open round of `head`."""

    def __init__(self, cluster, member, head, masked):
        self.cluster, self.client, self.masked, self.head = cluster, cluster.get_client(member), masked, head
        # Receipts are checked against the client's latest config.
        self.client.run(self.client.session.ledger.read_barrier(), TIMEOUT)
        self.consortium_id, self.config = cluster.genesis.consortium_id, head.round_config
        shape, round_state = cluster.genesis.masked_shape, head.state.round
        self.header = header = BlobHeader(round_state.number, member, shape, self.config.storage.code)
        geometry, group_key = Geometry(header), self.config.get_group_key("models")
        content_key = blake3(masked.payload, derive_key_context="test").digest()
        self.shards = [memoryview(bytearray(geometry.shard_bytes)) for _ in range(geometry.shard_count)]
        cipher = BlobCipher(self.consortium_id, header, content_key)
        self.table = encode_payload(cipher, masked.payload, hash_slices(shape, masked.payload), self.shards)
        wrapped_key = wrap_content_key(content_key, group_key.public_key, self.consortium_id, header)
        self.statement = Statement(
            self._create_blob(),
            masked.fingerprint,
            round_state.parent.fingerprint,
            cluster.genesis.spec_digest,
            group_key.generation,
            MaskedProtection(wrapped_key, masked.masking),
        )

    def create_record(self, **forgery):
        session, receipts = self.client.session, self.upload_shards()
        approvals = self.client.run(
            collect_approvals(
                session.pool, session.ledger, self.config, self.sign_statement(), self.masked.seeds
            ),
            TIMEOUT,
        )
        signed = self.sign_statement(holders=list_holders(receipts), **forgery)
        return MaskedUpdateRecord(signed, receipts, approvals)


def craft_valid_update(current, member, tensors=None):
    """Return the CraftedUpdate of `tensors`, by default the member's, in the ControlledRound `current`."""
    cluster, tensors = current.cluster, tensors or current.updates[member]
    if not current.head.round_config.is_masked:
        return CraftedUpdate(cluster, member, tensors)
    secret = cluster.get_client(member).home.load_secrets("decryption")[0]
    values = (flatten_tensors(item).astype(np.float32) for item in (tensors, current.parent.tensors))
    # The adapter's fingerprint selects the masks, and the statement has only its tag.
    fingerprint = compute_fingerprint(build_payload(tensors, cluster.genesis.spec))
    masked = mask_update(current.parameters, member, secret, *values, fingerprint)
    tag = bytes.fromhex(cluster.compute_adapter_fingerprint(tensors, member))
    masked.masking = replace(masked.masking, adapter_fingerprint=tag)
    update = CraftedMaskedUpdate(cluster, member, current.head, masked)
    update.tensors = tensors
    return update


class MaskedRound(ControlledRound):
    """A task's open masked round. `crafted` has the MaskedWords of the members that bypass the client."""

    def __init__(self, cluster, task="default"):
        super().__init__(cluster, task)
        self.crafted, self.generator = {}, np.random.default_rng(self.number)

    def list_first_committee(self):
        return plan_partitions(self.cluster.genesis, self.head.config)[0].committee

    def get_norm(self, member):
        return round_norm(float(np.linalg.norm(self.get_delta(member))))

    def get_limit(self, member):
        norm = self.get_norm(member)
        return self.parameters.compute_limit(member, norm, self.parameters.select_clip_factor(member, norm))

    def compute_words(self, member):
        clip_factor = self.parameters.select_clip_factor(member, self.get_norm(member))
        multiplier = self.parameters.compute_multiplier(member, clip_factor)
        return np.rint(self.get_delta(member) * multiplier).astype(np.int32)

    def create_random_words(self):
        return self.generator.integers(-(2**31), 2**31, self.parameters.element_count, np.int32)

    def craft_update(self, member, words=None, projected_words=None, false_peers=()):
        """Return an update that declares the norm of `updates[member]`, and has its words by default."""
        secret = self.cluster.get_client(member).home.load_secrets("decryption")[0]
        seeds = derive_seeds(self.parameters, member, secret, self.generator.bytes(32))
        seeds = replace_pair_seeds(self.parameters, seeds, false_peers, self.generator)
        words = self.compute_words(member) if words is None else words
        masked = mask_words(self.parameters, member, seeds, words, self.get_norm(member), projected_words)
        self.crafted[member] = masked
        return CraftedMaskedUpdate(self.cluster, member, self.head, masked)

    def submit_others(self):
        """Submit the updates that are not crafted."""
        self.submit_updates([member for member in self.cluster.members if member not in self.crafted])

    def read_model_record(self):
        return self.auditor.run(
            self.auditor.session.ledger.find_record(self.number, MODEL_MEMBER)
        ).proof.record

    def list_over_bound(self, members):
        """The tests of masked rounds name each exclusion."""
        return []

    def compute_masked_delta(self, model_input):
        if crafted := self.crafted.get(model_input.member):
            return crafted.words * (self.parameters.step / model_input.weight)
        return self.get_delta(model_input.member) * model_input.clip_factor
