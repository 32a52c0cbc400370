"""Writes a chain with every kind of version 4 record, including those that only faults cause.

`write_fixture` runs it. It works only in a checkout of release 0.4, and `default` is masked.
"""

import lzma
import sys

from msgspec.structs import replace

from fedvault.formats import governance, round_records
from fedvault.formats.config import WrappedSecret
from fedvault.formats.encoding import Tag, encode
from fedvault.formats.evaluations import EvaluationWithdrawalRecord
from fedvault.formats.key_records import SecretShare
from fedvault.formats.statements import PartitionClaim
from fedvault.ledger.prover import create_batch
from fedvault.ledger.restarts import convert_to_log_loss, create_restart_record
from tests.support import repair
from tests.support.audits import create_audit
from tests.support.consortium import create_digest, get_key
from tests.support.governance import build_task_creation, create_auditor
from tests.support.masked_scenario import MaskedScenario

scenario = MaskedScenario(aggregator_count=7)
consortium, ledger, commit = scenario.consortium, scenario.ledger, scenario.commit


def sign_as_aggregators(tag, value):
    return consortium.sign_as_aggregators(ledger.head, tag, value)


def commit_round_records():
    updates = [consortium.create_update(ledger.head, name) for name in scenario.config.trainers]
    commit(*updates)
    other = consortium.create_update(ledger.head, "member-00", variant=1)
    commit(round_records.EvidenceRecord(updates[0].signed, other.signed))
    other = consortium.create_update(ledger.head, "member-06", variant=1)
    submit_key = scenario.config.members_by_name["member-06"].submit_key
    commit(round_records.KeyedEvidenceRecord(updates[6].signed, other.signed, (submit_key, submit_key)))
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
    restart = create_restart_record(
        consortium.consortium_id, ledger.tables, "member-03", key, create_digest("log")
    )
    commit(convert_to_log_loss(consortium.consortium_id, key, restart, is_recovery=False))
    commit(consortium.create_decision(scenario.close_round()))
    commit(consortium.create_failure(ledger.head))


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
    commit(
        repair.create_shard_loss_record(consortium, ledger.head, repair.get_entry(ledger, 1, "member-03"), 0)
    )


def commit_governance_records():
    commit(proposal := scenario.create_proposal(governance.SetParameters(deadline_seconds=300.0)))
    commit(scenario.create_withdrawal(proposal))
    commit(scenario.create_key_rotation("member-04", "validator"))
    auditor, key_id = create_auditor("auditor-1"), scenario.config.get_group_key("models").key_id
    scenario.commit_changes(governance.AddAuditor(auditor))
    commit(scenario.create_key_rotation("member-05", "decryption"))
    reader_key = scenario.config.members_by_name["member-05"].decryption_key
    commit(scenario.create_shares("auditor-0", SecretShare(key_id, WrappedSecret(reader_key, bytes(80)))))
    creation = build_task_creation(ledger.head, "second")
    rounds = replace(creation.config.rounds, privacy="plaintext", replayer=None)
    scenario.commit_changes(replace(creation, config=replace(creation.config, rounds=rounds)))
    for task in ("default", "second", "second"):
        consortium.run_round(ledger, task)
    commit(scenario.create_key_confirmation("auditor-0"))


def commit_pauses_and_rollback():
    for state in ("paused", "running"):
        scenario.commit_changes(governance.SetTaskState("second", state))
    commit(update := consortium.create_update(ledger.head, "member-00"))
    scenario.commit_changes(governance.RollBack(0, create_digest("model", 0)))
    commit(consortium.create_revocation(ledger.head, update))
    commit(scenario.create_proposal(governance.SetTaskState("second", "paused")))


commit_round_records()
commit_storage_records()
commit_governance_records()
commit_pauses_and_rollback()
with lzma.open(sys.argv[1], "xb") as file:
    file.write(encode((consortium.genesis, create_batch(ledger, 1, 0))))
