"""A refusal by distances is accepted only after a read of an abandoned model, and only if they hold."""

from types import SimpleNamespace

import numpy as np
import pytest

from fedvault.errors import RefusedError
from tests.history.lineage import is_suspect_update
from tests.history.payloads import REFUSED_PREFIX, PayloadStore, compute_fingerprint, encode_payload
from tests.history.recorder import Recorder
from tests.history.records import Event, HistoryWriter
from tests.history.reference import Reference

# Round 8 ends with a rollback to model 1, which abandons models 2 to 7. Model 9 is the parent of round 10.
MODEL_VALUES = dict.fromkeys(range(1, 8), 2.0) | {9: 0.0}


def is_refusal_accepted(
    read_round=2,
    read_time=10,
    cause="than from model 2",
    value=1.1,
    other_submit_times=(),
    other_error=None,
    attempt_times=(),
    skip_checks=False,
    rollbacks=((8, 1),),
):
    """The home reads model 9 at time 16, and is refused at time 20."""
    values = MODEL_VALUES | ({f"{REFUSED_PREFIX}update": value} if value else {})
    store = {key: encode_payload({"weight": np.float32([item])}) for key, item in values.items()}
    own = {"round": 10, "member": "member", "fingerprint": "update", "skip_checks": skip_checks}
    other = own | {"round": 9, "fingerprint": "other"}
    refusal = Event("member", "submit", own, 20, 21, None, "replay", f"{cause}, which a rollback abandoned")
    rounds = [{"round": number, "updates": [], "model": {"fingerprint": number}} for number in MODEL_VALUES]
    events = [
        *(Event("member", "submit", other, time, time + 1, None, other_error) for time in other_submit_times),
        *(Event("member", "submit", own, time, time + 1, None, "replay") for time in attempt_times),
        Event("member", "get_model", {}, read_time, read_time + 1, {"round": read_round}),
        Event("member", "get_model", {}, 16, 17, {"round": 9}),
        refusal,
        *(
            Event(
                "readback",
                "rollback",
                {"ledger_index": ended, "ended_round": ended, "restored_round": restored},
            )
            for ended, restored in rollbacks
        ),
        *(Event("readback", "get_round", {"is_final": True}, 30, 31, state) for state in rounds),
    ]
    return is_suspect_update(Reference(events, store), refusal)


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"read_time": 18},
        {"cause": "than from model 4"},
        {"other_submit_times": [5, 12]},
        {"other_submit_times": [12], "other_error": "timeout"},
        {"other_submit_times": [12], "attempt_times": [14]},
    ],
    ids=str,
)
def test_refusal_of_a_nearer_update_is_accepted(options):
    assert is_refusal_accepted(**options)


@pytest.mark.parametrize(
    "options",
    [
        {"read_round": 1, "cause": "than from model 7"},
        {"cause": "than from model 1"},
        {"cause": "than from model 3"},
        {"value": 0.9},
        {"value": None},
        {"read_time": 18, "value": 0.9},
        {"read_time": 18, "cause": "this home last read model 2"},
        {"other_submit_times": [12]},
        {"other_submit_times": [12], "other_error": "replay"},
        {"skip_checks": True},
        {"rollbacks": [(3, 1), (8, 2)]},
    ],
    ids=str,
)
def test_any_other_refusal_is_a_violation(options):
    assert not is_refusal_accepted(**options)


def test_refused_payload_does_not_count_as_read_back(tmp_path):
    def refuse_update(*arguments, **options):
        raise RefusedError("the update is refused", "replay")

    tensors = {"weight": np.float32([1.0])}
    recorder = Recorder(SimpleNamespace(submit_update=refuse_update), HistoryWriter(tmp_path, "member"), 1.0)
    assert recorder.submit_update(tensors, 10) == (None, "replay")
    store, payload = PayloadStore(tmp_path), encode_payload(tensors)
    assert store.get(compute_fingerprint(payload)) is None
    assert store.get(REFUSED_PREFIX + compute_fingerprint(payload)) == payload
