"""A ledger in memory whose rounds have real payloads, and its exports, for audits without processes."""

import numpy as np
from msgspec.structs import replace

from fedvault.adapters.payload import PayloadLayout
from fedvault.aggregation import kernels, rules
from fedvault.aggregation.outcome import list_sizes
from fedvault.audit import bundle, writer
from fedvault.audit.anchors import create_canonical_anchor, trim_later_records
from fedvault.audit.chain import create_genesis_opening
from fedvault.audit.rounds import list_payloads
from fedvault.audit.verify import derive_rounds
from fedvault.formats.blobs import PayloadShape
from fedvault.formats.blocks import CommitProof, QuorumCertificate
from fedvault.formats.config import LEDGER_VERSION
from fedvault.formats.encoding import Tag
from fedvault.formats.genesis import GenesisFile
from fedvault.formats.round_records import ExclusionRecord
from fedvault.formats.spec import AdapterSpec, TensorSpec
from fedvault.formats.state import BlobEntry, State
from fedvault.formats.statements import Exclusion, ManifestInput, StoredModel
from fedvault.home.directory import write_json_file
from fedvault.ledger import prover
from fedvault.ledger.chain import Ledger
from fedvault.ledger.config_rows import find_config
from fedvault.ledger.tables import Table, build_key
from fedvault.ledger.training.retractions import iterate_revocations
from fedvault.ledger.upgrades import find_next_upgrade
from fedvault.shards.fingerprints import compute_fingerprint
from tests.support.blocks import build_unchecked_block
from tests.support.consortium import Consortium
from tests.support.memory_store import MemoryStore


def create_spec(element_count=24, dtype="float32"):
    tensors = (TensorSpec("a.lora_A.weight", (2, 4)), TensorSpec("a.lora_B.weight", (element_count - 8, 1)))
    return AdapterSpec(dtype, tensors, "{}")


class AuditedConsortium(Consortium):
    """A consortium that starts with round 1 open, or else in round 0.

    `payloads` maps each fingerprint to its bytes.
    """

    def __init__(self, member_count=4, spec=None, rule="clipped_mean", has_initial_model=True, **options):
        super().__init__(member_count, **options)
        spec = spec or create_spec()
        self.layout, self.model_layout = PayloadLayout(spec), PayloadLayout(spec, "float32")
        self.generator, self.payloads, self.sizes = np.random.default_rng(0), {}, {}
        values = self.generator.standard_normal(self.layout.element_count, np.float32)
        self.initial_model = self.model_layout.header + values.tobytes()
        size = self.model_layout.length if self.genesis.version == 1 else self.model_layout.shape
        self.genesis = replace(
            self.genesis,
            config=replace(self.genesis.config, rule=rule),
            spec=spec,
            update_length=self.layout.length,
            model_fingerprint=compute_fingerprint(self.initial_model, size),
        )
        self.consortium_id = self.genesis.consortium_id
        self.ledger = Ledger(self.genesis, MemoryStore())
        if has_initial_model:
            self.certify_initial_model(self.initial_model)

    def certify_initial_model(self, payload):
        return self.certify(self.set_model(self.create_manifest(self.head), self.add_payload(payload)))

    def commit(self, ledger, *records):
        """Validators build no block of an earlier version, so such a block skips their checks."""
        head = ledger.head
        if head.config.version == LEDGER_VERSION:
            return super().commit(ledger, *records)
        for record in self.add_decisions(head, *records):
            head = build_unchecked_block(ledger, head, head.state.epoch, head.header.view + 1, record)
            ledger.commit(head, self.create_commit_proof(head.header))
        return head

    def upgrade_ledger(self):
        while record := find_next_upgrade(self.head, self.ledger.tables):
            self.commit(self.ledger, record)
        self.rotate_due_keys(self.ledger)

    @property
    def head(self):
        return self.ledger.head

    def add_payload(self, payload, size=None):
        """`size` is the one to sign; by default that of the layout with the payload's length."""
        shapes = {layout.length: layout.shape for layout in (self.layout, self.model_layout)}
        if self.head.round_config.version == 1:
            size = len(payload)
        size = size or shapes.get(len(payload), PayloadShape(len(payload) - 4, 1, 4))
        fingerprint = compute_fingerprint(payload, size)
        self.payloads[fingerprint], self.sizes[fingerprint] = payload, size
        return fingerprint

    def get_parent_elements(self):
        return self.model_layout.get_elements(self.payloads[self.head.state.round.parent.fingerprint])

    def create_payload(self, scale=1.0):
        noise = self.generator.standard_normal(self.layout.element_count, np.float32)
        values = self.get_parent_elements() + np.float32(0.01 * scale) * noise
        return self.layout.header + values.astype(self.layout.dtype).tobytes()

    def create_sized_blob(self, member, fingerprint):
        blob = self.create_blob(self.head, member, fingerprint)
        return replace(blob, header=replace(blob.header, size=self.sizes[fingerprint]))

    def submit(self, member_index, payload=None, size=None):
        """Commit an update in a block of its own, and return its record."""
        self.rotate_due_keys(self.ledger)
        member, head = f"member-{member_index:02}", self.head
        fingerprint = self.add_payload(payload or self.create_payload(), size)
        blob = self.create_sized_blob(member, fingerprint)
        statement = self.create_update(head, member, fingerprint=fingerprint).signed.statement
        record = self.create_update_record(head, replace(statement, blob=blob))
        self.commit(self.ledger, record)
        return record

    def revoke(self, update):
        self.commit(self.ledger, self.create_revocation(self.head, update))

    def close(self):
        self.commit(self.ledger, self.create_close(self.head))

    def exclude_unreadable(self, member):
        value = (self.head.state.round.number, member)
        signatures = self.sign_as_aggregators(self.head, Tag.EXCLUSION, value)
        self.commit(self.ledger, ExclusionRecord(*value, signatures))

    def set_model(self, manifest, fingerprint):
        generation = self.head.round_config.get_group_key("models").generation
        model = StoredModel(fingerprint, self.create_sized_blob("", fingerprint), generation)
        return replace(manifest, model=model)

    def aggregate(self, forced_reasons=None, forced_factors=None):
        """Return the closed round's manifest. A forced reason of None includes the update."""
        round_state, config, parent = (
            self.head.state.round,
            self.head.round_config,
            self.get_parent_elements(),
        )
        reasons = dict.fromkeys(round_state.unreadable_members, "unreadable") | (forced_reasons or {})
        entries, norms, excluded = [], [], []
        for entry in round_state.get_input_set():
            payload, norm, reason = self.payloads[entry.fingerprint], 0.0, "spec_mismatch"
            if self.layout.matches(payload):
                measurement = kernels.measure_update(parent, self.layout.get_elements(payload))
                norm, reason = kernels.merge_measurements([measurement])
            if reason := reasons.get(entry.member, reason):
                excluded.append(Exclusion(entry.member, reason))
            else:
                entries.append(entry)
                norms.append(norm)
        sizes = list_sizes(config, [entry.member for entry in entries])
        factors = forced_factors or rules.compute_clip_factors(config.rule, norms, sizes)
        inputs = tuple(
            ManifestInput(
                entry.member, entry.fingerprint, config.members_by_name[entry.member].weight, factor
            )
            for entry, factor in zip(entries, factors, strict=True)
        )
        manifest = replace(
            self.create_manifest(self.head), inputs=inputs, excluded=tuple(excluded), model=None
        )
        if len(inputs) < config.rounds.min_updates:
            return manifest
        return self.set_model(manifest, self.add_payload(self.compute_model(inputs)))

    def compute_model(self, inputs):
        config, parent = self.head.round_config, self.get_parent_elements()
        inputs = [item for item in inputs if self.layout.matches(self.payloads[item.fingerprint])]
        updates = [self.layout.get_elements(self.payloads[item.fingerprint]) for item in inputs]
        output = np.empty_like(parent)
        if config.rule == "trimmed_mean":
            kernels.compute_trimmed_mean(parent, updates, output)
        else:
            multipliers = [rules.compute_multiplier(item.weight, config.total_weight) for item in inputs]
            sums = np.zeros(len(parent), np.int64)
            for update, multiplier, item in zip(updates, multipliers, inputs, strict=True):
                kernels.accumulate_updates(sums, parent, [(update, multiplier * item.clip_factor)])
            kernels.finalize_mean(sums, parent, rules.compute_divisor(multipliers), output)
        return self.model_layout.header + output.tobytes()

    def certify(self, manifest):
        self.commit(self.ledger, self.create_model(self.head, manifest))
        return manifest

    def finish_round(self):
        """Submit for every member that has not, close the round and certify its honest manifest."""
        for member in self.head.round_config.active_members:
            if not self.head.state.round.find_update(member):
                self.submit(int(member.removeprefix("member-")))
        self.close()
        return self.certify(self.aggregate())

    def create_commit_proof(self, header, validator_keys=None, signers=None):
        value = (header.epoch, header.view, header.compute_digest())
        votes = self.sign_quorum(
            validator_keys or self.head.config.validator_keys, Tag.FINALIZE, value, signers
        )
        return CommitProof(header, QuorumCertificate(*value, votes))

    def get_opening_state(self, round_number):
        return self.ledger.tables.get(build_key(Table.OPENING, round_number), State)

    def create_retractions(self, first_index):
        state = self.head.state
        revocations = tuple(iterate_revocations(self.ledger.tables, state.last_revocation, first_index))
        keys = {build_key(Table.BLOB, item.round_id, "") for item in revocations}
        models = filter(None, (self.ledger.tables.get(key, BlobEntry) for key in sorted(keys)))
        proofs = tuple(
            prover.create_record_proof(self.ledger, item.ledger_index, state.epoch) for item in models
        )
        return bundle.Retractions(state, revocations, proofs) if self.head.config.version > 1 else None

    def create_proof(self, kind, first_round, last_height):
        """Return the bundle's proof and its blocks."""
        ledger, opening = self.ledger, create_genesis_opening(self.genesis)
        if first_round:
            state = self.get_opening_state(first_round)
            height = state.round.open_height
            batch = prover.create_batch(ledger, height, 0, last_height=height)
            digests = (state.config_digest, state.round.config_digest)
            opening = writer.create_opening(batch, state, [find_config(ledger.tables, d) for d in digests])
        batch = prover.create_batch(ledger, opening.header.height + 1, 0, 2**40, last_height)
        anchor = create_canonical_anchor(self.genesis, ledger.verifier.epoch_proofs, batch.anchor.commit)
        retractions = self.create_retractions(0) if kind == "rounds" else None
        proof = bundle.BundleProof(self.consortium_id, kind, opening, batch.history_path, anchor, retractions)
        return proof, batch.blocks

    def export_rounds(self, output_directory, first_round, last_round=None):
        last_height = self.get_opening_state((last_round or first_round) + 1).round.open_height
        proof, blocks = self.create_proof("rounds", first_round, last_height)
        with writer.stage_bundle(output_directory) as directory:
            write_ledger_files(directory, proof, blocks)
            rounds = derive_rounds(directory, self.genesis, proof)
            payloads = dict(item for ended in rounds for item in list_payloads(ended).items())
            for fingerprint in payloads.values():
                writer.write_payload(directory, fingerprint, self.payloads[fingerprint])
            writer.write_readme(directory, payloads)
        return output_directory

    def export_proof(self, output_directory, round_number, audit_indexes=()):
        last_height = self.get_opening_state(round_number + 1).round.open_height
        proof, blocks = self.create_proof("rounds", round_number, last_height)
        records = [prover.create_record_proof(self.ledger, index, 0) for index in audit_indexes]
        records = trim_later_records(self.genesis, self.ledger.verifier.epoch_proofs, proof.anchor, records)
        with writer.stage_bundle(output_directory) as directory:
            write_ledger_files(directory, replace(proof, kind="proof", audit_proofs=records), blocks)
        return output_directory

    def export_ledger(self, output_directory):
        with writer.stage_bundle(output_directory) as directory:
            write_ledger_files(directory, *self.create_proof("ledger", 0, None))
        return output_directory

    def export_record(self, output_file, ledger_index):
        proof = prover.create_record_proof(self.ledger, ledger_index, 0)
        epoch_proofs, retractions = (
            self.ledger.verifier.epoch_proofs,
            self.create_retractions(0),
        )
        writer.write_record_file(output_file, self.genesis, epoch_proofs, proof, retractions)
        return output_file


def write_ledger_files(directory, proof, blocks):
    writer.write_proof(directory, proof)
    (directory / bundle.BLOCKS_FILE_NAME).unlink(missing_ok=True)
    with writer.open_blocks_file(directory) as file:
        file.writelines(map(bundle.encode_frame, blocks))


def read_ledger_files(directory):
    path = directory / bundle.PROOF_FILE_NAME
    proof = bundle.read_versioned_file(path, bundle.BUNDLE_MAGIC, bundle.BundleProof)
    return proof, list(bundle.read_blocks(directory))


def export_bundle(consortium, tmp_path, first_round, last_round):
    write_json_file(tmp_path / "genesis.json", GenesisFile(consortium.genesis, {}))
    return consortium.export_rounds(tmp_path / "bundle", first_round, last_round), tmp_path / "genesis.json"
