"""One run: a local cluster with a lying member, cycles of honest work, and the checks after each cycle."""

import json
import secrets
from contextlib import contextmanager

from fedvault.home.directory import Home
from fedvault.ledger.governance_changes import get_public_keys
from fedvault.local_cluster.ports import HOST
from tests.adversary.catalog import MESSAGE_TYPES
from tests.adversary.checks import KEY_GRACE_ROUNDS, Checker
from tests.adversary.growth import GrowthChecker
from tests.adversary.liar import REPORT_FILE_NAME, run_liar
from tests.adversary.planted_bugs import plant_bug
from tests.adversary.workload import Workload
from tests.cluster.harness import run_cluster, wait_until
from tests.support.faulty_servers import spawn_faulty
from tests.support.storage import set_node_states

MEMBER_COUNT = 5
# Each blob has one shard at each of 4 members, and survives the liar's node and the lost node.
SETTINGS = {
    "storage": {"data_shards": 2, "parity_shards": 2, "lost_after_seconds": 20},
    "rounds": {"deadline_seconds": 2.5, "key_rotation_rounds": 4},
}
SPARE_SECRET_COUNT = 2
ROUNDS_PER_CYCLE = 12
OUTCOMES = ("accepted", "refused", "unavailable", "committed")


class Run:
    """A started cluster in which one member runs the generator."""

    def __init__(self, cluster, checker, workload, planted_bug):
        self.cluster, self.checker, self._workload = cluster, checker, workload
        self._planted_bug, self._cycle_count = planted_bug, 0
        self._growth = GrowthChecker(cluster, checker)

    def _reinstate_node(self, name):
        spawn_faulty(self.cluster, plant_bug, [name], [self._planted_bug])
        self.cluster.start(name)
        set_node_states(self.cluster, [name], "active")

    def run_cycle(self):
        """Repair a node, add an auditor and remove the liar as aggregator. Raise ViolationError."""
        checker, workload = self.checker, self._workload
        nodes = [process.name for process in checker.honest_processes if process.role == "storage"]
        lost_node, auditor = nodes[self._cycle_count % len(nodes)], f"auditor-{self._cycle_count + 1}"
        self._cycle_count += 1
        try:
            if checker.view.name not in checker.view.config.aggregators:
                workload.restore_aggregator()
            workload.wait_for_models(3)
            workload.lose_and_repair_node(lost_node)
            self._reinstate_node(lost_node)
            workload.add_auditor(auditor)
            workload.remove_aggregator()
            removal_round = checker.view.state.round.number
            workload.wait_for_models(KEY_GRACE_ROUNDS + 1)
            checker.check_confidentiality(removal_round)
            checker.check_rotations()
            checker.check_reader(auditor)
            checker.check_durability()
            checker.check_models()
            checker.check_accusations()
            self._growth.check_growth()
        except Exception:
            # A crash is the more useful report, because it causes other violations.
            checker.check_servers(stopped_names=[lost_node])
            raise
        checker.check_servers()
        errors = self.read_report()["errors"]
        assert not errors, f"the generator failed:\n{errors[0]}"

    def read_report(self):
        path = self.cluster.get_home(self.checker.view.name) / REPORT_FILE_NAME
        wait_until(path.exists)
        return json.loads(path.read_text())

    def format_report(self):
        report, view = self.read_report(), self.checker.view
        lines = [f"{'type':36}" + "".join(f"{outcome:>12}" for outcome in OUTCOMES)]
        for label in MESSAGE_TYPES:
            counts = report["counts"].get(label, {})
            lines.append(f"{label:36}" + "".join(f"{counts.get(outcome, 0):12}" for outcome in OUTCOMES))
        summary = (
            f"{len(self.checker.models)} models in {view.state.round.number} rounds, "
            f"{view.ledger.head.header.height} blocks"
        )
        return "\n".join([*lines, *self._growth.describe_usage(), summary])


@contextmanager
def start_run(directory, seed, cycle_count, planted_bug=""):
    """Yield a Run in `directory`, whose liar spreads its budgets over `cycle_count` cycles."""
    with plant_bug(planted_bug), run_cluster(directory, MEMBER_COUNT, start=False, **SETTINGS) as cluster:
        config = cluster.genesis.config
        home = Home(cluster.get_home(config.aggregators[seed % len(config.aggregators)]))
        # The liar's real servers follow a rotation to any secret in its home.
        for key_name in get_public_keys(config.members_by_name[home.name]):
            spare_secrets = [secrets.token_bytes(32) for _ in range(SPARE_SECRET_COUNT)]
            home.save_secrets(key_name, [*spare_secrets, *home.load_secrets(key_name)])
        addresses = [process.address for process in cluster.read_processes()]
        addresses += [f"{HOST}:{port}" for port in cluster.spare_ports]
        validator = f"{home.name}-validator"
        arguments = home.directory, seed, cycle_count * ROUNDS_PER_CYCLE, planted_bug, *addresses
        spawn_faulty(cluster, run_liar, [validator], arguments)
        for role in ("validator", "storage", "aggregator") if planted_bug else ():
            names = [name for name in cluster.list_names(role) if name != validator]
            spawn_faulty(cluster, plant_bug, names, [planted_bug])
        cluster.start()
        checker = Checker(cluster, home.name)
        with Workload(cluster, checker) as workload:
            yield Run(cluster, checker, workload, planted_bug)
