"""A plan's hyperparameters as people type them, in the configuration file or on the command line."""

import re
from contextlib import suppress

import msgspec

from fedvault.errors import InvalidInputError
from fedvault.formats.plans import HYPERPARAMETER_PREFIX, NUMERIC_TYPES, PlanValue
from fedvault.runtime.setting_values import fold_word

# A comma can be a decimal mark, a thousands separator or a list separator.
_NUMBER_WITH_COMMA = re.compile(r"[+-]?[0-9]+,[0-9]+(e[+-]?[0-9]+)?", re.IGNORECASE)


def _parse_scalar(text: str) -> PlanValue:
    if (word := fold_word(text)) in ("true", "false"):
        return word == "true"
    for number_type in (int, float):
        with suppress(ValueError):
            return number_type(text)
    return text[1:-1] if len(text) > 1 and text[0] == text[-1] == '"' else text


def parse_hyperparameter(name: str, value: PlanValue, *, is_quoted: bool = False) -> PlanValue:
    """Return text as a boolean or a number if it reads as one. Double quotes inside it keep it text.

    `is_quoted` says that the source, such as TOML, could also have given a number. Raise InvalidInputError
    if the type is ambiguous, or wrong for one of NUMERIC_TYPES.
    """
    subject = f"plan.{HYPERPARAMETER_PREFIX}{name} is {value!r:.80}"
    parsed = _parse_scalar(value) if isinstance(value, str) else value
    if name in NUMERIC_TYPES:
        try:
            msgspec.convert(parsed, NUMERIC_TYPES[name])
        except msgspec.ValidationError as error:
            raise InvalidInputError(f"{subject}, expected a number such as 0.0005: {error}") from error
    elif isinstance(value, str) and (
        _NUMBER_WITH_COMMA.fullmatch(value.strip()) or (is_quoted and not isinstance(parsed, str))
    ):
        raise InvalidInputError(
            f"{subject}, whose type is ambiguous. Write a number or a boolean without quotes and commas, "
            f"or text as '\"{value}\"'"
        )
    return parsed
