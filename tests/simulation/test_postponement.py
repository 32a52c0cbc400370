"""Few generated scenarios have relocations, so here every background record is postponed like one."""

from typing import get_args

import pytest

from fedvault.consensus import pool
from fedvault.consensus.round_activity import RoundActivity
from fedvault.formats.records import Record
from tests.simulation.__main__ import summarize_seed


@pytest.fixture(autouse=True)
def postpone_background_records(monkeypatch):
    monkeypatch.setattr(pool, "POSTPONED_TYPES", tuple(set(get_args(Record)) - set(pool.ROUND_RECORD_TYPES)))


@pytest.mark.parametrize(("validator_count", "seed_count"), [(4, 100), (7, 30)])
def test_postponed_records_commit_under_faults(validator_count, seed_count):
    failures = {seed: summarize_seed(validator_count, seed)[1] for seed in range(seed_count)}
    assert {seed: failure for seed, failure in failures.items() if failure} == {}


def test_records_that_never_resume_are_caught(monkeypatch):
    monkeypatch.setattr(RoundActivity, "get_resume_time_ms", lambda self, now_ms: now_ms + 1)
    monkeypatch.setattr(pool.RecordPool, "update_postponed_records", lambda self: None)
    assert any("no progress" in (summarize_seed(4, seed)[1] or "") for seed in range(100))
