"""Under the plan's momentum, a model that is lost for good costs an integration at most one round."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from unittest import mock

from fedvault.integrations.participant import Participant
from tests.cluster.harness import TIMEOUT, wait_until
from tests.support.interrupted_submissions import submit_until_uploaded
from tests.support.storage import delete_round_shards


def test_integration_with_an_unfinished_update_continues_in_the_next_round(create_cluster, caplog):
    """That update cannot be masked again without model 1, so it must not become an input."""
    cluster = create_cluster(plan={"momentum": 0.8}, rounds={"deadline_seconds": 5})
    member, *others = cluster.members
    cluster.run_round(others)
    parent = cluster.run_round(others)
    submit_until_uploaded(cluster.get_client(member), cluster.create_update(member, 3, parent), parent=parent)
    delete_round_shards(cluster, 1)
    cluster.start(*cluster.list_names("aggregator"))

    def run_participant(name):
        with closing(Participant(cluster.get_home(name), timeout=TIMEOUT)) as participant:
            model = participant.join()
            if name == member:
                return model
            return participant.complete_round(3, cluster.create_update(name, 3, model))

    with (
        mock.patch("fedvault.integrations.participant.MOMENTUM_TIMEOUT_SECONDS", 2),
        ThreadPoolExecutor(len(cluster.members)) as executor,
    ):
        waiting = executor.submit(run_participant, member)
        wait_until(lambda: "retrying: cannot read model 1" in caplog.text or waiting.done())
        models = [*executor.map(run_participant, others), waiting.result()]
    assert {model.round_number for model in models} == {3}
    assert [item.member for item in models[0].manifest.inputs] == others
