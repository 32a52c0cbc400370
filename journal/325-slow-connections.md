# Connections that are slower than the link

## Problem

On hosts that forbade BBR, a burst at 0.1% loss had not ended after 100 s ([222](222-figures-after-the-workers.md)). That entry blamed the single
connection to each node. The larger cause was the scheduler. Its window is the measured rate times a round trip plus 50 ms. If each connection limits
its transfer, the rate is proportional to the window, and any transfer longer than that time shrinks the window, down to the minimum of 6 transfers.
An ordinary host allows an unprivileged process only Reno and CUBIC, so this was no rare case.

The test network could not show it: its `congestion_control` set the hosts' default, and our sockets request BBR. It now locks the route. With CUBIC,
16 members, 1,500-byte packets and 0.16% loss, which at scale 4 resembles 0.01%, the aggregators used 41 to 53% of their links during a burst.

## Options

The figures are the used share of a 1 Gbit/s link in the simulation of `test_transfer_concurrency.py`, with 3 MB/s for each connection, for an aggregator's
2,000 transfers and a trainer's 80. The last column is a trainer's mean count of transfers on 100 Mbit/s, where more than 6 only lengthen the queue.

| Option | Aggregator | Trainer | Count on a slow link |
| --- | --- | --- | --- |
| The window alone | 12% | 13% | 6.3 |
| Measure the total rate while the window is full, and try twice the count first | 88% | 32% | 18.3 |
| **The same, but try half the count first** | 85% | 30% | 6.7 |
| That, with intervals of one completion for each transfer in flight instead of two | 79% | 38% | 6.6 |

With fast connections on 1 Gbit/s, every option gives the same 94% and 83%, because the search is off while at least 12 transfers each take less than twice
the window's time. With 1 MB/s for each connection, the chosen option raises an aggregator from 4% to 59%, and a trainer to 11%.

- **A rate from each transfer's share of the link** was built first (19fc77e). It needs no intervals, but it is biased: long transfers span a download's tail, so
  low counts look slow. On the test network, it reported 9 MB/s at 48 transfers and 30 at 96, and nearly every process went to the maximum.
- **A larger count wherever BBR is forbidden** was not built. The sender's algorithm matters, not the reader's, and a proxy or a small buffer has the same effect.
- **The queue's delay as the signal** was not built, because a link that drops instead of queueing shows none.

## Reverted

The search (8feca8e) was reverted, because its evidence was too weak:

- It passed the round simulator only after I had widened that simulator's check of the window, and nobody had reviewed the new check.
- Its own test passed only after I had doubled the workload from 2,000 to 4,000 transfers.
- I changed how the link simulation shares a link while comparing the options.
- It had never been timed on real processes. The CUBIC burst above took 13.9 s, and 10.9 and 10.4 s with 19fc77e, all on a loaded machine.

## Timed, and left out

I then applied the search to 77d3bea and timed both on the test network: three alternating runs each, with realistic traffic, at scale 4. The machine was idle,
except for unit tests on one core during the first uneven runs. Each uneven run has another seed and two rounds. Times are in seconds.

| Network | Figure | 77d3bea | With the search |
| --- | --- | --- | --- |
| CUBIC, 1,500-byte packets, 0.16% loss, 16 members | Burst round; floor 6.15 | 13.82, 13.50, 12.80 | 10.91, 11.38, 11.18 |
| | Its last `saved` | 3.96, 3.34, 3.12 | 5.76, 5.14, 4.68 |
| | Close-to-model, arrivals over 12 s | 5.28, 6.25, 4.97 | 3.60, 3.63, 3.55 |
| `equal`, 40 members | Burst round | 14.46, 14.18, 14.08 | 14.33, 14.23, 14.23 |
| | Close-to-model | 1.59, 1.38, 1.52 | 1.50, 1.40, 1.58 |
| `uneven`, 16 members, arrivals over 12 s | Close-to-model | 6.46, 6.20; 3.88, 4.57; 3.50, 4.03 | 6.05, 6.18; 4.26, 3.61; 3.91, 3.72 |
| | Median time to saved | 1.93, 1.88; 2.01, 1.84; 1.96, 1.78 | 1.95, 2.04; 2.30, 2.23; 2.53, 2.56 |
| | Longest time to saved | 10.05, 12.83; 6.59, 6.44; 5.75, 5.27 | 12.90, 14.30; 7.90, 6.83; 7.23, 5.35 |

So the search takes a third off close-to-model time without BBR, and is neutral on equal links. But on uneven links with BBR, saving was slower in all six
rounds, by about a fifth in the median. I had expected no cost there, from the simulation's count of 6.7. That simulation has one link and one process.
A likely cause is that the aggregators' additional reads fill the slow holders' links, but I did not trace it.

The search stays out. One setting of the host removes the slow connections, and `doctor` names it, whereas no setting removes a slow link. The next thing to try is a
search that limits the transfers to each holder.

## Limits of the search

- A trainer's download is too short to get beyond 24 transfers, and an upload of 14 shards never searches.
- With 8 MB/s for each connection, the search is mostly off, and an aggregator uses 69% of its link.
- I expected the count to fall within 2,000 transfers after the link slows to a tenth. It takes about 3,500, as does the window's own rate.
- Nothing here ran on separate machines.
