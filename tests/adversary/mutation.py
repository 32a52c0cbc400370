"""Generation and mutation of any encoded type, from its annotations and a corpus of observed values."""

import math
import re
from collections import defaultdict
from contextlib import suppress
from functools import cache
from typing import NamedTuple

from msgspec import Struct, inspect
from msgspec.structs import astuple, replace

from fedvault.errors import InvalidInputError
from fedvault.formats.encoding import decode, encode
from fedvault.formats.governance import SetAggregatorMachines
from fedvault.formats.round_ids import TaskRound

UNSIGNED = bytes(64)
MAX_VALUES_PER_DOMAIN = 256
# Fields whose names match one pattern exchange values. Any other name is a group of its own.
FIELD_GROUPS = {
    "signature": "signatures?|proof",
    "ciphertext": "wrapped_key|protection|ciphertext",
    "key": ".*_keys?",
    "digest": ".*digests?|.*_root|.*fingerprint|parent|nonce",
    "member": "members?|proposer|organization|name|added|removed|past_readers",
    "node": "node_id|repairer_id|.*holders|.*_nodes",
    "height": ".*height",
    "round": "round_id|round_number|.*_round",
    "epoch": ".*epoch",
    "view": ".*view",
    "generation": ".*generations?",
    "ledger_index": "ledger_index|first_index|record_count",
}


@cache
def get_field_group(field_name):
    matches = (group for group, pattern in FIELD_GROUPS.items() if re.fullmatch(pattern, field_name))
    return next(matches, field_name)


@cache
def get_schema(struct_type):
    return inspect.type_info(struct_type)


@cache
def get_slot_name(struct_type, field_name):
    """Return "address" for each field that has addresses, and for most others `field_name`."""
    if (struct_type, field_name) == (TaskRound, "task"):
        # The field must not get the name `default` from another field.
        return "other_task"
    has_addresses = "address" in field_name or (struct_type, field_name) == (SetAggregatorMachines, "added")
    return "address" if has_addresses else field_name


class HashableDict(dict):
    """A generated dict, which the corpus can store. It is one slot."""

    def __hash__(self):
        return hash(frozenset(self.items()))


class Slot(NamedTuple):
    """A position in a value. `path` has field names and tuple indexes; `name` is the last field name."""

    path: tuple
    name: str
    schema: inspect.Type
    value: object

    @property
    def domain(self):
        """Slots of one domain exchange values."""
        value_type = type(self.value)
        return value_type if isinstance(self.value, Struct) else (value_type, get_field_group(self.name))


@cache
def _list_fields(struct_type):
    fields = get_schema(struct_type).fields
    return [(field.name, get_slot_name(struct_type, field.name), field.type) for field in fields]


def _append_slots(slots, path, name, schema, value):
    slots.append(Slot(path, name, schema, value))
    if isinstance(value, Struct):
        for field_name, child_name, child_schema in _list_fields(type(value)):
            _append_slots(slots, (*path, field_name), child_name, child_schema, getattr(value, field_name))
    elif isinstance(value, tuple):
        if isinstance(schema, inspect.UnionType):
            (schema,) = (
                item for item in schema.types if isinstance(item, inspect.VarTupleType | inspect.TupleType)
            )
        is_fixed = isinstance(schema, inspect.TupleType)
        for index, item in enumerate(value):
            item_schema = schema.item_types[index] if is_fixed else schema.item_type
            _append_slots(slots, (*path, index), name, item_schema, item)


def iterate_slots(value):
    """Return an iterator over the slot of the struct `value`, and every slot in it."""
    slots = []
    _append_slots(slots, (), "", get_schema(type(value)), value)
    return iter(slots)


def find_values(value, value_type):
    """Return the structs of `value_type` in `value`, in the order of `iterate_slots`."""
    found = [value] if isinstance(value, value_type) else []
    for child in astuple(value) if isinstance(value, Struct) else value:
        if isinstance(child, Struct | tuple):
            found += find_values(child, value_type)
    return found


def replace_path(value, path, replacement):
    if not path:
        return replacement
    step, *rest = path
    if isinstance(step, int):
        return (*value[:step], replace_path(value[step], rest, replacement), *value[step + 1 :])
    return replace(value, **{step: replace_path(getattr(value, step), rest, replacement)})


class Mutator:
    """A seeded source of well-formed values.

    `templates` maps a struct type to a function that returns a plausible value, or None. `defaults` maps a
    domain to its current value. A field named `address` only ever gets one of `addresses`, because servers
    connect to it.
    """

    def __init__(self, generator, addresses):
        self.generator, self.addresses = generator, addresses
        self.templates, self.defaults = {}, {}
        # By domain: the distinct values, the most recent last.
        self._corpus = defaultdict(dict)
        # A pending record is mutated many times in a row.
        self._mutated_value, self._mutated_slots = None, []

    def observe_value(self, value):
        """Add every part of `value` to the corpus, and return the scalar slots whose values are new."""
        new_slots = []
        for slot in iterate_slots(value):
            if isinstance(slot.value, tuple) or slot.domain == (bytes, "signature"):
                continue
            values = self._corpus[slot.domain]
            if not values.pop(slot.value, False) and not isinstance(slot.value, Struct):
                new_slots.append(slot)
            values[slot.value] = True
            if len(values) > MAX_VALUES_PER_DOMAIN:
                del values[next(iter(values))]
        return new_slots

    def sample_corpus(self, domain):
        """Return an observed value, usually a recent one; None if `domain` has none."""
        values = list(self._corpus[domain])
        return values[-1 - int(len(values) * self.generator.random() ** 4)] if values else None

    def create_struct(self, struct_type):
        """Return the result of the type's template, an observed value, or a value of plausible fields."""
        template, value = self.templates.get(struct_type), None
        if template and self.generator.random() < 0.9:
            value = template()
        if value is None and self.generator.random() < 0.8:
            value = self.sample_corpus(struct_type)
        return self.build_struct(struct_type) if value is None else value

    def build_struct(self, struct_type, **fields):
        """Return a value with `fields`, and plausible values in the others."""
        for field in get_schema(struct_type).fields:
            if field.name not in fields and (field.required or self.generator.random() < 0.2):
                fields[field.name] = self._create_value(field.type, get_slot_name(struct_type, field.name))
        return struct_type(**fields)

    def _create_value(self, schema, name, is_mutation=False):
        choice = self.generator.choice
        match schema:
            case inspect.StructType():
                return self.create_struct(schema.cls)
            case inspect.UnionType() if name == "round_id" and self.generator.random() < 0.8:
                return self._create_value(schema.types[0], name, is_mutation)
            case inspect.UnionType():
                return self._create_value(choice(schema.types), name, is_mutation)
            case inspect.VarTupleType():
                length = min(max(schema.min_length or 0, choice((0, 1, 1, 2))), schema.max_length or 2)
                return tuple(self._create_value(schema.item_type, name) for _ in range(length))
            case inspect.TupleType():
                return tuple(self._create_value(item, name) for item in schema.item_types)
            case inspect.DictType():
                keys = [self._create_value(schema.key_type, "member", True) for _ in range(choice((0, 1, 5)))]
                return HashableDict((key, self._create_value(schema.value_type, name)) for key in keys)
        if name == "address":
            return choice(self.addresses)
        boundary = choice(self._list_boundary_values(schema))
        domain = type(boundary), get_field_group(name)
        if domain == (bytes, "signature"):
            return UNSIGNED
        if domain in self.defaults and (not is_mutation or self.generator.random() < 0.2):
            return self.defaults[domain]
        observed = None if isinstance(schema, inspect.LiteralType) else self.sample_corpus(domain)
        return boundary if observed is None or (is_mutation and self.generator.random() < 0.3) else observed

    def _list_boundary_values(self, schema):
        match schema:
            case inspect.FloatType(gt=0):
                return [5e-324, schema.le / 2, float(schema.le)]
            case inspect.FloatType(ge=None):
                return [0.0, -1.0, 5e-324, 1e308, math.inf, -math.inf]
            case inspect.IntType() | inspect.FloatType():
                convert = int if isinstance(schema, inspect.IntType) else float
                maximum = schema.le if schema.lt is None else schema.lt - 1
                values = schema.ge, schema.ge + (schema.multiple_of or 1), min(2**40, maximum), maximum
                return list(map(convert, values))
            case inspect.BytesType():
                length = self.generator.choice((schema.min_length or 0, schema.max_length or 4096))
                return [bytes(length), b"\xff" * length, self.generator.randbytes(length)]
            case inspect.StrType(pattern=str()):
                return ["a", "Default", "x" * schema.max_length]
            case inspect.StrType():
                return ["", "\0", "a/b", "x" * schema.max_length, "\U0010ffff" * schema.max_length]
            case inspect.LiteralType():
                return schema.values
            case inspect.EnumType():
                return list(schema.cls)
            case inspect.BoolType():
                return [False, True]
            case inspect.NoneType():
                return [None]
        raise AssertionError(f"the mutator does not support schema={schema}")

    def create_replacement(self, slot):
        generator, value = self.generator, slot.value
        if isinstance(value, tuple) and value and generator.random() < 0.8:
            repeated = (value * 64)[: slot.schema.max_length] if hasattr(slot.schema, "max_length") else value
            return generator.choice((value[1:], value[:-1], value[::-1], (*value, value[0]), repeated))
        if type(value) is int and generator.random() < 0.3:
            return value + generator.choice((-1, 1))
        return self._create_value(slot.schema, slot.name, is_mutation=True)

    def _select_slot(self, slots):
        """Each field name is equally likely, so that a long tuple does not get most mutations."""
        name = self.generator.choice(sorted({slot.name for slot in slots}))
        return self.generator.choice([slot for slot in slots if slot.name == name])

    def mutate_struct(self, value):
        """Return `value` with one slot changed; unchanged if no attempt gives a well-formed value."""
        if value is not self._mutated_value:
            self._mutated_value, self._mutated_slots = value, list(iterate_slots(value))[1:]
        slots = self._mutated_slots
        for _ in range(10 if slots else 0):
            slot = self._select_slot(slots)
            mutant = replace_path(value, slot.path, self.create_replacement(slot))
            if mutant != value and is_well_formed(mutant):
                return mutant
        return value

    def splice_slot(self, value, source):
        """Return `value` with `source.value` in a slot of the same domain; None if it has no such slot."""
        value_type, domain = type(source.value), source.domain
        slots = [
            slot for slot in iterate_slots(value) if type(slot.value) is value_type and slot.domain == domain
        ]
        return replace_path(value, self._select_slot(slots).path, source.value) if slots else None


def is_well_formed(value):
    with suppress(InvalidInputError):
        return decode(encode(value), type(value)) == value
    return False
