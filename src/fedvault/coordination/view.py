"""A round as one aggregator machine sees it at one head of the ledger."""

from collections.abc import Mapping
from functools import cached_property

from blake3 import blake3

from fedvault.aggregation.partitions import Machine, Partition, compute_committee_size, plan_partitions
from fedvault.coordination.resignations import reorder_committees
from fedvault.formats.aggregator_requests import (
    SQUARE_SUM_BYTES,
    AttestedRows,
    InputMeasurement,
    PartitionAttestation,
)
from fedvault.formats.blobs import MODEL_MEMBER, BlobHeader
from fedvault.formats.encoding import Tag, decode, encode
from fedvault.formats.genesis import Genesis
from fedvault.formats.round_ids import RoundId
from fedvault.formats.round_records import FailureReason
from fedvault.formats.statements import MemberSignature, MemberSignatures, PartitionClaim
from fedvault.ledger.access.authorization import is_signed_by_aggregator
from fedvault.ledger.executor import ChainHead
from fedvault.ledger.storage.model_holders import ModelHolders
from fedvault.ledger.training.rounds import is_round_complete
from fedvault.masking.rounds import MaskParameters


class RoundView:
    """The facts that follow from `head`. Governance can change the partitions within a round.

    In a masked round, the `resigned` machines are the last standbys of their committees.
    """

    def __init__(
        self, genesis: Genesis, machine: Machine, head: ChainHead, resigned: frozenset[Machine] = frozenset()
    ) -> None:
        self.head, self.is_masked = head, head.state.masked_round is not None
        self.resigned = resigned if self.is_masked else frozenset()
        self.genesis, self.machine, self.definition = genesis, machine, genesis.get_definition(head.config)
        self.state, self.config, self.round_config = head.state, head.config, head.round_config
        self.round, self.threshold = head.state.round, head.config.aggregator_threshold
        self.is_closed = self.round.phase == "closed"
        # A complete round almost always closes unchanged, so its decision is prepared before the close.
        self.is_final = self.is_closed or is_round_complete(self.round, self.round_config, self.config)
        self.members = tuple(
            entry.member
            for entry in self.round.get_input_set()
            if entry.member not in self.round.unreadable_members
        )
        self.has_begun = self.is_final or bool(self.members)
        self._plan = plan_partitions(
            genesis, self.config, self.state.absent_aggregators, self.state.overdue_count
        )
        self.partitions = reorder_committees(
            self._plan, self.resigned, compute_committee_size(self.threshold)
        )
        self.first_committee = self.partitions[0].committee
        self.own_partitions = [item for item in self.partitions if machine in item.committee]
        self.model_header = BlobHeader(
            self.round.round_id, MODEL_MEMBER, self.definition.model_shape, self.round_config.storage.code
        )
        self.input_shape = self.definition.masked_shape if self.is_masked else self.definition.update_shape
        self.slice_bytes = self.input_shape.length // self.input_shape.slice_count
        self.model_key_generation = self.round_config.get_group_key("models").generation

    @cached_property
    def mask_parameters(self) -> MaskParameters:
        assert self.state.masked_round, "only a masked round has these parameters"
        return MaskParameters.from_round(self.genesis, self.round_config, self.state.masked_round)

    @cached_property
    def audiences(self) -> dict[Machine, list[int]]:
        """The indexes of the own partitions that each machine needs. The first committee needs all."""
        audiences = {machine: list(range(len(self.own_partitions))) for machine in self.first_committee}
        for index, partition in enumerate(self.own_partitions):
            for machine in partition.committee:
                if machine not in self.first_committee:
                    audiences.setdefault(machine, []).append(index)
        return audiences

    @cached_property
    def active_partitions(self) -> list[Partition]:
        return [item for item in self.own_partitions if self.machine in item.committee[: self.threshold]]

    @cached_property
    def planned_slice_count(self) -> int:
        """The slices in which this machine is active without any resignation."""
        return sum(
            len(item.slices) for item in self._plan if self.machine in item.committee[: self.threshold]
        )

    @cached_property
    def machines(self) -> set[Machine]:
        return {machine for partition in self.partitions for machine in partition.committee}

    @cached_property
    def ranked_partitions(self) -> list[Partition]:
        """The own partitions, the active ones first."""
        return sorted(self.own_partitions, key=lambda item: item.committee.index(self.machine))

    @cached_property
    def neighbors(self) -> set[Machine]:
        """The machines of the own partitions, this one included."""
        return {machine for partition in self.own_partitions for machine in partition.committee}

    @cached_property
    def active_neighbors(self) -> set[Machine]:
        """Those that are active in any partition."""
        committees = (item.committee[: self.threshold] for item in self.partitions)
        return {machine for committee in committees for machine in committee} & self.neighbors

    @cached_property
    def _inputs_digest(self) -> bytes:
        return blake3(encode(self.members)).digest()

    @cached_property
    def model_holders(self) -> ModelHolders:
        return ModelHolders(
            self.config, self.round_config.storage, self.genesis.consortium_id, self.round.round_id
        )

    def list_peers(self, slice_index: int) -> list[Machine]:
        """Return the other machines of the slice's committee."""
        partition = next(item for item in self.partitions if slice_index in item.slices)
        return [machine for machine in partition.committee if machine != self.machine]

    def get_standby_rank(self, partition: Partition) -> int | None:
        """Return the number of standbys that precede this machine, or None if it is active."""
        rank = partition.committee.index(self.machine) - self.threshold
        return rank if rank >= 0 else None

    def encode_measurements(self, measurements: Mapping[str, InputMeasurement]) -> bytes:
        return self._inputs_digest + encode([measurements[member] for member in self.members])

    def decode_measurements(self, rows: bytes) -> list[InputMeasurement]:
        """Raise InvalidInputError for malformed `rows`. Agreed ones are those of a correct machine."""
        return decode(rows[len(self._inputs_digest) :], list[InputMeasurement])

    def replace_measurements(self, rows: bytes, measurements: list[InputMeasurement]) -> bytes:
        return rows[: len(self._inputs_digest)] + encode(measurements)

    def has_inputs_of(self, measurements: PartitionAttestation | AttestedRows) -> bool:
        return measurements.rows.startswith(self._inputs_digest)

    def create_measurement_claim(self, slices: range, rows: bytes) -> tuple[RoundId, int, int, bytes]:
        return self.round.round_id, slices.start, slices.stop, blake3(rows).digest()

    def encode_rows(self, table_rows: bytes, square_sum: int) -> bytes:
        """Return what a machine attests of a partition."""
        return table_rows + square_sum.to_bytes(SQUARE_SUM_BYTES) if self.is_masked else table_rows

    def decode_rows(self, rows: bytes) -> tuple[bytes, int]:
        """Return the arguments of `encode_rows`."""
        if not self.is_masked:
            return rows, 0
        return rows[:-SQUARE_SUM_BYTES], int.from_bytes(rows[-SQUARE_SUM_BYTES:])

    def create_failure_claim(self, reason: FailureReason) -> tuple[RoundId, bytes, FailureReason]:
        assert self.state.decision, "only a decided round can fail"
        return self.round.round_id, self.state.decision.digest, reason

    def create_claim(self, slices: range, rows: bytes) -> PartitionClaim:
        assert self.state.decision, "only a decided round has attestations"
        digest, rows_hash = self.state.decision.digest, blake3(rows).digest()
        return PartitionClaim(
            self.model_header, self.model_key_generation, digest, slices.start, slices.stop, rows_hash
        )

    def is_signed_by(self, member: str, tag: Tag, value: object, signature: bytes) -> bool:
        return is_signed_by_aggregator(self.genesis, self.config, member, tag, value, signature)

    def collect_signatures(
        self, tag: Tag, value: object, signatures: Mapping[str, bytes | None]
    ) -> MemberSignatures | None:
        """Return the threshold of the valid ones among `signatures`, which are by member.

        The own one takes precedence, because only an attester may publish the model.
        """
        valid = []
        for member in sorted(signatures, key=lambda name: (name != self.machine.organization, name)):
            if (signature := signatures[member]) and self.is_signed_by(member, tag, value, signature):
                valid.append(MemberSignature(member, signature))
            if len(valid) == self.threshold:
                return tuple(sorted(valid, key=lambda item: item.member))
        return None
