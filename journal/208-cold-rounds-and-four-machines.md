# Cold rounds, and aggregators with four machines

The conditions, and runs A and B, are those of journal/206. No code changed for these cases.

## The first round

The goal is 1.25 times a warm round. `start` restarts every server and member, and keeps the page cache. `idle` waited for 120 s, not
for 10 minutes; I found no connection, buffer or estimate that expires between the two.

| Seconds | Warm | Cold |
| --- | --- | --- |
| Burst round after a start, run A | 14.03, 13.83, 14.16 | 14.59, 14.38, 14.40 |
| Burst round after a start, run B | 14.08, 14.01, 14.11 | 14.82, 14.84, 14.32 |
| Close-to-model after a start, 8a7b3fd, beside a cluster that used all cores | 1.55 | 2.64 |
| Close-to-model after idle time, 8a7b3fd with 77b8304, beside another cluster | 1.75 | 2.06 |
| Close-to-model after a start, 5c738f1 | 1.98 | 1.94 |
| Close-to-model after idle time, 5c738f1 | 1.98 | 2.06 |

The last two rows are from `audit start idle --idle-seconds 120`.

## Five organizations with four machines each

The goal for a burst is 5.5 s. The command is `start --aggregator-machines 4 --spread-seconds 0 --repeats 3`, on the code of run A.

| | Round, s | Longest time to saved, s | CPU seconds | Divided by 32 cores |
| --- | --- | --- | --- | --- |
| Warm | 5.9, 5.8, 6.3 | 2.8, 2.4, 3.1 | 159, 152, 168 | 5.0, 4.8, 5.3 |
| After a start | 8.0, 8.2, 8.1 | 5.3, 5.1, 5.4 | 228, 229, 226 | 7.1, 7.2, 7.1 |

Both goals are missed here: 5.85 s, and 1.37 times after a start. The bottleneck is the one machine's CPU, which was 0 to 2% idle
for seconds at a time. The test network's packet relays take 35 to 48 of the CPU seconds. The busiest link receives 8.1 to 8.4 updates in
a warm round, which takes 4.0 s. So this case has to be timed on separate machines. An earlier run, partly beside another cluster, gave 8.9 and 8.4 s warm, and 8.2 and 9.6 s cold.
