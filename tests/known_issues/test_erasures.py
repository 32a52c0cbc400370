"""The known issues of erasures: files from before ledger version 3, and a home's interrupted download."""

import pytest

from fedvault import RefusedError
from fedvault.remote.payload_drafts import PayloadDraft
from fedvault.runtime import spools
from fedvault.services.storage.maintenance.erased_uploads import UploadEraser
from tests.cluster.governance_support import execute_proposal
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


@known_issue
def test_erasure_reaches_an_interrupted_download_in_a_home(create_cluster, monkeypatch):
    cluster = create_cluster(allow_erasure=True, aggregation={"privacy": "plaintext"})
    cluster.run_round()
    client, directory = cluster.get_client(SENDER), cluster.get_home(SENDER) / "cache" / "downloads"
    with monkeypatch.context() as patch:
        # The download has a file, and leaves it like a process that is killed after the last slice.
        patch.setattr(spools, "MAX_MEMORY_BYTES", 0)
        close_draft = PayloadDraft.close
        patch.setattr(PayloadDraft, "close", lambda draft, **_: close_draft(draft, keeps_file=True))
        client.get_update(1, SENDER)
    (path,) = directory.glob("*.update.*")
    execute_proposal(cluster, "--erase", 1, SENDER)
    cluster.run_cli("round", "show", 1, home=SENDER)
    is_kept = path.exists()
    with pytest.raises(RefusedError, match="erased"):
        client.get_update(1, SENDER)
    assert not path.exists()
    if is_kept:
        raise KnownIssueError("the home keeps the erased update until its next download of an update")
