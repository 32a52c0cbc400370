# Masked rounds

## Problem

In 0.3, five members read every update. On 41 separate machines their links were busy for 97% of a burst. No competing hospital
accepts that, and no export proves a round without disclosing the updates. Letting all members aggregate is faster, but then all of
them read everything.

The design study measured this on 0.3 (e177f8dc), with 40 x 60 MB, links of 1 Gbit/s and six regions. Triples are the times at which
50%, 90% and the last had finished.

| Seconds | Jumbo, 5 aggregators | Jumbo, all aggregate | Stock, 5 aggregators | Stock, all aggregate |
| --- | --- | --- | --- | --- |
| Burst | 16.4, 18.7 | 6.4, 5.9, 6.1 | 27.4 | 14.9, 14.9, 15.0 |
| Limit for that design's bytes | 12.0 | 2.6 | 12.0 | 2.6; the hosts' tunnels about 12 |
| Saved | 2.0, 2.7, 3.1 | 3.5, 4.6, 4.8 | | 8.3, 10.5, 11.6 |
| Aggregators have read | 14.1, 14.7, 14.7 | 4.7, 4.7, 4.8 | | 11.3, 11.7, 11.7 |
| Members hold the model | 15.8, 15.9, 16.4 | 5.9, 6.0, 6.1 | | 14.3, 14.6, 14.9 |
| Aggregators' hosts: transferring, computing | 97%, 2% | 93%, 4% | | 90%, 5% |
| Close-to-model, arrivals over 30 s | 5.1, 3.6 | 1.4, 1.4 | 10.3 | 3.9, 3.8, 3.9, 3.6 |

Once all members aggregate, the model is attested 0.3 to 0.6 s after the last update, and the rest is storing and downloading it.

## Options

Each had a prototype without a network, and a review by a model that tried to break it. The figures are the prototypes'.

| Design | Why not |
| --- | --- |
| Packed secret shares, one for each aggregator | A share proves nothing alone, so it needs a degree check, a proof of range and norm, and a complaint protocol for bad shares. An upload grows from 84 to 132 MB, and to 185 MB for bfloat16. It is a second data path, with its own repair. |
| Pairwise masks with a sparse graph and Shamir shares of the seeds | One member opened any update by copying the victim's public key. One trainer moved the model 16 to 34 times as far as clipping allows. |
| Pairwise masks that an auditor opens before each certification | The bound holds, but one auditor reads every update, and every round waits for it. |
| Words of 16 or 24 bits | They learn as well with Adam, but the norm check needs room above the values. With 24 bits, SGD's loss was 3% worse, and a ResNet's 0.92 instead of 0.35. |
| Secret challenges after the close | A shared challenge leaks through one liar. With one each, 13 borderline senders block 99.9% of the decisions. |
| **Pairwise masks, and inspectors that hold only seeds** | Chosen. docs/masking.md has the rules, and docs/privacy.md what becomes weaker. |

The chosen design keeps the store, the committees and the coordinator. Only the payload, the kernels and the release of seeds differ.

## Changes to the prototype's rules

- **There are no tensor scales, and the median bound differs** ([2003](2003-bounds-that-liars-cannot-set.md)).
- **The ledger computes `context` when the round opens.** New group keys can replace an open round's config. A context that followed
  that config would give one adapter two masked payloads, and so a conflict.
- **The state carries the baseline and the last clip factors.** A client then needs one verified head, and no search of old manifests.
- **The nonce of a mask is the slice's index** ([2001](2001-masking-kernels.md)).
- **The sum of squares is an exact integer,** so partitions add it in any order.
- **A public key of low order gives a pair secret of zeros.** The library raises an error for it, so one member could otherwise have
  stopped every sender. That member knows its own pair seeds anyway.

## Encoding

`Statement` and `Manifest` are arrays without a tag, and msgspec encodes trailing defaults, so a new field would change every stored
digest. A tagged subclass cannot share a union with them, so it would have needed a copy of every type that contains one. Instead, one
existing field of each becomes a union with a struct, as `BlobHeader.size` did in version 2. `Config` has the 15 fields that encode
canonically, so the inspectors are in `TaskSet`.
