"""Times the ledger alone, with one real process per validator: python -m benchmarks.consensus --help

A ledger round is every member's update at once, the close, and the model record, with real signatures.
"""

import argparse
import asyncio
import multiprocessing
import os
import signal
import statistics
import tempfile
import time
from contextlib import ExitStack
from itertools import cycle
from pathlib import Path

from fedvault.consensus.context import ValidatorSet
from fedvault.consensus.settings import ReplicaSettings
from fedvault.formats.blobs import Code
from fedvault.formats.thresholds import compute_fault_limit
from fedvault.runtime.loop import run_event_loop
from fedvault.services.validator.service import run_validator
from tests.support.validator_client import ValidatorClient
from tests.support.validator_homes import create_validator_homes


def serve_validator(options, settings):
    run_event_loop(run_validator(options, settings))


def format_times(seconds):
    values = [1000 * value for value in seconds]
    return (
        f"median {statistics.median(values):.0f} ms ({min(values):.0f}-{max(values):.0f}, {len(values)} runs)"
    )


class Benchmark(ValidatorClient):
    def __init__(self, consortium, options, settings):
        super().__init__(consortium)
        self.options, self.settings, self.processes = options, settings, {}

    def start_validators(self, indexes):
        for index in indexes:
            arguments = (self.options[index], self.settings)
            self.processes[index] = multiprocessing.get_context("spawn").Process(
                target=serve_validator, args=arguments
            )
            self.processes[index].start()

    def kill_validators(self, indexes):
        for index in list(indexes):
            process = self.processes.pop(index)
            process.kill()
            process.join()

    def get_cpu_seconds(self):
        paths = (Path(f"/proc/{process.pid}/schedstat") for process in self.processes.values())
        return sum(int(path.read_text().split()[0]) for path in paths) / 1e9

    def get_resident_megabytes(self):
        paths = (Path(f"/proc/{process.pid}/statm") for process in self.processes.values())
        return max(int(path.read_text().split()[1]) for path in paths) * os.sysconf("SC_PAGE_SIZE") / 1e6

    async def time_round(self, updates=None):
        """Return the seconds until all updates are saved, from there to the close, and for the model."""
        head, indexes = self.ledger.head, sorted(self.processes)
        if updates is None:
            updates = [self.consortium.create_update(head, name) for name in head.config.active_members]
        start = time.perf_counter()
        await asyncio.gather(*map(self.request_commit, cycle(indexes), updates))
        saved = time.perf_counter()
        await self.wait_for_close(indexes[0])
        closed = time.perf_counter()
        decision, model = self.consortium.create_ending_records(self.ledger.head)
        await self.time_record(indexes[0], decision)
        model_seconds = await self.time_record(indexes[0], model)
        return saved - start, closed - saved, model_seconds

    async def time_record(self, index, record):
        start = time.perf_counter()
        await self.request_commit(index, record)
        seconds = time.perf_counter() - start
        await self.fetch_blocks(index)
        await asyncio.sleep(0.1)
        return seconds

    async def measure_rounds(self, label, round_count):
        cpu_seconds, height = self.get_cpu_seconds(), self.ledger.head.header.height
        times = [await self.time_round() for _ in range(round_count)]
        cpu_seconds, block_count = (
            self.get_cpu_seconds() - cpu_seconds,
            self.ledger.head.header.height - height,
        )
        print(f"{label}: {format_times(map(sum, times))}")
        print(f"  {cpu_seconds / round_count:.2f} CPU s and {block_count / round_count:.1f} blocks a round")
        for name, values in zip(("updates", "close", "model"), zip(*times, strict=True), strict=True):
            print(f"  {name}: {format_times(values)}")

    async def measure_single_blocks(self):
        head = self.ledger.head
        updates = [self.consortium.create_update(head, name) for name in head.config.active_members]
        cpu_seconds = self.get_cpu_seconds()
        times = [await self.time_record(index, update) for index, update in enumerate(updates[:-1][:20])]
        cpu_seconds = self.get_cpu_seconds() - cpu_seconds
        print(f"one update a block: {format_times(times)}, {cpu_seconds / len(times):.3f} CPU s each")
        await self.time_round(updates[len(times) :])

    async def measure_leader_fault(self, is_paused):
        head, times = self.ledger.head, []
        keys = head.config.validator_keys
        updates = [self.consortium.create_update(head, name) for name in head.config.active_members]
        for update in updates[:3]:
            view = int((await self.get_status(0)).gauges["view"])
            leader = keys.index(ValidatorSet(0, keys, b"").get_leader(view))
            if is_paused:
                os.kill(self.processes[leader].pid, signal.SIGSTOP)
            else:
                self.kill_validators([leader])
            times.append(await self.time_record((leader + 1) % len(keys), update))
            if is_paused:
                os.kill(self.processes[leader].pid, signal.SIGCONT)
            else:
                self.start_validators([leader])
            await self.wait_until_ready(leader)
            await asyncio.sleep(1)
        print(f"one update, leader {'paused' if is_paused else 'killed'}: {format_times(times)}")
        await self.time_round(updates[3:])

    async def measure_paused_validators(self, round_count):
        """Nothing tells the others, as when a region is cut off."""
        indexes = range(compute_fault_limit(len(self.options)))
        paused = {index: self.processes.pop(index) for index in indexes}
        try:
            for process in paused.values():
                os.kill(process.pid, signal.SIGSTOP)
            await self.measure_rounds(f"round with {len(paused)} validators paused", round_count)
        finally:
            for process in paused.values():
                os.kill(process.pid, signal.SIGCONT)
            self.processes.update(paused)
        await asyncio.sleep(3)

    async def measure_quorum_loss(self, round_count):
        fault_limit = compute_fault_limit(len(self.options))
        self.kill_validators(range(fault_limit))
        await self.measure_rounds(f"round with {fault_limit} validators down", round_count)
        self.kill_validators([fault_limit])
        update = self.consortium.create_update(self.ledger.head, "member-00")
        submission = asyncio.create_task(self.request_commit(fault_limit + 1, update))
        await asyncio.sleep(10)
        assert not submission.done()
        start = time.perf_counter()
        self.start_validators([fault_limit])
        await submission
        print(f"from spawning the validator that restores the quorum: {time.perf_counter() - start:.2f} s")

    async def run(self, round_count, has_faults):
        try:
            start = time.perf_counter()
            self.start_validators(range(len(self.options)))
            await self.wait_until_ready(*self.processes)
            print(f"all ready after {time.perf_counter() - start:.1f} s")
            await self.end_round(0)
            await self.time_round()
            await self.measure_rounds("round", round_count)
            await self.measure_single_blocks()
            cpu_seconds = self.get_cpu_seconds()
            await asyncio.sleep(4)
            print(f"idle: {(self.get_cpu_seconds() - cpu_seconds) / 4:.3f} cores")
            print(f"largest validator: {self.get_resident_megabytes():.0f} MB; load {os.getloadavg()[0]:.0f}")
            if has_faults:
                await self.measure_leader_fault(is_paused=True)
                await self.measure_leader_fault(is_paused=False)
                await self.measure_paused_validators(round_count)
                await self.measure_quorum_loss(round_count)
        finally:
            self.kill_validators(self.processes)
            await self.pool.close()


def main():
    parser = argparse.ArgumentParser(prog="python -m benchmarks.consensus", description=__doc__.split(":")[0])
    parser.add_argument("--validators", type=int, default=40)
    parser.add_argument("--rounds", type=int, default=10)
    parser.add_argument("--votes-through-leader", action="store_true")
    parser.add_argument("--faults", action="store_true", help="also time leader faults and a lost quorum")
    parser.add_argument("--directory", help="parent of the temporary data directories")
    options = parser.parse_args()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.directory)))
        code = Code(10, 4) if options.validators >= 24 else Code(2, 1)
        consortium, homes = create_validator_homes(stack, directory, options.validators, code)
        benchmark = Benchmark(
            consortium, homes, ReplicaSettings(votes_through_leader=options.votes_through_leader)
        )
        run_event_loop(benchmark.run(options.rounds, options.faults))


if __name__ == "__main__":
    main()
