"""No update is an input of two models, because their difference would reveal the other inputs."""

import pytest
from msgspec.structs import replace

from fedvault.formats.governance import RollBack
from fedvault.formats.statements import Exclusion
from tests.support.consortium import create_digest
from tests.support.governance import build_task_creation
from tests.support.ledger_scenario import Scenario
from tests.unit.ledger.support import MEMBER, commit_updates, get_outcome, sign_as_compared

TASK = "copy"


class RepeatedUpdate(Scenario):
    """A ledger with two tasks.

    Round 1 of `default` has every update, and is open. TASK starts from the same model.
    """

    def __init__(self):
        super().__init__()
        consortium, ledger, self.parent = self.consortium, self.ledger, self.state.round.parent
        self.commit_changes(build_task_creation(ledger.head, TASK, model_fingerprint=self.parent.fingerprint))
        consortium.rotate_due_keys(ledger, TASK)
        manifest = consortium.create_manifest(ledger.head.for_task(TASK))
        manifest = replace(manifest, model=replace(manifest.model, fingerprint=self.parent.fingerprint))
        self.commit(consortium.create_model(ledger.head.for_task(TASK), manifest))
        self.fingerprint = commit_updates(consortium, ledger, self.config.trainers)[
            0
        ].signed.statement.fingerprint

    def close_round(self):
        self.commit(self.consortium.create_close(self.ledger.head))

    def roll_back(self):
        self.commit_changes(RollBack(self.parent.round_number, self.parent.fingerprint))

    def get_outcomes(self, fingerprint=None):
        """Return the outcome of MEMBER's update in `default` and in TASK."""
        heads = map(self.ledger.head.for_task, ("default", TASK))
        fingerprint = fingerprint or self.fingerprint
        updates = (self.consortium.create_update(head, MEMBER, fingerprint=fingerprint) for head in heads)
        compared = (sign_as_compared(self.consortium, update, self.state.record_count) for update in updates)
        return [get_outcome(self.ledger, update) for update in compared]


@pytest.fixture
def scenario():
    return RepeatedUpdate()


@pytest.mark.parametrize("steps", [["decision"], ["decision", "model"]], ids="-".join)
def test_input_of_a_disclosed_model_is_never_certified_again(scenario, steps):
    scenario.close_round()
    for step in steps:
        scenario.commit(getattr(scenario.consortium, f"create_{step}")(scenario.ledger.head))
    scenario.roll_back()
    assert scenario.get_outcomes() == ["replay", "replay"]
    assert scenario.get_outcomes(create_digest("new")) == ["valid", "valid"]


def test_update_is_released_only_for_its_task_without_a_decision(scenario):
    """An erasure and `audit impact` would miss a certificate in another task."""
    assert scenario.get_outcomes() == ["duplicate", "replay"]
    scenario.close_round()
    assert scenario.get_outcomes() == ["duplicate", "replay"]
    scenario.roll_back()
    assert scenario.get_outcomes() == ["valid", "replay"]


def test_decision_without_a_model_releases_its_inputs(scenario):
    consortium, ledger = scenario.consortium, scenario.ledger
    scenario.close_round()
    manifest = consortium.create_manifest(ledger.head)
    excluded = tuple(Exclusion(item.member, "non_finite") for item in manifest.inputs[1:])
    manifest = replace(manifest, inputs=manifest.inputs[:1], excluded=excluded, model=None)
    scenario.commit(consortium.create_decision(ledger.head, manifest))
    scenario.commit(consortium.create_model(ledger.head, manifest))
    assert scenario.get_outcomes() == ["valid", "replay"]
