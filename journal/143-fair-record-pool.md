# 143: A fair pool of pending records

## Problem

A review found that one validator could stop repair and key rotation. It forwarded an unsigned revocation with height 2**40.
The pool kept that record as deferred and counted it as a round's record, so every block had a background budget of 4 KiB, and
a larger record never entered one. In the review's run, 511 of 579 blobs were still degraded after 90 s.

I wrote `tests/unit/consensus/test_fairness.py` for the whole kind first. All 12 cases failed:

| What one member did | Result before the change |
| --- | --- |
| Kept an invalid, or a valid, revocation pending | A proposal of over 4 KiB stayed out of the block |
| Submitted 250 proposals | Another member's proposal stayed out of the block |
| Submitted with a second key | It got a second quota; a member has up to about 70 keys |
| Submitted 256 records to an honest validator | They filled that validator's quota at every peer, which dropped its 257th record |
| Submitted 400 invalid proposals at once | All 400 were checked |
| Hid a forged record behind a backlog | Honest validators forwarded it unchecked, under their own quotas |

## Options

| Option | Why not, or why |
| --- | --- |
| Ignore deferred records for the budget | Needed, but valid revocations have the same effect, and a member has one for each past round |
| A block of its own for a large record after a timeout | A new timer, and the record still waits behind every earlier one |
| A queue per author | The author of an unchecked record is only a claim, so a liar could fill its victim's queue |
| Round robin among authenticated senders; the front enters every block | Chosen. It needs one integer per record |

New group keys and the upgrade count as a round's records, because few can be valid. Shared secrets do not: any member can
sign 1 MiB of valid ones. They get their turn in the queue. Revocations and evidence of old rounds moved to the background.

My first version checked every new record that was within 32 KiB of the front. An existing test caught that: three senders
cost 57,001 bytes of checks instead of under 32,768. Now only a record that becomes the front is checked behind a backlog.

The review's cluster test, with the same faulty validator, then repaired all 552 degraded blobs.

## The cost of invalid records

CPU time of one check at 40 members, the second of two runs, on a shared machine:

| Record | Bytes | Time |
| --- | --- | --- |
| Update | 533 | 0.6 ms |
| Proposal with one suspension and an impossible rollback | 259 | 2.0 ms |
| Proposal with 127 state changes | 6,920 | 1.0 ms |
| Proposal that adds 127 members | 90,901 | 13 ms; 89 ms in the first run, with new keys |

That is at most about 1 ms per KiB, if each record counts 2 KiB more than its size. The replica is deterministic and cannot
read a CPU clock, so each failed check drains a token bucket by that size. 32 KiB per second is about 3% of a core. A
member has four buckets, two of them twice as large. Background records have their own, so that an honest member's outdated
relocations never delay its update. Duplicates are free, because every hedged submission produces them.

Valid records had a similar cost. A member can sign 256 variants of its update for each validator, and all are valid until one
commits, so 40 validators would each check 10,240. In a test, all of 100 variants were forwarded. A sender may now have 4.

Not limited: reads, and the signature checks of a validator's votes and certificates.

## Idle ledgers

I suspected that one validator could add empty blocks or views without end. It cannot: after its empty block the next leader is
honest and waits, and one `nullify` vote moves nobody. `test_faulty_validator_cannot_keep_an_idle_ledger_busy` passed at once,
for each of the four positions, and the voting rules are unchanged.
