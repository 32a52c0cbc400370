"""The blocking Python API."""

import asyncio
import atexit
import dataclasses
import os
import threading
import time
from collections.abc import Callable, Coroutine, Mapping
from concurrent.futures import CancelledError, Future
from contextlib import ExitStack, closing, suppress
from contextvars import ContextVar
from pathlib import Path
from typing import Annotated, Any, ParamSpec, Self, TypeVar

from msgspec import Meta

from fedvault.client import evaluations, results, revocation, task_selection, training_rounds
from fedvault.client.downloads import blob_reads, model_reads
from fedvault.client.queries import audit_results, ledger_reads, progress, releases, round_times, tasks
from fedvault.client.session import Session
from fedvault.client.stage_log import run_with_stage_log
from fedvault.client.submitting import submission
from fedvault.client.submitting.pending_updates import read_pending_update
from fedvault.client.submitting.unchecked_submission import submit_unchecked_update
from fedvault.client.submitting.updates import NewUpdate, Origin
from fedvault.errors import InvalidInputError, UnavailableError
from fedvault.formats.config import Positive
from fedvault.formats.encoding import Unsigned
from fedvault.formats.round_ids import DEFAULT_TASK, build_round_id
from fedvault.formats.statements import MAX_REFERENCE_BYTES
from fedvault.home.directory import Home
from fedvault.home.outbox import remove_outdated_updates
from fedvault.home.training_log import TrainingLog
from fedvault.home.upgraded_submissions import convert_pending_directory, convert_submission_files
from fedvault.ledger.config_rules import check_name
from fedvault.runtime.arguments import Adapter, RoundNumber, TorchModule, check_arguments
from fedvault.runtime.dates import Date, convert_date
from fedvault.runtime.loop import FallbackExecutor, create_event_loop
from fedvault.runtime.tasks import cancel_tasks

P = ParamSpec("P")
T = TypeVar("T")

DEFAULT_TIMEOUT_SECONDS = 300.0
MAX_NAME_BYTES = 96

# On a thread of `call_async`: a future that is done once its caller no longer waits.
_caller_exit: ContextVar[Future[None] | None] = ContextVar("caller_exit", default=None)

_open_clients: set["Client"] = set()


@atexit.register
def _close_open_clients() -> None:
    """An event loop that wakes after the interpreter has finalized crashes the process (journal/214)."""
    for client in list(_open_clients):
        client.close()


def check_text(name: str, text: str, max_bytes: int) -> None:
    encoded = text.encode(errors="ignore")
    if len(encoded) > max_bytes or encoded.decode() != text:
        raise InvalidInputError(f"{name} must be valid text of at most {max_bytes} bytes in UTF-8")


class Client:
    """One home's access to the consortium. It keeps its connections, and several threads may share it.

    Every result is verified against the genesis. A method raises UnavailableError after `timeout` seconds;
    None waits without limit. `on_progress` is called, on another thread, with a description of each stage,
    and must not call the client.
    Rounds, updates and models are those of `task`: by default the one in FEDVAULT_TASK, or else `default`.
    A member that has been in several tasks signs nothing unless it names the task.
    `gateway` is "HOST:PORT[,...]", by default FEDVAULT_GATEWAY: the only addresses to which it connects.
    """

    @check_arguments
    def __init__(
        self,
        home: str | os.PathLike[str],
        on_progress: Callable[[str], None] | None = None,
        *,
        task: str | None = None,
        gateway: str | None = None,
    ) -> None:
        task = task_selection.find_named_task(task)
        self.task = DEFAULT_TASK if task is None else task
        check_name(self.task, "task")
        self.home = Home(Path(home).expanduser().absolute())
        self._on_progress = on_progress
        self._process_id = os.getpid()
        # No call is queued once `_is_closed` is set. A signal handler may close the client during a call.
        self._is_closed, self._queue_lock, self._close_lock = False, threading.RLock(), threading.RLock()
        self._loop, self._executor = create_event_loop(), FallbackExecutor()
        self._loop.set_default_executor(self._executor)
        self._thread = threading.Thread(target=self._run_loop, name="fedvault-client", daemon=True)
        self._thread.start()

        async def create_session() -> Session:
            return Session(self.home, task, gateway)

        try:
            self.session = self._queue_operation(create_session(), None).result()
        except BaseException:
            self._stop_loop()
            raise
        _open_clients.add(self)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _run_loop(self) -> None:
        while True:
            # asyncio gives these two exceptions to the task that raised them, and also ends the loop with
            # them.
            with suppress(SystemExit, KeyboardInterrupt):
                return self._loop.run_forever()

    def _check_usable(self, timeout: float | None) -> None:
        if os.getpid() != self._process_id:
            raise InvalidInputError(
                f"the client belongs to process {self._process_id}; create another Client after a fork"
            )
        if threading.current_thread() is self._thread:
            raise InvalidInputError("on_progress runs on the client's thread, and cannot call that client")
        if timeout is not None and not timeout >= 0:
            raise InvalidInputError(f"timeout={timeout} is not >= 0")

    def _stop_loop(self) -> None:
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        # A cancellation does not stop a thread, which may be writing in the home.
        self._executor.shutdown()
        self._loop.close()

    def close(self) -> None:
        """Close the connections, and finish all writes in the home.

        Calls on other threads are cancelled, and raise UnavailableError.
        """

        async def close_session() -> None:
            await self.session.close()
            await cancel_tasks(asyncio.all_tasks() - {asyncio.current_task()})
            if head := self.session.ledger.find_head():
                remove_outdated_updates(self.home, head.state.round)

        if os.getpid() != self._process_id:
            return
        self._check_usable(None)
        with self._close_lock:
            with self._queue_lock:
                was_closed, self._is_closed = self._is_closed, True
            if not was_closed:
                _open_clients.discard(self)
                try:
                    self._queue_operation(close_session(), None).result()
                finally:
                    self._stop_loop()

    def run(
        self,
        operation: Coroutine[Any, Any, T],
        timeout: float | None = DEFAULT_TIMEOUT_SECONDS,
        *,
        elapsed_seconds: float = 0.0,
    ) -> T:
        """Run a coroutine that uses `session` on the client's event loop.

        `elapsed_seconds` is the part of `timeout` that the call's earlier steps have used.
        """

        async def run_in_task() -> T:
            with closing(operation):
                await self.session.open_task()
                return await operation

        try:
            self._check_usable(timeout)
            with self._queue_lock:
                if self._is_closed:
                    raise InvalidInputError("the client is closed")
                future = self._queue_operation(run_in_task(), timeout, elapsed_seconds)
        except InvalidInputError:
            operation.close()
            raise
        if caller_exit := _caller_exit.get():
            caller_exit.add_done_callback(lambda _: future.cancel())
        try:
            return future.result()
        except CancelledError:
            if not self._is_closed:
                raise
            raise UnavailableError(
                "the client was closed during the call, which may still take effect"
            ) from None
        finally:
            future.cancel()

    def _queue_operation(
        self, operation: Coroutine[Any, Any, T], timeout: float | None, elapsed_seconds: float = 0.0
    ) -> Future[T]:
        return asyncio.run_coroutine_threadsafe(
            run_with_stage_log(operation, timeout, self._on_progress, elapsed_seconds), self._loop
        )

    async def call_async(self, method: Callable[P, T], /, *arguments: P.args, **options: P.kwargs) -> T:
        """Call a `method` of this client on a thread. Unlike with `asyncio.to_thread`, cancelling ends it."""
        caller_exit = Future[None]()
        token = _caller_exit.set(caller_exit)
        try:
            return await asyncio.to_thread(method, *arguments, **options)
        finally:
            _caller_exit.reset(token)
            caller_exit.set_result(None)

    @check_arguments
    def submit_update(
        self,
        adapter: Adapter | TorchModule,
        round_number: RoundNumber | None = None,
        *,
        parent: Adapter | results.Model | None = None,
        max_round: RoundNumber | None = None,
        reference: str = "",
        timeout: float | None = DEFAULT_TIMEOUT_SECONDS,
        skip_checks: bool = False,
    ) -> results.Certificate:
        """Return the certificate once `adapter` is saved. A retry with the same adapter is safe.

        If an earlier call has left another adapter pending for the round, that one is saved instead, and this
        call raises RefusedError with the code `conflict`.
        `adapter` is a PeftModel, whose config and base weights are checked, a directory or a mapping.
        `parent` is the global model that `adapter` was trained from. Until the task's first rollback,
        `round_number` can replace it. No round after `max_round` takes the update, even with that parent.
        `skip_checks` signs and sends what the client would refuse; a second update then becomes evidence.
        `reference`, such as the id of a data set, is signed with the update. Every organization can read it.
        """
        from fedvault.adapters.reader import open_payload
        from fedvault.client.submitting.update_inputs import copy_payload, read_parent

        if (round_number is None) == (parent is None):
            raise InvalidInputError("expected exactly one of round_number and parent")
        if max_round is not None and parent is None:
            raise InvalidInputError("max_round needs a parent")
        check_text("reference", reference, MAX_REFERENCE_BYTES)
        session, genesis = self.session, self.session.genesis
        session.needs_buffers = False
        start_time = time.monotonic()
        self.run(session.connect_holders(round_number), timeout)
        elapsed_seconds = time.monotonic() - start_time
        with ExitStack() as stack:
            try:
                parents, parent_payload = read_parent(session, parent)
                reader = open_payload(adapter, session.definition.spec, skip_checks=skip_checks)
                payload, slice_hashes = stack.enter_context(copy_payload(session, reader))
            except InvalidInputError as error:
                advice = tasks.describe_task_selection(session.ledger.head)
                raise InvalidInputError(f"{error}{advice}") from error
            parent_task = task_selection.find_parent_task(parent)
            origin = Origin(round_number, parents, parent_task, reference, max_round, parent_payload)
            update = NewUpdate(genesis, payload, origin, slice_hashes)
            return self._run_submission(update, timeout, elapsed_seconds, skip_checks=skip_checks)

    def _run_submission(
        self, update: NewUpdate, timeout: float | None, elapsed_seconds: float, *, skip_checks: bool = False
    ) -> results.Certificate:
        log, origin = TrainingLog(self.home, self.task), update.origin
        submit = submit_unchecked_update if skip_checks else submission.submit_update
        with log.record_attempt(update.fingerprint, origin.round_number, origin.parents):
            certificate = self.run(submit(self.session, update), timeout, elapsed_seconds=elapsed_seconds)
        log.record_saved_round(certificate.round_number)
        return certificate

    @check_arguments
    def finish_update(
        self, parent: results.Model, *, timeout: float | None = DEFAULT_TIMEOUT_SECONDS
    ) -> results.Certificate | None:
        """Submit the update that an earlier call has left pending for `parent.next_round`, if there is one.

        A restarted process calls this before it trains. It raises the errors of `submit_update`.
        """
        from fedvault.client.submitting.update_inputs import read_parent

        if parent.task != self.task:
            raise InvalidInputError(f"parent is of the task {parent.task!r}, expected {self.task!r}")
        round_id, fingerprint = (
            build_round_id(self.task, parent.next_round),
            bytes.fromhex(parent.fingerprint),
        )
        convert_submission_files(self.home)
        convert_pending_directory(self.home, round_id, fingerprint)
        if (update := read_pending_update(self.session, round_id, fingerprint, None)) is None:
            return None
        self.run(self.session.open_task(), timeout)
        update.origin = dataclasses.replace(
            update.origin, parent_payload=read_parent(self.session, parent)[1]
        )
        return self._run_submission(update, timeout, 0.0)

    def read_last_round(self) -> int:
        """Return the last round for which this home has uploaded an update or seen it saved; 0 if none."""
        log = TrainingLog(self.home, self.task)
        return max(log.read_saved_round() or 0, log.read_upload_round() or 0)

    @check_arguments
    def check_task_named(self, *, timeout: float | None = DEFAULT_TIMEOUT_SECONDS) -> None:
        """Raise InvalidInputError if this client names no task, and its member has been in several."""
        self.run(task_selection.check_task_named(self.session), timeout)

    @check_arguments
    def revoke_update(
        self, round_number: RoundNumber, reason: str, *, timeout: float | None = DEFAULT_TIMEOUT_SECONDS
    ) -> results.Revocation:
        """Withdraw this member's update. After the round's close, this changes no model."""
        check_text("reason", reason, revocation.MAX_REASON_BYTES)
        return self.run(revocation.revoke_update(self.session, round_number, reason), timeout)

    @check_arguments
    def get_model(
        self,
        round_number: RoundNumber | None = None,
        *,
        tag: str | None = None,
        at: Date | None = None,
        timeout: float | None = DEFAULT_TIMEOUT_SECONDS,
    ) -> results.Model:
        """Return the model of that round, with `tag`, or in force `at` a date.

        By default, return the one that the current round starts from.
        """
        if sum(value is not None for value in (round_number, tag, at)) > 1:
            raise InvalidInputError("expected at most one of round_number, tag and at")
        if at is not None:
            return self.run(
                round_times.fetch_model_at(self.session, convert_date(at, time.time()).end), timeout
            )
        if tag is not None:
            return self.run(releases.fetch_tagged_model(self.session, tag), timeout)
        if round_number is not None:
            return self.run(model_reads.fetch_model(self.session, round_number), timeout)
        model = self.run(model_reads.fetch_latest_model(self.session), timeout)
        if self.session.needs_buffers:
            with self._queue_lock:
                if not self._is_closed:
                    self._loop.call_soon_threadsafe(self.session.prepare_next_submission)
        return model

    @check_arguments
    def wait_for_model(self, round_number: RoundNumber, timeout: float | None = None) -> results.Model:
        """Wait until the round ends, and return its model. Raise RefusedError if it ends without one."""
        return self.run(model_reads.wait_for_model(self.session, round_number), timeout)

    @check_arguments
    def wait_for_parent(self, min_round: RoundNumber = 1, timeout: float | None = None) -> results.Model:
        """Wait until a round from `min_round` on expects this member's update; return the model to train.

        Once the task has finished, return its last model, which has `is_final`.
        """
        return self.run(training_rounds.wait_for_parent(self.session, min_round), timeout)

    @check_arguments
    def get_outcome(
        self, round_number: RoundNumber, *, timeout: float | None = DEFAULT_TIMEOUT_SECONDS
    ) -> results.UpdateOutcome:
        """Return what became of this member's update of that round; raise RefusedError if it has none."""
        return self.run(self.session.outcomes.get_outcome(round_number), timeout)

    @check_arguments
    def get_progress(self, *, timeout: float | None = DEFAULT_TIMEOUT_SECONDS) -> results.RoundProgress:
        """Return what the current round is waiting for, and this member's first eligible round."""
        return progress.describe_progress(
            self.run(self.session.ledger.read_barrier(), timeout), self.home.name
        )

    @check_arguments
    def get_time_left(
        self, round_number: RoundNumber, *, timeout: float | None = DEFAULT_TIMEOUT_SECONDS
    ) -> float:
        """Return the seconds until the round can close without this member. A later call may give more."""
        return self.run(progress.get_time_left(self.session.ledger, round_number), timeout)

    @check_arguments
    def report_metrics(
        self,
        round_number: RoundNumber,
        metrics: Mapping[str, Any],
        example_count: Positive,
        *,
        timeout: float | None = DEFAULT_TIMEOUT_SECONDS,
    ) -> results.MetricsReport:
        """Sign this member's one evaluation of that round's model. Every organization can read it."""
        return self.run(
            evaluations.report_metrics(self.session, round_number, metrics, example_count), timeout
        )

    @check_arguments
    def list_metrics(
        self,
        first_round: RoundNumber = 0,
        last_round: RoundNumber | None = None,
        *,
        timeout: float | None = DEFAULT_TIMEOUT_SECONDS,
    ) -> list[results.MetricsReport]:
        return self.run(evaluations.list_current_metrics(self.session, first_round, last_round), timeout)

    @check_arguments
    def list_models(
        self,
        first_round: RoundNumber = 0,
        last_round: RoundNumber | None = None,
        *,
        timeout: float | None = DEFAULT_TIMEOUT_SECONDS,
    ) -> list[results.ModelSummary]:
        return self.run(releases.list_models(self.session, first_round, last_round), timeout)

    @check_arguments
    def get_update(
        self, round_number: RoundNumber, member: str, *, timeout: float | None = DEFAULT_TIMEOUT_SECONDS
    ) -> results.Update:
        """Return a certified update. Auditors may read any, and a member its own and every masked one."""
        check_text("member", member, MAX_NAME_BYTES)
        return self.run(blob_reads.fetch_update(self.session, round_number, member, uses_home=True), timeout)

    @check_arguments
    def open_update(
        self,
        round_number: RoundNumber,
        member: str | None = None,
        *,
        timeout: float | None = DEFAULT_TIMEOUT_SECONDS,
    ) -> results.OpenedUpdate:
        """Unmask this member's update. An auditor names the `member` of an approved investigation."""
        from fedvault.client.downloads.opened_updates import fetch_opened_update

        if member is None and self.home.identity.kind != "member":
            raise InvalidInputError(f"{self.home.name!r} has no updates of its own; name the member")
        check_text("member", member := self.home.name if member is None else member, MAX_NAME_BYTES)
        return self.run(fetch_opened_update(self.session, round_number, member), timeout)

    @check_arguments
    def get_round(
        self,
        round_number: RoundNumber | None = None,
        *,
        at: Date | None = None,
        timeout: float | None = DEFAULT_TIMEOUT_SECONDS,
    ) -> results.Round:
        """Return that round, or the one in progress `at` a date; by default the current one."""
        if at is not None:
            if round_number is not None:
                raise InvalidInputError("expected at most one of round_number and at")
            return self.run(
                round_times.fetch_round_at(self.session.ledger, convert_date(at, time.time()).end), timeout
            )
        return self.run(ledger_reads.get_round(self.session.ledger, round_number), timeout)

    @check_arguments
    def select_rounds(
        self,
        since: Date | None = None,
        until: Date | None = None,
        *,
        timeout: float | None = DEFAULT_TIMEOUT_SECONDS,
    ) -> range:
        """Return the numbers of the ended rounds that closed from `since` to `until`, both included."""
        start = None if since is None else convert_date(since, time.time()).start
        end = None if until is None else convert_date(until, time.time()).end
        return self.run(round_times.select_rounds(self.session.ledger, start, end), timeout)

    @check_arguments
    def list_disputes(self, *, timeout: float | None = DEFAULT_TIMEOUT_SECONDS) -> list[results.Dispute]:
        """Return the auditors' open disputes, in every task."""
        return self.run(audit_results.list_disputes(self.session.ledger), timeout)

    @check_arguments
    def list_evidence(self, *, timeout: float | None = DEFAULT_TIMEOUT_SECONDS) -> list[results.Evidence]:
        evidence = self.run(ledger_reads.list_evidence(self.session.ledger), timeout)
        return [item for item in evidence if item.task == self.task]

    @check_arguments
    def list_tasks(self, *, timeout: float | None = DEFAULT_TIMEOUT_SECONDS) -> list[tasks.TaskSummary]:
        """Return every task, also the finished ones, by name."""
        return self.run(tasks.list_tasks(self.session.ledger), timeout)

    @check_arguments
    def list_records(
        self,
        validator: str | None = None,
        *,
        first_index: Unsigned = 0,
        limit: Annotated[int, Meta(ge=1)] | None = None,
        timeout: float | None = DEFAULT_TIMEOUT_SECONDS,
    ) -> list[results.LogEntry]:
        """Return the ledger's records; with `validator`, the prefix that this member's validator has.

        With `validator`, `details` omits which record executed a proposal, because that has no proof.
        A year has millions of records: read them in pages, with `first_index` and `limit`.
        """
        return self.run(
            ledger_reads.list_records(self.session.ledger, validator, first_index, limit), timeout
        )
