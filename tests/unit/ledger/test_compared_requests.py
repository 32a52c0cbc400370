"""In version 3, an update on a parent that two tasks share names its sender's certificate in the other."""

import pytest
from msgspec.structs import replace

from fedvault.formats.round_records import EvidenceRecord
from tests.support.governance import build_task_creation
from tests.support.ledger_scenario import Scenario
from tests.unit.ledger.support import MEMBER, sign_as_compared

TASK = "second"


def create_compared_update(consortium, head, compared_index, variant=0):
    return sign_as_compared(consortium, consortium.create_update(head, MEMBER, variant), compared_index)


@pytest.fixture
def scenario(monkeypatch):
    """The open rounds of `default` and TASK have the same parent."""
    monkeypatch.setattr("fedvault.ledger.chain.check_upgraded", lambda config, record: None)
    scenario = Scenario(version=3)
    consortium, ledger, parent = scenario.consortium, scenario.ledger, scenario.state.round.parent
    scenario.commit_changes(build_task_creation(ledger.head, TASK, model_fingerprint=parent.fingerprint))
    consortium.rotate_due_keys(ledger, TASK)
    manifest = consortium.create_manifest(ledger.head.for_task(TASK))
    manifest = replace(manifest, model=replace(manifest.model, fingerprint=parent.fingerprint))
    scenario.commit(consortium.create_model(ledger.head.for_task(TASK), manifest))
    return scenario


def test_second_task_needs_the_signed_index_of_the_first_certificate(scenario):
    consortium, ledger, index = scenario.consortium, scenario.ledger, scenario.state.record_count
    scenario.commit(consortium.create_update(ledger.head.for_task(TASK), MEMBER))
    scenario.commit(consortium.create_update(ledger.head, "member-01"))
    scenario.assert_refused(consortium.create_update(ledger.head, MEMBER), match="has not compared")
    outdated = create_compared_update(consortium, ledger.head, index - 1)
    scenario.assert_refused(outdated, match=f"at ledger index {index}")
    forged = replace(outdated, signed=replace(outdated.signed, compared_index=index))
    scenario.assert_refused(forged, match="lacks the signature")
    scenario.commit(create_compared_update(consortium, ledger.head, index))
    assert scenario.state.round.find_update(MEMBER)


def test_version_4_needs_no_comparison(scenario):
    consortium, ledger = scenario.consortium, scenario.ledger
    scenario.commit(consortium.create_update(ledger.head.for_task(TASK), MEMBER))
    consortium.commit_upgrades(ledger)
    scenario.commit(consortium.create_update(ledger.head, MEMBER))


def test_compared_requests_are_evidence(scenario):
    consortium, head = scenario.consortium, scenario.ledger.head
    first, second = consortium.create_update(head, MEMBER), create_compared_update(consortium, head, 0, 1)
    record_count = scenario.state.record_count
    scenario.commit(EvidenceRecord(first.signed, second.signed))
    assert scenario.state.record_count == record_count + 1
