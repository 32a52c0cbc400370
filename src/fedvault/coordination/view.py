"""A round as one aggregator machine sees it at one head of the ledger."""

from collections.abc import Mapping
from functools import cached_property

from blake3 import blake3

from fedvault.aggregation.partitions import Machine, Partition, plan_partitions
from fedvault.formats.blobs import MODEL_MEMBER, BlobHeader
from fedvault.formats.encoding import Tag
from fedvault.formats.genesis import Genesis
from fedvault.formats.statements import MemberSignature, MemberSignatures, PartitionClaim
from fedvault.ledger.authorization import is_signed_by_aggregator
from fedvault.ledger.executor import ChainHead
from fedvault.ledger.rounds import is_round_complete


class RoundView:
    """The facts that follow from `head`. Governance can change the partitions within a round."""

    def __init__(self, genesis: Genesis, machine: Machine, head: ChainHead) -> None:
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
        self.partitions = plan_partitions(genesis, self.config, self.state.absent_aggregators)
        self.first_committee = self.partitions[0].committee
        self.own_partitions = [item for item in self.partitions if machine in item.committee]
        self.model_header = BlobHeader(
            self.round.round_id, MODEL_MEMBER, self.definition.model_shape, self.round_config.storage.code
        )
        self.model_key_generation = self.round_config.get_group_key("models").generation

    @cached_property
    def audiences(self) -> dict[Machine, list[Partition]]:
        """The own partitions that each machine needs reports of. The first committee needs all."""
        audiences = dict.fromkeys(self.first_committee, self.own_partitions)
        for partition in self.own_partitions:
            for machine in partition.committee:
                if machine not in self.first_committee:
                    audiences.setdefault(machine, []).append(partition)
        return audiences

    def get_standby_rank(self, partition: Partition) -> int | None:
        """Return the number of standbys that precede this machine, or None if it is active."""
        rank = partition.committee.index(self.machine) - self.threshold
        return rank if rank >= 0 else None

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
