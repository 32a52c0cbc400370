import random

import pytest
from msgspec.structs import replace

from fedvault.errors import IntegrityError, InvalidInputError
from fedvault.formats.blocks import QuorumCertificate, RecordProof
from fedvault.formats.encoding import Tag, decode, encode
from fedvault.formats.statements import ValidatorSignatures
from fedvault.ledger import proofs, prover
from fedvault.ledger.chain import Ledger
from tests.support.consortium import Consortium
from tests.support.memory_store import MemoryStore


def test_quorum_needs_27_distinct_valid_signatures_of_one_value():
    consortium, value = Consortium(40), (0, 5, bytes(32))
    keys = consortium.genesis.config.validator_keys
    votes = consortium.sign_quorum(keys, Tag.FINALIZE, value)
    proofs.verify_certificate(keys, Tag.FINALIZE, consortium.consortium_id, QuorumCertificate(*value, votes))
    signers, signatures = votes.signers, votes.signatures
    last_signature = consortium.sign(keys[39], Tag.FINALIZE, value)
    invalid_votes = [
        (signers[:26], signatures[:26]),
        ((*signers[:26], 25), (*signatures[:26], signatures[25])),
        ((*signers, 27), (*signatures, bytes(64))),
        (signers, signatures[:26]),
        ((-1, *signers[:26]), (last_signature, *signatures[:26])),
        ((*signers[:26], 40), signatures),
    ]
    foreign_signatures = [
        consortium.sign(keys[26], Tag.FINALIZE, other)
        for other in ((1, 5, bytes(32)), (0, 6, bytes(32)), (0, 5, b"1" * 32))
    ]
    foreign_signatures.append(consortium.sign(keys[26], Tag.NOTARIZE, value))
    foreign_signatures.append(Consortium(40, name="other").sign(keys[26], Tag.FINALIZE, value))
    invalid_votes += [(signers, (*signatures[:26], signature)) for signature in foreign_signatures]
    for fields in invalid_votes:
        with pytest.raises(IntegrityError):
            proofs.verify_quorum(
                keys, Tag.FINALIZE, consortium.consortium_id, value, ValidatorSignatures(*fields)
            )


def test_every_record_has_a_proof_at_every_later_head(consortium, ledger):
    for _ in range(3):
        updates = [
            consortium.create_update(ledger.head, member) for member in ledger.head.config.active_members
        ]
        for records in (updates[:3], [], updates[3:], [consortium.create_close(ledger.head)], None):
            consortium.commit(
                ledger, *([consortium.create_model(ledger.head)] if records is None else records)
            )
            expected = [record for block in ledger.store.blocks for record in block.records]
            for ledger_index, record in enumerate(expected):
                proof = prover.create_record_proof(ledger, ledger_index, 0)
                proofs.Verifier(consortium.genesis).verify_record(proof)
                assert proof.record == record


@pytest.mark.parametrize("has_seen_anchor", [False, True])
def test_no_changed_byte_of_a_record_proof_verifies(consortium, ledger, has_seen_anchor):
    consortium.commit(ledger, *(consortium.create_update(ledger.head, f"member-0{n}") for n in range(3)))
    consortium.commit(ledger, consortium.create_close(ledger.head))
    proof, generator = prover.create_record_proof(ledger, 2, 0), random.Random(0)
    for offset in range(len(encode(proof))):
        data, verifier = bytearray(encode(proof)), proofs.Verifier(consortium.genesis)
        data[offset] ^= 1 << generator.randrange(8)
        if has_seen_anchor:
            verifier.verify_record(proof)
        with pytest.raises((IntegrityError, InvalidInputError)):
            verifier.verify_record(decode(data, RecordProof))


def test_proof_of_another_consortium_is_rejected(ledger):
    with pytest.raises(IntegrityError):
        proofs.Verifier(Consortium(name="other").genesis).verify_record(
            prover.create_record_proof(ledger, 0, 0)
        )


def test_catch_up_never_stores_a_forged_finalization_of_a_known_header(consortium, ledger):
    consortium.run_round(ledger)
    follower = Ledger(consortium.genesis, MemoryStore())
    follower.apply_batch(prover.create_batch(ledger, 1, 0, last_height=2))
    batch = prover.create_batch(ledger, 3, 0)
    commit = batch.anchor.commit
    for finalization in (None, replace(commit.finalization, view=10**6)):
        anchor = replace(batch.anchor, commit=replace(commit, finalization=finalization))
        with pytest.raises(IntegrityError):
            follower.apply_batch(replace(batch, anchor=anchor))
    follower.apply_batch(batch)
    assert follower.head_commit == commit


def test_invalid_batch_is_rejected_and_does_not_block_the_valid_one(consortium, ledger):
    consortium.run_round(ledger)
    follower, batch = Ledger(consortium.genesis, MemoryStore()), prover.create_batch(ledger, 1, 0)
    first, second, *rest = batch.blocks
    for blocks in (
        (second, *rest),
        (first, *rest),
        (first, second),
        (first, replace(second, records=()), *rest),
        (first, replace(second, records=second.records * 2), *rest),
        (first, replace(second, records=rest[0].records), *rest),
    ):
        with pytest.raises(IntegrityError):
            follower.apply_batch(replace(batch, blocks=blocks))
        assert follower.head.header.height == 0
    follower.apply_batch(batch)
    assert follower.store.values == ledger.store.values
