"""The checks of what correct aggregators send, and of what commits, against the trainers' real updates."""

import numpy as np

from fedvault.formats import round_records as records
from fedvault.formats.blobs import get_parts
from fedvault.shards.codec import decode_stripes
from fedvault.shards.hashes import verify_shard, verify_table
from tests.simulation.rounds.masked.scenario import TRAINER_KINDS
from tests.simulation.rounds.masked.trainer import DELTA_DEVIATION
from tests.support.masked_words import assert_model_is_mean

MIN_SEED_WAIT_SECONDS = 300
# An input has at most twice the bound, which is twice a correct norm, rounded up by at most 1/16.
MAX_NORM_RATIO = 4.4


class Checker:
    """`statements` and `deltas` are by round and member. `model` has the latest model's elements."""

    def __init__(self, simulation):
        self._simulation, self._scenario = simulation, simulation.scenario
        self.parameters, self.decisions, self.statements, self.deltas = {}, {}, {}, {}
        self._decision_times, self.model = {}, None

    def check_report(self, name, report):
        number, failure = report.round_number, self._scenario.failure
        if report.signed_manifest or any(item.attestation or item.proof for item in report.partitions):
            assert number in self.decisions, f"{name} exposes a model of the undecided round {number}"
        if report.signed_manifest and number:
            assert not failure, f"{name} signs a manifest in a round that must fail"
        if report.signed_failure:
            assert report.signed_failure.reason == failure, f"{name} signs a false failure"
            seconds = self._simulation.read_clock() - self._decision_times[number]
            assert failure != "missing_seed" or seconds >= MIN_SEED_WAIT_SECONDS, f"{name} fails too early"

    def _check_decision(self, decision):
        number, kinds = decision.round_number, self._simulation.trainer_kinds
        members = [member for key, member in self.statements if key == number and kinds[member] != "revoking"]
        assert sorted(members) == sorted(item.member for item in (*decision.inputs, *decision.excluded))
        reasons = {item.member: item.reason for item in decision.excluded}
        for member in members:
            # Only a round without earlier norms excludes an oversized update. A later one has it clipped.
            expected = (
                "over_bound"
                if kinds[member] == "oversized" and number == 1
                else TRAINER_KINDS.get(kinds[member])
            )
            is_permitted = kinds[member] == "oversized" and reasons.get(member) == "over_bound"
            assert reasons.get(member) == expected or is_permitted, f"round {number} has a wrong decision"

    def _read_model(self, record):
        simulation, blob = self._simulation, record.attested.manifest.model.blob
        cipher, shape = simulation.keyring.create_model_cipher(blob.header), blob.header.size
        stored = [
            simulation.nodes[item.node_id].shards[blob, index] for index, item in enumerate(record.receipts)
        ]
        table = verify_table(simulation.genesis.consortium_id, blob, stored[0][0])
        shards = [
            verify_shard(table, index, cipher.geometry.stripes, item[1]) for index, item in enumerate(stored)
        ]
        payload = bytearray(shape.length)
        decode_stripes(cipher, shards, lambda stripe: get_parts(payload, shape.locate_slice(stripe)))
        return np.frombuffer(payload, "<f4", offset=shape.header_bytes)

    def _check_model(self, record):
        number, parent = record.attested.manifest.round_number, self.model
        self.model, inputs = self._read_model(record), record.attested.manifest.inputs
        if number:
            assert not self._scenario.failure, f"round {number} certifies a model, and must fail"
            deltas = [
                self.deltas[number, item.member].astype(np.float64) * item.clip_factor for item in inputs
            ]
            assert max(map(np.std, deltas)) <= MAX_NORM_RATIO * DELTA_DEVIATION, "an input is oversized"
            weights = [item.weight for item in inputs]
            assert_model_is_mean(self.model, parent, deltas, weights, self.parameters[number].step)

    def observe_commit(self, record):
        simulation = self._simulation
        if (head := simulation.ledger.head).state.masked_round:
            self.parameters.setdefault(
                head.state.round.number, simulation.consortium.get_mask_parameters(head)
            )
        match record:
            case records.UpdateRecord(signed):
                self.statements[signed.statement.round_number, signed.statement.member] = signed.statement
            case records.DecisionRecord(decision):
                self._check_decision(decision)
                self.decisions[decision.round_number] = decision
                self._decision_times[decision.round_number] = simulation.read_clock()
            case records.ModelRecord():
                assert record.attested.manifest.model, "a round with enough correct trainers has no model"
                self._check_model(record)
            case records.FailureRecord():
                assert record.reason == self._scenario.failure, f"round {record.round_number} fails falsely"
            case records.ExclusionRecord():
                raise AssertionError(f"the readable input of {record.member} is excluded")
            case records.AttestationEvidenceRecord() | records.PartitionEvidenceRecord():
                member = record.attestation.member
                assert simulation.aggregator_kinds[member], f"evidence accuses the correct {member}"
