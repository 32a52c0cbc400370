"""A ledger in memory whose masked rounds have real payloads, for audits without processes."""

import numpy as np
from msgspec.structs import replace

from fedvault.formats.statements import MaskedProtection
from fedvault.masking.layout import SliceLayout
from fedvault.masking.seeds import verify_released_seeds
from fedvault.masking.sender import get_words
from fedvault.masking.sums import unmask_slice
from fedvault.shards.fingerprints import compute_fingerprint
from tests.support.bundles import AuditedConsortium
from tests.support.consortium import create_digest
from tests.support.masked_words import mask_update


class MaskedConsortium(AuditedConsortium):
    """`deltas` has the change that each member has masked, by (round, member)."""

    def __init__(self, member_count=4, spec=None, rule="scaled_clipped_mean", **options):
        super().__init__(member_count, spec, rule, privacy="masked", **options)
        self.slice_layout, self.deltas = SliceLayout(self.genesis.spec.element_count), {}

    def submit(self, member_index, payload=None, forge_payload=None, **masking_fields):
        """`forge_payload` modifies the masked bytes after their projection."""
        self.rotate_due_keys(self.ledger)
        member, head, payload = f"member-{member_index:02}", self.head, payload or self.create_payload()
        parent, update = self.get_parent_elements(), self.layout.get_elements(payload)
        self.deltas[head.state.round.number, member] = update.astype(np.float64) - parent
        masked = mask_update(
            self.get_mask_parameters(head),
            member,
            create_digest(member, "decryption"),
            update,
            parent,
            compute_fingerprint(payload),
        )
        if forge_payload:
            forge_payload(masked.payload)
        fingerprint = self.add_payload(bytes(masked.payload), self.genesis.masked_shape)
        statement = self.create_update(head, member, fingerprint=fingerprint).signed.statement
        protection = MaskedProtection(statement.wrapped_key, replace(masked.masking, **masking_fields))
        record = self.create_update_record(head, replace(statement, protection=protection), masked.seeds)
        self.commit(self.ledger, record)
        return record

    def aggregate(self, verdicts=None):
        """Return the closed round's manifest, as if the committees had measured `verdicts`."""
        manifest = self.create_manifest(self.head, verdicts)
        return (
            self.set_model(manifest, self.add_payload(self.unmask(manifest))) if manifest.model else manifest
        )

    def unmask(self, manifest):
        """Return the payload of the model of `manifest`."""
        layout, parameters, parent = (
            self.slice_layout,
            self.get_mask_parameters(self.head),
            self.get_parent_elements(),
        )
        inputs = {item.member: self.maskings[item.member, item.fingerprint] for item in manifest.inputs}
        masks = verify_released_seeds(parameters, inputs, self.release_seeds(self.head, manifest))
        total = sum(
            get_words(self.payloads[item.fingerprint], layout.element_count) for item in manifest.inputs
        )
        mean_step, parts = parameters.compute_mean_step(inputs), []
        for index in range(layout.slice_count):
            part = layout.locate_elements(index)
            parts.append(
                unmask_slice(
                    index, parent[part], total[part], masks, mean_step, parameters.delta_bits
                ).elements
            )
        return self.model_layout.header + np.concatenate(parts).tobytes()
