"""Blocks, overlays, catch-up, crash atomicity and determinism of the ledger."""

import os
import random
import subprocess
import sys
from pathlib import Path

import pytest
from blake3 import blake3
from msgspec.structs import replace

from fedvault.errors import FedvaultError, IntegrityError, InvalidInputError, RefusedError, UnavailableError
from fedvault.formats.blocks import Block, CommitProof
from fedvault.formats.encoding import decode, encode
from fedvault.formats.round_records import EvidenceRecord
from fedvault.ledger import prover
from fedvault.ledger.chain import Ledger
from fedvault.ledger.proofs import accept_block
from fedvault.services.validator.ledger_database import LedgerDatabase
from tests.support.blocks import build_unchecked_block
from tests.support.consortium import Consortium
from tests.support.memory_store import MemoryStore


def commit_random_records(consortium, ledger, seed, block_count=60):
    """Offer random new and old records to each block; return the error codes of the refused ones."""
    generator, updates, history, codes = random.Random(seed), [], [], []
    for _ in range(block_count):
        head = ledger.head
        members = generator.sample(list(head.config.active_members), 2)
        candidates = [consortium.create_update(head, member, generator.randrange(2)) for member in members]
        updates += candidates
        extras = [
            consortium.create_revocation(head, generator.choice(updates[-6:])),
            EvidenceRecord(updates[-1].signed, generator.choice(updates[-6:]).signed),
            consortium.create_close(head, generator.random() < 0.5),
            *consortium.create_ending_records(head),
            *history[-20:-18],
        ]
        candidates += generator.sample(extras, 2)
        generator.shuffle(candidates)
        history += candidates
        for record in candidates:
            try:
                ledger.check_record(record)
            except FedvaultError as error:
                codes.append(error.code)
        consortium.commit(ledger, *ledger.build_block(head, 0, 0, candidates).block.records)
    return codes


def read_contents(store):
    return store.scan_values(b"", b"\xff", 10**6), list(store.read_blocks(0)), store.read_checkpoint()


def compute_history_digest():
    consortium = Consortium()
    ledger = consortium.create_ledger()
    codes = commit_random_records(consortium, ledger, 0)
    assert {"conflict", "round_closed", "round_not_open", "not_found", "invalid_input"} <= set(codes)
    return blake3(encode((codes, read_contents(ledger.store)))).hexdigest()


@pytest.mark.parametrize(("hash_seed", "locale"), [("0", "C"), ("1", "tr_TR.UTF-8"), ("2", "C.UTF-8")])
def test_state_and_error_codes_are_equal_in_every_process(hash_seed, locale):
    program = "from tests.unit.ledger.test_chain import compute_history_digest as run; print(run())"
    environment = os.environ | {"PYTHONHASHSEED": hash_seed, "LC_ALL": locale, "TZ": f"UTC+{hash_seed}"}
    output = subprocess.check_output(
        [sys.executable, "-c", program], env=environment, cwd=Path(__file__).parents[3]
    )
    assert output.decode().strip() == compute_history_digest()


@pytest.mark.parametrize("seed", range(5))
def test_overlapping_batches_and_restarts_reproduce_the_ledger(consortium, ledger, seed, tmp_path):
    commit_random_records(consortium, ledger, seed)
    generator, store = random.Random(seed), LedgerDatabase(tmp_path / "ledger.db")
    while (follower := Ledger(consortium.genesis, store)).head.digest != ledger.head.digest:
        height = follower.head.header.height
        if height:
            with pytest.raises(UnavailableError):
                prover.create_head_proof(follower, 0)
        follower.apply_batch(
            prover.create_batch(ledger, max(1, height + 1 - generator.randrange(3)), 0, 4000)
        )
    assert read_contents(store) == read_contents(ledger.store)
    for ledger_index in range(ledger.head.state.record_count):
        assert store.find_height(ledger_index) == ledger.store.find_height(ledger_index)


@pytest.mark.parametrize("is_batch_first", [False, True])
def test_block_from_both_consensus_and_catch_up_applies_once(consortium, ledger, is_batch_first):
    follower, batch = Ledger(consortium.genesis, MemoryStore()), prover.create_batch(ledger, 1, 0)
    snapshot = follower.execute_block(follower.head, ledger.head.block)
    if is_batch_first:
        assert len(follower.apply_batch(batch)) == 1
        with pytest.raises(AssertionError, match="does not descend"):
            follower.commit(snapshot, ledger.head_commit)
    else:
        assert len(follower.commit(snapshot, ledger.head_commit)) == 1
        assert follower.commit(snapshot, ledger.head_commit) == follower.apply_batch(batch) == []
    assert read_contents(follower.store) == read_contents(ledger.store)


def test_forks_see_their_own_ancestors_only(consortium, ledger):
    head = ledger.head
    first, second = (consortium.create_update(head, "member-00", variant) for variant in range(2))
    left, right = ledger.build_block(head, 0, 2, [first, second]), ledger.build_block(head, 0, 3, [second])
    assert (left.block.records, right.block.records) == ((first,), (second,))
    child = ledger.build_block(left, 0, 4, [first, second])
    assert child.block.records == ()
    assert ledger.commit(child, CommitProof(child.header, None)) == [left, child]
    with pytest.raises(AssertionError, match="does not descend"):
        ledger.commit(right, CommitProof(right.header, None))


def test_block_with_any_wrong_header_field_or_record_is_invalid(consortium, ledger):
    update = consortium.create_update(ledger.head, "member-00")
    block = ledger.build_block(ledger.head, 0, 2, [update]).block
    changes = {"epoch": 1, "height": 9, "first_index": 9, "record_count": 2, "is_trailer": True}
    changes |= dict.fromkeys(
        ("parent", "records_root", "state_digest", "history_root", "next_validators"), b"1" * 32
    )
    blocks = [
        replace(block, header=replace(block.header, **{name: value})) for name, value in changes.items()
    ]
    for invalid in [*blocks, replace(block, records=()), replace(block, records=(update, update))]:
        with pytest.raises(FedvaultError):
            ledger.execute_block(ledger.head, invalid)
    assert ledger.execute_block(ledger.head, block).block == block


def test_record_that_ends_a_round_ends_the_block(consortium, ledger):
    evidence = EvidenceRecord(
        *(consortium.create_update(ledger.head, "member-00", n).signed for n in range(2))
    )
    consortium.commit(ledger, consortium.create_close(ledger.head))
    decision, model = consortium.create_ending_records(ledger.head)
    consortium.commit(ledger, decision)
    block = ledger.build_block(ledger.head, 0, 9, [model, evidence]).block
    assert block.records == (model,)
    with pytest.raises(InvalidInputError, match="after the end"):
        ledger.execute_block(ledger.head, replace(block, records=(model, evidence)))


def test_store_of_another_consortium_is_refused(ledger):
    with pytest.raises(InvalidInputError, match="another consortium"):
        Ledger(Consortium(name="other").genesis, ledger.store)


def test_database_log_cut_at_any_write_recovers_a_whole_block(consortium, tmp_path):
    """A power loss leaves a prefix of the write-ahead log, possibly with a partial page."""
    store = LedgerDatabase(tmp_path / "ledger.db")
    ledger, log_path = consortium.create_ledger(store), tmp_path / "ledger.db-wal"
    durable = [(log_path.stat().st_size, read_contents(store))]
    for seed in range(4):
        commit_random_records(consortium, ledger, seed, block_count=1)
        durable.append((log_path.stat().st_size, read_contents(store)))
    database, log = store.path.read_bytes(), log_path.read_bytes()
    boundaries = [size + offset for size, _ in durable[1:] for offset in (-1, 0)]
    for size in sorted({*range(durable[0][0], len(log), 2060), *boundaries}):
        (tmp_path / f"{size}.db").write_bytes(database)
        (tmp_path / f"{size}.db-wal").write_bytes(log[:size])
        recovered = LedgerDatabase(tmp_path / f"{size}.db")
        Ledger(consortium.genesis, recovered)
        assert read_contents(recovered) == [contents for end, contents in durable if end <= size][-1]
        recovered.close()


def test_only_an_accepted_block_skips_the_signature_checks(consortium, ledger):
    head, update = ledger.head, consortium.create_update(ledger.head, "member-00")
    forged = replace(update, signed=replace(update.signed, signature=bytes(64)))
    snapshot = build_unchecked_block(ledger, head, 0, head.header.view + 1, forged)
    accepted = accept_block(snapshot.block, snapshot.digest)
    assert ledger.execute_block(head, accepted).state == snapshot.state
    with pytest.raises(RefusedError, match="signature"):
        ledger.execute_block(head, decode(encode(accepted), Block))
    with pytest.raises(IntegrityError, match="not the certified one"):
        accept_block(snapshot.block, head.digest)
