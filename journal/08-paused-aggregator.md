# Replacing a paused aggregator within the burst

## Problem
Pausing an active aggregator 0.8 s into a burst cost more than the 2 s that are allowed: 6.35 s in one run. Three more
rounds on machine A took 4.17, 5.37 and 4.25 s, between healthy ones of 2.48 to 3.28 s. In each, the last update was saved on
time, so the whole delay came after the close.

My guess in entry 06 was the first touch of a standby's buffers. That is only the difference between 4.2 and 6.35 s. The
rest was the design of entry 05. A standby waits for 3 s of silence in an open round, which is longer than a burst, so it
began 0.6 s after the close. Then *both* standbys read the whole round, and competed for the cores.

## Options
1. **Shorten the 3 s.** Silence also means "done", so every gap between uneven arrivals would start both standbys. Rejected
   in entry 05, and still wrong.
2. **Tell "done" from "stopped"** (chosen). An aggregator ends its busy reports with one that says it is idle. If reports
   stop without it for 0.5 s, the others count that aggregator as unreachable, exactly as after a refused connection. Only
   the first standby is then active. A false alarm costs reads that the standby would do later anyway, and ends with the
   next report. The silence rule stays, so correctness still depends on no detector.
3. **Touch the standbys' read buffers at start.** The first round of a new aggregator takes 1.95 s instead of 0.85 s, so this
   would save up to 1.1 s. Not built: with rounds minutes apart a standby works in every gap, and its buffers are warm.

Option 2 needed one more change. Standbys dropped announcements, so a promoted one could start only with the certificates, a
second later. They now keep them. An announcement also tells a standby that a report is due from each active aggregator,
which detects one that was paused while idle. Without that, keeping announcements would have started the standbys in every
burst, because the announcement arrives before the first busy report.

## Result
One round with a timeline: the standby began 0.5 s after the pause and had added all 40 updates at 2.53 s, before the last
was saved at 2.75 s. The round took 3.18 s against healthy ones of 2.77 to 3.16 s. In the healthy rounds of that cluster,
exactly 120 updates were added, so there was no false alarm; its two slow rounds with cold memory had 128 and 121.
Entry 98 has the alternating runs.

## One aggregator's rate was a fault of the benchmark
`aggregator_rate.py` gave 1.3 to 1.9 GB/s although the CPU time promised 2.7. It confined the aggregator after its start, so
12 workers shared 8 cores, and it left the 160 storage nodes free to run on the same cores. Now the aggregator is started on
its 8 cores and the other servers are moved off them: 2.89 and 2.73 GB/s, after 1.23 GB/s in the new process's first round.
The product did not change.
