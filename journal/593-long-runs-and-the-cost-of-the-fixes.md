# 593. The long history runs, and what the fixes cost

## History runs

All ran on one shared machine with `--deadline-seconds 4 --phase-seconds 180 --seconds 180 --second-task`, and the checks of
[580](580-checks-that-do-not-follow-the-product.md). Each ran once, and source changes followed each.

| Commit | Seed | Members, lying | Load and options | Cores | Seconds | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 290ac71 | 41002 | 7, 1 | 60 MB, continuous | 8 | 1,244 | Passed |
| 787b1d9 | 31514 | 40, 4 | 30 kB in bursts, audit watch | 8 | 383 | **Failed** `progress`, before the first fault |
| ddd2357 | 43003 | 40, 4 | The same, with power loss | 22 | 1,608 | Passed |
| 6c87e2f | 58002 | 7, 1 | Lifecycle, members aggregate | 8 | 881 | Passed, with 16 declarations of correct nodes after outages |
| 6c87e2f | 58001 | 13, 2 | Lifecycle | 8 | 1,859 | Passed |
| 6cd6538 | 31514 | 40, 4 | 30 kB in bursts, audit watch | 8 | 3,450 | Passed |

## Seed 31514 failed, and the product was the likely cause

Two rounds did not end within 240 s. Nothing had halted: 205 servers shared 8 cores at a load above 100, and rounds ended every 130 to 165 s. My first guess
was that the machine was too small for any version. The same command at bc2ea0d passed that step, so the guess was wrong. These runs were ended after 3 to 6
minutes, and the machine's other cores were unequally busy, least during the first round of bc2ea0d:

| Source | Round 1, in seconds | Later rounds |
| --- | --- | --- |
| bc2ea0d | 51 | 67, 80, 68 |
| 787b1d9, the failed run | 130 | Over 140 |
| 406361b | 101 | |
| 406361b with the storage nodes' barriers removed, as a throwaway edit | 85 | |

A node that is being read repeats its barrier every 5 s ([530](530-bounded-lag.md)), so a slow round causes more work. By these single runs, that is only a part
of the difference. The other additions at a fixed rate are the background check of each head, the pings, and the barrier of each model read. None was measured
by itself. The check and its limit are unchanged.

A profile later found the causes ([640](640-asking-only-a-quorum.md)). With a profiler running, and the machine's other cores loaded, the step before the first
fault then passed in 156 s with the sources of a598671, and in 153 s with those of a062f5f. Rounds took 30 to 35 s, which is about the interval of the bursts. Both runs
were ended after that step.

## Seed 31514 passes

The whole run passed at 6cd6538, at its first attempt there, with unchanged settings and checks, and with its data in memory. Other tests shared its 8 cores for the
first 6 minutes. Of the 112 rounds of both tasks, 108 had a model.

| Step | Before the faults, s | After them, s | Limit, s |
| --- | --- | --- | --- |
| `await_progress`, both tasks | 145 | 124 | 240 for each task |
| `await_repair` | 32, with 766 blobs | 180, with 3,792 blobs | 240 for each wait in it |

The cores were still saturated. In one sample the storage nodes used 3.3 cores, the validators 2.7, the clients 0.9 and the aggregators 0.3. Of 11,527 submissions,
3,731 reached their timeout, which is usually 8 s. The nine changes took 37 minutes, and the 180 s of faults had room for only 15. The checker killed no further node before the final reads.

## The cost of a healthy round

`fedvault bench --rounds 1`: 40 members and 60 MB on loopback, on 32 idle cores, three alternating runs of each commit.

| | bc2ea0d | f1a61e1 |
| --- | --- | --- |
| Burst, s | 6.92, 6.33, 5.98 | 6.79, 6.49, 6.39 |
| Its CPU time, s | 151, 133, 131 | 151, 146, 138 |
| Of that, the validators' | 19, 16, 14 | 26, 24, 22 |
| Close-to-model with arrivals over 6 s | 2.99, 2.53, 2.38 | 2.80, 2.68, 2.13 |
| Median time to saved in those rounds | 0.52, 0.51, 0.54 | 0.57, 0.62, 3.44 |

An earlier comparison with 572af91 had six rounds of each kind. Its median burst was 6.32 s against 6.62 s, the validators used 13 to 16 against 22 to 27 CPU
seconds, and each commit had one spread round with a median time to saved of about 3 s. So the validators use half as much CPU time again, and an update is saved
about 0.1 s later. The burst is 3 to 5% longer, which is within the old commit's range.

## The ledger's growth

A node's own declarations have a budget for each node, and every change stores a whole config. So the most that one member can add to the ledger rose from 77 to
292 MB on the first day, and from 33 to about 200 MB on the next three. Slowing the refill from 8 to 2 changes a day gained nothing in those days. The manual's
limit, which a test reads, was raised to match. [670](670-config-rows-without-node-states.md) lowered it to 56 and 30 MB.
