"""Every rule for the records of a round, with the error code of each refusal."""

import pytest
from msgspec.structs import replace

from fedvault.formats.blobs import Code, PayloadShape, Receipt, ReceiptClaim
from fedvault.formats.encoding import Tag
from fedvault.formats.round_records import (
    AttestationEvidenceRecord,
    CloseRecord,
    EvidenceRecord,
    ExclusionRecord,
    RestartRecord,
)
from fedvault.formats.statements import Exclusion
from fedvault.ledger.rules import apply_record
from fedvault.ledger.tables import PartialTables, Tables
from fedvault.ledger.transition import Transition
from tests.support.consortium import Consortium, get_key
from tests.unit.ledger.support import MEMBER, MEMBERS, commit_updates, get_outcome


def end_round(consortium, ledger):
    consortium.commit(ledger, consortium.create_close(ledger.head))
    consortium.commit(ledger, consortium.create_model(ledger.head))


def create_exclusion(consortium, ledger, member, signers=None):
    value = (ledger.head.state.round.number, member)
    return ExclusionRecord(*value, consortium.sign_as_aggregators(ledger.head, Tag.EXCLUSION, value, signers))


@pytest.mark.parametrize(
    ("statement_changes", "header_changes", "expected"),
    [
        ({}, {}, "valid"),
        ({"parent": bytes(32)}, {}, "replay"),
        ({"spec_digest": bytes(32)}, {}, "invalid_input"),
        ({"key_generation": 1}, {}, "invalid_input"),
        ({}, {"round_id": 0}, "round_closed"),
        ({}, {"round_id": 2}, "round_not_open"),
        ({}, {"code": Code(1, 1)}, "invalid_input"),
        ({}, {"size": PayloadShape(128, 2**28, 4)}, "invalid_input"),
        ({}, {"size": 192}, "invalid_input"),
    ],
)
def test_statement_must_match_the_round(consortium, ledger, statement_changes, header_changes, expected):
    statement = consortium.create_update(ledger.head, MEMBER).signed.statement
    blob = replace(statement.blob, header=replace(statement.blob.header, **header_changes))
    record = consortium.create_update_record(ledger.head, replace(statement, blob=blob, **statement_changes))
    assert get_outcome(ledger, record) == expected


def test_statement_needs_the_senders_submit_key_and_this_consortium(consortium, ledger):
    update = consortium.create_update(ledger.head, MEMBER)
    statement, foreign_id = update.signed.statement, Consortium(name="other").consortium_id
    _, value = update.signed.get_signed_value()
    signatures = [
        get_key(MEMBERS[1], "submit").sign(Tag.CERTIFICATION, consortium.consortium_id, value),
        get_key(MEMBER, "client").sign(Tag.CERTIFICATION, consortium.consortium_id, value),
        get_key(MEMBER, "submit").sign(Tag.CERTIFICATION, foreign_id, value),
        get_key(MEMBER, "submit").sign(Tag.REVOCATION, consortium.consortium_id, value),
    ]
    forgeries = [replace(update.signed, signature=signature) for signature in signatures]
    forgeries.append(replace(update.signed, statement=replace(statement, fingerprint=bytes(32))))
    for name in ("", "outsider"):
        blob = replace(statement.blob, header=replace(statement.blob.header, member=name))
        forgeries.append(replace(update.signed, statement=replace(statement, blob=blob)))
    assert {get_outcome(ledger, replace(update, signed=signed)) for signed in forgeries} == {"unauthorized"}


def test_every_shard_needs_its_own_receipt_within_the_caps(consortium, ledger):
    update = consortium.create_update(ledger.head, MEMBER)
    blob, (first, second, third) = update.signed.statement.blob, update.receipts
    node_key = ledger.head.config.nodes[first.node_id].endpoint.public_key
    relocated = replace(first, signature=consortium.sign(node_key, Tag.RECEIPT, ReceiptClaim(blob, 0, 1)))
    cases = [
        ((first, second), "invalid_input"),
        ((first, second, third, third), "invalid_input"),
        ((second, first, third), "unavailable"),
        ((relocated, second, third), "unavailable"),
        ((first, second, Receipt(99, third.signature)), "unavailable"),
        (consortium.create_update(ledger.head, MEMBER, variant=1).receipts, "unavailable"),
        (consortium.create_receipts(ledger.head, blob, [0, 0, 2]), "invalid_input"),
        (consortium.create_receipts(ledger.head, blob, [0, 1, 2]), "invalid_input"),
        (consortium.create_receipts(ledger.head, blob, [0, 2, 4]), "valid"),
    ]
    for receipts, expected in cases:
        record = consortium.sign_holders(ledger.head, replace(update, receipts=receipts))
        assert get_outcome(ledger, record) == expected


def test_region_cap_counts_different_members():
    consortium = Consortium(7)
    ledger = consortium.create_ledger()
    update = consortium.create_update(ledger.head, MEMBER)
    receipts = consortium.create_receipts(ledger.head, update.signed.statement.blob, [0, 2, 12])
    assert get_outcome(ledger, replace(update, receipts=receipts)) == "invalid_input"


def test_second_update_is_a_duplicate_or_a_conflict_also_after_the_round(consortium, ledger):
    opening = ledger.head
    (update,) = commit_updates(consortium, ledger, [MEMBER])
    rewrapped = consortium.sign_statement(opening, replace(update.signed.statement, protection=b"other"))
    records = [replace(update, signed=rewrapped), consortium.create_update(opening, MEMBER, variant=1)]
    records.append(
        consortium.create_update(opening, MEMBERS[1], fingerprint=update.signed.statement.fingerprint)
    )
    assert [get_outcome(ledger, record) for record in records] == ["duplicate", "conflict", "valid"]
    consortium.commit(ledger, consortium.create_revocation(ledger.head, update))
    end_round(consortium, ledger)
    assert [get_outcome(ledger, record) for record in records] == ["duplicate", "conflict", "round_closed"]


@pytest.mark.parametrize(
    ("update_count", "is_revoked", "expected"),
    [(1, False, "valid"), (1, True, "replay"), (4, False, "replay")],
)
def test_earlier_fingerprint_needs_the_same_parent_and_no_revocation(
    consortium, ledger, update_count, is_revoked, expected
):
    update = commit_updates(consortium, ledger, MEMBERS[:update_count])[0]
    end_round(consortium, ledger)
    if is_revoked:
        consortium.commit(ledger, consortium.create_revocation(ledger.head, update))
    repeated = consortium.create_update(ledger.head, MEMBER, fingerprint=update.signed.statement.fingerprint)
    assert get_outcome(ledger, repeated) == expected


@pytest.mark.parametrize("has_history", [True, False])
def test_revocation_also_covers_the_same_update_resubmitted_in_the_open_round(
    consortium, ledger, has_history
):
    (update,) = commit_updates(consortium, ledger, [MEMBER])
    end_round(consortium, ledger)
    fingerprint = update.signed.statement.fingerprint
    head = consortium.commit(ledger, consortium.create_update(ledger.head, MEMBER, fingerprint=fingerprint))
    tables = Tables(ledger.store.read_value) if has_history else PartialTables({}.get)
    transition = Transition(ledger.genesis, 9, head.state, head.config, head.round_configs, tables)
    apply_record(transition, consortium.create_revocation(head, update))
    assert transition.state.round.get_input_set() == []


def test_revocation_needs_the_senders_key_and_a_certified_update(consortium, ledger):
    other = consortium.create_update(ledger.head, MEMBER, variant=1)
    assert get_outcome(ledger, consortium.create_revocation(ledger.head, other)) == "not_found"
    (update,) = commit_updates(consortium, ledger, [MEMBER])
    assert get_outcome(ledger, consortium.create_revocation(ledger.head, other)) == "not_found"
    record = consortium.create_revocation(ledger.head, update)
    cases = [
        (MEMBER, "admin", "valid"),
        (MEMBER, "client", "unauthorized"),
        (MEMBERS[1], "admin", "unauthorized"),
    ]
    for name, key_name, expected in cases:
        signature = get_key(name, key_name).sign(Tag.REVOCATION, consortium.consortium_id, record.revocation)
        assert get_outcome(ledger, replace(record, signature=signature)) == expected
    consortium.commit(ledger, record)
    assert get_outcome(ledger, record) == "duplicate"


def test_only_a_revocation_before_the_close_changes_the_input_set(consortium, ledger):
    updates = commit_updates(consortium, ledger, MEMBERS)
    before, after = (consortium.create_revocation(ledger.head, update) for update in updates[:2])
    consortium.commit(ledger, before, consortium.create_close(ledger.head), after)
    assert [entry.member for entry in ledger.head.state.round.get_input_set()] == MEMBERS[1:]


def test_close_needs_a_quorum_for_this_epoch_round_and_condition(consortium, ledger):
    close, complete = (consortium.create_close(ledger.head, is_complete) for is_complete in (False, True))
    keys = ledger.head.config.validator_keys

    def sign_close_votes(epoch, round_number):
        return consortium.sign_quorum(keys, Tag.CLOSE, (epoch, round_number, False, close.time_ms))

    cases = [
        (close, "valid"),
        (complete, "invalid_input"),
        (replace(complete, is_complete=False), "integrity"),
        (consortium.create_close(ledger.head, times_ms=[0, 0]), "integrity"),
        (replace(close, votes=sign_close_votes(0, 0)), "integrity"),
        (replace(close, times_ms=(0, *close.times_ms[1:])), "integrity"),
        (replace(close, times_ms=close.times_ms[1:]), "integrity"),
        (CloseRecord(1, 0, False, consortium.sign_quorum(keys, Tag.CLOSE, (0, 1, False))), "invalid_input"),
        (replace(close, votes=sign_close_votes(0, 1)), "valid"),
        (
            replace(close, epoch=1, votes=sign_close_votes(1, 1)),
            "invalid_input",
        ),
        (replace(close, round_id=2), "round_not_open"),
    ]
    assert [get_outcome(ledger, record) for record, _ in cases] == [expected for _, expected in cases]
    commit_updates(consortium, ledger, MEMBERS)
    consortium.commit(ledger, complete)
    assert get_outcome(ledger, close) == "round_closed"


def test_manifest_must_account_for_exactly_the_input_set(consortium, ledger):
    updates = commit_updates(consortium, ledger, MEMBERS)
    early = consortium.create_manifest(ledger.head)
    assert get_outcome(ledger, consortium.create_model(ledger.head, early)) == "round_not_open"
    consortium.commit(
        ledger, consortium.create_revocation(ledger.head, updates[0]), consortium.create_close(ledger.head)
    )
    manifest = consortium.create_manifest(ledger.head)
    inputs, model = manifest.inputs, manifest.model
    invalid_changes = [
        {"inputs": early.inputs},
        {"inputs": inputs[1:], "model": None},
        {"inputs": inputs[::-1]},
        {"inputs": (*inputs, inputs[-1])},
        {"inputs": (replace(inputs[0], weight=99), *inputs[1:])},
        {"inputs": (replace(inputs[0], fingerprint=bytes(32)), *inputs[1:])},
        {"excluded": (Exclusion(MEMBER, "non_finite"),)},
        {"inputs": inputs[1:], "model": None, "excluded": (Exclusion(MEMBERS[1], "unreadable"),)},
        {"inputs": inputs[1:], "model": None, "excluded": (Exclusion(MEMBERS[1], "non_finite"),) * 2},
        {"inputs": inputs[1:], "excluded": (Exclusion(MEMBERS[1], "non_finite"),)},
        {"model": None},
        {"parent": bytes(32)},
        {"method": "mean"},
        {"model": replace(model, key_generation=1)},
        {"model": replace(model, blob=updates[1].signed.statement.blob)},
    ]
    for changes in invalid_changes:
        record = consortium.create_model(ledger.head, replace(manifest, **changes))
        assert get_outcome(ledger, record) == "invalid_input", changes
    too_few = replace(
        manifest, inputs=inputs[1:], model=None, excluded=(Exclusion(MEMBERS[1], "non_finite"),)
    )
    record = consortium.create_model(ledger.head, too_few)
    assert get_outcome(ledger, replace(record, receipts=updates[0].receipts)) == "invalid_input"
    consortium.commit(ledger, record)
    assert (ledger.head.state.round.number, ledger.head.state.round.parent.round_number) == (2, 0)


def test_model_needs_distinct_aggregators_and_receipts(consortium, ledger):
    commit_updates(consortium, ledger, MEMBERS)
    consortium.commit(ledger, consortium.create_close(ledger.head))
    record = consortium.create_model(ledger.head)
    attested = record.attested
    for signers in (MEMBERS[:1], [MEMBER, MEMBER], [MEMBER, MEMBERS[3]], [*MEMBERS[:2], MEMBERS[3]]):
        signatures = consortium.sign_as_aggregators(ledger.head, Tag.ATTESTATION, attested.manifest, signers)
        forged = replace(record, attested=replace(attested, attestations=signatures))
        assert get_outcome(ledger, forged) == "unauthorized"
    other = replace(attested.manifest, model=replace(attested.manifest.model, fingerprint=bytes(32)))
    assert get_outcome(ledger, replace(record, attested=replace(attested, manifest=other))) == "unauthorized"
    assert get_outcome(ledger, replace(record, receipts=())) == "invalid_input"
    consortium.commit(ledger, record)
    assert get_outcome(ledger, record) == "duplicate"


def test_exclusion_needs_the_threshold_and_invalidates_older_attestations(consortium, ledger):
    commit_updates(consortium, ledger, MEMBERS[:3])
    record = create_exclusion(consortium, ledger, MEMBER)
    assert get_outcome(ledger, record) == "round_not_open"
    consortium.commit(ledger, consortium.create_close(ledger.head))
    assert get_outcome(ledger, create_exclusion(consortium, ledger, MEMBERS[3])) == "not_found"
    assert get_outcome(ledger, create_exclusion(consortium, ledger, MEMBER, [MEMBER])) == "unauthorized"
    assert get_outcome(ledger, replace(record, member=MEMBERS[1])) == "unauthorized"
    stale_model, late = consortium.create_model(ledger.head), create_exclusion(consortium, ledger, MEMBERS[1])
    consortium.commit(ledger, record)
    assert [get_outcome(ledger, item) for item in (record, stale_model)] == ["duplicate", "invalid_input"]
    consortium.commit(ledger, consortium.create_model(ledger.head))
    assert get_outcome(ledger, late) == "round_closed"


def test_evidence_needs_two_signed_fingerprints_of_one_member_and_round(consortium, ledger):
    first, second, third = (consortium.create_update(ledger.head, MEMBER, n).signed for n in range(3))
    other_member = consortium.create_update(ledger.head, MEMBERS[1]).signed
    retry = consortium.sign_statement(ledger.head, replace(first.statement, protection=b"other"), ())
    end_round(consortium, ledger)
    next_round = consortium.create_update(ledger.head, MEMBER).signed
    for signed in (first, retry, other_member, next_round):
        assert get_outcome(ledger, EvidenceRecord(first, signed)) == "invalid_input"
    forged = replace(second, signature=first.signature)
    for pair in ((first, forged), (forged, first)):
        assert get_outcome(ledger, EvidenceRecord(*pair)) == "unauthorized"
    consortium.commit(ledger, EvidenceRecord(first, second))
    assert get_outcome(ledger, EvidenceRecord(third, first)) == "duplicate"


def test_attestation_evidence_must_contradict_the_certified_manifest(consortium, ledger):
    commit_updates(consortium, ledger, MEMBERS)
    consortium.commit(ledger, consortium.create_close(ledger.head))
    superseded = consortium.create_manifest(ledger.head)
    consortium.commit(ledger, create_exclusion(consortium, ledger, MEMBER))
    certified = consortium.create_manifest(ledger.head)

    def create_evidence(manifest):
        (signature,) = consortium.sign_as_aggregators(ledger.head, Tag.ATTESTATION, manifest, [MEMBER])
        return AttestationEvidenceRecord(manifest, signature)

    evidence = create_evidence(replace(certified, model=None))
    assert get_outcome(ledger, evidence) == "not_found"
    consortium.commit(ledger, consortium.create_model(ledger.head))
    for manifest in (certified, superseded):
        assert get_outcome(ledger, create_evidence(manifest)) == "invalid_input"
    framed = replace(evidence, attestation=replace(evidence.attestation, member=MEMBERS[1]))
    assert get_outcome(ledger, framed) == "unauthorized"
    consortium.commit(ledger, evidence)
    assert get_outcome(ledger, evidence) == "duplicate"


def test_restart_record_needs_the_validator_key_and_commits_once(consortium, ledger):
    signature = get_key(MEMBER, "validator").sign(Tag.RESTART, consortium.consortium_id, bytes(32))
    record = RestartRecord(MEMBER, bytes(32), signature)
    for changes in ({"member": MEMBERS[1]}, {"member": "outsider"}, {"nonce": b"1" * 32}):
        assert get_outcome(ledger, replace(record, **changes)) == "unauthorized"
    consortium.commit(ledger, record)
    assert get_outcome(ledger, record) == "duplicate"
