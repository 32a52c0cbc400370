import pytest

from fedvault import UnavailableError


def test_without_a_quorum_calls_end_at_their_timeout_and_a_retry_succeeds(create_cluster):
    cluster = create_cluster()
    member = next(iter(cluster.members))
    client, stopped = cluster.get_client(member), cluster.list_names("validator")[-2:]
    update = cluster.create_update(member, 1)
    cluster.kill(*stopped)
    with pytest.raises(UnavailableError, match="timeout after 2 s"):
        client.submit_update(update, round_number=1, timeout=2)
    with pytest.raises(UnavailableError, match="timeout after 2 s"):
        client.get_model(timeout=2)
    cluster.start(*stopped)
    client.submit_update(update, round_number=1)
    assert client.list_evidence() == []
