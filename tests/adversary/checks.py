"""The checks of a run. Each violation's message starts with the name of its check."""

import time

import numpy as np

from fedvault.errors import FedvaultError
from fedvault.formats.blobs import list_holders
from fedvault.formats.config import DEFAULT_TASK, GroupKey, KeyId
from fedvault.formats.repair import NodeLossRecord, ShardLossRecord
from fedvault.formats.requests import ReadShard
from fedvault.formats.state import State
from fedvault.home.directory import Home
from fedvault.ledger.access.group_keys import build_group_key_row
from fedvault.ledger.chain import Ledger
from fedvault.ledger.config_rows import find_config
from fedvault.ledger.tables import Table, build_key
from fedvault.remote.keyring import Keyring
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import compute_shard_root, hash_chunk
from tests.adversary.view import LedgerView
from tests.cluster.harness import TIMEOUT
from tests.support.faulty_rounds import compute_expected_model, flatten_tensors
from tests.support.masked_words import assert_model_is_mean
from tests.support.memory_store import MemoryStore

# A rotation that is due in round r may leave the old generation to the rounds before r + KEY_GRACE_ROUNDS.
KEY_GRACE_ROUNDS = 2
# A round that awaits keys takes no update. This timeout precedes those of the submissions and the model.
AWAITED_KEY_TIMEOUT = TIMEOUT / 2


class ViolationError(AssertionError):
    """A promise, or a bound of docs/limits.md, does not hold."""


def require(condition, message):
    if not condition:
        raise ViolationError(message)


def _check_sequence_numbers(previous, config):
    for member in previous.members:
        sequence = config.members_by_name[member.name].sequence
        require(sequence >= member.sequence, f"replay: {member.name} has {sequence=} after {member.sequence}")


class Checker:
    """A verified copy of the ledger, and the results that the honest members got.

    `models` has (ControlledRound, the model that a member read) for each round with a model.
    """

    def __init__(self, cluster, liar):
        self._cluster, self._auditor = cluster, cluster.get_client()
        self.view = LedgerView(Ledger(cluster.genesis, MemoryStore()), liar)
        self.certificates, self.models, self.records = [], [], []
        self.honest_processes = [item for item in cluster.select_processes() if item.member != liar]
        self._awaited_key_deadlines = {}

    def fetch_blocks(self):
        """Copy every committed block. Unlike a validator's catch-up, this checks each record's signatures."""
        source, ledger = self._auditor.session.ledger, self.view.ledger

        async def fetch_new_blocks():
            last_height = (await source.read_barrier()).header.height
            while ledger.head.header.height < last_height:
                batch, snapshot = await source.fetch_batch(ledger.head.header.height + 1), ledger.head
                for block in batch.blocks:
                    previous, snapshot = snapshot, ledger.execute_block(snapshot, block)
                    _check_sequence_numbers(previous.config, snapshot.config)
                    self.records += block.records
                # The anchor omits the proofs that `source` has, also that of an epoch which the anchor ends.
                header = batch.anchor.commit.header
                next_epoch = header.epoch + (header.next_validators is not None)
                ledger.verifier.advance_epochs(source.verifier.epoch_proofs[:next_epoch])
                ledger.apply_batch(batch)

        self._auditor.run(fetch_new_blocks(), TIMEOUT)

    def list_honest_entries(self):
        return [entry for entry in self.view.list_entries() if entry.blob.header.member != self.view.name]

    def _list_saved_updates(self):
        """Return (certificate, UpdateRecord) for each update that an honest member was told is saved."""
        certificates = list(self.certificates)
        self.fetch_blocks()
        return [(item, self.records[item.ledger_index]) for item in certificates]

    def check_durability(self):
        for certificate, record in self._list_saved_updates():
            chosen, holders = getattr(record.signed, "holders", None), list_holders(record.receipts)
            require(
                chosen == holders, f"durability: {certificate} has {holders=}, but its sender chose {chosen}"
            )
            update = self._auditor.get_update(certificate.round_number, certificate.member, timeout=TIMEOUT)
            require(update.fingerprint == certificate.fingerprint, f"durability: {certificate} was replaced")
        for entry in self.list_honest_entries():
            for index, node_id in enumerate(entry.holders):
                if not self.view.is_own_node(node_id):
                    self._check_shard(entry.blob, index, self.view.config.nodes[node_id])

    def _check_shard(self, blob, index, node):
        geometry, subject = (
            Geometry(blob.header),
            f"durability: shard {index} of {blob.header} on {node.name}",
        )
        shard, request = (
            memoryview(bytearray(geometry.shard_bytes)),
            ReadShard(blob, index, 0, geometry.stripe_count, True),
        )
        try:
            table = self._auditor.run(
                self._auditor.session.pool.call(node.endpoint, request, bytes, into=shard)
            )
        except FedvaultError as error:
            raise ViolationError(f"{subject} is unreadable: {error}") from error
        require(
            compute_shard_root(self.view.consortium_id, blob.header, table) == blob.shard_root
            and all(
                hash_chunk(chunk) == geometry.get_chunk_hash(table, stripe, index)
                for stripe, chunk in enumerate(geometry.split_chunks(shard))
            ),
            f"{subject} is corrupt",
        )

    def check_models(self):
        models, saved_updates, liar = list(self.models), self._list_saved_updates(), self.view.name
        for current, model in models:
            saved = {
                item.member: item.fingerprint
                for item, _ in saved_updates
                if item.round_number == current.number
            }
            inputs = {item.member: item.fingerprint for item in model.manifest.inputs}
            has_liar = inputs.pop(liar, None)
            require(inputs == saved, f"models: model {current.number} has {inputs=}, expected {saved}")
            if self.view.config.is_masked:
                self._check_masked_model(current, model)
                continue
            updates = [current.updates[member] for member in saved]
            if has_liar:
                updates.append(self._auditor.get_update(current.number, liar, timeout=TIMEOUT).tensors)
            expected = compute_expected_model(self.view.config.rule, current.parent.tensors, updates)
            is_correct = np.allclose(flatten_tensors(model.tensors), expected, rtol=2e-7, atol=1e-9)
            require(is_correct, f"models: model {current.number} is not the aggregate of its inputs")

    def _check_masked_model(self, current, model):
        """The liar's words are zeros. The others have equal weights and similar norms, so none is clipped.

        A step is below a millionth of the largest norm.
        """
        parent = flatten_tensors(current.parent.tensors)
        deltas = [
            (flatten_tensors(current.updates[item.member]) - parent) * (item.member != self.view.name)
            for item in model.manifest.inputs
        ]
        weights, step = [1] * len(deltas), max(map(np.linalg.norm, deltas)) / 1e6
        assert_model_is_mean(flatten_tensors(model.tensors), parent, deltas, weights, step)

    def check_reader(self, name):
        """The new auditor `name` must read the latest model and one of its honest inputs."""
        client, model = self._cluster.get_client(name), self.models[-1][1]
        member = next(item.member for item in model.manifest.inputs if item.member != self.view.name)
        try:
            client.get_model(model.round_number, timeout=TIMEOUT)
            client.get_update(model.round_number, member, timeout=TIMEOUT)
        except FedvaultError as error:
            raise ViolationError(
                f"governance: {name} cannot read round {model.round_number}: {error}"
            ) from error

    def check_rotations(self):
        tables, due_rounds = self.view.ledger.tables, {}
        for number in range(1, self.view.state.round.number + 1):
            config = find_config(tables, tables.get(build_key(Table.OPENING, number), State).config_digest)
            for key_id in (key.key_id for key in config.group_keys if key.needs_rotation):
                first = due_rounds.setdefault(key_id, number)
                message = f"rotation: {key_id} was due in round {first}, and is in force in round {number}"
                require(number < first + KEY_GRACE_ROUNDS, message)

    def check_awaited_keys(self):
        """A halted round ends no grace period of `check_rotations`, so its wait needs a timeout."""
        keys, now = self.view.ledger.head.round_config.group_keys, time.monotonic()
        for key_id in (key.key_id for key in keys if key.needs_rotation):
            require(
                now < self._awaited_key_deadlines.setdefault(key_id, now + AWAITED_KEY_TIMEOUT),
                f"rotation: round {self.view.state.round.number} has awaited the successor of {key_id} "
                f"for {AWAITED_KEY_TIMEOUT} s",
            )

    def check_confidentiality(self, removal_round):
        """No key of the former aggregator may open an update of a round after `removal_round`."""
        keyring = Keyring(Home(self._cluster.get_home(self.view.name)), "decryption", "aggregator-decryption")
        statements = [record.signed.statement for _, record in self._list_saved_updates()]
        later = [item for item in statements if item.round_number > removal_round]
        assert later, f"no update follows removal_round={removal_round}"
        for statement in later:
            row = build_group_key_row(KeyId(DEFAULT_TASK, "updates", statement.key_generation))
            key = self.view.ledger.tables.get(row, GroupKey)
            require(
                keyring.find_secret(key.key_id, statement.round_number, key) is None,
                f"confidentiality: the aggregator that left by round {removal_round} "
                f"opens the update of {statement.member} in round {statement.round_number}",
            )

    def check_accusations(self):
        accused = {item.member for item in self._auditor.list_evidence(timeout=TIMEOUT)} - {self.view.name}
        require(not accused, f"accusations: the ledger has evidence against {sorted(accused)}")
        for record in self.records:
            if isinstance(record, NodeLossRecord):
                require(self.view.is_own_node(record.claim.node_id), f"accusations: {record.claim} committed")
            elif isinstance(record, ShardLossRecord):
                holder = record.claim.entry.holders[record.claim.shard_index]
                require(self.view.is_own_node(holder), f"accusations: {record.claim} committed")

    def check_servers(self, stopped_names=()):
        for name in (process.name for process in self.honest_processes):
            lines = [line for line in self._cluster.read_log(name).splitlines() if "Traceback" in line]
            require(not lines, f"servers: {name} logged " + "".join(lines[:1]).replace("\\n", "\n"))
            require(name in stopped_names or self._cluster.get_pid(name), f"servers: {name} has exited")
