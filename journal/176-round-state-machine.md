# An aggregator's round as a state machine

## Problem

The state of 0.1's round was which tasks were alive, and a correct attestation depended on a cancellation in the right step
([75](75-stale-attestation.md)). The simulator could run none of it. Standbys needed heartbeats and four timeouts, and were still cold when needed.

## Decision (56f3253)

`Coordinator.poll(now)` returns the jobs that must be running, and the driver starts and cancels tasks to match. There are no cancel effects to
forget. A machine sends its whole state for a round in one report, on each change and once a second, so loss, reordering and restarts need no
protocol. One condition guards disclosure: rows and chunks are served only for the digest of the ledger's decision.

**Standbys have no failure detector.** They read at a lower priority whenever the link has room, and stop once three measurements match. On a ring of
five, each machine is the first standby of exactly one partition, so after one failure three different machines each take over one partition.

**The whole first committee publishes at once.** Holders pull their shards, and requests for one shard share one pull, so there is no takeover
timer. My first version let each aggregator number the shards by its own round trips, and holders pulled several shards: 2.5 s from the decision to
the certificate on separate machines, and 1.5 to 1.7 s after the fix ([194](194-tests-of-removed-transfer-mechanisms.md)), on other machines.

**An input that the partition's own norms would clip is not summed early.** The close then costs one pass for each clipped input instead of two.

## Tried and removed

With all 40 aggregating, standbys made 19,500 of 68,000 requests in a burst, on uplinks that the active machines also need. I delayed standbys by
0.4 s after their own reads (e92f107). Their requests fell to 7,200, and the round did not get faster:

| Burst round on 40 separate machines, s | Runs |
| --- | --- |
| Standbys read at once | 5.49, 5.36, 5.51 |
| Delayed, with two other changes | 5.63, 5.61, 5.58 |

The round waits for its slowest machine, and early standbys overtake it. The delay also slowed a real takeover, so b86511a removes it.

## Wrong guesses

I assumed that a complete tally means that the work is done. Two liars can report only to the standbys, which then stop for ever
([192](192-faults-of-the-partitioned-round.md)). The simulator failed 74 of its first 300 seeds.
