"""The watch repeats a dispute that a rollback of version 2 deleted, once its model is restored."""

from fedvault.audit.online.watch import find_restored_dispute
from fedvault.client.results import Audit
from fedvault.formats.governance import RollBack
from fedvault.ledger.training.audits import list_model_disputes
from tests.support.audits import create_audit
from tests.support.bundles import AuditedConsortium
from tests.support.governance import commit_changes


def test_dispute_of_version_2_is_repeated_only_while_its_restored_model_lacks_it():
    consortium = AuditedConsortium(version=2)
    ledger, wrong = consortium.ledger, consortium.finish_round().model

    def find_repetition():
        return find_restored_dispute(
            ledger.head.state, "default", Audit(1, "auditor-0", "disputed", "wrong", 0)
        )

    consortium.commit(ledger, create_audit(consortium, 1, "disputed", detail="wrong"))
    assert find_repetition() is None
    commit_changes(consortium, ledger, RollBack(0, consortium.genesis.model_fingerprint))
    assert find_repetition() is None
    commit_changes(consortium, ledger, RollBack(1, wrong.fingerprint))
    consortium.upgrade_ledger()
    assert list_model_disputes(ledger.head.state, 1) == []
    finding = find_repetition()
    consortium.commit(ledger, create_audit(consortium, 1, finding.result, detail=finding.detail))
    assert list_model_disputes(ledger.head.state, 1) and find_repetition() is None
