# 2220. Records by digest

## Problem

[2170](2170-fewer-blocks-for-spread-arrivals.md) left a burst that stalled 40 validators on 17 Mbit/s for 67 to over 180 s, with no proven cause.
A masked update's record has 3.2 kB with 40 trainers, so a burst is 126 kB, and sending it to 39 peers takes 2.3 s on such a link. The view timeout starts at 0.5 s.

`tests/simulation/slow_links.py` runs the real replicas in virtual time, with a queue of limited rate in each direction and 30 ms of delay. It showed two floods:

- Each leader sent the whole block, although every validator already had its records from their submitters.
- At each heartbeat, every validator sent all its waiting records to the leader and one neighbor. That is 20 Mbit/s into the leader's link, for as long as nothing commits.

## Options

Seconds until a burst has committed, and the bytes on all links in copies of the burst for each validator. "Never" is over 90 s. The model is deterministic, so each figure is one run.

| Validators, Mbit/s | Before | Offers only | Outlines only | **Both** |
| --- | --- | --- | --- | --- |
| 40, 1,000 | 0.18; 2.2 | 0.18; 2.2 | Not run | **0.15; 1.3** |
| 40, 17 | 7.3; 14.4 | 6.7; 8.8 | 0.37; 1.3 | **0.37; 1.3** |
| 40, 4 | Never | Never | 2.4; 1.9 | **2.4; 1.9** |
| 40, 1 | Not run | Not run | Never | **7.4; 2.1** |
| 16, 1 | Never | Never | Never | **3.4; 3.4** |

I first blamed the heartbeat's records alone, because they were 80% of a stall's bytes. Removing them ended no stall: the proposals start it, and the resent records keep it going.

## Decision

- **Outlines.** A proposal carries the latest 8 kB of the round's records, and digests for the others. A validator completes it from its pool, and asks the leader for the rest. It then
  treats the block like any proposal, so no voting rule changes. The blocks at a round's end are below 8 kB and unchanged. A submitter that sends its record only to the leader costs one round trip.
- **Offers.** A heartbeat offers the digests of waiting records, and a peer requests those that it lacks. A lost record now takes one more round trip after its heartbeat.

Background records stay whole in a proposal: most validators do not have them, and a block has at most 32 kB of them, or one larger record.
A limit on a block's bytes after a failed view was not built. It would commit a burst in many blocks, and each costs as much CPU time as a dozen updates.
