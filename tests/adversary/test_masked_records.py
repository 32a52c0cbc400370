"""Mutations of a masked round's records, with every signature that liars can get, on an in-memory ledger."""

import random
from collections import Counter

import pytest

from fedvault.formats.round_records import MaskedModelRecord
from fedvault.masking.seeds import hash_seeds
from tests.adversary.mutation import Mutator, is_well_formed
from tests.support.consortium import create_seeds
from tests.support.masked_scenario import NORM, MaskedScenario
from tests.unit.ledger.support import get_outcome

LIARS = ("member-00", "member-01")
MUTANT_COUNT = 300

pytestmark = pytest.mark.parametrize("seed", range(3))


def iterate_mutants(mutator, value):
    for _ in range(MUTANT_COUNT):
        mutant = value
        for _ in range(mutator.generator.choice((1, 1, 2, 3))):
            mutant = mutator.mutate_struct(mutant)
        if mutant != value:
            yield mutant


def test_any_claims_of_the_liars_leave_the_others_in_a_model_with_their_precision(seed):
    """The inspectors approve everything, and the liars know the other members' records in advance."""
    scenario, mutator, outcomes = MaskedScenario(), Mutator(random.Random(seed), []), Counter()
    consortium, others = scenario.consortium, scenario.members[len(LIARS) :]
    for _ in range(20):
        head, updates = scenario.ledger.head, [scenario.create_update(member) for member in others]
        for update in updates:
            mutator.observe_value(update)
        for liar in LIARS:
            for statement in iterate_mutants(mutator, scenario.create_update(liar).signed.statement):
                if statement.member != liar or statement.blob.header.code != head.config.storage.code:
                    continue
                seeds = create_seeds(head, liar)
                # Without the seeds of a certified list the round fails, which needs lying inspectors.
                if statement.masking and statement.masking.seed_hashes != (hash_seeds(seeds),):
                    continue
                record = consortium.create_update_record(head, statement, seeds)
                outcomes[outcome := get_outcome(scenario.ledger, record)] += 1
                if outcome == "valid":
                    scenario.commit(record)
                    break
        scenario.commit(*updates, consortium.create_close(head))
        scenario.commit(model := consortium.create_model(scenario.ledger.head))
        factors = {item.member: item.clip_factor for item in model.attested.manifest.inputs}
        assert [factors[member] for member in others] == [1.0] * len(others)
        # The heaviest weight is 7, and a bound is at most 4 times 2 median norms.
        assert consortium.get_mask_parameters(scenario.ledger.head).step <= 7 * 8 * NORM / 2**24
    assert outcomes["valid"] == 20 * len(LIARS) and outcomes["invalid_input"] > 10


def test_lying_committee_lists_only_the_statements_norms_and_factors(seed):
    scenario, mutator, outcomes = MaskedScenario(), Mutator(random.Random(seed), []), Counter()
    scenario.commit(scenario.create_update(LIARS[0], norm=1.0))
    consortium, head = scenario.consortium, scenario.close_round()
    manifest = consortium.create_decision(
        head, consortium.create_manifest(head, {LIARS[1]: "spec_mismatch"})
    ).decision
    mutator.observe_value(manifest)
    for mutant in iterate_mutants(mutator, manifest):
        record = consortium.create_decision(head, mutant)
        outcomes[outcome := get_outcome(scenario.ledger, record)] += 1
        if outcome == "valid":
            assert (mutant.inputs, mutant.norms) == (manifest.inputs, manifest.norms)
    assert outcomes["valid"] and outcomes["invalid_input"] > MUTANT_COUNT / 2


def test_no_relay_can_change_a_record_that_ends_a_masked_round(seed):
    scenario, mutator = MaskedScenario(), Mutator(random.Random(seed), [])
    consortium = scenario.consortium
    scenario.commit(consortium.create_decision(scenario.close_round(members=scenario.members[1:])))
    records = consortium.create_model(scenario.ledger.head), consortium.create_failure(scenario.ledger.head)
    assert isinstance(records[0], MaskedModelRecord)
    for record in records:
        assert get_outcome(scenario.ledger, record) == "valid"
        mutator.observe_value(record)
        mutants = list(filter(is_well_formed, iterate_mutants(mutator, record)))
        assert len(mutants) > MUTANT_COUNT / 2
        assert "valid" not in {get_outcome(scenario.ledger, mutant) for mutant in mutants}
