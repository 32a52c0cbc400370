"""A member learns of outcomes that neither a manifest nor its own calls have shown it."""

from unittest import mock

import pytest

from fedvault import UnavailableError
from fedvault.client.submitting import submission
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT

MEMBER = "member-00"


def list_outcomes(model):
    return [(item.round_number, item.state) for item in model.outcomes]


def test_update_that_a_proposal_revoked_before_the_close_is_reported(cluster, caplog):
    client = cluster.get_client(MEMBER)
    client.submit_update(cluster.create_update(MEMBER, 1), 1, timeout=TIMEOUT)
    assert client.get_model().outcomes == []
    execute_proposal(cluster, "--revoke", 1, MEMBER)
    assert list_outcomes(client.get_model()) == [(1, "revoked")]
    cluster.run_round(cluster.members[1:])
    for model in (client.wait_for_parent(timeout=TIMEOUT), client.wait_for_model(1, TIMEOUT)):
        assert list_outcomes(model) == [(1, "revoked")]
    cluster.run_round()
    assert [list_outcomes(client.get_model(number)) for number in (1, 2)] == [
        [(1, "revoked")],
        [(2, "included")],
    ]
    assert len([text for text in caplog.messages if "your update" in text]) == 1


def test_update_whose_call_failed_after_the_commit_is_reported(cluster):
    client = cluster.get_client(MEMBER)
    with (
        mock.patch.object(submission, "confirm_saved", side_effect=UnavailableError("timed out")),
        pytest.raises(UnavailableError, match="timed out"),
    ):
        client.submit_update(cluster.create_update(MEMBER, 1), 1, timeout=TIMEOUT)
    cluster.run_round(cluster.members[1:])
    execute_proposal(cluster, "--rollback", 0)
    assert list_outcomes(client.get_model()) == [(1, "rolled_back")]


def test_revocation_after_a_rollback_of_an_open_round_counts_as_a_later_one(cluster):
    client = cluster.get_client(MEMBER)
    client.submit_update(cluster.create_update(MEMBER, 1), 1, timeout=TIMEOUT)
    execute_proposal(cluster, "--rollback", 0)
    client.revoke_update(1, "test", timeout=TIMEOUT)
    assert client.get_outcome(1).state == "rolled_back"
