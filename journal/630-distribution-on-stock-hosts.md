# 630. Distributing a model on stock hosts

This revises [178](178-model-distribution.md). On stock hosts, members waited 6 to 9 s for a model after its certificate. Every connection
starts at 14 kB after a pause, so a slice of 780 kB needs six round trips on each of its two hops, and far more after an early loss.

## The critical path

For 40 members and 60 MB, from the decision's commit. The round trips are 20 to 90 ms.

| Step | Round trips | Bytes | Least time on the links |
| --- | --- | --- | --- |
| Relays read from the aggregators | 1 + slow start | 105 slices, 82 MB | With the holders' reads, 0.28 s on five links |
| Holders read their shards, beside that | 1 + slow start | 84 MB | |
| Rows and manifest signatures, beside that | 1 | | |
| A member or relay reads the table | 2, to the nearest aggregator | 41 kB | |
| Members read from the relays | 1 + slow start | 2.4 GB | 0.57 s on 35 links |
| Beside that: request to the holders, `fsync`, receipts, consensus | 2, and a block | 14 tables from each of 5 | |

## Method

One machine cannot run 40 members with 1,500-byte packets, so the times are from `tests/simulation/links/distribution.py`. It runs the production
routes, schedulers and download in virtual time, on a fluid model of every link and connection. The model has slow start, loss and queues, but no CPU
time, retransmission timeouts or ledger traffic. Its table arrives 0.15 s after the decision. A cell has the slowest member's seconds in consecutive
rounds; equal cases differ by about 0.1 s. None of these times is from real machines.

## Healthy rounds

| Relays of a member | Data connections, as a multiple of what the size needs | Slowest member |
| --- | --- | --- |
| 1, as before | 1 | 1.68, 1.81 |
| Every node | 1 | 1.67, 1.61 |
| 1 | 3 | 1.51, 1.41 |
| Every node | 2 | 1.46, 1.41 |
| **Every node** | **3** | **1.34, 1.25** |
| Every node | 4 | 1.27, 1.24 |

I expected the nodes to matter most, but striping already gives one node several connections. A member's slices are dealt to its nodes. An exact share
for each node would have made the aggregators send 237 slices instead of 105. The factor costs a trainer about 400 data connections. They open one
second after the first ones, so that a command which starts at the close does not pay for their handshakes.

**Default holders read from the decision on,** without a permit, since the ledger names them and their shards. The request with the table then only
verifies what has arrived. Their reads end after 0.50 s, against 0.68 s if they start after 0.25 s, which is about when that request arrives. The later
start gives the members 0.08 s, because relays and holders share the aggregators' links. I kept the early one: the certificate still needs a disk and a block.

**A node follows the ledger without delay only from the close on,** of which three aggregators notify it. Before, 54 nodes did so from the round's
`min_updates` on, and it would have been 160.

**A hedged request for the table is a probe.** While the slices are computed, all five machines are late, and all could send the table to each of 150
readers. That is up to 31 MB on the aggregators' links, by calculation. **Revocations are read during the download,** which saves two sequential queries
after the certificate. **Ciphertext goes to one pooled buffer.** A download without sockets went from 5,500 to 7,800 page faults to under 40, and from
69 to 118 ms of CPU time to 36 to 129, with medians of 80 and 54, on a shared machine.

| Not kept | Result |
| --- | --- |
| A relay prefers the nearer of two aggregators | No gain with the factor 3. The nearest of three would get 60% of all reads if most members share a region. |
| Members request slices before the table | 0.1 s or less, because the relays have nothing yet. With all aggregating 0.15 s, but the holders then end 0.25 s later. |
| An initial link limit of 32 or 64 MB instead of 16 | No gain |
| The aggregators' members relay too, with `AGGREGATOR_MODEL_COUNT` at 4 | 1.27, 1.23: within the noise |
| Relaying chunks instead of slices, so that the hops overlap | Not built. It needs twice the requests and a second hash. Near relays already start while distant ones read. |
| Sending ciphertext before the decision, and only the rows after it | Not built. The key of a slice derives from its hash, so a reader could confirm a guess of a candidate that the ledger never adopts. It could hide the first hop. |

## Faulty and slow senders

A slice has two fallbacks, at the next member and the opposite one, so 13 adjacent members leave every slice a relay.

| Hedges go to | 13 paused | 13 that send every other slice | 13 that collude |
| --- | --- | --- | --- |
| Any fallback | 2.84, 3.35 | | |
| Members that have sent a slice | 2.13, 2.24 | 2.65, 2.80 | |
| Members that owe no slice | 2.18, 2.57 | 1.70, 1.86 | 5.11, 5.20 |
| And the aggregators after a late fallback | 2.17, 2.21 | | 2.39, 4.03 |
| And a silent hedge has no vote in the typical duration | | | 2.30, 3.04 |
| **Only after a late fallback that has sent its own slices** | **2.30, 2.50** | **1.74, 1.78** | **2.31, 2.87** |

In the first row, the model also opened a fallback's data connections later. The colluders are five members that stall, and eight fallbacks that stall only as fallbacks. Four stalled hedges were the majority of a download's last
transfers, so they set their own deadline. The last row is slower with paused relays, but an existing test showed that the one before sent
reads to the aggregators which a correct fallback could serve. With 1,000 trainers, their links could not carry that.

With the last row, and as the seconds beyond the member's own link: 0.7 to 0.9 when healthy, 0.9 to 1.1 with 13 dead members, at most 1.5 with 13 that delay
each reply by 0.3 to 1.2 s, 1.0 to 1.2 with an aggregator at 50 Mbit/s, and 1.4 to 1.5 with 20 undeclared slow links. A new client whose relays are all
silent has a small model after 3.8 s, so the bound of 5.5 s from [203](203-second-reading-of-replaced-tests.md) is a test again.

## More trainers than relays

| Senders' time that all reads in progress need | Reads at a time | 1,000 trainers | 300 trainers |
| --- | --- | --- | --- |
| 0.12 s, as before | 1; 3 | 24.0 | 8.2 |
| 0.3 s | 2; 7 | 17.7 | 5.8 |
| 0.6 s | 4; 13 | 16.0 | 5.8 |
| **1.2 s** | 8; 26 | **15.1** | **4.8** |
| 2.4 s | 16 | 13.9 | |

All 40 servers aggregate here. With 5 aggregators and relays, 1,000 trainers went from 23.8 to 14.2 s. The links need 12.5 s. At 1.2 s a server has 200
replies in progress. More would look better only as far as the model lacks retransmission timeouts.

Two reductions were calculated and not built. One request for several slices would halve the requests only where all aggregate, and the sender would have
to copy them into one body, which costs about what it saves. A table without the manifest would save 57 MB of 60 GB with 1,000 trainers, but needs another signature.
