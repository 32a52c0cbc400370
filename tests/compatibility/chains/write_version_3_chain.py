"""Writes a chain with every kind of version 3 record, including those that only faults cause.

Run it only in a checkout of release 0.3: `PYTHONPATH=. python THIS_FILE OUTPUT_FILE`.
"""

import lzma
import sys
from pathlib import Path

from msgspec.structs import replace

from fedvault.formats import governance, round_records
from fedvault.formats.config import WrappedSecret
from fedvault.formats.encoding import Tag, encode
from fedvault.formats.evaluations import EvaluationWithdrawalRecord
from fedvault.formats.key_records import SecretShare
from fedvault.formats.statements import PartitionClaim
from fedvault.ledger.prover import create_batch
from tests.support import repair
from tests.support.audits import create_audit
from tests.support.consortium import create_digest, get_key
from tests.support.governance import build_task_creation, create_auditor
from tests.support.ledger_scenario import Scenario

scenario = Scenario(aggregator_count=7)
consortium, ledger, commit = scenario.consortium, scenario.ledger, scenario.commit


def sign_as_aggregators(tag, value):
    return consortium.sign_as_aggregators(ledger.head, tag, value)


def commit_round_records():
    updates = [consortium.create_update(ledger.head, name) for name in scenario.config.trainers]
    commit(*updates)
    other = consortium.create_update(ledger.head, "member-00", variant=1)
    commit(round_records.EvidenceRecord(updates[0].signed, other.signed))
    commit(consortium.create_revocation(ledger.head, updates[0]))
    commit(consortium.create_close(ledger.head, is_complete=True))
    signatures = sign_as_aggregators(Tag.EXCLUSION, (1, "member-01"))
    commit(round_records.ExclusionRecord(1, "member-01", signatures))
    commit(consortium.create_absence(ledger.head, signatures[0].member))
    commit(consortium.create_overdue(ledger.head))
    commit(consortium.create_decision(ledger.head))
    manifest, decision = consortium.create_manifest(ledger.head), scenario.state.decision
    claim = PartitionClaim(manifest.model.blob.header, 0, decision.digest, 0, 1, create_digest("rows"))
    wrong_claim = replace(claim, rows_hash=create_digest("wrong rows"))
    witnesses, (attestation, *_) = (sign_as_aggregators(Tag.PARTITION, item) for item in (claim, wrong_claim))
    commit(round_records.PartitionEvidenceRecord(claim, witnesses, wrong_claim.rows_hash, attestation))
    commit(consortium.create_model(ledger.head))
    wrong_manifest = replace(manifest, model=None)
    *_, attestation = sign_as_aggregators(Tag.ATTESTATION, wrong_manifest)
    commit(round_records.AttestationEvidenceRecord(wrong_manifest, attestation))
    commit(consortium.create_evaluation(ledger.head, 1, "member-02"))
    admin_key = scenario.config.members_by_name["member-02"].admin_key
    signature = consortium.sign(admin_key, Tag.EVALUATION_WITHDRAWAL, (1, "member-02"))
    commit(EvaluationWithdrawalRecord(1, "member-02", signature))
    commit(create_audit(consortium, 1, "disputed", detail="another fingerprint"))
    commit(scenario.create_tick())
    nonce, key = bytes(32), get_key("member-03", "validator")
    signature = key.sign(Tag.RESTART, consortium.consortium_id, nonce)
    commit(round_records.RestartRecord("member-03", nonce, signature))


def commit_storage_records():
    entry = repair.get_entry(ledger, 1, "member-02")
    commit(repair.create_state_record(consortium, ledger.head, entry.holders[1], "draining"))
    commit(repair.create_state_record(consortium, ledger.head, entry.holders[1], "active"))
    commit(repair.create_loss_record(consortium, ledger.head, entry.holders[0]))
    # The two node ids of a member differ in their lowest bit.
    move = repair.create_move(consortium, ledger.head, entry, 0, entry.holders[0] ^ 1)
    commit(repair.create_relocation_record(consortium, ledger.head, entry, move))
    commit(repair.create_own_state_record(consortium, ledger.head, entry.holders[0], "active", 10**9))
    commit(repair.create_empty_start_record(consortium, ledger.head, entry.holders[0]))


def commit_governance_records():
    commit(proposal := scenario.create_proposal(governance.SetParameters(deadline_seconds=300.0)))
    commit(scenario.create_withdrawal(proposal))
    commit(scenario.create_key_rotation("member-04", "validator"))
    auditor, key_id = create_auditor("auditor-1"), scenario.config.get_group_key("models").key_id
    scenario.commit_changes(governance.AddAuditor(auditor))
    commit(scenario.create_key_rotation("member-05", "decryption"))
    reader_key = scenario.config.members_by_name["member-05"].decryption_key
    commit(scenario.create_shares("auditor-0", SecretShare(key_id, WrappedSecret(reader_key, bytes(80)))))
    scenario.commit_changes(build_task_creation(ledger.head, "second"))
    for task in ("default", "second"):
        consortium.run_round(ledger, task)
    commit(scenario.create_key_confirmation("auditor-0"))


def commit_records_that_version_4_executes_differently():
    for state in ("paused", "running"):
        scenario.commit_changes(governance.SetTaskState("second", state))
    commit(update := consortium.create_update(ledger.head, "member-00"))
    scenario.commit_changes(governance.RollBack(0, create_digest("model", 0)))
    commit(consortium.create_revocation(ledger.head, update))
    commit(consortium.create_update(ledger.head, "member-00"))
    commit(scenario.create_proposal(governance.SetTaskState("second", "paused")))


commit_round_records()
commit_storage_records()
commit_governance_records()
commit_records_that_version_4_executes_differently()
Path(sys.argv[1]).write_bytes(lzma.compress(encode((consortium.genesis, create_batch(ledger, 1, 0)))))
