# 1204. Two faults that no check excludes

A second model checked the argument of [903](903-liars-that-no-check-excludes.md), and confirms it. No code changed.

## A move without data

Suppose that some rule counts a correct repairer's move to a correct node as done. Let two colluders run that same code, and let the new holder delete the shard after its
last message. Everyone else sees the same messages, so the rule counts this move too, and the shard is missing until the next check. A witness, or a proof before the commit,
would only force the colluders to transfer the bytes first. The expected failure commits the record of a correct move, so only a further step for every move could make it pass,
and colluders would take that step too.

## A shard that exists only for a challenge

Let the liar's member keep no shard, and let a colluding holder, which may read the blob as a repairer, rebuild it for each challenge. The answers equal a correct node's, and differ
only in delay. The network may delay, so a deadline that excludes the liar also excludes a correct node on a slow link. Proofs of replication rely on such a deadline.

The expected failure has a weaker liar, which fails 19 of 20 probes. Adding up the failures of one shard would catch that schedule, but also a correct node that
restores the shard in time after each of several faults. The liar would only have to answer every probe.

Both liars are among the `parity_shards` faulty holders that a blob tolerates.
