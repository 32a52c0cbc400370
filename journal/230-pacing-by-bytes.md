# 230. Pacing by a round's bytes

## Problem

Background work yielded to a round's existence: while it was closed, and for 2 s after any sign of it. A node's rate was also capped at 10 MB or one
update in 2 s, in case its link was slower than declared. Three things followed:

- Under continuous small rounds, which use almost no link time, an audit read of a shard took 2 s. The message generator's runs raised that share 1,000 times.
- Restorations needed their own timer, 10 s at full speed in every 40 ([213](213-restoration-and-memory.md)), which could cover a round's close.
- A burst served 7 of 20 audit reads a second ([206](206-audits-and-repair-during-a-round.md)), although the holders' uplinks were mostly idle.

## Design

Each sign of a round reserves 4 times the time that its blob needs at `link_mbit`: 1.9 s for 60 MB, as before, and 3 ms for 100 kB. A closed round reserves
that for each input, so one that waits for a lost input no longer slows the repair that could end it. The cap and the restorations' timer are gone.

Within a reservation, each class has its old share. An audit read needs only its holder's uplink, so audits get 40% instead of 10% unless this member
uploads or relays, or an aggregator reads from this node.

Commit fbc529f also gave repair 4 times its share while only the aggregators' links were busy, because a burst leaves it so few moves. It was not timed, and
a repair's uploads do reach the aggregators' links, so it is removed again.

| Rejected without a run | Reason |
| --- | --- |
| The measured duration of uploads as the unit of time | An overloaded host or a stalling sender inflates it |
| The rate that repair's scheduler measures | Paced reads are bound by the round trip, so the estimate would fall with each sample |
| The damaged holder paces its restorations | A lying member could then start one unpaced rebuild on every node |

The cost: an undeclared slow link now also takes too much background work with small updates, not only with large ones. The scaled test network
therefore states its scaled rates in the genesis. With tiny updates nothing is paced, although a repair storm still takes CPU time. That is not measured.

## Measurements

`python -m benchmarks.round_cases audit repair --spread-seconds 0`, 40 members on 32 otherwise idle cores. Medians; the ratios compare bursts with the healthy one.

| Version | Scale, repeats | 20 audit reads a second | Reads started | Repair of 8 nodes | Moves in the round |
| --- | --- | --- | --- | --- | --- |
| Before ([206](206-audits-and-repair-during-a-round.md)) | 4, 3 | 1.00 | 137 of 273 | 1.07 | 15 |
| 5ac9e49: audits unpaced on an idle uplink | 4, 2 | 1.26 | 300 of 398 | 1.31 | 17 |
| 5fae241: audits get 40% of it | 8, 3 | 1.00 | 243 of 281 | 1.04 | 5 |

The second row is no clean comparison. That machine's CPUs waited 1,705 s for their host, against 50 s in the third row, and its repair was as slow
although the repair's pacing was the same. So it does not show that unpaced audits are harmful; I kept the 40% because it bounds any demand.
In the third row, the longest time to saved went from 1.85 to 2.57 s during the repair. Arrivals over 30 s were not timed again.

The generator's runs pass with the product's shares. The history run with 8 MB updates that led to the restorations' timer was not repeated for this entry.
