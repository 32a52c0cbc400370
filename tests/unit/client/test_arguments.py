"""An argument of the wrong type or range is refused by name, before any request."""

import inspect
from pathlib import Path

import numpy as np
import pytest

from fedvault import Client, InvalidInputError
from fedvault.client.results import Model, Update
from fedvault.integrations.participant import Participant
from fedvault.runtime.arguments import RoundNumber, check_arguments
from tests.cluster.harness import SMALL_MODEL

VALID_ARGUMENTS = {
    "adapter": SMALL_MODEL,
    "round_number": 1,
    "reason": "test",
    "member": "member-00",
    "metrics": {"loss": 1},
    "example_count": 1,
}
# `run` takes the package's own coroutines, and `call_async` passes its arguments on.
METHOD_NAMES = [name for name in vars(Client) if name[0] != "_" and name not in ("run", "call_async")]


@pytest.fixture(scope="module")
def client(create_module_cluster):
    return create_module_cluster(start=False).get_client("member-00")


def list_parameters(function):
    return [name for name in inspect.signature(function).parameters if name != "self"]


@pytest.mark.parametrize(
    ("method_name", "parameter"),
    [(name, parameter) for name in METHOD_NAMES for parameter in list_parameters(getattr(Client, name))],
)
@pytest.mark.parametrize("value", [b"1", [1], object(), np.ones(2)], ids=lambda value: type(value).__name__)
def test_every_parameter_refuses_a_wrong_type(client, method_name, parameter, value):
    method = getattr(client, method_name)
    arguments = {name: VALID_ARGUMENTS[name] for name in list_parameters(method) if name in VALID_ARGUMENTS}
    if method_name == "finish_update":
        arguments["parent"] = object.__new__(Model)
    with pytest.raises(InvalidInputError, match=f"^{parameter} has type {type(value).__name__}, expected "):
        method(**arguments | {parameter: value})


@pytest.mark.parametrize(
    ("call", "message"),
    [
        (lambda client: client.get_model("3"), "round_number has type str, expected int or None"),
        (lambda client: client.get_model(3.0), "round_number has type float"),
        (lambda client: client.get_model(True), "round_number has type bool"),
        (lambda client: client.get_model(-1), "round_number=-1 is out of range. Expected `int` >= 0"),
        (lambda client: client.get_round(2**80), r"round_number=\d+ is out of range"),
        (lambda client: client.wait_for_model(None), "round_number has type NoneType, expected int$"),
        (lambda client: client.get_round(timeout="5"), "timeout has type str, expected float or None"),
        (lambda client: client.get_round(timeout=float("nan")), "timeout=nan"),
        (lambda client: client.get_update(1, None), "member has type NoneType, expected str"),
        (lambda client: client.list_records(first_index=-1), "first_index=-1"),
        (
            lambda client: client.submit_update(SMALL_MODEL, 1, skip_checks="false"),
            "skip_checks has type str",
        ),
        (lambda client: client.submit_update(SMALL_MODEL, parent=3), "parent has type int"),
        (lambda client: client.submit_update({1: np.ones(2)}, 1), "adapter: the tensor name 1 has type int"),
        (lambda client: Client(None), "home has type NoneType, expected str or PathLike"),
        (lambda client: Client(client.home.directory, "log"), "on_progress has type str"),
        (lambda client: Participant(client.home.directory, gateway="a"), "gateway has the entry 'a'"),
        (lambda client: Participant(client.home.directory, timeout="5"), "timeout has type str"),
        (lambda client: Model(*[None] * 7).save(None), "directory has type NoneType"),
        (lambda client: Update(*[None] * 6).save(1), "path has type int"),
    ],
)
def test_error_names_the_parameter(client, call, message):
    with pytest.raises(InvalidInputError, match=message):
        call(client)


def test_numbers_are_converted_and_other_values_are_kept():
    @check_arguments
    def collect_arguments(number: RoundNumber, timeout: float | None, *, path: str | Path = ""):
        return number, timeout, path

    assert repr(collect_arguments(np.int64(3), np.float32(0.5))) == "(3, 0.5, '')"
    assert repr(collect_arguments(0, 2)) == "(0, 2.0, '')"
    assert collect_arguments(0, None, path=SMALL_MODEL) == (0, None, SMALL_MODEL)
    assert type(collect_arguments(0, None, path=np.str_("a"))[2]) is str
    with pytest.raises(TypeError, match=r"collect_arguments.*'timeout'"):
        collect_arguments(0)
