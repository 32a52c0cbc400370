"""Which storage nodes connect to the aggregators before a model exists, and which read it early."""

import asyncio
from collections import Counter
from types import SimpleNamespace
from unittest import mock

from fedvault.ledger.storage.model_holders import ModelHolders
from fedvault.services.storage.models.model_duties import ModelDuties
from tests.support.consortium import Consortium


def test_likely_substitutes_connect_but_only_default_holders_read():
    consortium = Consortium(member_count=20, min_updates=1)
    genesis, ledger = consortium.genesis, consortium.create_ledger()
    consortium.commit(ledger, consortium.create_update(ledger.head, "member-00"))
    head = ledger.head
    consortium.commit(ledger, consortium.create_close(head))
    consortium.commit(ledger, consortium.create_decision(ledger.head))
    config, connected, readers = head.config, set(), {}

    async def run_duties(node_id):
        tasks, pool, pulls = [], mock.AsyncMock(), mock.Mock()
        node = SimpleNamespace(
            genesis=genesis,
            consortium_id=genesis.consortium_id,
            node_id=node_id,
            pool=pool,
            start_task=tasks.append,
        )
        duties = ModelDuties(node, mock.Mock(), pulls)
        node.replica = SimpleNamespace(list_tasks=mock.Mock(side_effect=[[head], [ledger.head]]))
        duties.observe_ledger()
        duties.observe_ledger()
        await asyncio.gather(*tasks)
        connected.update([node_id] * pool.connect_all.called)
        readers.update((call.args[2], node_id) for call in pulls.start_early_reads.call_args_list)

    for node_id in config.nodes:
        asyncio.run(run_duties(node_id))
    defaults = ModelHolders(
        config, config.storage, genesis.consortium_id, head.state.round.round_id
    ).default_node_ids
    assert readers == dict(enumerate(defaults))
    assert connected > set(defaults) and len(connected) == len(defaults) + 3
    regions = Counter(config.node_owners[node_id].region for node_id in connected)
    assert max(regions.values()) <= config.storage.region_cap
