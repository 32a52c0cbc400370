"""Past masked rounds with full-size shards, which each host writes into its stopped servers' directories.

All hosts derive the same blocks by the ledger's rules, with placeholder signatures under one real
finalization. Every update is excluded, so model 0 stays the parent. The blobs have valid parity and hash
tables, which is all that a repair reads, but do not decrypt. Only `dense_count` evenly spaced rounds use disk
space. The others' shards are zeros in sparse files.
"""

import os
import random
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from blake3 import blake3

from benchmarks.synthetic_history import CLOSE_TIME_MS, UncheckedLedger
from fedvault.formats.blobs import Blob, BlobHeader, Receipt, list_holders
from fedvault.formats.blocks import CommitProof, QuorumCertificate
from fedvault.formats.config import KeyId
from fedvault.formats.encoding import Tag, encode
from fedvault.formats.key_records import KeyGenerationRecord
from fedvault.formats.masking import Masking
from fedvault.formats.round_records import DecisionRecord, MaskedUpdateRecord, ModelRecord, TimedCloseRecord
from fedvault.formats.statements import (
    AttestedManifest,
    CertificationRequest,
    MaskedProtection,
    MemberSignature,
    Statement,
    ValidatorSignatures,
)
from fedvault.formats.thresholds import compute_quorum
from fedvault.home.directory import Home
from fedvault.ledger.access.readers import list_reader_keys
from fedvault.ledger.storage.placement import rank_update_nodes, select_nodes
from fedvault.masking.decision import decide_masked_round
from fedvault.masking.rounds import MaskParameters
from fedvault.runtime.buffers import BufferPool
from fedvault.services.storage.shard_files import ShardFiles, ShardKey
from fedvault.services.validator.data_directory import DATABASE_NAME
from fedvault.services.validator.ledger_database import LedgerDatabase
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.codec import encode_payload
from fedvault.shards.file_layout import compute_data_offset, compute_file_size
from fedvault.shards.geometry import SEALED_HASH_BYTES, Geometry
from fedvault.shards.hashes import compute_shard_root, hash_chunk, verify_table
from fedvault.shards.keys import build_group_key

SIGNATURE = bytes(64)


class StoredHistory:
    """The rounds that the validator process `validator` and the storage nodes of `cluster` get."""

    def __init__(self, cluster, validator, round_count, dense_count):
        self._home = Home(cluster.get_member_home(validator.member))
        self._genesis = genesis = self._home.genesis
        self._database_path = cluster.get_data_directory(validator.name) / DATABASE_NAME
        self._round_count, self._dense_count = round_count, dense_count
        local_names, buffers = {process.name for process in cluster.select_processes()}, BufferPool(2**25)
        self._files = {
            node_id: ShardFiles(cluster.get_data_directory(node.name), genesis.consortium_id, buffers)
            for node_id, node in genesis.config.nodes.items()
            if node.name in local_names
        }
        self._shape = genesis.get_definition(genesis.config).masked_shape
        header = BlobHeader(1, validator.member, self._shape, genesis.config.storage.code)
        self._geometry = geometry = Geometry(header)
        self._shards = [memoryview(bytearray(geometry.shard_bytes)) for _ in range(geometry.shard_count)]
        cipher = BlobCipher(genesis.consortium_id, BlobHeader(1, "a", self._shape, header.code), bytes(32))
        slice_hashes = [bytes(32)] * geometry.stripe_count
        zero_row = hash_chunk(bytes(geometry.chunk_bytes)) * geometry.shard_count + bytes(SEALED_HASH_BYTES)
        # By whether the blob is dense.
        self._tables = {
            True: encode_payload(cipher, bytes(self._shape.length), slice_hashes, self._shards),
            False: zero_row * geometry.stripe_count,
        }

    def _write_shard(self, files, blob, index, is_dense):
        table = verify_table(self._genesis.consortium_id, blob, self._tables[is_dense])
        image = files.create_image(table, index)
        (path := files.get_path(ShardKey.from_blob(blob, index, 0))).parent.mkdir(exist_ok=True)
        with path.open("wb") as file:
            file.write(image.contents[: compute_data_offset(self._geometry)])
            file.write(self._shards[index] if is_dense else b"")
            file.truncate(compute_file_size(blob.header))

    def _create_update(self, head, member, write_shard):
        genesis, config, round_state = self._genesis, head.config, head.state.round
        number, consortium_id = round_state.number, genesis.consortium_id
        is_dense = number * self._dense_count % self._round_count < self._dense_count
        header = BlobHeader(number, member, self._shape, config.storage.code)
        blob = Blob(header, compute_shard_root(consortium_id, header, self._tables[is_dense]))
        ranking = rank_update_nodes(config, consortium_id, number, member)
        holders = select_nodes(config, config.storage, (), ranking, header.code.shard_count)
        for index, node_id in enumerate(holders):
            if files := self._files.get(node_id):
                write_shard(files, blob, index, is_dense)
        generator, fingerprint = random.Random(blob.shard_root), blake3(blob.shard_root).digest()
        masking = Masking(
            context=head.state.masked_round.context,
            norm=0.0,
            clip_factor=1.0,
            salt=fingerprint,
            seed_hashes=(generator.randbytes(32 * len(config.trainers)),),
            attempt=0,
            projection=generator.randbytes(1024),
            adapter_fingerprint=fingerprint,
        )
        parent, generation = round_state.parent.fingerprint, config.get_group_key("models").generation
        protection = MaskedProtection(bytes(80), masking)
        statement = Statement(blob, fingerprint, parent, genesis.spec_digest, generation, protection)
        receipts = tuple(Receipt(node_id, SIGNATURE) for node_id in holders)
        approvals = tuple(MemberSignature(name, SIGNATURE) for name in sorted(config.active_inspectors))
        request = CertificationRequest(statement, SIGNATURE, list_holders(receipts))
        return MaskedUpdateRecord(request, receipts, approvals)

    def _append_round(self, ledger, write_shard):
        def append_block(records):
            snapshot = ledger.build_block(ledger.head, 0, ledger.head.header.view + 1, records)
            if omitted := [record for record in records if record not in snapshot.block.records]:
                ledger.check_record(omitted[0], snapshot)
                raise AssertionError(f"the block omits {len(omitted)} valid records")
            ledger.commit(snapshot, CommitProof(snapshot.header, None))

        for key in ledger.head.config.group_keys:
            if key.needs_rotation:
                key_id = KeyId(key.task, key.group, key.generation + 1)
                secret, reader_keys = (
                    blake3(encode(key_id)).digest(),
                    list_reader_keys(ledger.head.config, key.group),
                )
                append_block([KeyGenerationRecord(build_group_key(secret, key_id, reader_keys), ())])
        head, config = ledger.head, ledger.head.config
        signatures = dict.fromkeys(range(compute_quorum(len(config.validators))), (SIGNATURE, CLOSE_TIME_MS))
        updates = [self._create_update(head, member, write_shard) for member in config.trainers]
        append_block([*updates, TimedCloseRecord.from_votes(head.state.round.number, 0, False, signatures)])
        parameters = MaskParameters.from_round(self._genesis, config, head.state.masked_round)
        verdicts = dict.fromkeys(config.trainers, "corrupt_payload")
        manifest = decide_masked_round(ledger.head.state.round, config, parameters, {}, verdicts)
        append_block([DecisionRecord(manifest, ()), ModelRecord(AttestedManifest(manifest, ()), ())])

    def write_rounds(self, exchange_votes):
        """`exchange_votes` takes this host's [validator index, digest, signature], and returns everyone's."""
        genesis, writes = self._genesis, []
        with closing(LedgerDatabase(self._database_path)) as database, ThreadPoolExecutor(2) as executor:
            ledger = UncheckedLedger(genesis, database)
            for _ in range(self._round_count):
                self._append_round(
                    ledger, lambda *arguments: writes.append(executor.submit(self._write_shard, *arguments))
                )
            for future in writes:
                future.result()
            os.sync()
            head = ledger.build_block(ledger.head, 0, ledger.head.header.view + 1, [])
            value, key = (0, head.header.view, head.digest), self._home.load_signing_key("validator")
            index = genesis.config.validator_keys.index(key.public_key)
            signature = key.sign(Tag.FINALIZE, genesis.consortium_id, value)
            votes = exchange_votes([index, head.digest.hex(), signature.hex()])
            assert {digest for _, digest, _ in votes} == {head.digest.hex()}, "the hosts' ledgers differ"
            signatures = {index: bytes.fromhex(signature) for index, _, signature in votes}
            certificate = QuorumCertificate(*value, ValidatorSignatures.from_mapping(signatures))
            ledger.commit(head, CommitProof(head.header, certificate))
