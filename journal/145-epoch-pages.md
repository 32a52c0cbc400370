# 145: Pages of epoch proofs

## Problem

A reply carried the proof of every epoch since the reader's. At 40 members one proof has 3,396 bytes, so after about 4,900
epochs no new home and no empty disk could get a reply within 16 MiB. Every command also verified all of them at its start.

## Options

| Option | Why not, or why |
| --- | --- |
| A new request for epoch proofs | Clients, catch-up and the bootstrap fetch would each need a second exchange and an error that starts it |
| An anchor at the end of the page | Each reply would need a history path and a state for that older header |
| Cut the anchor's list at 256 KiB | Chosen. The verifier already keeps the valid proofs of an anchor that it refuses, and each request names the reader's epoch |

A reader repeats its request only if that reply advanced its epoch. Of several concurrent requests for one page only one
continues, and a liar can cause no more repeats than there are epochs.

## The cache

Verifying one proof took 2.38 ms of CPU time, and decoding and hashing it 0.01 to 0.03 ms (3 runs of 40 epochs). A home cannot
simply trust `cache/head`: a new member may have to copy that file from a competitor. The file now has a MAC of its
epoch proofs under the reader's own key. With a wrong MAC, or none, it is verified in full as before.

## Exports

An export must verify offline from the genesis, so it needs every proof, and pages would not make it smaller. One member can
start 16 epochs, and one more every 144 rounds. The limit of 64 MiB holds about 19,700, which takes one member 2.8 million
rounds, and 13 colluding members 216,000. I left the format unchanged; a test checks this arithmetic against the constants.
