# 2171. An idle consortium

## Problem

40 idle members used 0.9 to 1.2 cores, and sent 25,000 TCP segments a second. The goal was a third. Validators spent theirs on 780 heartbeats a second, at 0.5 ms each,
because nearly each one woke a process with cold caches. A storage node had seven timers of 2 to 5 s, each with its own wakeup. Both ends of 27,000 connections sent a keepalive probe every 5 s.

## Changes

- **Aligned heartbeats.** Validators send at multiples of the interval in Unix time, so one wakeup receives many. A wrong clock only loses that gain. On separate
  machines the delays spread them again, so the gain there is probably smaller; it was not measured.
- **Every second heartbeat is omitted** while nothing has changed, nothing is pending and no peer is down. The silence limit stays at three intervals, so no failure is found later. The
  next heartbeat must have a margin of 1 s, which excludes fewer than 21 validators and an overloaded one.
- **Shared ticks.** `sleep_until_tick` ends a periodic step's pause at a multiple of 1 or 2 s, and never later than before.
- **A server's keepalive** starts after 25 s, so it frees an idle connection of a vanished client after 30 s instead of 10. A client's stays at 5 s, because it selects peers by its connections.

## Results

Cores over 10 s, from 5 s after a round, with the method of [2170](2170-fewer-blocks-for-spread-arrivals.md):

| | Validators | Storage nodes | Aggregators | Total | Segments a second |
| --- | --- | --- | --- | --- | --- |
| Before | 0.46, 0.44, 0.44 | 0.48, 0.49, 0.46 | 0.20, 0.20, 0.19 | 1.14, 1.13, 1.08 | 25,000 |
| Aligned heartbeats and the nodes' ticks (one run) | 0.28 | 0.32 | 0.12 | 0.72 | 24,000 |
| All changes | 0.21, 0.20, 0.20 | 0.42, 0.35, 0.30 | 0.20, 0.16, 0.13 | **0.84, 0.71, 0.63** | 14,400 |

That is about 65%, and not a third. No change targets the aggregators, so their column shows the noise, and the gain of the ticks is uncertain.

## What remains

- A fifth of a node's time is the scrub, which reads a tiny shard every 2 s. With shards of 6 MB its pause is 90 s.
- An aggregator asks another validator for a head about once a second after a round, and every 3 s later on. That bounds the lag that a liar can cause.
- Half of the heartbeats, and the clients' probes. Fewer would find a failure later. Fewer idle connections would put handshakes into each barrier and submission.
