"""Governance steps through the CLI, and members that train continuously."""

import shutil
import threading

from fedvault.adapters.reader import build_payload
from fedvault.errors import RefusedError, UnavailableError
from fedvault.formats.config import GROUPS
from fedvault.formats.encoding import Tag
from fedvault.formats.key_records import SecretSharesRecord
from fedvault.formats.requests import ReadShard
from fedvault.home.directory import Home
from fedvault.home.identity import create_auditor_home
from fedvault.local_cluster.creation import create_local_member, list_processes
from fedvault.local_cluster.synthetic import generate_update
from fedvault.network.pool import ConnectionPool
from fedvault.remote.blob_lookup import locate_blob
from fedvault.remote.keyring import iterate_group_keys
from fedvault.shards.fingerprints import compute_fingerprint
from fedvault.shards.geometry import Geometry
from tests.cluster.harness import TIMEOUT, run_cli, wait_until

ROUND_PAUSE_SECONDS = 1.0


def read_head(cluster):
    client = cluster.get_client()
    return client.run(client.session.ledger.read_barrier(), TIMEOUT)


def read_group_keys(cluster, group):
    """Return every generation, with the secrets that were shared later."""
    client, head = cluster.get_client(), read_head(cluster)

    async def collect_keys():
        return [key async for key in iterate_group_keys(client.session.ledger, head, group)]

    return client.run(collect_keys(), TIMEOUT)


def submit_shares(cluster, name, *shares):
    """Commit `shares`, signed with the client key of `name`."""
    client = cluster.get_client(name)
    key = client.home.load_signing_key("client")
    signature = key.sign(Tag.SECRET_SHARES, cluster.genesis.consortium_id, shares)
    client.run(
        client.session.ledger.submit_record(SecretSharesRecord(shares, key.public_key, signature)), TIMEOUT
    )


def read_shard(cluster, organization, key_name, round_number, member, task="default"):
    """Ask an active holder for its shard of a certified blob, with that key of `organization`."""
    client, key = (
        cluster.get_client(task=task),
        Home(cluster.get_home(organization)).load_signing_key(key_name),
    )

    async def call_holder():
        head, entry = await locate_blob(client.session.ledger, round_number, member)
        holders = [head.config.nodes[node_id] for node_id in entry.holders]
        index = next(index for index, node in enumerate(holders) if node.state == "active")
        pool, geometry = ConnectionPool(key), Geometry(entry.blob.header)
        request = ReadShard(entry.blob, index, 0, len(geometry.stripes), True)
        try:
            data = memoryview(bytearray(geometry.shard_bytes))
            return await pool.call(holders[index].endpoint, request, bytes, into=data)
        finally:
            await pool.close()

    return client.run(call_holder(), TIMEOUT)


def list_privacy_options(cluster):
    """Return the options that give a new task the privacy of `default`."""
    return () if read_head(cluster).config.is_masked else ("--privacy", "plaintext")


def execute_proposal(cluster, *options):
    """The first active members that `options` do not name propose and approve, until it is executed.

    A new task has the privacy of `default`, unless `options` set one.
    """
    proposer = min(read_head(cluster).config.voters, key=lambda name: name in options)
    selection = () if "--task" in options else ("--task", "default")
    if "--create-task" in options and not {"--privacy", "privacy"}.intersection(options):
        selection += list_privacy_options(cluster)
    status = cluster.run_cli("governance", "propose", *selection, *options, "--reason", "test", home=proposer)
    return approve_proposal(cluster, status, options)


def approve_proposal(cluster, status, last_members=()):
    """Approve the proposal with that `status` until it is executed; `last_members` only if need be."""
    config = read_head(cluster).config
    voters = [name for name in config.voters if name != status["proposer"]]
    approvers = sorted(voters, key=lambda name: name in last_members)
    approvers += [name for name in config.trainers if name not in config.voters]
    while status["state"] == "open":
        status = cluster.run_cli("governance", "approve", status["number"], home=approvers.pop(0))
    assert status["state"] == "executed"
    return status


def complete_key_rotation(cluster):
    """Wait until the aggregators have rotated the group keys. No auditor takes part."""

    def is_rotated():
        config = read_head(cluster).config
        return not any(config.get_group_key(group).needs_rotation for group in GROUPS)

    wait_until(is_rotated, interval=0.2)


def create_newcomer(cluster, name, region=None):
    """Create a member's home, or without `region` an auditor's, and return the path of its public file."""
    if region is None:
        home = cluster.directory / "auditors" / name
        create_auditor_home(home, name)
    else:
        member = create_local_member(cluster, name, region, 2, cluster.spare_ports[0])
        cluster.add_processes(*list_processes(member, is_aggregator=False))
        home = cluster.get_member_home(name)
    shutil.copy(cluster.genesis_path, home)
    return home / "public.json"


def create_inspector(cluster, name):
    """Create an inspector with `found inspector`, and return the path of its public file."""
    is_hosted = cluster.get_home(name).exists()
    home = cluster.get_home(name) if is_hosted else cluster.get_inspector_home(name)
    host = cluster.read_processes()[0].address.rpartition(":")[0]
    options = ("--home", home, "--host", host, "--port", cluster.spare_ports[0], "--json")
    path = run_cli("found", "inspector", *options, *(() if is_hosted else ("--name", name))).json[
        "public_file"
    ]
    shutil.copy(cluster.genesis_path, home)
    return path


class Trainers:
    """One thread per member submits to every round, and records its certificates and the models it got.

    `unknown_outcomes` has the (round, member, fingerprint) of each submission that an inactive member lost.
    """

    def __init__(self, cluster):
        self._cluster, self._threads, self._errors = cluster, {}, []
        self.certificates, self.models, self.unknown_outcomes = [], [], set()

    def __enter__(self):
        for member in self._cluster.members:
            self.start(member)
        return self

    def __exit__(self, *exception_info):
        self.stop(*self._threads)
        if self._errors:
            raise ExceptionGroup("a trainer failed", self._errors)

    def start(self, member):
        stopped = threading.Event()
        arguments = (self._cluster.get_client(member), len(self._threads), stopped)
        self._threads[member] = threading.Thread(target=self._train, args=arguments, daemon=True), stopped
        self._threads[member][0].start()

    def stop(self, *members):
        for member in members:
            self._threads[member][1].set()
        for member in members:
            self._threads[member][0].join()

    def _train(self, client, member_index, stopped):
        submitted_round = 0
        try:
            while not stopped.wait(ROUND_PAUSE_SECONDS):
                try:
                    model = client.get_model(timeout=TIMEOUT)
                    self.models.append((model.round_number, model.fingerprint))
                    if model.next_round > submitted_round:
                        spec, submitted_round = self._cluster.genesis.spec, model.next_round
                        update = generate_update(spec, model.tensors, member_index, submitted_round)
                        self.certificates.append(
                            client.submit_update(update, submitted_round, timeout=TIMEOUT)
                        )
                except UnavailableError as error:
                    is_active = client.home.name in read_head(self._cluster).config.active_members
                    if is_active or "may have been certified" not in str(error):
                        raise
                    fingerprint = compute_fingerprint(build_payload(update, spec)).hex()
                    self.unknown_outcomes.add((submitted_round, client.home.name, fingerprint))
                except RefusedError as error:
                    if error.code != "round_closed" and self._is_admitted(client.home.name, submitted_round):
                        raise
        except Exception as error:
            self._errors.append(error)

    def _is_admitted(self, member, round_number):
        """A member is rightly refused once it is inactive, and in a round that opened before it joined."""
        has_joined = member in self._cluster.members or any(
            item.member == member and item.round_number < round_number for item in self.certificates
        )
        return has_joined and member in read_head(self._cluster).config.active_members

    def wait_for_rounds(self, round_count=2):
        """Return the model of the last of `round_count` further rounds, which include the current one."""
        last_round = read_head(self._cluster).state.round.number + round_count - 1
        wait_until(
            lambda: self._errors or read_head(self._cluster).state.round.number > last_round, interval=0.2
        )
        assert not self._errors
        return self._cluster.get_client().get_model(last_round)
