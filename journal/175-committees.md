# Committees, and what the ledger checks of them

## Problem

Slices must be divided so that each has three readers of distinct organizations, the load follows the links, and membership is out of any
member's control. With all 40 members aggregating, rounds must also finish with 13 down.

## Options for the plan

| Plan | Verdict |
| --- | --- |
| Lay the machines on a line of 3 x the slices, by link rate, and wrap it into three rows | Perfect balance, but `link_mbit` would decide who shares a committee |
| A ring; the three fastest of each committee are active | A link of 900 Mbit/s beside four of 1,000 is never active, and the others get a quarter more |
| A ring; swap an active member and a standby while that lowers the higher load | Chosen (56f3253). Membership depends on names and regions only, and equal links need no swap |

## Differences from the starting design

**The first committee signs the manifest, and partition attestations stay between the aggregators.** The design put three attestations for every
partition into the model record. With 40 aggregators that is 120 signatures and a 38 kB table, which every validator and client would check while
the trainers wait. The ledger could not check the fingerprint either, since the slice hashes are sealed. The tolerance is two liars in total, so any
three signers include a correct one, which has seen three matching attestations for every partition. The decision already rests on the same three.
The cost is one more message between aggregators, and `ModelRecord`, bundles and their verifier stay as they were.

**Measurements are not signed.** They travel over mutual TLS, and nobody forwards them.

**The ledger takes a model record without an earlier decision.** Correct aggregators never sign one, so requiring it adds no safety.

**Committees grow by an absence record for each aggregator.** Validators cannot see which partition lacks signatures. A timeout after the close
would widen every committee in any long burst, and with it the set of triples that can forge a model. A validator can probe an aggregator, though.
The weakness: an aggregator that answers probes and does no work is never replaced, and counts among the two tolerated.

## Seen and left

When 40 aggregators start at different times, round 0 commits absence records for the late ones: 21 in one start on separate machines. They
expire with the round. After a mass restart within a closed round, the same makes every machine a standby of many partitions for that round
([197](197-simulating-the-round.md)).
