"""Rounds on a temporary cluster, followed by a conflict, a revocation, node failures and an offline audit."""

import math
import time
from concurrent.futures import Executor, as_completed
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import click
import numpy as np
from msgspec.structs import replace

from fedvault.adapters.payload import PayloadLayout
from fedvault.audit.online.export import export_rounds
from fedvault.audit.online.live import LiveCluster
from fedvault.audit.online.readers import Readers
from fedvault.audit.online.replay import replay_rounds
from fedvault.audit.reports import RoundsReport
from fedvault.audit.verify import verify_export
from fedvault.cli.demo.workers import kill_workers, run_member, start_workers
from fedvault.cli.output import escape_text, format_bytes, is_json_mode, show_progress
from fedvault.client.api import Client
from fedvault.client.results import Model
from fedvault.errors import IntegrityError, RefusedError
from fedvault.formats.config import Privacy
from fedvault.formats.genesis import Genesis
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.founding.settings import AggregationSettings, RoundSettings
from fedvault.home.directory import read_genesis
from fedvault.local_cluster import control, reference
from fedvault.local_cluster.creation import count_ports, create_cluster, create_default_settings
from fedvault.local_cluster.directory import TIMEOUT_FACTOR_VARIABLE, ClusterDirectory
from fedvault.local_cluster.model_check import check_round_model
from fedvault.local_cluster.ports import reserve_ports
from fedvault.local_cluster.resources import check_resources
from fedvault.local_cluster.synthetic import generate_update, load_layout
from fedvault.local_cluster.temporary import create_guarded_directory
from fedvault.masking.sender import get_words
from fedvault.remote.blob_lookup import locate_blob
from fedvault.runtime.host_resources import count_usable_cores

MAX_WORKER_COUNT = 8
# One machine does the work of all members, which can take longer than the default deadline.
DEADLINE_SECONDS = 3600.0
# Independent values exceed this many standard deviations of their correlation once in 10**11 runs.
MAX_CORRELATION_SIGMAS = 7
CONFLICTING_INDEX, REVOKING_INDEX = 0, 1


@dataclass(frozen=True)
class DemoOptions:
    member_count: int
    round_count: int
    privacy: Privacy
    layout: Path | None
    directory: Path | None
    keep_running: bool
    timeout: float


def _print_line(text: str = "") -> None:
    click.echo(escape_text(text), err=is_json_mode())


def _require(condition: bool, expectation: str) -> None:
    if not condition:
        raise IntegrityError(f"the demo expected that {expectation}")


class _Scenario:
    def __init__(self, cluster: ClusterDirectory, auditor: Client, workers: Executor, timeout: float) -> None:
        self.cluster, self.auditor, self.workers, self.timeout = cluster, auditor, workers, timeout
        self.genesis = auditor.home.genesis
        self.members = [member.name for member in self.genesis.config.members]

    def _generate_update(self, parent: Model, member: str, seed_offset: int = 0) -> reference.Tensors:
        member_index = self.members.index(member) + seed_offset
        return generate_update(self.genesis.spec, parent.tensors, member_index, parent.next_round)

    def _submit_conflict(self, parent: Model) -> None:
        member, round_number = self.members[CONFLICTING_INDEX], parent.next_round
        with Client(self.cluster.get_member_home(member), task=DEFAULT_TASK) as client:
            client.submit_update(self._generate_update(parent, member), parent=parent, timeout=self.timeout)
            second_update = self._generate_update(parent, member, seed_offset=len(self.members))
            try:
                client.submit_update(second_update, round_number, timeout=self.timeout, skip_checks=True)
            except RefusedError as error:
                _require(error.code == "conflict", f"the refusal is a conflict, not: {error}")
            else:
                _require(False, f"the second update of {member} is refused")

    def _submit_and_revoke(self, parent: Model) -> None:
        member, round_number = self.members[REVOKING_INDEX], parent.next_round
        with Client(self.cluster.get_member_home(member), task=DEFAULT_TASK) as client:
            client.submit_update(self._generate_update(parent, member), parent=parent, timeout=self.timeout)
            client.revoke_update(round_number, "trained on the wrong data set", timeout=self.timeout)

    def _replay_round(self, model: Model) -> None:
        number, start_time = model.round_number, time.monotonic()
        with show_progress(f"Round {number}: replaying"), Readers(self.auditor.home) as readers:
            report = replay_rounds(LiveCluster(self.auditor, self.timeout), readers, number, number)
        _require(report.fingerprint == model.fingerprint, "the replay reproduces the model's fingerprint")
        _print_line(
            f"  The auditor replayed it bit for bit from the masked updates "
            f"in {time.monotonic() - start_time:.1f} s"
        )

    def run_round(self, parent: Model, has_incidents: bool) -> Model:
        round_number, start_time = parent.next_round, time.monotonic()
        homes = dict(enumerate(map(self.cluster.get_member_home, self.members)))
        senders = list(self.members)
        with show_progress(f"Round {round_number}: saved updates") as report:
            if has_incidents:
                self._submit_conflict(parent)
                self._submit_and_revoke(parent)
                del homes[CONFLICTING_INDEX], homes[REVOKING_INDEX], senders[REVOKING_INDEX]
            futures = [
                self.workers.submit(run_member, home, index, round_number, self.timeout)
                for index, home in homes.items()
            ]
            for saved_count, future in enumerate(as_completed(futures), len(self.members) - len(homes) + 1):
                future.result()
                report(saved_count, len(self.members))
        saved_time = time.monotonic()
        model = self.auditor.wait_for_model(round_number, self.timeout)
        _print_line(
            f"Round {round_number}: {len(self.members)} updates saved in {saved_time - start_time:.1f} s; "
            f"model {model.fingerprint[:16]} certified and read {time.monotonic() - saved_time:.1f} s later"
        )
        config = self.genesis.config
        check_round_model(config, parent, model, senders, partial(self._generate_update, parent))
        _print_line(
            f"  It equals a float64 computation over its {len(model.manifest.inputs)} inputs, within "
            f"{'the rounding of the masked words' if config.is_masked else 'float32 rounding'}"
        )
        if config.is_masked:
            self._replay_round(model)
        return model

    def show_incidents(self, model: Model) -> None:
        sender, revoker = self.members[CONFLICTING_INDEX], self.members[REVOKING_INDEX]
        evidence = self.auditor.list_evidence(timeout=self.timeout)
        actual = [(item.kind, item.member, item.round_number) for item in evidence]
        _require(
            actual == [("conflicting_updates", sender, model.round_number)], f"only {sender} has evidence"
        )
        _print_line(
            f"Conflict: {sender} signed a second update for round {model.round_number}. It was refused, "
            f"and the evidence is at ledger index {evidence[0].ledger_index}"
        )
        updates = self.auditor.get_round(model.round_number, timeout=self.timeout).updates
        revoked = {item.member: item.revoked_index for item in updates if item.revoked_index is not None}
        _require(list(revoked) == [revoker], f"only {revoker} has a revocation")
        _print_line(
            f"Revocation: {revoker} revoked its update at ledger index {revoked[revoker]}, "
            "and the model leaves it out"
        )

    def read_without_holders(self, parent: Model) -> list[str]:
        """Kill the holders of an update's first data shards, so that the read must decode. Return them."""
        member, config = self.members[-1], self.genesis.config
        location = locate_blob(self.auditor.session.ledger, parent.next_round, member)
        holders = self.auditor.run(location, self.timeout)[1].holders
        killed = [config.nodes[node_id].name for node_id in holders[: config.storage.code.parity_shards]]
        stored = self.auditor.get_update(parent.next_round, member, timeout=self.timeout)
        control.stop_processes(self.cluster, killed, grace_seconds=0)
        update = self.auditor.get_update(parent.next_round, member, timeout=self.timeout)
        if config.is_masked:
            is_equal = update.payload == stored.payload
        else:
            sent = self._generate_update(parent, member)
            is_equal = all(update.tensors[name].tobytes() == item.tobytes() for name, item in sent.items())
        _require(is_equal, f"the update of {member} is read as it was sent")
        _print_line(
            f"Node loss: with {len(killed)} of its {len(holders)} holders killed, the update of {member} "
            "reads back bit for bit"
        )
        return killed

    def check_bundle_is_masked(self, bundle: Path, parent: Model, model: Model) -> None:
        """Show that no input in `bundle` is correlated with the delta that its sender generated."""
        layout = PayloadLayout(parent.spec, "float32")
        parent_elements, count = layout.get_elements(parent.payload), parent.spec.element_count
        for item in model.manifest.inputs:
            (path,) = bundle.rglob(f"{item.fingerprint}*")
            words = get_words(path.read_bytes(), count).view(np.int32)
            sent = self._generate_update(parent, item.member)
            delta = np.concatenate([tensor.reshape(-1) for tensor in sent.values()]) - parent_elements
            correlation = np.corrcoef(words, delta)[0, 1]
            is_masked = abs(correlation) < MAX_CORRELATION_SIGMAS / math.sqrt(count)
            _require(is_masked, f"the update of {item.member} is masked, but it has {correlation=}")
        _print_line(
            f"Privacy: the bundle has {len(model.manifest.inputs)} masked inputs, "
            "and none is correlated with the update that it hides"
        )


def _verify_offline(cluster: ClusterDirectory, bundle: Path, model: Model, is_stopped: bool) -> None:
    report = verify_export(bundle, read_genesis(cluster.genesis_path))
    is_equal = isinstance(report, RoundsReport) and report.fingerprint == model.fingerprint
    _require(is_equal, "the audit reproduces the model's fingerprint")
    _print_line(
        f"Audit: {'with the cluster stopped, ' if is_stopped else ''}round {model.round_number} was verified "
        f"offline from its bundle and genesis.json, and model {model.fingerprint[:16]} recomputed bit for bit"
    )


def _start_cluster(directory: Path, options: DemoOptions, worker_count: int) -> Genesis:
    rounds, start_time = RoundSettings(deadline_seconds=DEADLINE_SECONDS), time.monotonic()
    settings = replace(
        create_default_settings(options.member_count),
        rounds=rounds,
        aggregation=AggregationSettings(privacy=options.privacy),
    )
    with reserve_ports(count_ports(settings)) as base_port, show_progress("Ready processes") as report:
        genesis = create_cluster(directory, settings, *load_layout(options.layout), base_port)
        check_resources(genesis, directory, options.round_count, worker_count)
        # An aggregator's timeouts assume that its member has a core of its own.
        timeout_factor = max(1, options.member_count / count_usable_cores())
        control.start_processes(
            ClusterDirectory(directory),
            timeout=options.timeout,
            environment={TIMEOUT_FACTOR_VARIABLE: str(timeout_factor)},
            report_progress=report,
        )
    config, code = genesis.config, genesis.config.storage.code
    _print_line(
        f"Started {len(config.members)} validators, {len(config.nodes)} storage nodes, "
        f"{len(config.aggregators)} aggregators and {len(config.active_inspectors)} inspectors "
        f"in {time.monotonic() - start_time:.1f} s"
    )
    _print_line(
        f"Each update has {format_bytes(genesis.update_length)}, and is "
        f"{'masked, ' * config.is_masked}encrypted and coded into "
        f"{code.data_shards}+{code.parity_shards} shards; "
        f"{worker_count} members submit at a time"
    )
    return genesis


def run_demo(options: DemoOptions) -> dict[str, Any]:
    """Return the demo's JSON result. Raise IntegrityError if any promise does not hold."""
    worker_count = min(count_usable_cores(), options.member_count, MAX_WORKER_COUNT)
    with ExitStack() as stack:
        # The workers fork before this process has threads or the guard's pipe, and end before the cleanup.
        workers = stack.enter_context(start_workers(worker_count))
        directory = stack.enter_context(create_guarded_directory(options.directory, options.keep_running))
        stack.callback(kill_workers)
        _print_line(f"Founding a consortium of {options.member_count} members in {directory}")
        _start_cluster(directory, options, worker_count)
        cluster, bundle, manifests = ClusterDirectory(directory), directory / "bundle", []
        with Client(cluster.auditor_home, task=DEFAULT_TASK) as auditor:
            scenario = _Scenario(cluster, auditor, workers, options.timeout)
            parent = model = auditor.get_model(0, timeout=options.timeout)
            _print_line()
            for round_number in range(1, options.round_count + 1):
                parent, model = model, scenario.run_round(model, round_number == options.round_count)
                manifests.append(model.manifest.to_json())
            _print_line()
            scenario.show_incidents(model)
            killed = scenario.read_without_holders(parent)
            with show_progress("Exporting the audit bundle"), Readers(auditor.home) as readers:
                export_rounds(
                    LiveCluster(auditor, options.timeout),
                    readers,
                    model.round_number,
                    model.round_number,
                    bundle,
                )
        if options.privacy == "masked":
            scenario.check_bundle_is_masked(bundle, parent, model)
        if options.keep_running:
            control.start_processes(cluster, killed, timeout=options.timeout)
        else:
            control.stop_processes(cluster)
        with show_progress("Verifying the audit bundle"):
            _verify_offline(cluster, bundle, model, is_stopped=not options.keep_running)
    _print_line()
    if options.keep_running:
        _print_line(f"The cluster is running. Try: fedvault round show 1 --home {cluster.auditor_home}")
        _print_line(f"To end it: fedvault cluster stop {directory}")
    else:
        _print_line("Every check passed. The processes and their data are removed.")
    return {"models": manifests, "directory": str(cluster.directory) if options.keep_running else None}
