# 2092. Projections travel before the close

## Problem

A partition's measurements have 1 kB for each input. After the last update, each of 40 machines sent 207 kB to each machine of the first committee, on a connection that had been idle.
On 44 stock machines, 0.38 to 0.65 s passed from the last certificate to the signed decision.

## Options

39 senders and 5 receivers on the stock test network, by plain TCP after 2 s of silence. The time is until the third receiver has everything, in four runs.

| Each message | Bytes | Milliseconds |
| --- | --- | --- |
| Five partitions, as at first | 207,000 | 351, 422, 470, 404 |
| Three, when [standbys do not project](2091-standbys-project-on-demand.md) | 124,000 | 284, 284, 288, 307 |
| **Hashes, and the last few projections** | 11,000 | 50, 50, 47, 50 |

| Rejected | Reason |
| --- | --- |
| Comparing only the sum of all inputs' projections | Several senders could make their errors cancel. |
| A random linear hash of each projection | Modulo 2^32, each of its words misses an error of 2^31 half of the time. |
| Signing only the hashes | A forwarded proof would no longer contain the projections, so it could not end a standby's work. |

## Choice

A machine sends its projections as *previews*, with any report or once it has six. Its final report replaces each previewed one by its hash. The receiver restores the signed rows
or drops them, and the repetition after 1 s is whole. So signatures, proofs and timeouts are as before. A sender can store two previews for each trainer and partition.

Rows that still have a hash must never be counted: two liars could send the same bytes as one correct machine, and so have them agreed.
