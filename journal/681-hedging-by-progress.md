# A transfer is late if a duplicate would overtake it

## Problem

A transfer was late after twice the median of the last 16 completions. Slow transfers complete last, so at the end of a download a minority set that median, and
one node that served three shards slowly set it for a whole round. The rule also duplicated transfers that were nearly complete. On stock hosts, distance alone
spreads the durations by a factor of four.

## Design (a7705a33)

Every 50 ms the scheduler reads each peer's count of body bytes, and credits them to that peer's oldest transfers.

- The typical duration is a median with one vote for each peer: the running transfers' projections, and those that completed beside them. The past has three votes.
  So when all transfers become slow, none is late.
- After the typical duration plus a slack, a transfer is late if it has been silent that long, or still needs longer than a new one would. While others
  wait for the link, both times double.
- If most peers are silent, none is slower than the median. Silence of 2.5 s, or three past durations, is then late.
- A transfer from a holder that the certificate does not name is late at once.

This restored the two bounds that [203](203-second-reading-of-replaced-tests.md) left open: 2.9 s for a silent holder, and 5.5 s for silent relays.
[690](690-review-of-the-transfers.md) closed two ways around the rule, and [650](650-one-table-of-peer-health.md) added a slack for distant holders.

## Tried

**The lower quartile for the last 15% of the transfers** (fb2e2bcc). A trace on separate machines showed a download that waited 0.7 s for one duplicate, which was judged by
durations from the congested phase. Together with the filter of [680](680-limit-by-queueing-delay.md), the model's third download went from 0.87 to 0.65 s. On the test
network, which lacked CPU time, the pair gained nothing. It stays, **unproven on real links**.

## Open

- **Duplicates feed an overload.** In the third round of 1,000 trainers, a burst in which one server was killed, the trainers sent 188 GB where 84 are needed. The first burst,
  with no past durations, sent 105. I suspect the rule for silence: the round before had taught every trainer that a shard takes 1 s, and a late hedge requests
  every remaining part. The next thing to try is a budget of duplicate bytes that completions refill.
- With 40 members on stock hosts, a member receives about 75 MB for a model of 60, and the aggregators send twice as much in a warm round as in the first.
