# 2362. An aggregator's CPU time and last steps

## CPU time

A sampling profile of one round of 40 x 60 MB each, on 9 heavily shared cores. The submissions ended over 45 s there, so the standbys worked, and four machines read each slice.
Both runs have the first rules of [2360](2360-fewer-reads-in-a-burst.md). The other roles together used 3% less in the second. Each is a single run, so only the polls' row is attributed to a change.

| CPU seconds of all aggregators | Before | After the changes below |
| --- | --- | --- |
| Projections | 59 | 53 |
| Verifying, decoding and decrypting | 17 | 15 |
| The workers' schedulers | 8 | 5 |
| The rest of the workers | 24 | 21 |
| The coordinator's polls | 13.5 | 10.9 |
| The rest of the main process, in which no function has over 3 s | 36 | 35 |
| All | 157 | 140 |

| Change | Evidence |
| --- | --- |
| Before a round's last eighth, the coordinator is polled at most every 40 ms | The polls above. Events were far apart in that run, so a real burst should gain more. |
| A masked read no longer waits for the parent | The parent is loaded at the first announcement, one partition at a time. In a burst on separate machines, about half of the updates were therefore read and projected in three parts: 32,000 requests where 16,000 suffice. The gain was not measured there. |

**The kernels' 40 s are not reached.** Projections are the largest part, and 70% of one is the matrix product itself. Table lookups in integers would need 50 additions for each word instead of 256 multiplications,
but in numpy their gathers move more bytes than that saves. This was estimated, not built.

## After the last update

The aggregators already read an update while it is announced, at most one statement for each member, and only a certified one enters a sum. With spread arrivals on stock hosts, in seconds after the last `saved`:

| Median machine, in four rounds of f0c11d16 | |
| --- | --- |
| Has read and projected | 0.02, -0.26, -0.07, -0.34 |
| Sees the certificate | -0.09, -0.10, -0.05, -0.19 |
| Sees the decision | 0.49, 0.31, 0.34, 0.07 |
| Has computed | 0.61, 0.43, 0.47, 0.20 |
| The model is attested | 0.80, 0.65, 0.58, 0.32 |

In the last round all reads preceded the certificate, and the decision followed it by 0.26 s, which is about one commit. The other rounds waited for the last reads. So these were not built:

| Option | Why not |
| --- | --- |
| Signing the measurements before the last certificate | It saves at most two message delays, and only when the reads are early. |
| Signing the decision before it | A decision names fingerprints, not statements. The sender could then certify other shards, or another projection, for the same fingerprint. |
| Computing from the seeds before the own validator has the decision | Only a tenth of the machines saw it late, and three of four suffice. |
