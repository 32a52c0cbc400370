"""Behaviors of faulty aggregators, for `faulty_servers`."""

import asyncio
import dataclasses
import errno
import logging
import os
from itertools import product
from pathlib import Path

from msgspec.structs import replace

from fedvault.aggregation import partitions
from fedvault.aggregation.outcome import Assessment, decide_outcome
from fedvault.coordination import inputs, jobs, unmasking
from fedvault.coordination.coordinator import Coordinator
from fedvault.errors import UnavailableError
from fedvault.formats.aggregator_requests import (
    InputMeasurement,
    PartitionAttestation,
    SignedFailure,
    SignedManifest,
)
from fedvault.formats.blobs import Receipt
from fedvault.formats.encoding import Tag
from fedvault.formats.model_requests import PullModelShard
from fedvault.formats.state import RoundState
from fedvault.formats.statements import MemberSignature
from fedvault.services import workers
from fedvault.services.aggregator import absences, round_workers, service, slice_store
from fedvault.services.aggregator.distribution import ModelServer
from fedvault.services.aggregator.input_reader import InputReader
from fedvault.services.aggregator.publication import ModelPublisher
from fedvault.services.aggregator.readers import AttemptReader
from fedvault.services.aggregator.round_runner import RoundRunner
from fedvault.services.aggregator.workspace import ModelSlice, Workspace
from tests.support.faulty_servers import capture_arguments, record_fault, wrap_method


def _forge_reports(forge):
    """Send `forge(coordinator, report, sign)` in place of each report, or nothing if that is None."""
    arguments = capture_arguments(Coordinator, "__init__")

    def sign(tag, value):
        return arguments["key"].sign(tag, arguments["genesis"].consortium_id, value)

    @wrap_method(Coordinator, "poll")
    def poll(original, coordinator, now):
        effects = original(coordinator, now)
        forged = [(machine, forge(coordinator, report, sign)) for machine, report in effects.reports]
        if forged != effects.reports:
            record_fault()
        return effects._replace(reports=[(machine, report) for machine, report in forged if report])


def _replace_in_partitions(report, **changes):
    return replace(report, partitions=tuple(replace(item, **changes) for item in report.partitions))


def attest_wrong_model():
    """Flip a bit in every slice, and attest and serve the result. Sign no other model's manifest."""

    def flip_bit(elements):
        elements = elements.copy()
        elements.view("<u4")[-1] ^= 1
        return elements

    wrap_method(Workspace, "compute_elements")(lambda original, *arguments: flip_bit(original(*arguments)))

    @wrap_method(Workspace, "unmask_sum")
    def unmask_sum(original, *arguments):
        unmasked = original(*arguments)
        return dataclasses.replace(unmasked, elements=flip_bit(unmasked.elements))

    @wrap_method(RoundRunner, "run_job")
    def run_job(original, runner, job):
        rows = [item.row for item in runner.list_published_slices().values()]
        if isinstance(job, jobs.DescribeModel) and not (rows and rows[0] in job.hashes):
            return asyncio.sleep(0.05)
        return original(runner, job)

    @_forge_reports
    def record_attestation(coordinator, report, sign):
        if any(item.attestation for item in report.partitions):
            record_fault()
        return report


def _change_unmasked_slices(change):
    @wrap_method(Workspace, "unmask_sum")
    def unmask_sum(original, *arguments):
        record_fault()
        return change(original(*arguments))


def attest_wrong_sum():
    """Attest and serve a masked round's slices with other elements."""
    _change_unmasked_slices(lambda item: dataclasses.replace(item, elements=item.elements + 1))


def attest_oversized_sum():
    """Attest the right slices of a masked round with a square sum that would fail it."""
    _change_unmasked_slices(lambda item: dataclasses.replace(item, square_sum=2**90))


def sign_failures():
    """Claim to lack the seeds of a masked round, and sign its failure in place of its manifest."""

    @_forge_reports
    def forge(coordinator, report, sign):
        if not coordinator.view.state.decision:
            return report
        signature = sign(Tag.ROUND_FAILURE, coordinator.view.create_failure_claim("missing_seed"))
        failure = SignedFailure("missing_seed", signature)
        return replace(report, signed_manifest=None, lacks_seeds=True, signed_failure=failure)


def shorten_seed_timeout():
    """For a correct aggregator."""
    unmasking.SEED_TIMEOUT_SECONDS = 2.0
    wrap_method(unmasking.Unmasking, "observe_time")(
        lambda original, *arguments: record_fault() or original(*arguments)
    )


def attest_wrong_manifest():
    """Attest the right partitions, and a manifest with another fingerprint."""

    @_forge_reports
    def forge(coordinator, report, sign):
        if report.signed_manifest is None or report.signed_manifest.manifest.model is None:
            return report
        manifest = report.signed_manifest.manifest
        manifest = replace(manifest, model=replace(manifest.model, fingerprint=bytes(32)))
        return replace(report, signed_manifest=SignedManifest(manifest, sign(Tag.ATTESTATION, manifest)))

    _skip_jobs(jobs.CertifyModel)


def _attest_own_decision(coordinator, report, sign):
    """No correct aggregator measures this input set, so the norms are invented."""
    if not (view := coordinator.view).is_closed:
        return report
    assessments = dict.fromkeys(view.members, Assessment(1.0))
    decision = decide_outcome(view.round, view.round_config, assessments).create_manifest(None)
    return replace(
        report,
        decision_signature=sign(Tag.DECISION, decision),
        signed_manifest=SignedManifest(decision, sign(Tag.ATTESTATION, decision)),
    )


def omit_input():
    _forge_reports(_attest_own_decision)
    wrap_method(RoundState, "get_input_set")(lambda original, state: original(state)[:3])


def omit_input_without_certifying():
    """`omit_input` still follows the ledger's decision, and can certify the right model with its own key."""
    omit_input()
    _skip_jobs(jobs.CertifyModel)


def include_revoked_input():
    """Sign and attest an outcome with the revoked inputs, which no correct aggregator measures."""

    @_forge_reports
    def forge(coordinator, report, sign):
        view, decision = coordinator.view, coordinator.board.derive_decision(coordinator.inputs)
        if not (view.is_closed and decision and decision.inputs):
            return report
        revoked = [
            replace(decision.inputs[0], member=entry.member, fingerprint=entry.fingerprint)
            for entry in view.round.updates
            if entry not in view.round.get_input_set()
        ]
        if not revoked:
            return report
        decision = replace(decision, inputs=(*decision.inputs, *revoked))
        return replace(
            report,
            decision_signature=sign(Tag.DECISION, decision),
            signed_manifest=SignedManifest(decision, sign(Tag.ATTESTATION, decision)),
        )

    _skip_jobs(jobs.DescribeModel)


def report_wrong_measurements():
    """Report that the first input is invalid, and that each other one has a huge norm."""
    _forge_measurements(
        lambda index: InputMeasurement(None, (10.0**index,)) if index else InputMeasurement("non_finite")
    )


def report_wrong_projections():
    _forge_measurements(lambda index: InputMeasurement(None, (), bytes([index]) * 1024))


def _forge_measurements(create_measurement):
    @_forge_reports
    def forge(coordinator, report, sign):
        measurements = {
            member: create_measurement(index) for index, member in enumerate(coordinator.view.members)
        }
        view, partitions = coordinator.view, []
        rows = view.encode_measurements(measurements)
        for item in report.partitions:
            claim = view.create_measurement_claim(range(item.first_slice, item.end_slice), rows)
            partitions.append(
                replace(item, measurements=PartitionAttestation(rows, sign(Tag.MEASUREMENTS, claim)))
            )
        return replace(report, partitions=tuple(partitions))


def exclude_valid_input(member, reason):
    """Give the update of `member` that verdict, or fail to read it."""
    inputs.UNREADABLE_SECONDS = 0.0 if reason == "unreadable" else inputs.UNREADABLE_SECONDS

    @wrap_method(InputReader, "measure_input")
    async def measure_input(original, reader, job, view):
        if job.statement.member != member:
            return await original(reader, job, view)
        record_fault()
        if reason == "unreadable":
            raise UnavailableError("the aggregator claims that no holder answers")
        return InputMeasurement(reason)


def report_unreadable_inputs():
    @_forge_reports
    def forge(coordinator, report, sign):
        members = coordinator.view.members
        unreadable = {member: sign(Tag.EXCLUSION, (report.round_number, member)) for member in members}
        return _replace_in_partitions(report, unreadable=unreadable)


def _skip_jobs(*job_types):
    @wrap_method(RoundRunner, "run_job")
    def run_job(original, runner, job):
        return asyncio.Event().wait() if isinstance(job, job_types) else original(runner, job)


def stay_silent():
    """Answer every probe as ready, and report nothing."""
    _skip_jobs(jobs.SubmitRecord, jobs.CertifyModel)
    _forge_reports(lambda *arguments: None)


def shorten_absence_delays():
    """For a correct aggregator or validator."""
    absences.START_DELAY_SECONDS = 0.0


def shorten_overdue_timeout():
    """For a correct aggregator or validator."""
    partitions.OVERDUE_SECONDS = 2.0


def report_measurements_only(*receivers):
    """Send the right measurements to the organizations `receivers` alone, and sign nothing."""
    stop_after_measuring()

    @wrap_method(Coordinator, "poll")
    def poll(original, *arguments):
        effects = original(*arguments)
        return effects._replace(
            reports=[item for item in effects.reports if item[0].organization in receivers]
        )


def stop_computing():
    """Measure and sign the decision, and compute nothing, as with a hung worker."""
    _skip_jobs(jobs.ComputePartition)
    _forge_reports(lambda _, report, sign: replace(report, signed_manifest=None))


def stop_after_measuring():
    """Report the right measurements, so that the standbys leave the work to this machine, and no more."""
    _skip_jobs(jobs.ComputePartition, jobs.SubmitRecord, jobs.CertifyModel)
    _forge_reports(lambda _, report, sign: replace(report, decision_signature=None, signed_manifest=None))


def corrupt_chunks():
    """Attest the right model, and serve other bytes."""
    _skip_jobs(jobs.CertifyModel)

    @wrap_method(RoundRunner, "list_published_slices")
    def list_published_slices(original, runner):
        return {
            index: ModelSlice(memoryview(bytes(len(item.chunks))), item.row)
            for index, item in original(runner).items()
        }

    for name in ("read_slice", "read_shard"):
        wrap_method(ModelServer, name)(lambda original, *arguments: record_fault() or original(*arguments))


async def stall_call(*arguments):
    record_fault()
    await asyncio.Event().wait()


def stall_chunks():
    """Attest the right model, and answer no request for it."""
    _skip_jobs(jobs.CertifyModel)
    ModelServer.read_table = ModelServer.read_slice = ModelServer.read_shard = stall_call


def stall_publication():
    """Attest the right model, and ask no holder to store it."""
    ModelPublisher.certify_model = stall_call


def abuse_permits():
    """Ask every node to pull every shard: first with an invalid permit, then with a valid one."""

    async def request_pull(context, table, endpoint, shard_index, signed_index):
        value = (table.attested.manifest.round_number, signed_index, endpoint.public_key)
        permit = MemberSignature(context.home.name, context.sign(Tag.SHARD_PERMIT, value))
        await context.pool.call(endpoint, PullModelShard(table, shard_index, permit), Receipt)

    async def certify_model(publisher, table):
        record_fault()
        context = publisher.context
        config = context.ledger.head.config
        shard_count, nodes = config.storage.code.shard_count, config.nodes.values()
        for offset in (shard_count, 0):
            calls = [
                request_pull(context, table, node.endpoint, index, index + offset)
                for node, index in product(nodes, range(shard_count))
            ]
            await asyncio.gather(*calls, return_exceptions=True)

    ModelPublisher.certify_model = certify_model


def lose_storage_links(closed_address):
    """Reads reach no storage node directly. Nothing listens at `closed_address`."""

    @wrap_method(AttemptReader, "list_sources")
    def list_sources(original, *arguments):
        record_fault()
        sources = original(*arguments)
        return [source._replace(peer=replace(source.peer, address=closed_address)) for source in sources]


def limit_slice_memory(byte_count, trigger_path):
    """Keep `byte_count` bytes of slices in memory. The disk is full while `trigger_path` exists."""
    slice_store.MAX_MEMORY_BYTES = int(byte_count)

    @wrap_method(os, "pwrite")
    def pwrite(original, *arguments):
        record_fault()
        if Path(trigger_path).exists():
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        return original(*arguments)


def corrupt_first_spilled_slice():
    """Spill every slice. Each worker's first write to its file has a flipped bit."""
    slice_store.MAX_MEMORY_BYTES, masks = 0, [1]

    @wrap_method(os, "pwrite")
    def pwrite(original, descriptor, data, offset):
        record_fault()
        return original(descriptor, bytes([data[0] ^ (masks.pop() if masks else 0)]) + data[1:], offset)


def hold_jobs(directory):
    """Log each finished job. A job starts only while `directory` has no file with the name of its class."""

    @wrap_method(RoundRunner, "run_job")
    async def run_job(original, runner, job):
        path = Path(directory, type(job).__name__)
        if path.exists():
            record_fault()
        while path.exists():
            await asyncio.sleep(0.05)
        await original(runner, job)
        logging.getLogger("fedvault.faults").info("finished job %s", path.name)


def use_every_worker():
    """For a correct aggregator: split even a small update among three workers."""
    service.compute_worker_count, round_workers.TARGET_REQUEST_BYTES = lambda process_count: 3, 1

    @wrap_method(Workspace, "add_update")
    def add_update(original, *arguments):
        record_fault()
        logging.getLogger("fedvault.faults").info("measured in pid=%s", os.getpid())
        return original(*arguments)


def shorten_hung_timeout():
    """For a correct aggregator."""
    workers.HUNG_SECONDS = 2.0


def withhold_stripes(directory):
    """Like `hold_jobs`, and serve no other aggregator what this one has read."""
    hold_jobs(directory)
    RoundRunner.find_table = lambda *arguments: None


def exclude_at_once(directory):
    """Like `hold_jobs`, and an input counts as unreadable after its first failed read."""
    hold_jobs(directory)
    inputs.UNREADABLE_SECONDS = inputs.OUTAGE_SECONDS = 0.0


def count_finished_jobs(cluster, name, job_type):
    """Return how many jobs of `job_type` the process has finished under `hold_jobs`."""
    return cluster.read_log(name).count(f"finished job {job_type.__name__}")
