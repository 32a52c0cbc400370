"""One run: a local cluster with a lying member, cycles of honest work, and the checks after each cycle.

One of 5 members, an aggregator, sends every record, request and consensus message that a server decodes. Each
starts as a valid or observed value, gets up to 3 mutations, mostly to values from the live ledger, and is
then signed. For each pending record of another party, the member sends a valid mutation of it, and its own
records with the values that it discloses. As the leader it puts those competitors first, and omits others'
background records. Every address in a message is one of the cluster's own loopback ports.

With the strategy `sweep`, the member sends no random messages. Honest parties hold each record until the
member has enumerated its competitors, and has committed one that invalidates the held record, if a new kind
exists. The product must pass both strategies, and a sweep must find each planted bug in one cycle.

In each cycle the honest members run rounds, lose and repair a node, add an auditor, and remove the liar as
aggregator. The report counts each type's outcomes: `accepted` is any reply without an error, also to a
duplicate, and `committed` counts the liar's new records. The seed fixes the random choices but not the
timing.
"""

import json
import secrets
from collections import Counter
from contextlib import contextmanager
from pathlib import Path
from unittest import mock

from fedvault.formats.records import get_record_kind
from fedvault.home.directory import Home
from fedvault.ledger.proposals.governance_changes import get_public_keys
from fedvault.local_cluster.ports import HOST
from fedvault.transfers import model_routes
from tests.adversary.catalog import MESSAGE_TYPES
from tests.adversary.checks import KEY_GRACE_ROUNDS, Checker
from tests.adversary.growth import GrowthChecker
from tests.adversary.holding import HOLD_DIRECTORY_NAME, hold_records
from tests.adversary.liar import REPORT_FILE_NAME, run_liar
from tests.adversary.planted_bugs import plant_bug
from tests.adversary.workload import Workload
from tests.cluster.harness import run_cluster, wait_until, write_sliced_layout
from tests.support.faulty_servers import spawn_faulty
from tests.support.masked_rounds import INSPECTORS, MASKED
from tests.support.storage import set_node_states

MEMBER_COUNT = 5
# Each slice is a partition of its own.
SLICE_COUNT = 3
# Each blob has one shard at each of 4 members, and survives the liar's node and the lost node.
SETTINGS = {
    "storage": {"data_shards": 2, "parity_shards": 2, "lost_after_seconds": 20},
    "rounds": {"deadline_seconds": 2.5, "key_rotation_rounds": 4},
}
SPARE_SECRET_COUNT = 2
ROUNDS_PER_CYCLE = 12
OUTCOMES = ("accepted", "refused", "unavailable", "committed")
STRATEGIES = ("random", "sweep")


def patch_process(planted_bug, hold_directory):
    """Relay any model, and apply the patch of each argument that is not empty. Return the ExitStack."""
    stack = plant_bug(planted_bug)
    stack.enter_context(mock.patch.object(model_routes, "MIN_RELAYED_BYTES_PER_MACHINE", 0))
    if hold_directory:
        stack.enter_context(hold_records(Path(hold_directory)))
    return stack


class Run:
    """A started cluster in which one member runs the generator."""

    def __init__(self, cluster, checker, workload, planted_bug, hold_directory):
        self.cluster, self.checker, self._workload = cluster, checker, workload
        self._planted_bug, self._hold_directory, self._cycle_count = planted_bug, hold_directory, 0
        self._growth = GrowthChecker(cluster, checker)

    def _repair_and_reinstate_node(self, name):
        self._workload.lose_and_repair_node(name)
        spawn_faulty(self.cluster, patch_process, [name], [self._planted_bug, self._hold_directory])
        self.cluster.start(name)
        set_node_states(self.cluster, [name], "active")

    def run_cycle(self, has_coverage=lambda counts: True):
        """Repair a node, add an auditor and remove the liar as aggregator. Raise ViolationError.

        Before the checks, rounds continue until `has_coverage` accepts the counts of the liar's outcomes.
        """
        checker, workload = self.checker, self._workload
        nodes = [process.name for process in checker.honest_processes if process.role == "storage"]
        lost_node, auditor = nodes[self._cycle_count % len(nodes)], f"auditor-{self._cycle_count + 1}"
        self._cycle_count += 1
        try:
            if checker.view.name not in checker.view.config.aggregators:
                workload.restore_aggregator()
            if self._hold_directory:
                # A stalled proposal is reported after some rounds, and a stalled repair only after TIMEOUT.
                workload.wait_for_models(2)
                workload.add_auditor(auditor)
                self._repair_and_reinstate_node(lost_node)
            else:
                workload.wait_for_models(3)
                self._repair_and_reinstate_node(lost_node)
                workload.add_auditor(auditor)
            workload.remove_aggregator()
            removal_round = checker.view.state.round.number
            workload.wait_for_models(KEY_GRACE_ROUNDS + 1)
            workload.wait_until(
                "coverage", "the liar's traffic", lambda: has_coverage(self.read_report()["counts"])
            )
            if not checker.view.config.is_masked:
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
        for label in filter(report["counts"].get, MESSAGE_TYPES):
            counts = report["counts"][label]
            lines.append(f"{label:36}" + "".join(f"{counts.get(outcome, 0):12}" for outcome in OUTCOMES))
        lines += [f"{label} before {held_type}: {refusal}" for held_type, label, refusal in report["attacks"]]
        reasons = Counter(item.reason for _, model in self.checker.models for item in model.manifest.excluded)
        lines.append(f"exclusions: {dict(reasons)}")
        lines.append(f"records: {dict(Counter(map(get_record_kind, self.checker.records)))}")
        summary = (
            f"{len(self.checker.models)} models in {view.state.round.number} rounds, "
            f"{view.ledger.head.header.height} blocks"
        )
        return "\n".join([*lines, *self._growth.describe_usage(), summary])


@contextmanager
def start_run(
    directory, strategy, seed, cycle_count=1, planted_bug="", members_aggregate=False, is_masked=False
):
    """Yield a Run in `directory`, whose random liar spreads its budgets over `cycle_count` cycles."""
    layout = write_sliced_layout(directory.parent, SLICE_COUNT)
    aggregation = {"aggregators": "members"} if members_aggregate else {}
    aggregation |= MASKED | {"inspectors": INSPECTORS} if is_masked else {"privacy": "plaintext"}
    settings = SETTINGS | {"aggregation": aggregation}
    with run_cluster(directory, MEMBER_COUNT, layout=layout, start=False, **settings) as cluster:
        config = cluster.genesis.config
        home = Home(cluster.get_home(config.aggregators[seed % len(config.aggregators)]))
        # The liar's real servers follow a rotation to any secret in its home.
        for key_name in get_public_keys(config.members_by_name[home.name]):
            spare_secrets = [secrets.token_bytes(32) for _ in range(SPARE_SECRET_COUNT)]
            home.save_secrets(key_name, [*spare_secrets, *home.load_secrets(key_name)])
        addresses = [process.address for process in cluster.read_processes()]
        addresses += [f"{HOST}:{port}" for port in cluster.spare_ports]
        validator = f"{home.name}-validator"
        arguments = home.directory, strategy, seed, cycle_count * ROUNDS_PER_CYCLE, planted_bug, *addresses
        spawn_faulty(cluster, run_liar, [validator], arguments)
        hold_directory = home.directory / HOLD_DIRECTORY_NAME if strategy == "sweep" else ""
        if hold_directory:
            hold_directory.mkdir()
        for role in ("validator", "storage", "aggregator"):
            own_names = cluster.list_names(role, home.name)
            if role == "storage" or (planted_bug and role != "validator"):
                spawn_faulty(cluster, patch_process, own_names, [planted_bug, ""])
            if role == "storage" or planted_bug or hold_directory:
                names = [name for name in cluster.list_names(role) if name not in own_names]
                spawn_faulty(cluster, patch_process, names, [planted_bug, hold_directory])
        cluster.start()
        checker = Checker(cluster, home.name)
        with patch_process(planted_bug, hold_directory), Workload(cluster, checker) as workload:
            yield Run(cluster, checker, workload, planted_bug, hold_directory)
