# 2581. The first shards end first

## Problem

A submission's 84 MB of shards take 1.6 to 1.9 s on stock hosts ([2221](2221-masked-rounds-on-separate-machines.md)). I suspected slow start, the buffers
and the farthest holder. The test machines send about 400 Mbit/s, so I timed each shard on the emulated `stock` network at that rate, on 3 cores.
The aggregators were stopped and the projection was deferred, and the variants alternated.

| 8+4 shards, of which 11 need 1.73 s of the link | Seconds, three uploads |
| --- | --- |
| The default: 16 MB at first, the nearest four holders first | 1.84, 1.93, 1.84 |
| 40 MB at first, the farthest first | 1.83, 1.88, 1.92 |
| All at once | 1.87, 1.91, 1.82 |

**So the guess was wrong: the upload is within 12% of its link.** But all shards had started after 0.5 s, and ended together. Readers need only ten,
and got the tenth at the upload's end.

## Choice

The last three shards wait while the link is full and the others have over 0.4 s left. The first eleven include the sender's own node, which readers avoid.

| 10+4 shards; seconds, each upload | The eleventh receipt | The last |
| --- | --- | --- |
| Before | 1.75, 1.99, 1.99, 2.25 | 2.02, 2.34, 2.41, 2.50 |
| **0.4 s** | 1.64, 1.66, 1.81, 1.93 | 1.94, 2.18, 2.22, 2.38 |
| 0.4 s, and the nearest holders last | 1.79, 2.12, 2.27 | 2.16, 2.45, 2.54 |
| 0.25 s, and the nearest holders last | 1.79, 1.85, 2.13, 2.27 | 2.30, 2.39, 2.50, 2.68 |

Idle servers of another cluster shared the cores in this run, and all rows drifted upward. The aggregators can start their last reads 0.24 s earlier.
The effect on close-to-model was not measured by itself. Below 40% of the process's peak rate nothing waits, so slow holders leave no link idle.

## What remains

The sender's link carries 13 shards, so only fewer bytes would shorten it. [Forwarding](2342-nodes-add-the-parity.md) sends 60 MB instead of 78, which saves
0.36 s at that rate, and adds three round trips and a second transfer.

Before the first byte, 15M values take 0.011 s for the parent's hash, 0.027 for the copy, 0.022 for the norm, 0.034 for quantizing and 0.039 for coding, on one core.
A second thread shortens the last two from 0.074 to 0.056 s for a third more CPU time, and the copy not at all. Only the hash and the norm use threads.
