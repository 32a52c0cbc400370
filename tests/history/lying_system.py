"""A System in which some members lie with every server and key, while the others change the consortium."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from itertools import groupby

from tests.cluster.harness import wait_until
from tests.history.changes import Changes
from tests.history.lying_keys import LyingKeys
from tests.history.lying_servers import apply_behaviors, draw_behaviors
from tests.history.proxy import create_environment
from tests.history.recorder import Recorder
from tests.history.records import HistoryWriter
from tests.history.recovery import RECOVERY_TIMEOUT_SECONDS
from tests.history.system import System
from tests.support.faulty_servers import spawn_faulty


def choose_lying_members(config, count, generator):
    """Return `count` members, of which as many as the threshold tolerates are aggregators."""
    storage = config.storage
    threshold = config.aggregator_threshold
    aggregator_count = min(count, threshold - 1, len(config.aggregators) - threshold)
    others = [member.name for member in config.members if member.name not in config.aggregators]
    max_count = min(
        (len(config.members) - 1) // 3,
        storage.code.parity_shards // storage.member_cap,
        aggregator_count + len(others),
    )
    assert count <= max_count, f"lying_member_count={count} exceeds the tolerance, {max_count}"
    aggregators = generator.sample(config.aggregators, aggregator_count)
    return aggregators + generator.sample(others, count - aggregator_count)


class LyingSystem(System):
    """The servers lie for the whole run, also during recovery and the final reads; the keys in each phase.

    As many inspectors lie as a masked task tolerates.
    """

    def __init__(self, cluster, proxies, history_directory, seed, lying_member_count, **options):
        super().__init__(cluster, proxies, history_directory, seed, **options)
        self.generator = random.Random(f"{seed}:lies")
        self.lying_members = choose_lying_members(cluster.genesis.config, lying_member_count, self.generator)
        honest_members = [name for name in cluster.members if name not in self.lying_members]
        self.lying_keys = {
            name: LyingKeys(cluster.get_client(name), self.writer, honest_members, seed)
            for name in self.lying_members
        }
        self.lying_inspectors = self.generator.sample(self.inspectors, max(len(self.inspectors) - 1, 0) // 2)
        self.changes = Changes(self, self.lying_keys)

    def start_servers(self):
        super().start_servers()
        names = list(filter(self.is_lying, self.processes))
        self.kill_processes(names)
        self.start_processes(names)

    def spawn_processes(self, names):
        def get_owner_and_role(name):
            return self.processes[name].member, self.processes[name].role

        for (member, role), group in groupby(sorted(filter(self.is_lying, names)), get_owner_and_role):
            group_names, behaviors = list(group), draw_behaviors(role, self.generator, bool(self.inspectors))
            self.writer.record_event("start_lying", {"member": member, "names": group_names}, behaviors)
            arguments = (role, member, *behaviors)
            spawn_faulty(self.cluster, apply_behaviors, group_names, arguments, create_environment())
        if honest_names := [name for name in names if not self.is_lying(name)]:
            super().spawn_processes(honest_names)

    @contextmanager
    def run_changes(self):
        """The lies continue until the last honest change has finished."""
        changes_stopped, lies_stopped = threading.Event(), threading.Event()
        with ThreadPoolExecutor(len(self.lying_keys) + 1) as executor:
            changes = executor.submit(self.changes.run_changes, changes_stopped)
            changes.add_done_callback(lambda _: lies_stopped.set())
            lies = [executor.submit(keys.run_lies, lies_stopped) for keys in self.lying_keys.values()]
            try:
                yield
            finally:
                changes_stopped.set()
        for future in (changes, *lies):
            future.result()

    def await_progress(self):
        """Also require that no honest member is locked out of a task's latest model."""

        def read_model(member, task, directory):
            client, writer = self.cluster.get_client(member, task), HistoryWriter(directory, "recovery")
            return Recorder(client, writer, RECOVERY_TIMEOUT_SECONDS, is_required=True).get_model()[0]

        return super().await_progress() and all(
            read_model(member, *item)
            for member in self.changes.honest_members
            for item in self.history_directories.items()
        )

    def _list_erased_files(self):
        return [
            str(path)
            for name in self.running
            if not self.is_lying(name)
            for path in self.cluster.get_data_directory(name).rglob("*")
            if any(root in path.name for root in self.changes.erased_roots)
        ]

    def await_repair(self):
        """Also wait until no honest server has a shard of an erased update."""
        is_repaired = super().await_repair()
        if self.changes.erased_roots:
            wait = partial(wait_until, lambda: not self._list_erased_files(), RECOVERY_TIMEOUT_SECONDS, 1)
            self.writer.record_call("await_erasure", {}, wait, str)
        return is_repaired
