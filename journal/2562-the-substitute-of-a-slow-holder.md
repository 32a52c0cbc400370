# 2562. The substitute of a slow holder

The certificate followed the attestation by 0.3 to 0.7 s in most rounds, but by 1.0 to 1.3 s in the worst ([2221](2221-masked-rounds-on-separate-machines.md)). I traced one of 1.29 s. A holder on a slow machine was late,
and the publishers waited for the typical pull plus 0.5 s. The substitute had no connection to any aggregator, so its reads arrived over 0.15 s, from near and distant machines alike. The commit took 0.2 s more.

| Change | Effect |
| --- | --- |
| A holder is hedged 0.2 s after the typical pull. | 8 members on loopback, with one holder paused at the close (`benchmarks.round_end_faults holder`). From the attestation to the certificate: 0.62 to 0.71 s before, and 0.33 to 0.39 s now. One of 8 rounds before and two now took about 0.2 s, like a round without a fault. |
| A holder that receives bytes is not hedged until half of the receipts, plus its shard's transfer at 60 MB/s. | That is 1.1 s for the large consortium's shards of 67 MB, whose duplicates would compete with the trainers' deltas. Not timed. |
| Three likely substitutes connect and follow the ledger like the default holders, and a pull prefers the nearest machine. | It removes the handshakes from a substitute's pull, for up to 120 more sessions a round. Loopback cannot show that. |

## Not built

| Design | Why |
| --- | --- |
| Certifying before storing | With 8 bits, the last download ended 0.0 to 0.3 s after the certificate in all four stock rounds, so it would gain nothing there. The unsafe experiment's jumbo rounds took 1.06 to 1.29 s, so it cannot reach 0.9 s either. Its cost is in [2381](2381-the-certificate-still-follows-the-shards.md). |
| Two early readers for each shard | A slow machine would be a holder in 70% of the rounds instead of 35%, and its member is the last one. |
| A holder applies the delta to its shard of the parent | A storage node has no key, and the delta is larger than a shard. |
| A holder on a lagging machine declines | By the time that it knows, its bytes are on their way. |
