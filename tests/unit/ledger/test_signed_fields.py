"""A leader or relay can change nothing of a round's records, and can accuse no honest party."""

from itertools import combinations
from unittest import mock

import pytest
from msgspec.structs import replace

from fedvault.formats.encoding import Tag
from fedvault.formats.round_records import AttestationEvidenceRecord, EvidenceRecord, KeyedEvidenceRecord
from fedvault.formats.statements import AttestedManifest, Exclusion
from fedvault.ledger import chain
from fedvault.ledger.chain import Ledger
from fedvault.ledger.executor import apply_block
from fedvault.ledger.tables import PartialTables
from fedvault.ledger.training.evidence import create_evidence
from fedvault.ledger.training.round_keys import MAX_KEYS_PER_ROUND
from tests.support.consortium import Consortium, get_key
from tests.support.governance import build_key_edit, create_edit, create_key_rotation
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
    consortium.commit(ledger, consortium.create_decision(ledger.head))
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


def rotate_key(consortium, ledger, key_name):
    consortium.commit(ledger, create_key_rotation(consortium, ledger.head, MEMBER, key_name))


def end_round(consortium, ledger):
    manifest = close_full_round(consortium, ledger)
    consortium.commit(ledger, consortium.create_model(ledger.head))
    return manifest


def test_every_submit_key_of_a_round_creates_evidence(consortium, ledger):
    requests = []
    for variant in range(3):
        requests.append(consortium.create_update(ledger.head, MEMBER, variant).signed)
        rotate_key(consortium, ledger, "submit")
    requests.append(consortium.create_update(ledger.head, MEMBER, 3).signed)
    records = [EvidenceRecord(*pair) for pair in combinations(requests, 2)]
    assert {get_outcome(ledger, record) for record in records} == {"valid"}
    end_round(consortium, ledger)
    rotate_key(consortium, ledger, "submit")
    assert {get_outcome(ledger, record) for record in records} == {"valid"}


def test_replaced_submit_key_creates_no_evidence_for_earlier_or_later_rounds(consortium, ledger):
    earlier = [consortium.create_update(ledger.head, MEMBER, variant).signed for variant in range(2)]
    end_round(consortium, ledger)
    rotate_key(consortium, ledger, "submit")
    stolen_head = ledger.head
    rotate_key(consortium, ledger, "submit")
    end_round(consortium, ledger)
    later = [consortium.create_update(ledger.head, MEMBER, variant).signed for variant in range(2)]
    for genuine in (earlier, later):
        stolen = [consortium.sign_statement(stolen_head, item.statement, item.holders) for item in genuine]
        assert get_outcome(ledger, EvidenceRecord(*genuine)) == "valid"
        for pair in ((stolen[0], genuine[1]), stolen):
            assert get_outcome(ledger, EvidenceRecord(*pair)) == "unauthorized"


def test_replaced_submit_key_creates_no_evidence_for_a_round_of_version_2(monkeypatch):
    monkeypatch.setattr("fedvault.ledger.chain.check_upgraded", lambda config, record: None)
    consortium = Consortium(version=2)
    ledger = Ledger(consortium.genesis, MemoryStore())
    consortium.commit(ledger, consortium.create_model(ledger.head))
    stolen = [consortium.create_update(ledger.head, MEMBER, variant).signed for variant in range(2)]
    rotate_key(consortium, ledger, "submit")
    genuine = consortium.create_update(ledger.head, MEMBER, 2).signed
    records = [EvidenceRecord(stolen[0], genuine), EvidenceRecord(*stolen)]
    assert {get_outcome(ledger, record) for record in records} == {"unauthorized"}
    consortium.commit_upgrades(ledger)
    assert {get_outcome(ledger, record) for record in records} == {"unauthorized"}


def test_version_3_takes_no_update_under_a_key_that_its_evidence_omits():
    consortium = Consortium(version=3)
    with mock.patch.object(chain, "check_upgraded"):
        ledger, outcomes = consortium.create_ledger(), []
        for _ in range(MAX_KEYS_PER_ROUND):
            rotate_key(consortium, ledger, "submit")
            outcomes.append(get_outcome(ledger, consortium.create_update(ledger.head, MEMBER)))
    assert outcomes == ["valid"] * (MAX_KEYS_PER_ROUND - 1) + ["unauthorized"]


def test_requests_under_a_21st_submit_key_of_a_round_stay_evidence(consortium, ledger):
    requests = []
    for variant in range(MAX_KEYS_PER_ROUND + 2):
        rotate_key(consortium, ledger, "submit")
        requests.append((update := consortium.create_update(ledger.head, MEMBER, variant)).signed)
    assert get_outcome(ledger, update) == "valid"
    rotate_key(consortium, ledger, "submit")
    record = create_evidence(consortium.consortium_id, ledger.tables, *requests[-2:])
    assert get_outcome(ledger, record) == "valid"
    consortium.run_round(ledger)
    rotate_key(consortium, ledger, "submit")
    # A key that the member first held after the round proves nothing about it.
    later = [consortium.sign_statement(ledger.head, item.statement, item.holders) for item in requests[-2:]]
    key = ledger.head.config.members_by_name[MEMBER].submit_key
    rotate_key(consortium, ledger, "submit")
    assert get_outcome(ledger, KeyedEvidenceRecord(*later, (key, key))) == "unauthorized"
    consortium.commit(ledger, record)


def test_replica_without_history_accepts_an_update_under_a_recorded_key_that_has_returned(consortium, ledger):
    """The replica starts after the first edit, so its row fills up without the round's first key."""
    update = consortium.create_update(ledger.head, MEMBER)
    rotate_key(consortium, ledger, "submit")
    tables, edit = PartialTables({}.get), build_key_edit(MEMBER, "submit", get_key(MEMBER, "submit"))

    def commit_and_replay(record):
        parent = ledger.head
        snapshot = consortium.commit(ledger, record)
        assert apply_block(ledger.genesis, parent, snapshot.block, tables).state == snapshot.state

    for _ in range(MAX_KEYS_PER_ROUND - 1):
        commit_and_replay(create_key_rotation(consortium, ledger.head, MEMBER, "submit"))
    commit_and_replay(create_edit(consortium, ledger.head, MEMBER, edit))
    commit_and_replay(update)


def test_replaced_aggregator_key_creates_evidence_only_for_its_rounds(consortium, ledger):
    earlier = replace(end_round(consortium, ledger), model=None)
    rotate_key(consortium, ledger, "aggregator")
    consortium.rotate_due_keys(ledger)
    own = replace(end_round(consortium, ledger), model=None)
    records = [create_attestation_evidence(consortium, ledger, manifest) for manifest in (earlier, own)]
    rotate_key(consortium, ledger, "aggregator")
    assert [get_outcome(ledger, record) for record in records] == ["unauthorized", "valid"]


def test_attestation_of_model_0_from_before_the_upgrade_is_no_evidence():
    consortium = Consortium(version=1)
    ledger = Ledger(consortium.genesis, MemoryStore())
    evidence = create_attestation_evidence(consortium, ledger, consortium.create_manifest(ledger.head))
    consortium.commit_upgrades(ledger)
    consortium.rotate_due_keys(ledger)
    consortium.commit(ledger, consortium.create_model(ledger.head))
    assert get_outcome(ledger, evidence) == "invalid_input"


@pytest.mark.parametrize("names", [[MEMBER], ["x" * 96]], ids=["repeated", "unknown"])
def test_attestation_evidence_names_each_update_of_its_round_at_most_once(consortium, ledger, names):
    manifest = close_full_round(consortium, ledger)
    consortium.commit(ledger, consortium.create_model(ledger.head))
    padded = replace(manifest, excluded=tuple(Exclusion(name, "non_finite") for name in names))
    assert get_outcome(ledger, create_attestation_evidence(consortium, ledger, padded)) == "invalid_input"
