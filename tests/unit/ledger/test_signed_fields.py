"""A leader or relay can change nothing of a round's records, and can accuse no honest party."""

import pytest
from msgspec.structs import replace

from fedvault.formats.encoding import Tag
from fedvault.formats.round_records import AttestationEvidenceRecord, EvidenceRecord
from fedvault.formats.statements import AttestedManifest, Exclusion
from fedvault.formats.v1 import UpgradeRecord
from fedvault.ledger.chain import Ledger
from tests.support.consortium import Consortium
from tests.support.governance import create_key_rotation
from tests.support.memory_store import MemoryStore
from tests.unit.ledger.support import MEMBER, MEMBERS, commit_updates, get_outcome


def close_full_round(consortium, ledger):
    """Return the manifest that will be certified."""
    commit_updates(consortium, ledger, MEMBERS)
    consortium.commit(ledger, consortium.create_close(ledger.head))
    return consortium.create_manifest(ledger.head)


def create_attestation_evidence(consortium, ledger, manifest):
    (signature,) = consortium.sign_as_aggregators(ledger.head, Tag.ATTESTATION, manifest, [MEMBER])
    return AttestationEvidenceRecord(manifest, signature)


def replace_holders(consortium, ledger, record, blob):
    """Each holder's other node signs a receipt without having received the shard."""
    holders = [receipt.node_id ^ 1 for receipt in record.receipts]
    return replace(record, receipts=consortium.create_receipts(ledger.head, blob, holders))


def test_only_the_sender_chooses_the_holders_of_an_update(consortium, ledger):
    update = consortium.create_update(ledger.head, MEMBER)
    statement = update.signed.statement
    forged = replace_holders(consortium, ledger, update, statement.blob)
    assert get_outcome(ledger, forged) == "unauthorized"
    holders = tuple(receipt.node_id for receipt in forged.receipts)
    upload_authorization = consortium.sign_statement(ledger.head, statement)
    for signed in (replace(update.signed, holders=holders), upload_authorization):
        assert get_outcome(ledger, replace(forged, signed=signed)) == "unauthorized"


def test_only_an_attesting_aggregator_chooses_the_holders_of_a_model(consortium, ledger):
    blob = close_full_round(consortium, ledger).model.blob
    forged = replace_holders(consortium, ledger, consortium.create_model(ledger.head), blob)
    assert get_outcome(ledger, forged) == "unauthorized"
    unpublished = AttestedManifest(forged.attested.manifest, forged.attested.attestations)
    assert get_outcome(ledger, replace(forged, attested=unpublished)) == "unauthorized"
    outcomes = [get_outcome(ledger, consortium.sign_holders(ledger.head, forged, name)) for name in MEMBERS]
    assert outcomes == ["valid", "valid", "unauthorized", "unauthorized"]


def test_upload_authorization_is_no_evidence(consortium, ledger):
    first, second = (consortium.create_update(ledger.head, MEMBER, variant).signed for variant in range(2))
    upload_authorization = consortium.sign_statement(ledger.head, second.statement)
    for pair in ((first, upload_authorization), (upload_authorization, first)):
        assert get_outcome(ledger, EvidenceRecord(*pair)) == "invalid_input"


def test_replaced_submit_key_creates_no_evidence(consortium, ledger):
    stolen = [consortium.create_update(ledger.head, MEMBER, variant).signed for variant in range(2)]
    consortium.commit(ledger, create_key_rotation(consortium, ledger.head, MEMBER, "submit"))
    genuine = consortium.create_update(ledger.head, MEMBER, 2).signed
    for pair in ((stolen[0], genuine), stolen):
        assert get_outcome(ledger, EvidenceRecord(*pair)) == "unauthorized"


def test_replaced_aggregator_key_creates_no_evidence(consortium, ledger):
    manifest = close_full_round(consortium, ledger)
    evidence = create_attestation_evidence(consortium, ledger, replace(manifest, model=None))
    consortium.commit(ledger, consortium.create_model(ledger.head))
    assert get_outcome(ledger, evidence) == "valid"
    consortium.commit(ledger, create_key_rotation(consortium, ledger.head, MEMBER, "aggregator"))
    assert get_outcome(ledger, evidence) == "unauthorized"


def test_attestation_of_model_0_from_before_the_upgrade_is_no_evidence():
    consortium = Consortium(version=1)
    ledger = Ledger(consortium.genesis, MemoryStore())
    evidence = create_attestation_evidence(consortium, ledger, consortium.create_manifest(ledger.head))
    consortium.commit(ledger, UpgradeRecord(2))
    consortium.rotate_due_keys(ledger)
    consortium.commit(ledger, consortium.create_model(ledger.head))
    assert get_outcome(ledger, evidence) == "invalid_input"


@pytest.mark.parametrize("names", [[MEMBER], ["x" * 96]], ids=["repeated", "unknown"])
def test_attestation_evidence_names_each_update_of_its_round_at_most_once(consortium, ledger, names):
    manifest = close_full_round(consortium, ledger)
    consortium.commit(ledger, consortium.create_model(ledger.head))
    padded = replace(manifest, excluded=tuple(Exclusion(name, "non_finite") for name in names))
    assert get_outcome(ledger, create_attestation_evidence(consortium, ledger, padded)) == "invalid_input"
