import json
from pathlib import Path

import pytest
import safetensors
from blake3 import blake3

from fedvault.adapters.payload import PayloadLayout
from fedvault.adapters.reader import build_payload, create_spec
from fedvault.errors import InvalidInputError

CORPUS = Path(__file__).parents[2] / "data" / "adapters"
CASES = json.loads((CORPUS / "cases.json").read_text())


def select_cases(verdict):
    return [pytest.param(case, id=case["name"]) for case in CASES if case["verdict"] == verdict]


def compute_fingerprint(path, reference):
    return blake3(build_payload(CORPUS / path, create_spec(CORPUS / reference)[0])).hexdigest()


@pytest.mark.parametrize("case", select_cases("accept"))
def test_accepted_case(case):
    spec, _ = create_spec(CORPUS / case["reference"])
    payload = bytes(build_payload(CORPUS / case["path"], spec))
    assert PayloadLayout(spec).matches(payload)
    # The safetensors library is the oracle, on the unmodified file that has the same tensors.
    original = CORPUS / (case["same_tensors_as"] or case["path"]) / "adapter_model.safetensors"
    assert dict(safetensors.deserialize(payload)) == dict(safetensors.deserialize(original.read_bytes()))


@pytest.mark.parametrize("case", select_cases("refuse"))
def test_refused_case(case):
    spec, _ = create_spec(CORPUS / case["reference"])
    with pytest.raises(InvalidInputError) as caught:
        build_payload(CORPUS / case["path"], spec)
    assert str(CORPUS / case["path"]) in str(caught.value)
    message = str(caught.value).replace(str(CORPUS / case["path"]), "").lower()
    assert "expected" in message
    assert any(phrase in message for phrase in case["message_must_mention"])


def test_distinct_tensors_have_distinct_fingerprints():
    adapters = {(case["reference"], case["reference"]) for case in CASES}
    adapters |= {
        (case["same_tensors_as"] or case["path"], case["reference"])
        for case in CASES
        if case["verdict"] == "accept"
    }
    assert len({compute_fingerprint(*adapter) for adapter in adapters}) == len(adapters)


def test_known_fingerprint():
    assert (
        compute_fingerprint("llama_f32/trained", "llama_f32/reference")
        == "3f4eb11895d6328e660e1fdfb461daf5726d77355613004bfd9fd4e81e71abee"
    )
