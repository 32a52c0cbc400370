# Shares for background work

## Problem

A load test found that 20 audit reads a second doubled a burst round. Only storage peers were paced:
`test_only_reads_that_the_round_does_not_need_are_paced` printed `([], False) == ([('audit', 131200)], False)`. An auditor's read of the
current round even counted as round traffic. Repair was paced by a rate for each task, so the total grew with the number of requests.

## Design

`transfers/pacing.py` is pure. A round is active while it is closed, and for 2 s after any sign of it. Each class of work then passes one
queue at a share of the node's rate: 8% for repair, 2% for audits and 2% for maintenance. A class that has waited for 40 s runs freely for 13 s.
The shares are chosen from the goal of 1.15 times a healthy round, not measured.

| Earlier mechanism | Now |
| --- | --- |
| Durations estimated for four phases | One idle timeout, and the closed phase |
| 10 s of every 40 from the first traffic, which left the close of a round with 30 s of arrivals unprotected | Credit that only real waiting uses |
| `read_window.py` | Requests of up to 2 MiB, limited by a transfer scheduler |
| Sources delay repair reads | Only the repairer waits |
| A member's announcement | Kept, as one more sign of a round. Journal/32 measured it as the largest gain, and I could not time its removal |
| Relocations commit at multiples of the Unix time | Kept. It reduces the number of blocks, and is no pacing |

## Rejected

| Option | Reason |
| --- | --- |
| Repair at a lower priority in the round's scheduler | Its reads fill the window (journal/194) |
| A class for repair reads at their sources | Built and removed. A repairer needs ten sources, whose free periods would not coincide with its own |
| Credit without the free period | Built and removed. Under continuous traffic repair would stay with small windows and one blob at a time |
| Refusing an audit read that has waited too long | The client would start its blob again. The node serves it after 15 s, so very many concurrent reads exceed the share |
| A share of `link_mbit` alone | An undeclared slow link counts as 1 Gbit/s, and so does the scaled test network. The rate is also bounded by the update's size. With 60 MB updates, an undeclared link of 100 Mbit/s still gives repair 80% |

## Result

5 members with 4 nodes each, 10+4 shards, 60 MB updates, loopback. Two threads of an auditor read old updates without a pause while the
members submit 1 s apart. The machine's load average was 60 to 250 on 32 cores, so there are no times. Three runs of each version; the
second also has the changes of journal/196.

| During the round | Before | After |
| --- | --- | --- |
| MB that the nodes served, of which about 900 to the aggregators | 3342, 3444, 2061 | 1062, 1100, 1122 |
| The nodes' CPU seconds | 11.5, 15.9, 9.2 | 4.3, 4.0, 4.2 |
| Audit reads that ended | 39, 41, 19 | 2, 0, 2 |

The pacing alone gave 1084 MB and 4.0 s, in one run. The share is for each node, so 160 nodes serve eight times as much: 100 MB/s.

| Repair of three nodes, without a round | Before | After |
| --- | --- | --- |
| CPU seconds for each GB read | 4.8, 6.6, 6.1 | 4.8, 6.0, 5.5 |
| The largest node's peak memory, MB | 166, 173, 168 | 197, 208, 187 |

The CPU time is equal within the noise. On links with delay I expect a gain, which is not measured: the old window read one blob at a time
unless a median read of 2 MiB took less than 0.15 s, and nine such reads take 0.16 s at 1 Gbit/s. Now three blobs always read.
