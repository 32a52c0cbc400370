# 144: A limit on restart records that blocks no recovery

## Problem

A review committed 40,000 restart records of one member in one round: 10 MB per validator in 33 s. But a validator that lost its
vote log cannot vote until such a record commits, so a limit can turn a disk failure into a permanent fault.

## Options

| Option | Why not, or why |
| --- | --- |
| A minimum height gap | An idle ledger makes no blocks, so an honest validator could wait for ever |
| One per round | A validator that loses its log twice in a round stays out for the rest of it |
| A budget per member | A stolen key could use it up, and a new key would not help |
| A budget per validator key | Chosen: 64, and one more per round |

A budget alone still failed an honest validator in two ways.

- A crash loop with an intact log used it up. Such a validator votes without the record, so it now submits none while 32 or
  fewer are left. `test_restarts_with_a_vote_log_leave_a_reserve_for_its_loss` failed with a reserve of 0.
- A validator that restarts 100 times while the ledger is halted has signed 100 records, and any peer can commit them later.
  Each record now has a sequence number, so only one of them is valid. The validator signs again when the number changes.

I first added the number as a trailing field with a default. `test_known_encodings` failed: msgspec 0.23.0 encodes every field of
an array-like struct, also with `omit_defaults`, which would have changed the digests of version 1. The number is now the last 8
bytes of the nonce. The other 24 random bytes identify the start.

## What remains

After 32 to 64 recoveries from a lost log within one round, a validator waits for the next round or a new key. A validator with
its log and a balance at the reserve also waits for a round before its record commits; until then, an undetected old log counts
as one of the f faults.
