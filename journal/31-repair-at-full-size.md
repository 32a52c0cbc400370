# Repair at 40 members and 60 MB

One idle 32-core machine, with one disk for all 160 nodes. All three speed goals are missed.

| Run | `python -m benchmarks.repair storm` | Commit |
| --- | --- | --- |
| A | `--history-rounds 6` | e204af9 |
| B | `--history-rounds 7 --repeats 0` | 74c3166 |
| C | `--history-rounds 14 --repeats 1` | 74c3166 |

## Between rounds (goal: 70% of the roofline)

The roofline is the disk's: one read of each blob and the writes, at rates measured in the same run (4.5-4.8 and 3.2-4.5 GB/s).

| Run | Lost nodes | Stored blobs | Shards | Seconds | MB/s restored | Of roofline | Blobs read after 4 more losses |
| --- | --- | --- | --- | --- | --- | --- | --- |
| B | 8 | 328 | 277 | 5.36 | 310 | 57% | 68 |
| A | 8 | 779 | 675 | 10.78 | 376 | 64% | 148 |
| C | 8 | 779 | 681 | 11.98 | 341 | 64% | 147 |
| B | 28, a region | 328 | 855 | 9.22 | 556 | 59% | 119 |
| C | 28, a region | 779 | 2,101 | 21.09 | 598 | 66% | Stopped at the run's time limit |

In these five, every rebuilt file equalled the lost one. The largest storage node reached 293 MB in B, above its 250 MB goal.

**Not explained:** in A, the region's repair reported nothing within 165 s, and the run was stopped without logs. It may be the
repairer or the benchmark's count of moves. B and C did not reproduce it.

## Rounds during a repair (goal: 1.25x)

Seconds, healthy / repairing.

| Run | Burst: worst saved | Burst: close-to-model | Uneven: worst saved | Uneven: close-to-model |
| --- | --- | --- | --- | --- |
| A | 2.56 / 5.40 | 0.65 / 1.37 | 1.66 / 2.69 | 0.75 / 0.58 |
| A | 2.32 / 3.02 | 0.81 / 0.59 | 1.29 / 2.03 | 0.56 / 0.60 |
| A | 2.34 / 3.16 | 1.00 / 0.86 | 1.61 / 1.75 | 0.53 / 0.56 |
| C | 2.27 / 8.16 | 0.76 / 0.76 | 1.73 / 8.56 | 0.67 / 0.84 |

A probably understates the cost: nearly all of its repair ended within each round, so the round must have started late, perhaps in
`run_round`'s `os.sync`. Only C still had much work pending at the end.

The likely cause, by count and not by profile: 304 repairs each have a 20 MB window in flight, or 6 GB on the one disk, and none
yields before its node sees round traffic. Slow uploads then keep the other nodes from seeing any. No fix was tried. The next
options are smaller windows, and a signal that a round has begun which does not wait for an upload.

## Against Tahoe-LAFS (goal: 2x)

`tahoe_round.py --rounds 1` alternated three times with `python -m benchmarks.repair loss --repeats 2`, at 74c3166.

| | Seconds | CPU s |
| --- | --- | --- |
| Tahoe-LAFS, 40 updates | 4.33, 4.72, 4.27 | 83-90 |
| fedvault, 42 blobs | 2.43, 2.31, 2.30, 2.53, 2.37, 2.15 | 13-14 storage, 7-10 validators |
| Tried on another such machine, not kept: 3 concurrent repairs, 1 MiB windows | 2.35, 2.50 | 16-17 storage, 7-8 validators |

The medians differ by 1.85x. The disk needs 0.93 s. More concurrency gained nothing, so the wrong guess was that repairers wait
between windows; the 10 nodes that are both sources and repairers probably limit it.
