"""The real service's side of the halts that the simulator found around a validator's own key rotation."""

from fedvault.consensus.events import MessageReceived
from fedvault.consensus.replica import Replica
from fedvault.services.validator import bootstrap
from tests.support.consortium import get_key
from tests.support.governance import create_key_rotation
from tests.support.validator_cluster import run_scenario

OLD_KEY, NEW_KEY = get_key("member-01", "validator"), get_key("member-01", "validator/0")


async def rotate_key(cluster):
    cluster.options[1].home.save_secrets("validator", [OLD_KEY.seed, NEW_KEY.seed])
    record = create_key_rotation(cluster.consortium, cluster.ledger.head, "member-01", "validator")
    await cluster.submit_record(0, record)
    cluster.endpoints[1] = cluster.ledger.head.config.members[1].validator


def test_ready_validator_that_misses_its_own_rotation_rejoins(tmp_path, monkeypatch):
    initialize, handle_events, old_replicas = Replica.__init__, Replica.handle_events, []

    def record_start(replica, ledger, signing_key, *arguments):
        if signing_key.public_key == OLD_KEY.public_key:
            old_replicas.append(replica)
        initialize(replica, ledger, signing_key, *arguments)

    def drop_messages_to_old_key(replica, events, now_ms):
        if replica in old_replicas:
            events = [event for event in events if not isinstance(event, MessageReceived)]
        return handle_events(replica, events, now_ms)

    monkeypatch.setattr(Replica, "__init__", record_start)

    async def scenario(cluster):
        assert old_replicas
        monkeypatch.setattr(Replica, "handle_events", drop_messages_to_old_key)
        await rotate_key(cluster)
        await cluster.wait_until_ready(1)
        await cluster.stop(0)
        await cluster.run_round(1, 2, 3)

    run_scenario(tmp_path, scenario)


def test_new_key_is_adopted_before_catch_up_ends(tmp_path, monkeypatch):
    initialize, starts = Replica.__init__, []

    def record_start(replica, ledger, signing_key, *arguments):
        starts.append((signing_key.public_key, ledger.is_catching_up))
        initialize(replica, ledger, signing_key, *arguments)

    async def scenario(cluster):
        await cluster.stop(1)
        await rotate_key(cluster)
        await cluster.run_round(0, 2, 3)
        monkeypatch.setattr(bootstrap, "MAX_SYNC_BATCH_BYTES", 1)
        monkeypatch.setattr(Replica, "__init__", record_start)
        cluster.start(1)
        await cluster.wait_until_ready(1)

    run_scenario(tmp_path, scenario)
    assert starts == [(OLD_KEY.public_key, False), (NEW_KEY.public_key, True)]
