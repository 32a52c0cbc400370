# A link's limit follows its queueing delay

## Problem

The window of [177](177-transfer-scheduler.md) was the measured rate times a round trip plus 50 ms. Where each connection limits its transfer,
the rate follows the window, and the window fell to six transfers ([325](325-slow-connections.md)). On stock hosts,
close-to-model took 42 to 54 s.

## Design (a7705a33)

- **The signal.** While transfers wait for the limit, a process sends two echoes every 50 ms to four near hosts, on connections without bulk data. The
  reply has the peer's clock. An echo confines the offset of the clocks to an interval as long as both queues, so an idle moment reveals the
  offset, and later delays can be divided between the directions. The estimate is the second lowest of the four peers.
- **The rule.** The limit is on undelivered bytes. Below the target delay it grows by up to the link's rate each second, so transfers start at least
  at that rate although those in slow start deliver little. Above it, the limit decays with a time constant of 0.5 s, down to a minimum.
- **One order without messages.** The targets are 30, 25, 12 and 8 ms for the own update and model, the round, standbys and background work.
  The processes of a host see the same queue. An aggregator's workers each run the rule with a share.

## Designs compared

The fluid model of `tests/simulation/links` has one link, 160 peers at 20 to 90 ms, slow start after a pause, random loss and a queue of 50 ms. It has
no retransmission timeouts and no CPU time. Every design gets the data connections of [600](600-data-connections.md). A cell is a first model
download in seconds, and then the share of the link that an aggregator's reads use, as medians of three seeds. 148ef72f has the script, with all four designs.

| Network | 0.2's window | With senders' reports | No limit | **Queueing delay** |
| --- | --- | --- | --- | --- |
| CUBIC, 1 Gbit/s | 2.91; 15% | 0.79; 87% | 0.79; 91% | 0.79; 87% |
| The same, 0.1% loss (an earlier version of the model) | 3.37; 13% | 0.94; 86% | 0.88; 91% | 0.79; 87% |
| The same, a queue of 5 ms | 2.91; 15% | 1.54; 86% | 1.20; 90% | 0.98; 86% |
| CUBIC, 100 Mbit/s | 6.39; 83% | 5.30; 96% | 5.30; 90% | 5.39; 91% |
| A kept window, like BBR's | 0.72; 77% | 0.72; 77% | 0.53; 97% | 0.55; 93% |
| The same, 100 Mbit/s | 4.96; 98% | 4.96; 98% | 4.84; 90% | 4.85; 99% |

"Senders' reports" keeps 0.2's window, and counts a transfer beyond it as its sender's congestion window. **It exists only in the model.** It is about as good
there, but needs a new field that a sender can falsify, a case for BBR, and something else for the order between processes. Without a limit there is
no order at all, and on the test network 77 simultaneous reads under BBR took 10 to 14 s on 100 Mbit/s, where the link needs 5.

## Wrong guesses

- **Splitting a peer's first delay in half.** A process that starts on a full link never sees it idle, measured 25 ms of a 50 ms queue, and never shrank. In the
  model at 100 Mbit/s, its senders offered 67 times the link's bytes. The first delay now counts wholly for the measured direction (11 times).
- **Higher targets.** On separate machines the estimate was often 10 to 30 ms while a worker read only 10 MB/s, and I took that for noise from busy event loops.
  e68b4ec5 takes the lower of each peer's last two echoes, and raised the targets to 40 and 30 ms. Timed together with fb2e2bcc on the `stock` test network (40 members,
  alternating), close-to-model was 4.22, 4.21 and 4.21 s against 4.09 and 3.79, and the queues dropped 0, 5,185 and 2,455 packets against 0 and 81. A third
  run of the old commit got half its CPU time from its host, and timed out. I restored the targets (3275135b). The filter stays, **with no measured gain**.
- **A minimum of 40 MB for the own update** changed nothing in a burst on jumbo links (6.13 and 6.23 s, against 6.45 and 6.85).
- **Data connections on every network.** With 60,000-byte packets a connection's first window is 600 kB, and 16 of them for each shard overflowed the queue. A burst with
  all members aggregating took 6.45 and 6.85 s, without data connections 5.45 and 6.00, and in 0.2 5.49 and 5.63. Their count is now divided by the segment size (4ef0b1fc).

## Limits

- The rule orders what a process requests. Nothing orders what a host's storage nodes send, so they compete with its own upload: on 100 Mbit/s, undeclared, an update
  took 14.5 and 15.6 s where the link needs 7.
- An echo peer's full uplink looks like the own downlink. When all uplinks are full, some aggregators may get less than others. With 300 trainers their reads ended
  between 23 and 35 s of a first burst, but I have no trace that shows this cause.
- A link that drops without queueing gives no signal, and the limit grows to its maximum. Another application's standing queue holds it at its minimum.
- The background class alone does not protect a model's download; see [651](651-one-bucket-for-background-work.md).
