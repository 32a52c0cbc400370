"""A known issue of masked tasks with the plan's momentum."""

from fedvault import UnavailableError
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.storage import delete_round_shards


@known_issue
def test_own_loop_submits_although_the_model_before_the_parent_is_lost(create_cluster):
    cluster = create_cluster(plan={"momentum": 0.8})
    cluster.run_round()
    parent = cluster.run_round()
    delete_round_shards(cluster, 1)
    cluster.start(*cluster.list_names("aggregator"))
    update = cluster.create_update("member-00", 3, parent)
    try:
        cluster.get_client("member-00").submit_update(update, parent=parent, timeout=TIMEOUT)
    except UnavailableError as error:
        assert "cannot read model 1" in str(error)
        # The documented workaround.
        execute_proposal(cluster, "--rollback", 2, "--set", "plan.momentum", 0)
        assert len(cluster.run_round().manifest.inputs) == len(cluster.members)
        raise KnownIssueError("the update is not saved, although its parent is readable") from error
