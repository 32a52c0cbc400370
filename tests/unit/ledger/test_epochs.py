"""Proofs and catch-up across changes of the validator set."""

import pytest
from msgspec.structs import replace

from fedvault.errors import FedvaultError, IntegrityError, InvalidInputError
from fedvault.formats.blocks import Anchor, BlockBatch, CommitProof, EpochProof, QuorumCertificate
from fedvault.formats.encoding import Tag
from fedvault.ledger import prover
from fedvault.ledger.chain import Ledger
from fedvault.ledger.proofs import Verifier
from tests.support.consortium import get_key
from tests.support.governance import build_key_edit, create_edit, create_key_rotation
from tests.support.memory_store import MemoryStore


def rotate_key(consortium, ledger, index):
    record = create_key_rotation(consortium, ledger.head, f"member-{index:02}", "validator")
    return consortium.commit(ledger, record)


def create_commit(consortium, keys, header, trailers=(), signers=None):
    last = (header, *trailers)[-1]
    value = (last.epoch, last.view, last.compute_digest())
    return CommitProof(
        header,
        QuorumCertificate(*value, consortium.sign_quorum(keys, Tag.FINALIZE, value, signers)),
        trailers,
    )


def test_validator_set_must_derive_from_the_genesis(consortium, ledger):
    old_keys = ledger.head.config.validator_keys
    for index in range(2):
        rotate_key(consortium, ledger, index)
    consortium.commit(ledger)
    anchor = prover.create_anchor(ledger, 0)
    first, second = anchor.epochs
    assert Verifier(consortium.genesis).verify_anchor(anchor) == ledger.head.header
    self_signed = create_commit(consortium, second.next_validator_keys, first.commit.header)
    forgeries = [
        replace(anchor, epochs=(second,)),
        replace(anchor, epochs=(first,)),
        replace(anchor, epochs=(first, replace(second, next_validator_keys=old_keys))),
        replace(anchor, epochs=(replace(first, commit=self_signed), second)),
        replace(anchor, commit=create_commit(consortium, old_keys, ledger.head.header)),
        Anchor((), first.commit),
    ]
    for forged in forgeries:
        with pytest.raises(IntegrityError):
            Verifier(consortium.genesis).verify_anchor(forged)


def test_one_key_cannot_vote_for_two_members(consortium, ledger):
    def create_edit_to(key):
        return create_edit(
            consortium, ledger.head, "member-00", build_key_edit("member-00", "validator", key)
        )

    ledger.check_record(create_edit_to(get_key("member-00", "unused")))
    with pytest.raises(InvalidInputError):
        ledger.check_record(create_edit_to(get_key("member-01", "validator")))


def test_former_validators_cannot_extend_their_epoch(consortium, ledger):
    old_head = ledger.head
    fork = ledger.build_block(ledger.build_block(old_head, 0, 8, ()), 0, 9, ())
    commit = create_commit(consortium, old_head.config.validator_keys, fork.header)
    rotate_key(consortium, ledger, 0)
    follower = Ledger(consortium.genesis, MemoryStore())
    follower.apply_batch(prover.create_batch(ledger, 1, 0, last_height=1))
    with pytest.raises(IntegrityError):
        follower.verifier.verify_anchor(Anchor((), commit))
    with pytest.raises(IntegrityError):
        follower.apply_batch(BlockBatch((fork.parent.block, fork.block), (), Anchor((), commit)))


def test_epoch_end_is_proven_by_any_quorum_and_through_trailers(consortium, ledger):
    keys, record = (
        ledger.head.config.validator_keys,
        create_key_rotation(consortium, ledger.head, "member-00", "validator"),
    )
    update = consortium.create_update(ledger.head, "member-01")
    end = ledger.build_block(ledger.head, 0, 2, [record, update])
    trailer = ledger.build_block(end, 0, 3, [update])
    assert (end.block.records, trailer.block.records, trailer.header.is_trailer) == ((record,), (), True)
    for invalid in (replace(trailer.block, records=(update,)), ledger.build_block(trailer, 1, 1, ()).block):
        with pytest.raises(FedvaultError):
            ledger.execute_block(trailer if invalid.header.epoch else end, invalid)
    commit, verifier = (
        create_commit(consortium, keys, end.header, (trailer.header,)),
        Verifier(consortium.genesis),
    )
    with pytest.raises(IntegrityError):
        verifier.verify_anchor(Anchor((), create_commit(consortium, keys, trailer.header)))
    verifier.advance_epochs([EpochProof(commit, end.config.validator_keys)])
    other = create_commit(consortium, keys, end.header, signers=[1, 2, 3])
    assert verifier.verify_anchor(Anchor((), other)) == end.header
    with pytest.raises(IntegrityError):
        verifier.verify_anchor(Anchor((), replace(commit, trailers=())))


@pytest.mark.parametrize("restarts", [False, True])
def test_proof_of_a_later_epoch_does_not_block_batches_of_the_current_one(consortium, ledger, restarts):
    consortium.run_round(ledger)
    correct_batch, height = prover.create_batch(ledger, 2, 1), ledger.head.header.height
    rotate_key(consortium, ledger, 0)
    follower = Ledger(consortium.genesis, MemoryStore())
    follower.apply_batch(prover.create_batch(ledger, 1, 0, last_height=1))
    if restarts:
        follower = Ledger(consortium.genesis, follower.store)
    follower.apply_batch(correct_batch)
    assert (follower.head.header.height, follower.is_catching_up, follower.verifier.epoch) == (
        height,
        False,
        1,
    )
    follower.apply_batch(prover.create_batch(ledger, height + 1, 1))
    assert follower.store.values == ledger.store.values
    assert Verifier(consortium.genesis).verify_anchor(prover.create_anchor(follower, 0)) == ledger.head.header
