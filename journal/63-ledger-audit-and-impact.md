# Verifying the whole ledger, and questions after an incident

## The whole ledger

A ledger export is a bundle that starts at genesis and has no payloads, so it shares the files and the code of a round's
bundle. Blocks stream through one at a time. With the full history, the rules need their tables, which grow with the ledger.

| Where the tables live | Memory | Verdict |
| --- | --- | --- |
| The in-memory store of the simulator | Every row and every block, without bound | No |
| The validator's database | Bounded, but it copies every block and syncs each commit | No |
| **A temporary SQLite table with a 64 MB cache** | Bounded; the file is unlinked, so nothing is left after a crash | Chosen, for rounds too |

Measured with 40 members and 3 receipts for each update, on a heavily loaded machine:

| Rounds | Certificates | `blocks.bin` | CPU time | Peak memory |
| --- | --- | --- | --- | --- |
| 200 | 8,000 | 5 MB | 3.6 s | 48 MB |
| 2,000 | 80,000 | 53 MB | 44 s | 79 MB |
| 5,000 | 200,000 | 132 MB | 99 s | 120 MB |

That memory still rises, and SQLite can be built to keep temporary databases in memory, so the bound was checked
separately: writing 120, 240, 360 and 480 MB of rows left the peak at 98 MB.

Verification uses one core. With 14 receipts, an update has about three times these signatures, so a year of 2.1 million
certificates should take under an hour; that is an estimate. Signatures could be checked in parallel, but the rules
verify them inline, and an audit of a year is rare.

The ledger's verifier trusts a header that an epoch's quorum signed as the epoch's end. The audit also requires that header
to be the block that the executed records produce. Without that, a quorum could appoint validators that no record names,
next to a chain of valid blocks. A test builds that case.

## Impact

Scanning blocks would read about 70 KB for each round (estimate) where only its manifest matters. `audit impact` asks for
the record that ended each round, 16 at a time, and follows parent fingerprints. A model record names its round, so one
validator's proof is enough. The approval that executes a rollback names none, so a lying validator could pass any record
off as a round's end and cut the chain. Any other record is therefore confirmed with f + 1 validators.

After a round without a model or a rollback, the parent repeats, and a member may certify the same bytes again. The query
follows the (member, fingerprint) pair, so it lists those models too.

## What a submit key signed

The ledger has no index by key, and a record does not name the key that signed it. `audit signatures` executes the blocks
without their signatures, which yields every key that the member had, and tries those keys on the member's records. A
revocation that the admin key signed is left out. `--first-round` bounds the cost. It was not timed on a long ledger.
