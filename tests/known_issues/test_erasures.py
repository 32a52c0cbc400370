"""The known issues of erasures."""

import numpy as np

from fedvault import RefusedError
from fedvault.services.storage.maintenance.erased_uploads import UploadEraser
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.faulty_rounds import MANUAL_CLOSE
from tests.support.masked_rounds import MASKED, MaskedRound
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
def test_correct_suspected_parent_with_an_erased_input_is_accepted(create_cluster):
    """Each site repeats its change, and the changes almost cancel, so model 1 is suspected."""
    cluster = create_cluster(aggregation=MASKED, rounds=MANUAL_CLOSE, allow_erasure=True)

    def create_round():
        current = MaskedRound(cluster)
        for member, factor in zip(cluster.members, (1, -1, 1, -0.99), strict=True):
            current.updates[member] = {
                name: values + np.random.default_rng(0).normal(0, 1e-3, values.shape).astype("f4") * factor
                for name, values in current.parent.tensors.items()
            }
        return current

    (first := create_round()).submit_updates()
    first.close()
    first.auditor.wait_for_model(1, TIMEOUT)
    execute_proposal(cluster, "--erase", 1, "member-00")
    try:
        create_round().submit_updates(["member-03"])
    except RefusedError as error:
        assert error.code == "conflict" and "cannot be recomputed" in str(error)
        raise KnownIssueError("the correct model 1 is refused as a parent") from error
