"""Deliberate bugs in the round and in transfers. Each has a scenario that exposes it under every seed."""

import math
from dataclasses import replace
from typing import NamedTuple

from fedvault.aggregation.partitions import Partition, plan_partitions
from fedvault.coordination import board, inputs, overdue, view
from fedvault.coordination.coordinator import Coordinator
from fedvault.coordination.measurements import assess_input
from fedvault.coordination.tally import Agreement, Tally
from fedvault.formats.config import LEDGER_VERSION
from fedvault.formats.encoding import Tag
from fedvault.formats.round_records import ExclusionRecord
from fedvault.ledger import rules
from fedvault.ledger.access import authorization
from fedvault.ledger.storage.model_holders import rank_model_nodes
from fedvault.ledger.training import decisions, evidence
from fedvault.ledger.transition import Transition
from fedvault.transfers.model_routes import ModelRoutes
from fedvault.transfers.scheduler import Job, Scheduler
from tests.simulation.rounds.faults import LoseInput, Revoke, StoreOutage
from tests.simulation.rounds.ledger import RoundConsortium
from tests.simulation.rounds.scenario import ONE_SLICE, SETTINGS, SMALL, Scenario, Setting, list_ring

LARGE = Setting(8, (1,) * 5, 15_000_000)
SIX = Setting(8, (1,) * 6, 160_000)
FORGERY = Scenario(SMALL, lying_aggregators=(0, 1), lies={"records": ("forged",)})
LATE_REVOCATION = Scenario(SMALL, (Revoke("decision_signed", 0.5, 7),), close_delay_seconds=3)


class PlantedBug(NamedTuple):
    """A deliberate bug that the checker must find.

    `expected` is a part of the failure's message. Each of `patches` is (owner, attribute name, value).
    """

    expected: str
    scenario: Scenario
    patches: tuple


def create_bug(expected, scenario, *patches):
    return PlantedBug(expected, scenario, patches)


def ignore_call(*arguments):
    return None


def convert_result(owner, name, convert):
    original = getattr(owner, name)
    return owner, name, lambda *arguments, **options: convert(original(*arguments, **options))


def skip_signature_check(module, skipped_tag, check=authorization.check_aggregator_signatures):
    def check_other_tags(genesis, config, tag, *arguments):
        if tag != skipped_tag:
            check(genesis, config, tag, *arguments)

    return module, "check_aggregator_signatures", check_other_tags


def create_lie_scenario(**lies):
    return Scenario(SMALL, lying_aggregators=(0, 1), lies={field: (lie,) for field, lie in lies.items()})


def keep_first_rows(self, job, rows, now, add_rows=Coordinator.add_rows):
    add_rows(self, job, vars(self).setdefault("first_rows", {}).setdefault(job.slices, rows), now)


def keep_all_partitions(self, sender, report, add_report=board.ReportBoard.add_report):
    vars(self).setdefault("all_partitions", {}).update({item.first_slice: item for item in report.partitions})
    add_report(self, sender, report)


def accept_late_exclusion(transition, record):
    if not transition.state.decision:
        decisions.apply_exclusion(transition, record)


def forget_failed_source(self, job, source, *arguments, record_failure=Scheduler.record_failure, **options):
    record_failure(self, job, source, *arguments, **options)
    job.tried.remove(source)


def accept_any_proof(self, rows=Agreement.rows.func):
    return next((proof.rows for proof in self.forwarded), rows(self))


def find_first_holder():
    """While this holder of model 0 stalls, a liar's other holders finish first."""
    genesis = RoundConsortium(Scenario(SMALL)).genesis
    return rank_model_nodes(genesis.config, genesis.consortium_id, 0)[0]


def end_started_jobs(result):
    return result._replace(ended=[job for job, _ in result.started[:1]])


SMALL_THRESHOLD = (
    board,
    "Tally",
    lambda partition, threshold, *others: Tally(partition, threshold - 1, *others),
)
# With the standbys in the tally, the order of the reports would decide whether a correct pair agrees first.
MAJORITY_OF_ACTIVE = (
    board,
    "Tally",
    lambda partition, threshold, *others: Tally(
        Partition(partition.slices, partition.committee[:threshold]), threshold - 1, *others
    ),
)
LATE_EXCLUSION_RULES = rules.RULES_BY_VERSION | {
    LEDGER_VERSION: rules.RULES_BY_VERSION[LEDGER_VERSION] | {ExclusionRecord: accept_late_exclusion}
}

PLANTED_BUGS = {
    "rows_precede_the_decision": create_bug(
        "exposes a candidate",
        LATE_REVOCATION,
        (
            Coordinator,
            "get_published_rows",
            lambda self, slices: self._rows.get((self._decision_digest, slices)),
        ),
        (view.RoundView, "create_claim", lambda self, slices, rows: rows),
    ),
    "manifest_precedes_the_decision": create_bug(
        "exposes the manifest",
        LATE_REVOCATION,
        (Coordinator, "_manifest", property(lambda self: self._decision)),
    ),
    "rows_of_an_earlier_candidate": create_bug(
        "sends wrong rows", LATE_REVOCATION, (Coordinator, "add_rows", keep_first_rows)
    ),
    "two_attestations_suffice": create_bug(
        "sends a wrong manifest", create_lie_scenario(attestation="wrong_rows"), SMALL_THRESHOLD
    ),
    "two_measurements_suffice": create_bug(
        "wrong decision", create_lie_scenario(measurements="wrong_norm"), MAJORITY_OF_ACTIVE
    ),
    "verdict_needs_all_partitions": create_bug(
        "wrong decision",
        Scenario(SMALL, senders={7: "invalid_slice"}),
        (
            board,
            "assess_input",
            lambda parts: assess_input([item for item in parts if not item.verdict] or parts),
        ),
    ),
    "decision_signatures_unchecked": create_bug(
        "wrong decision", FORGERY, skip_signature_check(authorization, Tag.DECISION)
    ),
    "model_signatures_unchecked": create_bug(
        "certifies a wrong model", FORGERY, skip_signature_check(authorization, Tag.ATTESTATION)
    ),
    "exclusion_signatures_unchecked": create_bug(
        "the ledger excludes the readable", FORGERY, skip_signature_check(authorization, Tag.EXCLUSION)
    ),
    "witnesses_unchecked": create_bug(
        "accuses the correct", FORGERY, skip_signature_check(evidence, Tag.PARTITION)
    ),
    "absence_votes_unchecked": create_bug(
        "liars alone declare", FORGERY, (decisions, "verify_quorum", ignore_call)
    ),
    "exclusion_after_the_decision": create_bug(
        "follows the decision", FORGERY, (rules, "RULES_BY_VERSION", LATE_EXCLUSION_RULES)
    ),
    "second_decision": create_bug(
        "second decision", Scenario(SMALL), (Transition, "check_unique", ignore_call)
    ),
    "unsorted_signatures": create_bug(
        "the ledger refuses",
        Scenario(SMALL),
        convert_result(view.RoundView, "collect_signatures", lambda result: result and result[::-1]),
    ),
    "first_failure_excludes": create_bug(
        "excludes the readable",
        Scenario(SMALL, (LoseInput("open", 0, 7, 5),)),
        (inputs, "UNREADABLE_SECONDS", 0),
    ),
    "committees_do_not_grow": create_bug(
        "no progress",
        Scenario(
            SETTINGS["members"], down_members=list_ring(SETTINGS["members"])[:3], progress_timeout_seconds=30
        ),
        (view, "plan_partitions", lambda genesis, config, *growth: plan_partitions(genesis, config)),
    ),
    "exclusion_timeout_shortens": create_bug(
        "excludes the readable",
        Scenario(ONE_SLICE, (StoreOutage("open", 0, 22), LoseInput("open", 20, 7, 10))),
        (inputs, "RECOVERY_SECONDS", 0),
    ),
    "peers_are_not_asked": create_bug(
        "no progress",
        Scenario(
            SMALL, (LoseInput("open", 0, 7, readers=(1, 2)),), down_members=(0,), progress_timeout_seconds=40
        ),
        (view.RoundView, "list_peers", lambda *_: []),
    ),
    "rounds_are_never_overdue": create_bug(
        "no progress",
        Scenario(SIX, idle_aggregators=list_ring(SIX)[:3], progress_timeout_seconds=45),
        (overdue.OverdueTimer, "find_due_report", ignore_call),
    ),
    "rounds_are_overdue_at_once": create_bug(
        "committees grow after only",
        Scenario(SIX, lying_aggregators=(0,), lies={"overdue": ("early",)}, round_count=2),
        (overdue, "compute_overdue_seconds", lambda *_: 0),
    ),
    "overdue_votes_unchecked": create_bug(
        "liars alone declare round",
        Scenario(SIX, lying_aggregators=(0,), lies={"overdue": ("forged",)}),
        (decisions, "verify_quorum", ignore_call),
    ),
    "forwarded_signatures_unchecked": create_bug(
        "sends a wrong manifest",
        create_lie_scenario(proof="wrong_rows"),
        (Agreement, "rows", property(accept_any_proof)),
    ),
    "holder_approvals_unchecked": create_bug(
        "liars choose the holders",
        replace(
            create_lie_scenario(holders="worst_ranked"),
            lying_nodes=(find_first_holder(),),
            reply_faults=("stall",),
        ),
        skip_signature_check(authorization, Tag.SUBSTITUTE_HOLDERS),
    ),
    "invented_partitions_are_kept": create_bug(
        "entries, expected at most",
        create_lie_scenario(partitions="invented"),
        (board.ReportBoard, "add_report", keep_all_partitions),
    ),
    "unbounded_reads": create_bug(
        "bytes at once",
        Scenario(LARGE, arrival_seconds=0),
        (inputs, "MAX_READING_BYTES", 10**12),
    ),
    "measurements_are_forgotten": create_bug(
        "reads the same slices", Scenario(SMALL), (inputs.InputTable, "add_measurement", ignore_call)
    ),
    "window_is_ignored": create_bug(
        "exceeds its window", Scenario(LARGE, round_count=0), (Scheduler, "_has_window", lambda *_: True)
    ),
    "no_deadline": create_bug(
        "no deadline",
        Scenario(SMALL),
        convert_result(Scheduler, "poll", lambda result: result._replace(deadline=math.inf)),
    ),
    "job_is_not_added": create_bug("has lost a job", Scenario(SMALL), (Scheduler, "add_job", ignore_call)),
    "job_never_ends": create_bug(
        "has lost a job",
        Scenario(SMALL),
        convert_result(Scheduler, "poll", lambda result: result._replace(ended=[])),
    ),
    "job_ends_early": create_bug(
        "can still complete", Scenario(SMALL), convert_result(Scheduler, "poll", end_started_jobs)
    ),
    "failed_source_is_retried": create_bug(
        "repeats the transfer",
        Scenario(SMALL, (LoseInput("open", 0, 7, 5),)),
        (Scheduler, "record_failure", forget_failed_source),
    ),
    "every_source_is_asked": create_bug(
        "duplicate transfers",
        Scenario(SMALL),
        (Job, "has_late_hedge", property(lambda job: len(job.completed) < job.required_count)),
    ),
    "relay_lacks_a_slice": create_bug(
        "does not relay slice",
        Scenario(SETTINGS["five"], round_count=0),
        convert_result(ModelRoutes, "list_relayed_slices", lambda slices: slices[:-1]),
    ),
    "route_omits_a_slice": create_bug(
        "assembles a wrong model",
        Scenario(SMALL),
        convert_result(ModelRoutes, "order_slices", lambda order: order[1:]),
    ),
}
