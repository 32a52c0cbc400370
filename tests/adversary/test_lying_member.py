"""The generator against a real cluster: the product passes every check, and each planted bug fails one."""

import pytest

from tests.adversary.catalog import MESSAGE_TYPES
from tests.adversary.checks import ViolationError
from tests.adversary.planted_bugs import PLANTED_BUGS
from tests.adversary.run import start_run
from tests.support.faulty_servers import count_faults
from tests.support.storage import get_gauge

COVERED_LABELS = ("record.EditRecord", "record.ProposalRecord", "record.SecretSharesRecord")


def has_coverage(counts):
    labels = {label for label, (channel, _) in MESSAGE_TYPES.items() if channel != "inspector"}
    return counts.keys() >= labels and all(
        counts[label].get("committed") and counts[label].get("refused") for label in COVERED_LABELS
    )


def test_promises_hold_with_a_lying_member(tmp_path):
    with start_run(tmp_path / "cluster", "random", seed=0) as run:
        run.run_cycle(has_coverage)
        print(run.format_report())
        assert has_coverage(run.read_report()["counts"])
        nodes = [process.name for process in run.checker.honest_processes if process.role == "storage"]
        assert any(get_gauge(run.cluster, name, "relay_sent_bytes_total") for name in nodes)


def has_masked_coverage(counts):
    return counts.keys() == MESSAGE_TYPES.keys() and all(
        counts[label].get(outcome) and counts[label].get("refused")
        for label, outcome in (
            ("record.MaskedUpdateRecord", "committed"),
            ("inspector.InspectUpdate", "accepted"),
        )
    )


def test_promises_hold_in_masked_rounds_with_a_lying_member(tmp_path):
    with start_run(tmp_path / "cluster", "random", seed=0, members_aggregate=True, is_masked=True) as run:
        try:
            run.run_cycle(has_masked_coverage)
        finally:
            # After a timeout of the coverage, only the counts show what is missing.
            print(run.format_report())


def test_promises_hold_in_a_sweep(tmp_path):
    with start_run(tmp_path / "cluster", "sweep", seed=0) as run:
        run.run_cycle()
        print(run.format_report())
        attacks = run.read_report()["attacks"]
    assert "UpdateRecord" in {held_type for held_type, _, _ in attacks}


@pytest.mark.parametrize("name", PLANTED_BUGS)
def test_generator_finds_planted_bug(tmp_path, name):
    with start_run(tmp_path / "cluster", "sweep", seed=0, planted_bug=name) as run:
        with pytest.raises(ViolationError, match=f"^({PLANTED_BUGS[name][0]})") as violation:
            run.run_cycle()
        print(violation.value, run.format_report(), sep="\n")
        if name == "pending_generation_blocked":
            # With this bug a slow rotation is a violation too, so the liar must have taken a pending key.
            assert count_faults(run.cluster, *(process.name for process in run.checker.honest_processes))
