"""The generated scenarios with outlines. Their blocks are otherwise too small to name a record by digest."""

from collections import Counter

import pytest

from fedvault.consensus import outlines
from fedvault.consensus.messages import BlockProposal, ProposalOutline, RecordRequest
from tests.simulation.__main__ import summarize_seed
from tests.simulation.behaviors import Behavior


@pytest.mark.parametrize(("validator_count", "seed_count"), [(4, 100), (7, 30)])
def test_scenarios_are_safe_and_make_progress_if_proposals_are_outlines(
    monkeypatch, validator_count, seed_count
):
    counts, transmit_message, add_outline = (
        Counter(),
        Behavior.transmit_message,
        outlines.BlockAssembler.add_outline,
    )

    def transmit_outline(behavior, recipients, message):
        """A faulty leader's changed blocks are outlines too."""
        if isinstance(message, BlockProposal):
            counts["faulty"] += 1
            message = ProposalOutline(message.block.header, message.block.records, message.certificates)
        transmit_message(behavior, recipients, message)

    def count_outline(assembler, leader, outline):
        counts["with digests"] += any(isinstance(item, bytes) for item in outline.items)
        add_outline(assembler, leader, outline)

    def count_request(digests):
        counts["incomplete"] += 1
        return RecordRequest(digests)

    monkeypatch.setattr(outlines, "MAX_INLINE_BYTES", 0)
    monkeypatch.setattr(outlines, "RecordRequest", count_request)
    monkeypatch.setattr(outlines.BlockAssembler, "add_outline", count_outline)
    monkeypatch.setattr(Behavior, "transmit_message", transmit_outline)
    failures = {seed: summarize_seed(validator_count, seed)[1] for seed in range(seed_count)}
    assert {seed: failure for seed, failure in failures.items() if failure} == {}
    assert counts["faulty"] and counts["with digests"] and counts["incomplete"]
