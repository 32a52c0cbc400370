"""Governance steps through the CLI, and members that train continuously."""

import shutil
import threading

from fedvault.adapters.synthetic import generate_update
from fedvault.cluster.creation import create_local_member, list_processes
from fedvault.errors import RefusedError, UnavailableError
from fedvault.founding.identity import create_auditor_home
from tests.cluster.harness import TIMEOUT, wait_until

ROUND_PAUSE_SECONDS = 1.0


def read_head(cluster):
    client = cluster.get_client()
    return client.run(client.session.ledger.read_barrier(), TIMEOUT)


def execute_proposal(cluster, *options):
    """The first active members that `options` do not name propose and approve, until it is executed."""
    proposer, *approvers = sorted(read_head(cluster).config.active_members, key=lambda name: name in options)
    status = cluster.run_cli("governance", "propose", *options, "--reason", "test", home=proposer)
    while status["state"] == "open":
        status = cluster.run_cli("governance", "approve", status["number"], home=approvers.pop(0))
    assert status["state"] == "executed"
    return status


def complete_key_rotation(cluster):
    """Run the auditor's part of a group key rotation, and wait for the aggregators' part."""

    def is_rotated():
        cluster.run_cli("keys", "sync")
        status = cluster.run_cli("governance", "status")
        return not any(key["needs_rotation"] for key in status["group_keys"])

    wait_until(is_rotated)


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


class Trainers:
    """One thread per member submits to every round, and records its certificates and the models it got."""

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
                    if "may have been certified" not in str(error) or self._is_admitted(
                        client.home.name, submitted_round
                    ):
                        raise
                    self.unknown_outcomes.add((submitted_round, client.home.name))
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
