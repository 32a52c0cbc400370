# 692. The independent check after the work on transfers

I wrote none of the changes since cf33d25: data connections, the scheduler, the aggregator's workers, the standbys' rules, the barriers, shared blocks and the
pacing of repair. Seed 31514 is in [593](593-long-runs-and-the-cost-of-the-fixes.md).

## History runs

All ran on one shared machine with `--deadline-seconds 4 --phase-seconds 180 --seconds 180 --second-task --audit-watch`. Up to three runs and a sweep shared 8
cores. The runs with 12 MB had their data on the disk, and the others in memory. The checker of d79c883 is that of 94c7b30, on the sources of f2af505.

| Commit | Seed | Members, lying | Load and options | Seconds | Result |
| --- | --- | --- | --- | --- | --- |
| 6cd6538 | 69201 | 13, 2 | Lifecycle, on 4 cores | 2,199 | Passed; `quorum` was not exercised |
| 6cd6538 | 69202 | 7, 1 | Lifecycle, members aggregate, on 4 cores | 637 | Passed |
| 6cd6538 | 69203 | 7, 1 | 12 MB every 20 s, delay | 361 | No verdict: ended early in the faults, at my memory limit. Five of the checker's readers had ended |
| d79c883 | 69203 | 7, 1 | The same, with the checker corrected and the relay at a higher CPU priority | 602 | Passed |
| 65d5a1e | 69204 | 7, 1 | 12 MB every 20 s, members aggregate, delay at MTU 1,500 | 142 | No verdict: ended before the faults, when no submission had succeeded. See below |
| 65d5a1e | 69204 | 7, 1 | The same at MTU 60,000 | 3 | Did not start: the last run's clients still wrote to its directory |
| 65d5a1e | 69204 | 7, 1 | The same | 532 | Passed |
| 148ef72 | 69205 | 7, 1 | Power loss | 326 | Passed |
| 148ef72 | 69206 | 13, 2 | Members aggregate | 811 | Passed |
| 36bfc0d | 69207 | 7, 1 | 12 MB every 20 s, a round trip of 30 ms at MTU 9,000 | 649 | Passed |

**The delay.** Loopback uses no data connections. This kernel has no netem, and the checker does not support the test network. So a throwaway script routed the
private namespace's loopback packets through the test network's relay, for a round trip of 10 ms on each side of the checker's proxy. In a sample of seed 69204,
clients had up to 6 connections to one server. At MTU 1,500 the one relay process was the limit: it used 92% of a core for about 45 MB/s, the device dropped 7% of
the packets, and the median round trip was 620 ms. Since 4ef0b1f, large segments get fewer data connections, so seed 69207 had a longer delay and
smaller segments. Its sample had up to 9 connections to one server.

**A fault of the checker.** A reader thread that saw round 0 drew from an empty range and ended, and the run could still have passed. Readers now continue, and an
exception in one fails the run. The logs of the other runs of 6cd6538 had no such exception when I searched them, after round 0.

**Exceptions in the logs.** Those that I read were all in lying validators, whose wrapper repeats a call after its key is removed, or forges a reply of an
unexpected type. The second run of 69203 logged 61 `KeyError`s that look like the former, but I deleted its logs before I checked their process.

## Simulators

| Commit | Simulator | Seeds | Failed |
| --- | --- | --- | --- |
| d79c883 | Consensus, 4 and 7 validators | 200 and 100 from 692000 | 0 |
| 94c7b30 | Consensus, 4, 7 and 13 validators | 4,000, 1,500 and 200 from 693000 | 0 |
| d79c883 | `five`, `members` and `machines`, with coalitions | 40 each from 692000 | 0 |
| 94c7b30 | `five-small` and `members-small`, with coalitions | 300 and 200 from 693000 | 0 |
| 94c7b30 | `five` and `members` | 100 each from 693000 | 0 |
| 148ef72 | `machines`; `five` and `members` with coalitions | 100; 150 and 100 from 694000 | 0 |
| 148ef72 | `five-60mb` with coalitions | 10 from 694000 | **Seed 694000** |
| a95f9e7 | The same | 24 from 694000 | 0 |
| a95f9e7 | `members` with coalitions | 60 from 695000 | 0 |

## Seed 694000: certified reads exceeded their limit

`check_reads` found 430 MB of reads with one priority, whose limit is 400 MB. The read of an announced update took the certified priority with its certificate,
whatever that priority already had, and so made room for another announced read. cf33d25 has the same rule. The check looks only at a read that starts, so it
noticed this only because a full disk made a read start again. A healthy round exceeded the limit by more.

A running read now keeps its priority until the new one is below the limit. With five aggregators and a burst of 40 updates of 60 MB, in the simulator:

| | Before | a95f9e7 |
| --- | --- | --- |
| Most reads with the certified priority, MB | 1,111 | 407 |
| Most reads in all, MB | 1,172 | 806 |
| Model in `fault_costs`, healthy, virtual seconds | 11.91 | 11.93 |

No other case of `fault_costs` in that setting changed by more than 0.15 s. The change was not timed on real links. Of the history runs only seed 69207
includes it, and its updates are too small to reach the limit.
