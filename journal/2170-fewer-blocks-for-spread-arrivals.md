# 2170. Fewer blocks for spread arrivals

## Problem

A round of 40 members with updates of 8 kB took 80 CPU s with arrivals over 10 s, and 55 in a burst. The goal was half. Sampled by CPU
time, validators had 47 s of 84: signatures 9, receiving 12, sending 4 and reads of the ledger database 5. Each update had its own block.

## Method

40 members that all aggregate, plaintext, on 11 cores of a machine at a load of 75 to 165. Each run has two rounds with arrivals over 10 s and
one burst. The first and last rows are three alternating runs each. The two between are one run each, so their differences are indicative.

| CPU s | Over 10 s | Its validators; aggregators | Its blocks | Burst |
| --- | --- | --- | --- | --- |
| Before | 79, 85; 78, 80; 76, 75 | 42 to 48; 10 to 11 | 37 to 42 | 60, 51, 56 |
| An interval between blocks of updates | 63, 67 | 34 to 35; 7 | 17, 18 | 52 |
| And a set of absent keys | 63, 63 | 32; 7 | 16, 17 | 47 |
| And a set of empty ranges, and [2171](2171-an-idle-consortium.md) | **56, 63; 60, 58; 59, 57** | 28 to 31; 6 to 7 | 15 to 17 | **47, 41, 43** |

That is 26% and 21% less, and not half. TCP segments fell from 480,000 to 310,000 for a round over 10 s. The median time to saved was 0.5 to 1.0 s
before and 0.7 to 1.0 s after, and close-to-model 0.56 to 0.72 s before and 0.46 to 0.86 s after.

`fedvault bench --network stock --privacy masked --scale 60`, 40 members, arrivals over 30 s, alternating, on the same cores. The relay was late for about a tenth of the packets.

| | Before | After |
| --- | --- | --- |
| Close-to-model, s | 2.8, 4.2, 2.4 | 2.8, 2.3, 2.4, 2.8 |
| Last-submit-to-model, s | 9.3, 9.8, 6.6 | 7.0, 7.9, 7.2, 6.5 |
| Messages between validators | 113,000 to 127,000 | 87,000 to 103,000 |
| Validators' CPU s | 75 to 94 | 60 to 76 |

## Decisions

**The interval** is 0.625 ms times the square of the validator count, and at most 1 s: 10 ms for 4, and 1 s for 40. It runs from the previous block of updates, so an
isolated update never waits. Any other record ends it. It does not apply within two intervals of the deadline, to the last upload of a burst, or once at most three members
are missing for each pending update. So the last four updates of a round never wait. The price is up to 1 s more until `saved` for the others, also under a silent leader.

**Only absence is cached.** A cache of rows would leave a damaged row unnoticed. But most reads prove that a key is absent, with four queries, and
each update is checked in two reservations, the pool and the block. A write still verifies its key's range on disk.

## A stall on slow links

At scale 60 a link has 17 Mbit/s. One burst of five stalled for 32 s with these changes, and one of five for over 180 s without them, until it was interrupted.
A model of 40 replicas with uplinks of 4 Mbit/s stalls with both versions: a proposal of all updates takes several view timeouts to send, and each leader sends it again. Only a
proposal for the last expired view doubled the timeout. Now one for any view since the last doubling does. In the model, the burst then commits after 8 s and 26 MB,
where it had not after 15 s and 74 MB. **That does not end the benchmark's stalls:** with it, four bursts took 18, 16, 67 and 18 s. Their cause is not proven, and the machine was overloaded.
Proposals that name their records by digest, or a limit on a block's bytes after a failed view, would remove the large message.

## What remains

Validators have 29 s, storage nodes 17, aggregators 6 and clients 6. About 7 s of that is the idle cost of 11 s, and 9 s are signature checks. These options were not built:

| Option | Estimated gain | Why not |
| --- | --- | --- |
| `notarize` votes through the leader | 4 s | Only the leader would see which validators miss a vote, and peers would detect an outdated vote log less often. |
| Renewing a node's read barrier after 8 s, not 5 | 1 s | The last update's reads would often wait for a barrier. The limit of 10 s is a promise. |
| Fewer epoch queries | 2 to 3 s | They are the protection of [1560](1560-other-servers-prove-a-later-epoch.md). A node now answers them without a task. |
| Skipping signature checks | Up to 9 s | Every validator checks every record, and every reader a quorum. |
