"""Deliberate bugs in consensus and the ledger, each with the check that must catch it."""

from contextlib import ExitStack, contextmanager
from unittest import mock

from fedvault.consensus import context, simplex, voter
from fedvault.consensus.block_tree import BlockTree
from fedvault.consensus.closing import RoundCloser
from fedvault.consensus.effects import BarrierReached
from fedvault.consensus.log_entries import BlockEntry, VoteEntry
from fedvault.consensus.messages import VoteKind
from fedvault.consensus.pool import RecordPool
from fedvault.consensus.replica import Replica
from fedvault.consensus.restart import RestartProtocol
from fedvault.consensus.settings import BACKGROUND_BYTES_PER_ROUND_BLOCK
from fedvault.formats.config import LEDGER_VERSION
from fedvault.formats.encoding import encode
from fedvault.formats.round_records import ModelRecord, UpdateRecord
from fedvault.formats.state import RoundState
from fedvault.formats.thresholds import compute_quorum
from fedvault.ledger import proofs, rules
from fedvault.ledger.access import authorization
from fedvault.ledger.tables import Table, Tables
from fedvault.ledger.training import rounds
from fedvault.ledger.transition import DuplicateRecordError, Transition
from tests.simulation.scenario import SMALL_LIMITS, Crash, DropMessages, Maintenance, Scenario


def ignore_call(*arguments):
    return None


def reduce_quorum(validator_count):
    return compute_quorum(validator_count) - 1


def filter_loaded_log(convert_entries):
    initialize = voter.Voter.__init__
    return (
        voter.Voter,
        "__init__",
        lambda self, owner, entries: initialize(self, owner, convert_entries(entries)),
    )


def drop_logged_entries(entry_type):
    return filter_loaded_log(
        lambda entries: entries and [item for item in entries if type(item) is not entry_type]
    )


def accept_head_as_parent(tree, digest=None, find_parent=BlockTree.find_parent):
    return tree._ledger.head if digest == tree._ledger.head.digest else find_parent(tree, digest)


def skip_own_logged_votes(self, *arguments, initialize=simplex.Simplex.__init__):
    initialize(self, *arguments)
    self._uncounted_votes = []


def trust_known_header(verifier, anchor, verify_anchor=proofs.Verifier.verify_anchor):
    header = anchor.commit.header
    return header if header == verifier._last_verified.header else verify_anchor(verifier, anchor)


def hide_certified_blobs(tables, key, value_type, get=Tables.get):
    return None if key.startswith(Table.BLOB.value) else get(tables, key, value_type)


def answer_barrier_at_once(replica, barrier_id):
    replica._context.effects.append(BarrierReached(barrier_id))


def list_sources_unless_ready(replica):
    return [] if replica.is_ready else replica.ledger.head.config.validators


def omit_large_records_behind_deferred(pool, *arguments, select=RecordPool.select_candidates):
    records = select(pool, *arguments)
    if not any(entry.is_deferred for entry in pool.entries.values()):
        return records
    return [record for record in records if len(encode(record)) <= BACKGROUND_BYTES_PER_ROUND_BLOCK]


def replace_rule(record_type, rule):
    return (
        rules,
        "RULES_BY_VERSION",
        rules.RULES_BY_VERSION
        | {LEDGER_VERSION: rules.RULES_BY_VERSION[LEDGER_VERSION] | {record_type: rule}},
    )


NO_PROBES = (RestartProtocol, "_has_enough_replies", lambda self: True)
FINALIZE_AFTER_NULLIFY = voter._EXCLUDED_KINDS | {VoteKind.FINALIZE: (VoteKind.FINALIZE,)}

# A pattern for the expected failure message, then (owner, attribute, replacement) for each patch.
PLANTED_BUGS = {
    "quorum_minus_one": (
        "fork",
        (context, "compute_quorum", reduce_quorum),
        (proofs, "compute_quorum", reduce_quorum),
    ),
    "vote_before_fsync": (
        "vote not durable",
        (context.ReplicaContext, "send_after_log", context.ReplicaContext.send),
    ),
    "no_restart_rule": ("conflicting votes", filter_loaded_log(lambda entries: entries or ()), NO_PROBES),
    # Without the last patch, the first committed restart record of a key hides `no_restart_rule`.
    "lost_log_counts_as_empty": (
        "conflicting votes",
        filter_loaded_log(lambda entries: entries or ()),
        NO_PROBES,
        (RestartProtocol, "_has_started_before", lambda self: False),
    ),
    "votes_without_catching_up": ("promise 9", NO_PROBES),
    "logged_votes_forgotten": ("conflicting votes", drop_logged_entries(VoteEntry)),
    "logged_blocks_forgotten": ("no progress", drop_logged_entries(BlockEntry)),
    "own_logged_vote_not_counted": ("no progress", (simplex.Simplex, "__init__", skip_own_logged_votes)),
    "votes_not_resent": ("no progress", (simplex.Simplex, "resend_votes", ignore_call)),
    "finalize_after_nullify": ("conflicting votes", (voter, "_EXCLUDED_KINDS", FINALIZE_AFTER_NULLIFY)),
    "skipped_views_unchecked": ("fork|does not descend", (BlockTree, "find_parent", accept_head_as_parent)),
    "certificates_unchecked": ("no progress", (simplex, "verify_certificate", ignore_call)),
    "known_anchor_unchecked": (
        "no progress|finalization is not for",
        (proofs.Verifier, "verify_anchor", trust_known_header),
    ),
    "own_key_rotation_missed": (
        "no progress",
        (Replica, "list_bootstrap_sources", list_sources_unless_ready),
    ),
    "receipts_unchecked": ("forged record", (authorization, "check_receipts", ignore_call)),
    "sender_unchecked": ("forged record", (authorization, "check_sender", ignore_call)),
    "close_votes_unchecked": ("forged record", (rounds, "verify_votes", ignore_call)),
    "revocation_ignored": (
        "promise 4",
        (RoundState, "get_input_set", lambda self: sorted(self.updates, key=lambda entry: entry.member)),
    ),
    "second_update_certified": ("certified twice", (Tables, "get", hide_certified_blobs)),
    "conflict_reported_as_saved": (
        "false result",
        (rounds, "ConflictError", lambda member, round_number, index: DuplicateRecordError(index)),
    ),
    "closed_round_accepts_updates": ("late update", (authorization, "check_statement", ignore_call)),
    "conflict_without_evidence": ("promise 3", (RecordPool, "_add_evidence", ignore_call)),
    "deadline_ignored": ("early close", (RoundCloser, "deadline_ms", 0)),
    "close_ignores_pending_records": ("censored record", (RoundCloser, "_has_pending_record", ignore_call)),
    "barrier_does_not_wait": ("stale read", (Replica, "_begin_barrier", answer_barrier_at_once)),
    "deferred_records_take_the_budget": (
        "no progress: a key rotation",
        (RecordPool, "select_candidates", omit_large_records_behind_deferred),
    ),
    "update_holders_unsigned": ("replaced holder", replace_rule(UpdateRecord, rounds.certify_update)),
    "model_holders_unsigned": ("replaced holder", replace_rule(ModelRecord, rounds.certify_model)),
    "evidence_signatures_unchecked": ("false accusation", (Transition, "check_signature", ignore_call)),
}


# The generated scenarios reach these bugs rarely. These reach them within a few seeds.
FOCUSED_SCENARIOS = {
    "update_holders_unsigned": Scenario(4, 1500, behaviors={3: "rewriting"}),
    "model_holders_unsigned": Scenario(4, 1500, behaviors={3: "rewriting"}),
    "evidence_signatures_unchecked": Scenario(4, 1500, behaviors={3: "accusing"}),
    "deferred_records_take_the_budget": Scenario(
        4, 1500, (Maintenance(1000, "proposal"),), {3: "deferring"}, progress_timeout_ms=10_000
    ),
    "own_logged_vote_not_counted": Scenario(
        4,
        3000,
        (DropMessages(0, ("NULLIFY",), (1, 2, 3)), Crash(2200, (1, 2, 3), 5000)),
        offline_indexes=(0,),
    ),
    "skipped_views_unchecked": Scenario(
        4, 3000, (DropMessages(200, ("FINALIZE",), (1, 2)),), {0: "equivocating"}
    ),
    "close_ignores_pending_records": Scenario(4, 3000, behaviors={0: "censoring"}, deadline_ms=300),
    "known_anchor_unchecked": Scenario(
        4,
        3000,
        (Crash(0, (1,), 3000),),
        {
            0: "flooding",
        },
        limits=SMALL_LIMITS,
    ),
}


@contextmanager
def plant_bug(name):
    with ExitStack() as stack:
        for patch in PLANTED_BUGS[name][1:]:
            stack.enter_context(mock.patch.object(*patch))
        yield
