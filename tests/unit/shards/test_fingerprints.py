"""Slices and fingerprints match their documentation, and `fedvault fingerprint` takes only payloads."""

import json
import os
import re
from pathlib import Path

import numpy as np
import pytest
from blake3 import blake3

from fedvault.adapters.payload import PayloadLayout
from fedvault.adapters.reader import build_payload, create_spec
from fedvault.adapters.writer import save_adapter
from fedvault.cli.main import run_command
from fedvault.errors import InvalidInputError
from fedvault.formats.blobs import PayloadShape
from fedvault.formats.encoding import decode, encode
from fedvault.formats.spec import AdapterSpec, TensorSpec
from fedvault.shards.fingerprints import compute_fingerprint, read_payload_shape
from tests.cluster.harness import SMALL_MODEL

DOCS_DIRECTORY = Path(__file__).parents[3] / "docs"


def create_payload(element_count, dtype="float16"):
    layout = PayloadLayout(AdapterSpec(dtype, (TensorSpec("w", (element_count,)),), "{}"))
    byte_count = layout.length - len(layout.header)
    return layout.header + (bytes(range(251)) * (byte_count // 251 + 1))[:byte_count]


def run_fingerprint(capsys, path):
    return run_command(["fingerprint", str(path), "--json"]), json.loads(capsys.readouterr().out)


def test_known_answer():
    payload, expected = (
        create_payload(70_000),
        "b122d8f23bc07727aca432a76dfad30ab1db01a8e1ffdbda2bb17ab1445e02df",
    )
    assert read_payload_shape(payload) == PayloadShape(128, 70_000, 2)
    assert compute_fingerprint(payload).hex() == expected
    page = (DOCS_DIRECTORY / "formats.md").read_text()
    assert expected in page and blake3(payload[128 : 128 + 65536] + payload[:43]).hexdigest() in page
    assert compute_fingerprint(payload, len(payload)) == blake3(payload).digest()


@pytest.mark.parametrize("dtype", ["float32", "float16", "bfloat16"])
@pytest.mark.parametrize("element_count", [1, 32768, 32769, 119 * 32768, 119 * 32768 + 1])
def test_documented_recipe_gives_the_fingerprint(element_count, dtype):
    section = (DOCS_DIRECTORY / "adapters.md").read_text().partition("## Fingerprints")[2]
    namespace, payload = {}, create_payload(element_count, dtype)
    exec(re.search(r"```python\n(.*?)```", section, re.DOTALL)[1], namespace)
    assert namespace["compute_fingerprint"](payload) == compute_fingerprint(payload).hex()


@pytest.mark.parametrize(
    ("element_count", "slice_count"),
    [(0, 1), (1, 1), (119 * 32768, 119), (119 * 32768 + 1, 60), (15_000_000, 77), (150_000_000, 287)],
)
@pytest.mark.parametrize("header_bytes", [0, 64, 70_001])
def test_slices_cover_the_payload_and_the_first_is_the_longest(header_bytes, element_count, slice_count):
    shape = PayloadShape(header_bytes, element_count, 4)
    assert shape.slice_count == PayloadShape(1, element_count, 2).slice_count == slice_count
    slices, offset = [shape.locate_slice(index) for index in range(slice_count)], 0
    for part in [header for _, header in slices] + [data for data, _ in slices]:
        assert part.start == offset
        offset = part.stop
    assert offset == shape.length
    lengths = [len(data) + len(header) for data, header in slices]
    assert lengths[0] == max(lengths)


def test_fingerprint_depends_on_the_shape_and_on_every_part():
    payload, shape = create_payload(70_000), PayloadShape(128, 70_000, 2)
    cases = [(payload, item) for item in (shape, PayloadShape(128, 35_000, 4), PayloadShape(126, 70_001, 2))]
    for offset in (0, 43, 127, 128, 128 + 65536, len(payload) - 1):
        cases.append((payload[:offset] + b"\xff" + payload[offset + 1 :], shape))
    assert len({compute_fingerprint(*case) for case in cases}) == len(cases)


@pytest.mark.parametrize("tensors", [{"w.lora_A.weight": np.full((2, 2), 0.1)}, {}], ids=["float64", "empty"])
def test_unchecked_adapter_has_a_shape_that_can_be_signed(tensors, tmp_path, capsys):
    payload = build_payload(tensors, create_spec(SMALL_MODEL)[0], skip_checks=True)
    assert decode(encode(read_payload_shape(payload)), PayloadShape).length == len(payload)
    (tmp_path / "update").write_bytes(payload)
    assert run_fingerprint(capsys, tmp_path / "update") == (
        0,
        {"fingerprint": compute_fingerprint(payload).hex()},
    )


@pytest.mark.parametrize("dtype", ["float32", "float16", "bfloat16"])
@pytest.mark.parametrize("name", ["", "adapter_model.safetensors"])
def test_command_takes_a_saved_directory_or_its_file(tmp_path, capsys, name, dtype):
    payload = create_payload(70_000, dtype)
    save_adapter(tmp_path, payload, AdapterSpec(dtype, (), "{}"))
    assert run_fingerprint(capsys, tmp_path / name) == (
        0,
        {"fingerprint": compute_fingerprint(payload).hex()},
    )


MALFORMED = {
    "empty": b"",
    "text": b"not a payload" * 9,
    "no_json": create_payload(8).replace(b"{", b"\xff"),
    "integers": create_payload(8).replace(b"F16", b"I16"),
    "half_element": create_payload(8)[:-1],
}
NON_CANONICAL = {
    "truncated": create_payload(8)[:-2],
    "extended": create_payload(8) + bytes(2),
    "whitespace": create_payload(8).replace(b"}} ", b"} }"),
}


@pytest.mark.parametrize("name", MALFORMED)
def test_malformed_bytes_have_no_shape(name):
    with pytest.raises(InvalidInputError, match="not a payload"):
        read_payload_shape(MALFORMED[name])


@pytest.mark.parametrize("name", [*MALFORMED, *NON_CANONICAL, "missing", "fifo", "."])
def test_command_refuses_anything_else(tmp_path, capsys, name):
    for file_name, data in (MALFORMED | NON_CANONICAL).items():
        (tmp_path / file_name).write_bytes(data)
    os.mkfifo(tmp_path / "fifo")
    status, result = run_fingerprint(capsys, tmp_path / name)
    assert (status, result["error"]) == (2, "invalid_input")
    assert str(tmp_path / name) in result["message"]


def test_command_explains_an_adapter_that_peft_saved(capsys):
    status, result = run_fingerprint(capsys, SMALL_MODEL)
    assert status == 2 and "not a canonical payload" in result["message"]
