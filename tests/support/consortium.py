"""A consortium with deterministic keys, and builders of valid records, for tests without processes."""

from functools import cache

from blake3 import blake3
from msgspec.structs import replace

from fedvault.aggregation.partitions import plan_partitions
from fedvault.formats import config as formats
from fedvault.formats import thresholds
from fedvault.formats.blobs import (
    MODEL_MEMBER,
    SEGMENT_ELEMENTS,
    Blob,
    BlobHeader,
    Code,
    Receipt,
    ReceiptClaim,
    list_holders,
)
from fedvault.formats.blocks import CommitProof, QuorumCertificate
from fedvault.formats.encoding import Tag
from fedvault.formats.evaluations import Evaluation, EvaluationRecord
from fedvault.formats.genesis import Genesis
from fedvault.formats.key_records import KeyGenerationRecord
from fedvault.formats.masking import PROJECTION_BYTES, Masking
from fedvault.formats.round_records import (
    AbsenceRecord,
    CloseRecord,
    DecisionRecord,
    FailureRecord,
    MaskedModelRecord,
    MaskedUpdateRecord,
    ModelRecord,
    OverdueRecord,
    Revocation,
    RevocationRecord,
    TimedCloseRecord,
    UpdateRecord,
)
from fedvault.formats.signatures import SigningKey
from fedvault.formats.spec import AdapterSpec, TensorSpec
from fedvault.formats.statements import (
    ApprovedManifest,
    AttestedManifest,
    Exclusion,
    Manifest,
    ManifestInput,
    MaskedProtection,
    MemberSignature,
    PublishedManifest,
    Statement,
    StoredModel,
    ValidatorSignatures,
    sign_statement,
)
from fedvault.ledger.access.group_keys import build_confirmation
from fedvault.ledger.access.readers import list_reader_keys
from fedvault.ledger.chain import Ledger
from fedvault.ledger.storage.model_holders import ModelHolders, rank_model_nodes
from fedvault.ledger.storage.placement import rank_nodes, select_nodes
from fedvault.ledger.tables import Tables
from fedvault.ledger.upgrades import find_next_upgrade
from fedvault.masking.decision import decide_masked_round
from fedvault.masking.rounds import MaskParameters
from fedvault.masking.seeds import hash_seeds, list_released_seeds, select_seeds
from fedvault.shards.keys import derive_encryption_public_key
from tests.support.memory_store import MemoryStore

# The `column_count` of the smallest model that a proposal may mask.
MASKABLE_COLUMN_COUNT = 560
FIRST_CLOSE_MS = 1_800_000_000_000

_keys_by_public_key = {}


def create_digest(*parts):
    return blake3(repr(parts).encode()).digest()


@cache
def get_key(name, key_name):
    key = SigningKey(create_digest(name, key_name))
    _keys_by_public_key[key.public_key] = key
    return key


def create_encryption_key(*parts):
    return derive_encryption_public_key(create_digest(*parts))


def create_round_keys(group, version=2):
    """Return placeholders of the size that a generation of `group` has."""
    return (
        create_encryption_key(group) * formats.ROUND_KEY_COUNT if (group, version) == ("updates", 2) else b""
    )


def create_member(index, node_count=2):
    name = f"member-{index:02}"

    def create_endpoint(key_name, port_offset):
        return formats.Endpoint(
            f"127.0.0.1:{10000 + 10 * index + port_offset}", get_key(name, key_name).public_key
        )

    nodes = tuple(
        formats.StorageNode(
            index * node_count + n, f"{name}-storage-{n}", create_endpoint(f"storage-{n}", 2 + n)
        )
        for n in range(node_count)
    )
    keys = [get_key(name, key_name).public_key for key_name in ("admin", "submit", "client")]
    keys.append(create_encryption_key(name, "decryption"))
    aggregator = formats.Aggregator(
        create_endpoint("aggregator", 1), create_encryption_key(name, "aggregator")
    )
    return formats.Member(
        name, f"region-{index % 6}", index + 1, *keys, create_endpoint("validator", 0), nodes, aggregator
    )


def create_inspector(index):
    name = f"inspector-{index}"
    endpoint = formats.Endpoint(f"127.0.0.1:{9000 + index}", get_key(name, "inspector").public_key)
    return formats.Inspector(
        name, endpoint, *(get_key(name, item).public_key for item in ("admin", "client"))
    )


def create_seeds(snapshot, member):
    """Return a SeedList for the masked round whose pair seeds agree with the other trainers' lists."""
    context = snapshot.state.masked_round.context
    return b"".join(
        create_digest(context, *sorted((member, peer))) for peer in sorted(snapshot.round_config.trainers)
    )


def create_genesis(
    member_count,
    name="test",
    deadline_seconds=600.0,
    min_updates=None,
    version=formats.LEDGER_VERSION,
    aggregator_count=3,
    slice_count=1,
    privacy="plaintext",
    inspector_count=None,
    allows_erasure=False,
    column_count=4,
    parity_shards=1,
):
    members = tuple(create_member(index) for index in range(member_count))
    min_updates = min_updates or 2 * thresholds.compute_fault_limit(member_count) + 1
    auditor_keys = [get_key("auditor-0", key_name).public_key for key_name in ("admin", "client")]
    auditor_keys.append(create_encryption_key("auditor-0", "decryption"))
    config = formats.Config(
        members=members,
        auditors=(formats.Auditor("auditor-0", *auditor_keys),),
        aggregators=tuple(member.name for member in members[:aggregator_count]),
        aggregator_threshold=min(3, aggregator_count // 2 + 1),
        governance_threshold=thresholds.compute_quorum(member_count),
        rule="clipped_mean",
        update_readers="auditors",
        rounds=formats.RoundParameters(
            deadline_seconds, True, deadline_seconds / 20, min_updates, privacy=privacy
        ),
        storage=formats.StorageParameters(Code(2, parity_shards), 1, parity_shards, 1800.0),
        group_keys=tuple(
            formats.GroupKey(
                group,
                0,
                create_encryption_key(group),
                (),
                version=min(version, 2),
                round_keys=create_round_keys(group, min(version, 2)),
            )
            for group in formats.GROUPS
        ),
        version=version,
    )
    if inspector_count is None:
        inspector_count = 3 if privacy == "masked" else 0
    config = config.replace_tasks(inspectors=tuple(map(create_inspector, range(inspector_count))))
    added_columns = (slice_count - 1) * SEGMENT_ELEMENTS // 4 + column_count - 4
    spec = AdapterSpec("float32", (TensorSpec("layer.lora_A.weight", (4, 4 + added_columns)),), "{}")
    return Genesis(
        version, name, config, spec, 192 + 16 * added_columns, create_digest("model", 0), allows_erasure
    )


class Consortium:
    """Holds every key. `snapshot` arguments are ledger snapshots, such as `ledger.head`."""

    def __init__(self, member_count=4, **options):
        self.genesis = create_genesis(member_count, **options)
        self.consortium_id = self.genesis.consortium_id
        # The Masking and the SeedList of each masked update that was built, by (member, fingerprint).
        self.maskings, self.seeds = {}, {}

    def sign(self, public_key, tag, value):
        return _keys_by_public_key[public_key].sign(tag, self.consortium_id, value)

    def sign_quorum(self, validator_keys, tag, value, signers=None):
        signers = range(thresholds.compute_quorum(len(validator_keys))) if signers is None else signers
        return ValidatorSignatures.from_mapping(
            {i: self.sign(validator_keys[i], tag, value) for i in signers}
        )

    def sign_as_aggregators(self, snapshot, tag, value, members=None):
        """`members` are by default the threshold of the first committee."""
        config = snapshot.config
        if members is None:
            committee = plan_partitions(self.genesis, config)[0].organizations
            signers = [name for name in config.active_aggregators if name in committee]
            members = sorted(signers[: config.aggregator_threshold])
        keys = {name: config.members_by_name[name].aggregator.endpoint.public_key for name in members}
        return tuple(MemberSignature(name, self.sign(keys[name], tag, value)) for name in members)

    def create_blob(self, snapshot, member, fingerprint):
        code = snapshot.round_config.storage.code
        definition = self.genesis.get_definition(snapshot.round_config)
        shape = definition.model_shape if member == MODEL_MEMBER else definition.update_shape
        if member != MODEL_MEMBER and snapshot.state.masked_round:
            shape = definition.masked_shape
        size = 192 if snapshot.round_config.version == 1 else shape
        return Blob(
            BlobHeader(snapshot.state.round.round_id, member, size, code), create_digest("root", fingerprint)
        )

    def create_receipts(self, snapshot, blob, holders=None):
        config, header = snapshot.config, blob.header
        if holders is None:
            ranking = rank_nodes(config, self.consortium_id, header.round_id, header.member)
            if header.is_model and config.version > 2:
                ranking = rank_model_nodes(config, self.consortium_id, header.round_id)
            holders = select_nodes(
                config, snapshot.round_config.storage, (), ranking, header.code.shard_count
            )
        return tuple(
            self.sign_receipt(config.nodes[node_id], ReceiptClaim(blob, index, 0))
            for index, node_id in enumerate(holders)
        )

    def sign_receipt(self, node, claim):
        value = claim.build_signed_value(node.empty_start_count)
        return Receipt(node.node_id, self.sign(node.endpoint.public_key, Tag.RECEIPT, value))

    def sign_statement(self, snapshot, statement, holders=None):
        key = _keys_by_public_key[snapshot.config.members_by_name[statement.member].submit_key]
        return sign_statement(key, self.consortium_id, statement, holders)

    def sign_holders(self, snapshot, record, publisher=None, approvers=None):
        """Return the update or model `record` with a signature of the holders in its receipts.

        If a model's holders need approvals, it gets those of `approvers`, by default of the threshold.
        """
        holders = list_holders(record.receipts)
        if isinstance(record, UpdateRecord):
            return replace(record, signed=self.sign_statement(snapshot, record.signed.statement, holders))
        manifest, attestations = record.attested.manifest, record.attested.attestations
        value, names = (manifest.model.blob, holders), [publisher or attestations[0].member]
        (signature,) = self.sign_as_aggregators(snapshot, Tag.MODEL_HOLDERS, value, names)
        config, storage = snapshot.config, snapshot.round_config.storage
        count = ModelHolders(config, storage, self.consortium_id, manifest.round_id).count_substitutes(
            holders
        )
        if count and config.version > 2:
            approvals = self.sign_as_aggregators(
                snapshot, Tag.SUBSTITUTE_HOLDERS, (manifest.round_id, count), approvers
            )
            return replace(record, attested=ApprovedManifest(manifest, attestations, signature, approvals))
        return replace(record, attested=PublishedManifest(manifest, attestations, signature))

    def sign_as_inspectors(self, snapshot, statement, names=None):
        """`names` are by default a majority of the round's inspectors."""
        inspectors = snapshot.round_config.active_inspectors
        if names is None:
            names = sorted(inspectors)[: thresholds.compute_majority(len(inspectors))]
        keys, claim = {name: get_key(name, "inspector") for name in names}, statement.inspection_claim
        keys |= {name: _keys_by_public_key[item.endpoint.public_key] for name, item in inspectors.items()}
        return tuple(
            MemberSignature(name, keys[name].sign(Tag.INSPECTION, self.consortium_id, claim))
            for name in names
        )

    def get_mask_parameters(self, snapshot):
        return MaskParameters.from_round(self.genesis, snapshot.round_config, snapshot.state.masked_round)

    def create_update_record(self, snapshot, statement, seeds=None):
        """`create_model` releases from `seeds`, the SeedList of a masked `statement`."""
        receipts = self.create_receipts(snapshot, statement.blob)
        signed = self.sign_statement(snapshot, statement, list_holders(receipts))
        if statement.masking is None:
            return UpdateRecord(signed, receipts)
        key = statement.member, statement.fingerprint
        self.maskings[key], self.seeds[key] = statement.masking, seeds or self.seeds.get(key)
        return MaskedUpdateRecord(signed, receipts, self.sign_as_inspectors(snapshot, statement))

    def create_masking(self, snapshot, member, adapter_fingerprint, seeds, norm=2.0**-6, **fields):
        """Return claims that the ledger accepts, but that describe no payload. `fields` replace some."""
        parameters = self.get_mask_parameters(snapshot)
        masking = Masking(
            context=parameters.context,
            norm=norm,
            clip_factor=parameters.select_clip_factor(member, norm) if member in parameters.sizes else 1.0,
            salt=create_digest("salt", adapter_fingerprint),
            seed_hashes=(hash_seeds(seeds),),
            attempt=0,
            projection=bytes(PROJECTION_BYTES),
            adapter_fingerprint=adapter_fingerprint,
        )
        return replace(masking, **fields)

    def create_update(self, snapshot, member, variant=0, fingerprint=None, seeds=None, **masking_fields):
        """In a masked round, `masking_fields` are those of `create_masking`."""
        round_state = snapshot.state.round
        fingerprint = fingerprint or create_digest(round_state.round_id, member, variant)
        blob = self.create_blob(snapshot, member, fingerprint)
        protection, group = bytes(80), "updates"
        if snapshot.state.masked_round:
            seeds = seeds or create_seeds(snapshot, member)
            masking_fields.setdefault("adapter_fingerprint", create_digest("adapter", fingerprint))
            masking = self.create_masking(snapshot, member, seeds=seeds, **masking_fields)
            protection, group = MaskedProtection(protection, masking), "models"
        generation = snapshot.round_config.get_group_key(group).generation
        parent = round_state.parent.fingerprint
        spec_digest = self.genesis.get_definition(snapshot.round_config).spec_digest
        statement = Statement(blob, fingerprint, parent, spec_digest, generation, protection)
        return self.create_update_record(snapshot, statement, seeds)

    def create_revocation(self, snapshot, update, reason="test"):
        statement = update.signed.statement
        revocation = Revocation(statement.round_id, statement.member, statement.fingerprint, reason)
        key = snapshot.config.members_by_name[statement.member].submit_key
        return RevocationRecord(revocation, self.sign(key, Tag.REVOCATION, revocation))

    def create_evaluation(self, snapshot, round_id, member, metrics=(("loss", 1.0),), example_count=1):
        evaluation, key = (
            Evaluation(round_id, member, example_count, metrics),
            snapshot.config.members_by_name[member].submit_key,
        )
        return EvaluationRecord(evaluation, self.sign(key, Tag.EVALUATION, evaluation))

    def create_close(self, snapshot, is_complete=False, times_ms=None):
        """`times_ms` has the time of each signer from validator 0 on; by default of a quorum."""
        epoch, round_id, keys = (
            snapshot.state.epoch,
            snapshot.state.round.round_id,
            snapshot.config.validator_keys,
        )
        value = (epoch, round_id, is_complete)
        if snapshot.config.version == 1:
            return CloseRecord(round_id, epoch, is_complete, self.sign_quorum(keys, Tag.CLOSE, value))
        if times_ms is None:
            times_ms = [FIRST_CLOSE_MS + 600_000 * snapshot.state.round.number] * thresholds.compute_quorum(
                len(keys)
            )
        resume_count = snapshot.state.resumed_rounds.count(round_id)
        suffix = [resume_count] if resume_count else []
        votes = {
            index: (self.sign(keys[index], Tag.CLOSE, (*value, time_ms, *suffix)), time_ms)
            for index, time_ms in enumerate(times_ms)
        }
        return TimedCloseRecord.from_votes(round_id, epoch, is_complete, votes)

    def create_manifest(self, snapshot, verdicts=None):
        """`verdicts` maps members to the reasons that a masked round's committees have measured."""
        round_state, config = snapshot.state.round, snapshot.round_config
        inputs = tuple(
            ManifestInput(entry.member, entry.fingerprint, config.weights[entry.member], 1.0)
            for entry in round_state.get_input_set()
            if entry.member not in round_state.unreadable_members
        )
        excluded = tuple(Exclusion(member, "unreadable") for member in round_state.unreadable_members)
        method = config.rule
        if snapshot.state.masked_round:
            maskings = {item.member: self.maskings[item.member, item.fingerprint] for item in inputs}
            parameters = self.get_mask_parameters(snapshot)
            decision = decide_masked_round(round_state, config, parameters, maskings, verdicts or {})
            method, inputs, excluded = decision.method, decision.inputs, decision.excluded
        model, parent = None, round_state.parent and round_state.parent.fingerprint
        if parent is None or config.has_required_updates([item.member for item in inputs]):
            fingerprint = create_digest("model", round_state.round_id)
            blob = self.create_blob(snapshot, MODEL_MEMBER, fingerprint)
            model = StoredModel(fingerprint, blob, config.get_group_key("models").generation)
        return Manifest(round_state.round_id, parent, method, inputs, excluded, model)

    def create_decision(self, snapshot, manifest=None, signers=None):
        decision = replace(manifest or self.create_manifest(snapshot), model=None)
        return DecisionRecord(decision, self.sign_as_aggregators(snapshot, Tag.DECISION, decision, signers))

    def create_absence(self, snapshot, member, signers=None):
        epoch, round_id = snapshot.state.epoch, snapshot.state.round.round_id
        keys, value = snapshot.config.validator_keys, (epoch, round_id, member)
        return AbsenceRecord(round_id, member, self.sign_quorum(keys, Tag.ABSENCE, value, signers))

    def create_overdue(self, snapshot, count=None, signers=None):
        state, keys = snapshot.state, snapshot.config.validator_keys
        fields = state.round.round_id, count or state.overdue_count + 1
        return OverdueRecord(*fields, self.sign_quorum(keys, Tag.OVERDUE, (state.epoch, *fields), signers))

    def create_model(self, snapshot, manifest=None):
        manifest = manifest or self.create_manifest(snapshot)
        attested = AttestedManifest(manifest, self.sign_as_aggregators(snapshot, Tag.ATTESTATION, manifest))
        if manifest.model is None:
            return ModelRecord(attested, ())
        receipts = self.create_receipts(snapshot, manifest.model.blob)
        if manifest.norms is None:
            return self.sign_holders(snapshot, ModelRecord(attested, receipts))
        seeds = self.release_seeds(snapshot, manifest)
        return self.sign_holders(snapshot, MaskedModelRecord(attested, receipts, seeds))

    def release_seeds(self, snapshot, manifest):
        keys = {item.member: (item.member, item.fingerprint) for item in manifest.inputs}
        inputs = {member: self.maskings[key] for member, key in keys.items()}
        released = list_released_seeds(self.get_mask_parameters(snapshot), inputs)
        return b"".join(select_seeds(self.seeds[keys[member]], items) for member, items in released.items())

    def create_failure(self, snapshot, reason="oversized_sum", signers=None):
        round_id = snapshot.state.round.round_id
        value = round_id, snapshot.state.decision and snapshot.state.decision.digest, reason
        return FailureRecord(
            round_id, reason, self.sign_as_aggregators(snapshot, Tag.ROUND_FAILURE, value, signers)
        )

    def create_ending_records(self, snapshot, manifest=None):
        """Return the records that the closed round still needs, in order."""
        return list(self.add_decisions(snapshot, self.create_model(snapshot, manifest)))

    def add_decisions(self, snapshot, *records):
        """Yield `records`, and before each model the decision that its round lacks. Version 3 requires it."""
        decided = {record.round_id for record in records if isinstance(record, DecisionRecord)}
        for record in records:
            if isinstance(record, ModelRecord) and snapshot.config.version > 2:
                manifest = record.attested.manifest
                head = snapshot.for_task(manifest.task)
                if manifest.round_id not in decided and not head.state.is_decided(manifest.round_number):
                    yield self.create_decision(head, manifest)
            yield record

    def commit(self, ledger, *records):
        """Commit one block with `records` and their missing decisions, and return its snapshot."""
        head = ledger.head
        records = tuple(self.add_decisions(head, *records))
        epoch = head.state.epoch
        view = head.header.view + 1 if head.header.epoch == epoch else 1
        snapshot = ledger.build_block(head, epoch, view, records)
        if snapshot.block.records != records:
            ledger.check_record(records[len(snapshot.block.records)], snapshot)
            raise AssertionError("a valid record was left out of the block")
        votes = self.sign_quorum(head.config.validator_keys, Tag.FINALIZE, (epoch, view, snapshot.digest))
        ledger.commit(
            snapshot, CommitProof(snapshot.header, QuorumCertificate(epoch, view, snapshot.digest, votes))
        )
        return snapshot

    def create_ledger(self, store=None):
        """Return a ledger with model 0 certified and round 1 open."""
        ledger = Ledger(self.genesis, store or MemoryStore())
        self.commit(ledger, self.create_model(ledger.head))
        return ledger

    def create_key_generation(self, snapshot, group, key=None, signers=None):
        """Return the record of `key`, by default the next generation with placeholder ciphertexts."""
        config = snapshot.config
        generation = config.get_group_key(group).generation + 1
        wrapped_secrets = tuple(
            formats.WrappedSecret(item, bytes(80)) for item in list_reader_keys(config, group)
        )
        key = key or formats.GroupKey(
            group,
            generation,
            create_digest(group, generation),
            wrapped_secrets,
            version=2,
            task=config.task.name,
            round_keys=create_round_keys(group),
        )
        value = build_confirmation(config, key)
        return KeyGenerationRecord(
            key, self.sign_as_aggregators(snapshot, Tag.KEY_GENERATION, value, signers)
        )

    def commit_upgrades(self, ledger):
        while record := find_next_upgrade(ledger.head, Tables(ledger.tables.read_value)):
            self.commit(ledger, record)

    def rotate_due_keys(self, ledger, task="default"):
        """Commit the generations that are due, as running aggregators do."""
        for key in ledger.head.config.for_task(task).group_keys:
            if key.needs_rotation:
                self.commit(ledger, self.create_key_generation(ledger.head.for_task(task), key.group))

    def run_round(self, ledger, task="default"):
        self.rotate_due_keys(ledger, task)
        head = ledger.head.for_task(task)
        if head.state.round.phase == "open":
            for member in head.round_config.trainers:
                if member in head.config.trainers:
                    self.commit(ledger, self.create_update(head, member))
            self.commit(ledger, self.create_close(head))
        self.commit(ledger, self.create_model(ledger.head.for_task(task)))
