# 2600. Where the fixed costs go

**Both goals stay missed:** half of release 0.3's CPU time for a round with tiny updates, and a third for an idle consortium. [2471](2471-one-machine-against-release-0-3.md) had 0.69 and 0.78.

## The profile

`benchmarks/fixed_costs.py --aggregators members` ran with a sampler on `SIGPROF` and counters in every process, on 10 cores of a busy machine. This is one round of 40 members with arrivals over 10 s, before the changes.
It had 19 blocks, about 115,000 messages and 120,000 signature checks. Clients were counted, but not sampled usefully, because their event loop is in a thread.

| CPU s | Validators | Nodes | Aggregators | Clients |
| --- | --- | --- | --- | --- |
| Total | 32.3 | 15.9 | 7.4 | 5.7 |
| Receiving and dispatching messages | 7.4 | 2.8 | 0.9 | |
| Sending them | 2.6 | 1.1 | 0.5 | |
| Signature checks | 6.1 | 1.9 | 1.6 | |
| Reads of the ledger database | **4.3** | | | |
| Other rules, commits and logs of the consensus; applying blocks | About 8 | 1.4 | | |
| Scrubbing tiny shards | | 0.6 | | |

| Count | Kind |
| --- | --- |
| 29,000; 9,700 | `notarize` votes; `finalize` votes |
| 7,800; 7,700 | Heartbeats; pings that answer a validator's messages |
| 6,400; 2,300 | Calls of the nodes' read barriers; of the clients' |
| 8,000; 3,200 | Queries for a later epoch; reservations |
| 3,200 | Polls for a head |
| 40,000; 23,000; 50,000 | Signature checks: votes at validators; receipts; finalizations at nodes, aggregators and clients |

A message costs about 0.15 ms at both ends together, and a signature check 0.08 ms. In a loop they take 0.045 ms each, so much of the cost is that of cold caches. Garbage collection takes 0.4 s.
Only the database's reads were avoidable work. No other function without a signature check or a system call had over about 2% of the round.

## Changes

| Change | Its own gain |
| --- | --- |
| A Bloom filter of the ledger's keys | An absent key takes 2 µs instead of 64, among 500,000 rows. An update's check, with few receipts, takes 0.64 ms instead of 0.99. |
| The checksums of the last 8,192 written rows, which replace the sum of their key range | With the filter, a decision's check, execution and commit take 9.9 ms instead of 22.2. All reads of the round take at most 1.4 s instead of 4.3. |
| One timer for the connections whose checks are due together | Scheduling them takes 0.3 s of the validators' and nodes' round instead of 0.7, and 0.006 idle cores of the validators instead of 0.016. Starting them costs 0.006 more, so the gain is small. |
| Short TLS input is copied | 0.47 s instead of 0.73 in validators and nodes |
| A batch visits only the peers that are down | 0.20 s instead of 0.33 |
| No poll of a validator's key, or of an idle worker | About 0.02 idle cores |
| `gc.freeze` in `serve` | 10 ms of each full collection. Local clusters had it already. |

The first two rows are from `python -m benchmarks.record_costs` and a loop. The next four are from one profile of each version, and are close to its noise.

The filter is exact only if it has every key, so a validator's start now verifies every row: 1.8 s instead of 0.8 for 500,000. It thereby finds a damaged row at once, and not at its next read.
Rows are still read from disk, and a write still verifies its range and its neighbors.

## Together

These runs alternated on 10 cores of a machine at a load of 60 to 180. Release 0.3 needs less here than the 91 s of an idle machine with 32 cores, so the ratios do not compare with those of 2471.

| CPU s | Release 0.3 (two runs) | Before (d347309b) | After (fe8026b1) |
| --- | --- | --- | --- |
| Arrivals over 10 s | 65.7, 63.8; 70.8, 75.0 | 53.6, 56.9; 55.8, 58.7; 56.9, 50.2 | 52.0, 53.4; 46.9, 46.4; 53.5, 54.5 |
| Its median; ratio to 0.3 | 68.3 | 56.4; 0.83 | **52.7; 0.77** |
| Its validators, median | 38.1 | 29.1 | 26.0 |
| Its close-to-model in seconds, median | 0.51 | 0.77 | 0.63 |
| Burst | 36.9, 49.0 | 42.4, 42.4, 35.0 | 32.7, 34.8, 38.6 |
| Idle cores | 0.69, 0.69 | 0.55, 0.73, 0.59 | 0.51, 0.60, 0.47 |

That is about 6% of a round, and the ranges overlap. In the third pair, the changed version was slower in the burst and in one round.

The second attempt was the existing switch `votes_through_leader`, which removes most votes' messages. Its one run took 51.5 and 52.4 s. Relative to the other roles, its validators saved about 2.5 s.
That is far from the goal too, and it adds two message delays to each commit, so the switch stays off.

## The stall on slow links

`fedvault bench --network stock --scale 60 --arrivals burst --rounds 5` repeats the benchmark whose stall [2220](2220-records-by-digest.md) fixed in the simulator: 40 validators on 17 Mbit/s.
On the same 10 cores, the warm-up took 16.3 s, and the bursts **15.0, 15.3, 14.1, 14.2 and 14.9 s. None stalled,** and every model was checked. The relays were over 5 ms late for a quarter of the packets.
Before the fix, about one burst in five had stalled, so six without a stall are weak evidence by themselves.

## What stands in the way

Each remaining item is a documented check or rate. These designs were worked out and not built:

| Design | Estimated gain | Why not |
| --- | --- | --- |
| One read barrier and follower for a member's nodes | 3 s | A barrier's replies are unsigned, so a node would have to trust another. Signed ones cost a node 27 checks, and need its own nonce. |
| A node's own receipt in a committed block as its barrier | 2.5 s | It proves the same, but aggregators read an update before it commits. |
| Unverified `notarize` votes, since TLS names their sender | 1.6 s | A liar's bad signature would give some validators a notarization that convinces no other, and the view could stall. |
| One epoch query for each member | 1 s | A member's first node may be the one that has been restored ([1560](1560-other-servers-prove-a-later-epoch.md)). |
| Fewer heartbeats and pings while votes flow | 1.5 s | A lagging validator, or a connection that a proxy has dropped, would be found later. |
| Another verifier | None | libsodium takes 45 µs, and OpenSSL 74. |

**An idle consortium** sends 390 heartbeats, about as many pings that answer them, and 40 to 50 polls a second. Each of its 27,000 connections also carries a ping and its answer once a minute, which is 900 messages a second.
The benchmark's 10 s catch those only by chance. At 0.1 ms each, these messages alone take 0.17 cores, and the goal is 0.22. The nodes' periodic steps take 0.2 more. About 0.09 of that is the scrub of one tiny shard every 2 s, which real shards do not have.

**A commit** takes four message delays: to the leader, the proposal, and two rounds of votes. On separate machines that is 0.16 to 0.25 s ([2381](2381-the-certificate-still-follows-the-shards.md)), so the decision's and the model's commits are about 0.4 s of close-to-model.
The changes above remove about 17 ms of CPU time from the decision's path. Three delays would need a protocol that commits on one round of votes, and that needs every validator, or tolerates fewer faults. The rest of a submission's 0.46 s is the interval of [2170](2170-fewer-blocks-for-spread-arrivals.md), which the last updates skip.

**A stock burst** has no large item of this kind either. In a profile of 10 members with 15 MB on the test network, no function of a node had over 5% apart from the event loop. The aggregators spent 27% in projections, and 19% in sockets and TLS.
The transport takes 0.9 to 1.2 CPU s for each GB at both ends, where TCP alone takes 0.5. The number of sockets was not changed: data connections send no probes, and later rounds reuse them.
