"""The chain that each release wrote, with every kind of its records, still decodes and executes."""

from contextlib import closing
from itertools import product

import pytest

from fedvault.audit.chain import ChainReplay, create_genesis_opening
from fedvault.formats.config import LEDGER_VERSION
from fedvault.formats.encoding import encode
from fedvault.formats.records import UPGRADE_TYPES
from fedvault.ledger.chain import Ledger
from fedvault.ledger.rules import RULES_BY_VERSION
from tests.compatibility.stored_chains import read_chain, read_chain_bytes
from tests.compatibility.write_fixture import RELEASES
from tests.support.consortium import Consortium, create_member, get_key
from tests.support.memory_store import MemoryStore

pytestmark = pytest.mark.parametrize("release", RELEASES)


def test_chain_has_every_kind_of_record_and_keeps_its_encoding(release):
    genesis, batch = read_chain(release)
    expected = {*RULES_BY_VERSION[genesis.version]} - {*UPGRADE_TYPES}
    assert {type(record) for block in batch.blocks for record in block.records} == expected
    assert encode((genesis, batch)) == read_chain_bytes(release)


def test_audit_executes_the_chain_with_its_signatures(release):
    genesis, batch = read_chain(release)
    with closing(ChainReplay(genesis, create_genesis_opening(genesis))) as replay:
        for block in batch.blocks:
            replay.apply_block(block)
        assert replay.head.header == batch.anchor.commit.header


def test_chain_upgrades_and_continues(release):
    genesis, batch = read_chain(release)
    ledger, consortium = Ledger(genesis, MemoryStore()), Consortium(7, privacy=genesis.config.rounds.privacy)
    ledger.apply_batch(batch)
    consortium.genesis, consortium.consortium_id = genesis, genesis.consortium_id
    # The chains also name these keys.
    create_member(7), get_key("new", "storage")
    for name, key_name, index in product(
        ledger.head.config.members_by_name, ("validator", "submit"), range(3)
    ):
        get_key(name, f"{key_name}/{index}")
    before = ledger.head.state
    consortium.commit_upgrades(ledger)
    state, config = ledger.head.state, ledger.head.config
    assert (config.version, state.epoch) == (LEDGER_VERSION, before.epoch + LEDGER_VERSION - genesis.version)
    assert genesis.version == 1 or state.current_rounds == before.current_rounds
    consortium.rotate_due_keys(ledger)
    missing = [name for name in config.trainers if not state.round.find_update(name)]
    consortium.commit(ledger, *(consortium.create_update(ledger.head, name) for name in missing))
    consortium.commit(ledger, consortium.create_close(ledger.head))
    consortium.commit(ledger, consortium.create_model(ledger.head))
    assert ledger.head.state.round.parent.round_number == state.round.number
