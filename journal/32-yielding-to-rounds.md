# Making repair yield to rounds

Journal/31 found the worst time to saved 3.6 to 5.0 times healthy during a repair; the goal is 1.25. All figures here are from an
otherwise idle 32-core virtual machine with one disk for 160 nodes, which lose the worst 8 nodes of a region 0.4 s before the round.
Each attempt had a fresh machine, and healthy rounds vary by 0.5 s between and within runs, so compare within a row.

## The benchmark hid the problem

`run_round` synced the disk before it began, and under repair's writes that took up to 6.2 s. One round therefore started after
the repair, and showed 1.5 s for the old settings; started on time they gave 3.7 s. The nodes are now declared after the sync.

## Attempts

Worst time to saved in seconds, healthy / repairing. A trace of CPU time by role, disk traffic and memory guided each step.

| Attempt | Burst | Uneven | What the trace showed next |
| --- | --- | --- | --- |
| The old windows and signals, set at run time | | 1.40 / 3.70 | |
| 1. Windows that follow latency, an announcement to the 14 holders, later probes | 1.82 / 3.04 | 1.32 / 5.41 | No trace. Memory grew by 130 MB: each window size had its own buffers |
| 2. One buffer capacity for all windows | about 2.0 / 3.15 | 1.40 / 1.68, 1.61 | 2.1 GB of page faults as the uploads began: repair's buffers had evicted the round's |
| 3. A separate pool for repair reads; one reader with 512 KiB, not two with 256 | 2.61 / 3.17, 3.33 | | |
| 4. Probes wait for the pacer; a busy source holds a read for 4 s, not 1 to 2 | 1.79 / 2.27 | 0.91 / 2.05 | The first members reach few nodes, and hedges route around those |
| 4 without the announcement and the phases' durations | 2.13 / 5.09 | | The early signal is the largest single gain |
| 4 with a minimum window of 256 KiB | 1.72 / 2.37 | | No gain |
| 5. Announce to all nodes on the holders' hosts | 1.95 / 2.59 | 1.28 / 1.62, 1.11 / 1.47 | Members synced their new config to the busy disk before encoding |
| 6. That write on a thread | 1.92 / 2.64 | 1.98 / 2.64 | No gain visible |
| 6 with 256 KiB and a target of 0.07 s | 2.02 / 2.60 | 1.41 / 1.87 | Reads end within 0.2 s, for 18% more CPU time and the same ratio: not kept |
| Control: the nodes are lost, and the repair has ended | 2.25 / 2.80 | | Writes start on time, at 2.2 GB/s instead of 3 |
| 7. The announcement lasts 3 s, not 1.5 | below | below | In one slow round (3.86 / 5.33), repair had resumed before the first commit |

## Result

`python -m benchmarks.repair storm --history-rounds 2 --repeats 3` at 9effe56. The repair had 118 to 369 moves pending at each end.

| | Healthy / repairing, s | Ratios | Median |
| --- | --- | --- | --- |
| Burst, worst saved | 2.29 / 2.54, 2.31 / 2.37, 2.27 / 2.85 | 1.11, 1.03, 1.25 | 1.11 |
| Uneven, worst saved | 1.34 / 1.84, 1.37 / 1.72, 1.33 / 1.45 | 1.37, 1.26, 1.09 | 1.26 |
| Burst, close-to-model | 0.79 / 1.48, 0.96 / 1.06, 0.82 / 0.88 | 1.86, 1.11, 1.08 | 1.11 |
| Uneven, close-to-model | 0.68 / 0.59, 0.55 / 0.62, 0.61 / 0.82 | 0.86, 1.12, 1.34 | 1.12 |

Three medians meet 1.25 and one is just above; 5 of the 12 ratios are above it, one of them by rounding. Repair's reads now end 0.2 to
0.5 s into the round. The control round, measured once, suggests that much of the rest is the disk's state after gigabytes of
deletions and writes, which no scheduling of ours changes.

## Why this design

- **Latency, not a fixed size.** A fixed small window would starve a link with an 80 ms round trip, and a large one queues 6 GB on a
  shared disk. The median of a window's reads steers it, so one slow or lying source cannot shrink it.
- **The member announces.** It is the only party that knows of an upload before the encoding, which is the step that repair slowed
  most. Only its first announcement in a round counts, so a false one costs repair 3.5 s a round.
- **The closed phase and the model's download count as traffic on every node.** Before, repair resumed 1.5 s after the close. This is
  aimed at separate machines, where that phase takes 3 s; these runs do not measure it.
- Under traffic that never stops, repair still gets 10 s of every 40, at full speed. Rounds in those seconds are not protected.

Not tried: I/O priorities, and a shorter minimum step for small blobs under traffic (journal/30).

## Bugs

- A second reader found that serving a repairer without verification also skipped the check of the reader's header against the shard
  root. A storage key could have read an uncertified model under an update's header. Only assigned shards skip it now.
- Mirrors made a storage node's read of the current model count as round traffic. Repairing that model then paused its 10 sources for
  0.5 s, seen as an idle gap in the trace: `loss` took 2.2 to 2.6 s instead of 1.9.
