"""A member's client: it submits an update in each round, and reads each model."""

from contextlib import suppress

from fedvault.errors import UnavailableError
from fedvault.formats.round_records import UpdateRecord
from fedvault.shards.geometry import Geometry
from fedvault.transfers.model_routes import ModelRoutes
from tests.simulation.rounds.payloads import Update
from tests.simulation.rounds.reads import fetch_model_table, fetch_slice, read_blob
from tests.simulation.rounds.runtime import Process, sleep
from tests.simulation.rounds.transfers import Transfers

VERDICTS = ("corrupt_payload", "spec_mismatch", "non_finite", "out_of_range")
SENDER_KINDS = ("large", "unchanged", "invalid_slice", "invalid_slices", "stalling", "equivocating")
RETRY_SECONDS = 0.5


class Member(Process):
    """A simulated trainer.

    `kind` is one of SENDER_KINDS, or None. `next_model_round` is the first round that it has not read.
    """

    def __init__(self, simulation, name, link, kind):
        super().__init__(simulation, name, name, link)
        self._kind, self.generator = kind, simulation.generator
        self.downloads, self._submitted_round, self.next_model_round = Transfers(self), 0, 0

    def start(self):
        super().start()
        self.start_task(self._read_models())

    def observe_head(self):
        if self._submitted_round < self.head.state.round.number <= self.simulation.scenario.round_count:
            self._submitted_round = self.head.state.round.number
            self.start_task(self.submit_update(self.head))

    def _create_update(self, head, variant):
        simulation, generator = self.simulation, self.generator
        statement = simulation.consortium.create_update(head, self.name, variant).signed.statement
        header, slices = statement.blob.header, simulation.model_geometry.stripes
        scale = {"large": 1000.0, "unchanged": 0.0}.get(self._kind, 1.0)
        invalid_slices = generator.sample(
            slices, {"invalid_slice": 1, "invalid_slices": 3}.get(self._kind, 0)
        )
        nodes = [node for node in simulation.rank_nodes(header) if node.member not in simulation.down_members]
        update = simulation.updates[statement.blob] = Update(
            statement,
            [scale * generator.random() for _ in slices],
            {index: generator.choice(VERDICTS) for index in invalid_slices},
            nodes[: header.code.shard_count],
        )
        return update

    async def _upload_shard(self, update, index):
        holder = update.holders[index]
        await self.network.transmit_bytes(self, holder, Geometry(update.statement.blob.header).shard_bytes)
        update.stored_shards.add(index)
        holder.notify_waiters()

    async def submit_update(self, head):
        await sleep(self.generator.uniform(0, self.simulation.scenario.arrival_seconds))
        await self._request_certificate(head)

    async def _request_certificate(self, head):
        simulation, consortium = self.simulation, self.simulation.consortium
        updates = [
            self._create_update(head, variant) for variant in range(1 + (self._kind == "equivocating"))
        ]
        for index, machine in enumerate(simulation.aggregators):
            self.network.send_message(
                self, machine, machine.add_announcement, updates[index % len(updates)].statement
            )
        if self._kind == "stalling":
            return
        await self.gather_all(
            self._upload_shard(item, index) for item in updates for index in range(len(item.holders))
        )
        statement, holders = updates[0].statement, tuple(node.node_id for node in updates[0].holders)
        record = UpdateRecord(
            consortium.sign_statement(head, statement, holders),
            consortium.create_receipts(head, statement.blob, holders),
        )
        await simulation.ledger.submit_record(self, record)
        before, latest = head.state.round, simulation.ledger.head
        if (
            before.number == latest.state.round.number
            and before.config_digest != latest.state.round.config_digest
        ):
            # The round has adopted new keys, so the client encrypts the update again.
            await self._request_certificate(latest)

    async def _download_early(self, head):
        await fetch_model_table(self, head)
        routes = ModelRoutes(
            self.simulation.genesis, head.config, head.state.absent_aggregators, head.state.overdue_count
        )
        order = routes.order_slices(self.name)
        rows = await self.gather_all(
            fetch_slice(self, head, index, routes.list_sources(index, self.name)) for index in order
        )
        table = b"".join(row for _, row in sorted(zip(order, rows, strict=True)))
        assert table == self.simulation.checker.get_table(head.state.round.number), (
            f"{self} assembles a wrong model"
        )
        self.simulation.counters["early downloads"] += 1

    async def _read_model(self, number):
        simulation, download = self.simulation, None
        await self.wait_until(lambda: self.head and self.head.state.is_decided(number))
        if self.head.state.round.number == number:
            download = self.start_task(self._download_early(self.head))
        await self.wait_until(lambda: self.head.state.round.number > number)
        record = simulation.checker.model_records.get(number)
        if record is None or (model := record.attested.manifest.model) is None:
            return download and download.cancel()
        if download:
            with suppress(UnavailableError):
                return await download
        holders = [simulation.nodes[receipt.node_id] for receipt in record.receipts]
        while True:
            with suppress(UnavailableError):
                return await read_blob(self, model.blob, holders, simulation.model_geometry.stripes)
            await sleep(RETRY_SECONDS)

    async def _read_models(self):
        while True:
            await self._read_model(self.next_model_round)
            self.next_model_round += 1
