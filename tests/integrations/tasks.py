"""A task with a plan, in which the first member trains and the others submit noise."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import numpy as np

from fedvault import Client, RefusedError
from fedvault.adapters.payload import PayloadLayout
from fedvault.adapters.reader import create_spec
from fedvault.adapters.writer import save_adapter
from fedvault.ledger.proposals.task_changes import MAX_TASK_COUNT
from tests.cluster.governance_support import execute_proposal, read_head
from tests.cluster.harness import SMALL_MODEL, TIMEOUT

MEMBER = "member-00"

_task_numbers = itertools.count()


def _format_settings(hyperparameters, plan, settings):
    values = {f"plan.hyperparameters.{name}": value for name, value in hyperparameters.items()}
    values |= {f"plan.{name}": value for name, value in plan.items()} | settings
    return [item for name, value in values.items() for item in ("--set", name, str(value).lower())]


class Task:
    def __init__(self, cluster, name, stack):
        self.cluster, self.name, self.home = cluster, name, cluster.get_home(MEMBER)
        self.client, *self._peers = (
            stack.enter_context(Client(cluster.get_home(home), task=name))
            for home in ("auditor-0", *cluster.members[1:])
        )
        self.spec = self.client.wait_for_model(0, TIMEOUT).spec

    def change_plan(self, hyperparameters, **plan):
        execute_proposal(self.cluster, "--task", self.name, *_format_settings(hyperparameters, plan, {}))

    def roll_back(self, round_number):
        execute_proposal(self.cluster, "--task", self.name, "--rollback", round_number)

    def get_models(self, expected_member):
        """Return all models of the finished task, each of which has an update of `expected_member`."""
        last_model = self.client.wait_for_parent(10**6, TIMEOUT)
        models = [self.client.get_model(number) for number in range(last_model.round_number + 1)]
        assert all(expected_member in [item.member for item in model.manifest.inputs] for model in models[1:])
        return models

    @staticmethod
    def compute_starts(models, momentum):
        """Return the tensors that the rounds after `models`, except the last, start from."""
        return [
            {
                name: values + momentum * (values - previous.tensors[name])
                for name, values in model.tensors.items()
            }
            for previous, model in zip([models[0], *models], models[:-1], strict=False)
        ]

    def submit_peer_updates(self):
        """Submit for all peers one update that is much farther from the parent than training moves."""
        parent = self.client.get_model()
        generator = np.random.default_rng([parent.next_round, *self.name.encode()])
        update = {
            name: (values + 0.03 * generator.standard_normal(values.shape, np.float32)).astype(
                self.spec.dtype
            )
            for name, values in parent.tensors.items()
        }
        for peer in self._peers:
            try:
                peer.submit_update(update, parent=parent, max_round=parent.next_round, timeout=TIMEOUT)
            except RefusedError as error:
                # A short deadline can pass once the first member and two peers have submitted.
                if error.code not in ("round_closed", "task_finished"):
                    raise

    def run_responding_peers(self):
        """In the background, complete each round in which the first member submits."""
        return self._run_peers([MEMBER])

    def run_leading_peers(self):
        """In the background, submit as soon as a round opens."""
        return self._run_peers([], [MEMBER])

    @contextmanager
    def _run_peers(self, *awaited_submitters):
        stopped = threading.Event()

        def submit_updates():
            while not stopped.wait(0.1):
                current = self.client.get_round()
                if (
                    current.state == "open"
                    and [item.member for item in current.updates] in awaited_submitters
                ):
                    self.submit_peer_updates()

        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(submit_updates)
            try:
                yield
            finally:
                stopped.set()
                future.result()


def finish_oldest_task_at_limit(cluster):
    """A module's tests share a cluster, and many leave their tasks running."""
    names = read_head(cluster).config.task_names
    if len(names) >= MAX_TASK_COUNT:
        number = min(int(name.removeprefix("task-")) for name in names if name.startswith("task-"))
        execute_proposal(cluster, "--finish-task", f"task-{number}")


@contextmanager
def create_task_factory(cluster):
    """Yield a function that creates a task with a pinned base model. Other keywords are the plan's."""
    with ExitStack() as stack:

        def create_task(hyperparameters=None, settings=None, model_of=None, adapter=None, **plan):
            finish_oldest_task_at_limit(cluster)
            number = next(_task_numbers)
            name = f"task-{number}"
            # With equal models 0, two tests could sign the same update, which the ledger refuses.
            spec, payload = create_spec(SMALL_MODEL)
            PayloadLayout(spec).get_elements(payload)[0] = number / 1000
            save_adapter(cluster.directory / name, payload, spec)
            model_options = (
                "--model",
                adapter or cluster.directory / (model_of.name if model_of else name),
                "--base-model",
                SMALL_MODEL.parent / "base_model",
            )
            options = _format_settings(hyperparameters or {}, plan, settings or {})
            execute_proposal(cluster, "--create-task", name, *model_options, *options)
            return Task(cluster, name, stack)

        yield create_task
