# The final figures, and how far they can be trusted

`docs/performance.md` has the figures of fdfe492. This entry has the comparison with 177ad21, and the runs that disagree.

## Against 177ad21
Machine B, three alternating runs of `benchmarks/slow_requests.py --peak-seconds 0.8 healthy healthy healthy pause-aggregator`
and of six tiny bursts. The host was short of CPU during the first pair.

| Seconds | 177ad21 | fdfe492 | Verdict |
| --- | --- | --- | --- |
| A burst with an active aggregator paused | 5.65, 4.48, 4.39 | 3.37, 3.90, 3.47 | A gain of 1.0 s (entry 08) |
| A tiny burst, each run's median | 0.541, 0.532, 0.472 | 0.429, 0.433, 0.383 | A gain of 0.1 s (entry 14) |
| A healthy burst, each run's median | 4.19, 3.07, 3.04 | 3.06, 2.89, 2.81 | About 0.2 s, near the noise |

## Machine A did not repeat its earlier ratio
At 0405514 one run on A gave bursts of 2.57 to 2.83 s against MinIO's 4.30 to 4.54 s, a ratio of 1.6, and I reported the
target of 1.5 as met. The final code gave 1.28. That run had visibly inflated CPU times, so I ran it once more with MinIO first,
and got 1.48. Both runs are in the docs, and the target now counts as missed.

The code did not get slower: see the table above. In both runs the first two bursts took 3.3 to 4.4 s and 72 to 108 CPU s, and
the last two 2.3 to 3.1 s and 59 to 68. Storage nodes and aggregators keep reaching new high-water marks for several rounds, and on
A each new buffer is memory that the host must first provide. One warm-up round does not cover that. More warm-up would
flatter us against peers that have one, and touching every possible buffer at start would not fit the demo's 24 GB.

The same holds for one aggregator's rate, which is measured on a newly started process: 1.23, 2.89 and 2.73 GB/s in one run
on A, and 0.63, 1.75, 1.91 and 2.61 in the final one. The tiny round on A had a median of 0.388 s in entry 14 and 0.520 s in the
final run, with the same ledger code.

## What would close the gap to MinIO on B
There a burst is bound by CPU time: members 18 s, storage nodes 28, validators 6 and aggregators 34. The library calls alone
take 1.67 s of 32 cores, and MinIO's whole round takes 2.98 s, so a ratio of 1.5 needs 2.0 s: within 20% of a floor that has no
ledger, no interpreter and no idle core. The changes that could reach it remove a check or an attestation, and were not made.

## Rounds during repair did not repeat either
Entry 32 has median ratios of 1.11, 1.26, 1.11 and 1.12 at 9effe56. The same command on the final code gave 1.00 and 1.36 for the
worst time to saved (burst, uneven) and 1.30 and 1.27 for close-to-model, with one uneven round at 4.22. A *healthy* round of that
run took 8.8 s, and entry 05 saw such stalls of the virtual disk without any repair; neither round was traced. Three pairs cannot
separate 1.1 from 1.3. The docs report the final run, as a miss. On separate machines the goal is met.

## Commands
`model get` of 60 MB took 1.3 s, where entry 97 has 0.64 s. Eight alternating runs against 177ad21 gave 0.61 to 1.36 s for the
old code and 0.66 to 1.41 s for the new, with 0.2 or 0.7 s of kernel time depending on whether the host had taken the pages back.
The new code was slower in each pair, by 0.02 to 0.37 s (median 0.12 s), and I did not find out why.

## 100 members
Bursts at 100 members took 9.83 and 8.64 s before the changes of entries 08 to 39, and 9.89, 16.87 and 8.89 s after them. I had
divided the first pair by typical 40-member rounds of 2.8 to 3.7 s, and reported 1.0 to 1.2 times per byte. Against the 40-member
median of the same run it is 1.34, a miss. Members, storage nodes and aggregators grow by 2.8, 3.6 and 2.6 times for 2.5 times the bytes,
and validators by 12 times: 100 of them check 1,500 signatures each on the same 32 cores. With a machine for each member that work
is spread out. Entry 14 has the attempts at the ledger's CPU time.
