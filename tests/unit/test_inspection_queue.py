"""The order in which an inspector runs the jobs of its inspections."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedvault.formats.inspector_requests import ExpansionResult
from fedvault.masking.inspection import project_masks
from fedvault.services.inspector.expansion import Expander, Inspection
from tests.support.masked_arithmetic import MaskedArithmetic, create_config

JOB_COUNT = 2


class ManualWorker:
    """Runs a call only in `finish_call`."""

    def __init__(self):
        self.jobs, self._call = [], None

    def submit_call(self, function, job):
        assert self._call is None
        self.jobs.append(job)
        self._call = function, job, asyncio.get_running_loop().create_future()
        return self._call[2]

    async def finish_call(self, error=None):
        await asyncio.sleep(0)
        (function, job, future), self._call = self._call, None
        future.set_exception(error) if error else future.set_result(function(None, job))
        await asyncio.sleep(0)


@pytest.fixture(scope="module")
def create_inspection():
    round_ = MaskedArithmetic(*create_config([1] * 5, (2**21 + 5,)))
    submissions = [round_.mask_update(name, round_.create_update(0)) for name in round_.names]

    def create(index, *, is_valid=True, **options):
        fingerprint, masking, seeds, _ = submissions[index]
        masking = masking if is_valid else replace(masking, projection=bytes(len(masking.projection)))
        statement = SimpleNamespace(member=round_.names[index], fingerprint=fingerprint, masking=masking)
        return Inspection(round_.parameters, statement, seeds, **options)

    return create


def test_standby_work_follows_the_other_senders_and_precedes_second_challenges(create_inspection):
    async def run():
        expander = Expander([worker := ManualWorker()])
        options = [{"is_standby": True}, {"earlier_count": 1}, {}, {"is_standby": True}, {}]
        inspections = [create_inspection(index, **item) for index, item in enumerate(options)]
        challenges = [item.unassigned_jobs[0].challenge for item in inspections]
        completion = asyncio.gather(*map(expander.complete_inspection, inspections))
        for _ in range(JOB_COUNT * len(inspections)):
            await worker.finish_call()
        await completion
        assert [challenges.index(job.challenge) for job in worker.jobs] == [0, 2, 2, 4, 4, 3, 3, 0, 1, 1]
        assert [item.find_refusal() for item in inspections] == [None] * 5

    asyncio.run(run())


def test_cancelled_inspection_starts_no_job_and_keeps_its_progress_and_position(create_inspection):
    async def run():
        expander = Expander([worker := ManualWorker()])
        first, second = create_inspection(0), create_inspection(1)
        expected_jobs = [first.unassigned_jobs[0], second.unassigned_jobs[0]]
        expected_jobs += [first.unassigned_jobs[1], second.unassigned_jobs[1]]
        task = asyncio.create_task(expander.complete_inspection(first))
        await asyncio.sleep(0)
        task.cancel()
        await asyncio.wait([task])
        await worker.finish_call()
        assert (len(worker.jobs), expander.pending_count) == (1, 0)
        completion = asyncio.gather(*map(expander.complete_inspection, (second, first)))
        for _ in range(3):
            await worker.finish_call()
        await completion
        assert (worker.jobs, first.find_refusal()) == (expected_jobs, None)

    asyncio.run(run())


def test_failed_job_fails_the_request_and_is_repeated_by_the_next(create_inspection):
    async def run():
        expander, inspection = Expander([worker := ManualWorker()]), create_inspection(0)
        task = asyncio.create_task(expander.complete_inspection(inspection))
        await worker.finish_call(MemoryError())
        with pytest.raises(MemoryError):
            await task
        task = asyncio.create_task(expander.complete_inspection(inspection))
        for _ in range(JOB_COUNT):
            await worker.finish_call()
        await task
        assert inspection.find_refusal() is None

    asyncio.run(run())


def create_result(job):
    return ExpansionResult(job.challenge, job.first_index, project_masks(job))


@pytest.mark.parametrize("is_late", [False, True])
def test_job_of_a_silent_machine_is_assigned_again_and_counts_once(create_inspection, is_late):
    async def run():
        expander, inspection = Expander([]), create_inspection(0)
        task = asyncio.create_task(expander.complete_inspection(inspection))
        lost_job, job = [await expander.exchange_job(None) for _ in range(JOB_COUNT)]
        assert await expander.exchange_job(create_result(job)) == lost_job
        assert not task.done()
        results = [create_result(lost_job)] * (1 + is_late)
        exchanges = [asyncio.create_task(expander.exchange_job(result)) for result in results]
        await task
        assert inspection.find_refusal() is None and not any(item.done() for item in exchanges)

    asyncio.run(run())


@pytest.mark.parametrize("is_valid", [True, False])
@pytest.mark.parametrize("index_offset", [0, 1000])
def test_only_local_results_refuse_an_update(create_inspection, is_valid, index_offset):
    async def run():
        expander = Expander([worker := ManualWorker()])
        inspection = create_inspection(0, is_valid=is_valid)
        task = asyncio.create_task(expander.complete_inspection(inspection))
        await asyncio.sleep(0)
        job = await expander.exchange_job(None)
        result = ExpansionResult(job.challenge, job.first_index + index_offset, project_masks(job)[::-1])
        exchanges = []
        for _ in range(1 + JOB_COUNT):
            exchanges.append(asyncio.create_task(expander.exchange_job(result)))
            await worker.finish_call()
            await asyncio.sleep(0.01)
        await task
        exchanges.append(asyncio.create_task(expander.exchange_job(result)))
        await asyncio.sleep(0)
        assert (inspection.find_refusal() is None) == is_valid
        assert not any(item.done() and item.result() for item in exchanges)

    asyncio.run(run())


def test_late_result_counts_only_for_the_inspection_of_its_challenge(create_inspection):
    async def run():
        expander, first, second = Expander([]), create_inspection(0), create_inspection(1)
        task = asyncio.create_task(expander.complete_inspection(first))
        late_job = await expander.exchange_job(None)
        task.cancel()
        await asyncio.wait([task])
        task = asyncio.create_task(expander.complete_inspection(second))
        job = await expander.exchange_job(None)
        await expander.exchange_job(create_result(late_job))
        assert job.first_index == late_job.first_index
        assert (first.projections, second.projections) == ({job.first_index: project_masks(late_job)}, {})

    asyncio.run(run())
