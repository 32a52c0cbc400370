# What each fault adds to a round

The goal: at most 2 s beyond the transfers that the fault makes unavoidable. The command is `python -m benchmarks.round_cases CASE...`, with
arrivals over 30 s and the conditions of journal/206. Two clusters shared the machine in every run, which adds noise of some tenths of a second.

## The unavoidable transfers

An aggregator reads 3/5 of each update, 4/5 if it replaces one machine, and all of it if two are down. An update takes 0.485 s on its link.
An ideal reader, which knows of the fault from the start and reads in the order of arrival, then ends later by:

| Arrivals of repeat | One aggregator down | Two down |
| --- | --- | --- |
| 1, with 38 updates in the last 15 s | 1.57 s, or 194 MB | 3.99 s, or 494 MB |
| 2 | 0.19 s | 0.90 s |
| 3 | 0.77 s | 1.55 s |

The region that is cut off has one aggregator. The other faults count as needing no transfer.

## Close-to-model in seconds, with the arrivals of repeat 1

Each figure is one run, followed by its difference to the healthy round on the same cluster.

| Case | 8a7b3fd | 5c738f1 | Unavoidable | Latest excess |
| --- | --- | --- | --- | --- |
| `kill-member@peak` | | 1.74 (-0.14) | 0 | 0 |
| `kill-member@close` | | 2.35 (+0.47) | 0 | 0.5 |
| `pause-member@peak` | 2.17 (+0.63) | | 0 | 0.6 |
| `pause-member@close` | 1.94 (+0.39) | | 0 | 0.4 |
| `kill-aggregator@peak` | | 4.77 (+2.78) | 1.57 | 1.2 |
| `kill-aggregator@close` | 4.77 (+3.22) | 4.20 (+2.20) | 1.57 | 0.6 |
| `pause-aggregator@peak` | 5.09 (+3.55) | | 1.57 | 2.0 |
| `pause-aggregator@close` | 4.79 (+3.24) | | 1.57 | 1.7 |
| `kill-2-aggregators@peak` | 7.53 (+5.99) | 7.37 (+5.38) | 3.99 | 1.4 |
| `kill-2-aggregators@close` | 8.44 (+6.90) | 7.65 (+5.65) | 3.99 | 1.7 |
| `cut-region@peak` | 5.93 (+4.38) | 4.23 (+2.35) | 1.57 | 0.8 |
| `cut-region@close` | 5.85 (+4.31) | See below | 1.57 | 2.4 |
| `stall-holder@peak` | | 2.00 (+0.11) | 0 | 0.1 |
| `stall-holder@close` | 2.56 (+0.82) | | 0 | 0.8 |
| `stall-sender` | 2.41 (+0.66) | | 0 | 0.7 |

The last two rows also had 77b8304. In the second `kill-aggregator@close`, a load spike delayed the last `saved` by 1.6 s, so its 0.6 s is
too low; the first run's excess is 1.7 s. Between the columns, the standbys' delay of 0.4 s was removed as well (b86511a).

## Silent holders of the model

After `cut-region@close`, the median member had the model's bytes at 4.2 s, and its certificate at 5.85 s. A pull by a holder in that region
is late only after twice the typical time plus 0.5 s, and its replacement then starts from nothing. Meanwhile the aggregators had spent 3 s
on standby reads. So the first committee now probes the 28 candidate holders from the close on, and skips those whose reply is overdue
when the model is attested.

| `cut-region@close --repeats 3`, side by side | 80f3ef2 with 77b8304 | Also with the probes (a8a4733) |
| --- | --- | --- |
| Healthy | 1.85, 2.13, 1.72 | 1.76, 2.04, 1.88 |
| With the fault | 7.14, 4.01, 5.22 | 5.78, 3.09, 3.69 |
| From attested to certified | 3.08, 2.69, 3.29 | 1.30, 1.66, 1.77 |
| Excess | 3.7, 1.7, 2.7 | 2.4, 0.9, 1.0 |

| Rejected without a run | Reason |
| --- | --- |
| Cancel a running pull when its holder's probe is overdue | The links are full then, and one lost packet would discard a nearly complete pull |
| Count each overdue probe as a failure | Congestion early in a burst would make the aggregators choose different holders |

The probes do not find a holder that answers them and stalls, nor any holder if the model is attested within 0.6 s of the close.

## The remaining miss

Repeat 1 of `cut-region@close` adds 4.0 s. The decision comes 2.85 s later than in the healthy round: about 2.3 s for the standbys' reads,
against the ideal 1.57 s, and 0.5 s for its commit, which matches one view timeout. From the decision to the last member takes 1.15 s
longer, probably because the region's relays are silent too, and each member finds that out by its own timeouts.

The stall timeout is 3.2 s with the scaled model, so the remaining standbys then read partitions that nobody needs, beside the model's
download. With 60 MB it is 6.8 s, so I left it.
