# 231. Repeated reads, and idle aggregators

[199](199-review-of-the-partitioned-round.md) and [175](175-committees.md) left these open. None of the changes was timed.

## Repeated reads

A read of the current model counted as round traffic however often it was repeated. So one member could fill the relays' and aggregators' uplinks, and keep
every holder's repair at its share. It could also put thousands of reads into the audit queue, each of which was served after 15 s regardless of the share.

An organization may now read the same bytes 4 times in 60 s from one server. Beyond that, a relay or aggregator refuses, so that the client falls back to
the holders, and a holder paces the read like an audit. An organization has at most 4 reads in the pacer's queue.

| Rejected | Reason |
| --- | --- |
| A byte rate for each organization | A correct member reads a model at its full link rate, and fast rounds would exhaust any bucket |
| A total for each round | A cut-off aggregator that retries through a forwarder for long would be refused until the round ends, which needs that read |

Outside a round, reads have no limit. Validators' reads have none.

## Aggregators that answer probes and do no work

Three of them in one committee halted a round: with 6 aggregators, the sixth was never added. They need not lie; hung workers suffice.

An aggregator that has done a step itself now reports a peer whose part its partition has lacked for 10 s. Validators cannot check that. They vote once the same
reporter has named the same aggregator for 30 s of that closed round, and for its next name 30 s later. A liar thus adds one standby in 30 s of a stalled round,
which costs reads and no safety, since the tolerance is two liars in total. One vote for each validator and period was rejected: reporters of different
partitions would split the quorum.

The first version of the test also withheld three signatures of the decision, and timed out: only missing measurements and attestations are reported.
A machine that measures and then withholds only a signature is a liar, and counts among the two.

## Mass restarts

An aggregator now reports nobody in its first 30 s. Those that have run longer still report at once. If all have restarted and a whole committee stays down,
the round waits 30 s longer. Machines that start more than 30 s apart still grow committees.
