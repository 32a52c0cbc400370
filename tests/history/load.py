"""The traffic of one member or auditor. It needs only that home, and it may be killed and restarted."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np

from fedvault import Client
from fedvault.formats.round_ids import build_round_id
from tests.history.payloads import PayloadStore, create_update, decode_tensors
from tests.history.recorder import RETRYABLE_CODES, Recorder
from tests.history.records import HistoryWriter

CALL_TIMEOUT_SECONDS = 8.0
RETRY_DELAY_SECONDS = 0.2
SLOW_MEMBER_STRIDE = 10


class Load:
    """The calls that one client makes during a run.

    With `burst_interval`, all members submit at the next multiple of that many seconds of Unix time.
    """

    def __init__(self, recorder, seed, stop_event, burst_interval=None):
        self.recorder, self.seed, self.stop_event = recorder, seed, stop_event
        self.burst_interval = burst_interval
        self.name = recorder.writer.client
        config = recorder.client.home.genesis.config
        self.members = [member.name for member in config.members]
        self.deadline_seconds, self.is_masked = config.rounds.deadline_seconds, config.is_masked
        self.round_number, self.ledger_index = 1, 0

    def retry_call(self, function, *arguments, **options):
        """Repeat the call while its error is retryable, as an application would."""
        while True:
            value, error = function(*arguments, **options)
            if error not in RETRYABLE_CODES or self.stop_event.wait(RETRY_DELAY_SECONDS):
                return value

    def _submit_update(self, parent, names_parent, tensors, skip_checks=False, timeout=None):
        """Repeat with the parent a request that was refused for lacking one."""
        arguments = (tensors, parent.next_round, parent.round_number, skip_checks, timeout)
        # Only a round number can direct a deliberate conflict at a round that has ended.
        if skip_checks or not names_parent:
            certificate, error = self.recorder.submit_update(*arguments)
            if error != "invalid_input":
                return certificate, error
        return self.recorder.submit_update(*arguments, parent=parent)

    def _retry_later(self, delay, function, *arguments):
        time.sleep(delay)
        self.retry_call(function, *arguments)

    def _replay_input(self, input_round, round_number):
        """Send the member's input of the model of `input_round` again, without the client's checks."""
        state, _ = self.recorder.get_round(input_round)
        is_input = state and state.model and self.name in [item.member for item in state.model.inputs]
        if is_input and (update := self.recorder.get_update(input_round, self.name)[0]):
            if update.masking:
                store = PayloadStore(self.recorder.writer.directory)
                tensors = decode_tensors(
                    store.get(store.resolve_tag(update.masking.adapter_fingerprint.hex()))
                )
            else:
                tensors = update.tensors
            self.recorder.submit_update(tensors, round_number, state.parent_round, True)

    def _submit_abandoned_update(self, parent, generator):
        """Train from a model that the last rollback abandoned. Name that model, then none, then `parent`."""
        number = generator.randrange(parent.round_number + 1, parent.next_round - 1)
        if abandoned := self.recorder.get_model(number)[0]:
            update = create_update(abandoned.tensors, str(generator.random()))
            timeout = generator.choice([None, generator.uniform(0.005, 0.3)])
            self.recorder.submit_update(update, number + 1, number, timeout=timeout, parent=abandoned)
            for named_parent in (None, parent):
                self.recorder.submit_update(update, parent.next_round, number, parent=named_parent)

    def run_round(self, parent, executor):
        round_number = self.round_number = parent.next_round
        seed_text = f"{self.seed}:{self.name}:{build_round_id(self.recorder.client.task, round_number)}"
        generator, lineage_generator = random.Random(seed_text), random.Random(f"{seed_text}:lineage")
        submit = partial(self._submit_update, parent, lineage_generator.random() < 0.5)
        # Rare behaviors occur about once per round in a consortium of any size.
        rare_probability = min(0.2, 1 / len(self.members))
        is_invalid, is_scaled, is_conflicting, is_revoked, is_late_conflict = (
            generator.random() < rare_probability * weight for weight in (0.4, 1, 0.7, 1.5, 0.3)
        )
        update = create_update(parent.tensors, seed_text, 0.05 if is_scaled else 1e-3)
        other_update = create_update(parent.tensors, f"{seed_text}:other")
        if is_invalid:
            # No words represent a non-finite value. A masked round clips a large one.
            values = [1000.0] if self.is_masked else [np.nan, np.inf, 1000.0]
            update[min(update)].reshape(-1)[-1] = generator.choice(values)
        is_slow = self.members.index(self.name) % SLOW_MEMBER_STRIDE == 3
        mean_delay = self.deadline_seconds * (0.5 if is_slow else 0.05)
        delay = generator.expovariate(1 / mean_delay)
        self.stop_event.wait(-time.time() % self.burst_interval if self.burst_interval else delay)
        # After a rollback, an abandoned round has the same parent as this one.
        is_parent_reused = round_number > parent.round_number + 1
        is_replaying = generator.random() < (0.5 if is_parent_reused else 0.3 * rare_probability)
        # The home refuses to sign another update after the replay.
        skip_checks = is_invalid or is_replaying
        if round_number > parent.round_number + 2 and lineage_generator.random() < 0.5:
            self._submit_abandoned_update(parent, lineage_generator)
        if is_replaying:
            self._replay_input(parent.round_number + is_parent_reused, round_number)
        elif is_conflicting:
            executor.submit(self._retry_later, generator.uniform(0, 0.05), submit, other_update, True)
        if generator.random() < 0.1:
            submit(update, skip_checks, generator.uniform(0.005, 0.3))
        if generator.random() < 0.05:
            executor.submit(self._retry_later, 0, submit, update, skip_checks)
        certificate = self.retry_call(submit, update, skip_checks)
        if certificate:
            self.ledger_index = certificate.ledger_index
        if is_revoked:
            delay = generator.choice([0, generator.uniform(0, 1.2 * self.deadline_seconds)])
            executor.submit(self._retry_later, delay, self.recorder.revoke_update, round_number)
        if generator.random() < rare_probability:
            submit(other_update)
        self.retry_call(self.recorder.wait_for_model, round_number)
        if generator.random() < 0.05:
            submit(update, is_invalid)
        if is_late_conflict:
            submit(other_update, True)

    def run_rounds(self):
        with ThreadPoolExecutor(8) as executor:
            while not self.stop_event.is_set():
                if parent := self.retry_call(self.recorder.get_model):
                    self.run_round(parent, executor)
                    if parent.is_final:
                        return
                else:
                    self.stop_event.wait(RETRY_DELAY_SECONDS)

    def run_reads(self, mean_interval):
        generator, recorder = random.Random(f"{self.seed}:{self.name}:{time.time()}"), self.recorder
        is_auditor = self.name not in self.members
        while not self.stop_event.wait(generator.expovariate(1 / mean_interval)):
            # The newest rounds are where "not found" and "latest" can be stale.
            recent = max(1, self.round_number + generator.choice([-1, 0, 0, 1]))
            number = generator.choice([recent, generator.randint(1, max(1, self.round_number))])
            member = generator.choice(self.members)
            first_index = max(0, self.ledger_index - 20)
            choice = generator.random()
            if choice < 0.35:
                recorder.get_update(number, member if is_auditor or self.is_masked else self.name)
            elif choice < 0.5:
                recorder.get_model(number)
            elif choice < 0.6:
                recorder.get_model()
            elif choice < 0.7:
                recorder.get_round(number)
            elif choice < 0.87:
                if current := recorder.get_round()[0]:
                    self.round_number = current.round_number
                    self.ledger_index = max([self.ledger_index, *(u.ledger_index for u in current.updates)])
            elif choice < 0.9:
                recorder.list_evidence()
            elif choice < 0.97 or not is_auditor:
                recorder.list_records(None, first_index)
            else:
                recorder.list_records(member, first_index)


def run_load(home, history_directory, task, seed, stop_event, burst_interval=None):
    """Send traffic until `stop_event` is set. Calls in progress then end at their timeouts."""
    with Client(home, task=task) as client:
        writer = HistoryWriter(history_directory, client.home.name)
        load = Load(Recorder(client, writer, CALL_TIMEOUT_SECONDS), seed, stop_event, burst_interval)
        is_member = load.name in load.members
        intervals = [len(load.members) / 8] if is_member else [0.5] * 3
        with ThreadPoolExecutor(len(intervals)) as executor:
            readers = [executor.submit(load.run_reads, interval) for interval in intervals]
            try:
                if is_member:
                    load.run_rounds()
                stop_event.wait()
            finally:
                stop_event.set()
        # A reader's exception fails the process, and so the run.
        for reader in readers:
            reader.result()
