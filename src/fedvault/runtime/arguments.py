"""Checks the arguments of the public Python API against its type annotations."""

import inspect
import numbers
import operator
import os
import reprlib
import types
import typing
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import wraps
from typing import Annotated, Any, ParamSpec, Protocol, TypeAlias, TypeVar, runtime_checkable

import msgspec

from fedvault.errors import InvalidInputError

P = ParamSpec("P")
T = TypeVar("T")

MAX_ROUND_NUMBER = 2**48

RoundNumber: TypeAlias = Annotated[int, msgspec.Meta(ge=0, le=MAX_ROUND_NUMBER)]
Adapter: TypeAlias = str | os.PathLike[str] | Mapping[str, Any]


@runtime_checkable
class TorchModule(Protocol):
    """A torch module, such as a PeftModel, recognized without importing torch."""

    def named_children(self) -> Any: ...


def _get_class(annotation: Any) -> Any:
    """Return `annotation` without its constraints and type parameters."""
    if typing.get_origin(annotation) is Annotated:
        annotation = typing.get_args(annotation)[0]
    return typing.get_origin(annotation) or annotation


def _convert_argument(name: str, value: Any, annotation: Any) -> Any:
    is_union = typing.get_origin(annotation) in (typing.Union, types.UnionType)
    options = {_get_class(item): item for item in (typing.get_args(annotation) if is_union else [annotation])}
    for expected_class, option in options.items():
        if expected_class not in (int, float):
            if expected_class is Any or isinstance(value, expected_class):
                # `str(value)` is the name of an enum's member, not its value.
                return str.__str__(value) if expected_class is str else value
        elif not isinstance(value, bool):
            # numpy's and torch's integers have __index__, which raises TypeError for their other values.
            with suppress(TypeError, OverflowError):
                is_real = expected_class is float and isinstance(value, numbers.Real)
                try:
                    return msgspec.convert(float(value) if is_real else operator.index(value), option)
                except msgspec.ValidationError as error:
                    raise InvalidInputError(
                        f"{name}={reprlib.repr(value)} is out of range. {error}"
                    ) from None
    expected = " or ".join("None" if item is types.NoneType else item.__name__ for item in options)
    raise InvalidInputError(f"{name} has type {type(value).__name__}, expected {expected}")


def check_arguments(function: Callable[P, T]) -> Callable[P, T]:
    """Decorator: raise InvalidInputError for an argument that does not match its parameter's annotation.

    `function` gets numbers as `int` or `float`, within their `msgspec.Meta` bounds, and text as `str`. The
    items of a container are not checked.
    """
    signature = inspect.signature(function)

    @wraps(function)
    def call(*arguments: P.args, **options: P.kwargs) -> T:
        try:
            bound = signature.bind(*arguments, **options)
        except TypeError as error:
            raise TypeError(f"{function.__qualname__}(): {error}") from None
        for name, value in bound.arguments.items():
            bound.arguments[name] = _convert_argument(name, value, function.__annotations__.get(name, Any))
        return function(*bound.args, **bound.kwargs)

    return call
