# 650. One table of peer health

## Problem

Each `Transfers` had its own failures and slow hosts, with a link from the uploads to the downloads. The aggregator's probes, the repairers'
election and three tables of penalties kept more. Three callers recorded failures of transfers that never ran, to influence a ranking, and an
upload sorted its candidates up to seven times.

## Decision

A process has one `PeerHealth`: failures and silence by endpoint, slowness by host, and penalties by member. An entry only orders peers, and
expires. Uploads and relocations read it through tuple keys. A lost holder is now a source with a high cost, and no longer a false failure.

| Tried or considered | Result |
| --- | --- |
| One penalty for a member's failed reads and failed uploads | Built. Two cases of `test_blobs_that_a_member_makes_unreadable_do_not_starve_the_queue` missed their 15 s: a member that serves nothing can still be the only recipient, so the repairable blobs were deferred too. A penalty now has a cause |
| An entry for a region | Not built. Two liars can feign a silent region. Each of its nodes is now silent until it answers one probe, which a correct node does in a round trip |
| A probe's reply clears a failure | Not built. A holder can answer probes and stall transfers |
| Silence raises the cost of a read | Not built. On a full link, overdue probes would move reads to parity shards |
| The challenger's suspects, and a restoration's waiting times | Left outside. The first are evidence for the validators, with a blob each, and the second balance load |

## Forged and misleading evidence

- **A liar's address on a correct host.** Slowness counts for a host, and a member sets its nodes' addresses alone. A late transfer to an address
  where nothing answers made the correct member's nodes slow for 30 minutes. It now counts only with an authenticated connection.
- **Distance.** The scheduler divides slowness by the ratio of the round trips, and I expected that to suffice. But the hedges moved the shards.
  An upload that progresses now gets 8 more of its round trips, at most 0.8 s. Reads do not, because a nearer source costs them nothing.

30 uploads in virtual time, with round trips of 90 ms to two of six regions and 20 ms to the rest. The ranking gives the two 142 of 420 shards.

| Round trips for a shard | Their shards before | After | Transfers before | After |
| --- | --- | --- | --- | --- |
| 8 | 142 | 142 | 420 | 420 |
| 12 | 5 | 142 | 562 | 420 |
| 30 | 5 | 5 | 567 | 562 |

In the last row a distant shard takes 2.7 s, and the hedge still wins. The caps hold in every row. A silent holder gets no such time, and its test
again requires the hedge by 2.9 s if the other shards take 2 s ([203](203-second-reading-of-replaced-tests.md)).

## Probes of a model's holders

The probes of [207](207-cost-of-each-fault.md) ran every 0.3 s from the close, which made 5,800 requests in a round. The transport's ping cannot
replace them: it needs 7.5 s to suspect a peer. The interval now doubles, so a candidate gets 2 probes in 2 s instead of 6, and 5 in 15 s instead
of about 50. A fault at or before the close is found as early as before. A later one is found within as long again as the round has been closed,
or by the aggregator's own reads, whose failures the choice of holders now sees. `cut-region@close` was not timed again.

That sharing made one test fail with "never took effect": after an earlier case, the aggregators no longer gave the faulty nodes the model's
shards, and the one update that it read needed none of them. It now reads every update.

## Repair without a recipient

While the only possible recipients were down, a repairer rebuilt each blob again and again. A blob is now not due while the pool knows all of
them to be down, and the pool reconnects by itself. With 16 nodes and 41 blobs of 4 MB, in three successive minutes after the declaration:

| | Failed attempts | MB read, of which about 45 by the scrub | CPU seconds, on a shared machine |
| --- | --- | --- | --- |
| cf33d25b | 365, 200, 320 | 1,517, 854, 1,353 | 16.0, 10.2, 13.6 |
| 91e490b2 | 38, 0, 0 | 202, 42, 43 | 8.3, 6.5, 6.9 |

An idle cluster takes 0.7 s. I did not profile the rest; the queue is still scanned twice a second. Recipients that are up and full still cost a
rebuild for each attempt.
