"""The known issue of erasures: files from before ledger version 3."""

from fedvault.services.storage.maintenance.erased_uploads import UploadEraser
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.uncertified_uploads import SENDER, UncertifiedUploads, erase_uploads


@known_issue
def test_erasure_reaches_an_upload_of_version_2_on_a_node_that_has_lost_its_database(tmp_path):
    scenario = UncertifiedUploads(tmp_path)
    key, node = scenario.write_shard(3, SENDER), scenario.erase_update()
    node.database.add_unassigned(key, 1, None, 0)
    erase_uploads(UploadEraser(node))
    if scenario.files.get_size(key):
        raise KnownIssueError("the node keeps the shard of the interrupted upload")
