"""Times bursts beside other tasks on the test network: python -m benchmarks.tasks CASE...

  concurrent   A burst of the task `default` alone alternates with one of --tasks other tasks at once.
  stalled      Bursts of `default` before and after those tasks get one update fewer than min_updates.
  finished     Bursts of `default` before and after 100 tasks have finished.

The other tasks' adapters are --divisor times smaller than that of `default`. Each of their models must
have every update, and be the same at every member.
"""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from itertools import chain
from pathlib import Path
from statistics import median

from fedvault import Client
from fedvault.formats.encoding import encode
from fedvault.formats.governance import SetPrivacy, SetTaskState
from fedvault.governance.proposals import approve_proposal, submit_proposal
from fedvault.governance.task_drafts import NewTask, draft_task, list_participants
from fedvault.local_cluster.bench.member import MemberGroup, MemberLocation
from fedvault.local_cluster.bench.scenario import SETTLE_SECONDS, Conditions, run_benchmark_cluster
from fedvault.local_cluster.bench.traffic import Schedule
from fedvault.local_cluster.bench.workers import WorkerGroup
from fedvault.local_cluster.creation import create_default_settings
from fedvault.local_cluster.emulation.profile import load_profile
from fedvault.local_cluster.synthetic import generate_update, load_layout

TIMEOUT = 900
FINISHED_TASK_COUNT, TASKS_PER_PROPOSAL = 100, 10


class TaskBenchmark:
    """The other tasks of a benchmark's cluster. Their model 0 is `payload`."""

    def __init__(self, stack, benchmark, spec, payload):
        self._stack, self._benchmark, self._spec, self._payload = stack, benchmark, spec, payload
        self._config = benchmark.genesis.config
        self._members = list(self._config.trainers)
        self._proposer = self._open_client(self._members[0])

    def _open_client(self, member, task="default"):
        return self._stack.enter_context(Client(self._benchmark.cluster.get_member_home(member), task=task))

    def read_head(self):
        return self._proposer.run(self._proposer.session.ledger.read_barrier())

    def create_tasks(self, names, *later_changes):
        participants = list_participants(self._config, self._members, {})
        tasks = [NewTask(name, self._spec, self._payload) for name in names]
        changes = [
            *(
                draft_task(
                    self._config, task, participants, SetPrivacy(task.name, self._config.rounds.privacy)
                )
                for task in tasks
            ),
            *later_changes,
        ]
        proposer = self._proposer
        status = proposer.run(
            submit_proposal(proposer.session, changes, "benchmark", new_task=tasks[0]), TIMEOUT
        )
        for member in self._members[1 : status.threshold]:
            with Client(self._benchmark.cluster.get_member_home(member), task="default") as client:
                client.run(approve_proposal(client.session, status.number), TIMEOUT)

    def start_members(self, tasks):
        """Each member has one process, with a client for each task."""
        self._tasks, self._workers = tasks, WorkerGroup(self._stack)
        for index, member in enumerate(self._members):
            home, path = (
                self._benchmark.cluster.get_member_home(member),
                self._benchmark.network.get_namespace_path(member),
            )
            # The index seeds the updates, which must differ between the tasks.
            locations = [
                MemberLocation(home, index + len(self._members) * offset, path, task)
                for offset, task in enumerate(tasks, 1)
            ]
            self._workers.start_worker(partial(MemberGroup, locations, TIMEOUT))
        self._workers.receive_results()
        time.sleep(SETTLE_SECONDS)

    def run_burst(self):
        """Return the seconds until every member holds every task's model."""
        self._workers.call_all("prepare_updates", [1.0] * len(self._tasks))
        start = time.time() + 1
        results = self._workers.call_all("run_round", start, [Schedule(0.0, None)] * len(self._tasks))
        assert len(set(map(tuple, self._workers.call_all("hash_models")))) == 1
        for task in self._tasks:
            with Client(self._benchmark.cluster.auditor_home, task=task) as client:
                assert len(client.get_model().manifest.inputs) == len(self._members)
        return max(times.model_at for times in chain(*results)) - start

    def stall_task(self, task):
        for index, member in enumerate(self._members[: self._config.rounds.min_updates - 1]):
            with Client(self._benchmark.cluster.get_member_home(member), task=task) as client:
                parent = client.get_model(timeout=TIMEOUT)
                seed = index + len(self._members) * (1 + int(task.removeprefix("task-")))
                client.submit_update(
                    generate_update(parent.spec, parent.tensors, seed, 1), 1, timeout=TIMEOUT
                )


def compare_concurrent_tasks(benchmark, others, names, byte_ratio, repeat_count):
    others.create_tasks(names)
    others.start_members(names)
    for _ in range(repeat_count):
        alone, together = benchmark.run_round(0.0).round_seconds, others.run_burst()
        print(
            f"alone {alone:.2f} s, together {together:.2f} s: rate {byte_ratio * alone / together:.1%}",
            flush=True,
        )


def print_bursts(benchmark, others, label, repeat_count):
    seconds = [benchmark.run_round(0.0).round_seconds for _ in range(repeat_count)]
    head = others.read_head()
    sizes = f"state {len(encode(head.state))} bytes, config {len(encode(head.config))} bytes"
    print(
        f"{label}: median {median(seconds):.2f} s of {[round(item, 2) for item in seconds]}; {sizes}",
        flush=True,
    )
    return median(seconds)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="+", choices=["concurrent", "stalled", "finished"])
    for name, default in {"members": 40, "tasks": 8, "scale": 4, "divisor": 1, "repeats": 3}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--directory", type=Path)
    options = parser.parse_args()
    settings, conditions = (
        create_default_settings(options.members),
        Conditions(profile=load_profile("equal"), scale=options.scale),
    )
    spec, payload = load_layout(None, options.scale * options.divisor)
    round_count = options.repeats * (len(options.cases) + 1 + options.tasks // options.divisor)
    with (
        run_benchmark_cluster(
            settings, None, options.directory, round_count, TIMEOUT, conditions
        ) as benchmark,
        ExitStack() as stack,
    ):
        others, names = (
            TaskBenchmark(stack, benchmark, spec, payload),
            [f"task-{index}" for index in range(options.tasks)],
        )
        byte_ratio = options.tasks * spec.element_count / benchmark.genesis.spec.element_count
        if "concurrent" in options.cases:
            return compare_concurrent_tasks(benchmark, others, names, byte_ratio, options.repeats)
        seconds = print_bursts(benchmark, others, "before", options.repeats)
        if "finished" in options.cases:
            for start in range(0, FINISHED_TASK_COUNT, TASKS_PER_PROPOSAL):
                batch = [f"finished-{start + index}" for index in range(TASKS_PER_PROPOSAL)]
                others.create_tasks(batch, *(SetTaskState(name, "finished") for name in batch))
            print_bursts(benchmark, others, f"after {FINISHED_TASK_COUNT} finished tasks", options.repeats)
        if "stalled" in options.cases:
            others.create_tasks(names)
            with ThreadPoolExecutor(len(names)) as threads:
                list(threads.map(others.stall_task, names))
            # The aggregators, and then their standbys, still read those updates.
            time.sleep(1.5 * seconds * byte_ratio)
            print_bursts(benchmark, others, f"beside {options.tasks} stalled tasks", options.repeats)


if __name__ == "__main__":
    main()
