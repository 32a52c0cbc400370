# Transfers that continue

An upload failed if connections were reset more often than a shard took, and a restarted client sent every shard again,
also those that the nodes had. A node held each shard in memory: 1 GB for a 2 GB payload and two data shards.

## Resets: in the transport

| Option | Result |
| --- | --- |
| Small pieces in each caller | Six callers, each with its own retry, and more requests for the main job. Not built |
| The transport continues at the first missing byte | Over 16 data connections, the missing byte lies far behind. A test of 12 MB with a reset each 2 MB had not ended after 120 s |
| The transport exchanges the received ranges | Chosen. Shards, slices, deltas, pulls, repairs and model 0 all continue, and a fault-free call sends nothing more |

A server keeps a copy of an interrupted request body, and releases the caller's buffer as before, so no quota changed.
Two wrong guesses cost bytes. A server does not always see a reset before the client has reconnected: in one test it
saw none for 2 s, and 32 MB took 249 MB. It now also copies from a session that still seems open. And the data
connections had up to 1.7 MB below their watermarks when their session closed, which are now read first.

The reply's body and the request's are still verified by their callers. All bytes of one call come from one peer, so a
wrong hash still names the liar.

## Restarts and memory: pieces in files

A shard above 16 MiB goes in pieces of 4 MiB, which the node verifies and writes to a temporary file. The main job's
6 MB shards keep their one request. Only the process knows a temporary file, so it needs no index and no sync, and a
node's restart loses it. A download's file needs neither, because the next process hashes every slice against the table.
A small download writes its file only after 3 s, so the main job writes none.

`python -m benchmarks.resumption`, with 4 members and 2+4 shards, on 3 cores of a machine with a load of 60 to 160:

| Payload | `model get` | `submit` | `update get` | Storage node |
| --- | --- | --- | --- | --- |
| 200 MB | 143 MB | 674 to 725 MB | 147 MB | 364 MB |
| 2 GB | 170 MB | 208 MB | 177 MB | 292 MB |

These are peaks of resident memory. The node's includes a pull, a restoration and moves at 2 GB. `submit` changed between
the two runs.

The target is 672 MB on 100 Mbit/s with a reset each 20 s. At half of that size and interval, through a proxy that counts
all bytes, each in one run:

| Command | Faults | Bytes, relative to the payload, the shards or the delta |
| --- | --- | --- |
| `submit`, 1,008 MB of shards | 8 resets, and killed halfway | 1.017 |
| `model get`, whole | 2 resets | 1.014 |
| `model get`, a delta of 168 MB | 1 reset, and killed halfway | 1.092 |
| `update get` | 2 resets, and killed halfway | 1.052 |

The last two were 1.196 and 1.168, at a higher load, before a download started with small windows and
[2341](2341-duplicates-on-a-slow-link.md) got its last rule. Kills and hedges have a fixed cost, so a small payload loses
more: before those two changes, 32 MB on 0.7 Mbit/s took 42 MB.

## Timeouts

A read below 5 kB/s timed out, although on a slow link every holder is that slow. A lower constant would let a liar delay
a round longer. So the rate is now at most a quarter of the median among the pool's peers, fixed at a call's first
deadline: later, the liar may be the only peer left.

A publisher cannot see a holder's pull, so it estimated its time from the declared links. It now asks each holder for its
received bytes, once a second after the first. While under half of the shards are stored, it replaces no holder that
advances. The tolerated liars hold under half, so they cannot prolong that.

## What is lost

- A killed client loses what it has in flight: about 12 MB of a download, or a second's worth if that is more.
- A reset between a request's last byte and its receipt repeats that body.
- An aggregator's parts of model 0 continue after a reset, but not after a restart of the proposer.
