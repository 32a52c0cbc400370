"""The records that a deliberate conflict shows as committed."""

import math

import pytest

from tests.history.freshness import split_facts
from tests.history.records import Event
from tests.history.reference import Reference


@pytest.mark.parametrize(
    ("kinds", "expected_index"), [(["update", "evidence"], 1), (["update"], 0), ([], math.inf)]
)
def test_conflict_shows_its_evidence_or_else_the_certified_update(kinds, expected_index):
    subject = {"round": 1, "member": "member-00"}
    log = [subject | {"index": index, "kind": kind} for index, kind in enumerate(kinds)]
    reference = Reference([Event("readback", "read_ledger", {"is_final": True}, 2, 3, log)], {})
    refusal = Event("member-00", "submit", subject | {"skip_checks": True}, 0, 1, error="conflict")
    assert split_facts(reference, refusal) == ([expected_index], [])
