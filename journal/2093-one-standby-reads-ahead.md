# 2093. In a masked round, one standby reads ahead and computes

Revises [696](696-standbys-read-again.md) for masked rounds.

## Problem

On 44 stock machines, the aggregators received 13.3 GB where three readers need 7.2, also in bursts. And the model waited for the slowest machine:
it saw the decision up to 0.3 s late, and computed for 0.25 to 0.6 s, against a median of 0.12.

The two pull in opposite directions. A machine can replace a slow one at once only if it has read the inputs.

## Choice

| Machine | Reads before a timeout | Computes |
| --- | --- | --- |
| First standby | While no certified input is missing in its active partitions. Once the inputs are final, only if it lacks at most a quarter. | Whenever it has every input, after its active partitions |
| Second standby | Nothing | After a timeout |

So three of four machines suffice when the links have room, and a burst that fills them has fewer standby reads. A decided input has three or four copies in memory instead of up to five.
That matters only if the store also loses it, which takes over 4 holders.

## Measurements

The symbolic simulator with this rule for reads, 40 x 60 MB on 1 Gbit/s, seed 0. It has no slow start and no projections, and its standbys do not compute early. The failure kills 7 aggregators, every sixth of the ring.
The times are seconds from the last update's commit to the model's.

| | Reads, as a multiple of the required ones | Healthy | Failure at the last update | Failure at the decision |
| --- | --- | --- | --- | --- |
| Over 30 s, before | 1.65 | 1.12 | 1.37 | 1.88 |
| Over 30 s, now | 1.33 | 1.11 | 1.55 | 1.76 |
| Burst, before | 1.59 | 1.34 | 1.38 | 2.53 |
| Burst, now | 1.15 | 1.27 | 2.19 | 2.51 |

On 44 stock machines, before and after 2091 to 2093 together. The second run also has other changes, and lacks 2091's limit of two queued projections.

| | Before | After |
| --- | --- | --- |
| The aggregators' received GB | 13.3 | 10.7 to 11 |
| Their CPU seconds | 277 to 304 | 217 to 239 |
| Last `saved` to the attested model, over 30 s | 1.13, 1.13, 0.94 | 0.58, 0.60, 0.54 |
| The same in a burst | 1.44, 0.94, 1.27 | **1.71**, 0.68, **1.75** |
| Close-to-model with a region killed at the close, over 30 s | | 3.26, against 1.68 to 2.00 without |

The bursts themselves fell from 23 s to 14 s, so the aggregators' reads now end after the last `saved`. A region's failure in a burst has run only in the simulator.

## What remains

- Three readers need 7.2 GB, and four 9.6. I did not measure how much of the rest is the standbys' reads after a timeout, and how much duplicate requests.
- A first standby that never reads ahead would save 2.4 GB, but no slow machine could be replaced at once. It was not tried.
- A machine whose validator lags could compute from the seeds, which arrive earlier than its own head.
