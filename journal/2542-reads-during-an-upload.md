# 2542. Reads during a forwarded upload

## Problem

A forwarded upload completes all its shards at once ([2342](2342-nodes-add-the-parity.md)). So the large consortium's aggregators started on 3 GB each, or 26 s, after the slow trainers' last byte.

## Choice

Each trainer starts at another stripe, and sends an aggregator the usual announcement once the forwarders have confirmed that machine's slices. Nodes serve the verified chunks of an open upload to
aggregators, and a read waits up to 5 s for its chunks. The announcement omits the hash table, which would take 6 MB of the trainer's link.

A liar gains nothing new. An aggregator reads one announced statement of each member, below the priority of certified ones, and these reads count toward a node's limit for that reader.

| Option | Why not |
| --- | --- |
| Announce at the start, and let reads wait at the nodes | Reads that wait for up to 54 s fill the limit on unfinished reads, and look like stalls |
| Start at the trainer's index | The slow trainers are consecutive, so some committees would get all their slices in the last 60% of the upload. Multiples of the golden ratio are even for any such range. |

A server's link then receives 8.3 GB in that job: 2.4 of shards, 1.0 to forward and 4.9 to aggregate. That is 70 s, so it stays the limit, and not the trainers' 54 s.

## Shards at their readers

This was counted again, and not built. A member holds at most one of the 10 shards that a read needs. So even if all three readers of every slice were its holders, 0.3 of their 3 payloads would be local.
Today 14 of 40 are, which is 0.105. The difference is 4% of a link's 4.4 payloads, and needs other holders for each slice.
A forwarder has whole stripes, but one at a reader saves nothing: the bytes would first cross the gateway's link, where they are forwarded today.
