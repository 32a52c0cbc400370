"""A trainer that masks a random update with the production kernels, or crafts a false one."""

import asyncio

import numpy as np
from msgspec.structs import replace

from fedvault.errors import InvalidInputError
from fedvault.formats.blobs import Blob, BlobHeader, list_holders
from fedvault.formats.requests import AnnounceUpdate
from fedvault.formats.round_records import MaskedUpdateRecord
from fedvault.formats.statements import MaskedProtection, Statement
from fedvault.masking.bounds import round_norm
from fedvault.masking.seeds import derive_seeds
from fedvault.remote.inspectors import collect_approvals
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.codec import encode_payload
from fedvault.shards.fingerprints import hash_slices
from fedvault.shards.hashes import compute_shard_root
from tests.simulation.rounds.masked.surroundings import MemoryLedgerClient, MemoryPool
from tests.support.consortium import create_digest, get_key
from tests.support.masked_words import mask_update, mask_words, replace_pair_seeds

DELTA_DEVIATION, OVERSIZE_FACTOR = 1e-3, 1000
MAX_ARRIVAL_SECONDS = 3.0


class Trainer:
    """`kind` is one of TRAINER_KINDS, or None."""

    def __init__(self, simulation, name, kind):
        self._simulation, self._name, self._kind = simulation, name, kind
        self._pool = MemoryPool(simulation, get_key(name, "client").public_key)
        self._generator = np.random.default_rng(simulation.generator.getrandbits(64))
        self._secret = create_digest(name, "decryption")

    def _mask_delta(self, parameters, parent, delta):
        name, kind = self._name, self._kind
        if kind in (None, "revoking", "oversized", "false_announcement", "wrong_key"):
            return mask_update(
                parameters, name, self._secret, parent + delta, parent, self._generator.bytes(32)
            )
        seeds = derive_seeds(parameters, name, self._secret, self._generator.bytes(32))
        peers = [peer for peer in parameters.indexes if peer != name]
        false_peers = {"replaced_key": peers, "false_pair_seed": [self._simulation.generator.choice(peers)]}
        seeds = replace_pair_seeds(parameters, seeds, false_peers.get(kind, ()), self._generator)
        norm = round_norm(float(np.linalg.norm(delta.astype(np.float64))))
        multiplier = parameters.compute_multiplier(name, parameters.select_clip_factor(name, norm))
        words = np.rint(delta.astype(np.float64) * multiplier).astype(np.int32)
        if kind == "garbage":
            words = self._generator.integers(-(2**31), 2**31, len(words), np.int32)
        projected = words.copy()
        if kind == "false_projection":
            words[self._generator.integers(len(words))] += 2**30
        return mask_words(
            parameters, name, seeds, words, norm, projected, has_wrong_header=kind == "wrong_header"
        )

    def _encode_update(self, head, masked):
        """Return the statement, the hash table and the shards."""
        genesis, config, content_key = self._simulation.genesis, head.round_config, self._generator.bytes(32)
        header = BlobHeader(head.state.round.round_id, self._name, genesis.masked_shape, config.storage.code)
        cipher = BlobCipher(genesis.consortium_id, header, content_key)
        shards = [memoryview(bytearray(cipher.geometry.shard_bytes)) for _ in range(header.code.shard_count)]
        table = encode_payload(cipher, masked.payload, hash_slices(header.size, masked.payload), shards)
        statement = Statement(
            Blob(header, compute_shard_root(genesis.consortium_id, header, table)),
            masked.fingerprint,
            head.state.round.parent.fingerprint,
            genesis.spec_digest,
            config.get_group_key("models").generation,
            MaskedProtection(bytes(32) if self._kind == "wrong_key" else content_key, masked.masking),
        )
        return statement, table, shards

    def _announce_update(self, statement, holders):
        """A false announcement has the right payload, and another challenge."""
        if self._kind == "false_announcement":
            masking = replace(statement.masking, attempt=statement.masking.attempt + 1)
            statement = replace(statement, protection=replace(statement.protection, masking=masking))
        for aggregator in self._simulation.genesis.config.active_aggregators.values():
            self._pool.notify(aggregator.endpoint, AnnounceUpdate(statement, holders))

    async def submit_update(self, head, parent):
        simulation, consortium, number = (
            self._simulation,
            self._simulation.consortium,
            head.state.round.number,
        )
        if self._kind == "absent":
            return
        await asyncio.sleep(simulation.generator.uniform(*simulation.scenario.arrival_seconds))
        deviation = DELTA_DEVIATION * (OVERSIZE_FACTOR if self._kind == "oversized" else 1)
        delta = self._generator.standard_normal(len(parent), np.float32) * np.float32(deviation)
        masked = self._mask_delta(simulation.checker.parameters[number], parent, delta)
        statement, table, shards = self._encode_update(head, masked)
        receipts = consortium.create_receipts(head, statement.blob)
        for index, receipt in enumerate(receipts):
            simulation.nodes[receipt.node_id].shards[statement.blob, index] = table, shards[index]
        self._announce_update(statement, holders := list_holders(receipts))
        signed, ledger = consortium.sign_statement(head, statement), MemoryLedgerClient(simulation)
        try:
            approvals = await collect_approvals(self._pool, ledger, head.round_config, signed, masked.seeds)
        except InvalidInputError as error:
            assert self._kind == "garbage", f"{self._name} gets no approval: {error}"
            return
        # The aggregators may read the announced update before it is certified.
        await asyncio.sleep(simulation.generator.uniform(0, 1))
        simulation.checker.deltas[number, self._name] = delta
        signed = consortium.sign_statement(head, statement, holders)
        await ledger.submit_record(record := MaskedUpdateRecord(signed, receipts, approvals))
        if self._kind == "revoking":
            await asyncio.sleep(simulation.generator.uniform(0, MAX_ARRIVAL_SECONDS))
            await ledger.submit_record(consortium.create_revocation(head, record))
