"""The faults of round 1. Each begins `delay` after that round first reaches `phase`. Members are indexes."""

import math
from dataclasses import dataclass

from fedvault.coordination.inputs import UNREADABLE_SECONDS
from fedvault.formats import governance
from fedvault.formats.round_records import UpdateRecord
from fedvault.formats.statements import SignedStatement

FAULTY_ROUND = 1
PHASES = ("open", "read", "closed", "decision_signed", "exclusion_signed", "decided", "manifest_signed")
# All temporary faults that can make a read fail lie in one such interval, so none justifies an exclusion.
MAX_OUTAGE_SECONDS = 0.8 * UNREADABLE_SECONDS
MAX_RESTART_SECONDS = 5.0


@dataclass(frozen=True)
class Fault:
    phase: str
    delay: float


@dataclass(frozen=True)
class Crash(Fault):
    """A fault that stops processes.

    `role` is "storage", "aggregator" for all of a member's machines, or "machine" for its last one.
    """

    role: str
    members: tuple
    seconds: float = math.inf


@dataclass(frozen=True)
class Pause(Fault):
    role: str
    members: tuple
    seconds: float


@dataclass(frozen=True)
class Partition(Fault):
    """A fault in which `members` reach neither the others nor the ledger."""

    members: tuple
    seconds: float


@dataclass(frozen=True)
class MessageFaults(Fault):
    """A fault that loses reports and announcements, or delays and so reorders them."""

    loss_probability: float
    max_delay_seconds: float
    seconds: float


@dataclass(frozen=True)
class LoseInput(Fault):
    """A fault that makes an input unreadable.

    Every holder returns corrupt chunks of the member's update: of all slices, or of `slice_index`. As
    the sender's accomplices, the holders still serve the aggregators of `readers`.
    """

    member: int
    seconds: float = math.inf
    slice_index: int | None = None
    readers: tuple = ()


@dataclass(frozen=True)
class StoreOutage(Fault):
    """A fault that stops every storage node, or its replies. After `seconds`, they return one by one."""

    seconds: float
    is_silent: bool = False


@dataclass(frozen=True)
class Revoke(Fault):
    member: int


@dataclass(frozen=True)
class RollBack(Fault):
    """A proposal restores model 0."""


@dataclass(frozen=True)
class ReplaceAggregator(Fault):
    removed: int
    added: int | None


class FaultInjector:
    def __init__(self, simulation):
        self._simulation, self._clock = simulation, simulation.clock
        self.phase_times, self._losses, self._restart_times, self._outage_end_time = {}, [], {}, None
        self.store_return_time = 0.0

    def observe_phase(self, round_number, phase):
        if round_number == FAULTY_ROUND and phase not in self.phase_times:
            self.phase_times[phase] = self._clock.now
            for fault in self._simulation.scenario.faults:
                if fault.phase == phase:
                    self._clock.schedule_call(fault.delay, self.inject_fault, fault)

    def is_lost(self, header, slices, time=None, reader=None):
        """Return whether one of the update's `slices` is unreadable at `time`, by default now."""
        return any(
            (header.round_number, header.member) == (FAULTY_ROUND, member)
            and (time or self._clock.now) <= end_time
            and (slice_index is None or slice_index in slices)
            and reader not in readers
            for member, slice_index, end_time, readers in self._losses
        )

    def _compute_end_time(self, seconds, affects_reads=True):
        if seconds == math.inf or not affects_reads:
            return self._clock.now + seconds
        self._outage_end_time = self._outage_end_time or self._clock.now + MAX_OUTAGE_SECONDS
        return min(self._clock.now + seconds, self._outage_end_time)

    def _list_processes(self, role, members):
        simulation = self._simulation
        for name in simulation.list_names(members):
            candidates = simulation.nodes if role == "storage" else simulation.aggregators
            processes = [item for item in candidates if item.member == name]
            yield from processes[-1:] if role == "machine" else processes

    def _crash_process(self, process, end_time):
        if end_time > self._clock.now and (process.is_running or process in self._restart_times):
            self._restart_times[process] = max(end_time, self._restart_times.get(process, 0))
            process.stop()
            self._clock.schedule_call(end_time - self._clock.now, self._restart_process, process, end_time)

    def _restart_process(self, process, time):
        if self._restart_times.get(process) == time:
            del self._restart_times[process]
            process.start()

    def inject_fault(self, fault):
        simulation, network, ledger = self._simulation, self._simulation.network, self._simulation.ledger
        simulation.write_trace(fault)
        match fault:
            case Crash(_, _, role, members, seconds):
                for process in self._list_processes(role, members):
                    self._crash_process(process, self._compute_end_time(seconds, role == "storage"))
            case Pause(_, _, role, members, seconds):
                for process in self._list_processes(role, members):
                    process.resume_time = max(process.resume_time, self._compute_end_time(seconds))
            case Partition(_, _, members, seconds):
                network.partitions.append((self._compute_end_time(seconds), simulation.list_names(members)))
            case MessageFaults():
                network.message_faults.append((self._clock.now + fault.seconds, fault))
            case LoseInput(_, _, member, seconds, slice_index, readers):
                end_time, names = self._compute_end_time(seconds), simulation.list_names(readers)
                self._losses.append((simulation.names[member], slice_index, end_time, names))
            case StoreOutage(_, _, seconds, is_silent):
                self.store_return_time = self._clock.now + seconds
                for node in simulation.nodes:
                    end_time = self.store_return_time + simulation.generator.uniform(0, MAX_RESTART_SECONDS)
                    if is_silent:
                        delay = end_time - self._clock.now
                        self._clock.schedule_call(delay, setattr, node, "reply_faults", node.reply_faults)
                        node.reply_faults = ("stall",)
                    else:
                        self._crash_process(node, end_time)
            case Revoke(_, _, member):
                if statement := simulation.checker.statements[FAULTY_ROUND].get(simulation.names[member]):
                    update = UpdateRecord(SignedStatement(statement, b""), ())
                    ledger.commit_record(simulation.consortium.create_revocation(ledger.head, update))
            case RollBack():
                ledger.execute_proposal(governance.RollBack(0, simulation.genesis.model_fingerprint))
            case ReplaceAggregator(_, _, removed, added):
                added = () if added is None else (added,)
                ledger.execute_proposal(
                    governance.SetAggregators(*map(simulation.list_names, (added, (removed,))))
                )
                for process in self._list_processes("aggregator", (removed,)):
                    self._crash_process(process, math.inf)
                for process in self._list_processes("aggregator", added):
                    process.start()
