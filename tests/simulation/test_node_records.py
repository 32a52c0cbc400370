"""Empty starts and reinstatements of storage nodes, during the faults of generated scenarios."""

from dataclasses import replace
from unittest import mock

import pytest

from fedvault.errors import RefusedError
from fedvault.formats.blobs import ReceiptClaim
from fedvault.formats.records import get_record_kind
from fedvault.formats.repair import OwnNodeStateRecord
from fedvault.ledger import rules
from fedvault.ledger.access import authorization
from fedvault.ledger.storage import node_states
from tests.simulation.scenario import Maintenance, Scenario, generate_scenario
from tests.simulation.simulation import Simulation, use_hash_signatures

EXPECTED_KINDS = {"empty_start": {"empty_start"}, "reinstatement": {"node_loss", "own_node_state"}}


def run_simulation(scenario, seed):
    with use_hash_signatures():
        return Simulation(scenario, seed).run()


@pytest.mark.parametrize("action", EXPECTED_KINDS)
@pytest.mark.parametrize("validator_count", [4, 7])
def test_node_records_are_safe_and_commit_during_faults(action, validator_count):
    for seed in range(20):
        scenario = generate_scenario(validator_count, seed)
        # No scenario removes an aggregator's member, and the first member is one.
        fault = Maintenance(scenario.fault_duration_ms // 2, action, 0)
        simulation = run_simulation(replace(scenario, faults=(*scenario.faults, fault)), seed)
        assert set(map(get_record_kind, simulation.checker.records)) >= EXPECTED_KINDS[action], seed


def build_value_without_count(claim, empty_start_count):
    return claim


RULES_WITH_OWN_DECLARATIONS = rules.RULES_BY_VERSION[4] | {
    OwnNodeStateRecord: rules.RULES_BY_VERSION[3][OwnNodeStateRecord]
}
DISABLED_RULES = {
    "receipts_ignore_empty_starts": (
        "empty_start",
        "stale receipt",
        (ReceiptClaim, "build_signed_value", build_value_without_count),
    ),
    "nodes_declare_themselves_lost": (
        "reinstatement",
        "forged record: OwnNodeStateRecord",
        (rules, "RULES_BY_VERSION", rules.RULES_BY_VERSION | {4: RULES_WITH_OWN_DECLARATIONS}),
    ),
    "no_node_returns": (
        "reinstatement",
        "no progress: a key rotation, proposal or repair",
        (node_states, "reinstate_node", mock.Mock(side_effect=RefusedError("a false refusal"))),
    ),
}


@pytest.mark.parametrize("name", DISABLED_RULES)
def test_disabled_rule_is_caught(name):
    action, expected, patch = DISABLED_RULES[name]
    scenario = Scenario(4, 3000, (Maintenance(500, action),), progress_timeout_ms=10_000)
    with mock.patch.object(*patch), pytest.raises(AssertionError, match=expected):
        for seed in range(20):
            run_simulation(scenario, seed)
    # The cache has the receipts that passed under the disabled rule.
    authorization.get_valid_shard_indexes.cache_clear()
    run_simulation(scenario, seed)
