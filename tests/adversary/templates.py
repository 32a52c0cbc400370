"""Plausible values of the types whose fields depend on each other. The generator mutates and signs them."""

from collections import defaultdict, deque

import numpy as np
from msgspec.structs import astuple, replace

from fedvault.adapters.reader import build_payload
from fedvault.consensus.messages import BlockProposal, ProposalOutline
from fedvault.formats import governance, key_records, repair, requests, round_records, statements
from fedvault.formats import storage_requests as storage
from fedvault.formats.aggregator_requests import ConfirmGroupKey, ReadRetainedStripe
from fedvault.formats.audits import AUDIT_RESULTS, Audit
from fedvault.formats.blobs import MODEL_MEMBER, Blob, BlobHeader, Receipt, list_holders
from fedvault.formats.config import GROUPS, Aggregator, Auditor, Endpoint, LossHistory, Member, StorageNode
from fedvault.formats.encoding import decode, decode_typed
from fedvault.formats.evaluations import MAX_METRIC_COUNT, Evaluation, EvaluationWithdrawalRecord
from fedvault.formats.inspector_requests import InspectUpdate
from fedvault.formats.masking import SEED_BYTES
from fedvault.formats.records import compute_record_digest
from fedvault.ledger.access.readers import list_reader_keys, list_round_recipients
from fedvault.ledger.proposals.governance_changes import get_endpoints
from fedvault.ledger.restarts import create_restart_record
from fedvault.ledger.storage.repair import create_move_claim, find_movable_shards
from fedvault.masking.rounds import MaskParameters
from fedvault.masking.seeds import derive_seeds
from fedvault.shards import keys
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.codec import encode_payload
from fedvault.shards.fingerprints import combine_slice_hashes, hash_slices
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import compute_shard_root
from tests.adversary.change_templates import ChangeTemplates
from tests.adversary.mutation import UNSIGNED
from tests.adversary.round_templates import RoundTemplates
from tests.adversary.shapes import list_mismatched_shapes
from tests.support.masked_words import mask_words

# A selected blob is at most one of these many rounds older than the latest model.
ROUND_OFFSETS = (0, 10, 10)
MAX_REPLIES_PER_TYPE = 32
# Below 0.5, so a sweep's update always has the spec's shape.
MISMATCHED_SHAPE_FRACTION = 0.4


class Templates:
    """The factories of plausible values. Each `create_` method is the template of its return type.

    A template has no attack in it. It returns None if the ledger's state permits no such value.
    """

    def __init__(self, view, signer, mutator):
        self._view, self._signer, self._mutator = view, signer, mutator
        self._generator, self._choice = mutator.generator, mutator.generator.choice
        self._statement, self._seeds = None, b""
        # By blob, for the member's own updates: (hash table, shards).
        self.encodings = {}
        # By request type: (the server's member, the request, the encoded reply).
        self._replies = defaultdict(lambda: deque(maxlen=MAX_REPLIES_PER_TYPE))
        groups = self, RoundTemplates(view, mutator, self._replies), ChangeTemplates(view, mutator)
        methods = [getattr(item, name) for item in groups for name in dir(item) if name.startswith("create_")]
        mutator.templates = {method.__annotations__["return"]: method for method in methods}

    def record_reply(self, member, request, reply):
        self._replies[type(request)].append((member, request, reply))

    def _generate_payload(self):
        """Return (payload, its shape)."""
        genesis, generator = self._view.genesis, np.random.default_rng(self._generator.getrandbits(64))
        if self._generator.random() < MISMATCHED_SHAPE_FRACTION:
            shape = self._choice(list_mismatched_shapes(genesis))
            return generator.bytes(shape.length), shape
        tensors = {
            item.name: generator.normal(0, 0.02, item.shape).astype("f4") for item in genesis.spec.tensors
        }
        return build_payload(tensors, genesis.spec), genesis.update_shape

    def _generate_masked_statement(self):
        """The words are zeros, so the checks know the update whatever its claims become."""
        view, head = self._view, self._view.ledger.head
        parameters = MaskParameters.from_round(view.genesis, head.round_config, head.state.masked_round)
        # The member's own edits rotate its key, also to one whose secret it lacks.
        secrets = {
            keys.derive_encryption_public_key(item): item for item in self._signer.secrets["decryption"]
        }
        if secret := secrets.get(parameters.public_keys[view.name]):
            self._seeds = derive_seeds(parameters, view.name, secret, self._generator.randbytes(32))
        else:
            self._seeds = self._generator.randbytes(SEED_BYTES * len(parameters.public_keys))
        words, norm = np.zeros(parameters.element_count, np.int32), 2.0 ** self._choice((-64, -2, 64))
        masked = mask_words(parameters, view.name, self._seeds, words, norm)
        return self.encode_update(masked.payload, view.genesis.masked_shape, masked.masking)

    def encode_update(self, payload, shape, masking=None):
        """Return the statement of `payload` for the open round, and add its shards to `encodings`."""
        view, config = self._view, self._view.ledger.head.round_config
        content_key = self._generator.randbytes(32)
        header = BlobHeader(view.state.round.number, view.name, shape, config.storage.code)
        geometry, group_key = Geometry(header), config.get_group_key("models" if masking else "updates")
        shards = [memoryview(bytearray(geometry.shard_bytes)) for _ in range(geometry.shard_count)]
        slice_hashes = hash_slices(shape, payload)
        table = encode_payload(
            BlobCipher(view.consortium_id, header, content_key), payload, slice_hashes, shards
        )
        blob = Blob(header, compute_shard_root(view.consortium_id, header, table))
        self.encodings[blob] = table, shards
        public_key = group_key.public_key if masking else group_key.get_round_key(header.round_number)
        wrapped_key = keys.wrap_content_key(content_key, public_key, view.consortium_id, header)
        return statements.Statement(
            blob,
            combine_slice_hashes(shape, slice_hashes),
            view.state.round.parent.fingerprint,
            view.genesis.spec_digest,
            group_key.generation,
            statements.MaskedProtection(wrapped_key, masking) if masking else wrapped_key,
        )

    def create_statement(self) -> statements.Statement:
        if self._statement is None or self._statement.round_number != self._view.state.round.number:
            if self._view.state.masked_round:
                self._statement = self._generate_masked_statement()
            else:
                self._statement = self.encode_update(*self._generate_payload())
        return self._statement

    def _list_receipts(self):
        """Return a receipt for each shard of the open round's update; UNSIGNED if no node has sent it."""
        blob = self.create_statement().blob
        holders = self._view.plan_holders(self._view.name)
        receipts = {index: Receipt(item, UNSIGNED) for index, item in enumerate(holders)}
        for _, request, reply in self._replies[requests.StoreShard]:
            receipt, planned = decode(reply, Receipt | bytes), receipts.get(request.shard_index)
            if isinstance(receipt, bytes):
                # The request has opened an upload, and the reply lists its missing stripes.
                continue
            if request.table == self.encodings[blob][0] and planned and planned.node_id == receipt.node_id:
                receipts[request.shard_index] = receipt
        return tuple(receipts.values())

    def create_authorization(self) -> statements.SignedStatement:
        return statements.SignedStatement(self.create_statement(), UNSIGNED)

    def create_certification_request(self) -> statements.CertificationRequest:
        holders = list_holders(self._list_receipts())
        return statements.CertificationRequest(self.create_statement(), UNSIGNED, holders)

    def create_upload(self) -> requests.StoreShard:
        signed = self.create_authorization()
        indexes = [
            index
            for index, receipt in enumerate(self._list_receipts())
            if receipt.signature == UNSIGNED and not self._view.is_own_node(receipt.node_id)
        ]
        return requests.StoreShard(
            signed, self._choice(indexes or [0]), self.encodings[signed.statement.blob][0]
        )

    def create_update(self) -> round_records.UpdateRecord:
        return round_records.UpdateRecord(self.create_certification_request(), self._list_receipts())

    def create_inspection(self) -> InspectUpdate:
        return InspectUpdate(self.create_authorization(), self._seeds)

    def create_masked_update(self) -> round_records.MaskedUpdateRecord:
        """Take the claims of an approved request, which may be a mutant, with all of their approvals."""
        request, approvals = self.create_certification_request(), defaultdict(dict)
        for inspector, inspection, reply in self._replies[InspectUpdate]:
            # An inspector answers a standby request without a signature.
            statement, signature = inspection.signed.statement, decode(reply, bytes | None)
            if signature and statement.blob == request.statement.blob:
                approvals[statement][inspector] = signature
        statement = self._choice([*approvals] or [request.statement])
        signatures = tuple(statements.MemberSignature(*item) for item in sorted(approvals[statement].items()))
        return round_records.MaskedUpdateRecord(
            replace(request, statement=statement), self._list_receipts(), signatures
        )

    def create_announcement(self) -> requests.AnnounceUpdate:
        """Omit some of the holders that have sent no receipt yet."""
        holders = tuple(
            self._choice((None, item.node_id)) if item.signature == UNSIGNED else item.node_id
            for item in self._list_receipts()
        )
        return requests.AnnounceUpdate(self.create_statement(), holders)

    def create_evidence(self) -> round_records.EvidenceRecord:
        first = self._mutator.sample_corpus(statements.CertificationRequest)
        first = self._choice([first, None]) or self.create_certification_request()
        statement = replace(first.statement, fingerprint=self._generator.randbytes(32))
        return round_records.EvidenceRecord(first, replace(first, statement=statement))

    def create_keyed_evidence(self) -> round_records.KeyedEvidenceRecord:
        record = self.create_evidence()
        key = self._view.config.members_by_name[record.first.statement.member].submit_key or bytes(32)
        return round_records.KeyedEvidenceRecord(record.first, record.second, (key, key))

    def create_receipt(self) -> Receipt:
        return Receipt(self._choice(self._view.member.storage_nodes).node_id, UNSIGNED)

    def create_member_signature(self) -> statements.MemberSignature:
        return statements.MemberSignature(self._view.name, UNSIGNED)

    def _select_entry(self, is_preferred=lambda entry: True):
        entries = self._view.list_entries(
            self._view.state.round.parent.round_number - self._choice(ROUND_OFFSETS)
        )
        return self._choice(list(filter(is_preferred, entries)) or entries)

    def create_revocation(self) -> round_records.Revocation:
        entry = self._select_entry(lambda entry: entry.blob.header.member == self._view.name)
        return round_records.Revocation(
            entry.blob.header.round_number, self._view.name, entry.fingerprint, ""
        )

    def create_audit(self) -> Audit:
        name = self._choice((self._view.name, self._view.config.auditors[0].name))
        return Audit(self._select_entry().blob.header.round_id, name, self._choice(AUDIT_RESULTS), "")

    def create_evaluation(self) -> Evaluation:
        names = [f"metric_{index:02}" for index in range(self._choice((1, MAX_METRIC_COUNT)))]
        metrics = tuple((name, 1e308) for name in names)
        return Evaluation(self._select_entry().blob.header.round_id, self._view.name, 1, metrics)

    def create_evaluation_withdrawal(self) -> EvaluationWithdrawalRecord:
        round_number = self._generator.randrange(self._view.state.round.number)
        return EvaluationWithdrawalRecord(round_number, self._view.name, UNSIGNED)

    def create_restart(self) -> round_records.RestartRecord:
        view, key, nonce = self._view, self._signer.get_key("validator"), self._generator.randbytes(32)
        return create_restart_record(view.consortium_id, view.ledger.tables, view.name, key, nonce)

    def create_log_loss(self) -> round_records.LogLossRecord:
        return round_records.LogLossRecord(*astuple(self.create_restart()), self._choice((False, True)))

    def create_state_change(self) -> repair.NodeStateChange:
        member = self._view.member
        node = self._choice(member.storage_nodes[: self._choice((2, None))])
        state = self._choice(("draining", "lost")) if node.state == "active" else "active"
        return repair.NodeStateChange(node.node_id, state, member.sequence)

    def create_state_record(self) -> repair.NodeStateRecord:
        return repair.NodeStateRecord(self.create_state_change(), UNSIGNED)

    def create_dating_request(self) -> storage.DateNodeChange:
        node = self._view.member.storage_nodes[0]
        state = "lost" if node.state == "active" else "active"
        return storage.DateNodeChange(
            repair.NodeStateChange(node.node_id, state, node.reinstatement_count), 0
        )

    def _select_timed_votes(self, request_type, default, get_value):
        """Return `default` or a value that validators have signed, with their signatures and their times."""
        names, votes = [member.name for member in self._view.config.validators], defaultdict(dict)
        for member, request, reply in self._replies[request_type]:
            if (vote := decode_typed(reply, storage.TimedVote | None)) and (value := get_value(request)):
                votes[value][names.index(member)] = vote
        value = self._choice([default, *votes])
        signatures = {index: vote.signature for index, vote in votes[value].items()}
        times_ms = tuple(votes[value][index].time_ms for index in sorted(signatures))
        return value, statements.ValidatorSignatures.from_mapping(signatures), times_ms or (0,)

    def create_loss_record(self) -> repair.ExpiringNodeLossRecord:
        nodes, state = self._view.config.nodes, self._view.state

        def create_claim(node_id):
            return repair.LossClaim(node_id, state.epoch, nodes[node_id].reinstatement_count)

        votes = self._select_timed_votes(
            storage.ReportNode,
            create_claim(self._choice(list(nodes))),
            lambda report: None if report.blob else create_claim(report.node_id),
        )
        return repair.ExpiringNodeLossRecord(*votes, state.period)

    def create_shard_loss_record(self) -> repair.ShardLossRecord:
        """The votes are those against any shard."""
        entry, state = self._select_entry(lambda item: item.holders), self._view.state
        claim = repair.ShardLossClaim(entry, self._choice(range(len(entry.holders)) or [0]), state.epoch)
        votes = self._select_timed_votes(storage.ReportNode, claim, lambda report: report.blob and claim)
        return repair.ShardLossRecord(*votes, state.period)

    def create_own_state_record(self) -> repair.OwnNodeStateRecord:
        default = self.create_dating_request().change
        change, *votes = self._select_timed_votes(storage.DateNodeChange, default, lambda item: item.change)
        return repair.OwnNodeStateRecord(change, UNSIGNED, *votes)

    def create_empty_start(self) -> repair.EmptyStartRecord:
        node = self._view.member.storage_nodes[0]
        return repair.EmptyStartRecord(node.node_id, node.empty_start_count, UNSIGNED)

    def create_repaired_upload(self) -> storage.StoreRepairedShard:
        config = self._view.config
        entry = self._select_entry(
            lambda item: item.blob in self.encodings and find_movable_shards(config, item)
        )
        claim = create_move_claim(config, entry, self._choice(find_movable_shards(config, entry) or [0]))
        return storage.StoreRepairedShard(claim, self.encodings.get(entry.blob, [b""])[0])

    def create_relocation(self) -> repair.RelocationRecord:
        view, receipt = self._view, self.create_receipt()
        entry = self._select_entry(lambda item: find_movable_shards(view.config, item))
        move = repair.Move(self._choice(find_movable_shards(view.config, entry) or [0]), receipt)
        if self._replies[storage.StoreRepairedShard]:
            _, request, reply = self._replies[storage.StoreRepairedShard].pop()
            entry = self._select_entry(lambda item: item.blob == request.claim.blob)
            move = repair.Move(request.claim.shard_index, decode(reply, Receipt))
        holder = view.find_holder(entry.blob, is_own=True)
        repairer_id = receipt.node_id if holder is None else holder
        return repair.RelocationRecord((repair.Relocation(entry, (move,)),), repairer_id, UNSIGNED)

    def create_approval(self) -> governance.ApprovalRecord:
        return self._mutator.build_struct(governance.ApprovalRecord)

    def create_withdrawal(self) -> governance.WithdrawalRecord:
        if proposals := self._view.state.proposals:
            return governance.WithdrawalRecord(self._choice(proposals).digest, self._view.name, UNSIGNED)

    def create_edit(self) -> governance.EditRecord:
        return self._mutator.build_struct(governance.EditRecord, sequence=self._view.member.sequence)

    def _select_public_key(self, key_name):
        derive = (
            keys.derive_encryption_public_key if key_name.endswith("decryption") else self._signer.add_key
        )
        return derive(self._choice(self._signer.secrets[key_name]))

    def _generate_public_key(self):
        # 256 secrets are enough for the most nodes that a member can have, and bound `Signer.keys`.
        return self._signer.add_key(self._generator.randbytes(1) * 32)

    def _get_real_endpoints(self):
        return get_endpoints(self._view.genesis.config.members_by_name[self._view.name])

    def create_key_edit(self) -> governance.SetKey:
        key_name = (
            self._choice([*self._signer.secrets, "monitor"]) if self._view.member.submit_key else "submit"
        )
        if key_name == "monitor":
            return governance.SetKey(key_name, self._generate_public_key())
        return governance.SetKey(key_name, self._select_public_key(key_name))

    def create_address_edit(self) -> governance.SetAddress:
        real, current = self._get_real_endpoints(), get_endpoints(self._view.member)
        moved = [process for process in real if real[process].address != current[process].address]
        process = self._choice(moved[:1] or list(real))
        return governance.SetAddress(process, real[process].address)

    def create_storage_node(self) -> StorageNode:
        return self._mutator.build_struct(StorageNode, loss_history=self._mutator.create_struct(LossHistory))

    def create_member(self) -> Member:
        return self._mutator.build_struct(Member, storage_nodes=(self._mutator.create_struct(StorageNode),))

    def create_admission_proposal(self) -> governance.Proposal:
        """Most proposals are observed ones, so few would otherwise contain a member and its nodes."""
        if self._generator.random() < 0.1:
            change = self._mutator.build_struct(governance.AddMember)
            return self._mutator.build_struct(governance.Proposal, changes=(change,))

    def create_node_addition(self) -> governance.AddStorageNode:
        endpoint = Endpoint(self._choice(self._mutator.addresses), self._generate_public_key())
        return governance.AddStorageNode(len(self._view.member.storage_nodes), endpoint)

    def create_aggregator(self) -> Aggregator:
        endpoint = Endpoint(
            self._get_real_endpoints()["aggregator"].address, self._select_public_key("aggregator")
        )
        return Aggregator(endpoint, self._select_public_key("aggregator-decryption"))

    def create_auditor(self) -> Auditor:
        return Auditor(
            f"auditor-{self._generator.randrange(100)}", *(self._generate_public_key() for _ in range(3))
        )

    def create_shares(self) -> key_records.SecretSharesRecord:
        key = self._choice(self._view.config.group_keys)
        reader_key = self._choice(list_reader_keys(self._view.config, key.group))
        round_number, round_config = None, self._view.ledger.head.round_config
        round_key = round_config.get_group_key("updates")
        if recipients := list_round_recipients(self._view.config, round_config, round_key.key_id):
            key, reader_key = round_key, self._choice(sorted(recipients))
            round_number = self._view.state.round.number
        wrapped = keys.wrap_group_secret(self._generator.randbytes(32), key.key_id, reader_key, round_number)
        signer_key = self._signer.get_key(self._choice(("client", "aggregator"))).public_key
        return key_records.SecretSharesRecord(
            (key_records.SecretShare(key.key_id, wrapped),), signer_key, UNSIGNED
        )

    def create_confirmation_request(self) -> ConfirmGroupKey:
        config = self._view.config
        group = self._choice([key.group for key in config.group_keys if key.needs_rotation] or GROUPS)
        current = config.get_group_key(group)
        key_id = replace(current.key_id, generation=current.generation + 1)
        key = keys.build_group_key(self._generator.randbytes(32), key_id, list_reader_keys(config, group))
        return ConfirmGroupKey(key, self._view.ledger.head.header.height)

    def create_generation(self) -> key_records.KeyGenerationRecord:
        key, signatures = self.create_confirmation_request().key, {self._view.name: UNSIGNED}
        if self._replies[ConfirmGroupKey]:
            member, request, reply = self._replies[ConfirmGroupKey][-1]
            key, signatures[member] = request.key, decode(reply, bytes)
        items = tuple(statements.MemberSignature(*item) for item in sorted(signatures.items()))
        return key_records.KeyGenerationRecord(key, items)

    def create_read(self) -> requests.ReadShard:
        member = self._choice((MODEL_MEMBER, self._view.name, None))
        entry = self._select_entry(lambda item: item.blob.header.member == member)
        shard_index = self._generator.randrange(len(entry.holders))
        first, end = sorted(self._generator.sample(range(Geometry(entry.blob.header).stripe_count + 1), 2))
        return requests.ReadShard(entry.blob, shard_index, first, end - first, True)

    def create_stripe_read(self) -> ReadRetainedStripe:
        current = self._view.state.round
        entries = self._view.list_entries(current.parent.round_number)
        blob = next(item.blob for item in entries if item.fingerprint == current.parent.fingerprint)
        return ReadRetainedStripe(current.number, blob, self._choice((None, *Geometry(blob.header).stripes)))

    def create_challenge(self) -> storage.ChallengeShard:
        read = self.create_read()
        return storage.ChallengeShard(
            read.blob, read.shard_index, read.first_stripe, read.stripe_count, self._generator.randbytes(32)
        )

    def create_parity_challenge(self) -> storage.ChallengeParity:
        entry = self._select_entry()
        group = self._generator.sample(range(len(entry.holders)), entry.blob.header.code.data_shards + 1)
        return storage.ChallengeParity(entry.blob, self._generator.randbytes(32), (bytes(group),))

    def create_block_proposal(self) -> BlockProposal:
        """One of the next views is the member's, so some of these conflict with its validator's block."""
        ledger, head = self._view.ledger, self._view.ledger.head
        view = head.header.view + self._generator.randint(1, len(head.config.validators))
        return BlockProposal(
            ledger.build_block(head, head.state.epoch, view, [self.create_restart()]).block, ()
        )

    def create_proposal_outline(self) -> ProposalOutline:
        block = self.create_block_proposal().block
        items = [self._choice((record, compute_record_digest(record))) for record in block.records]
        return ProposalOutline(block.header, tuple(items), ())

    def create_rebuild_request(self) -> storage.RebuildShard:
        entry = self._select_entry(lambda item: any(map(self._view.is_own_node, item.holders)))
        indexes = [index for index, node_id in enumerate(entry.holders) if self._view.is_own_node(node_id)]
        return storage.RebuildShard(entry.blob, storage.DamageReport(self._choice(indexes or [0]), UNSIGNED))

    def create_rebuild_read(self) -> storage.ReadForRebuild:
        request = self.create_rebuild_request()
        return storage.ReadForRebuild(replace(self.create_read(), blob=request.blob), request.report)

    def create_blob_name(self) -> storage.BlobName:
        header = self._select_entry().blob.header
        return storage.BlobName(header.round_number, header.member)
