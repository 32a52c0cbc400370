"""The limits of starts and moves, tasks with one parent, and participants' approvals, under faults."""

from dataclasses import replace
from unittest import mock

import pytest

from fedvault.ledger.budgets import Budget
from fedvault.ledger.proposals import approvals, proposal_conflicts
from fedvault.ledger.storage import repair
from tests.simulation.ledger_limits import MOVE_LIMIT, PERIODS_PER_MOVE, RESERVED_STARTS, SHARED_STARTS
from tests.simulation.scenario import Maintenance, Scenario, ValidatorChange, generate_scenario
from tests.simulation.simulation import Simulation, use_hash_signatures

# The nodes' restarts and the forced moves exceed these limits, and have to wait for later periods.
LIMITS = {
    SHARED_STARTS: Budget("shared", capacity=10, refill=1),
    RESERVED_STARTS: Budget("reserved", capacity=4, refill=1, refill_periods=72),
    MOVE_LIMIT: 5,
    PERIODS_PER_MOVE: 6,
}


def run_action(action, scenario, seed):
    """A removal could leave too few members for a blob or a task, and an admission would add a slot."""
    faults = [
        item for item in scenario.faults if not isinstance(item, ValidatorChange) or item.action == "rotate"
    ]
    faults.append(Maintenance(scenario.fault_duration_ms // 2, action))
    scenario = replace(scenario, faults=tuple(faults), limits=scenario.limits | LIMITS)
    with use_hash_signatures():
        return Simulation(scenario, seed).run()


@pytest.mark.parametrize("action", ["restart_loop", "forced_moves", "shared_parent"])
@pytest.mark.parametrize("seed", range(12))
def test_limits_hold_and_only_delay_records_during_faults(action, seed):
    run_action(action, generate_scenario(4, seed), seed)


def find_exhausted_at(period, find_exhausted_members=repair.find_exhausted_members):
    return lambda config, entry, _: find_exhausted_members(config, entry, period)


def override_balance(name, balance, get_balance=Budget.get_balance):
    return lambda budget, *arguments: balance if budget.name == name else get_balance(budget, *arguments)


NO_PROGRESS = "no progress: a key rotation, proposal or repair"
DISABLED_RULES = {
    "shared_starts_never_run_out": (
        "restart_loop",
        "too many starts",
        (Budget, "get_balance", override_balance("shared", 1)),
    ),
    "reserved_starts_never_run_out": (
        "restart_loop",
        "too many starts",
        (Budget, "get_balance", override_balance("reserved", 1)),
    ),
    "no_shared_starts": ("restart_loop", NO_PROGRESS, (Budget, "get_balance", override_balance("shared", 0))),
    "move_limit_is_fixed": (
        "forced_moves",
        NO_PROGRESS,
        (repair, "find_exhausted_members", find_exhausted_at(0)),
    ),
    "move_limit_rises_early": (
        "forced_moves",
        "too many moves",
        (repair, "find_exhausted_members", find_exhausted_at(2**20)),
    ),
}


@pytest.mark.parametrize("name", DISABLED_RULES)
def test_disabled_rule_is_caught(name):
    action, expected, patch = DISABLED_RULES[name]
    scenario = Scenario(4, 1000, progress_timeout_ms=30_000)
    with mock.patch.object(*patch), pytest.raises(AssertionError, match=expected):
        run_action(action, scenario, 0)
    run_action(action, scenario, 0)


APPROVAL_ACTIONS = ("new_participant", "trainer_key", "participant_key", "auditor_key", "replaced_reader")


@pytest.mark.parametrize("action", APPROVAL_ACTIONS)
@pytest.mark.parametrize("seed", range(6))
def test_proposal_waits_for_the_participants_during_faults(action, seed):
    run_action(action, generate_scenario(7, seed), seed)


@pytest.mark.parametrize("action", APPROVAL_ACTIONS)
def test_disabled_approval_of_the_participants_is_caught(action):
    scenario = Scenario(7, 1000, progress_timeout_ms=30_000)
    is_complete = property(lambda item: item.validators.is_met)
    with (
        mock.patch.object(approvals.Approvals, "is_complete", is_complete),
        pytest.raises(AssertionError, match="missing approvals"),
    ):
        run_action(action, scenario, 0)
    run_action(action, scenario, 0)


def test_disabled_statement_of_a_key_replacement_is_caught():
    with (
        mock.patch.object(proposal_conflicts, "list_named_readers", lambda *arguments: []),
        pytest.raises(AssertionError, match="unstated key replacement"),
    ):
        run_action("replaced_reader", Scenario(7, 1000, progress_timeout_ms=30_000), 0)
