import json

import numpy as np
import pytest

from fedvault.adapters.payload import PayloadLayout
from fedvault.adapters.reader import build_payload
from fedvault.errors import InvalidInputError
from fedvault.local_cluster.synthetic import generate_update, load_layout

TENSORS = [["m.q_proj.lora_B.weight", [40000, 2]], ["m.q_proj.lora_A.weight", [2, 8]]]


def write_layout(tmp_path, **fields):
    path = tmp_path / "layout.json"
    path.write_text(json.dumps({"dtype": "float32", "tensors": TENSORS} | fields), encoding="utf-8-sig")
    return path


def test_default_layout_is_llama_2_7b_at_rank_6():
    spec, model = load_layout(None)
    assert (len(spec.tensors), 4 * PayloadLayout(spec).element_count) == (448, 59_965_440)
    assert PayloadLayout(spec).matches(model)
    assert json.loads(spec.adapter_config)["r"] == 6


@pytest.mark.parametrize("dtype", ["float32", "float16", "bfloat16"])
def test_updates_are_valid_deterministic_and_distinct(tmp_path, dtype):
    spec, model = load_layout(write_layout(tmp_path, dtype=dtype))
    assert model == load_layout(tmp_path / "layout.json")[1]
    model_layout = PayloadLayout(spec, "float32")
    parent = model_layout.get_tensors(model)
    arguments = [(member_index, round_number) for member_index in range(4) for round_number in (1, 2, 3)]
    payloads = [bytes(build_payload(generate_update(spec, parent, *pair), spec)) for pair in arguments]
    assert len(set(payloads)) == len(arguments)
    output = memoryview(bytearray(len(payloads[0])))
    generate_update(spec, parent, 0, 1, output=output)
    assert output == payloads[0]
    delta = PayloadLayout(spec).get_elements(output).astype(np.float32) - model_layout.get_elements(model)
    assert 5e-4 < delta.std() < 2e-3


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"dtype": "int8"}, "dtype"),
        ({"tensors": []}, "tensors"),
        ({"tensors": [["a", [0, 4]]]}, "tensors"),
        ({"tensors": TENSORS * 2}, "collide"),
        ({"tensors": [["a", [2**40, 2**40]]]}, "at most"),
    ],
)
def test_bad_layout_is_refused(tmp_path, fields, message):
    with pytest.raises(InvalidInputError, match=f"layout.json: .*{message}"):
        load_layout(write_layout(tmp_path, **fields))


def test_layouts_of_one_spec_and_dtype_share_their_header(tmp_path):
    spec, _ = load_layout(write_layout(tmp_path, dtype="bfloat16"))
    first, second, model = PayloadLayout(spec), PayloadLayout(spec), PayloadLayout(spec, "float32")
    assert first.header is second.header and first.ranges is second.ranges
    assert (b'"BF16"' in first.header, b'"BF16"' in model.header) == (True, False)
