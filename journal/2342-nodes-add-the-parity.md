# Storage nodes add the parity

A trainer with 100 Mbit/s needs 75 s for the 14 shards of 672 MB, and 54 s for the payload alone.

| Option | Why not |
| --- | --- |
| One server takes the payload, and uploads the shards | It needs 941 MB of disk and its own resumption, and the trainer depends on it for a minute |
| The trainer sends the data shards, and a holder rebuilds the parity | The parity starts only after the last data shard |
| Any node codes one window, and forwards its chunks | Chosen |

The trainer opens the upload on each holder, with its own table. A holder then takes chunks from any storage node, since it
keeps only those of that table. So a forwarder has no state and needs no trust, the scheduler hedges a window like any
transfer, and a restart continues from the holders' missing stripes. At the end the trainer asks the holders for their
receipts, and sends what they lack itself. A forwarder that drops its windows costs 1.4 times their bytes.

A forwarder sees a whole stripe, so only masked updates are forwarded. It replies once all but `parity_shards` holders
have answered, and skips one that lags by 8 MiB, so that a liar slows nobody else.

With 2+4 shards, 21 and 37 MB crossed a proxy 1.03 and 1.02 times instead of 3 times.

This shortens the time to saved. It was not measured on separate machines, and a burst may gain less: a direct upload
completes its data shards after 54 s too, and the aggregators read those while the parity follows. To gain there, they
must read the verified stripes of an open upload, and the trainers must start at different stripes.
