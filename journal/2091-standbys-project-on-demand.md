# 2091. Standbys project on demand

## Problem

Projecting an update takes 0.25 s of a core, and five machines did it for each slice, of which three are needed. That is 20 s a round for 40 x 60 MB.

## Choice

A projection is a job of its own. A standby runs it when it replaces a machine, after a conflict, or after the timeout of [620](620-what-standbys-read.md). Computing the model needs no projection.
The cost is 0.26 s for each partition that a standby takes over at the close, after that timeout's 0.5 s.

## Measurements

Bursts on one heavily loaded machine, so only the CPU times mean much. With 40 x 60 MB, the aggregators used 177 and 190 s before, and 159 and 152 s with this change and [2092](2092-projections-travel-early.md).
The other roles used the same. Those runs had 11 and 8 cores, and did not alternate.

With 8 x 60 MB on 3 cores, each change added to the one above:

| Change | Aggregators' CPU seconds | Seconds from the seeds to the attested model |
| --- | --- | --- |
| None | 22, 18, 19 | 1.2, 1.0, 1.2 |
| Standbys project on demand | 19, 22 | 1.1, 1.6 |
| [2092](2092-projections-travel-early.md) | 17, 18, 23 | 1.0, 0.8, **3.1** |
| Idle workers expand masks, of which this machine has none | 20, 27 | 1.0, **3.3** |
| [2093](2093-one-standby-reads-ahead.md) | 18, 20, 19 | 1.7, 1.2, 1.4 |
| At most two projections are queued | 17, 18, 19 | 1.2, 1.1, 1.2 |

The expected gain there is 4 s. It is barely visible, because on saturated cores the active machines finish over 0.5 s apart in about half of the bursts, and the standbys then project after all.

## What failed

At first a standby sent its whole backlog to its worker after the timeout. A worker cannot cancel a call that it has been sent, so the model's slices waited behind projections that nobody needed any more.
I infer that from the order of the steps in the slow rounds, and from the last row. I had taken the same delay at 40 members for noise.
