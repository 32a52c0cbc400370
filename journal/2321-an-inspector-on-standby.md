# An inspector on standby, and the limit of the kernels

## Problem

Inspectors used 167 of a masked burst's 493 CPU seconds on one machine ([2004](2004-bursts-on-one-machine.md)). All three expanded every update,
and the ledger takes two approvals.

## Choice

The third inspector, which rotates over senders and rounds, only stores the seeds, so a release has as many sources as before. It expands them after
another one's error or refusal, or once the second approval is late. Late is 0.5 s after the first approval, and during the upload up to that
approval's duration more. A timer from the request would fire for most of a burst, whose inspections queue.

On 40 stock hosts, the inspectors' CPU seconds fell from 109 to 115 a round to 71 to 79. On loopback, where no upload hides it, three submissions of 60 MB took
1.42 to 1.51 s. With one inspector killed they took 1.30 to 1.56, and with one paused 1.28 (it was the standby), 2.02 and 2.11. A fault in a burst was not timed.

## The limit

CPU seconds for 40 trainers and 15M values, on Zen 5. The environment pins OpenBLAS to its AVX2 kernels, so AVX-512 was not measured.

| | Limit | Kernel |
| --- | --- | --- |
| 40 streams and their sum | 0.13 for AES, 0.06 for the additions | 0.19 to 0.26 |
| One projection | 0.18 for the inner product | 0.23 to 0.28 |
| An inspection | 0.37 | 0.41 to 0.54 |

An update needs two inspections, three projections by aggregators, and its sender's masks and two projections. At the limit that is 1.7 s, or 70 s a
burst, where 1.3 times the CPU time of 0.3 leaves about 60 s for everything that masks add. On busy shared cores, an inspection takes twice its time alone.
So the goal needs a cheaper map, and no sparse one is sound: it misses two words of 2^31 too often.

| Attempt | Result |
| --- | --- |
| Jobs of 2^21 values instead of 2^20 | 0.25 against 0.30 for a projection. Kept. |
| The outer matrix, which takes 0.07, by bit planes instead of a table | 0.04 alone, but a whole projection took 0.259 against 0.280 in the median and was equal at best |
| The outer matrix by `bincount`, or by integer lanes | 0.085 |
| Streams in blocks of 64 to 256 KiB | Between 7% faster and 20% slower |
| AES-XTS, which has no GHASH | 7% faster at best, and 9 to 22% in the median, for a new format |
| Calculated: sums of rows with equal entries | About 0.17 in numpy, like BLAS |
| Not built: skipping the sender's `R x` | It saves 0.2, but correct updates would be refused, and a retry shows an inspector 256 more sums |
