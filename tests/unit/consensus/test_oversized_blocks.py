"""A message may be 16 times as large as a valid block. A replica keeps no such block in memory."""

import sys

import pytest
from msgspec.structs import replace

from fedvault.consensus.messages import BlockProposal
from fedvault.formats.blocks import Block
from fedvault.formats.round_records import Revocation, RevocationRecord
from fedvault.ledger.proofs import compute_records_root
from tests.support.replica_harness import ReplicaHarness


@pytest.mark.parametrize("epoch", [0, 1])
@pytest.mark.parametrize(("record_count", "is_kept"), [(250, True), (260, False)])
def test_proposal_for_a_later_view_is_kept_only_within_the_block_limit(epoch, record_count, is_kept):
    harness = ReplicaHarness()
    view = harness.replica.view + len(harness.keys)
    revocation = Revocation(1, "member-01", bytes(32), "\U0010ffff" * 1000)
    records = (RevocationRecord(revocation, bytes(64)),) * record_count
    header = replace(
        harness.build_block(view).header, epoch=epoch, records_root=compute_records_root(records)
    )
    block = Block(header, records)
    reference_count = sys.getrefcount(block)
    harness.receive(harness.get_leader(view), BlockProposal(block, ()))
    is_referenced = sys.getrefcount(block) > reference_count
    assert is_referenced == is_kept
