"""The known issue of a ledger with updates of release 0.1, whose fingerprints have another format."""

from unittest import mock

from fedvault import RefusedError
from tests.cluster.harness import TIMEOUT
from tests.compatibility.fixture_support import extract_fixture
from tests.compatibility.write_fixture import open_cluster
from tests.known_issues.support import KnownIssueError, known_issue

MEMBER = "member-00"


@known_issue
def test_ledger_refuses_a_members_revoked_update_of_release_0_1(tmp_path):
    with open_cluster(extract_fixture("0.1.0", tmp_path) / "cluster") as cluster:
        cluster.start()
        auditor, client = cluster.get_client(), cluster.get_client(MEMBER)
        assert [item.member for item in auditor.get_round(2).updates if item.revoked_index] == [MEMBER]
        tensors, parent = auditor.get_update(2, MEMBER).tensors, auditor.get_model()
        with mock.patch("fedvault.client.submitting.unchecked_submission.check_unlinked_use"):
            try:
                client.submit_update(tensors, parent=parent, skip_checks=True, timeout=TIMEOUT)
            except RefusedError as error:
                assert error.code == "replay"
                return
        raise KnownIssueError("a modified client has certified its revoked update again")
