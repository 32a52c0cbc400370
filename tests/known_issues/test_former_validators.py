"""The known issue of a party that has only the genesis file."""

from contextlib import suppress

from fedvault.audit.checks import CheckError
from fedvault.audit.verify import verify_export
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.bundles import AuditedConsortium
from tests.support.governance import create_key_rotation


@known_issue
def test_replaced_validator_keys_cannot_forge_a_bundle(tmp_path):
    true_history, forged_history = AuditedConsortium(), AuditedConsortium()
    for member in true_history.genesis.config.validators:
        rotation = create_key_rotation(true_history, true_history.head, member.name, "validator")
        true_history.commit(true_history.ledger, rotation)
    forged_history.finish_round()
    assert set(forged_history.head.config.validator_keys).isdisjoint(true_history.head.config.validator_keys)
    bundle = forged_history.export_rounds(tmp_path / "bundle", 1)
    with suppress(CheckError):
        if verify_export(bundle, true_history.genesis).matches:
            raise KnownIssueError("a bundle of a round that the ledger never had passes every check")
