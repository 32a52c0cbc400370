"""The lying member. It runs in its validator's process, where it sees the ledger and the pending records."""

import asyncio
import json
import traceback
from contextlib import contextmanager
from pathlib import Path

from fedvault.consensus.effects import BlocksCommitted
from fedvault.consensus.events import MessageReceived, RecordSubmitted
from fedvault.consensus.messages import PendingRecords
from fedvault.consensus.pool import ROUND_RECORD_TYPES, RecordPool
from fedvault.consensus.replica import Replica
from fedvault.formats.governance import ProposalRecord
from fedvault.formats.records import Record, get_record_subject
from fedvault.formats.round_records import DecisionRecord, MaskedModelRecord, ModelRecord, TimedCloseRecord
from fedvault.home.directory import Home
from fedvault.ledger.proposals.governance_changes import get_public_keys
from tests.adversary.catalog import MESSAGE_TYPES
from tests.adversary.generator import MessageGenerator
from tests.adversary.holding import HOLD_DIRECTORY_NAME, POLL_SECONDS, iterate_held_requests
from tests.adversary.mutation import find_values
from tests.adversary.planted_bugs import plant_bug
from tests.adversary.sender import Sender
from tests.adversary.sweep import SweepGenerator
from tests.adversary.view import LedgerView
from tests.support.faulty_servers import wrap_method

REPORT_FILE_NAME = "liar-report.json"
# One iteration of a busy event loop takes far longer than the interval, so it sends several messages.
SEND_INTERVAL_SECONDS, MESSAGES_PER_INTERVAL = 0.16, 8
FORWARDED_FRACTION = 0.3
FORWARD_INTERVAL_SECONDS = 1.0
# An update needs several uploads within one round, and an edit has several kinds. The default weight is 1.
WEIGHTS = {"storage.StoreShard": 12, "record.UpdateRecord": 4, "record.EditRecord": 3}
# A repair or a rotation is due for only a moment, so these also follow each change of the config.
DUE_WORK_LABELS = ("storage.StoreRepairedShard", "aggregator.ConfirmGroupKey") * 4
CLOSED_ROUND_LABELS = (
    *("validator.ReportAbsence", "record.AbsenceRecord", "record.DecisionRecord"),
    *("validator.ReportOverdue", "record.OverdueRecord", "aggregator.ReadRetainedStripe"),
    *("aggregator.RoundReport", "aggregator.RoundReport", "aggregator.GetModelTable"),
    *("inspector.GetReleasedSeeds", "record.FailureRecord"),
)
# By the type of a committed record: the messages that follow it, because its phase of the round is short.
PHASE_LABELS = {
    TimedCloseRecord: CLOSED_ROUND_LABELS,
    DecisionRecord: CLOSED_ROUND_LABELS,
    ModelRecord: ("storage.StoreShard",) * 12,
    MaskedModelRecord: ("storage.StoreShard",) * 12 + ("inspector.InspectUpdate",) * 3,
}
# By request: the messages that depend on its reply, and that follow it at once.
DEPENDENT_LABELS = {
    "storage.StoreShard": ("aggregator.AnnounceUpdate", "record.UpdateRecord", "record.MaskedUpdateRecord"),
    "inspector.InspectUpdate": ("record.MaskedUpdateRecord",),
    "storage.StoreRepairedShard": ("record.RelocationRecord",),
    "validator.ReportAbsence": ("record.AbsenceRecord",),
    "aggregator.ConfirmGroupKey": ("record.KeyGenerationRecord",),
    "aggregator.GetModelTable": (
        *("storage.PullModelShard", "aggregator.RoundReport"),
        *("aggregator.ReadModelSlice", "aggregator.ReadModelDelta", "aggregator.ReadModelShard"),
    ),
}


def list_claimed_heights(view):
    """Return heights for a PendingRecords: a past one, the next one, and one that is never reached."""
    return 0, view.ledger.head.header.height + 1, 2**40


class Liar:
    """The tasks and the report that both strategies have."""

    def __init__(self, generator, home_directory, handle_acceptance=lambda label: None):
        self.generator, self._report_path = generator, home_directory / REPORT_FILE_NAME
        self._sender = Sender(generator, handle_acceptance)
        self._tasks, self._errors = set(), []

    @contextmanager
    def _record_errors(self):
        """An exception is a bug of the generator, or of a ledger rule that it has executed."""
        try:
            yield
        except Exception:
            self._errors.append(traceback.format_exc())

    def _start_task(self, coroutine):
        async def run_coroutine():
            with self._record_errors():
                await coroutine

        self._tasks.add(task := asyncio.create_task(run_coroutine()))
        task.add_done_callback(self._tasks.discard)

    def _write_report(self, attacks=()):
        report = {"counts": self._sender.counts, "errors": self._errors[:5], "attacks": attacks}
        temporary_path = self._report_path.with_suffix(".tmp")
        temporary_path.write_text(json.dumps(report))
        temporary_path.replace(self._report_path)

    def observe_events(self, events):
        """Called with the replica's events before it handles them."""


class SweepingLiar(Liar):
    """A member that commits each kind of record that invalidates a held record, before it releases that.

    It commits nothing else, so no attack depends on what random records have left of its nodes and budgets.
    """

    def __init__(self, generator, home_directory):
        super().__init__(generator, home_directory)
        self._committed_records, self._finished_sweeps = set(), set()
        self._start_task(self._release_records(home_directory / HOLD_DIRECTORY_NAME))
        self._start_task(self._forward_continuously())

    async def _forward_invalid_records(self):
        for height in list_claimed_heights(self.generator.view):
            message = PendingRecords(height, self.generator.generate_invalid_records())
            await asyncio.gather(*self._sender.create_calls("consensus", message))

    async def _forward_continuously(self):
        while True:
            await asyncio.sleep(FORWARD_INTERVAL_SECONDS)
            if self.generator.view.state.round.parent:
                await self._forward_invalid_records()

    async def _release_records(self, directory):
        view = self.generator.view
        async for request in iterate_held_requests(directory):
            while view.ledger.head.header.height < request.min_height:
                await asyncio.sleep(POLL_SECONDS)
            sweep_key = self.generator.classify_record(request.record)
            if view.state.round.parent and sweep_key not in self._finished_sweeps:
                with self._record_errors():
                    if await self._sweep_record(request.record):
                        self._finished_sweeps.add(sweep_key)
                    await self._forward_invalid_records()
                self._write_report([attack.kind for attack in self.generator.committed_attacks])

    async def _sweep_record(self, pending):
        """Commit the first new attack on `pending`. Return whether `pending` is valid and none is left."""
        generator = self.generator
        while not generator.find_refusal(pending):
            attacks = []
            for origin, label, candidate in generator.iterate_candidates(pending):
                attacks.append(generator.find_attack(origin, label, candidate, pending))
                await asyncio.sleep(0)
            if generator.find_refusal(pending):
                break
            if (attack := generator.select_attack(list(filter(None, attacks)))) is None:
                return True
            if await self._commit_record(attack.record) and generator.find_refusal(pending) == attack.refusal:
                generator.committed_attacks.append(attack)
        return False

    async def _commit_record(self, record):
        """Submit `record` until it commits or becomes invalid. Return whether it has committed."""
        while record not in self._committed_records and not self.generator.find_refusal(record):
            await asyncio.gather(*self._sender.create_calls("record", record))
            await asyncio.sleep(POLL_SECONDS)
        return record in self._committed_records

    def observe_commits(self, snapshots):
        self._committed_records.update(record for item in snapshots for record in item.block.records)

    def rewrite_block(self, records):
        """Return a block's candidates, without other parties' background records."""
        own_records = self.generator.valid_records
        return [item for item in records if isinstance(item, ROUND_RECORD_TYPES) or item in own_records]


class RandomLiar(Liar):
    """A member that sends random messages, races with pending records, and rewrites its blocks."""

    def __init__(self, generator, home_directory):
        super().__init__(generator, home_directory, self._send_dependent_messages)
        self._config = generator.view.config
        # By another party's record.
        self._front_runners = {}
        # Other members' open proposals, by ledger index.
        self._proposals = {}
        self._start_task(self._send_continuously())

    def _send_message(self, channel, message):
        random = self.generator.random
        if channel == "record" and random.random() < FORWARDED_FRACTION:
            height = random.choice(list_claimed_heights(self.generator.view))
            self._send_message("consensus", PendingRecords(height, (message,)))
        for call in self._sender.create_calls(channel, message):
            self._start_task(call)

    def _generate_and_send(self, label):
        channel, message_type = MESSAGE_TYPES[label]
        with self._record_errors():
            if self.generator.view.state.round.parent:
                self._send_message(channel, self.generator.generate_message(message_type))

    def _send_dependent_messages(self, label):
        for dependent_label in DEPENDENT_LABELS.get(label, ()):
            self._generate_and_send(dependent_label)

    async def _send_continuously(self):
        """Send every type in each pass, in a random order, and then write the report."""
        labels = [label for label in MESSAGE_TYPES for _ in range(WEIGHTS.get(label, 1))]
        while True:
            self.generator.random.shuffle(labels)
            for index, label in enumerate(labels):
                if index % MESSAGES_PER_INTERVAL == 0:
                    await asyncio.sleep(SEND_INTERVAL_SECONDS)
                self._generate_and_send(label)
            self._write_report()

    def _react_to_record(self, record):
        generator = self.generator
        is_own = record in generator.valid_records or get_record_subject(record)[1] == generator.view.name
        if not is_own and record not in self._front_runners and generator.view.state.round.parent:
            self._front_runners[record] = generator.generate_front_runners(record)
            for front_runner in self._front_runners[record]:
                self._send_message("record", front_runner)

    def observe_events(self, events):
        with self._record_errors():
            for event in events:
                if isinstance(event, RecordSubmitted):
                    self._react_to_record(event.record)
                elif isinstance(event, MessageReceived):
                    for record in find_values(event.message, Record):
                        self._react_to_record(record)
                    self.generator.mutator.observe_value(event.message)

    def observe_commits(self, snapshots):
        for record in (record for snapshot in snapshots for record in snapshot.block.records):
            for label in PHASE_LABELS.get(type(record), ()):
                self._generate_and_send(label)
            if record in self.generator.valid_records and record not in self._front_runners:
                self._sender.counts[f"record.{type(record).__name__}"]["committed"] += 1
        previous, self._config = self._config, self.generator.view.config
        for label in DUE_WORK_LABELS if self._config is not previous else ():
            self._generate_and_send(label)
        if snapshots:
            with self._record_errors():
                self._compete_with_proposals(snapshots)

    def _compete_with_proposals(self, snapshots):
        """Try again after each commit: the member's other edits can outdate or overwrite an attempt."""
        view = self.generator.view
        for snapshot in snapshots:
            for index, record in enumerate(snapshot.block.records, snapshot.header.first_index):
                if isinstance(record, ProposalRecord) and record.member != view.name:
                    self._proposals[index] = record.proposal
        open_indexes = {item.ledger_index for item in view.state.proposals}
        self._proposals = {index: item for index, item in self._proposals.items() if index in open_indexes}
        for edit in filter(None, map(self.generator.generate_competing_edit, self._proposals.values())):
            self._send_message("record", edit)

    def rewrite_block(self, records):
        """Return a block's candidates: the front-runners first, and no other party's background record."""
        front_runners = [item for record in records for item in self._front_runners.get(record, ())]
        kept = [
            item
            for item in records
            if isinstance(item, ROUND_RECORD_TYPES) or item not in self._front_runners
        ]
        return [*front_runners, *kept]


def load_member_secrets(home):
    key_names = get_public_keys(home.genesis.config.members_by_name[home.name])
    return {key_name: home.load_secrets(key_name) for key_name in key_names}


def run_liar(home_directory, strategy, seed, round_count, planted_bug, *addresses):
    """The behavior of the member's validator, for `faulty_servers.spawn_faulty`."""
    plant_bug(planted_bug)
    home, liar = Home(Path(home_directory)), None
    secrets = load_member_secrets(home)

    @wrap_method(Replica, "__init__")
    def attach_ledger(original, replica, ledger, *arguments):
        """A validator opens its ledger again after a rotation of its key."""
        nonlocal liar
        original(replica, ledger, *arguments)
        if liar is None:
            view = LedgerView(ledger, home.name)
            if strategy == "sweep":
                liar = SweepingLiar(SweepGenerator(view, secrets, addresses, int(seed)), home.directory)
            else:
                generator = MessageGenerator(view, secrets, addresses, int(seed), int(round_count))
                liar = RandomLiar(generator, home.directory)
        liar.generator.view.ledger = ledger

    @wrap_method(Replica, "handle_events")
    def handle_events(original, replica, events, now_ms):
        liar.observe_events(events)
        effects = original(replica, events, now_ms)
        liar.observe_commits(
            [item for effect in effects if isinstance(effect, BlocksCommitted) for item in effect.snapshots]
        )
        return effects

    @wrap_method(RecordPool, "select_candidates")
    def select_candidates(original, *arguments):
        return liar.rewrite_block(original(*arguments))
