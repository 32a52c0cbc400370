"""One round on one machine of a split aggregator. It follows the ledger, and attests nothing.

| Mode | A machine reads | The fingerprint of an update |
| state | Its stripes of every update | The hash state passes from each machine to the next |
| forward | Its stripes of every update | One machine for each member fetches the other machines' plaintext |
| whole | Every stripe of some updates | Checked locally. The machines add their sums at the close. |

Not handled: the loss of a machine, unreadable updates, a revocation after the last update, `trimmed_mean`.
"""

import asyncio
import time
from contextlib import asynccontextmanager

import numpy as np
from blake3 import blake3

from benchmarks.split_aggregator.partition import split_payload
from fedvault.adapters.payload import PayloadLayout
from fedvault.aggregation import kernels
from fedvault.aggregation.outcome import Assessment, decide_outcome, get_multiplier
from fedvault.client.ledger_reads import get_round_state
from fedvault.client.shard_reader import BlobSource, get_endpoints
from fedvault.formats.encoding import Struct
from fedvault.ledger.rounds import is_round_complete
from fedvault.shards.errors import InvalidBlobError
from fedvault.shards.geometry import Geometry
from fedvault.tasks import gather_all, open_task_group

MODES = ("state", "forward", "whole")
SLOT_COUNT = 8


class Finding(Struct, frozen=True):
    """One machine's result for one update."""

    reason: str | None = None
    measurement: kernels.Measurement | None = None


def merge_findings(findings):
    for reason in ("corrupt_payload", "spec_mismatch"):
        if any(finding.reason == reason for finding in findings):
            return Assessment(reason=reason)
    return Assessment(*kernels.merge_measurements(item.measurement for item in findings if item.measurement))


class Machine:
    """What outlives a round. Buffers have a whole payload's size, because the machine count varies."""

    def __init__(self, session, exchange, hash_library, index):
        self.session, self.exchange, self.hash_library, self.index = session, exchange, hash_library, index
        self.layout, self.model_layout = PayloadLayout(session.genesis.spec), session.model_layout
        self.sums, self.peer_sums = (
            np.frombuffer(self.allocate_buffer(8 * self.layout.element_count), np.int64) for _ in range(2)
        )
        self.model = self.model_layout.create_buffer(self.allocate_buffer(self.model_layout.length))
        self._free_slots = [self.allocate_buffer(self.layout.length) for _ in range(SLOT_COUNT)]

    def allocate_buffer(self, length):
        buffer = self.session.buffers.allocate(length)
        np.asarray(buffer).fill(0)
        return buffer

    @asynccontextmanager
    async def reserve_slot(self):
        """Never waits: machines that read in different orders could otherwise deadlock."""
        slot = (
            self._free_slots.pop() if self._free_slots else self.session.buffers.allocate(self.layout.length)
        )
        yield slot
        self._free_slots.append(slot)


class SplitRound:
    def __init__(self, machine, head, round_number, parent, mode, machine_count):
        self._machine, self._session, self._exchange = machine, machine.session, machine.exchange
        self._config, self._number = head.round_config, round_number
        self._mode, self._index, self._machine_count = mode, machine.index, machine_count
        self._peers = [index for index in range(machine_count) if index != machine.index]
        self._parts = split_payload(machine.layout, self._config.storage.code, machine_count)
        self._part = self._parts[machine.index]
        self._read_part = (
            split_payload(machine.layout, self._config.storage.code, 1)[0] if mode == "whole" else self._part
        )
        self._parent = machine.model_layout.get_elements(parent)
        # Smaller reads need more in flight to cover the round trip, and too many flows overflow the link.
        self._read_permits = asyncio.Semaphore(2 if mode == "whole" else 1 + machine_count.bit_length())
        self._applied, self._prefixes, self._records = {}, {}, {}
        self.times = {}
        machine.sums.fill(0)

    def _publish_value(self, *arguments):
        self._exchange.publish_value(self._number, *arguments)

    async def _fetch_value(self, index, *arguments, **options):
        return await self._exchange.fetch_value(index, self._number, *arguments, **options)

    def _get_owner(self, member):
        return list(self._config.members_by_name).index(member) % self._machine_count

    async def _read_stripes(self, member, payload):
        """Verify, re-encode and decrypt this machine's stripes. Return whether they are valid."""
        found, config = self._records[member], self._session.ledger.head.config
        statement = found.proof.record.signed.statement
        source = BlobSource(statement.blob, get_endpoints(config, found.holders))
        try:
            content_key = self._session.keyring.get_update_key(config, statement)
            await self._session.reader.read_plaintext(
                source, content_key, self._read_part.stripes, payload, check_consistency=True
            )
        except InvalidBlobError:
            return False
        self.times["read"] = time.time()
        return True

    async def _pass_hash_state(self, topic, data):
        """Hash `data` after the previous machine's. Only the last machine returns the digest."""
        library = self._machine.hash_library
        state = (
            await self._fetch_value(self._index - 1, topic, bytes) if self._index else library.create_state()
        )
        state = library.update_state(state, data)
        self._publish_value(topic, state)
        return library.compute_digest(state) if self._index == self._machine_count - 1 else None

    async def _forward_plaintext(self, member, payload):
        """Send this machine's plaintext to the member's owner. Only the owner returns the digest."""
        topic = f"plaintext/{member}"
        if self._get_owner(member) != self._index:
            is_sent = asyncio.Event()
            self._publish_value(topic, None, payload[self._part.payload_bytes], is_sent.set)
            await is_sent.wait()
            return None
        await gather_all(
            self._fetch_value(index, topic, into=payload[self._parts[index].payload_bytes])
            for index in self._peers
        )
        return blake3(payload).digest()

    async def _compute_fingerprint(self, member, payload):
        if self._mode == "state":
            return await self._pass_hash_state(f"state/{member}", payload[self._part.payload_bytes])
        if self._mode == "forward":
            return await self._forward_plaintext(member, payload)
        return blake3(payload).digest()

    def _set_multiplier(self, member, payload, multiplier):
        machine, part = self._machine, self._read_part
        payload[part.prefix] = self._prefixes[member]
        update, previous = machine.layout.get_elements(payload)[part.elements], self._applied.get(member)
        self._applied[member] = multiplier
        terms = [(update, value) for value in ((-previous, multiplier) if previous else (multiplier,))]
        return kernels.accumulate_updates(machine.sums[part.elements], self._parent[part.elements], terms)[0]

    async def _assess_update(self, member):
        """An update enters the sums before its fingerprint is known. The close removes an invalid one."""
        if self._mode == "whole" and self._get_owner(member) != self._index:
            return Finding()
        found = self._records[member] = await self._session.ledger.find_record(self._number, member)
        statement, layout, part = found.proof.record.signed.statement, self._machine.layout, self._read_part
        if statement.blob.header.length != layout.length:
            return Finding("spec_mismatch")
        assert Geometry(statement.blob.header).stripe_count == self._parts[-1].stripes.stop
        await self._read_permits.acquire()
        async with self._machine.reserve_slot() as payload:
            is_valid = await self._read_stripes(member, payload)
            self._read_permits.release()
            topic = f"prefix/{member}"
            self._publish_value(topic, bytes(payload[part.suffix]) if is_valid else None)
            digest = await self._compute_fingerprint(member, payload)
            prefix = (
                await self._fetch_value(self._index - 1, topic, bytes | None) if part.stripes.start else b""
            )
            if not is_valid or prefix is None or digest not in (None, statement.fingerprint):
                return Finding("corrupt_payload")
            if part.stripes.start == 0 and not layout.matches(payload):
                return Finding("spec_mismatch")
            self._prefixes[member] = prefix
            return Finding(None, self._set_multiplier(member, payload, get_multiplier(self._config, member)))

    async def _correct_update(self, member, multiplier):
        async with self._read_permits, self._machine.reserve_slot() as payload:
            if not await self._read_stripes(member, payload):
                raise AssertionError(f"the stripes of {member} were valid in the first read")
            self._set_multiplier(member, payload, multiplier)

    async def _assess_inputs(self):
        """Return the round's final state, and this machine's finding for each input."""
        ledger, tasks = self._session.ledger, {}
        head = ledger.head
        async with open_task_group() as group:
            while True:
                state = await get_round_state(ledger, head, self._number)
                for entry in state.get_input_set():
                    if entry.member not in tasks:
                        tasks[entry.member] = group.create_task(self._assess_update(entry.member))
                if state.phase != "open" or is_round_complete(state, self._config, head.config):
                    break
                head = await ledger.wait_for_head(head.header.height + 1)
            self.times["complete"] = time.time()
        return state, {member: task.result() for member, task in tasks.items()}

    async def _add_peer_sums(self):
        """Add the other machines' sums for this machine's elements."""
        sums, own = self._machine.sums, self._part.elements
        for index in self._peers:
            self._publish_value(f"sums/{index}", None, sums[self._parts[index].elements].data.cast("B"))
        length = own.stop - own.start

        async def add_sums(position, index):
            peer_sums = self._machine.peer_sums[position * length : (position + 1) * length]
            if len(peer_sums) < length:
                peer_sums = np.empty(length, np.int64)
            await self._fetch_value(index, f"sums/{self._index}", into=peer_sums.data.cast("B"))
            sums[own] += peer_sums

        await gather_all(add_sums(position, index) for position, index in enumerate(self._peers))

    def _get_model_bytes(self, index):
        header_length, elements = len(self._machine.model_layout.header), self._parts[index].elements
        start = header_length + 4 * elements.start if index else 0
        return self._machine.model[start : header_length + 4 * elements.stop]

    async def compute_model(self):
        """Return the outcome, and the fingerprint on the last machine, which then has the whole model."""
        machine, own = self._machine, self._part.elements
        state, findings = await self._assess_inputs()
        self._publish_value("findings", findings)
        reports = await gather_all(
            self._fetch_value(index, "findings", dict[str, Finding]) for index in self._peers
        )
        assessments = {
            member: merge_findings([finding, *(report[member] for report in reports)])
            for member, finding in findings.items()
        }
        outcome = decide_outcome(state, self._config, assessments)
        await gather_all(
            self._correct_update(member, outcome.multipliers.get(member, 0.0))
            for member, applied in list(self._applied.items())
            if applied != outcome.multipliers.get(member, 0.0)
        )
        if self._mode == "whole":
            await self._add_peer_sums()
        output = machine.model_layout.get_elements(machine.model)[own]
        kernels.finalize_mean(machine.sums[own], self._parent[own], outcome.divisor, output)
        self.times["computed"] = time.time()
        fingerprint = await self._pass_hash_state("model_state", self._get_model_bytes(self._index))
        self.times["hashed"] = time.time()
        if fingerprint is None:
            self._publish_value("model", None, self._get_model_bytes(self._index))
        else:
            await gather_all(
                self._fetch_value(index, "model", into=self._get_model_bytes(index)) for index in self._peers
            )
            self.times["gathered"] = time.time()
        return outcome, fingerprint
