"""Runs a scenario against four real validator services, as tasks of one event loop."""

import asyncio
from contextlib import ExitStack, suppress
from itertools import cycle

from fedvault.runtime.loop import run_event_loop
from fedvault.services.validator.service import run_validator
from tests.support.validator_client import ValidatorClient
from tests.support.validator_homes import create_validator_homes


class Cluster(ValidatorClient):
    def __init__(self, stack, directory, settings, **genesis_options):
        consortium, options = create_validator_homes(stack, directory, 4, **genesis_options)
        self.stack, self.directory = stack, directory
        super().__init__(consortium)
        self.options, self.settings, self.tasks = options, settings, {}

    def start(self, *indexes):
        for index in indexes:
            self.tasks[index] = asyncio.create_task(run_validator(self.options[index], self.settings))

    async def stop(self, *indexes):
        tasks = [self.tasks.pop(index) for index in indexes]
        for task in tasks:
            task.cancel()
        for task in tasks:
            with suppress(asyncio.CancelledError):
                await task

    async def is_ready(self, index):
        for task in self.tasks.values():
            assert not task.done(), task.result()
        return await super().is_ready(index)

    async def run_round(self, *indexes):
        head = self.ledger.head
        updates = [self.consortium.create_update(head, name) for name in head.round_config.active_members]
        await asyncio.gather(*map(self.request_commit, cycle(indexes), updates))
        await self.wait_for_close(indexes[0])
        assert len(self.ledger.head.state.round.get_input_set()) == len(updates)
        await self.end_round(indexes[-1])
        assert self.ledger.head.state.round.number == head.state.round.number + 1


def run_scenario(directory, scenario, settings=None, **genesis_options):
    async def run(cluster):
        try:
            async with asyncio.timeout(240):
                cluster.start(0, 1, 2, 3)
                await cluster.wait_until_ready(0, 1, 2, 3)
                await cluster.end_round(0)
                await scenario(cluster)
        finally:
            await cluster.pool.close()
            await cluster.stop(*cluster.tasks)

    with ExitStack() as stack:
        run_event_loop(run(Cluster(stack, directory, settings, **genesis_options)))
