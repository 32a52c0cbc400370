"""Times a cluster with a long synthetic history against an empty one: python -m benchmarks.history --help

The history has full-size records with placeholder signatures, under one real finalization. Its shards are on
stopped nodes, and on one running node as sparse files. Relocations of those shards have real signatures.
"""

import argparse
import asyncio
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import cycle, repeat
from pathlib import Path
from statistics import median

import msgspec

from benchmarks.repair import print_figures
from fedvault import Client
from fedvault.cli.bench import usage
from fedvault.client.tasks import gather_all
from fedvault.disk.home import Home
from fedvault.disk.ledger_database import LedgerDatabase
from fedvault.disk.shard_files import ShardFiles, ShardKey, compute_file_size
from fedvault.formats.blobs import Blob, BlobHeader, Receipt
from fedvault.formats.blocks import CommitProof, QuorumCertificate
from fedvault.formats.config import compute_quorum
from fedvault.formats.encoding import Tag, decode
from fedvault.formats.repair import Move, Relocation, RelocationRecord
from fedvault.formats.requests import SubmitRecord
from fedvault.formats.round_records import CloseRecord, ModelRecord, UpdateRecord
from fedvault.formats.state import BlobEntry
from fedvault.formats.statements import (
    AttestedManifest,
    Exclusion,
    Manifest,
    SignedStatement,
    Statement,
    ValidatorSignatures,
)
from fedvault.ledger.chain import Ledger
from fedvault.ledger.placement import select_nodes
from fedvault.ledger.repair import create_move_claim, select_new_holder
from fedvault.ledger.tables import Table, build_key
from fedvault.services.validator.data_directory import DATABASE_NAME
from tests.cluster.harness import run_cluster
from tests.support.storage import get_storage_status, set_node_states

TIMEOUT = 3600
BLOCKS_PER_COMMIT = 20
# 1.5 million relocations in 64 minutes, from about 100 repairers at a time.
MOVES_PER_SECOND = 400
MOVES_PER_RECORD = 4
ROUND_PAUSE_SECONDS = 0.7


class UncheckedLedger(Ledger):
    def _begin_transition(self, parent):
        transition = super()._begin_transition(parent)
        transition.verify_signatures = False
        return transition


class History:
    """The second half of each member's nodes is never started."""

    def __init__(self, cluster, shard_file_count):
        self.cluster, self.genesis, self.config = cluster, cluster.genesis, cluster.genesis.config
        config, storage = self.config, self.config.storage
        self.stopped_ids = [
            node.node_id
            for item in config.members
            for node in item.storage_nodes[len(item.storage_nodes) // 2 :]
        ]
        self.holders = select_nodes(config, storage, (), self.stopped_ids, storage.code.shard_count)
        self.measured = config.node_owners[self.holders[0]].storage_nodes[0]
        stopped_names = {config.nodes[node_id].name for node_id in self.stopped_ids}
        self.running_names = [name for name in cluster.list_names() if name not in stopped_names]
        self.remaining_file_count = shard_file_count

    def load_key(self, node_id):
        name, _, index = self.config.nodes[node_id].name.rpartition("-storage-")
        return Home(self.cluster.get_home(name)).load_signing_key(f"storage-{index}")

    def create_update(self, files, round_state, member):
        header = BlobHeader(round_state.number, member, self.genesis.update_length, self.config.storage.code)
        blob, holders = Blob(header, os.urandom(32)), self.holders
        if self.remaining_file_count:
            self.remaining_file_count -= 1
            holders = [self.measured.node_id, *holders[1:]]
            path = files.get_path(ShardKey.from_blob(blob, 0, 0))
            path.parent.mkdir(exist_ok=True)
            with path.open("wb") as file:
                file.truncate(compute_file_size(header))
        parent = round_state.parent.fingerprint
        statement = Statement(blob, os.urandom(32), parent, self.genesis.spec_digest, 0, bytes(80))
        receipts = tuple(Receipt(node_id, bytes(64)) for node_id in holders)
        return UpdateRecord(SignedStatement(statement, bytes(64)), receipts)

    def create_round(self, files, round_state):
        """Every update is excluded, so that the real model stays the parent."""
        members, number = self.cluster.members, round_state.number
        votes = ValidatorSignatures.from_mapping(
            dict.fromkeys(range(compute_quorum(len(members))), bytes(64))
        )
        excluded = tuple(Exclusion(member, "non_finite") for member in members)
        manifest = Manifest(number, round_state.parent.fingerprint, self.config.rule, (), excluded, None)
        return [
            *(self.create_update(files, round_state, member) for member in members),
            CloseRecord(number, 0, False, votes),
            ModelRecord(AttestedManifest(manifest, ()), ()),
        ]

    def append_rounds(self, ledger, round_count):
        keys = [
            Home(self.cluster.get_home(name)).load_signing_key("validator") for name in self.cluster.members
        ]
        files = ShardFiles(self.cluster.get_data_directory(self.measured.name), b"", None)
        snapshot = ledger.head
        for index in range(1, round_count + 1):
            records = self.create_round(files, snapshot.state.round)
            snapshot = ledger.build_block(snapshot, 0, snapshot.header.view + 1, records)
            assert len(snapshot.block.records) == len(records)
            if index % BLOCKS_PER_COMMIT == 0 or index == round_count:
                value = (0, snapshot.header.view, snapshot.digest)
                signers = enumerate(keys if index == round_count else ())
                votes = {i: key.sign(Tag.FINALIZE, self.genesis.consortium_id, value) for i, key in signers}
                certificate = QuorumCertificate(*value, ValidatorSignatures.from_mapping(votes))
                ledger.commit(snapshot, CommitProof(snapshot.header, certificate))

    def create_relocations(self, ledger, move_count):
        """Return records that move shard 1 of the newest blobs."""
        consortium_id, repairer_id, relocations = self.genesis.consortium_id, self.holders[2], []
        candidates = [node_id for node_id in self.stopped_ids if node_id not in self.holders]
        new_id = select_new_holder(self.config, self.holders, 1, candidates)
        new_key, repairer_key = self.load_key(new_id), self.load_key(repairer_id)
        first_round = ledger.head.state.round.number - move_count // len(self.cluster.members)
        key_range = build_key(Table.BLOB, first_round), build_key(Table.BLOB, 2**60)
        for _, value in ledger.store.scan_values(*key_range, move_count):
            entry = decode(value, BlobEntry)
            receipt = Receipt(new_id, new_key.sign(Tag.RECEIPT, consortium_id, create_move_claim(entry, 1)))
            relocations.append(Relocation(entry, (Move(1, receipt),)))
        batches = [
            tuple(relocations[i : i + MOVES_PER_RECORD]) for i in range(0, move_count, MOVES_PER_RECORD)
        ]
        return [
            RelocationRecord(batch, repairer_id, repairer_key.sign(Tag.RELOCATION, consortium_id, batch))
            for batch in batches
        ]


def time_call(function, *arguments, **options):
    start = time.monotonic()
    function(*arguments, **options)
    return time.monotonic() - start


def describe_process(cluster, name):
    pid = cluster.get_pid(name)
    return {
        "cpu_seconds": usage.read_cpu_seconds(pid),
        "peak_mb": usage.read_peak_memory(pid) // 10**6,
        "open_files": len(os.listdir(f"/proc/{pid}/fd")),
    }


def time_rounds(cluster, label, count, pause_seconds=0.0):
    """Time burst rounds of small updates, after one warm-up round."""
    clients, durations = [cluster.get_client(member) for member in cluster.members], []
    model = clients[0].get_model()
    with ThreadPoolExecutor(len(clients)) as executor:
        for _ in range(count + 1):
            time.sleep(pause_seconds)
            number = model.next_round
            updates = [cluster.create_update(member, number, model) for member in cluster.members]
            start = time.monotonic()
            list(executor.map(Client.submit_update, clients, updates, repeat(number)))
            model = clients[0].wait_for_model(number, TIMEOUT)
            durations.append(time.monotonic() - start)
    print_figures(label, median=median(durations[1:]), max=max(durations[1:]), load=os.getloadavg()[0])
    return number


async def submit_relocations(session, records):
    """Submit MOVES_PER_SECOND, once a second as repairers do, but without their pause for round traffic."""
    validators, step = session.ledger.validators, MOVES_PER_SECOND // MOVES_PER_RECORD
    for start in range(0, len(records), step):
        await asyncio.sleep(-time.time() % 1)
        await gather_all(
            validators.call(endpoint, SubmitRecord(record, 0), msgspec.Raw)
            for endpoint, record in zip(cycle(validators.endpoints), records[start : start + step])
        )


def run_history(cluster, arguments):
    history, validators = History(cluster, arguments.shard_files), cluster.list_names("validator")
    cluster.start(*history.running_names)
    time_rounds(cluster, "rounds with an empty ledger", arguments.rounds, ROUND_PAUSE_SECONDS)
    cluster.stop()
    paths = [cluster.get_data_directory(name) / DATABASE_NAME for name in validators]
    with closing(LedgerDatabase(paths[0])) as database:
        ledger = UncheckedLedger(cluster.genesis, database)
        history.append_rounds(ledger, arguments.certificates // len(cluster.members))
        records = history.create_relocations(ledger, arguments.relocations)
    for path in paths[1:]:
        for outdated in path.parent.glob(f"{DATABASE_NAME}*"):
            outdated.unlink()
    for path in paths[1:-1]:
        shutil.copy(paths[0], path)
    os.sync()
    print_figures(
        "history", certificates=arguments.certificates, database_mb=paths[0].stat().st_size // 10**6
    )

    cluster.start(*validators[:-1])
    for label, name in (("empty validator", validators[-1]), ("storage node", history.measured.name)):
        seconds = time_call(cluster.start, name, timeout=TIMEOUT)
        print_figures(f"{label} catches up", seconds=seconds, **describe_process(cluster, name))
    cluster.start(*history.running_names, timeout=TIMEOUT)
    for name in [validators[0], history.measured.name] * 3:
        cluster.kill(name)
        print_figures(
            f"{name} restarts", seconds=time_call(cluster.start, name), **describe_process(cluster, name)
        )
    auditor = cluster.get_client()
    print_figures("storage status", seconds=time_call(get_storage_status, cluster))
    print_figures("storage node after its inventory", **describe_process(cluster, history.measured.name))
    newest = time_rounds(cluster, "rounds with history", arguments.rounds, ROUND_PAUSE_SECONDS)
    for number in (1, newest) * 2:
        seconds = [time_call(auditor.get_update, number, member) for member in cluster.members * 5]
        print_figures(f"read of round {number}", median=median(seconds))

    set_node_states(cluster, [history.config.nodes[history.holders[1]].name], "lost")
    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(time_call, auditor.run, submit_relocations(auditor.session, records), TIMEOUT)
        time_rounds(cluster, "rounds during relocations", arguments.rounds, ROUND_PAUSE_SECONDS)
        has_outlasted_rounds = not load.done()
        rate = arguments.relocations / load.result()
        print_figures("relocations", per_second=rate, has_outlasted_rounds=has_outlasted_rounds)
    print_figures("storage node after planning", **describe_process(cluster, history.measured.name))


def run_soak(cluster, arguments):
    cluster.start()
    for step in range(1, 6):
        time_rounds(cluster, f"rounds to {step * 200}", 199)
        for role in ("validator", "storage", "aggregator"):
            print_figures(f"  {role}", **describe_process(cluster, cluster.list_names(role)[0]))
        directory = cluster.get_data_directory(cluster.list_names("validator")[0])
        print_figures("  validator files", **{path.name: path.stat().st_size for path in directory.iterdir()})


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", choices=["history", "soak"], help="soak: 1,000 small rounds")
    parser.add_argument("directory", type=Path, help="a new directory, deleted afterwards")
    parser.add_argument("--members", type=int, default=4)
    parser.add_argument("--certificates", type=int, default=2_100_000)
    parser.add_argument("--shard-files", type=int, default=185_000)
    parser.add_argument("--relocations", type=int, default=12_000)
    parser.add_argument("--rounds", type=int, default=15)
    arguments = parser.parse_args()
    node_count = 8 if arguments.members < 20 and arguments.scenario == "history" else 4
    options = {"storage_nodes": node_count, "start": False, "storage": {"lost_after_seconds": 10**6}}
    with run_cluster(arguments.directory, arguments.members, **options) as cluster:
        (run_history if arguments.scenario == "history" else run_soak)(cluster, arguments)


if __name__ == "__main__":
    main()
