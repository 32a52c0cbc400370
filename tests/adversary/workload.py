"""What the honest parties do meanwhile. A step that fails or does not finish raises ViolationError."""

import asyncio
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from fedvault.errors import FedvaultError, RefusedError
from fedvault.formats.governance import (
    MAX_CHANGE_COUNT,
    AddAuditor,
    ReplaceAggregators,
    SetAggregators,
    SetLinkRate,
    SetWeight,
)
from fedvault.governance.proposals import approve_proposal, submit_proposal
from fedvault.home.identity import create_auditor_home
from fedvault.runtime.tasks import start_tasks
from tests.adversary.checks import ViolationError, require
from tests.cluster.harness import TIMEOUT
from tests.support.faulty_rounds import ControlledRound
from tests.support.storage import set_node_states

ROUND_PAUSE_SECONDS = 1.0
POLL_SECONDS = 0.3
# A limit in rounds holds on a slow machine too.
MAX_ROUNDS_PER_RECORD = 10
LIAR_LINK_MBIT = 100_000


class Workload:
    """Continuous rounds on a thread, and the steps of repair and governance on the caller's thread."""

    def __init__(self, cluster, checker):
        self._cluster, self._checker, self._view = cluster, checker, checker.view
        self._members = [name for name in cluster.members if name != self._view.name]
        self._executor, self.stop_event = ThreadPoolExecutor(1 + len(self._members)), threading.Event()

    def __enter__(self):
        self._trainer = self._executor.submit(self._run_rounds)
        return self

    def __exit__(self, *exception_info):
        self.stop_event.set()
        self._trainer.exception()
        self._executor.shutdown()

    def _submit_update(self, current, member):
        try:
            self._checker.certificates += current.submit_updates([member])
        except RefusedError as error:
            if error.code != "round_closed":
                raise

    def _run_rounds(self):
        while not self.stop_event.wait(ROUND_PAUSE_SECONDS):
            current = ControlledRound(self._cluster)
            list(self._executor.map(partial(self._submit_update, current), self._members))
            reader = self._cluster.get_client(self._members[current.number % len(self._members)])
            try:
                # Only a call that starts before the round ends reads from the relays.
                self._checker.models.append((current, reader.wait_for_model(current.number, TIMEOUT)))
            except RefusedError:
                ended = reader.get_round(current.number, timeout=TIMEOUT)
                if ended.model or ended.state != "ended":
                    raise

    def wait_until(self, check_name, description, predicate):
        deadline = time.monotonic() + TIMEOUT
        while True:
            if self._trainer.done():
                error = self._trainer.exception()
                raise ViolationError(f"rounds: an honest member got {error!r}") from error
            self._checker.fetch_blocks()
            self._checker.check_awaited_keys()
            if predicate():
                return
            require(
                time.monotonic() < deadline, f"{check_name}: {description} is unfinished after {TIMEOUT} s"
            )
            time.sleep(POLL_SECONDS)

    def wait_for_models(self, model_count):
        models = self._checker.models
        for count in range(len(models), len(models) + model_count):
            self.wait_until("rounds", "the next model", lambda count=count: len(models) > count)

    def lose_and_repair_node(self, name):
        """Lose the node with its disk, and wait until no honest blob names it."""
        node_id = next(node.node_id for node in self._view.config.nodes.values() if node.name == name)
        set_node_states(self._cluster, [name], "lost")
        self._cluster.wipe(name)
        self.wait_until(
            "repair",
            f"the repair of {name}",
            lambda: not any(node_id in entry.holders for entry in self._checker.list_honest_entries()),
        )

    def _run_governance_step(self, member, step, *arguments, **options):
        client = self._cluster.get_client(member)
        ledger, description = client.session.ledger, f"{step.__name__} of {member}"

        async def run_step():
            last_round = (await ledger.read_barrier()).state.round.number + MAX_ROUNDS_PER_RECORD
            operations = (
                step(client.session, *arguments, **options),
                ledger.wait_for_head(min_round=last_round),
            )
            async with start_tasks(*operations) as tasks:
                await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                message = f"governance: {description} is unfinished after {MAX_ROUNDS_PER_RECORD} rounds"
                require(tasks[0].done(), message)
                return tasks[0].result()

        try:
            return client.run(run_step(), TIMEOUT)
        except FedvaultError as error:
            outcome = f"is unfinished after {TIMEOUT} s" if error.code == "timeout" else "failed"
            raise ViolationError(f"governance: {description} {outcome}: {error}") from error

    def _execute_proposal(self, *changes):
        """The proposal stays open for a round, as it does while operators review it."""
        proposer, *approvers = self._members
        status = self._run_governance_step(proposer, submit_proposal, changes, "test", accepts_risks=True)
        self.wait_for_models(1)
        for approver in approvers:
            status = self._run_governance_step(approver, approve_proposal, status.number)
        require(status.state == "executed", f"governance: proposal {status.number} is {status.state}")
        self._checker.fetch_blocks()

    def add_auditor(self, name):
        """The proposal also sets weights, so it exceeds a block's budget for background records.

        Its link rate makes the liar active in every partition, from the middle of a round.
        """
        home = self._cluster.directory / "auditors" / name
        auditor = create_auditor_home(home, name)
        shutil.copy(self._cluster.genesis_path, home)
        member = self._view.config.members_by_name[self._members[0]]
        self._execute_proposal(
            AddAuditor(auditor),
            SetLinkRate(self._view.name, LIAR_LINK_MBIT),
            *[SetWeight(member.name, member.weight)] * (MAX_CHANGE_COUNT - 8),
        )

    def remove_aggregator(self):
        if self._view.config.members_aggregate:
            self._execute_proposal(ReplaceAggregators(tuple(self._members)))
        else:
            self._execute_proposal(SetAggregators(removed=(self._view.name,)))

    def restore_aggregator(self):
        if self._view.genesis.config.members_aggregate:
            self._execute_proposal(ReplaceAggregators(None))
        else:
            self._execute_proposal(SetAggregators(added=(self._view.name,)))
