"""Known issues of facts that only a member's home or its caller has."""

from fedvault import RefusedError, UnavailableError
from fedvault.services.storage.ingest.uploads import MAX_UNCERTIFIED_SHARDS_PER_MEMBER
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT, run_cli
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.interrupted_submissions import submit_until_uploaded

MEMBER = "member-00"


@known_issue
def test_update_from_an_abandoned_model_that_names_the_current_parent_is_refused(cluster):
    update = cluster.create_update(MEMBER, 2, cluster.run_round())
    execute_proposal(cluster, "--rollback", 0)
    client = cluster.get_client(MEMBER)
    try:
        client.submit_update(update, parent=client.get_model(), timeout=TIMEOUT)
    except RefusedError as error:
        assert error.code == "replay"
        return
    raise KnownIssueError("the update from the abandoned model is certified")


@known_issue
def test_crashed_uploads_from_fresh_homes_do_not_lock_the_member_out(cluster):
    """Each job is killed between its upload and its reservation, and the next starts from a fresh home."""
    try:
        # Spare nodes can take the shards of some further uploads.
        for seed in range(2 * MAX_UNCERTIFIED_SHARDS_PER_MEMBER):
            submit_until_uploaded(cluster.get_client(MEMBER), cluster.create_update(MEMBER, seed), 1)
            for name in ("outbox", "training"):
                cluster.delete_from_home(MEMBER, name)
    except (RefusedError, UnavailableError) as error:
        assert error.code == "no_capacity"
        raise KnownIssueError("the member misses the round") from error


@known_issue
def test_removed_home_that_knows_at_most_f_validators_reports_its_removal(create_cluster):
    cluster = create_cluster(5, storage_nodes=1, storage={"data_shards": 1, "parity_shards": 1})
    execute_proposal(cluster, "--remove", "member-04", "--accept-risks")
    cluster.stop("member-04-validator")
    for name in cluster.members[:3]:
        cluster.run_cli("keys", "rotate", "validator", home=name)
    options = "--home", cluster.get_home("member-04"), "--json", "--timeout", 10
    error = run_cli("governance", "list", *options, expected_status=None).json
    if "its owner is removed" not in error["message"]:
        assert error["error"] in ("timeout", "no_quorum")
        raise KnownIssueError(error["message"])
