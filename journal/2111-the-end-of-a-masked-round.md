# 2111. The end of a masked round

This revises [630](630-distribution-on-stock-hosts.md) for rounds without relays. With the [delta](2110-the-model-delta.md), close-to-model was 2.4 to 2.7 s on 44 stock machines, against 3.5 s for 0.3. The goal is 2.0 s.

## Where the time went

Seconds after the last `saved`, in three rounds with arrivals over 30 s, before the changes below.

| Step | Median host | Last host |
| --- | --- | --- |
| Has the seeds | 0.42 to 0.60 | 0.64 to 0.83 |
| Has computed its slices | 0.55 to 0.73 | 0.89 to 1.09 |
| Attested | 0.94 to 1.13 | |
| Has downloaded the delta | 1.67 to 2.01 | **2.43 to 2.67** |
| Sees the certificate | 1.91 to 2.22 | 2.04 to 2.38 |

The median member waited for the certificate, but the last one always for its download. The last ones were mostly the same seven machines, with 65 to 90% CPU use against about 35%. Their links ran at 200 to 450 Mbit/s until the end.
They were also the last to compute. That cost them twice: each began to read only when its own aggregator was ready, and each still sent 36 to 44 MB, like the others.

## Method

One machine cannot carry 40 hosts. So 12 hosts on the test network ran only the round's end, with the production transport, scheduler and routes, and without ledger, disk or cipher. Each pair exchanged the bytes that it has among 40,
and the links were scaled to match. Variants alternated in one run. A figure is the median of 6 to 11 trials. The three cores were shared and nearly full, so differences below 0.15 s are noise.
The fluid model in `tests/simulation/links` has all 40 hosts, but no retransmission timeouts.

## What was kept

Two of the 12 hosts have half the rate, and compute 0.2 s later. The others correspond to 600 Mbit/s. Seconds from the seeds, in 11 trials:

| | Last member (range) | Last holder | Data connections of a member |
| --- | --- | --- | --- |
| The delta, with the routes of 0.3 | 1.66 (1.53 to 1.84) | 0.91 | 37 |
| Own aggregator first, the nearest for a holder, and fewer connections | 1.45 (1.28 to 1.74) | 0.85 | 8 |
| **Also: start once two thirds of the sources are ready, and avoid the others** | **1.27 (1.09 to 1.37)** | 0.91 | 13 |

The fluid model gives 1.9 and 1.7 s for the last two rows. With equal links that correspond to 300 Mbit/s, each change by itself gave:

| Change | Last member | Last holder |
| --- | --- | --- |
| The delta instead of the whole model | 3.21 to 1.56 | 1.45 to 1.21 |
| Connections for the bytes, not for three times as many (69 to 9) | 1.56 to 1.55 | 1.19 to 1.12 |
| Holders prefer the nearest machine; two runs | 1.76 to 1.46; 1.55 to 1.40 | 1.15 to 0.95; 1.12 to 1.12 |

**630's factor of 3 never took effect.** A sender uses only as many data connections as its bodies need, whatever the reader has opened. The fluid model uses them all. The factor stays only for relays, whose times in that model depend on it.

A member that had revoked its update queried the round's state after the certificate. It now keeps the state that it saw at the decision. That saves one query; I did not time it.

On separate machines again, at commit 0a036d9e, close-to-model was **1.68, 2.00 and 1.78 s**. That commit also has other changes: the median host had computed its slices 0.1 to 0.4 s earlier than above.
From then until the last member held the model took 1.31, 1.55 and 1.58 s, instead of 1.87, 2.15 and 1.84 s. The certificate still followed the attestation by 0.94 to 1.13 s, and the last member came 0.08, 0.46 and 0.11 s after it.

## What failed

| Attempt | Result |
| --- | --- |
| No duplicate reads | 1.44 against 1.40 s. They were 4 to 9% of the requests here, and 7 to 14% on the 44 machines, not a third. |
| Duplicates 0.5 s later | Fluid model at 1 Gbit/s: 1.18 instead of 0.60 s. A connection with an early loss needs its duplicate. |
| Duplicating all of the last sixth | 1.48 against 1.40 s |
| Two or four times the connections, at both ends | 1.38 and 1.58 against 1.44 s. The fluid model had predicted a gain of 30%. |
| A balanced assignment that prefers the reader's region | 1.46 against 1.46 s, and 1.78 against 1.40 s |
| Distant slices first; half or twice the bytes in transfer | No gain beyond the noise |
| A holder reads from the first machine that is ready | Fluid model: the last holder at 1.3 to 1.7 instead of 1.1 to 1.2 s |
| A holder replaces a silent source early, or all of its last reads | The last holder at 0.85 and 0.87 against 0.90 s |
| Members start 0.1 s later | The last holder at 0.82 against 0.90 s, and the last member at 1.23 against 1.22 s |
| The members that are holders start 0.25 s later | The last holder at 0.72 s, but the last member at 1.42 s |
| All members start 0.3 s later, on equal links | The last holder at 0.26 s, but the last member at 1.79 against 1.46 s |

Holders and members share the same full links, so whatever the certificate gains, the last download loses.

## What stands in the way

The bytes on the slowest machines. **An 8-bit delta** took 0.98 instead of 1.40 s, and the holders 0.60 instead of 1.12 s. It changes the model's arithmetic, so it needs a learning test first.

**Certifying before the shards are stored** was not built. Without any holder's traffic, the last member took 1.34 instead of 1.40 s. I estimate that the certificate would come 0.7 s earlier, of which the median member would gain a part.
The last member gains nothing more while its download ends after the certificate. In two of the last three rounds it ended about with the certificate, so this is now worth building together with an 8-bit delta. It would need:

1. A model record without receipts, which opens the next round, and a later record that adds the holders.
2. Each committee member writes its slices durably before it attests them, and serves them until that later record.
3. While that record is missing, the ledger refuses to erase the round's inputs or its parent, and the next round cannot be decided. So at most one model is ever without shards.
4. Aggregators that find a partition lost recompute it from the inputs and the record's seeds, and check it against the certified hash table. That table must then be stored too, or recomputed whole.
5. Readers, audits and repair accept a model without holders, and ask the committees.
6. A test that kills and empties every aggregator between the two records.
