"""Time burst rounds while processes are killed, paused or slow, alternating with healthy rounds."""

import argparse
import signal
import threading
import time
from contextlib import contextmanager
from pathlib import Path

from fedvault.consensus.context import ValidatorSet
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.thresholds import compute_fault_limit
from fedvault.ledger.storage.placement import rank_nodes
from fedvault.local_cluster import control
from fedvault.local_cluster.bench.scenario import run_benchmark_cluster
from fedvault.local_cluster.creation import create_default_settings

SLOWDOWN = 20
SLOW_RUN_SECONDS = 0.005
RECOVERY_SECONDS = 2.0


class Scenarios:
    def __init__(self, benchmark, peak_seconds):
        self.benchmark, self.cluster, self.config = benchmark, benchmark.cluster, benchmark.genesis.config
        self.peak_seconds = peak_seconds

    def find_leader(self):
        """Return the validator that proposes the round's first block."""
        (status,) = control.fetch_statuses(
            self.cluster, self.cluster.select_processes(["member-00-validator"])
        )
        keys = self.config.validator_keys
        leader_key = ValidatorSet(0, keys, b"").get_leader(int(status.gauges["view"]))
        return self.config.identities[leader_key].name

    def find_holder(self):
        """Return the first holder of the round's model, which also holds shards of updates."""
        genesis, round_number = self.benchmark.genesis, self.benchmark.next_round
        return self.config.nodes[
            rank_nodes(self.config, genesis.consortium_id, round_number, MODEL_MEMBER)[0]
        ].name

    def find_aggregator(self):
        """Return the active aggregator that uploads the model."""
        return f"{self.config.aggregators[0]}-aggregator"

    def restore(self, names):
        control.signal_processes(self.cluster, names, signal.SIGCONT)
        control.start_processes(self.cluster, names)
        time.sleep(RECOVERY_SECONDS)

    def run_with_signal(self, name, signal_number):
        def send_signal(start):
            time.sleep(max(0.0, start + self.peak_seconds - time.time()))
            control.signal_processes(self.cluster, [name], signal_number)

        figures = self.benchmark.run_round(0.0, send_signal)
        self.restore([name])
        return figures

    def run_without_validators(self):
        members = self.config.members[::-3][: compute_fault_limit(len(self.config.members))]
        names = [f"{member.name}-validator" for member in members]
        control.stop_processes(self.cluster, names, grace_seconds=0)
        figures = self.benchmark.run_round(0.0)
        self.restore(names)
        return figures

    @contextmanager
    def slow_down(self, names):
        """Let the processes run for one twentieth of the time."""
        stopped = threading.Event()

        def alternate():
            while not stopped.wait(SLOW_RUN_SECONDS):
                control.signal_processes(self.cluster, names, signal.SIGSTOP)
                time.sleep((SLOWDOWN - 1) * SLOW_RUN_SECONDS)
                control.signal_processes(self.cluster, names, signal.SIGCONT)

        thread = threading.Thread(target=alternate)
        thread.start()
        try:
            yield
        finally:
            stopped.set()
            thread.join()

    def run_with_slow_nodes(self):
        with self.slow_down([node.name for node in self.config.nodes.values()][::10]):
            return self.benchmark.run_round(0.0)

    def list_scenarios(self):
        scenarios = {"healthy": lambda: self.benchmark.run_round(0.0)}
        for target in ("leader", "holder", "aggregator"):
            for action, number in (("kill", signal.SIGKILL), ("pause", signal.SIGSTOP)):
                find = getattr(self, f"find_{target}")
                scenarios[f"{action}-{target}"] = lambda find=find, number=number: self.run_with_signal(
                    find(), number
                )
        return scenarios | {
            "validators-down": self.run_without_validators,
            "slow-nodes": self.run_with_slow_nodes,
        }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=40)
    parser.add_argument("--layout", type=Path)
    parser.add_argument("--peak-seconds", type=float, default=0.6, help="when a process is killed or paused")
    parser.add_argument("scenarios", nargs="*", help="default: all, between two healthy rounds")
    arguments = parser.parse_args()
    settings = create_default_settings(arguments.members)
    with run_benchmark_cluster(
        settings, arguments.layout, None, len(arguments.scenarios) or 10, 120
    ) as benchmark:
        scenarios = Scenarios(benchmark, arguments.peak_seconds).list_scenarios()
        for name in arguments.scenarios or [*scenarios, "healthy"]:
            figures = scenarios[name]()
            print(
                f"{name}: round {figures.round_seconds:.2f} s, last saved {figures.saved_seconds[-1]:.2f} s",
                flush=True,
            )


if __name__ == "__main__":
    main()
