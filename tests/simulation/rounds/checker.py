"""The checks of what correct machines send, and of what commits. They use records, not the ledger's state."""

import math
from collections import Counter, defaultdict

from msgspec.structs import replace

from fedvault.coordination.view import RoundView
from fedvault.formats import round_records as records
from fedvault.formats.blobs import list_holders
from fedvault.formats.config import MAX_AGGREGATOR_MACHINES
from fedvault.formats.statements import Exclusion, ManifestInput
from fedvault.formats.thresholds import compute_quorum
from tests.simulation.rounds.members import VERDICTS
from tests.simulation.rounds.payloads import compute_rows, describe_model, get_rows
from tests.support.independent_verifier import compute_expected_factors

MAX_READING_BYTES = 128 * 10**6
MIN_OVERDUE_SECONDS = 30
DECIDED_EXCLUSION_SECONDS = 300
MAX_DUPLICATE_RATIO = 0.25
MAX_ENTRIES_PER_ITEM = 8


def count_entries(value):
    """Return the entries of the mutable containers that `value` owns. Messages count as one entry."""
    if isinstance(value, dict | list | set):
        return len(value) + sum(map(count_entries, value.values() if isinstance(value, dict) else value))
    if type(value).__module__.startswith("fedvault.coordination") and not isinstance(value, RoundView):
        names = getattr(value, "__slots__", None) or getattr(value, "__dict__", ())
        return sum(count_entries(getattr(value, name)) for name in names)
    return 0


class Checker:
    """The checker of the rounds' invariants.

    `statements`, `decisions` and `model_records` have what has committed, by round number.
    """

    def __init__(self, simulation):
        self._simulation, self._slices = simulation, simulation.model_geometry.stripes
        self.statements, self.decisions, self.model_records = defaultdict(dict), {}, {}
        self._input_sets, self._unreadable = defaultdict(set), defaultdict(set)
        self._tables, self._aggregator_sets = {}, set()
        # By round number: the time of the close, and the worst rank of a holder that a correct machine chose.
        self._close_times, self._holder_ranks = {0: 0.0}, Counter()
        # `readers` has the organizations by round number and slices.
        self.readers = defaultdict(set)
        # By organization: the slices of updates that it has read.
        self.read_slice_counts = Counter()

    def observe_commit(self, parent, record):
        number = parent.state.round.number
        self._aggregator_sets.add(self._simulation.ledger.head.config.aggregators)
        match record:
            case records.UpdateRecord(signed):
                self.statements[number][signed.statement.member] = signed.statement
                self._input_sets[number].add(signed.statement.member)
            case records.RevocationRecord(revocation) if revocation.round_number not in self._close_times:
                self._input_sets[revocation.round_number].discard(revocation.member)
            case records.CloseRecord():
                self._close_times[number] = self._simulation.clock.now
            case records.ExclusionRecord():
                if number in self.decisions:
                    self._check_late_exclusion(number)
                self._check_exclusion("the ledger", number, record.member)
                self._unreadable[number].add(record.member)
            case records.DecisionRecord(decision):
                assert number not in self.decisions, f"round {number} has a second decision"
                expected = self._compute_outcome(number)
                assert (decision.inputs, decision.excluded) == expected, (
                    f"round {number} has a wrong decision"
                )
                self.decisions[number], self._tables[number] = decision, compute_rows(decision, self._slices)
            case records.ModelRecord(attested):
                assert self._is_expected(attested.manifest), f"round {number} certifies a wrong model"
                self.model_records[number] = record
                if model := attested.manifest.model:
                    rank = self._find_worst_rank(model.blob.header, list_holders(record.receipts))
                    assert rank <= max(self._holder_ranks[number], len(record.receipts) - 1), (
                        f"liars choose the holders of model {number}"
                    )
            case records.OverdueRecord(_, count, votes):
                quorum = compute_quorum(len(parent.config.validators))
                assert len(votes.signers) >= quorum, f"liars alone declare round {number} overdue"
                seconds = self._simulation.clock.now - self._close_times[number]
                assert seconds >= count * MIN_OVERDUE_SECONDS, f"committees grow after only {seconds:.1f} s"
            case records.AbsenceRecord():
                quorum = compute_quorum(len(parent.config.validators))
                assert len(record.votes.signers) >= quorum, f"liars alone declare {record.member} absent"
            case records.AttestationEvidenceRecord() | records.PartitionEvidenceRecord():
                self.check_accusation(record.attestation.member)

    def _compute_outcome(self, number):
        """Return the inputs and exclusions that follow from the whole updates, as docs/arithmetic.md says."""
        simulation, statements, norms, excluded = self._simulation, self.statements[number], {}, []
        for member in sorted(self._input_sets[number]):
            update = simulation.updates[statements[member].blob]
            if member in self._unreadable[number]:
                excluded.append(Exclusion(member, "unreadable"))
            elif update.verdicts:
                excluded.append(Exclusion(member, min(update.verdicts.values(), key=VERDICTS.index)))
            else:
                norms[member] = math.sqrt(math.fsum(update.square_sums))
        weights = [simulation.genesis.config.weights[name] for name in norms]
        factors = compute_expected_factors(simulation.scenario.rule, list(norms.values()), weights)
        return tuple(
            ManifestInput(name, statements[name].fingerprint, weight, factor)
            for name, weight, factor in zip(norms, weights, factors, strict=True)
        ), tuple(excluded)

    def get_table(self, number):
        return self._tables[number]

    def _is_expected(self, manifest):
        genesis, number, model = self._simulation.genesis, manifest.round_number, manifest.model
        if replace(manifest, model=None) != self.decisions.get(number):
            return False
        if number and len(manifest.inputs) < genesis.config.rounds.min_updates:
            return model is None
        return model and model == describe_model(
            genesis, model.blob.header, model.key_generation, self._tables[number]
        )

    def _check_exclusion(self, signer, number, member):
        header = self.statements[number][member].blob.header
        assert self._simulation.faults.is_lost(header, self._slices, math.inf), (
            f"{signer} excludes the readable input of {member}"
        )

    def _check_late_exclusion(self, number):
        """It must end the round, and only after the long timeout."""
        simulation = self._simulation
        assert (
            simulation.ledger.head.state.round.number > number
            and simulation.clock.now >= self._close_times[number] + DECIDED_EXCLUSION_SECONDS
        ), f"an exclusion follows the decision of round {number}"

    def check_accusation(self, member):
        assert member in self._simulation.lying_aggregators, f"evidence accuses the correct {member}"

    def check_rows(self, machine, number, slices, rows):
        assert number in self.decisions, f"{machine} exposes a candidate of the undecided round {number}"
        assert rows == get_rows(self._tables[number], slices), f"{machine} sends wrong rows for {slices}"

    def _check_manifest(self, machine, manifest):
        assert manifest.round_number in self.decisions, f"{machine} exposes the manifest of a candidate"
        assert self._is_expected(manifest), f"{machine} sends a wrong manifest"

    def check_table(self, machine, table):
        self._check_manifest(machine, manifest := table.attested.manifest)
        if manifest.model:
            self.check_rows(machine, manifest.round_number, self._slices, table.hashes)

    def check_report(self, machine, report):
        number, faults = report.round_number, self._simulation.faults
        for item in report.partitions:
            for signed in filter(None, (item.attestation, item.proof)):
                self.check_rows(machine, number, range(item.first_slice, item.end_slice), signed.rows)
            for member in item.unreadable:
                self._check_exclusion(machine, number, member)
                faults.observe_phase(number, "exclusion_signed")
        if report.decision_signature:
            faults.observe_phase(number, "decision_signed")
        if report.signed_manifest:
            self._check_manifest(machine, report.signed_manifest.manifest)
            faults.observe_phase(number, "manifest_signed")

    def check_reads(self, machine, priorities, running):
        """A read starts only while the others with its priority are within the memory bound."""
        slice_bytes = self._simulation.genesis.update_length // len(self._slices)
        totals, largest_started = Counter(), Counter()
        for job, priority in priorities.items():
            totals[priority] += (size := len(job.slices) * slice_bytes)
            if job not in running:
                largest_started[priority] = max(largest_started[priority], size)
        for priority, size in largest_started.items():
            assert totals[priority] - size < MAX_READING_BYTES, (
                f"{machine} reads {totals[priority]} bytes at once"
            )

    def observe_read(self, machine, job):
        self.readers[job.statement.round_number, job.slices].add(machine.member)
        self.read_slice_counts[machine.member] += len(job.slices)
        if machine.is_correct:
            self._simulation.faults.observe_phase(job.statement.round_number, "read")

    def _find_worst_rank(self, header, holders):
        ranking = [node.node_id for node in self._simulation.rank_nodes(header)]
        return max(map(ranking.index, holders))

    def observe_holders(self, machine, header, holders):
        if machine.is_correct:
            self._holder_ranks |= {header.round_number: self._find_worst_rank(header, holders)}

    def check_memory(self, machine, coordinator):
        """A liar can report as any machine of its organization."""
        config, partition_count = coordinator.view.config, len(coordinator.view.partitions)
        item_count = (
            partition_count * len(self._aggregator_sets) * len(config.members) + MAX_AGGREGATOR_MACHINES
        )
        count, limit = count_entries(coordinator), MAX_ENTRIES_PER_ITEM * item_count
        assert count <= limit, f"{machine} keeps {count} entries, expected at most {limit}"

    def check_duplicate_bytes(self):
        counters = self._simulation.counters
        ratio = counters["transferred bytes"] / counters["required bytes"] - 1
        assert ratio <= MAX_DUPLICATE_RATIO, f"duplicate transfers add {ratio:.0%} without a fault"
