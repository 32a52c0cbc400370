"""An aggregator machine: the simulated driver of a production Coordinator for each round."""

import math
from collections import Counter
from functools import partial

from fedvault.aggregation.partitions import Machine
from fedvault.coordination import jobs
from fedvault.coordination.coordinator import Coordinator
from fedvault.coordination.measurements import combine_measurements
from fedvault.coordination.overdue import OverdueTimer
from fedvault.coordination.probes import compute_probe_delay, select_probed_aggregator
from fedvault.errors import RefusedError, UnavailableError
from fedvault.formats.aggregator_requests import InputMeasurement
from fedvault.formats.round_records import ModelRecord
from fedvault.services.aggregator.publication import APPROVAL_TIMEOUT_SECONDS
from fedvault.transfers.link_limit import TrafficClass
from fedvault.transfers.scheduler import UPLOAD, Job, Source
from tests.simulation.rounds.payloads import compute_rows, describe_model, get_rows
from tests.simulation.rounds.reads import WAIT_SECONDS, read_blob, read_from_peers
from tests.simulation.rounds.runtime import Process, sleep
from tests.simulation.rounds.transfers import Transfers

POLL_DELAY_SECONDS = 0.02
RETRY_SECONDS = 0.5
CHECK_INTERVAL_SECONDS = 1.0
MAX_COMPUTE_SECONDS = 0.1


class RoundRunner:
    """One round on one machine. `read_counts` has the completed reads by (statement, slices)."""

    def __init__(self, process):
        simulation = process.simulation
        self._process, self._simulation, self._checker = process, simulation, simulation.checker
        self.coordinator = Coordinator(simulation.genesis, process.key, process.machine, process.head)
        self.read_counts, self._results = Counter(), {}
        self._completed_reads = set()
        self._tasks, self._priorities, self._located = {}, {}, set()
        self._poll_time, self._is_stopped = math.inf, False
        self.request_poll()

    def stop(self):
        self._is_stopped = True
        for task in self._tasks.values():
            task.cancel()

    def request_poll(self, delay=POLL_DELAY_SECONDS):
        if (time := self._process.clock.now + delay) < self._poll_time:
            self._poll_time = time
            self._process.schedule_call(delay, self._poll_coordinator, time)

    def _poll_coordinator(self, time):
        if self._is_stopped or time != self._poll_time:
            return
        process, self._poll_time = self._process, math.inf
        effects = self.coordinator.poll(process.clock.now)
        self.request_poll(effects.deadline - process.clock.now + POLL_DELAY_SECONDS)
        for machine, report in effects.reports:
            process.send_report(process.network.servers[machine.get_endpoint(process.head.config)], report)
        running = {job: task for job, task in self._tasks.items() if not task.is_done}
        self._priorities = {job: job.priority for job in effects.jobs if isinstance(job, jobs.ReadInput)}
        self._checker.check_reads(process, self._priorities, running)
        self._tasks = {
            job: running.pop(job, None) or process.start_task(self._run_once(job))
            for job in dict.fromkeys(effects.jobs)
        }
        for task in running.values():
            task.cancel()
        process.notify_waiters()

    def find_chunks(self, slices):
        """Return the chunks of `slices` if the coordinator has published them."""
        for computed, rows in self._results:
            is_covered = slices.start in computed and slices[-1] in computed
            if is_covered and self.coordinator.get_published_rows(computed) == rows:
                return get_rows(rows, slices, computed.start)
        return None

    def may_compute(self, slice_index):
        return not self.coordinator.is_decided or any(
            isinstance(job, jobs.ComputePartition) and slice_index in job.slices for job in self._tasks
        )

    async def _read_input(self, job):
        process, inputs = self._process, self.coordinator.inputs
        update = self._simulation.updates[job.statement.blob]
        key, request_times = (job.statement.member, job.slices), [process.clock.now]
        if process.member in self._simulation.idle_aggregators:
            raise UnavailableError("the disk is full")
        try:
            await process.read_update(
                job,
                self.coordinator.view,
                lambda: self._priorities[job],
                lambda: job.statement not in self._located,
                lambda: request_times.append(process.clock.now),
            )
        except UnavailableError:
            self._simulation.write_trace(process, "cannot read", *key, "from peers" * job.uses_peers)
            return inputs.add_read_failure(job, process.clock.now, process.clock.now - request_times[-1])
        assert job not in self._completed_reads, f"{process} reads the same slices again"
        self._completed_reads.add(job)
        self.read_counts[job.statement, job.slices] += 1
        self._checker.observe_read(process, job)
        parts = (
            InputMeasurement(update.verdicts.get(index), (update.square_sums[index],)) for index in job.slices
        )
        inputs.add_measurement(job, combine_measurements(parts))

    async def _compute_slices(self, job, statements):
        for statement in statements:
            assert self.read_counts[statement, job.slices], (
                f"{self._process} uses slices that it has not read"
            )
        await sleep(self._simulation.generator.uniform(0, MAX_COMPUTE_SECONDS))

    def _approve_holders(self, header, holders):
        self._checker.observe_holders(self._process, header, holders)
        self.coordinator.approve_holders(holders)
        self.request_poll()

    async def _store_model(self, blob):
        """Return the holders. A node takes at most one shard."""
        geometry, ranking = self._simulation.model_geometry, self._process.rank_holders(blob.header)

        def list_sources(job):
            used = {source.peer for source in job.tried}
            peer = next((node.endpoint for node in ranking if node.endpoint not in used), None)
            return [Source(index, peer) for index in range(geometry.shard_count) if peer]

        job = Job(geometry.shard_count, geometry.shard_bytes, list_sources, uses_link=False)
        return await self._process.uploads.run_job(
            job, lambda node, source: node.pull_shard(blob, source.part)
        )

    async def _create_model_record(self, attested):
        process, model = self._process, attested.manifest.model
        if model is None:
            return ModelRecord(attested, ())
        holders = await self._store_model(model.blob)
        self._approve_holders(model.blob.header, holders)
        publish = partial(process.publish_manifest, self.coordinator, attested, holders)
        await process.wait_until(publish, APPROVAL_TIMEOUT_SECONDS)
        if (published := publish()) is None:
            raise UnavailableError("the holders lack approvals")
        self._simulation.counters[type(published).__name__] += 1
        return ModelRecord(
            published, self._simulation.consortium.create_receipts(process.head, model.blob, holders)
        )

    async def _run_job(self, job):
        process, coordinator, view = self._process, self.coordinator, self.coordinator.view
        head, number = process.head, view.round.number
        match job:
            case jobs.LocateInput(member):
                await process.network.transmit_bytes(self._simulation.ledger, process)
                self._located.add(statement := self._checker.statements[number][member])
                coordinator.inputs.add_certified(statement)
                process.downloads.request_poll()
            case jobs.ReadInput():
                await self._read_input(job)
            case jobs.SumInputs():
                await self._compute_slices(job, job.added + job.removed)
                coordinator.add_sum(job)
            case jobs.FetchDecision():
                await process.network.transmit_bytes(self._simulation.ledger, process)
                coordinator.add_decision(self._checker.decisions[number])
            case jobs.ComputePartition():
                await self._compute_slices(job, job.statements)
                rows = compute_rows(job.decision, job.slices, [item.fingerprint for item in job.statements])
                self._results[job.slices, rows] = None
                coordinator.add_rows(job, rows, process.clock.now)
            case jobs.DescribeModel(hashes):
                model = describe_model(view.genesis, view.model_header, view.model_key_generation, hashes)
                coordinator.add_model(job, model)
            case jobs.CertifyModel(table):
                self._checker.check_table(process, table)
                await process.submit_record(head, await self._create_model_record(table.attested))
                await sleep(RETRY_SECONDS)
            case jobs.SubmitRecord():
                await process.submit_record(head, job.record)
                await sleep(RETRY_SECONDS)
            case _:
                raise NotImplementedError(f"the simulator has no driver for {type(job).__name__}")

    async def _run_once(self, job):
        self._simulation.write_trace(self._process, "starts", type(job).__name__, getattr(job, "slices", ""))
        try:
            await self._run_job(job)
        except UnavailableError:
            await sleep(RETRY_SECONDS)
        self.request_poll()


class Aggregator(Process):
    """A simulated aggregator machine.

    `runners` has the current round and the one before it. A restart loses both.
    """

    is_correct = True

    def __init__(self, simulation, machine, key, link):
        name = f"{machine.organization}-aggregator-{machine.machine_index}"
        super().__init__(simulation, name, machine.organization, link)
        self.machine, self.key, self.runners = machine, key, {}

    def start(self):
        super().start()
        self.downloads = Transfers(self, traffic_class=TrafficClass.ROUND)
        self.uploads = Transfers(self, UPLOAD)
        self.start_task(self._report_absences())
        self.start_task(self._report_overdue_rounds())

    def stop(self):
        super().stop()
        self.runners = {}

    def observe_head(self):
        if runner := self.runners.get(number := self.head.state.round.number):
            runner.coordinator.set_head(self.head)
            return runner.request_poll()
        self.runners = dict(list(self.runners.items())[-1:])
        for runner in self.runners.values():
            runner.stop()
            self.simulation.checker.check_memory(self, runner.coordinator)
            self.start_task(self._submit_round_evidence(runner.coordinator))
        self.runners[number] = RoundRunner(self)

    async def _submit_round_evidence(self, coordinator):
        await sleep(RETRY_SECONDS)
        records = {record.attestation.member: record for record in coordinator.iterate_evidence()}
        for member, record in records.items():
            self.simulation.checker.check_accusation(member)
            self.start_task(self.simulation.ledger.submit_record(self, record))

    async def _report_absences(self):
        while True:
            await self.wait_until(lambda: self.head and self.head.state.round.phase == "closed")
            number, close_time = self.head.state.round.number, self.clock.now
            while True:
                await sleep(compute_probe_delay(self.clock.now - close_time))
                if self.head.state.round.number != number:
                    break
                self._report_absent_neighbors(number)

    def _report_absent_neighbors(self, number):
        ledger, results = self.simulation.ledger, {}
        while name := select_probed_aggregator(self.head, self.member, results):
            results[name] = ledger.is_aggregator_ready(self, name)
            if not results[name]:
                self.start_task(ledger.report_absence(self, number, name))

    async def _report_overdue_rounds(self):
        timer = OverdueTimer(self.simulation.genesis)
        await self.wait_until(lambda: self.head)
        while True:
            await sleep(CHECK_INTERVAL_SECONDS)
            timer.observe_state(self.head.state, self.clock.now)
            if report := timer.find_due_report(self.head.state, self.head.config, self.clock.now):
                await self.simulation.ledger.report_overdue(self, report)

    async def read_update(self, job, view, get_priority, is_uploading, on_request):
        blob = job.statement.blob
        if job.uses_peers:
            peers = [machine.get_endpoint(view.config) for machine in view.list_peers(job.slices.start)]
            await read_from_peers(self, blob, peers, job.slices, get_priority)
        else:
            holders = self.simulation.updates[blob].holders
            await read_blob(self, blob, holders, job.slices, get_priority, is_uploading, on_request)

    async def read_retained_stripe(self, blob, stripes):
        """Only a completed read leaves stripes here. A real machine also has those of a failed one."""
        runner = self.head and self.runners.get(self.head.state.round.number)
        if not runner or not any(
            statement.blob == blob and all(index in slices for index in stripes)
            for statement, slices in runner.read_counts
        ):
            raise RefusedError(f"{self} lacks stripes={stripes}")

    def rank_holders(self, header):
        return self.simulation.rank_nodes(header)

    def publish_manifest(self, coordinator, attested, holders):
        return coordinator.publish_manifest(attested, holders)

    async def submit_record(self, head, record):
        error = await self.simulation.ledger.submit_record(self, record)
        assert error is None or self.simulation.ledger.head is not head, (
            f"the ledger refuses the {type(record).__name__} of {self} at its own head: {error}"
        )

    def send_report(self, receiver, report):
        self.simulation.checker.check_report(self, report)
        self.network.send_message(self, receiver, receiver.add_report, self.member, report)

    def add_report(self, organization, report):
        if (runner := self.runners.get(report.round_number)) and organization in self.head.config.aggregators:
            runner.coordinator.add_report(Machine(organization, report.machine_index), report)
            runner.request_poll()

    def add_announcement(self, statement):
        if (runner := self.runners.get(statement.round_number)) and not runner.coordinator.view.is_closed:
            runner.coordinator.inputs.add_announced(statement)
            runner.request_poll()

    async def _wait_for_round_result(self, number, get_result, is_expected):
        def is_settled():
            runner = self.runners.get(number)
            return max(self.runners, default=0) > number or (
                runner and (get_result(runner) or not is_expected(runner))
            )

        await self.wait_until(is_settled, WAIT_SECONDS)
        if number not in self.runners or (result := get_result(self.runners[number])) is None:
            raise RefusedError(f"{self} lacks that part of the model of round {number}")
        return result

    async def read_table(self, number):
        table = await self._wait_for_round_result(number, lambda runner: runner.coordinator.model_table, bool)
        self.simulation.checker.check_table(self, table)
        return table

    async def read_chunks(self, number, slices):
        rows = await self._wait_for_round_result(
            number, lambda runner: runner.find_chunks(slices), lambda runner: runner.may_compute(slices.start)
        )
        self.simulation.checker.check_rows(self, number, slices, rows)
        return rows

    async def read_slice(self, reader_head, index):
        return await self.read_chunks(reader_head.state.round.number, range(index, index + 1))
