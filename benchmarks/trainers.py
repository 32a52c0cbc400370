"""One replica's CPU time for each update, by trainer count: python -m benchmarks.trainers --help

The replica is one of 40 validators, and its messages are generated beforehand. It has no sockets or disk, so
the result shows what grows with the trainers, also in a burst that one machine's clients cannot produce.
"""

import argparse
import multiprocessing
import time

from msgspec.structs import replace

from fedvault.consensus.messages import PendingRecords
from fedvault.formats.blobs import Code
from fedvault.formats.blocks import MAX_BLOCK_RECORDS
from tests.support.consortium import create_member
from tests.support.replica_harness import ReplicaHarness

VALIDATOR_COUNT = 40
# The first block also has the replica's restart record.
MAX_BLOCK_UPDATES = MAX_BLOCK_RECORDS - 1


class RecordingHarness(ReplicaHarness):
    """A harness with `trainer_count` trainers and the default code, which keeps the replica's inputs."""

    def __init__(self, trainer_count):
        self.trainer_count, self.event_batches = trainer_count, []
        super().__init__(VALIDATOR_COUNT)
        self.event_batches.clear()

    def start(self):
        consortium, config = self.consortium, self.consortium.genesis.config
        trainers = [
            replace(create_member(index, 0), validator=None, aggregator=None, roles=("trainer",))
            for index in range(VALIDATOR_COUNT, self.trainer_count)
        ]
        storage = replace(config.storage, code=Code(10, 4), region_cap=4)
        config = replace(config, members=(*config.members, *trainers), storage=storage)
        consortium.genesis = replace(consortium.genesis, config=config)
        consortium.consortium_id = consortium.genesis.consortium_id
        self.ledger, self.own_ledger = consortium.create_ledger(), consortium.create_ledger()
        super().start()

    def handle_events(self, *events):
        self.event_batches.append(events)
        super().handle_events(*events)


def record_round(trainer_count, arrival_count):
    """Return the inputs of a round in which `arrival_count` updates arrive before a block commits."""
    harness = RecordingHarness(trainer_count)
    updates = list(map(harness.create_update, range(trainer_count)))
    for start in range(0, trainer_count, arrival_count):
        pending = updates[start : start + arrival_count]
        for index, update in enumerate(pending, start):
            harness.receive(1 + index % (VALIDATOR_COUNT - 1), PendingRecords(0, (update,)))
        for first in range(0, len(pending), MAX_BLOCK_UPDATES):
            harness.commit(*pending[first : first + MAX_BLOCK_UPDATES])
            harness.effects.clear()
    return harness.event_batches


def measure_update_ms(trainer_count, event_batches):
    harness = RecordingHarness(trainer_count)
    start = time.process_time()
    for events in event_batches:
        harness.handle_events(*events)
    seconds = time.process_time() - start
    assert len(harness.own_ledger.head.state.round.updates) == trainer_count
    return 1000 * seconds / trainer_count


def measure_in_new_process(*arguments):
    """A new process has no signature in its caches."""
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        return pool.apply(measure_update_ms, arguments)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trainers", type=int, nargs="+", default=[40, 1000])
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    for trainer_count in arguments.trainers:
        for pattern, arrival_count in (("burst", trainer_count), ("one block each", 1)):
            batches = record_round(trainer_count, arrival_count)
            results = (measure_in_new_process(trainer_count, batches) for _ in range(arguments.repeats))
            text = ", ".join(f"{result:.2f}" for result in results)
            print(f"{trainer_count} trainers, {pattern}: {text} ms for each update", flush=True)


if __name__ == "__main__":
    main()
