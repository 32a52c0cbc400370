# Ledger bugs found by reading

Each was found in a critical reading of `ledger/`, and confirmed by a failing test or a measurement before the fix.

## A forged finalization was accepted for a known header

`Verifier.verify_anchor` skipped all checks if the anchor's header equalled the last verified one. The header was then
true, but the finalization beside it was unchecked, and callers keep it. During catch-up, a faulty peer could answer the
second request with the same header and a finalization for view 10^6. The ledger stored it as the head's proof and served
it to clients, and consensus adopted its view. A client could likewise keep a certificate that no other verifier accepts.

The shortcut now compares the whole proof. Another quorum's proof of the same header is verified, also for the block that
ended the previous epoch. The test changes one bit in every byte of a record proof, with a fresh verifier and with one
that has seen the anchor; only the second case failed.

## A revoked update could enter the next round's model

After a round without a model, a member may submit the same fingerprint again. Revoking the first certificate marked only
that round's entry, so the same bytes stayed in the open round's input set, against promise 4. A revocation now also marks
the same member and fingerprint in the current round. That needs no history, so an audit bundle replays it equally.

## Catch-up was quadratic in the batch size

`apply_batch` merged all writes into one overlay, but a lookup that missed still walked every earlier, now empty,
snapshot. The overlay now sits directly on the head until the batch is complete. CPU microseconds per block, with one
record a block and the memory store, three runs each:

| Batch | Before | After |
| --- | --- | --- |
| 64 KiB, 100 blocks | 84, 56, 56 | 80, 53, 54 |
| 1 MiB, 1,577 blocks | 126, 125, 124 | 65, 65, 65 |
| 4 MiB, 6,001 blocks | 351, 348, 363 | 70, 49, 66 |
