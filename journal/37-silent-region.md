# A region that falls silent

## Problem

With one region cut off and no resets, rounds with a 4 s deadline took up to 15 s (journal 72). The suspects were the
10 s after which TCP gives up, the 3 s connect timeout, the ledger's view timeouts and the aggregators' takeover.

## Method

The 40 machines of journal 36, with 33 KB updates and a 4 s deadline. The 33 members outside one region ran
`benchmarks/distributed/rounds.py run` with spreads of 0 and `--pause-seconds 0`, so every round waited for its deadline.
After 15 s that region, which has an active aggregator, was partitioned for 70 s. One run before the change, one after.

## Cause

None of the suspects. The slowest `saved` of a round came after 3.8, 3.8, 4.2, 4.3, 4.3, 6.6, 7.3 and 11.3 s, and the
round closed a second later. That is the hedge timer of journal 07. An upload replaced its silent nodes with the next in
the ranking, one in six of which is in the same region, and the timer doubled each time: 0.6, 1.8, 4.2, 9 s. Among 33
uploads, one always drew badly. Only the nodes that had been tried became suspects, 2 to 4 of the region's 28, so the
next upload began again. The aggregators' reads climbed the same steps, to 4 s, and the model's upload once took 5 s.

It cost more than time: six members missed a deadline, and with it their update.

## Changes (fdbc8b8)

1. An upload's replacements go to regions that have already given it a receipt.
2. A region with two late nodes and no receipt is avoided as a whole for 30 s.
3. If a read's replacement is late too, it asks all remaining holders. That adds at most the parity shards, as before.

They were measured together. Not doubling the timer was rejected: it is what keeps duplicates out of an overload.

| | Rounds during the partition, s | Slowest `saved` of a round, s | Members that missed a round |
| --- | --- | --- | --- |
| No partition | 4.2 to 4.4 | 0.4 to 0.7 | 0 |
| Before | 5.1, 7.7, 17.9, 8.7, 6.5, 5.8, 6.0, 9.4, 6.4 | 3.8 to 11.3 | 6 of 33 |
| After | 5.3, 4.8, 5.0, 5.1, and 4.4 ten times | 2.0 in the first round, then at most 1.0 | 0 |

The rounds of 5 s are the first, and those in which the 30 s had expired. A one-shot command remembers nothing, so it
pays one hedge, about 0.6 s, every time.
