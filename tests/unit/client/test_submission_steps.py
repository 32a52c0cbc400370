"""The next step of a submission for each head and state."""

from dataclasses import replace

import pytest

from fedvault.client.submitting.submission_steps import (
    Step,
    SubmissionState,
    Wait,
    decide_next_step,
    get_signing_context,
)
from fedvault.errors import FedvaultError, RefusedError, UnavailableError
from fedvault.formats.governance import RollBack, SetState, SetTaskState
from fedvault.formats.state import UpdateEntry
from fedvault.ledger.proofs import create_genesis_head
from tests.support.consortium import Consortium
from tests.support.governance import commit_changes

MEMBER, FINGERPRINT = "member-03", bytes(32)
CONFIRMED = {"is_confirmed": True}
SIGNED = {"signing_context": "current"}
FAILED = SIGNED | {"failure": UnavailableError("full", "no_capacity")}
FINAL = FAILED | {"is_failure_final": True}


@pytest.fixture(scope="module")
def heads():
    """Return a head for each situation. All but the first and the last three are in round 1."""
    consortium = Consortium()
    ledger = consortium.create_ledger()
    heads = {"unpublished": create_genesis_head(consortium.genesis), "open": ledger.head}
    rollback = RollBack(0, ledger.head.state.round.parent.fingerprint)

    def add_head(name, *changes):
        commit_changes(consortium, ledger, *changes)
        heads[name] = ledger.head

    add_head("paused", SetTaskState("default", "paused"))
    add_head("resumed", SetTaskState("default", "running"))
    consortium.commit(ledger, consortium.create_update(ledger.head, MEMBER))
    heads["submitted"] = ledger.head
    consortium.commit(ledger, consortium.create_close(ledger.head))
    heads["closed"] = ledger.head
    add_head("rolled back", rollback)
    add_head("suspended", SetState(MEMBER, "suspended"), rollback)
    add_head("finished", SetTaskState("default", "finished"))
    return heads


@pytest.mark.parametrize(
    ("situation", "round_number", "fields", "expected"),
    [
        ("open", 1, {}, Step.SIGN),
        ("open", 1, {"lacks_parent": True}, Step.SIGN),
        ("open", 1, SIGNED, Step.CERTIFY),
        ("unpublished", 1, {}, Wait),
        ("paused", 1, {}, Wait),
        ("paused", 1, CONFIRMED | FINAL, Wait),
        ("resumed", 1, SIGNED, Step.CERTIFY),
        # One validator's head decides no result.
        ("open", 2, {}, Step.CONFIRM),
        ("closed", 1, {}, Step.CONFIRM),
        ("submitted", 1, {}, Step.CONFIRM),
        ("open", 1, {"key_error": RefusedError("disabled")}, Step.CONFIRM),
        ("rolled back", 2, {"lacks_parent": True}, Step.CONFIRM),
        ("open", 1, FAILED, Step.CONFIRM),
        ("open", 1, FINAL, Step.CONFIRM),
        ("open", 2, CONFIRMED, "round_not_open"),
        ("closed", 1, CONFIRMED, "round_closed"),
        ("closed", 1, CONFIRMED | FINAL, "round_closed"),
        ("finished", 3, CONFIRMED, "task_finished"),
        ("suspended", 3, CONFIRMED, "unauthorized"),
        ("open", 1, CONFIRMED | {"key_error": RefusedError("disabled")}, "unauthorized"),
        ("rolled back", 2, {}, Step.SIGN),
        ("rolled back", 2, CONFIRMED | {"lacks_parent": True}, "invalid_input"),
        # `invalid_input` promises that nothing was signed.
        ("rolled back", 1, CONFIRMED | FAILED | {"lacks_parent": True}, "round_closed"),
        # The member's entry decides, whatever else has happened.
        ("finished", 1, CONFIRMED | {"entry": UpdateEntry(MEMBER, FINGERPRINT, 9)}, UpdateEntry),
        ("submitted", 1, CONFIRMED | FINAL | {"entry": UpdateEntry(MEMBER, FINGERPRINT, 9)}, UpdateEntry),
        ("submitted", 1, CONFIRMED | {"entry": UpdateEntry(MEMBER, b"1" * 32, 9)}, "conflict"),
        ("open", 1, CONFIRMED | FAILED, Step.CERTIFY),
        ("open", 1, CONFIRMED | FINAL, "no_capacity"),
        ("open", 1, CONFIRMED | FINAL | {"signing_context": "earlier submit key"}, Step.SIGN),
        ("open", 1, CONFIRMED | FINAL | {"signing_context": "earlier group key"}, Step.SIGN),
    ],
)
def test_next_step_follows_from_the_head_and_the_state(heads, situation, round_number, fields, expected):
    head, state = heads[situation], SubmissionState(MEMBER, round_number, (FINGERPRINT,), **fields)
    if state.signing_context:
        key, digest = get_signing_context(head, MEMBER)
        contexts = {
            "current": (key, digest),
            "earlier submit key": (b"", digest),
            "earlier group key": (key, b""),
        }
        state = replace(state, signing_context=contexts[state.signing_context])
    step = decide_next_step(head, state)
    assert expected in ((step.code,) if isinstance(step, FedvaultError) else (step, type(step)))
