# A barrier returns headers, and a call asks only the validators that it needs

## Problem

History seed 31514 made rounds too slowly for its check ([593](593-long-runs-and-the-cost-of-the-fixes.md)). I sampled every process's
stack and counted its requests. In 110 s on 8 cores, storage nodes used 323 CPU seconds, validators 292 and clients 93. The validators
answered 182,000 barrier requests and 52,000 queries, and sent 484,000 messages to each other.

I had suspected the storage nodes' barriers. They were 40% of the barrier requests, and the clients' reads were the rest. Two items were
on no list. A barrier that met an unfinalized block made its validator send the notarization to all: 118,000 of those messages. And
parity checks were 21% of the storage nodes' samples, without their handshakes.

All seconds here are from a shared machine at a load of 50 to 110, so only the counts compare.

## Changes

| Change | Before | After |
| --- | --- | --- |
| A barrier's reply is a header. One validator that is ahead is asked for its proof. | 40 replies of 4 kB, or 52 kB with 1,000 trainers | 144 bytes each, and one head if it is new |
| A barrier asks the quorum that answered last time, and one more in turn | 40 requests, 13 cancellations | 28 and 1 |
| A query does the same for f + 1 | 40 requests | 15 |
| A validator without an open notarization answers at once | A task, and a pass over the replica's rules | Neither |
| The notarization is sent only if its finalization is half a view timeout late | 1,250 messages for each block | 310 to 370 |
| A parity check starts with 2 groups that cover the 14 holders | 4,004 terms | 22, unless a group fails |
| The short poll beside two long ones slows from 0.75 to 3 s, as the wait grows | 818 requests in a wait of 600 s, in virtual time | 242 |
| A node pauses for 3 s instead of 1 after a batch that has only updates | | Not measured by itself |

With the first six, the seed's rounds took 32 to 35 s instead of 40 to 55, and its bursts are 30 s apart.

## Why the barrier is as strong

Before, the result was the highest of q verified heads. Now a reply counts only once the reader's verified head is at least as high, so
the result is again as high as q replies. A height that its sender does not prove never counts. The first validator that is ahead is asked for the
proof at once, and every 0.25 s their number doubles, so 13 liars cost 1 s.

The order of replies selects whom a barrier asks first, which [530](530-bounded-lag.md) forbids for followers. Any quorum gives a
correct barrier, so here the order only affects the delay. The rest are asked after three times the median reply's duration plus 50 ms. Among 27,
13 liars cannot delay the median. Among a query's 15 they can, up to the limit of 1.5 s. Reservations still go to all: a second copy
of a home could otherwise take the other 13, and the first would then tolerate no failure.

## Rejected, and mistakes

| Option | Result |
| --- | --- |
| A node trusts its own member's validator, or shares that validator's barrier | 10 lying validators would release 10 shards, but the ledger tolerates 13. Not built. |
| A hedge after twice the previous call's duration | A liar that answers just in time raises it to the limit. Not built. |
| A hedge after a gap between replies | 13 liars can double the gap 13 times. Not built. |
| Delaying the notarization inside the replica | It worked, but changed the schedule of every simulated seed, and one scenario depends on its own. The service now waits first, and the replica's rule is unchanged. |
| Fetching the proof from the endpoint that the barrier had started with | It hung once in the tests: the validator had changed its key meanwhile. A test now moves every validator during a barrier. |

A review also found that refusals and equal answers were counted across a change of the validators, so that f liars could decide a call.
They are now counted by member, within one set.

## An idle consortium

Over 40 s, 40 validators used 0.41 cores instead of 0.61, and 160 nodes 0.17 instead of 0.16. The validators' gain is probably from
[batching heartbeats](14-bursts-on-the-ledger.md#bursts-of-uploads); the transport changed between the two commits too. What remains is 780 heartbeats a second,
and their pings. Fewer heartbeats would slow the recovery from a lost message, so their interval stays.
