# A standby uses only idle cores

## Problem

A sender asks the third inspector once the second approval is late ([2321](2321-an-inspector-on-standby.md)). In a long burst the queues differ by many
seconds, so the large consortium had 246 expansions where 200 suffice. The late inspector also finished expansions that nobody needed any more.

## Options

1. Inspectors report their progress, and the sender waits for one that advances. A liar can report any progress, so the sender still needs a deadline, which a queue can exceed.
2. The sender asks as before, and the standby decides. It knows its own queue, and needs to believe nobody.

## Choice

The second. An inspector computes whether it is a sender's standby, and runs such jobs only when its own senders have none. It takes the newest first,
because the late inspector takes the oldest. An inspection advances only while a request waits for it, and a sender with a majority cancels its requests.
The late inspector then gets a request that only stores the seeds. A paused inspection keeps its results and its position, so a reset connection loses
nothing, and a sender cannot make an inspector repeat work.

This is a simulation of the product's sender and queue, whose jobs are timers, at ten times the speed: 100 senders, 8 cores each, and 16 core seconds an expansion.
Each row ran once.

| The inspectors' relative job times | Expansions before | Now | Seconds to the last approval before | Now |
| --- | --- | --- | --- | --- |
| 1, 1, 1 | 201 | 200 | 169 | 150 |
| 1, 1, 1.3 | 237 | 202 | 209 | 163 |
| 1, 1.15, 1.3 | 228 | 201 | 209 | 171 |
| 1, 1, stalled | 200 | 200 | 241 | 219 |

The first and last rows have equal work, so about 10% of each gain in time is the simulation's own overhead. A stalled inspector costs what it did:
0.5 s and one expansion for a single sender, and half as much work again for the other two in a burst.
