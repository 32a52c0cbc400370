"""One validator process: the real Replica and Ledger on a simulated disk and clock."""

import copy

from fedvault.consensus import effects
from fedvault.consensus.log_entries import compact_entries
from fedvault.consensus.messages import ProposalOutline, Vote, VoteCertificate
from fedvault.consensus.replica import Replica
from fedvault.ledger.chain import Ledger
from tests.simulation.bootstrap import Bootstrap
from tests.simulation.scenario import Crash
from tests.support.memory_store import MemoryStore
from tests.support.replica_harness import expand_outline

MAX_CALLS_PER_INSTANT = 1000


def get_message_kind(message):
    if isinstance(message, ProposalOutline):
        return "BlockProposal"
    return message.kind.name if isinstance(message, Vote | VoteCertificate) else type(message).__name__


def copy_store(store):
    duplicate = MemoryStore()
    vars(duplicate).update({name: copy.copy(value) for name, value in vars(store).items()})
    return duplicate


class Node:
    """A simulated validator. `log` and `store` are the disk; `replica` is None while the process is down.

    `disk_fault` names the damage until a nonce of a later start has committed on this validator. Like the
    service, it restarts with another of its `keys` when the ledger names that one.
    """

    def __init__(self, simulation, index, member, key):
        self.simulation, self.index, self.member, self.key = simulation, index, member, key
        self.keys = {key.public_key: key}
        self.store, self.log, self.backups = MemoryStore(), (), []
        self.replica = self.behavior = self.disk_fault = self.pending_crash = self.offline_members = None
        self.conflict_reason = None
        self.is_correct, self.keeps_backups = True, False
        self.start_count, self.nonce, self.paused_until_ms = 0, b"", 0
        self.clock_rate = simulation.scenario.clock_rates.get(index, 100)
        self._clock_origin_ms, self._timer_ms, self._inboxes = 0, None, {}

    def __repr__(self):
        return f"node {self.index}"

    @property
    def is_ready(self):
        return self.replica is not None and self.replica.is_ready

    @property
    def height(self):
        return len(self.store.blocks) - 1

    def _read_clock(self):
        return self._clock_origin_ms + self.simulation.now_ms * self.clock_rate // 100

    def start(self):
        if self.replica:
            return
        simulation, generator = self.simulation, self.simulation.generator
        self.start_count, self.nonce = self.start_count + 1, generator.randbytes(32)
        self._clock_origin_ms = generator.randrange(10**9)
        if self.log and generator.random() < 0.5:
            self.log = tuple(compact_entries(self.log))
        ledger = Ledger(simulation.consortium.genesis, self.store)
        self.key = self._select_key(ledger)
        simulation.write_trace(self, "starts; disk fault:", self.disk_fault)
        self.replica = Replica(
            ledger,
            self.key,
            self.log,
            self.nonce,
            self._read_clock(),
            simulation.scenario.settings,
            self.offline_members,
        )
        simulation.checker.record_start(self)
        if self.behavior:
            self.behavior.attach_replica()
        Bootstrap(self)
        self.handle_events(())

    def _select_key(self, ledger):
        member = ledger.head.config.members_by_name.get(self.member)
        return self.keys[member.validator.public_key] if member else [*self.keys.values()][-1]

    def stop_process(self):
        self.replica = self._timer_ms = None

    def crash(self):
        """Carry out `pending_crash`, if it is still pending."""
        fault, self.pending_crash = self.pending_crash, None
        if fault and self.replica:
            self.stop_process()
            self.simulation.handle_crash(self, fault)

    def damage_disk(self, disk_fault):
        self.disk_fault = disk_fault if "rollback" not in (self.disk_fault or "") else self.disk_fault
        store, log = self.simulation.generator.choice([(MemoryStore(), ()), *self.backups[-4:]])
        if disk_fault in ("wipe", "corrupt_ledger"):
            self.store = MemoryStore()
        if disk_fault in ("wipe", "corrupt_log"):
            self.log = None
        if disk_fault == "rollback":
            self.store = copy_store(store)
        if disk_fault in ("rollback", "rollback_log"):
            self.log = log

    def deliver_event(self, time_ms, event):
        if time_ms in self._inboxes:
            self._inboxes[time_ms].append(event)
        else:
            self._inboxes[time_ms] = [event]
            self.simulation.schedule_call(time_ms, self._open_inbox, time_ms)

    def _open_inbox(self, time_ms):
        events = self._inboxes.pop(time_ms)
        if self.paused_until_ms > time_ms:
            for event in events:
                self.deliver_event(self.paused_until_ms, event)
        elif self.replica:
            if self.behavior:
                self.behavior.observe_events(events)
            self.handle_events(events)

    def _expire_timer(self, time_ms):
        if time_ms != self._timer_ms:
            return
        if self.paused_until_ms > time_ms:
            self._set_timer(self.paused_until_ms)
        else:
            self.handle_events(())

    def _set_timer(self, time_ms):
        if time_ms != self._timer_ms:
            self._timer_ms = time_ms
            self.simulation.schedule_call(time_ms, self._expire_timer, time_ms)

    def handle_events(self, events):
        simulation, local_ms = self.simulation, self._read_clock()
        for _ in range(MAX_CALLS_PER_INSTANT):
            simulation.step_count += 1
            *batch, timer = self.replica.handle_events(events, local_ms)
            if simulation.trace:
                simulation.write_trace(self, "view", self.replica.view, "in", events, "out", batch)
            simulation.checker.check_step(self, batch)
            cut_index = self._select_crash_point(batch) if self.pending_crash else None
            for effect in batch[:cut_index]:
                self._execute_effect(effect)
            if self.conflict_reason:
                return self.stop_process()
            if cut_index is not None:
                return self.crash()
            if len(self.keys) > 1 and self._select_key(self.replica.ledger) is not self.key:
                self.pending_crash = Crash(simulation.now_ms, (self.index,), downtime_ms=10)
                return self.crash()
            if timer.time_ms > local_ms:
                return self._set_timer(-((self._clock_origin_ms - timer.time_ms) * 100 // self.clock_rate))
            events = ()
        raise AssertionError(f"livelock: {self} asked for {MAX_CALLS_PER_INSTANT} calls at one instant")

    def _select_crash_point(self, batch):
        trigger = self.pending_crash.trigger
        kinds = [get_message_kind(item.message) for item in batch if isinstance(item, effects.Send)]
        if batch and (trigger is None or trigger in kinds):
            return self.simulation.generator.randint(0, len(batch))
        return None

    def _execute_effect(self, effect):
        simulation = self.simulation
        match effect:
            case effects.Send(recipients, message):
                if self.behavior:
                    if self.behavior.changes_blocks:
                        message = expand_outline(self.replica, message)
                    self.behavior.send_message(recipients, message)
                else:
                    simulation.checker.check_send(self, message)
                    simulation.network.send_message(self, recipients, message)
            case effects.AppendLog(entries):
                if self.keeps_backups and simulation.generator.random() < 0.5:
                    self.backups.append((copy_store(self.store), self.log))
                self.log = (*(self.log or ()), *entries)
            case effects.CreateLog(entries):
                self.log = entries
            case effects.DiscardLog():
                assert self.disk_fault or not self.is_correct, f"{self} discarded an intact vote log"
                self.log = None
            case effects.ChainConflict(reason):
                assert simulation.has_lost_blocks, f"fork: {self} stops, because {reason}"
                self.conflict_reason = reason
            case effects.RecordCommitted() | effects.RecordRefused():
                simulation.workload.receive_result(self, effect)
            case effects.BarrierReached(barrier_id):
                simulation.workload.receive_barrier_reply(self, barrier_id)
