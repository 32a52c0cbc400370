"""Every case of the adapter corpus gets its verdict from `fedvault submit`."""

import json

import pytest

from fedvault.adapters.reader import create_spec
from fedvault.formats.masking import MIN_MASKED_ELEMENT_COUNT
from tests.cluster.harness import ADAPTERS, PLAINTEXT

CASES = json.loads((ADAPTERS / "cases.json").read_text())


@pytest.mark.parametrize("reference", sorted({case["reference"] for case in CASES}))
def test_family(create_cluster, reference):
    is_maskable = create_spec(ADAPTERS / reference)[0].element_count >= MIN_MASKED_ELEMENT_COUNT
    cluster = create_cluster(model=ADAPTERS / reference, aggregation={} if is_maskable else PLAINTEXT)
    # Cases with equal tensors share a member, whose second submission is a conflict unless it is equal.
    members, certificates = {}, {}
    for case in CASES:
        if case["reference"] != reference:
            continue
        path = ADAPTERS / case["path"]
        if case["verdict"] == "accept":
            original = case["same_tensors_as"] or case["path"]
            member = members.setdefault(original, cluster.members[len(members)])
            certificate = cluster.run_cli("submit", path, "--round", 1, home=member)
            assert certificates.setdefault(member, certificate) == certificate, case["name"]
        else:
            error = cluster.run_cli("submit", path, "--round", 1, home=cluster.members[-1], expected_status=2)
            assert error["error"] == "invalid_input" and str(path) in error["message"], case["name"]
            message = error["message"].replace(str(path), "").lower()
            assert any(phrase in message for phrase in case["message_must_mention"]), case["name"]
    updates = cluster.get_client().get_round(1).updates
    assert {update.member for update in updates} == certificates.keys()
    assert len({update.fingerprint for update in updates}) == len(certificates)
    assert cluster.get_client().list_evidence() == []
