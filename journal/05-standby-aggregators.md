# Five active aggregators, or three and two standbys

## Problem
In the baseline, aggregators took 63 of a burst's 130 CPU s, and serving them about 20 more on the storage nodes. Only
three attestations are needed.

## Options
1. **All active.** No failure handling at all. Kept as `FEDVAULT_ALL_AGGREGATORS_ACTIVE=1`.
2. **Standbys with a failure detector** that start when an active one is silent, slow or disagrees. I listed four
   triggers and still had a case left (an active one that reports progress and never attests). Between machines a cold
   standby also needs 19 s to read a round.
3. **Standbys that only lag** (chosen). A standby does all the work, but holds back while *every* active aggregator has
   recently said "busy". At least one active aggregator is correct, and it stops saying so when it is done. So a crash,
   a pause and a lie are one case, and with real 10-minute rounds the standbys catch up in the gaps.

The silence limit is 3 s in an open round and 0.6 s after the close. With one short limit, gaps between late arrivals
would start 35 reads on each standby just when the last update comes.

## Measurement
Machine B (entry 04), three alternating passes of two bursts each. The first pass and half of the second ran while the
host was short of CPU, which adds about 1.5 s to everything.

| | Burst rounds, s | Aggregators' CPU s | Storage CPU s |
| --- | --- | --- | --- |
| Three active | 4.84, 4.84, 4.24, 3.88, 2.78, 7.31 | 31-42 | 24-33 |
| Five active | 6.12, 5.60, 4.87, 11.94, 3.42, 3.60 | 50-70 | 30-44 |

The 7.31 and 11.94 have a normal close-to-model time and normal CPU, so the delay was before `saved`; a timeline of
another such round showed every receipt waiting 3.7 s, which points at the virtual disk. The CPU saving, 26 to 38 s a
round, is clear. The wall-time gain is 0.6 to 1.3 s in four of the six pairs.

## Costs
- Pausing an active aggregator in a burst adds 0.6 s of silence and the standby's catch-up: 4.01 s against 2.2-2.4 s on
  machine A. Killing one adds less (2.78 s), since a refused connection promotes a standby at once.
- If one active aggregator is merely 0.6 s slower than the others, the standbys start and slow it further. That happened
  in 2 of 5 bursts on machine A, until the cause of the lag was removed (entry 06, page faults).
- A standby must not wait while holding a slot: the reads that decide an exclusion need slots too, and stuck active
  aggregators count as busy. I found that deadlock on paper; updates now wait for their turn before they take a slot.
