"""The production ledger rules on one reliable chain, which stands for the validators."""

from msgspec.structs import replace

from fedvault.coordination.overdue import OverdueTimer
from fedvault.errors import FedvaultError, UnavailableError
from fedvault.formats.config import Endpoint
from fedvault.formats.encoding import Tag
from fedvault.formats.round_records import AbsenceRecord
from fedvault.formats.spec import AdapterSpec, TensorSpec, build_payload_header
from fedvault.ledger.chain import Ledger
from fedvault.ledger.training.rounds import is_round_complete
from tests.simulation.rounds.network import Link
from tests.simulation.rounds.runtime import Process, sleep
from tests.support.consortium import Consortium, create_genesis, create_member
from tests.support.governance import create_approved_proposal
from tests.support.memory_store import MemoryStore

THRESHOLD = 3
MAX_COMMIT_SECONDS = 0.3


def _create_member(scenario, index):
    """Give each member, and each further machine of its aggregator, a host of its own."""
    member = create_member(index, node_count=1)
    (node,), aggregator, name = member.storage_nodes, member.aggregator, member.name
    machine_counts = scenario.setting.machine_counts
    machine_count = machine_counts[index] if index < len(machine_counts) else 1
    return replace(
        member,
        storage_nodes=(replace(node, endpoint=Endpoint(f"{name}.test:1", node.endpoint.public_key)),),
        aggregator=replace(
            aggregator,
            endpoint=Endpoint(f"{name}.test:2", aggregator.endpoint.public_key),
            other_addresses=tuple(f"{name}-{number}.test:2" for number in range(1, machine_count)),
        ),
        link_mbit=scenario.link_mbit.get(index) if scenario.declares_links else None,
    )


class RoundConsortium(Consortium):
    def __init__(self, scenario):
        setting = scenario.setting
        genesis = create_genesis(setting.member_count, min_updates=setting.member_count // 2)
        members = tuple(_create_member(scenario, index) for index in range(setting.member_count))
        config = replace(
            genesis.config,
            members=members,
            aggregators=tuple(member.name for member in members[: len(setting.machine_counts)]),
            aggregator_threshold=THRESHOLD,
            rule=scenario.rule,
            storage=replace(genesis.config.storage, code=setting.code, region_cap=setting.code.shard_count),
        )
        spec = AdapterSpec("float32", (TensorSpec("layer.lora_A.weight", (setting.element_count, 1)),), "{}")
        length = len(build_payload_header(spec, "float32")) + 4 * setting.element_count
        self.genesis = replace(genesis, config=config, spec=spec, update_length=length)
        self.consortium_id = self.genesis.consortium_id


class LedgerProcess(Process):
    """The simulated ledger, which is never down, and never on the isolated side of a partition."""

    def __init__(self, simulation):
        super().__init__(simulation, "ledger", None, Link(2, 0.0))
        self._consortium, self._generator = simulation.consortium, simulation.generator
        self._ledger = Ledger(simulation.genesis, MemoryStore())
        self.head, self.is_running = self._ledger.head, True
        self._timer = OverdueTimer(simulation.genesis)
        self._timer.observe_state(self.head.state, self.clock.now)

    async def wait_for_new_head(self, client):
        await self.wait_until(lambda: self.head is not client.head)
        await self.network.transmit_bytes(client, self)
        head = self.head
        await self.network.transmit_bytes(self, client)
        return head

    def commit_record(self, record):
        """Return the error with which the rules refuse `record`, or None."""
        try:
            self._ledger.check_record(record)
        except FedvaultError as error:
            return error
        parent = self.head
        self._consortium.commit(self._ledger, record)
        self._consortium.rotate_due_keys(self._ledger)
        self.head = self._ledger.head
        self._timer.observe_state(self.head.state, self.clock.now)
        self.simulation.observe_commit(parent, record)
        if self.head.state.round.number != parent.state.round.number:
            self.start_task(self._close_round(self.head.state.round.number))
        self.notify_waiters()
        return None

    async def submit_record(self, client, record):
        """Like `commit_record`. A record that has arrived commits even if its sender stops."""

        async def commit_later():
            await sleep(self._generator.uniform(0, MAX_COMMIT_SECONDS))
            return self.commit_record(record)

        await self.network.transmit_bytes(client, self)
        return await self.start_task(commit_later())

    def execute_proposal(self, *changes):
        for record in create_approved_proposal(self._consortium, self.head, *changes):
            error = self.commit_record(record)
            assert error is None, f"the proposal is refused: {error}"

    async def _close_round(self, number):
        def is_complete():
            return is_round_complete(self.head.state.round, self.head.round_config, self.head.config)

        def has_new_keys():
            return self.head.state.round.number == number and self.head.state.round.config_digest != digest

        digest, timeout = self.head.state.round.config_digest, self.simulation.scenario.deadline_seconds
        await self.wait_until(lambda: is_complete() or has_new_keys(), timeout)
        if has_new_keys():
            # Every upload starts again, and validators move the deadline by the updates' delay.
            await self.wait_until(is_complete, timeout)
        await self.wait_until(
            lambda: len(self.head.state.round.updates) >= self.head.config.rounds.min_updates
        )
        await sleep(self.simulation.scenario.close_delay_seconds)
        if self.head.state.round.number == number:
            self.commit_record(self._consortium.create_close(self.head, is_complete()))

    def is_aggregator_ready(self, prober, name):
        endpoints = self.head.config.members_by_name[name].aggregator.endpoints
        machines = [self.network.servers[endpoint] for endpoint in endpoints]
        return all(
            item.is_running and not self.network.get_blocked_seconds(prober, item) for item in machines
        )

    async def report_absence(self, client, round_number, name):
        await self.network.transmit_bytes(client, self)
        if self.is_aggregator_ready(self, name):
            raise UnavailableError(f"the validators reach the aggregator of {name}")
        value = (self.head.state.epoch, round_number, name)
        votes = self._consortium.sign_quorum(self.head.config.validator_keys, Tag.ABSENCE, value)
        await self.submit_record(client, AbsenceRecord(round_number, name, votes))

    async def report_overdue(self, client, report):
        await self.network.transmit_bytes(client, self)
        if report == self._timer.find_due_report(self.head.state, self.head.config, self.clock.now):
            await self.submit_record(client, self._consortium.create_overdue(self.head))
