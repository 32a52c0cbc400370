# 360. Second pass of the review with lying members

A model that had written neither the protocol nor the fixes of [330](330-review-of-the-round-with-lying-members.md) continued that review.
Two faults were serious: one member could halt rounds ([361](361-members-with-many-nodes.md)), and several could block a blob's repair
without bound ([362](362-terms-of-repairers.md)). Both came from reading, and neither shows in a cluster whose liars have two nodes and run
for a minute. No leak and no false evidence was found. A further reading for those two kinds of fault found nothing serious. Nothing was timed.

## Smaller faults

| Fault | Before the fix | Fix |
| --- | --- | --- |
| One auditor masked `audit_lagging` | No finding while another was 4 rounds behind | The monitor queries the last 128 rounds, and checks each active auditor that has a result in them |
| A stalling aggregator held up the download of model 0 | The test timed out | The threshold of peers is asked at a time, and those that refused are asked again meanwhile |
| `GetModelTable`, `ReadModelShard` and `ReadInitialModel` had no read limit | Every repeated request was answered | The limit of [231](231-limits-on-reads-and-absences.md). It is for each permit of a shard, and for each machine that needs model 0. |
| A `ReadShard` of only the table was never paced | Found by reading | It is paced beyond 32 MiB a minute for each organization |
| A waiting `GetModelTable` was answered after its sender's suspension | It got the table | It is authorized again, as a slice is |

Rejected:

- **Expecting results from every active auditor.** One that verifies only bundles would cause a permanent warning. As a result of the window,
  the warning about a silent auditor ends after 128 rounds.
- **Asking all peers for model 0 at once.** With `aggregators = "members"`, that is 40 copies. Three cost up to 6 GiB for the largest model,
  on a machine that did not get it from the proposer.
- **One limit for all permits of a holder.** A lying aggregator could use it up.
- **Pacing every read of a table.** Each audit read would wait in the pacer's queue twice.

## Second reading of the first pass's fixes

fd14b3e, 3b77574 and 3a8e7d3 do what they claim. The limit on forwarded reads is weak: at 40 x 60 MB it is 13.8 GB a minute, more than
1 Gbit/s carries, so only the 16 concurrent reads restrain a liar there. A correct sender may need the whole round, so it stays. A cancelled
forwarded read is not charged, but the holder's own limit counts it.

## Tried without a finding

`test_faulty_coalition_changes.py` has 2 lying members of 9, in a second task with fewer participants:

- Their relays and aggregators send wrong bytes or stall, and their validators mutate replies.
- They replace six keys after their aggregators have attested, and then stop those aggregators.
- They report wrong measurements while a third aggregator of the committee is down, so that it grows. Then an update is erased, they are
  removed while their nodes send wrong bytes, and the repaired updates survive 4 further losses.

The round simulator passed seeds 3600000 to 3600299 in each of `five`, `machines` and `members`. A first run of `members` was cut off by a
200 s limit on the command and gave no result. The first version of the relay test reused its clients, which remembered
the faulty relays and never asked them.

## Wrong guesses, refuted by reading

- **A liar restarts the certification by changing its signature.** `CertifyModel` jobs are equal whatever their table.
- **Two or three holders fail the parity groups of a correct one.** A group of only correct holders passes.
- **A member makes its own entry invalid, so that no proposal can suspend it.** Each change that could do so runs `check_config`.
- **One record needs history to execute, and stops every storage node.** No rule changes the state from an earlier row.

## Left, from reading

- Slowness is recorded by host. A member that registers another's host with a filtered port makes that host look slow. That changes the
  choice of sources and holders, within the caps.
- With a lying validator, a repairer can get a receipt for a later generation, which the node's collector may delete before it commits. The
  node then restores that shard, and the liar has given up its own.
- A member's nodes without disks lower the other nodes' reserve for repair to its minimum of 10%.

Not covered: consensus, the network layer, the client's submission, the sharing of group keys, and updates above 5 MB.
