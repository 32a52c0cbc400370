"""The systematic search for records that invalidate another party's record. It does no I/O."""

import random
import re
from enum import IntEnum
from typing import NamedTuple, get_args

from fedvault.errors import FedvaultError
from fedvault.formats.records import Record
from fedvault.ledger.rules import apply_record
from tests.adversary.generator import MessageGenerator
from tests.adversary.mutation import is_well_formed, iterate_slots, replace_path

# Enough for a union's member and one choice of that member's template, such as an edit and its key name.
MAX_DEVIATION_COUNT = 2


class ChoiceEnumerator(random.Random):
    """A generator whose `choice` returns the first option, except where `list_results` deviates from it."""

    # With this attribute, Random derives integers and bytes from the seed, and not from `random`.
    getrandbits = random.Random.getrandbits

    def __init__(self, seed):
        super().__init__(seed)
        # The option's index by the position of the `choice` call, and the option count of each call.
        self._deviations, self._option_counts = {}, None

    def random(self):
        """Select the more likely branch of each comparison with a probability."""
        return 0.5

    def choice(self, options):
        if self._option_counts is None:
            return options[0]
        self._option_counts.append(len(options))
        return options[self._deviations.get(len(self._option_counts) - 1, 0)]

    def list_results(self, function, *arguments, max_deviation_count=MAX_DEVIATION_COUNT):
        """Return the distinct results with up to `max_deviation_count` choices other than the first."""
        seed, results, queue = self.getrandbits(64), {}, [{}]
        try:
            for deviations in queue:
                self.seed(seed)
                self._deviations, self._option_counts = deviations, []
                results[function(*arguments)] = True
                if len(deviations) < max_deviation_count:
                    queue.extend(
                        deviations | {position: index}
                        for position in range(max(deviations, default=-1) + 1, len(self._option_counts))
                        for index in range(1, self._option_counts[position])
                    )
        finally:
            self._option_counts = None
        return list(results)


class Origin(IntEnum):
    """How a candidate derives from the pending record, in the order of priority."""

    MUTATION = 0
    DISCLOSED_VALUE = 1
    INDEPENDENT = 2


class Attack(NamedTuple):
    """A valid `record` after which `pending` gets `refusal`. `label` is its mutated field, or its type."""

    origin: Origin
    label: str
    record: Record
    pending: Record
    refusal: str

    @property
    def kind(self):
        return type(self.pending).__name__, self.label, self.refusal


class SweepGenerator(MessageGenerator):
    """A MessageGenerator that enumerates the choices of the templates and mutations. It paces no budget."""

    def __init__(self, view, secrets, addresses, seed):
        super().__init__(view, secrets, addresses, seed, round_count=1, random_type=ChoiceEnumerator)
        self.committed_attacks = []

    def classify_record(self, pending):
        """Return a key of the record's structure and the protocol state. One sweep covers each key."""
        view, slots = self.view, list(iterate_slots(pending))
        own_values = {((int, "node"), node.node_id) for node in view.member.storage_nodes}
        own_values.add(((str, "member"), view.name))
        return (
            frozenset(type(slot.value) for slot in slots),
            frozenset(slot.name for slot in slots if (slot.domain, slot.value) in own_values),
            tuple(key.needs_rotation for key in view.config.group_keys),
            view.name in view.config.aggregators,
            bool(view.state.proposals),
        )

    def find_refusal(self, *records):
        """Return the first error of `records` after the head, without its numbers; None if all are valid."""
        transition = self.view.ledger.begin_transition(self.view.ledger.head)
        try:
            for record in records:
                apply_record(transition, record)
        except FedvaultError as error:
            return re.sub(r"\w*\d\w*", "N", str(error))
        return None

    def _iterate_mutants(self, pending):
        """Of the slots with one name and value, such as repeated items, only the last is mutated."""
        slots = {(slot.name, slot.value): slot for slot in iterate_slots(pending) if slot.path}
        for slot in slots.values():
            values = self.random.list_results(self.mutator.create_replacement, slot, max_deviation_count=1)
            for value in values:
                yield Origin.MUTATION, slot.name, replace_path(pending, slot.path, value)

    def _iterate_own_records(self, pending):
        """Yield each record of the member, then its copies with one value that `pending` discloses."""
        sources = self.list_disclosed_slots(pending)
        for record_type in get_args(Record):
            for record in self.random.list_results(self.mutator.create_struct, record_type):
                yield Origin.INDEPENDENT, record_type.__name__, record
                for slot in iterate_slots(record):
                    for source in sources:
                        if slot.domain == source.domain != (bytes, "signature"):
                            spliced = replace_path(record, slot.path, source.value)
                            yield Origin.DISCLOSED_VALUE, record_type.__name__, spliced

    def iterate_candidates(self, pending):
        """Yield (origin, label, an unsigned record)."""
        self._observe_head()
        yield from self._iterate_mutants(pending)
        yield from self._iterate_own_records(pending)

    def find_attack(self, origin, label, candidate, pending):
        """Return an Attack if `candidate` is valid once signed, and `pending` is invalid after it."""
        if not is_well_formed(candidate):
            return None
        record = self.signer.sign_message(candidate)
        if record == pending or self.find_refusal(record):
            return None
        refusal = self.find_refusal(record, pending)
        return Attack(origin, label, record, pending, refusal) if refusal else None

    def _is_permitted(self, attack):
        """Each kind commits once, and no attack reverts an earlier one, for example by replacing its key."""
        return (
            all(attack.kind != earlier.kind for earlier in self.committed_attacks)
            and all(
                self.find_refusal(attack.record, earlier.pending) == earlier.refusal
                for earlier in self.committed_attacks
                if earlier.origin is Origin.DISCLOSED_VALUE
                and self.find_refusal(earlier.pending) == earlier.refusal
            )
            and self._admit_message(attack.record, budget_fraction=1)
        )

    def select_attack(self, attacks):
        """Return the permitted attack with the first origin, or None. A disclosed value must be necessary."""
        independent_kinds = {item.kind for item in attacks if item.origin is Origin.INDEPENDENT}
        minimal_attacks = [
            item
            for item in attacks
            if item.origin is Origin.INDEPENDENT or item.kind not in independent_kinds
        ]
        return next(filter(self._is_permitted, sorted(minimal_attacks, key=lambda item: item.origin)), None)

    def generate_invalid_records(self):
        """Return a new record without signatures from each template of a record."""
        self._observe_head()
        records = (
            self.mutator.templates[item]() for item in get_args(Record) if item in self.mutator.templates
        )
        return tuple(
            record
            for record in filter(None, records)
            if self._admit_message(record, budget_fraction=1) and record not in self.valid_records
        )
