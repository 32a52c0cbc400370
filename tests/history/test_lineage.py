"""A refusal by distances is accepted only after a read of an abandoned model, and only if they hold."""

import numpy as np
import pytest

from tests.history.lineage import is_suspect_update
from tests.history.payloads import encode_payload
from tests.history.records import Event
from tests.history.reference import Reference

# Round 3 ends with a rollback to model 1, which abandons model 2. Model 4 is the parent of round 5.
MODEL_VALUES = {1: 3.0, 2: 2.0, 4: 0.0}


def is_refusal_accepted(read_round=2, named_round=2, value=1.1, other_submit_times=()):
    values = MODEL_VALUES | ({"update": value} if value else {})
    store = {key: encode_payload({"weight": np.float32([item])}) for key, item in values.items()}
    refusal = Event("member", "submit", {"round": 5, "member": "member", "fingerprint": "update"}, 20, 21)
    refusal.error, refusal.message = "replay", f"than from model {named_round}, which a rollback abandoned"
    other = {"round": 4, "member": "member", "fingerprint": "other"}
    rounds = [{"round": number, "updates": [], "model": {"fingerprint": number}} for number in MODEL_VALUES]
    events = [
        *(Event("member", "submit", other, start, start + 1) for start in other_submit_times),
        Event("member", "get_model", {}, 10, 11, {"round": read_round}),
        Event("member", "get_model", {}, 18, 19, {"round": 4}),
        refusal,
        Event("readback", "rollback", {"ledger_index": 9, "ended_round": 3, "restored_round": 1}),
        *(Event("readback", "get_round", {"is_final": True}, 30, 31, state) for state in rounds),
    ]
    return is_suspect_update(Reference(events, store), refusal)


@pytest.mark.parametrize("options", [{}, {"other_submit_times": [5, 12]}])
def test_refusal_of_a_nearer_update_is_accepted(options):
    assert is_refusal_accepted(**options)


@pytest.mark.parametrize(
    "options",
    [{"read_round": 1}, {"named_round": 1}, {"value": 0.9}, {"value": None}, {"other_submit_times": [12]}],
)
def test_any_other_refusal_is_a_violation(options):
    assert not is_refusal_accepted(**options)
