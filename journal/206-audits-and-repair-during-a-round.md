# Audits and repair during a round

The goal: 20 audit reads a second, or a repair storm, make a round at most 1.15 times as long, and both still progress. The shares of
journal/195 had not been timed.

All runs use `python -m benchmarks.round_cases` on one machine with 32 cores: 40 members, equal links, sizes and rates divided by 4, debug
logs, and every model checked. A healthy round has one audit read a second. Other test suites ran during parts of the runs. "Beside another
cluster" marks those that also shared the machine with a second benchmark.

## A single audit read was slow

At 2% of a node's rate, a shard takes 10 s, also if it is the only one. `test_occasional_audit_read_of_a_shard_does_not_wait` printed
`75.0 == 25`. A larger share alone cannot fix that: a wait of 0.2 s needs 100%. The queue is now a token bucket. Audits get 10%, and may use
4 s of unused share at once, which is two shards. I timed only this pair of values, and not the two changes separately.

| One read a second; seconds for a read, median and maximum | Before (8a7b3fd) | With 77b8304 |
| --- | --- | --- |
| Burst | 11.7, 16.0 | 0.75, 1.41 |
| Arrivals over 30 s | 2.6, 18.9 | 0.70, 1.07 |

| 20 reads a second | Healthy, s | With the reads, s | Reads started, of those requested |
| --- | --- | --- | --- |
| Burst round, run A | 14.03, 13.83, 14.16 | 14.04, 14.29, 13.98 | 137 of 272, 139 of 326, 134 of 288 |
| Burst round, run B | 14.08, 14.01, 14.11 | 14.06, 14.26, 13.86 | 137 of 273, 139 of 326, 129 of 287 |
| Close-to-model, before, beside another cluster | 1.55 | 1.96 | 369 of 645 |
| Close-to-model, with 77b8304, beside another cluster | 1.75 | 1.99 | 444 of 626 |
| Close-to-model, 5c738f1 | 1.98 | 1.87 | 461 of 650 |
| Longest time to saved in that round | 1.41 | 1.64 | |

Runs A and B are `audit repair start --spread-seconds 0 --repeats 3`. A is 80f3ef2 with 77b8304 and a8a4733, and B adds 6508643.
Up to 64 of the started reads end after the round. In two bursts of run A the auditor's link received 97 and 102 updates, or 7 a second.
So the audits progress, but not at the requested rate. The healthy round's reads now also run during the close. These single runs do not
show whether that, other changes or noise moved its close-to-model time from 1.55 s.

## A repair's running reads delayed the uploads

In run A the time was lost before `saved`. A node repairs three blobs at once, and the pacer was asked only between windows, so all reads
that were queued at the start of a round ran at full speed. Round traffic now cancels them, and they are repeated in paced windows. Only the
read is cancelled: a rebuild thread that outlived its task could overwrite verified bytes.

| Burst, 8 nodes lost 0.4 s earlier | Run A | Run B, which cancels |
| --- | --- | --- |
| Moves pending at the start | 161, 353, 489 | 165, 353, 518 |
| Round, s | 14.46, 16.28, 16.47 | 14.64, 15.01, 15.65 |
| Ratio to the healthy round | 1.03, 1.18, 1.16 | 1.04, 1.07, 1.11 |
| Longest time to saved, s (healthy: 1.8 to 2.0) | 2.46, 3.46, 3.68 | 2.41, 2.77, 2.66 |
| Moves committed during the round | 25, 125, 150 | 15, 14, 39 |

The two versions ran one after the other, not alternately. The cost is in the last row: most of the earlier progress came from the reads
that escaped the pacer. The scale exaggerates both effects, because a whole blob of 15 MB fits one window, and one of 60 MB takes three.
The ratio grows with the number of moves, and larger storms are not measured.

With arrivals over 30 s, before this change and beside another cluster, all 279 moves committed during the round. Close-to-model went from
1.75 to 1.99 s, and the longest time to saved from 1.46 to 2.13 s.
