"""Behaviors of faulty validators, for `faulty_servers`."""

import asyncio
import itertools
import random
import secrets
from functools import partial
from pathlib import Path

from msgspec import msgpack
from msgspec.structs import replace

from fedvault.consensus.effects import Send
from fedvault.consensus.messages import VOTE_TAGS, BlockProposal, Envelope, PendingRecords, Vote, VoteKind
from fedvault.consensus.pool import RecordPool
from fedvault.consensus.replica import Replica
from fedvault.errors import RefusedError
from fedvault.formats import requests
from fedvault.formats.encoding import encode
from fedvault.ledger import prover
from fedvault.ledger.restarts import create_restart_record
from fedvault.network.server import Call, Server
from tests.support.faulty_servers import capture_arguments, record_fault, wrap_method
from tests.support.replica_harness import expand_outline


def _replace_answers(create_answer):
    """`create_answer(ledger, request, answer)` may await `answer(request)` for the correct reply."""
    replica_arguments = capture_arguments(Replica, "__init__")

    async def answer_call(handler, call):
        async def answer_correctly(request):
            result = handler(Call(call.peer_key, request))
            return await result if asyncio.iscoroutine(result) else result

        record_fault()
        return await create_answer(replica_arguments["ledger"], call.request, answer_correctly)

    def handle_call(handler, call):
        result = handler(call)
        if isinstance(call.request, Envelope | requests.GetStatus):
            return result
        if asyncio.iscoroutine(result):
            result.close()
        return answer_call(handler, call)

    @wrap_method(Server, "start")
    def start_server(original, server, address):
        server.handler = partial(handle_call, server.handler)
        return original(server, address)


def stay_silent():
    _replace_answers(lambda ledger, request, answer: asyncio.Future())


def refuse_everything():
    codes = itertools.cycle(RefusedError.codes)

    @_replace_answers
    async def refuse(ledger, request, answer):
        raise RefusedError("a false refusal", next(codes))


def refuse_records():
    """Answer everything else correctly."""

    @_replace_answers
    async def refuse(ledger, request, answer):
        if isinstance(request, requests.SubmitRecord):
            raise RefusedError("a false conflict", "conflict")
        return await answer(request)


def report_not_found():
    @_replace_answers
    async def find_nothing(ledger, request, answer):
        if isinstance(request, requests.RunQuery) and isinstance(request.query, requests.EvidenceQuery):
            return []
        return await answer(request) if isinstance(request, requests.ReadBarrier) else None


def hide_fingerprints():
    """Answer everything else correctly."""

    @_replace_answers
    async def find_no_fingerprint(ledger, request, answer):
        if isinstance(request, requests.RunQuery) and isinstance(request.query, requests.FingerprintQuery):
            return None
        return await answer(request)


def repeat_earlier_proofs(trigger_path):
    """Once `trigger_path` exists, answer with the last head and the last record's proof from before."""
    replies = {}

    @_replace_answers
    async def repeat_reply(ledger, request, answer):
        if not isinstance(request, requests.GetHead | requests.FindRecord):
            return await answer(request)
        if not Path(trigger_path).exists():
            replies[type(request)] = await answer(request)
        return replies[type(request)]


def serve_stale_head():
    """Answer at once with the head from the start, which has a valid proof."""
    heads = []

    @_replace_answers
    async def repeat_head(ledger, request, answer):
        heads[:] = heads or [prover.create_head_proof(ledger, 0)]
        if isinstance(request, requests.ReadBarrier):
            return heads[0].anchor.commit.header
        return heads[0] if isinstance(request, requests.GetHead) else None


def prove_another_record():
    """Reply with valid proofs of the first record, and commit nothing that a client submits."""

    @_replace_answers
    async def substitute(ledger, request, answer):
        proof = prover.create_record_proof(ledger, 0, 0)
        match request:
            case requests.SubmitRecord() | requests.GetRecord():
                return proof
            case requests.FindRecord():
                return requests.LocatedRecord(proof, ())
        return await answer(request)


def forge_proofs():
    """Claim that every submitted record is committed, with the proof of another."""

    @_replace_answers
    async def forge(ledger, request, answer):
        if isinstance(request, requests.SubmitRecord):
            return replace(prover.create_record_proof(ledger, 0, 0), record=request.record)
        return await answer(request)


def forge_state():
    @_replace_answers
    async def forge(ledger, request, answer):
        reply = await answer(request)
        if isinstance(request, requests.ReadBarrier):
            return replace(reply, height=reply.height + 1)
        if isinstance(reply, requests.HeadProof):
            return replace(reply, state=replace(reply.state, round=replace(reply.state.round, round_id=999)))
        return reply


def name_wrong_holders():
    @_replace_answers
    async def rotate_holders(ledger, request, answer):
        reply = await answer(request)
        if isinstance(reply, requests.LocatedRecord):
            return replace(reply, holders=(*reply.holders[1:], 10**6))
        return reply


def mutate_value(value, generator):
    """Return decoded MessagePack `value` with one part changed."""
    match value:
        case [_, *_] if generator.random() < 0.9:
            index = generator.randrange(len(value))
            return [*value[:index], mutate_value(value[index], generator), *value[index + 1 :]]
        case list():
            return generator.choice((None, [], value[1:], value[::-1], value * 2))
        case bool():
            return not value
        case int():
            return generator.choice((0, value + 1, 2**53))
        case bytes():
            return generator.randbytes(len(value))
    return generator.choice((None, "", "member-00"))


def mutate_replies():
    generator = random.Random(0)

    @_replace_answers
    async def mutate(ledger, request, answer):
        reply = msgpack.decode(encode(await answer(request)))
        return mutate_value(reply, generator) if generator.random() < 0.5 else reply


def _replace_sends(create_sends):
    """`create_sends(replica, send)` returns the effects that replace one Send."""

    @wrap_method(Replica, "handle_events")
    def handle_events(original, replica, *arguments):
        return [
            item
            for effect in original(replica, *arguments)
            for item in (create_sends(replica, effect) if isinstance(effect, Send) else [effect])
        ]


def censor_records():
    """Accept records and drop them. As the leader, propose none."""

    @_replace_answers
    async def drop_record(ledger, request, answer):
        return await (asyncio.Future() if isinstance(request, requests.SubmitRecord) else answer(request))

    RecordPool.select_candidates = lambda *arguments: []
    _replace_sends(lambda replica, send: [] if isinstance(send.message, PendingRecords) else [send])


def equivocate(member):
    """Propose a different valid block to each validator, and vote for each."""
    replica_arguments = capture_arguments(Replica, "__init__")

    @_replace_sends
    def split_proposal(replica, send):
        send = Send(send.recipients, expand_outline(replica, send.message))
        if not isinstance(send.message, BlockProposal) or not replica.is_ready:
            return [send]
        record_fault()
        ledger, key, header = replica.ledger, replica_arguments["signing_key"], send.message.block.header
        parent, sends = replica.block_tree.execute_chain(header.parent), []
        for recipient in send.recipients:
            nonce, consortium_id = secrets.token_bytes(32), ledger.genesis.consortium_id
            tables = ledger.open_tables(parent)
            record = create_restart_record(consortium_id, tables, member, key, nonce)
            snapshot = ledger.build_block(parent, header.epoch, header.view, [record])
            sends.append(Send((recipient,), replace(send.message, block=snapshot.block)))
            for kind in (VoteKind.NOTARIZE, VoteKind.FINALIZE):
                value = (header.epoch, header.view, snapshot.digest)
                signature = key.sign(VOTE_TAGS[kind], consortium_id, value)
                sends.append(Send((recipient,), Vote(kind, *value, signature)))
        return sends
