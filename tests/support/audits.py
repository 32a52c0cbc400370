"""Audit results for tests without processes."""

from fedvault.formats.audits import Audit, AuditRecord
from fedvault.formats.encoding import Tag
from tests.support.consortium import get_key


def create_audit(consortium, round_id, result, auditor="auditor-0", detail="", signer=None):
    audit = Audit(round_id, auditor, result, detail)
    return AuditRecord(
        audit, get_key(signer or auditor, "client").sign(Tag.AUDIT, consortium.consortium_id, audit)
    )
