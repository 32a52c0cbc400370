"""A ledger with 8 aggregators and a closed round, and the records that can follow."""

from msgspec.structs import replace

from fedvault.aggregation.partitions import plan_partitions
from fedvault.formats.encoding import Tag
from fedvault.formats.round_records import ExclusionRecord, PartitionEvidenceRecord
from fedvault.formats.statements import PartitionClaim
from tests.support.consortium import create_digest
from tests.support.ledger_scenario import Scenario
from tests.unit.ledger.support import MEMBER, commit_updates, get_outcome


class ClosedRound(Scenario):
    """A ledger whose round 1 is closed. `committee` has the first committee, and `outsiders` the others."""

    def __init__(self):
        super().__init__(8, aggregator_count=8, slice_count=8)
        self.updates = commit_updates(self.consortium, self.ledger, self.config.trainers)
        self.commit(self.consortium.create_close(self.ledger.head))
        self.committee = sorted(self.list_committees()[0])
        self.outsiders = sorted(set(self.config.aggregators) - set(self.committee))

    def list_committees(self):
        partitions = plan_partitions(
            self.consortium.genesis, self.config, self.state.absent_aggregators, self.state.overdue_count
        )
        return [partition.organizations for partition in partitions]

    def get_outcome(self, record):
        return get_outcome(self.ledger, record)

    def sign(self, tag, value, signers=None):
        return self.consortium.sign_as_aggregators(self.ledger.head, tag, value, signers and sorted(signers))

    def create_manifest(self):
        return self.consortium.create_manifest(self.ledger.head)

    def create_decision(self, manifest=None, signers=None):
        return self.consortium.create_decision(self.ledger.head, manifest, signers and sorted(signers))

    def create_exclusion(self, signers=None):
        return ExclusionRecord(1, MEMBER, self.sign(Tag.EXCLUSION, (1, MEMBER), signers))

    def create_absence(self, member, signers=None):
        return self.consortium.create_absence(self.ledger.head, member, signers)

    def create_model(self, manifest=None, signers=None):
        record = self.consortium.create_model(self.ledger.head, manifest)
        attestations = self.sign(Tag.ATTESTATION, record.attested.manifest, signers)
        record = replace(record, attested=replace(record.attested, attestations=attestations))
        return self.consortium.sign_holders(self.ledger.head, record)

    def create_claim(self):
        header = self.create_manifest().model.blob.header
        return PartitionClaim(header, 0, self.state.decision.digest, 0, 1, create_digest("rows"))

    def create_evidence(self, claim, attested_claim, witnesses=None):
        """Accuse the committee's last member, which has signed `attested_claim`."""
        (attestation,) = self.sign(Tag.PARTITION, attested_claim, self.committee[-1:])
        signatures = self.sign(Tag.PARTITION, claim, witnesses)
        return PartitionEvidenceRecord(claim, signatures, attested_claim.rows_hash, attestation)
