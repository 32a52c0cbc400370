"""A trusted epoch rules out the histories that a quorum of former validator keys signs."""

import shutil
from types import SimpleNamespace

import pytest

from fedvault.audit.checks import CheckError
from fedvault.audit.verify import verify_export
from fedvault.consensus.block_tree import BlockTree
from fedvault.consensus.messages import VoteCertificate, VoteKind
from fedvault.errors import IntegrityError, InvalidInputError
from fedvault.home.trusted_epochs import TRUSTED_EPOCH_FILE_NAME, apply_trusted_epoch, encode_trusted_epoch
from fedvault.ledger.chain import Ledger
from fedvault.ledger.proofs import Verifier
from fedvault.ledger.prover import create_anchor, create_batch
from fedvault.services.validator.service import run_validator
from tests.support.bundles import AuditedConsortium
from tests.support.consortium import get_key
from tests.support.governance import create_key_rotation
from tests.support.memory_store import MemoryStore
from tests.support.validator_cluster import run_scenario

FORGED_ROTATIONS = [(), ("member-02",), ("member-02", "member-03")]


def create_history(*rotating_members):
    consortium = AuditedConsortium()
    for member in rotating_members:
        consortium.commit(
            consortium.ledger, create_key_rotation(consortium, consortium.head, member, "validator")
        )
    consortium.finish_round()
    return consortium


@pytest.fixture(scope="module")
def trusted():
    return create_history("member-00")


@pytest.fixture
def home(trusted, tmp_path):
    (tmp_path / TRUSTED_EPOCH_FILE_NAME).write_bytes(encode_trusted_epoch(trusted.ledger.verifier))
    return SimpleNamespace(directory=tmp_path)


def list_exports(history, directory):
    return [
        history.export_rounds(directory / "rounds", 1),
        history.export_ledger(directory / "ledger"),
        history.export_record(directory / "record", 0),
    ]


@pytest.mark.parametrize("members", [("member-00",), ("member-00", "member-01")])
def test_export_of_the_trusted_or_a_later_epoch_verifies(trusted, tmp_path, members):
    for path in list_exports(create_history(*members), tmp_path):
        assert verify_export(
            path, trusted.genesis, trusted_epochs=trusted.ledger.verifier.epoch_proofs
        ).matches


@pytest.mark.parametrize("members", FORGED_ROTATIONS)
def test_export_that_the_founding_keys_forge_is_refused(trusted, tmp_path, members):
    for path in list_exports(create_history(*members), tmp_path):
        assert verify_export(path, trusted.genesis).matches
        with pytest.raises(CheckError, match=r"finalization.*trusted epoch 1"):
            verify_export(path, trusted.genesis, trusted_epochs=trusted.ledger.verifier.epoch_proofs)


@pytest.mark.parametrize("members", FORGED_ROTATIONS)
def test_new_home_refuses_a_forged_head_and_then_follows_the_true_one(trusted, home, members):
    apply_trusted_epoch(home, verifier := Verifier(trusted.genesis))
    with pytest.raises(IntegrityError):
        verifier.verify_anchor(create_anchor(create_history(*members).ledger, 0))
    later = create_history("member-00", "member-01")
    assert verifier.verify_anchor(create_anchor(later.ledger, 0)) == later.head.header


def test_home_that_has_followed_a_forged_history_or_has_a_foreign_file_stops(home):
    with pytest.raises(IntegrityError, match="contradicts the stored head"):
        apply_trusted_epoch(home, create_history("member-02").ledger.verifier)
    with pytest.raises(InvalidInputError, match="is from consortium"):
        apply_trusted_epoch(home, Verifier(AuditedConsortium(name="other").genesis))


def create_empty_ledger(genesis, home):
    ledger = Ledger(genesis, MemoryStore())
    ledger.trusted_epoch = apply_trusted_epoch(home, ledger.verifier)
    return ledger


@pytest.mark.parametrize("members", FORGED_ROTATIONS)
def test_empty_validator_refuses_forged_blocks_and_then_applies_the_true_ones(trusted, home, members):
    ledger = create_empty_ledger(trusted.genesis, home)
    with pytest.raises(IntegrityError):
        ledger.apply_batch(create_batch(create_history(*members).ledger, 1, 0))
    assert ledger.is_catching_up and ledger.head.header.height == 0
    ledger.apply_batch(create_batch(trusted.ledger, 1, ledger.verifier.epoch))
    assert not ledger.is_catching_up and ledger.head.header == trusted.head.header


@pytest.mark.parametrize("has_trusted_epoch", [False, True])
def test_empty_validator_commits_no_block_that_former_validators_finalize(trusted, home, has_trusted_epoch):
    if not has_trusted_epoch:
        (home.directory / TRUSTED_EPOCH_FILE_NAME).unlink()
    ledger = create_empty_ledger(trusted.genesis, home)
    forged = ledger.build_block(ledger.head, 0, 1, [])
    commit = trusted.create_commit_proof(forged.header, trusted.genesis.config.validator_keys)
    tree = BlockTree(SimpleNamespace(ledger=ledger, validators=SimpleNamespace(epoch=0)))
    tree.add_block(forged.block)
    tree.add_certificate(VoteCertificate(VoteKind.FINALIZE, commit.finalization))
    assert len(tree.commit_finalized()) == (0 if has_trusted_epoch else 1)


def test_empty_validator_with_a_trusted_epoch_rejoins_and_one_with_another_history_stops(tmp_path):
    async def scenario(cluster):
        options, forged = cluster.options[0], cluster.consortium.create_ledger()
        new_key = get_key(options.home.name, "validator/0")
        options.home.save_secrets("validator", [*options.home.load_secrets("validator"), new_key.seed])
        record = create_key_rotation(cluster.consortium, cluster.ledger.head, "member-00", "validator")
        await cluster.submit_record(1, record)
        cluster.endpoints[0] = cluster.ledger.head.config.members[0].validator
        await cluster.wait_until_ready(0, 1, 2, 3)
        await cluster.stop(3)
        shutil.rmtree(cluster.options[3].data_directory)
        path = cluster.options[3].home.directory / TRUSTED_EPOCH_FILE_NAME
        path.write_bytes(encode_trusted_epoch(cluster.ledger.verifier))
        cluster.start(3)
        await cluster.wait_until_ready(3)
        await cluster.stop(2)
        await cluster.run_round(3, 0, 1)

        await cluster.stop(3)
        record = create_key_rotation(cluster.consortium, forged.head, "member-01", "validator")
        cluster.consortium.commit(forged, record)
        path.write_bytes(encode_trusted_epoch(forged.verifier))
        with pytest.raises(IntegrityError, match="contradicts the stored head"):
            await run_validator(cluster.options[3])

    run_scenario(tmp_path, scenario)
