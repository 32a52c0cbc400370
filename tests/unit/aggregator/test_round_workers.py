"""Which worker has which slices, and so how many requests each holder gets for an update."""

from collections import Counter
from unittest.mock import MagicMock

import pytest

from fedvault.services.aggregator import round_workers
from fedvault.services.aggregator.round_workers import RoundWorkers, assign_slices
from fedvault.services.aggregator.worker_reads import split_runs
from tests.support.coordinated_round import Round

ACTIVE, FIRST_STANDBY, SECOND_STANDBY = range(31, 77), range(15, 31), range(15)


def list_runs(worker_indexes, group):
    """Return the ranges of `group` that the workers request."""
    parts = ([index for index in group if worker_indexes[index] == worker] for worker in range(8))
    return [run for part in parts for run in split_runs(part)]


@pytest.mark.parametrize(("worker_count", "expected_count"), [(1, 1), (3, 3), (8, 5)])
def test_active_slices_are_split_evenly_into_requests_of_the_target_size(worker_count, expected_count):
    worker_indexes = assign_slices([ACTIVE, FIRST_STANDBY, SECOND_STANDBY], worker_count, 9)
    runs = list_runs(worker_indexes, ACTIVE)
    assert [index for run in runs for index in run] == list(ACTIVE) and len(runs) == expected_count
    assert max(map(len, runs)) - min(map(len, runs)) <= 1
    assert set(worker_indexes.values()) == set(range(expected_count))


def test_standby_slices_are_spread_over_the_workers_with_active_ones():
    worker_indexes = assign_slices([ACTIVE, FIRST_STANDBY, SECOND_STANDBY], 8, 9)
    assert [len(list_runs(worker_indexes, group)) for group in (FIRST_STANDBY, SECOND_STANDBY)] == [2, 2]
    assert sorted(Counter(worker_indexes.values()).values()) == [9, 16, 17, 17, 18]


def test_small_share_uses_one_worker():
    assert Counter(assign_slices([range(6), range(6, 8), range(8, 10)], 8, 9).values()) == {0: 10}


def test_slices_of_an_outdated_job_get_a_worker():
    current = Round(6)
    view = current.coordinators[current.committee[0]].view
    own_partitions, view.own_partitions = view.own_partitions, []
    workers = RoundWorkers([MagicMock(), MagicMock()], view)
    workers.add_slices(own_partitions[0].slices, view)
    assert workers.split_slices(own_partitions[0].slices) == {0: list(own_partitions[0].slices)}


def test_slices_at_both_ends_of_the_ring_are_two_requests():
    assert split_runs([0, 1, 74, 75, 76]) == [range(2), range(74, 77)]


@pytest.mark.parametrize(
    ("trainer_count", "expected_megabytes", "expected_worker_count"), [(5, 320, 5), (12, 768, 8)]
)
def test_memory_of_a_round_follows_its_trainers(
    monkeypatch, trainer_count, expected_megabytes, expected_worker_count
):
    """Every worker gets a call, so one that hangs is noticed."""
    monkeypatch.setattr(round_workers, "TARGET_REQUEST_BYTES", 1)
    current, workers = Round(trainer_count, slice_count=40), [MagicMock() for _ in range(8)]
    assigned = RoundWorkers(workers, current.coordinators[current.committee[0]].view).split_slices(range(40))
    assert len(assigned) == expected_worker_count
    assert [item.submit_call.call_args_list[0].args[-1] for item in workers] == [
        expected_megabytes * 10**6
    ] * 8
