# Sharing a capped link

Journal 80 has the method and every round. The machines were shared and virtual, and their traffic went through tunnels.

## Problem

At the start, the model's 14 shards were stored 20 to 40 times in a round, and storing and certifying took 1.3 to 3.4 s.
One upload of an aggregator's own member took 14 s. The kernel's socket statistics on a storage host gave the cause:
connections to aggregators had mostly sent 20 to 45% of their bytes twice, and BBR's estimate for some was under
10 Mbit/s. An aggregator read up to 16 updates at once, or one with 8 workers: 80 to 160 flows into one link's queue.
Everything else on that host waited behind them, including its storage nodes.

## Changes that landed

| Change | Effect by itself |
| --- | --- |
| The next signer takes over after 0.5 s of silence, not after a fixed 0.8 s | 14 shards stored instead of 20 to 40. **No faster alone** (6.1 and 10.1 s): the duplicate uploads had been hedging the slowest shard. |
| Each signer uploads a third of the shards, at the first signer's request | The median shard is stored 0.45 s after the attestations, against 0.55 to 0.58 s. The slowest was no earlier. |
| An aggregator reads 128 MB from other hosts at a time, one worker per update. Signers report that they are busy, so standbys start no reads. | Measured together. Median saved 2.1 to 1.55 s, maximum 4.3-14.6 to 3.5 s. |
| The first signer waits for its whole own part before it judges another signer late | The slowest shard is stored after 0.7 to 1.3 s, against 0.6 to 2.0 s. |

The last row was a bug in the shared upload. Its fallback came at twice the time of the first own shard plus 0.5 s. That
shard often went to a nearby node in 50 to 180 ms, so uploads that were about to end could start again. The slowest shard
took 1.2 to 1.4 s in three consecutive rounds, which was too regular for packet loss.

Sharing the upload has **no demonstrated gain** in close-to-model at 1 Gbit/s: one uploader stored its slowest shard after
1.07 s in the one round whose timeline was read. The slowest flow sets the time, not the 0.73 s of the sender's link.
It should gain on slower links and with larger models, which was not measured.

The first signer alone chooses the holders and checks every receipt, so a lying signer costs one attempt. A signer that
reports progress for ever keeps its turn for 0.5 s plus 1 s per 10 MB, where it used to lose it after 0.8 s.

The read limit has a cost. With 2-core aggregators and 30 members, a burst took 21 s at 1 Gbit/s, where the link needs
15.6 s. Two reads by one worker each were not tried on a faster link. Loopback reads have no limit.

## Tried and left out

| Option | Result | Decision |
| --- | --- | --- |
| Relaying the model (commit e73a098): in each group of 10 members, one storage node each fetches a shard and serves the other nine | The read took 2.2 to 4.4 s, against 1.9 to 2.3 s. The estimate was 0.7 s. | Slower at 40 members, and faster at 100 (journal 83). It relays only whole shards, over connections that it must first open. Neither was fixed. |
| Ranking the nodes on aggregators' hosts last | Upload 1.23 s against 1.4 to 1.9 s before the read limit, and 1.13 to 1.27 s against 1.25 to 1.31 s after it | Too little for 14% more data on every other node |
| Read windows of 3 MB instead of 11 MB | The read took 1.90 and 1.97 s, against 2.09 and 2.25 s. One window for all took 2.54 and 2.86 s. | 8 MB in flight would cap a faster link at 80 ms near 800 Mbit/s |
| CUBIC instead of BBR | Upload 1.08 to 1.16 s, against 1.24 to 1.45 s. Plain TCP was slower with it (0.96 s against 0.75 s). | The operator's setting stays; these rounds did not alternate |
| Hedging an upload at 1.25 times the time of its first three quarters | Upload 1.11 s against 1.08 and 1.16 s | No gain |

The wrong guess was that windows were too small for the bandwidth-delay product. Every gain came from having less in flight.
