# 2585. Slow uploads and deltas under faults

Revises [2542](2542-reads-during-an-upload.md) and [2580](2580-forwarders-and-holders-of-a-slow-upload.md). Each figure is one run on one busy machine.

## Faults that were found

The uploads have 60 MB, on 100 Mbit/s through two gateways. Without a fault, one takes 6.4 s and 1.02 payloads.

| Fault | Before | Rule | Now |
| --- | --- | --- | --- |
| A holder got a whole small shard beside its open upload | Each read waited 5 s, a file leaked, and 12 of those locked the trainer out | A stored shard ends every open upload of it | No wait and no file |
| A forwarder dropped one window | 2.53 payloads | A holder with pieces gets only the missing ones, whatever the shard's size | 1.06 |
| A gateway's nodes never answered | 48 s, since each hedge doubled the next deadline | Once one window is overtaken, all windows of that port's silent nodes are hedged, and those come last for 30 s | 7.1 s |
| A gateway closed each stream after 100 kB | 3.68 payloads, 19 s | A session on its own port must have lasted 5 s or carried 8 MiB for its end not to count | 1.04, 6.2 s |
| A liar's early delta resumed after the table and a correct duplicate | Wrong values under the certified fingerprint | Once the table is there, only the verifying path writes a slice | Right values |
| A reset came while the trainer waited for the model's table | It read the whole model: 22 s instead of 6, on 25 Mbit/s | The request is repeated, and after any failure the delta is requested once more when the model is certified | 4.5 to 7.2 s |

**Not fixed:** a forwarder that answers every second window is never silent, and costs up to the 20 s of a window's timeout. A deadline from its later replies would catch that pattern,
but a reset reorders a correct forwarder's windows, and the liar could stall in order instead.

## Whole rounds

Seven members had 250 Mbit/s, and two trainers 25 Mbit/s behind two gateways each, with updates of 60 MB. Every model was checked.

| Fault | Last saved, s | Round, s |
| --- | --- | --- |
| None; the cold round | 29.2 | 37.1 |
| A reset of every connection of the trainers each 7 s | 28.8 | 35.9 |
| Each 2.3 s | 35.0 | 43.3 |
| Each 5.5 s; two nodes, a validator and an aggregator killed after 12 s | 33.1 | 43.0 |
| Four nodes, a validator and an aggregator killed after 22 to 26 s | 32.5 | 38.8 |

A single upload of 120 MB on 60 Mbit/s sent 1.018 payloads, and 1.022 with three resets. A holder or a forwarder that died after 40% made that 1.16 to 1.22, which is mostly the
replacement's earlier stripes of a code with 4 data shards. The link never idled for a second.
