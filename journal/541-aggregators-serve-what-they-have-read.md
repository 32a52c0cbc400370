# 541. Aggregators serve what they have read, and forward what others have signed

## Problem

"Readable" was each aggregator's own observation. A sender and five of its holders served two of four running aggregators, which gave two measurements, two
signatures of the exclusion, and no end. Probe reads could not help, because the holders passed them. Forwarded reads carried a flag by which the holders refused them.

Attestations had the same fault. A liar that sent its own only to the standbys showed them an agreement, and the round waited for the stall timeout: 6.9 s at 60 MB
and 50.4 s at 600 MB, in a review.

## Decision

After each failure of the holders, a machine asks its committee for the hash table and for `data_shards` chunks of each stripe, and runs every check on them. So an input that one
correct machine has measured reaches all, and the review's round ends in 0.6 s. Probe reads, unsigned reports of failures and forwarded reads are deleted. The parent is served in
the same way, because forwarding was also how an aggregator without storage links got it.

| Question | Choice | Rejected |
| --- | --- | --- |
| What is kept | Nothing new for a valid stripe: encryption is deterministic, so the worker encrypts the plaintext again. An invalid stripe keeps its chunks. | All ciphertext doubles the memory. Plaintext would let a peer skip the parity check, and disagree with the auditors. |
| An invalid stripe | The read continues, so a measurement implies every stripe | After an early stop, a peer fails on the missing stripes before it reaches the invalid one |
| When peers are asked | In a separate attempt beside the holders' next one | In sequence, one stalling liar adds 20 s to every retry. As further sources of one job, a peer would have to have the shard indexes that the reader chose. |

A machine forwards three valid signatures of a partition once that is overdue, and a standby that cannot computes the rows. The liar now costs 0.6 s at both sizes, with jobs that take no
time. Forwarding from the start would put three verifications for each partition before a healthy round's manifest.

## What remains

Measurements are unsigned, so a liar that shows them to the standbys alone can still force the stall timeout, if those have not finished reading.

A decided round now ends while one correct machine of each committee has the input. If its holders fail and all of those restart, the round still waits for the holders or a rollback.
A second decision would reveal the input ([232](232-inputs-of-one-model.md)), and a durable copy on each aggregator would write 2.4 GB in every round.
