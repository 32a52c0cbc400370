# 410. The cost of the turns and the round keys

The turns ([355](355-sharing-the-event-loop.md), [375](375-turns-for-every-peer.md)) are on the path of every read and every handler, and the round keys
([350](350-round-keys.md)) on that of every update. They had been timed only with 4 members, on a loaded machine.

These are three alternating runs of `fedvault bench --network equal --rounds 1` on an idle 32-core machine, with 40 members and realistic traffic, in seconds.

| | ec69a91, before | 77d3bea, after | Floor |
| --- | --- | --- | --- |
| Burst round | 14.22, 13.80, 13.86 | 14.46, 14.18, 14.08 | 12.90 |
| Close-to-model, arrivals over 30 s | 1.43, 1.57, 1.33 | 1.59, 1.38, 1.52 | 1.02 |
| Longest time to saved, with those arrivals | 1.40, 1.46, 1.47 | 1.34, 1.35, 1.41 | |

The burst was slower in each pair, by 0.2 to 0.4 s. The ranges of close-to-model time overlap. I did not time the changes one by one, nor on loopback, where
the CPU is the limit and the turns should cost most. Nor was a repair timed after the changes to its queue ([381](381-starved-repair-queue.md) to [405](405-seventh-pass-with-lying-members.md)).
