"""Writes a chain with every kind of version 1 record, including records that version 2 refuses.

It runs only in a checkout of release 0.1, commit a4e2dce: `PYTHONPATH=. python THIS_FILE OUTPUT_FILE`.
"""

import lzma
import sys
from pathlib import Path

from msgspec.structs import replace

from fedvault.formats import governance as formats
from fedvault.formats import round_records
from fedvault.formats.blobs import Code
from fedvault.formats.config import Endpoint, WrappedSecret
from fedvault.formats.encoding import Tag, encode
from fedvault.formats.statements import Exclusion
from fedvault.ledger.prover import create_batch
from tests.support import governance, repair
from tests.support.consortium import Consortium, create_digest, create_member, get_key

consortium = Consortium(7)
ledger = consortium.create_ledger()


def commit(create_record, *arguments, **options):
    record = create_record(consortium, ledger.head, *arguments, **options)
    consortium.commit(ledger, record)
    return record


def commit_changes(*changes):
    governance.commit_changes(consortium, ledger, *changes)


def commit_round_records():
    updates = [commit(Consortium.create_update, name) for name in ledger.head.config.active_members]
    other = consortium.create_update(ledger.head, "member-00", variant=1)
    consortium.commit(ledger, round_records.EvidenceRecord(updates[0].signed, other.signed))
    commit(Consortium.create_revocation, updates[0])
    commit(Consortium.create_close, is_complete=True)
    signatures = consortium.sign_as_aggregators(ledger.head, Tag.EXCLUSION, (1, "member-01"))
    consortium.commit(ledger, round_records.ExclusionRecord(1, "member-01", signatures))
    manifest = commit(Consortium.create_model).attested.manifest
    manifest = replace(manifest, excluded=(*manifest.excluded, Exclusion("unknown", "non_finite")))
    (signature,) = consortium.sign_as_aggregators(ledger.head, Tag.ATTESTATION, manifest, ["member-06"])
    consortium.commit(ledger, round_records.AttestationEvidenceRecord(manifest, signature))
    key = get_key("member-03", "validator")
    nonces = [bytes([index]) * 32 for index in range(200)]
    restarts = [
        round_records.RestartRecord(
            "member-03", nonce, key.sign(Tag.RESTART, consortium.consortium_id, nonce)
        )
        for nonce in nonces
    ]
    consortium.commit(ledger, *restarts)


def commit_storage_records():
    entry, config = repair.get_entry(ledger, 1, "member-02"), ledger.head.config
    commit(repair.create_state_record, entry.holders[1], "draining")
    commit(repair.create_loss_record, entry.holders[1])
    commit(repair.create_state_record, entry.holders[1], "active")
    commit(repair.create_loss_record, entry.holders[0])
    (sibling,) = {node.node_id for node in config.node_owners[entry.holders[0]].storage_nodes} - {
        *entry.holders
    }
    move = repair.create_move(consortium, ledger.head, entry, 0, sibling)
    commit(repair.create_relocation_record, entry, move, repairer_id=sibling)
    addition = formats.AddStorageNode(2, Endpoint("127.0.0.1:9000", get_key("new", "storage").public_key))
    commit(governance.create_edit, "member-01", addition, formats.SetAddress("validator", "127.0.0.1:9001"))


def commit_group_key_records():
    for _ in range(17):
        commit(governance.create_key_rotation, "member-06", "decryption")
        governance.commit_group_key(consortium, ledger, "models")
    member, auditor = ledger.head.config.members[0], governance.create_auditor("auditor-1")
    swap = (
        formats.SetKey("decryption", member.aggregator.decryption_key),
        formats.SetKey("aggregator-decryption", member.decryption_key),
    )
    commit(governance.create_edit, member.name, *swap)
    for change in (formats.SetParameters(aggregator_threshold=3), formats.AddAuditor(auditor)):
        commit(
            governance.create_confirmation, governance.create_group_key(ledger.head, "updates"), "auditor-0"
        )
        commit_changes(change)
    invalid = formats.Share("models", 0, WrappedSecret(auditor.decryption_key, b"invalid"))
    commit(governance.create_shares, "member-05", invalid, replace(invalid, group="updates"))
    commit(governance.create_share_rejection, auditor.name, invalid)
    consortium.run_round(ledger)


def commit_proposals():
    commit(
        governance.create_withdrawal, commit(governance.create_proposal, formats.SetWeight("member-01", 9))
    )
    commit(governance.create_key_rotation, "member-04", "validator")
    commit_changes(formats.AddMember(create_member(7)), formats.SetWeight("member-00", 10**6))
    commit_changes(formats.SetState("member-02", "removed"), formats.SetAggregators(("member-07",)))
    commit_changes(formats.SetParameters(code=Code(3, 2), member_cap=2, region_cap=2, aggregator_threshold=2))
    commit_changes(formats.SetState("member-05", "suspended"), formats.SetParameters(min_updates=1))
    revocation = formats.RevokeUpdate(2, "member-03", create_digest(2, "member-03", 0))
    commit_changes(revocation, formats.RollBack(1, create_digest("model", 1)))
    commit(governance.create_proposal, formats.SetParameters(deadline_seconds=300.0))
    commit(governance.create_confirmation, governance.create_group_key(ledger.head, "updates"), "auditor-0")
    commit(Consortium.create_update, "member-00")


commit_round_records()
commit_storage_records()
commit_group_key_records()
commit_proposals()
Path(sys.argv[1]).write_bytes(lzma.compress(encode((consortium.genesis, create_batch(ledger, 1, 0)))))
