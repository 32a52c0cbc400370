# 2730. Paused validators delayed their own members' calls

## Problem

In [2661](2661-the-large-consortium-by-change.md), 12 of 40 paused validators raised close-to-model from 1.6 to 5.0 s. The goal is at most 2 s more. The last aggregators to get
the decision, and the last trainers to hold the model, all belonged to members whose validator was paused. In [2221](2221-masked-rounds-on-separate-machines.md), one round with that fault
took only 0.3 s more. Its pause began 0.5 s later, so it may have missed most of the round's end. I did not run that commit again.

## Consensus is the smaller part

`benchmarks.paused_leaders` simulates 40 validators with round trips of up to 90 ms. They pause at a random instant of a round's last three commits. Each row has 40 seeds.

| Paused; ms from the last update to the model's commit | Median | 90% | Worst |
| --- | --- | --- | --- |
| None | 672 | 705 | 745 |
| The current leader | 1,185 | 1,215 | 1,225 |
| The leader's region | 1,225 | 1,285 | 1,315 |
| 12 at random | 742 | 1,575 | 1,690 |
| 13 at random | 762 | 1,575 | 1,745 |

The first paused leader costs one timeout of 500 ms. The others are found together by their missing votes ([12](12-failure-detection.md)), and then cost one message delay each.
That is at most 1.1 s, so consensus is unchanged.

## The causes in the clients

1. A paused process keeps its connections open, and counts as down only after 7.5 s. Until then, each call of its member's processes asked it first and waited 0.75 s.
   Each hedge to another paused validator added 0.75 s. The end of a round has about five such calls in a row.
2. A query asks the f + 2 validators that answered first last time, and times its hedge by the median reply. If most of them paused, it waited 1.5 s.

## Options

| Option | Result |
| --- | --- |
| A shorter hedge | Not tried. A long poll is usually unanswered, so every wait would send more requests. |
| Prefer the validator that answered last | Rejected earlier. A fast liar could become every client's first validator ([530](530-bounded-lag.md)). |
| Send an echo when a call has no reply after 0.1 s | Chosen. Only a validator's own silence demotes it, and only until it answers. |

An echo is late after 0.1 s plus two round trips. The first late echo starts a check of all connected validators, so a region is found at once. A call adds at most three
requests for silent validators, because on a full link all seem silent. A query adds one further batch.

## Result

`benchmarks.paused_validators` runs 19 members with tiny updates on the stock test network. Validators pause within 1 s after the last submission starts. All runs shared 5 cores of a busy machine.

| Close-to-model in seconds; median (worst) | Rounds | None paused | 1 paused | 6 paused |
| --- | --- | --- | --- | --- |
| Before | 6 | 0.75 (1.02) | 1.57 (1.86) | 3.94 (4.43) |
| Cause 1 fixed, under more load | 6 | 0.93 (1.20) | 0.95 (0.99) | 1.77 (2.37) |
| Before, again | 10 | 0.66 (0.77) | | 3.11 (5.05) |
| Both fixed | 10 | 0.66 (0.72) | | **1.19 (1.95)** |

Cause 2 was rare, so its gain was measured in simulated time: a query took 1.55 s, and now takes under 0.4 s. With 40 members, the 5 cores were too few for a valid figure.

`benchmarks.round_end_faults --at close` stopped servers of 12 members on loopback, three times each. The model came after 0.8 to 1.1 s without a fault, 1.0 to 1.3 s
with the leader, 0.9 to 1.0 s with a region, and 0.7, 1.2 and 2.5 s with an inspector.

**The cost without a fault.** Two clusters of 14 members ran 12 bursts side by side on the same cores. A burst took 7.7 CPU seconds before and 7.8 after, with 359 echoes
and 2.4 false silences. Two earlier pairs of single bursts, run one after the other, had 7.3 and 6.9 against 8.9 and 9.0. Idle, they used 0.23 and 0.17 cores against 0.22 and 0.21.

## What remains

- A client with a proxy or gateway sends no echo, because a tunnel's queue would make correct validators seem silent. A paused validator still costs it 0.75 s for each call, for 7.5 s.
- A validator without a connection gets no echo, so a new command also waits 0.75 s.
- A liar can answer echoes and delay each call by 0.75 s, as before.
