"""Behaviors of faulty inspectors for `faulty_servers`, and a round whose decision the test makes."""

import asyncio
import os
import time

from fedvault.errors import InvalidInputError
from fedvault.formats.encoding import Name, Signature, Tag
from fedvault.formats.inspector_requests import GetReleasedSeeds, InspectUpdate
from fedvault.formats.round_records import DecisionRecord
from fedvault.formats.statements import MemberSignature
from fedvault.home.directory import Home
from fedvault.masking.decision import decide_masked_round
from fedvault.network.pool import ConnectionPool
from fedvault.services.inspector import seed_log
from fedvault.services.inspector.expansion import Expander
from fedvault.services.inspector.ledger_view import LedgerView
from fedvault.services.inspector.rounds import InspectedRound
from fedvault.services.inspector.service import InspectorService
from tests.cluster.harness import TIMEOUT
from tests.support.faulty_servers import record_fault, wrap_method
from tests.support.masked_rounds import MaskedRound

SYNC_DELAY_SECONDS = 1.0


def refuse_updates():
    @wrap_method(InspectedRound, "approve_update")
    async def refuse_update(original, *arguments):
        record_fault()
        raise InvalidInputError("the projection exceeds the limit")


def ignore_requests():
    @wrap_method(InspectorService, "handle_call")
    def ignore_request(original, service, call):
        if not isinstance(call.request, InspectUpdate | GetReleasedSeeds):
            return original(service, call)
        record_fault()
        return asyncio.Event().wait()


def forge_replies():
    """Answer at once, before any correct inspector: with a random signature, and with random seeds."""

    @wrap_method(InspectorService, "handle_call")
    def forge_reply(original, service, call):
        if isinstance(call.request, InspectUpdate):
            record_fault()
            return os.urandom(64)
        if isinstance(call.request, GetReleasedSeeds):
            record_fault()
            return {name: os.urandom(32) for name in service.ledger.head.config.trainers}
        return original(service, call)


def approve_without_storing():
    @wrap_method(InspectedRound, "approve_update")
    async def approve_update(original, *arguments):
        record_fault()


def stall_heads():
    """Learn of new heads only through read barriers."""

    @wrap_method(LedgerView, "follow_heads")
    async def stall(original, *arguments):
        record_fault()
        await asyncio.Event().wait()


def stall_expansions(member):
    @wrap_method(Expander, "complete_inspection")
    async def stall(original, expander, inspection):
        if inspection.member == member:
            record_fault()
            await asyncio.Event().wait()
        await original(expander, inspection)


def stall_until_cancelled():
    """Record a fault for each expansion that its sender no longer awaits."""

    @wrap_method(Expander, "complete_inspection")
    async def stall(original, *arguments):
        try:
            await asyncio.Event().wait()
        finally:
            record_fault()


def start_no_local_job():
    """Leave every job to the worker machines, except for the repetition that precedes a refusal."""
    local_expander = Expander.__new__(Expander)

    @wrap_method(Expander, "__init__")
    def omit_workers(original, expander, workers):
        original(expander, [])
        original(local_expander, workers)
        expander.workers = workers

    @wrap_method(Expander, "complete_inspection")
    def record_inspection(original, expander, inspection):
        record_fault()
        return original(local_expander if inspection.is_local else expander, inspection)


def delay_syncs():
    """A reply that does not wait for its sync then arrives well before it."""

    @wrap_method(seed_log, "sync_descriptor")
    def delay_sync(original, *arguments):
        record_fault()
        time.sleep(SYNC_DELAY_SECONDS)
        original(*arguments)


def call_inspector(cluster, organization, key_name, request, reply_type, inspector="inspector-0"):
    """Send `request` once, with that key of `organization`."""
    key = Home(cluster.get_home(organization)).load_signing_key(key_name)
    endpoint = cluster.genesis.config.active_inspectors[inspector].endpoint

    async def send_request():
        pool = ConnectionPool(key)
        try:
            return await pool.call(endpoint, request, reply_type)
        finally:
            await pool.close()

    return cluster.get_client().run(send_request(), TIMEOUT)


def request_approval(update, seeds=None, caller=None, signed=None, inspector="inspector-0"):
    """Return the inspector's signature of the CraftedMaskedUpdate `update`."""
    request = InspectUpdate(signed or update.sign_statement(), seeds or update.masked.seeds)
    return call_inspector(
        update.cluster, caller or update.header.member, "client", request, Signature, inspector
    )


class UndecidedRound(MaskedRound):
    """A masked round whose aggregators are killed, so that it stays current after the test's decision."""

    def __init__(self, cluster):
        super().__init__(cluster)
        cluster.kill(*cluster.list_names("aggregator"))
        self.maskings = {}

    def certify_updates(self, members=None):
        for member in members or self.cluster.members:
            self.craft_update(member).submit_record()
            self.maskings[member] = self.crafted[member].masking

    def decide(self, excluded_members=()):
        """Close the round, and commit a decision that claims a projection mismatch of `excluded_members`."""
        self.auditor = self.cluster.get_client()
        self.close()
        verdicts = dict.fromkeys(excluded_members, "projection_mismatch")
        decision = decide_masked_round(
            self.read_state().round, self.head.round_config, self.parameters, self.maskings, verdicts
        )
        signatures = tuple(
            MemberSignature(
                name,
                Home(self.cluster.get_home(name))
                .load_signing_key("aggregator")
                .sign(Tag.DECISION, self.cluster.genesis.consortium_id, decision),
            )
            for name in sorted(machine.organization for machine in self.list_first_committee())
        )
        self.auditor.run(
            self.auditor.session.ledger.submit_record(DecisionRecord(decision, signatures)), TIMEOUT
        )
        return decision

    def request_release(self, organization="member-00", key_name="aggregator", decision=None):
        request = GetReleasedSeeds(self.number, decision)
        return call_inspector(self.cluster, organization, key_name, request, dict[Name, bytes])

    def select_seeds(self, member, peers):
        """Return the seeds that `member` shares with `peers`, among which it stands for its self seed."""
        seeds = self.crafted[member].seeds
        return b"".join(seeds[32 * self.cluster.members.index(peer) :][:32] for peer in sorted(peers))
