"""A version 3 ledger refuses what version 4 adds."""

import pytest
from msgspec.structs import replace

from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.encoding import Tag
from fedvault.formats.governance import AnnulRevocation, RollBack
from fedvault.formats.masking import RoundNorms
from fedvault.formats.repair import ExpiringNodeLossRecord, ShardLossRecord, TimedNodeLossRecord
from fedvault.formats.round_records import (
    AttestationEvidenceRecord,
    EvidenceRecord,
    FailureRecord,
    KeyedEvidenceRecord,
    LogLossRecord,
    MaskedModelRecord,
    MaskedUpdateRecord,
    UpdateRecord,
)
from fedvault.formats.statements import Exclusion, MaskedMethod
from fedvault.ledger.rules import RULES_BY_VERSION
from tests.support.consortium import create_digest
from tests.support.ledger_scenario import Scenario
from tests.support.masked_scenario import MaskedScenario
from tests.unit.ledger.support import MEMBER

NORMS = RoundNorms((), 1.0)


@pytest.fixture
def scenario(monkeypatch):
    monkeypatch.setattr("fedvault.ledger.chain.check_upgraded", lambda config, record: None)
    return Scenario(version=3)


def test_earlier_versions_have_no_rule_for_the_new_records():
    added = {MaskedUpdateRecord, MaskedModelRecord, FailureRecord, LogLossRecord}
    added |= {KeyedEvidenceRecord, ExpiringNodeLossRecord, ShardLossRecord}
    assert (
        RULES_BY_VERSION[4].keys() - {kind for version in (1, 2, 3) for kind in RULES_BY_VERSION[version]}
        == added
    )
    assert TimedNodeLossRecord not in RULES_BY_VERSION[4]


def test_masked_statement_is_no_update_and_no_evidence(scenario):
    consortium, head = scenario.consortium, scenario.ledger.head
    first, second = (consortium.create_update(head, MEMBER, variant) for variant in range(2))
    protection = MaskedScenario().create_update(MEMBER).signed.statement.protection
    masked = consortium.create_update_record(head, replace(second.signed.statement, protection=protection))
    scenario.assert_refused(UpdateRecord(masked.signed, masked.receipts), InvalidInputError, "plaintext")
    scenario.assert_refused(EvidenceRecord(first.signed, masked.signed), InvalidInputError, "no masked round")
    scenario.commit(EvidenceRecord(first.signed, second.signed))


def test_masked_manifest_is_no_evidence(scenario):
    consortium = scenario.consortium
    scenario.commit(
        *(consortium.create_update(scenario.ledger.head, name) for name in scenario.config.trainers)
    )
    scenario.commit(consortium.create_close(scenario.ledger.head))
    scenario.commit(model := consortium.create_model(scenario.ledger.head))
    manifest = model.attested.manifest
    excluded = {"inputs": manifest.inputs[1:], "excluded": (Exclusion(MEMBER, "over_bound"),)}
    for fields in ({"method": MaskedMethod(manifest.rule, NORMS)}, excluded):
        wrong = replace(manifest, **fields)
        attestation = consortium.sign_as_aggregators(scenario.ledger.head, Tag.ATTESTATION, wrong)[0]
        scenario.assert_refused(AttestationEvidenceRecord(wrong, attestation), InvalidInputError, "no masked")


def test_rollback_has_no_norms(scenario):
    with pytest.raises(InvalidInputError):
        scenario.commit_changes(RollBack(0, create_digest("model", 0), norms=NORMS))


def test_revocation_after_a_rollback_of_an_open_round_is_final_until_the_upgrade(scenario):
    scenario.commit(update := scenario.consortium.create_update(scenario.ledger.head, MEMBER))
    scenario.commit_changes(RollBack(0, create_digest("model", 0)))
    scenario.commit(scenario.consortium.create_revocation(scenario.ledger.head, update))
    annulment = AnnulRevocation(1, MEMBER, update.signed.statement.fingerprint)
    with pytest.raises(RefusedError, match="final"):
        scenario.commit_changes(annulment)
    scenario.consortium.commit_upgrades(scenario.ledger)
    scenario.commit_changes(annulment)
