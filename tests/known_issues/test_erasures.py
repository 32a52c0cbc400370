"""Known issues of erasures."""

import asyncio

from fedvault.services.storage.collector import Collector
from fedvault.services.storage.erased_uploads import UploadEraser
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.uncertified_uploads import SENDER, UncertifiedUploads, erase_uploads


@known_issue
def test_erasure_reaches_an_upload_of_version_2_on_a_node_that_has_lost_its_database(tmp_path):
    """A file from before the ledger's upgrade has no fingerprint."""
    scenario = UncertifiedUploads(tmp_path)
    recorded, found = (scenario.write_shard(3, SENDER, variant) for variant in range(2))
    node = scenario.erase_update()
    for key, sender in ((recorded, SENDER), (found, None)):
        node.database.add_unassigned(key, 1, sender, 0)
    asyncio.run(Collector(node).collect_garbage())
    erase_uploads(UploadEraser(node))
    assert scenario.files.get_size(recorded) is None and not scenario.files.list_trash_keys()
    if scenario.files.get_size(found) is not None:
        raise KnownIssueError("the node keeps the file whose upload its database does not record")
