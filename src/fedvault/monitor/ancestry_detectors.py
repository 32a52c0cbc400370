"""Detectors of retractions in the ancestry of each task's latest model and of its releases."""

from collections.abc import Iterator

from msgspec.structs import replace

from fedvault.monitor.change_detectors import ACKNOWLEDGE_COMMAND
from fedvault.monitor.conditions import Condition, Finding
from fedvault.monitor.observation import Observation


def detect_retracted_models(observation: Observation) -> Iterator[Finding]:
    """The consortium may keep a model with a revoked input, so an acknowledgement makes it a notice."""
    first_index = observation.require_value(observation.baseline, "baseline").record_count
    for model in observation.require_value(observation.models, "models"):
        # Disputes have their own condition.
        if not (warnings := replace(model.ancestry, disputes=()).list_warnings()):
            continue
        name = f"the release {model.tag}" if model.tag else "the latest model"
        message = f"{name} of task {model.task} is model {model.round_number}: {'; '.join(warnings)}"
        subject = f"{model.task}/{model.tag}" if model.tag else model.task
        new_inputs = [item for item in model.ancestry.revoked_inputs if item.ledger_index >= first_index]
        if model.ancestry.rolled_back_index is not None:
            yield Condition.MODEL_RETRACTED.create_finding(subject, message, "Stop using this release")
        elif new_inputs:
            runbook = (
                "'An update must be erased' in docs/audit.md"
                if all(item.is_erased for item in new_inputs)
                else "'A poisoned update' in docs/governance.md"
            )
            fix = f"See {runbook}, then run {ACKNOWLEDGE_COMMAND}"
            yield Condition.INPUT_REVOKED.create_finding(subject, message, fix)
        else:
            yield Condition.MODEL_RETRACTED.create_finding(
                subject, message, "Only a rollback removes an input"
            )
