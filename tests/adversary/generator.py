"""The seeded generator of one member's messages. It does no I/O."""

import random

from fedvault.formats.governance import EditRecord
from fedvault.formats.records import Record
from fedvault.formats.signatures import SigningKey
from fedvault.ledger import budgets
from fedvault.ledger.tables import Tables
from tests.adversary.mutation import Mutator, find_values, is_well_formed, iterate_slots
from tests.adversary.signing import Signer
from tests.adversary.templates import Templates

REWRITE_ATTEMPT_COUNT = 30
SPLICE_ATTEMPT_COUNT = 10
# The other half of each budget is for the reactions to other parties' records.
RANDOM_BUDGET_FRACTION = 0.5
PACED_BUDGETS = (budgets.CONFIG_CHANGES, budgets.KEY_ROTATIONS, budgets.GOVERNANCE_BYTES)


class MessageGenerator:
    """The source of the messages of `view.name`, which has `secrets` by key name.

    It spreads the capacity of each budget over `round_count` rounds. Otherwise the first seconds would use
    it up, and the ledger would refuse every later edit before its other checks.
    """

    def __init__(self, view, secrets, addresses, seed, round_count, random_type=random.Random):
        self.view, self.random, self._round_count = view, random_type(seed), round_count
        self.signer, self.mutator = Signer(view, secrets), Mutator(self.random, addresses)
        self.templates = Templates(view, self.signer, self.mutator)
        self._validator_keys = {SigningKey(secret).public_key for secret in secrets["validator"]}
        self._observed_head = None
        # The generated records that were valid after the head, and their types in a reproducible order.
        self.valid_records, self._valid_types = set(), {}

    def _observe_head(self):
        head, previous = self.view.ledger.head, self._observed_head
        if head is previous:
            return
        self._observed_head = head
        if previous is None or previous.config is not head.config:
            self.mutator.observe_value(head.config)
        for value in (head.state, head.block, *self.view.list_entries(head.state.round.number)):
            self.mutator.observe_value(value)
        self.mutator.defaults = {
            (str, "member"): self.view.name,
            (int, "epoch"): head.state.epoch,
            (int, "height"): head.header.height,
            (int, "round"): head.state.round.number,
        }

    def _execute_record(self, record):
        """Return the snapshot after `record`; None if it is invalid after the head."""
        ledger = self.view.ledger
        snapshot = ledger.build_block(ledger.head, ledger.head.state.epoch, 0, [record])
        return snapshot if snapshot.block.records else None

    def _is_sustainable(self, snapshot, budget_fraction):
        """Return whether the member keeps its admin key, its validator and the later rounds' budgets."""
        name, round_number = self.view.name, snapshot.state.round.number
        member, charges = snapshot.config.members_by_name[name], Tables(snapshot.writes.get)
        reserve = 1 - budget_fraction * round_number / self._round_count
        return (
            member.admin_key in self.signer.keys
            and member.validator.public_key in self._validator_keys
            and all(
                budget.get_balance(charges, round_number, name) >= reserve * budget.capacity
                for budget in PACED_BUDGETS
            )
        )

    def _admit_message(self, message, budget_fraction):
        """Return whether `message` may be sent, and add its valid records to `valid_records`."""
        addresses = {slot.value for slot in iterate_slots(message) if slot.domain == (str, "address")}
        assert addresses <= set(self.mutator.addresses), f"addresses={addresses} are not all the cluster's"
        if not is_well_formed(message):
            return False
        snapshots = list(filter(None, map(self._execute_record, set(find_values(message, Record)))))
        if not all(self._is_sustainable(snapshot, budget_fraction) for snapshot in snapshots):
            return False
        self.valid_records.update(snapshot.block.records[0] for snapshot in snapshots)
        if message in self.valid_records:
            self._valid_types[type(message)] = True
        return True

    def generate_message(self, message_type):
        """Return a plausible `message_type` with up to 3 mutations. It is then signed, and rarely damaged."""
        self._observe_head()
        while True:
            message = self.mutator.create_struct(message_type)
            for _ in range(self.random.choice((0, 0, 1, 1, 1, 2, 3))):
                message = self.mutator.mutate_struct(message)
            message = self.signer.sign_message(message)
            if self.random.random() < 0.05:
                message = self.mutator.mutate_struct(message)
            if self._admit_message(message, RANDOM_BUDGET_FRACTION):
                return message

    def _find_valid_record(self, candidates, original, budget_fraction=1):
        """Most candidates are invalid, so the cheapest checks come first."""
        for record in map(self.signer.sign_message, filter(None, candidates)):
            if (
                record != original
                and is_well_formed(record)
                and (record in self.valid_records or self._execute_record(record))
                and self._admit_message(record, budget_fraction)
                and record in self.valid_records
            ):
                return record
        return None

    def generate_front_runners(self, pending):
        """Return valid records that compete with another party's record `pending`.

        They are a mutation of it, and the member's own records with a value that `pending` has disclosed.
        """
        self._observe_head()
        mutator = self.mutator
        disclosed = {slot.name: slot for slot in mutator.observe_value(pending)}
        mutants = (mutator.mutate_struct(pending) for _ in range(REWRITE_ATTEMPT_COUNT))
        records = [self._find_valid_record(mutants, pending)]
        for slot in disclosed.values():
            for record_type in list(self._valid_types):
                spliced = (
                    mutator.splice_slot(mutator.create_struct(record_type), slot)
                    for _ in range(SPLICE_ATTEMPT_COUNT)
                )
                records.append(self._find_valid_record(spliced, pending))
        self.random.shuffle(records)
        return list(filter(None, records))

    def list_disclosed_slots(self, value):
        """Return one slot for each field name of `value` with bytes or a string that the config lacks."""
        present = {slot.value for slot in iterate_slots(self.view.config)}
        slots = {
            slot.name: slot
            for slot in iterate_slots(value)
            if isinstance(slot.value, bytes | str) and slot.value not in present
        }
        return list(slots.values())

    def generate_competing_edit(self, proposal):
        """Return a valid edit with a value that the open `proposal` has and the config lacks, or None."""
        self._observe_head()
        mutator, slots = self.mutator, self.list_disclosed_slots(proposal)
        spliced = (
            mutator.splice_slot(mutator.create_struct(EditRecord), slot)
            for _ in range(REWRITE_ATTEMPT_COUNT)
            for slot in slots
        )
        return self._find_valid_record(spliced, None, budget_fraction=1.25)
