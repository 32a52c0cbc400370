# Who signs a blob's holders

## Problem

A receipt needs only a node's key, and nothing signed the list of receipts. A leader could replace the receipts of an honest upload
with those of nodes that had received nothing. `test_only_the_sender_chooses_the_holders_of_an_update` and its counterpart for models
both printed `assert 'valid' == 'unauthorized'`.

## Options

| Option | Result |
| --- | --- |
| A second signature in the update record | Rejected: every validator would verify one more signature per update |
| One signature over the statement and the holders, in place of the statement's | Chosen |
| `holders` as a trailing field with `omit_defaults=True` | Built, and wrong. msgspec 0.23 encodes trailing defaults of an array, so every version 1 block changed its digest: `At index 5739 diff: b'\x94' != b'\x93'` |
| Subclasses with new tags: `CertificationRequest`, `PublishedManifest` | Chosen. Version 1 values keep their bytes |
| The aggregator threshold signs a model's holders | Rejected: one more round trip between close and model, and a cosigner does not know who got the shards that it did not send |
| A model's holders must be near the top of the ranking | Rejected without building it. A window that leaves room for a region's outage holds a node of nearly every member, and a narrow one stops rounds |

One attesting aggregator signs a model's holders. With the nodes of 5 members, it can still make that model unreadable.

## The other fields

| Record | Not signed | Effect of a change |
| --- | --- | --- |
| Close, exclusion, model | Which signatures make up the quorum or threshold | None |
| Evidence | The order of the two requests | None |
| Restart, attestation evidence | The member's name, which selects the key | A member that registers another's former key gets that key's signatures as its own. It can only accuse itself |
| Revocation | Nothing | |

A client accepts a committed record in place of its own if it has the same subject, and for an update the same fingerprint. With signed
holders, I found no false success in that. I found a false failure: the sender's revocation of an update that governance had revoked
timed out, because the proof is of an approval. An approval does not prove that its proposal was executed, so the client now reads the
round instead.
