# Blobs repaired twice, and stalls

## The cause

Up to 27% of blobs were relocated twice on separate machines (journal/82). A takeover from a slow repairer was the wrong guess: the
ledger accepts only one of two equal relocations, so a takeover cannot be counted twice. The cause is that a region's nodes are
declared one by one. Repair began after the first, restored one shard of a blob, and read the blob again for the next. Its load also
delayed the later declarations.

A repairer can see which holders are about to be declared, because it cannot connect to them. Such a blob now waits, for up to 10 s after
the latest declaration, and all others start at once. Loss of a region of 28 nodes on one machine:

| Wait | Degraded blobs | Relocations | Last declaration | Repair |
| --- | --- | --- | --- | --- |
| 0.25 s | 367 | 686 | 8.6 s | 15.3 s |
| 3 s (9effe56, another cluster) | 608 | 814 | 14.0 s | 21.0 s |
| 10 s (ef3cae0) | 363 | 363 | 3.8 s | 10.0 s |

The second row also had a bug: members that had reinstated a node shortly before were over the limit described below. A machine that
loses power keeps its connections open for 10 s, so a declaration within that time can still cause a second read.

The first test of the wait, on a cluster with a 0.7 s gap, also passed without the wait. A unit test with a controlled clock replaced it.

## A member could stall repair

A second reader found three ways, each by changing its own nodes again and again: every config change restarted this wait, restarted the
45 s takeover timeout, and restarted the scan of the assignments from its beginning. The scan now always completes. While a node has a
queue, only 30 s of one member's changes in 4 hours restart the timeouts. New and reinstated nodes count too: otherwise all 14 holders
would take over at once when capacity arrives after a long shortage.

## The 165 s without a report

That run (journal/31) left no logs, so its cause stays unknown. Two faults would each explain it, and both are fixed.

- The benchmark waited for `missing_shard_count` moves. That count includes the shards of any node whose report takes over 8 s, and
  no relocation ever moves those. It now counts the shards of the nodes that it deletes.
- A relocation whose new holder had become inactive was refused with an error that `submit_record` retries forever, which blocked the
  repairer's later commits. It is now a final refusal.

The benchmark fails after 100 s without a move. After a failure, an interrupt or SIGTERM it keeps the logs and the storage status; a run that expected one move too many showed that.
