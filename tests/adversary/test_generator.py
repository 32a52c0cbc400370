"""The generator on an in-memory ledger: it covers every type, and most of what it creates is plausible."""

from collections import Counter
from typing import get_args

import pytest
from msgspec import Struct, inspect

from fedvault.formats.governance import Change, EditRecord, ProposalRecord
from tests.adversary.catalog import MESSAGE_TYPES
from tests.adversary.mutation import UNSIGNED, find_values, get_schema, iterate_slots
from tests.adversary.offline import ADDRESSES, create_generator
from tests.adversary.sweep import ChoiceEnumerator

MESSAGE_COUNT_PER_TYPE = 150
# The ledger takes every other type from this member alone. A new type needs a template, or an entry here.
RECORDS_THAT_NEED_OTHERS = {
    # Other parties' signatures or receipts, which only a real cluster supplies.
    *("UpdateRecord", "TimedCloseRecord", "ExclusionRecord", "ModelRecord"),
    *(
        "NodeLossRecord",
        "TimedNodeLossRecord",
        "ExpiringNodeLossRecord",
        "OwnNodeStateRecord",
        "ShardLossRecord",
        "RelocationRecord",
        "KeyGenerationRecord",
    ),
    *("AbsenceRecord", "OverdueRecord", "TickRecord", "DecisionRecord", "PartitionEvidenceRecord"),
    *("MaskedUpdateRecord", "MaskedModelRecord", "FailureRecord"),
    # An auditor.
    *("AuditRecord", "KeyConfirmationRecord"),
    # A version 3 ledger.
    "Version4UpgradeRecord",
    # A version 2 ledger.
    "Version3UpgradeRecord",
    # A version 1 ledger.
    "CloseRecord",
    *("GroupKeyRecord", "ShareRecord", "ShareRejectionRecord", "Version1RelocationRecord", "UpgradeRecord"),
}


@pytest.fixture(scope="module")
def generator():
    return create_generator(seed=0)


@pytest.fixture(scope="module")
def messages(generator):
    types = [message_type for _, message_type in MESSAGE_TYPES.values()]
    return [generator.generate_message(item) for item in types for _ in range(MESSAGE_COUNT_PER_TYPE)]


def collect_struct_types(schema):
    children = [field.type for field in getattr(schema, "fields", ())]
    children += [*getattr(schema, "types", ()), *getattr(schema, "item_types", ())]
    children += [schema.item_type] if hasattr(schema, "item_type") else []
    own_types = {schema.cls} if isinstance(schema, inspect.StructType) else set()
    return own_types.union(*map(collect_struct_types, children))


def test_every_type_that_a_server_decodes_is_generated(generator, messages):
    """A proposal has one of many types of change, so proposals need more samples."""
    proposals = (generator.generate_message(ProposalRecord) for _ in range(20 * len(get_args(Change))))
    messages = [*messages, *proposals]
    expected = set().union(*(collect_struct_types(get_schema(item)) for _, item in MESSAGE_TYPES.values()))
    assert {type(value) for message in messages for value in find_values(message, Struct)} == expected


def test_every_signature_field_gets_signed(messages):
    fields, signed_fields = set(), set()
    for value in {value for message in messages for value in find_values(message, Struct)}:
        for slot in iterate_slots(value):
            if slot.domain == (bytes, "signature") and len(slot.path) == 1:
                fields.add((type(value), slot.name))
                if slot.value != UNSIGNED:
                    signed_fields.add((type(value), slot.name))
    assert signed_fields == fields


def test_each_record_type_of_one_member_is_often_valid_and_often_invalid(generator, messages):
    valid_counts = Counter(type(item).__name__ for item in messages if item in generator.valid_records)
    names = {item.__name__ for channel, item in MESSAGE_TYPES.values() if channel == "record"}
    for name in sorted(names - RECORDS_THAT_NEED_OTHERS):
        assert 0.05 < valid_counts[name] / MESSAGE_COUNT_PER_TYPE < 0.95, name


def test_address_outside_the_cluster_stops_the_generator():
    generator = create_generator(seed=0)
    generator.mutator.addresses = ADDRESSES[-1:]
    with pytest.raises(AssertionError, match="not all the cluster's"):
        for _ in range(MESSAGE_COUNT_PER_TYPE):
            generator.generate_message(EditRecord)


def test_seed_determines_the_records():
    def generate_proposals(seed):
        generator = create_generator(seed)
        return [generator.generate_message(ProposalRecord) for _ in range(20)]

    assert generate_proposals(1) == generate_proposals(1) != generate_proposals(2)


@pytest.mark.parametrize("seed", range(3))
def test_enumerator_lists_each_result_with_up_to_two_deviations(seed):
    enumerator = ChoiceEnumerator(seed)

    def create_value():
        return "".join(enumerator.choice("01") for _ in range(3)), enumerator.randbytes(8)

    choices, nonces = zip(*enumerator.list_results(create_value), strict=True)
    assert sorted(choices) == ["000", "001", "010", "011", "100", "101", "110"]
    assert len(set(nonces)) == 1
    assert create_value()[1] not in nonces
