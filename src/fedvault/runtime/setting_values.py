"""Settings as people type them: numbers as text or with a unit, and words in any letter case."""

import difflib
import re
from collections.abc import Iterable, Mapping
from fractions import Fraction
from typing import Any

from msgspec import inspect

from fedvault.errors import InvalidInputError

_UNITS: dict[str, dict[str, int | Fraction]] = {
    "seconds": {
        "ms": Fraction(1, 1000),
        **dict.fromkeys(("s", "sec", "second", "seconds"), 1),
        **dict.fromkeys(("m", "min", "minute", "minutes"), 60),
        **dict.fromkeys(("h", "hour", "hours"), 3600),
        **dict.fromkeys(("d", "day", "days"), 86400),
    },
    # "2T" is missing on purpose: it is decimal in some programs, and binary in others.
    "bytes": {
        **dict.fromkeys(("b", "bytes"), 1),
        **{f"{prefix}b": 1000**power for power, prefix in enumerate("kmgtp", 1)},
        **{f"{prefix}ib": 1024**power for power, prefix in enumerate("kmgtp", 1)},
    },
    "mbit": {
        f"{prefix}{unit}": factor
        for prefix, factor in (("m", 1), ("g", 1000))
        for unit in ("bit", "bit/s", "bps")
    },
}
_EXAMPLES = {"seconds": "90s, 10m or 1h30m", "bytes": "500GB or 2TiB", "mbit": "200Mbit or 1Gbit"}
# The spellings that only their letter case distinguishes from a unit of the key, as in 125MBps and 8Gb.
_OTHER_UNITS = {"mbit": re.compile("Bps"), "bytes": re.compile("[KMGTP]i?b")}
_NUMBER = r"(?:[0-9]+(?:_[0-9]+)*(?:\.[0-9]+)?|\.[0-9]+)"
_PLAIN_NUMBER = re.compile(rf"[+-]?{_NUMBER}(?:e[+-]?[0-9]{{1,2}})?")
_TERM = re.compile(rf"({_NUMBER})\s*([a-z/]+)\s*")
_MAX_NUMBER_CHARACTERS = 64
_BOOLEANS = dict.fromkeys(("true", "yes", "on", "1"), True) | dict.fromkeys(
    ("false", "no", "off", "0"), False
)


def fold_word(text: str) -> str:
    """Return the form in which keys and choices are compared."""
    return re.sub(r"[-\s]", "_", text.strip().lower())


def parse_number(key: str, text: str) -> int | float:
    """Return `text` in the unit that ends `key`, such as `deadline_seconds`; raise InvalidInputError."""
    unit_name, folded = key.rpartition("_")[2], text.strip().lower()
    units, number = _UNITS.get(unit_name, {}), None
    if (other_unit := _OTHER_UNITS.get(unit_name)) and other_unit.search(text):
        raise InvalidInputError(
            f"{key} is {text!r}, expected a unit as in {_EXAMPLES[unit_name]}: B means bytes, and b bits"
        )
    if len(folded) <= _MAX_NUMBER_CHARACTERS:
        terms = _TERM.findall(folded)
        if _PLAIN_NUMBER.fullmatch(folded):
            number = Fraction(folded)
        elif terms and not _TERM.sub("", folded) and all(unit in units for _, unit in terms):
            number = sum((Fraction(digits) * units[unit] for digits, unit in terms), Fraction())
    if number is None:
        hint = f", or one with a unit such as {_EXAMPLES[unit_name]}" if units else ""
        raise InvalidInputError(f"{key} is {text!r}, expected a number such as 1200{hint}")
    return int(number) if number.denominator == 1 or (terms and unit_name == "bytes") else float(number)


def match_key(key: str, known_keys: Iterable[str], prefix: str = "") -> str:
    """Return the one of `known_keys` that `key` spells; raise InvalidInputError with the alternatives."""
    known_keys, folded = list(known_keys), fold_word(key)
    if folded in known_keys:
        return folded
    matches = difflib.get_close_matches(folded, known_keys, 1)
    hint = f" (did you mean {matches[0]}?)" if matches else ""
    raise InvalidInputError(f"unknown key {prefix}{key}{hint}, expected {', '.join(known_keys)}")


def _normalize_table(key: str, table: Mapping[str, object], struct: inspect.StructType) -> dict[str, object]:
    field_types, prefix = {field.encode_name: field.type for field in struct.fields}, key and f"{key}."
    normalized: dict[str, object] = {}
    for spelling, value in table.items():
        name = match_key(spelling, field_types, prefix)
        if name in normalized:
            raise InvalidInputError(f"{prefix}{name} is given twice, once as {spelling!r}")
        normalized[name] = _normalize_value(prefix + name, value, field_types[name])
    return normalized


def _normalize_text(key: str, text: str, options: Mapping[type, Any]) -> object:
    if literal := options.get(inspect.LiteralType):
        for choice in literal.values:
            if fold_word(str(choice)) == fold_word(text):
                return choice
        if inspect.VarTupleType in options:
            raise InvalidInputError(f'{key} is {text!r}, expected "{literal.values[0]}" or a list of names')
        raise InvalidInputError(f"{key} is {text!r}, expected one of {', '.join(map(str, literal.values))}")
    if inspect.StrType in options:
        return text.strip()
    if inspect.IntType in options or inspect.FloatType in options:
        return parse_number(key, text)
    if inspect.BoolType in options:
        if fold_word(text) not in _BOOLEANS:
            raise InvalidInputError(f"{key} is {text!r}, expected true or false")
        return _BOOLEANS[fold_word(text)]
    if sequence := options.get(inspect.VarTupleType):
        return _normalize_value(key, text.split(","), sequence)
    return text


def _normalize_value(key: str, value: object, expected: inspect.Type) -> object:
    alternatives = expected.types if isinstance(expected, inspect.UnionType) else [expected]
    options: dict[type, Any] = {type(item): item for item in alternatives}
    match value:
        case str():
            return _normalize_text(key, value, options)
        case dict() if struct := options.get(inspect.StructType):
            return _normalize_table(key, value, struct)
        case list() if sequence := options.get(inspect.VarTupleType):
            return [
                _normalize_value(f"{key}[{index}]", item, sequence.item_type)
                for index, item in enumerate(value)
            ]
        case float() if inspect.FloatType not in options and value.is_integer():
            return _normalize_value(key, int(value), expected)
        case int() if inspect.BoolType in options and inspect.IntType not in options:
            return _normalize_text(key, str(value), options)
    return value


def normalize_setting(key: str, value: object, value_type: Any) -> Any:
    """Return `value` as `msgspec.convert` takes it for `value_type`; that still checks types and bounds.

    Raise InvalidInputError, naming the key below `key`, for an unknown key, choice or unit.
    """
    return _normalize_value(key, value, inspect.type_info(value_type))
