# Slices and the version 2 fingerprint

## Problem

In 0.1 each active aggregator downloaded every whole update: 2.4 GB over one 1 Gbit/s link, while 37 links were idle. With realistic traffic on
40 separate machines, close-to-model was 10.8 to 13.8 s and a burst 29.7 to 31.4 s ([168](168-one-driver-on-separate-machines.md)). An aggregator could not read a part of an
update, because the fingerprint was the BLAKE3 of the whole file, and the Python binding exposes no subtree values ([44](44-splitting-an-aggregator.md)).

## Decisions (56f3253)

**A slice is a whole number of norm segments, and one stripe.** The count of segments is the nearest to 1/80 of the payload, from 1 to 16.
Rounding up would give 58 slices at the test network's quarter size, and rounding down 92 at 60 MB; the nearest gives 115 and 77. The cap keeps
a slice at 2 MB, so that a 600 MB payload has 287 slices, enough for 100 aggregators.

**Each slice has an equal part of the payload's header.** All chunks of a blob have one size, on which the shard files, repair and the parity
challenges rely.

| Where the header goes | Why not |
| --- | --- |
| In slice 0 | Every stripe grows by the header's length |
| After the last element, with extra stripes if needed | A 16-bit update and its float32 model can have different stripe counts |
| A part in each slice | Chosen. One chunk in ten is copied once more, and each partition checks its own part |

**The header of a blob has a shape instead of a length.** A stored array cannot gain a field without changing every version 1 digest, but a
field can be an integer or an array. So one `BlobHeader` type reads both versions, and storage and repair see only a different `Geometry`.

**Slice hashes are sealed with AES-SIV, and a slice's key derives from its sealed hash.** The starting design had one key for an update and a
salted key for each slice of a model. Deterministic sealing gives both in one construction: the hash is stored only encrypted, all correct
aggregators produce the same bytes, and a miscomputed slice gets another key. It adds 48 bytes to each row of the table.

**A partial sum of squares is a short list of floats.** Repeating `fsum` on the remainder gives a canonical exact expansion. Measurements can
then be compared for equality, and the norm does not depend on the partitions. No bit of a model changes ([190](190-audits-of-two-fingerprint-versions.md) pins 0.1's hashes).
