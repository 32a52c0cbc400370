"""What paused validators add to the end of a round on the ledger alone, in simulated time.

python -m benchmarks.paused_leaders --seeds 40

Of 40 validators in six regions, some pause at a random instant of the round's last three commits: the last
update with the close, the decision and the model. Each record goes to a running validator.
"""

import argparse
import random
import statistics

from fedvault.consensus.events import MessageReceived, RecordSubmitted
from tests.simulation.scenario import Scenario
from tests.simulation.simulation import Simulation, use_hash_signatures

VALIDATOR_COUNT, REGION_SIZE, STEP_MS = 40, 7, 5
MAX_PAUSE_DELAY_MS, COMPUTATION_MS = 800, 200
FAULTS = {
    "none": lambda generator, leader: [],
    "leader": lambda generator, leader: [leader],
    "region": lambda generator, leader: [
        index for index in range(VALIDATOR_COUNT) if index // REGION_SIZE == leader // REGION_SIZE
    ],
    "12": lambda generator, leader: generator.sample(range(VALIDATOR_COUNT), 12),
    "13": lambda generator, leader: generator.sample(range(VALIDATOR_COUNT), 13),
}


def create_simulation(seed):
    """Return an idle simulation, with round trips of 20 to 90 ms between regions."""
    simulation = Simulation(Scenario(VALIDATOR_COUNT, deadline_ms=600_000, tick_ms=STEP_MS), seed)
    nodes = {node.key.public_key: node for node in simulation.nodes}

    def send_message(sender, recipients, message):
        for node in map(nodes.get, recipients):
            distance = abs(sender.index // REGION_SIZE - node.index // REGION_SIZE)
            delay_ms = (5, 10, 20, 30, 40, 45)[distance]
            node.deliver_event(simulation.now_ms + delay_ms, MessageReceived(sender.key.public_key, message))

    def observe_commit(parent, snapshot, observe=simulation.workload.observe_commit):
        """The workload submits only model 0."""
        if snapshot.state.round.number == 0:
            observe(parent, snapshot)

    simulation.network.send_message, simulation.workload.observe_commit = send_message, observe_commit
    simulation.wait_until(lambda: simulation.checker.head.state.round.number == 1, "round 1 does not open")
    simulation.advance_time(simulation.now_ms + 500)
    return simulation


def time_round_end(fault, seed):
    """Return the milliseconds from the last update's submission to the model's commit."""
    simulation, generator = create_simulation(seed), random.Random(seed)
    consortium, checker, nodes = simulation.consortium, simulation.checker, simulation.nodes

    def submit_record(node, record):
        checker.record_submission(record)
        node.deliver_event(simulation.now_ms, RecordSubmitted(b"client", record))

    def commit_record(record, predicate):
        while not predicate(checker.head.state):
            node = generator.choice([item for item in nodes if not item.paused_until_ms])
            submit_record(node, record)
            while not (predicate(checker.head.state) or node.paused_until_ms):
                simulation.advance_time(simulation.now_ms + STEP_MS)

    def pause_validators():
        replica = max((node.replica for node in nodes), key=lambda item: item.view)
        leader = replica.validators.indexes[replica.validators.get_leader(replica.view)]
        for index in FAULTS[fault](generator, leader):
            nodes[index].paused_until_ms = simulation.now_ms + 3_600_000

    *members, last = checker.head.config.active_members
    for node, member in zip(nodes, members, strict=False):
        submit_record(node, consortium.create_update(checker.head, member))
    simulation.advance_time(simulation.now_ms + 3000 + STEP_MS * generator.randrange(800))
    start_ms = simulation.now_ms
    simulation.schedule_call(start_ms + generator.randrange(MAX_PAUSE_DELAY_MS), pause_validators)
    commit_record(consortium.create_update(checker.head, last), lambda state: state.round.phase != "open")
    decision, model = consortium.create_ending_records(checker.head)
    simulation.advance_time(simulation.now_ms + COMPUTATION_MS)
    commit_record(decision, lambda state: state.decision is not None)
    simulation.advance_time(simulation.now_ms + COMPUTATION_MS)
    commit_record(model, lambda state: state.round.number > 1)
    return simulation.now_ms - start_ms


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("faults", nargs="*", default=list(FAULTS), help=", ".join(FAULTS))
    parser.add_argument("--seeds", type=int, default=40)
    options = parser.parse_args()
    with use_hash_signatures():
        for fault in options.faults:
            times = sorted(time_round_end(fault, seed) for seed in range(options.seeds))
            median_ms, high_ms = statistics.median(times), times[len(times) * 9 // 10]
            print(f"{fault}: median {median_ms:.0f} ms, 90% {high_ms}, worst {times[-1]}", flush=True)


if __name__ == "__main__":
    main()
