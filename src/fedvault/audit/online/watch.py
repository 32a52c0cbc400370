"""The continuous audit: replay each round as it ends, and sign the result on the ledger.

The ledger has the auditor's earlier results, so the watch keeps no state of its own.
"""

import math
import time
from collections.abc import Coroutine, Iterator
from contextlib import suppress
from typing import Any, NamedTuple, TypeVar

from fedvault.audit.anchors import list_upgrades
from fedvault.audit.checks import Check, CheckError
from fedvault.audit.online.backlog import Backlog
from fedvault.audit.online.live import LiveCluster
from fedvault.audit.online.readers import Readers
from fedvault.audit.online.replay import replay_rounds
from fedvault.audit.payloads import MIN_PARALLEL_BYTES, compute_round_bytes
from fedvault.audit.reports import RoundReport
from fedvault.client import results
from fedvault.client.api import Client
from fedvault.client.queries.audit_results import list_audits
from fedvault.client.queries.tasks import list_task_heads
from fedvault.client.session import Session
from fedvault.errors import FedvaultError, RefusedError, UnavailableError
from fedvault.formats.audits import (
    AUDIT_RESULTS,
    MAX_DETAIL_BYTES,
    READABLE_EXCLUSION_PREFIX,
    Audit,
    AuditEntry,
    AuditRecord,
    AuditResult,
)
from fedvault.formats.encoding import Tag, shorten_text
from fedvault.formats.records import Record
from fedvault.formats.round_ids import build_round_id
from fedvault.formats.state import State
from fedvault.ledger.training.audits import get_auditor_keys, get_rollback_prefix, list_model_disputes
from fedvault.ledger.training.retractions import find_rollback_index
from fedvault.remote.ledger_client import Head
from fedvault.remote.task_history import find_first_masked_round
from fedvault.runtime.tasks import wait_at_most

T = TypeVar("T")

# Only these checks test what the aggregators signed. The others fail for a damaged read.
DISPUTED_CHECKS = (Check.EXCLUSIONS, Check.CLIP_FACTORS, Check.MODEL)


class Finding(NamedTuple):
    """The result of one attempt. With `needs_retry`, a later attempt may give a final one."""

    result: AuditResult
    detail: str = ""
    needs_retry: bool = False


def assess_report(report: RoundReport) -> Finding:
    """Return the finding for a replay that passed.

    Holders can return at any time, so a read after the round neither confirms nor disproves an exclusion as
    unreadable. The result is then incomplete, with a detail that raises an alert.
    """
    unread = [
        item.member
        for item in report.excluded
        if (item.reason, item.status) == ("corrupt_payload", "attested")
    ]
    if readable := [repr(item.member) for item in report.excluded if item.status == "readable"]:
        return Finding("incomplete", READABLE_EXCLUSION_PREFIX + ", ".join(readable), bool(unread))
    if unread:
        return Finding("incomplete", f"cannot read the excluded update of {unread[0]!r}", needs_retry=True)
    if report.failure:
        # A failed round publishes no seed, because its sum may come from a lie.
        return Finding("incomplete", f"the decision is correct, but no replay can verify {report.failure}")
    for erasure in report.erased:
        if erasure.unverified:
            return Finding("incomplete", f"the update of {erasure.member!r} is erased")
    return Finding("confirmed", "the stored model is unreadable" * report.is_model_unreadable)


def find_restored_dispute(state: State, task: str, audit: results.Audit) -> Finding | None:
    """Return the repetition of `audit`, a dispute from version 2, if its model is restored without it.

    In that version, a rollback deleted the disputes of the models that it abandoned.
    """
    number, rollbacks = audit.round_number, state.list_rollbacks(task)
    is_restored = find_rollback_index(rollbacks, number) is None and any(
        item.restored_round < number <= item.ended_round for item in rollbacks
    )
    disputes = list_model_disputes(state, build_round_id(task, number))
    if is_restored and all(item.auditor != audit.auditor for item in disputes):
        return Finding("disputed", get_rollback_prefix(rollbacks[-1].ledger_index) + audit.detail)
    return None


def _is_superseded(submitted: Record, committed: Record) -> bool:
    """Return whether `committed` is the same auditor's result for the round, and at least as final."""
    assert isinstance(submitted, AuditRecord)
    return (
        isinstance(committed, AuditRecord)
        and (committed.round_id, committed.member) == (submitted.round_id, submitted.member)
        and AUDIT_RESULTS.index(committed.audit.result) >= AUDIT_RESULTS.index(submitted.audit.result)
    )


def _create_signer_error(name: str) -> RefusedError:
    return RefusedError(
        f"{name!r} is not an active auditor or a task's replayer, and only those sign results"
    )


def _get_own_key(session: Session, head: Head) -> bytes:
    """The ledger decides whether a member may sign for a task, which may have finished."""
    name = session.home.name
    member = head.config.active_members.get(name)
    if (public_key := member.client_key if member else get_auditor_keys(head.config).get(name)) is None:
        raise _create_signer_error(name)
    return public_key


async def sign_result(session: Session, task: str, round_number: int, finding: Finding) -> results.Audit:
    """Return the auditor's result that is in force once `finding` has been submitted."""
    public_key = _get_own_key(session, await session.ledger.read_barrier())
    key = session.home.load_signing_key("client", public_key)
    detail = shorten_text(finding.detail, MAX_DETAIL_BYTES)
    audit = Audit(build_round_id(task, round_number), session.home.name, finding.result, detail)
    record = AuditRecord(audit, key.sign(Tag.AUDIT, session.genesis.consortium_id, audit))
    try:
        proof = await session.ledger.submit_record(record, _is_superseded)
    except RefusedError:
        # The refusal came after a read barrier, so the head has any rotation that outdated the signature.
        if _get_own_key(session, session.ledger.head) == public_key:
            raise
        return await sign_result(session, task, round_number, finding)
    assert isinstance(proof.record, AuditRecord)
    return results.Audit.from_entry(AuditEntry(proof.record.audit, proof.ledger_index))


class Watcher:
    """An auditor's loop that replays ended rounds and signs the results.

    Audits `task`, or else every task, from `first_round` on. `client` selects the task `default`. A member
    audits only the masked rounds of the tasks whose replayer it is.
    """

    def __init__(
        self,
        client: Client,
        task: str | None,
        first_round: int,
        worker_count: int | None,
        timeout: float | None,
    ) -> None:
        self._client, self._ledger = client, client.session.ledger
        self._task, self._first_round, self._worker_count = task, first_round, worker_count
        self._deadline = math.inf if timeout is None else time.monotonic() + timeout
        # The task that has waited longest is first.
        self._backlogs: dict[str, Backlog] = {}
        self._heads: dict[str, Head] = {}
        self._listed_record_count = -1
        # The auditor's disputes from before the last upgrade, each with its task.
        self._earlier_disputes: list[tuple[str, results.Audit]] = []

    def _get_timeout(self) -> float | None:
        return None if self._deadline == math.inf else max(self._deadline - time.monotonic(), 0.0)

    def _run(self, operation: Coroutine[Any, Any, T]) -> T:
        return self._client.run(operation, self._get_timeout())

    async def _update_tasks(self, head: Head) -> None:
        """A task may have started and finished during one replay, and have left no trace in the config."""
        _get_own_key(self._client.session, head)
        if head.state.record_count == self._listed_record_count:
            return
        name = self._client.home.name
        task_heads = {
            item.state.task: item
            for item in await list_task_heads(self._ledger, head)
            if self._task in (None, item.state.task) and name in get_auditor_keys(item.config)
        }
        if not task_heads:
            raise _create_signer_error(name)
        self._backlogs = {task: item for task, item in self._backlogs.items() if task in task_heads}
        for task, task_head in task_heads.items():
            # A task that finished without a model 0 has nothing to audit.
            if task_head.state.is_finished and task_head.state.round.parent is None:
                continue
            if task not in self._backlogs:
                first_round = self._first_round
                if name in head.config.members_by_name:
                    if not task_head.round_config.is_masked:
                        continue
                    first_round = await find_first_masked_round(self._ledger, task_head, first_round)
                rounds = range(first_round, task_head.state.round.number)
                audits = await list_audits(self._ledger, head, task, rounds)
                own = [item for item in audits if item.auditor == name]
                self._backlogs[task] = Backlog(
                    rounds.start, rounds.stop, {item.round_number: item.result for item in own}
                )
                if upgrades := list_upgrades(self._ledger.genesis, self._ledger.verifier.epoch_proofs):
                    earlier = (item for item in own if item.ledger_index < upgrades[-1].first_index)
                    self._earlier_disputes += ((task, item) for item in earlier if item.result == "disputed")
            self._heads[task] = task_head
        self._listed_record_count = head.state.record_count

    def _select_round(self) -> tuple[str, int] | None:
        selections = [
            (task, selection)
            for task, backlog in self._backlogs.items()
            if (selection := backlog.select_round(self._heads[task].state.round.number, time.monotonic()))
        ]
        if not selections:
            return None
        task, (_, round_number) = min(selections, key=lambda item: item[1][0])
        self._backlogs[task] = self._backlogs.pop(task)
        return task, round_number

    def _replay_round(self, head: Head, round_number: int) -> Finding:
        """Each replay has its own client and workers, so a waiting watch holds no payload's memory."""
        home, task = self._client.home, head.state.task
        is_small = compute_round_bytes(home.genesis, head.config) < MIN_PARALLEL_BYTES
        try:
            with (
                Readers(home, 1 if is_small else self._worker_count, task, retries=False) as readers,
                Client(home.directory, task=task) as client,
            ):
                # A read-only home has no cache of the current addresses.
                addresses = self._ledger.validators.list_addresses()
                client.session.ledger.validators.set_bootstrap_addresses(addresses)
                cluster = LiveCluster(client, total_timeout=self._get_timeout())
                (report,) = replay_rounds(cluster, readers, round_number, round_number).rounds
        except (FedvaultError, OSError) as error:
            if isinstance(error, CheckError) and error.check in DISPUTED_CHECKS:
                return Finding("disputed", str(error))
            return Finding("incomplete", str(error), needs_retry=True)
        return assess_report(report)

    async def _wait_for_work(self) -> None:
        retry_time = min((backlog.next_retry_time for backlog in self._backlogs.values()), default=math.inf)
        timeout = None if retry_time == math.inf else max(retry_time - time.monotonic(), 0.0)
        await wait_at_most(self._ledger.wait_for_head(self._ledger.head.header.height + 1), timeout)

    def _audit_round(self, task: str, round_number: int, *, retries: bool) -> results.Audit:
        finding = self._replay_round(self._heads[task], round_number)
        if self._get_timeout() == 0:
            raise UnavailableError(f"timeout during the replay of round {round_number}", "timeout")
        audit = self._run(sign_result(self._client.session, task, round_number, finding))
        needs_retry = retries and finding.needs_retry and audit.result == "incomplete"
        self._backlogs[task].record_attempt(round_number, time.monotonic(), needs_retry=needs_retry)
        return audit

    def _repeat_restored_disputes(self) -> Iterator[tuple[str, results.Audit]]:
        for task, audit in list(self._earlier_disputes):
            if finding := find_restored_dispute(self._ledger.head.state, task, audit):
                self._earlier_disputes.remove((task, audit))
                yield task, self._run(sign_result(self._client.session, task, audit.round_number, finding))

    def iterate_results(self, *, waits: bool) -> Iterator[tuple[str, results.Audit]]:
        """Yield the task and the result of each attempt, with `waits` until the timeout.

        Otherwise try each ended round once, and raise UnavailableError at the timeout.
        """
        if self._task:
            self._run(self._ledger.for_task(self._task).open_task())
        self._run(self._update_tasks(self._run(self._ledger.read_barrier())))
        yield from self._repeat_restored_disputes()
        while not waits and (selection := self._select_round()):
            yield selection[0], self._audit_round(*selection, retries=False)
        # A failed replay is a finding, and every other call retries, so only the timeout raises this.
        with suppress(UnavailableError):
            while waits:
                if selection := self._select_round():
                    yield selection[0], self._audit_round(*selection, retries=True)
                else:
                    self._run(self._wait_for_work())
                self._run(self._update_tasks(self._ledger.head))
                yield from self._repeat_restored_disputes()
