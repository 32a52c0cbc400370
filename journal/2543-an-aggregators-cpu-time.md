# 2543. An aggregator's CPU time, again

## Profile

A sampling profile of one burst of 20 x 30 MB on 3 shared cores, before the changes below. The aggregators received 1.10 times the required bytes.

| CPU seconds of all aggregators | |
| --- | --- |
| Projections | 13.0 |
| Verifying, decoding and decrypting | 3.5 |
| Computing the model; adding the sums | 0.6; 0.2 |
| The rest of the workers: connections, schedulers and calls | 3.7 |
| The coordinator's polls | 2.1 |
| The rest of the main process, in which no function has over 0.6 s of its own | 8.3 |
| All | 31.4 |

The workers' time follows the bytes, so [2540](2540-standbys-wait-for-progress.md) is the largest gain. No other part is worth a redesign.

## Changes

Both are counted, and their CPU time was not measured apart.

| Change | Gain |
| --- | --- |
| A masked slice is added to its sum when it is read, and subtracted if it is no input | No job for the sums remains. Stock hosts ran 17,249 of them beside 27,404 reads and 14,727 projections. Before, only certified slices were added, so those beyond the memory limit were read back from the disk for their projection and again for their sum. Now an active machine reads back only excluded ones. |
| A window has 13 MB instead of 12 MiB | The large consortium's workers each read 6 stripes of 2 MiB, whose padding made them two windows. A round needs 160,000 requests of 1.26 MB instead of 320,000. |

## Not built

| Option | Why not |
| --- | --- |
| Keep only the sums, and read an excluded input again | [2363](2363-aggregator-memory-and-disk.md) still holds: a sender picks its holders, so it and four others could withhold the input and stall any round. The large consortium's disks were 6% busy. |
| Check a few random combinations of the 256 projected words | The outer matrix differs by segment, so each segment still needs the whole inner product. If senders stored those products, 3% more bytes, 40 combinations would need an estimated 2 to 5 times fewer multiplications. That is another payload format. |
| Skip the computation of a partition that three others have attested | It frees a slow machine for 0.3 s, but always takes the fourth source of the delta from the trainers. Only separate machines can show which is larger. |
