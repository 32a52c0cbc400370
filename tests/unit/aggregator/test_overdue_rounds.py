"""When a closed round is overdue, and how its committees grow."""

import pytest

from fedvault.aggregation import partitions
from fedvault.aggregation.partitions import compute_overdue_seconds, plan_partitions
from fedvault.coordination.overdue import OverdueTimer
from fedvault.errors import RefusedError
from fedvault.formats.requests import ReportAbsence, ReportOverdue
from fedvault.services.validator import absences
from tests.support.consortium import create_genesis, get_key
from tests.support.ledger_scenario import Scenario
from tests.unit.network.support import run_async


def test_each_overdue_record_only_appends_twice_as_many_standbys():
    genesis = create_genesis(40, aggregator_count=40, slice_count=40)
    plans = [plan_partitions(genesis, genesis.config, (), count) for count in range(5)]
    for versions in zip(*plans, strict=True):
        assert len({item.slices for item in versions}) == 1
        assert [item.committee for item in versions] == [
            versions[-1].committee[:size] for size in (5, 8, 14, 26, 40)
        ]


@pytest.mark.parametrize(("aggregator_count", "megabytes"), [(5, 2400), (40, 300)])
def test_timeout_includes_three_times_a_machines_reads(aggregator_count, megabytes):
    genesis = create_genesis(40, aggregator_count=aggregator_count, slice_count=460)
    assert compute_overdue_seconds(genesis, genesis.config) == pytest.approx(30 + 3 * megabytes / 125, abs=1)


def test_timer_starts_at_the_close_and_again_at_each_overdue_record():
    scenario, commit_times = Scenario(16, aggregator_count=16), []
    consortium, timer = scenario.consortium, OverdueTimer(scenario.consortium.genesis)
    for now in range(1000):
        if now == 100:
            scenario.commit(consortium.create_close(scenario.ledger.head))
        elif now == 110:
            scenario.commit(consortium.create_decision(scenario.ledger.head))
        elif report := timer.find_due_report(scenario.state, scenario.config, now):
            scenario.commit(consortium.create_overdue(scenario.ledger.head, report.count))
            commit_times.append(now)
        timer.observe_state(scenario.state, now)
    assert commit_times == [131, 162, 193]


@run_async
async def test_validator_votes_only_by_its_own_timer_and_probe(monkeypatch):
    async def answer_probe(*arguments):
        return True

    monkeypatch.setattr(absences, "is_aggregator_ready", answer_probe)
    scenario, sender = Scenario(8, aggregator_count=8), get_key("member-01", "aggregator").public_key
    voter = absences.AbsenceVoter(scenario.ledger, get_key("member-00", "validator"))
    scenario.commit(scenario.consortium.create_close(scenario.ledger.head))
    voter.notify_commit()
    assert await voter.answer_report(sender, ReportOverdue(1, 1)) is None
    monkeypatch.setattr(partitions, "OVERDUE_SECONDS", -1)
    for report in (ReportOverdue(1, 2), ReportOverdue(2, 1), ReportAbsence(1, "member-02")):
        assert await voter.answer_report(sender, report) is None
    vote = await voter.answer_report(sender, ReportOverdue(1, 1))
    assert vote.signature == scenario.consortium.create_overdue(scenario.ledger.head).votes.signatures[0]
    with pytest.raises(RefusedError):
        await voter.answer_report(get_key("member-01", "validator").public_key, ReportOverdue(1, 1))
    await voter.close()
