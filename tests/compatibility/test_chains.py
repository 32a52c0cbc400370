"""The chain that each release wrote, with every kind of its records, still decodes and executes."""

from contextlib import closing

import pytest

from fedvault.audit.chain import ChainReplay, create_genesis_opening
from fedvault.formats.encoding import encode
from fedvault.formats.records import UPGRADE_TYPES
from fedvault.ledger.rules import RULES_BY_VERSION
from tests.compatibility.stored_chains import read_chain, read_chain_bytes

pytestmark = pytest.mark.parametrize("release", ["0.1.0", "0.2.0"])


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
