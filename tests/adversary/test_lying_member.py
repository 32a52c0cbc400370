"""The generator against a real cluster: the product passes every check, and each planted bug fails one."""

import pytest

from tests.adversary.catalog import MESSAGE_TYPES
from tests.adversary.checks import ViolationError
from tests.adversary.planted_bugs import PLANTED_BUGS
from tests.adversary.run import start_run
from tests.support.faulty_servers import count_faults

MAX_CYCLE_COUNT = 8


def test_promises_hold_with_a_lying_member(tmp_path):
    with start_run(tmp_path / "cluster", seed=0, cycle_count=1) as run:
        run.run_cycle()
        print(run.format_report())
        counts = run.read_report()["counts"]
    assert counts.keys() == MESSAGE_TYPES.keys()
    for label in ("record.EditRecord", "record.ProposalRecord", "record.SecretSharesRecord"):
        assert counts[label].get("committed") and counts[label].get("refused"), label


@pytest.mark.parametrize("name", PLANTED_BUGS)
def test_generator_finds_planted_bug(tmp_path, name):
    with start_run(tmp_path / "cluster", seed=0, cycle_count=3, planted_bug=name) as run:
        with pytest.raises(ViolationError, match=f"^({PLANTED_BUGS[name][0]})"):
            for _ in range(MAX_CYCLE_COUNT):
                run.run_cycle()
        if name == "pending_generation_blocked":
            # With this bug a slow rotation is a violation too, so the liar must have taken a pending key.
            assert count_faults(run.cluster, *run.cluster.list_names("validator"))
