# Threads against processes, and the chunk size

Journals 03 and 62 rejected threads by reasoning alone. Journal 25 timed chunk sizes on one core, and journal 06 timed whole
rounds with one other size. The figures here are from machine A (32 cores), with nothing else running, CPython 3.11 and the
source of commit ff65efc.

## Why `roofline.py --threads` printed nothing

It looked like a deadlock at the barrier. It was the result. Sampling the stacks of its 32 threads every 2 s showed all of
them advancing, on about 2 cores, with 25,000 voluntary context switches a second. The first five steps took 21 s. One
repetition of the last took 13 s, the script ran six, and it printed only after the last. That is about 100 s on an idle machine.

The script now prints each step when it ends, and stops repeating a step after 0.5 s. Reading it showed a real hang too: if
one worker raised an exception, the main process waited for its result for ever. That exception now ends the run.

## Threads against processes

`benchmarks/worker_threads.py` reads 16 stored updates of 60 MB from a local cluster over TLS, with every check, and adds
them. Each worker has its own client and sums, so the workers share no lock but the GIL. This is an aggregator's work, not
its worker pool. The two kinds alternated, and all runs of an invocation gave the same checksum of the sums.

| Workers | Threads, s | Processes, s | Ratio of the medians |
| --- | --- | --- | --- |
| 1 | 3.00, 2.57, 2.51 | 2.76, 2.56, 2.65 | 1.0 |
| 2 | 2.06, 2.07, 2.07 | 1.45, 1.34, 1.37 | 1.5 |
| 8 | 12.40, 11.76, 11.93 | 0.54, 0.47, 0.68 | 22 |

The first invocation reached its time limit, so the third pair with 8 workers is from a second one.

Each step by itself, with `taskset -c 0-7 python benchmarks/roofline.py --steps-only [--threads]`. The unit is ms for each
worker's 60 MB, as the median (range) of three alternating runs. The last column is one run on all cores.

| Step | 8 processes | 8 threads | 32 threads |
| --- | --- | --- | --- |
| Copy, in one call | 13 (12-18) | 14 (12-15) | 24 |
| BLAKE3, in one call | 13 (13-14) | 13 (13-15) | 15 |
| Encode | 38 (35-41) | 273 (206-302) | 1,812 |
| Verify 10 shards | 17 (17-18) | 100 (78-115) | 537 |
| Decrypt | 16 (15-17) | 115 (79-129) | 585 |
| Decode with the consistency check | 28 (27-31) | 208 (153-220) | 1,139 |
| Add | 55 (49-59) | 2,391 (1,850-2,647) | 12,816 |

**Processes stay.** I expected threads to level off at the rate of one or two. Eight are instead 4.6 times slower than one.
What decides is the length of a call, not whether it releases the GIL. BLAKE3 over a payload scales perfectly, and the same
function over 256 KiB chunks barely scales. The addition makes thousands of numpy calls of a few microseconds, and each can
hand the GIL to a sleeping thread. So threads remain only for long calls, such as a fingerprint or a disk write.
A free-threaded CPython was not tried.

## Chunk size

`python benchmarks/roofline.py --steps-only --chunk-bytes N`, with 32 processes, so that they compete for the caches and the
memory. The unit is ms for 60 MB, as the median (range) of three alternating runs. The weighted sum counts what one update
causes in a round: one encoding, verification on the holders (1.4) and on three aggregators, three checked decodes and one
read of the model.

| Largest chunk | Encode | Verify 10 shards | Decode, checked | Decrypt | Weighted sum | Hash table, bytes |
| --- | --- | --- | --- | --- | --- | --- |
| 64 KiB | 60 (60-61) | 28 (28-28) | 40 (37-41) | 28 (25-28) | 330 | 41,216 |
| 128 KiB | 52 (51-54) | 22 (21-22) | 40 (38-40) | 26 (24-26) | 293 | 20,608 |
| **256 KiB** | 56 (55-61) | 19 (18-19) | 44 (43-47) | 27 (26-27) | 296 | 10,304 |
| 1 MiB | 54 (54-62) | 16 (16-18) | 49 (45-57) | 26 (26-27) | 298 | 2,688 |
| 4 MiB | 66 (63-68) | 16 (15-16) | 81 (76-81) | 32 (32-34) | 409 | 896 |

**256 KiB stays.** From 128 KiB to 1 MiB the sums differ by 2%, less than the runs do, which agrees with the whole rounds
of journal 06. Verification prefers large chunks and the checked decode small ones, presumably because a stripe then stays in
the cache. So journal 25's faster decode at 128 KiB repeats, but slower verification cancels it. At 1 MiB an update has 6
stripes, too few for an aggregator's 12 workers. Whole rounds were not timed at the other three sizes.
