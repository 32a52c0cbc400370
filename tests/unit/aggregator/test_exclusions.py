"""When a correct machine signs the exclusion of an input. With two liars, one such signature is a verdict."""

import math

import pytest
from msgspec.structs import replace

from fedvault.coordination import jobs
from fedvault.formats.encoding import Tag
from tests.support.consortium import get_key
from tests.support.coordinated_round import Round, find_signature_time

MEMBER = "member-00"
# The timeouts of docs/limits.md. An import of the product's constants would accept any value.
UNREADABLE_SECONDS, RECOVERY_SECONDS, OUTAGE_SECONDS, DECIDED_INPUT_SECONDS = 15, 75, 300, 300


def create_round_with_two_liars(member_count):
    """The liars sign the exclusion of every input, and read nothing."""
    current = Round(member_count)
    signatures = {
        machine: {
            member: get_key(machine.organization, "aggregator").sign(
                Tag.EXCLUSION, current.consortium.consortium_id, (1, member)
            )
            for member in current.updates
        }
        for machine in current.committee[:2]
    }

    def change_report(sender, receiver, report):
        items = (
            replace(item, unreadable=signatures.get(sender, item.unreadable)) for item in report.partitions
        )
        return replace(report, partitions=tuple(items))

    current.change_report = change_report
    current.is_stalled = lambda machine, job: machine in signatures and isinstance(job, jobs.ReadInput)
    return current


@pytest.mark.parametrize("cause", ["slow_reads", "slow_restarts"])
def test_no_input_is_excluded_while_the_reads_succeed_one_by_one_after_an_outage(cause):
    current = create_round_with_two_liars(12)
    end_times = {member: 25 + 10 * index for index, member in enumerate(current.updates)}
    is_liars_read = current.is_stalled

    def is_slow_read(job):
        return isinstance(job, jobs.ReadInput) and 25 <= current.now < end_times[job.statement.member]

    current.is_unreadable = lambda machine, member: current.now < end_times[member]
    if cause == "slow_reads":
        current.is_stalled = lambda machine, job: is_liars_read(machine, job) or is_slow_read(job)
    current.close()
    assert current.run(OUTAGE_SECONDS).excluded == ()


@pytest.mark.parametrize(("member_count", "interval_seconds"), [(12, 24), (40, 6.8)])
def test_no_input_is_excluded_while_a_store_restarts_for_almost_the_long_timeout(
    member_count, interval_seconds
):
    current = create_round_with_two_liars(member_count)
    end_times = {member: 25 + interval_seconds * index for index, member in enumerate(current.updates)}
    current.is_unreadable = lambda machine, member: current.now < end_times[member]
    current.close()
    assert current.run(OUTAGE_SECONDS, step_seconds=1).excluded == ()


@pytest.mark.parametrize(
    ("outage_seconds", "expected_seconds"),
    [(5, 5 + RECOVERY_SECONDS), (200, 200 + RECOVERY_SECONDS), (290, OUTAGE_SECONDS)],
)
def test_input_that_stays_lost_after_an_outage_is_excluded_after_the_long_timeout(
    outage_seconds, expected_seconds
):
    current = create_round_with_two_liars(5)
    current.is_unreadable = lambda machine, member: current.now < outage_seconds or member == MEMBER
    current.close()
    assert current.run(expected_seconds) is None
    assert current.run(10).unreadable_members == (MEMBER,)


def test_failures_before_the_close_do_not_count():
    current = create_round_with_two_liars(5)
    current.is_unreadable = lambda machine, member: member == MEMBER and current.now < 60 + UNREADABLE_SECONDS
    current.run(60)
    current.close()
    assert current.run().excluded == ()


@pytest.mark.parametrize(
    ("get_outcome", "expected"),
    [
        pytest.param(lambda job, start: (start, start), 16, id="refusing_holders"),
        pytest.param(lambda job, start: (start + 20 * (not job.uses_peers), start), 41, id="silent_holders"),
        pytest.param(lambda job, start: (max(start, 50),) * 2, 66, id="first_attempt_is_queued"),
        pytest.param(lambda job, start: (math.inf if start else 50, start), None, id="retry_still_runs"),
        pytest.param(
            lambda job, start: (math.inf if job.uses_peers else start, start), None, id="peer_sends"
        ),
    ],
)
def test_signature_needs_failed_attempts_that_began_after_the_timeout(get_outcome, expected):
    assert find_signature_time(get_outcome) == expected


def restart_aggregators_after_decision():
    current = Round()
    current.is_stalled = lambda machine, job: isinstance(job, jobs.ComputePartition)
    current.close()
    assert current.run(5) is None and current.decision
    current.coordinators = {machine: current.create_coordinator(machine) for machine in current.committee}
    current.is_stalled = lambda machine, job: False
    current.is_unreadable = lambda machine, member: member == MEMBER
    assert current.run(DECIDED_INPUT_SECONDS, step_seconds=1) is None and current.ledger.head.state.decision
    return current


def test_round_ends_if_a_decided_input_is_lost_while_the_aggregators_restart():
    current = restart_aggregators_after_decision()
    parent = current.ledger.head.state.round.parent
    assert current.run(10) is None
    assert (current.ledger.head.state.round.number, current.ledger.head.state.round.parent) == (2, parent)


def test_decided_round_gets_its_model_if_the_holders_return_before_the_timeout():
    current = restart_aggregators_after_decision()
    current.is_unreadable = lambda machine, member: False
    assert current.run().inputs == current.decision.inputs


def test_lost_input_is_excluded_while_two_aggregators_are_down():
    current = Round()
    current.coordinators = {machine: current.coordinators[machine] for machine in current.committee[:3]}
    current.is_unreadable = lambda machine, member: member == MEMBER
    current.close()
    assert current.run().unreadable_members == (MEMBER,)
