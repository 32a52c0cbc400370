# 620. What standbys read, and how a slow machine hands over

## Problem

Standbys read whenever their link had room ([176](176-round-state-machine.md)). With arrivals over 30 s that was 56% more than the required reads with five aggregators, and 65% more
with all 40. On 40 separate machines with stock settings an aggregator's host took only about 65 MB/s, each read 2.9 GB instead of 1.44, and the last read ended 6 to 11 s after
the close. That run preceded the scheduler's class for standby reads, so it does not show what the class alone would have gained.

A machine whose link had fallen to 50 Mbit/s kept reading until the others agreed.

## What the reads buy

`python -m tests.simulation.rounds.fault_costs`: 40 x 60 MB on 1 Gbit/s in virtual time, with arrivals over 30 s. The times are seconds from the last update's commit to the
first signed manifest, for seeds 0, 1 and 2. `@close` begins with that commit. The simulated links have no slow start, so they hide most of what the reads cost on stock hosts.

| Five aggregators | Reads, as a multiple of the required ones | Healthy | `kill@close` | `kill-2@close` | `kill@peak` |
| --- | --- | --- | --- | --- | --- |
| A. Whenever the link has room, as before | 1.38 to 1.48 | 0.8, 0.6, 0.8 | 2.3, 0.7, 0.9 | 4.1, 2.5, 3.4 | 2.3, 0.8, 1.0 |
| B. The same, but 0.5 s of the link behind, and not in a complete round | 1.30 to 1.41 | 0.7, 0.4, 0.8 | 2.7, 1.6, 2.0 | 5.1, 3.3, 4.3 | 2.4, 0.7, 1.3 |
| C. A few at a time, while at most one active input is missing | 1.43 to 1.63 | 1.0, 0.5, 0.5 | 2.8, 1.3, 1.3 | | |
| D. One at a time, while no active input is missing | 1.25 to 1.37 | 0.8, 0.5, 0.5 | 3.5, 2.7, 3.4 | | |
| **E. One at a time, after 1 s without active work** | 1.02 to 1.08 | 0.8, 0.4, 0.9 | 4.7, 4.6, 5.3 | 8.2, 7.8, 9.1 | 4.2, 0.7, 2.1 |
| E with arrivals over 90 s, seed 0 | 1.45 | 0.6 | 2.5 | 3.7 | |

A and B ran on the previous scheduler. A is the parent of dad367de, and D is E with `IDLE_SECONDS = 0`. B and C were not committed.

| Seed 0, to the model's commit | Reads | Healthy | `kill@close` | `kill-2@close` |
| --- | --- | --- | --- | --- |
| All aggregate, over 30 s: A, on the previous scheduler and with other arrivals | 1.65 | 1.0 | 1.1 | 1.3 |
| The same with E | 1.00 | 1.1 | 2.2 | 2.6 |
| All aggregate, burst, E | 1.00 | 1.2 | 2.0 | 2.8 |
| Five, burst: A, likewise | 1.00 | 12.3 | 16.1 | 20.3 |
| The same with E | 1.00 | 12.3 | 16.3 | 21.2 |

## Decision

E. Early reads buy about 4 s for each aggregator that fails in the last seconds of a dense round, and nothing in a burst. They cost half as many reads again in every round, on the links that
limit it. So **with five aggregators, a failure at the close misses the target of 2 s**: it adds about 4 s, of which an ideal reader that knew of it from the start would need 0.2 to 1.6
([207](207-cost-of-each-fault.md)). C meets the target in the simulator, and is the choice for links with capacity to spare.

| Situation | A standby reads |
| --- | --- |
| Its link carries the whole partition in 0.75 s, as with 40 aggregating members | Nothing in advance |
| A pause between updates | One input at a time |
| An active machine has sent no report 0.5 s after the first input, or is slow | All of that partition, before its other standby reads |
| All updates have arrived | Whatever lacks a proof 0.5 s, plus 5% of the time that they took, after its own reads. Or 5 s after their latest progress. |

**Slow machines.** Each machine tells its neighbors how many inputs it has measured, in 20 steps. Once three other organizations have gained four steps, and 2 s more have passed, a machine with under a
quarter of their gain moves to the end of its committees. Every machine applies that to itself too, so no message hands anything over, and a killed machine is the same case. At 50 Mbit/s the
slow machine completes at most 1% of its share in the simulator, against 7 to 9% with A, and the manifest takes 0.6 to 0.9 s. The next round starts afresh.

Two liars cannot make a correct machine slow, because the third gain is a correct one. A false report of progress delays a standby only until the timeout.

| Rejected | Reason |
| --- | --- |
| A machine compares its rate with its declared link | In an outage of the store, or on stock hosts, all would stop |
| The third highest gain among machines | One organization can report as several machines |
| A replacing standby reads with the active priority | The link's total work is the same in any order, and a wrong guess would delay its own partitions |

## Wrong guesses

I expected B to keep the benefit at a much lower cost. It saved a fifth of the standbys' reads, and added 0.4 s to every takeover.

At first a replacing standby had the priority of the next one, and the two shared the link: a burst with one machine down took 18.0 s instead of 16.1.

A standby that waits has no copy of the inputs. So a decided input that the store loses now needs one of its three active machines, as it always did after a burst.
