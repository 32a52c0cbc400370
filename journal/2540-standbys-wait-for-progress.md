# 2540. Standbys wait for machines that advance

Revises [2360](2360-fewer-reads-in-a-burst.md).

## Problem

Aggregators received 9.9 GB in a stock burst where three readers need 7.2, and 317 GB in the large consortium where they need 202 ([2221](2221-masked-rounds-on-separate-machines.md)).

In the [fluid model](2360-fewer-reads-in-a-burst.md#the-fluid-model), standbys read 0.28 to 0.30 of 0.28 to 0.32 surplus, so hedges are no cause there. I traced the rule that started each read:

| Started reads, as a share of the required ones; seed 0 | Lag | First standby's timeout | Second standby's | Reading ahead | All bytes |
| --- | --- | --- | --- | --- | --- |
| A lagging machine must be at half of the others' count | 0.22 | 0.15 | 0.04 | 0.00 | 1.32 |
| No rule for lags | | 0.26 | 0.25 | 0.00 | 1.27 |

So removing the rule for lags only moves the bytes to the timeout. That ended 0.5 s after a machine's own reads, also beside healthy machines, and started both standbys.
The large consortium's first run shows the same: in 8 sampled aggregators, the first standby read 12 to 98 updates, and the second up to 33. Full disks caused some of that.
There a takeover is 1.7 GB, or 13 s, and 33 updates counted as a short backlog.

## Rules

| Rule | Why |
| --- | --- |
| A standby waits while an active machine's count grows in each interval, for at most three. An interval is a third of the takeover's transfer time, and at least 0.5 s. | A machine that advances usually ends before a standby that starts from nothing. One that has stopped still costs 0.5 s in the main job, and 4.5 s in the large one. |
| Counts are exact once the inputs are final | A step of two updates took a slow machine about 0.5 s |
| The second standby waits three further intervals if three machines before it have sent measurements of any partition | One replacement suffices for one machine. A first form compared counts, but those include revoked updates, so two killed machines could seem complete. |
| If a whole takeover lasts at most 1 s, a machine lags only at a quarter of the others' count | It is then as good as down. The model shows no loss of time. |
| A backlog is short only if its transfer takes at most 1 s | Reads during an upload ([2542](2542-reads-during-an-upload.md)) make a large burst look like spread arrivals |
| An idle first standby starts on a longer backlog only after that backlog's transfer time | In the large consortium, 2 s of waiting for approvals could start 67 GB of reads |

**The cost:** a liar that reports growing counts delays a takeover by 1.5 s instead of 0.5 in the main job, and two liars by 3 s. With long takeovers, each liar costs one takeover's time.

## The fluid model

| Seeds 0, 1, 2 | Seconds to the decision | Reads |
| --- | --- | --- |
| Before | 11.8, 12.7, 11.9 | 1.36, 1.36, 1.32 |
| Lagging at half of the count, alone | 11.9, 11.9, 12.7 | 1.32, 1.30, 1.28 |
| That, with the rules for timeouts | 11.9 | 1.27 |
| Now | 12.1, 12.0, 12.2 | 1.20, 1.19, 1.14 |
| Now, with a region killed at the last commit | 13.5, 13.8 | 1.38, 1.35 |

The model gains bytes and no time, because five links are 1.6 times slower and the others have room. Replacing those five machines is 0.125 of the rest. The model has no tunnels that take CPU time.

## Emulated links

6 servers on 200 Mbit/s and 6 trainers that upload at 24 Mbit/s each submitted 60 MB under `fedvault bench --network`. Three readers need 2,160 MB. Each row is one round after a warm-up,
and the second also has [2542](2542-reads-during-an-upload.md).

| | Aggregators received, MB | Nodes sent, MB | Aggregators' CPU, s | Last saved, s | From there to the decision, s | Burst, s |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 3,492 | 4,005 | 31 | 31 | 4.9 | 39.1 |
| Now | 2,416 | 2,937 | 26 | 35 | 0.7 | 38.9 |

**These runs show no gain in time.** Their 3 cores were saturated, so earlier reads only delayed the uploads. In the warm-up rounds, the decision followed after 3.0 s before, and after 4.1 s now.

With 12 members, `--scale 30` and a burst, `round_cases` added 1.4 s to close-to-model for a region cut off at the close, and 2.2 s for two killed aggregators; each is the median of two rounds.
The two had added 3.7 s in one round while the second standby compared counts. One killed aggregator then added 1.4 s, and a paused one 0.6.

## Separate machines, and a wrong rule

The large consortium then ran with a first form of these rules, [2541](2541-more-reads-at-once.md), [2542](2542-reads-during-an-upload.md) and other parts' changes. Aggregators received **210 GB instead of 317**, and nodes sent 339 instead of 456.
In its second round, all but two aggregators had read their own slices within 2 s of the last certificate. On jumbo hosts the main job's bursts still received 8.9 GB.

But the decision came 32 and 20 s after the last certificate, because the factor of 4 then applied to long takeovers too. **That was wrong.** Three hosts read at about half speed.

| Round | What happened | Rule since |
| --- | --- | --- |
| 1 | They were over a quarter of the updates behind for 20 s or more. Their standbys had room, but started 13 s after the close, and needed 17 s. | With long takeovers, a lag of a quarter suffices again |
| 2 | One host was replaced at the factor of 4. Two of its standbys finished by the close. The third was another slow host, and finished 20 s later. | If a replacement has been an eighth behind, the next standby reads too |

These two rules follow from the logs' counts, and have not run at that size. I expect 20 GB more, and a tail of about 10 s from machines with a smaller lag.
