"""Known answers for the canonical encoding, and fuzzing of the parser of every encoded type."""

import importlib
import pkgutil
import random
from bisect import bisect_right
from itertools import permutations

import msgspec
import pytest
from blake3 import blake3
from msgspec import inspect

from fedvault import consensus, formats
from fedvault.errors import InvalidInputError
from fedvault.formats.blobs import BlobHeader, Code, Receipt
from fedvault.formats.blocks import Header
from fedvault.formats.config import Document
from fedvault.formats.encoding import Struct, Tag, compute_digest, decode, decode_typed, encode
from fedvault.formats.records import Record, compute_record_digest
from fedvault.formats.round_records import RestartRecord
from fedvault.formats.statements import ManifestInput

ENCODED_TYPES = [
    value
    for package in (formats, consensus)
    for module in pkgutil.iter_modules(package.__path__, f"{package.__name__}.")
    for value in vars(importlib.import_module(module.name)).values()
    if isinstance(value, type) and issubclass(value, Struct | Document) and value.__module__ == module.name
]
# The index of the first tag of each ledger version.
FIRST_TAG_INDEXES = (0, 36, 59, 71)


def test_tags_are_versioned_distinct_and_prefix_free():
    assert len(Tag.__members__) == len(Tag)
    for index, tag in enumerate(Tag):
        version = bisect_right(FIRST_TAG_INDEXES, index)
        assert tag.value == f"fedvault/{version}/{tag.name.lower().replace('_', '-')}\0".encode()
    assert not any(left.value.startswith(right.value) for left, right in permutations(Tag, 2))


def test_no_map_needs_the_long_header():
    """msgspec chooses a map's header before it leaves out the defaults."""
    documents = [item for item in ENCODED_TYPES if issubclass(item, Document)]
    sizes = {item: len(item.__struct_fields__) + bool(item.__struct_config__.tag) for item in documents}
    assert [item for item, size in sizes.items() if size > 15] == []


def test_known_encodings():
    assert encode(BlobHeader(300, "a", 70_000, Code(10, 4))).hex() == "94cd012ca161ce00011170930a04ce00040000"
    record = RestartRecord("a", bytes(32), bytes(64))
    expected = b"\x94\xa7restart\xa1a\xc4\x20" + bytes(32) + b"\xc4\x40" + bytes(64)
    assert encode(record) == expected
    assert compute_record_digest(record) == blake3(b"fedvault/1/record\0" + expected).digest()


def test_known_header_digest():
    header = Header(1, 2, 3, b"p" * 32, 4, 5, b"r" * 32, b"s" * 32, b"h" * 32)
    digests = b"".join(b"\xc4\x20" + letter * 32 for letter in (b"r", b"s", b"h"))
    assert encode(header) == b"\x9b\x01\x02\x03\xc4\x20" + b"p" * 32 + b"\x04\x05" + digests + b"\xc0\xc2"
    assert header.compute_digest().hex() == "af02230dd74d17a9d6f15710014f4cf28acf30fb91793bc1ef9f6d2d052198b8"


def test_non_canonical_bytes_have_the_digest_of_the_canonical_value():
    padded = b"\xdc\x00\x02\xcf" + (7).to_bytes(8) + b"\xc5\x00\x40" + bytes(64)
    expected = compute_digest(Tag.RECEIPT, Receipt(7, bytes(64)))
    assert compute_digest(Tag.RECEIPT, decode(padded, Receipt)) == expected


@pytest.mark.parametrize(
    ("data", "value_type"),
    [
        (encode([-1, bytes(64)]), Receipt),
        (encode([2**53 + 1, bytes(64)]), Receipt),
        (encode([True, bytes(64)]), Receipt),
        (encode([1, bytes(63)]), Receipt),
        (encode([1, bytes(64), 0]), Receipt),
        (encode([1, bytes(64)]) + b"\0", Receipt),
        (encode(["a", bytes(32), 1, float("nan")]), ManifestInput),
        (encode(["unknown"]), Record),
        (b"\x94\xa7restart\xa1\xff", Record),
        (b"\x91" * 100_000, Record),
        (b"\xdd\xff\xff\xff\xff", tuple[int, ...]),
        (b"\xc6\xff\xff\xff\xff", bytes),
    ],
    ids=lambda value: repr(value)[:30],
)
def test_malformed_input_is_rejected(data, value_type):
    with pytest.raises(InvalidInputError):
        decode_typed(data, value_type)


def generate_value(info, generator):
    """Return a random value of the msgspec type description `info`."""
    match info:
        case inspect.StructType():
            return info.cls(**{field.name: generate_value(field.type, generator) for field in info.fields})
        case inspect.UnionType():
            return generate_value(generator.choice(info.types), generator)
        case inspect.LiteralType():
            return generator.choice(info.values)
        case inspect.EnumType():
            return generator.choice(list(info.cls))
        case inspect.IntType():
            return generator.choice([info.ge or 0, info.le or 1])
        case inspect.FloatType():
            return float(
                generator.choice([info.ge or 0, info.le or 0.5] if info.gt is None else [0.25, info.le])
            )
        case inspect.BytesType():
            return generator.randbytes(info.min_length or 3)
        case inspect.StrType():
            return generator.choice(["a", "b" if info.pattern else "é"]) * (info.min_length or 1)
        case inspect.BoolType():
            return generator.random() < 0.5
        case inspect.VarTupleType() | inspect.ListType():
            count = min((info.min_length or 0) + generator.randrange(2), info.max_length or 2**53)
            items = [generate_value(info.item_type, generator) for _ in range(count)]
            return items if isinstance(info, inspect.ListType) else tuple(items)
        case inspect.TupleType():
            return tuple(generate_value(item, generator) for item in info.item_types)
        case inspect.DictType():
            return {generate_value(info.key_type, generator): generate_value(info.value_type, generator)}
        case inspect.NoneType():
            return None
    raise NotImplementedError(info)


@pytest.mark.parametrize("value_type", ENCODED_TYPES, ids=lambda value_type: value_type.__name__)
def test_mutated_message_is_rejected_or_has_one_encoding(value_type):
    generator, info = random.Random(value_type.__name__), inspect.type_info(value_type)
    rejected_count = 0
    for _ in range(10):
        value = generate_value(info, generator)
        data = encode(value)
        assert decode(data, value_type) == value
        assert msgspec.json.decode(msgspec.json.encode(value), type=value_type) == value
        for _ in range(100):
            start = generator.randrange(len(data))
            end = start + generator.choice([0, 1, 1, 2, len(data)])
            try:
                mutated = decode(
                    data[:start] + generator.randbytes(generator.randrange(3)) + data[end:], value_type
                )
            except InvalidInputError:
                rejected_count += 1
            else:
                assert encode(decode(encode(mutated), value_type)) == encode(mutated)
    assert rejected_count > 0
