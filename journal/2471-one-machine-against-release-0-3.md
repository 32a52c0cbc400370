# 2471. One machine, against release 0.3 again

**Both goals for a burst are still missed, and so are those for tiny rounds and an idle consortium.** Each figure is the median of six bursts of 40 members with 60 MB and realistic traffic.

| | Burst, seconds | Ratio | Goal | CPU seconds | Ratio |
| --- | --- | --- | --- | --- | --- |
| Release 0.3 (e177f8dc) | 5.94 (5.49 to 6.98) | | | 169 (157 to 195) | |
| d965f6fb, masked | 14.94 (13.76 to **48.64**) | **2.52** | At most 1.3 | 459 (419 to 620) | 2.71 |
| d965f6fb, plaintext | 12.01 (5.98 to **17.01**) | **2.02** | At most 0.75 | 176 (159 to 198) | 1.04 |

## Method

The method is that of [2004](2004-bursts-on-one-machine.md), with `fedvault bench --rounds 2 --arrivals burst --json --directory /var/tmp/RUN`. One fresh virtual machine with 32 AMD EPYC cores,
no AVX-512 and ext4 ran release 0.3, masked and plaintext in that order, three times. All nine runs passed their checks, and none is left out.
`bench` now counts the fronts, which it had missed because they are orphans. They take under 1 CPU second of a burst.

## What stands in the way

**A masked burst is still bound by CPU time.** Against 2004, on another machine, the inspectors' median fell from 167 to 125 CPU seconds and the aggregators' from 142 to 123.
The clients have 86, the storage nodes 58 and the validators 33. The goal of 7.7 s allows 247 in all, and 334 would remain without any inspector.

**Six of d965f6fb's twelve bursts waited for the disk, and none of release 0.3.** Their runs had 447 to 1,151 core seconds of I/O wait, and the others 19 to 29.
The fixed order may matter, because each run can inherit a busy disk from the one before. But in 2004, too, the later commit had more slow bursts, so it may well be more
sensitive to a slow disk. The two plaintext bursts without a stall took 5.98 and 6.41 s, which misses the goal as well.

**The likely cause is that clients now write payloads.** In one burst of 8 members each, `write_bytes` of `/proc/PID/io` gave the following MB. It counts dirtied pages, also of a file that is deleted before
they reach the disk. A client writes two payloads a round, so at 40 members the clients would add 4.8 GB to the 3.4 GB of shards. No experiment has tied that to the stalls.

| | Clients | Storage nodes | Validators | Aggregators | Auditors |
| --- | --- | --- | --- | --- | --- |
| Release 0.3 | 0 | 777 | 330 | 0 | 0 |
| Plaintext | **961** | 777 | 403 | 236 | 0 |
| Masked | **961** | 777 | 390 | 0 | 480 |

## Tiny updates, and an idle consortium

`python benchmarks/fixed_costs.py --aggregators members` ran three times for each commit, alternately, on another such machine: 40 members with 9 kB, realistic traffic, release 0.3 in plaintext and d965f6fb masked.
The fronts are counted, and took under 0.05 s of a round. Idle cores are over 10 s, from 5 s after a round.

| | Release 0.3 | d965f6fb | Ratio of medians | Goal |
| --- | --- | --- | --- | --- |
| CPU s of a round with arrivals over 10 s | 93.5, 91.1; 90.6, 91.8; 89.5, 87.6 | 64.3, 64.0; 62.0, 62.2; 62.1, 63.6 | **0.69** | 0.5 |
| Its validators; storage nodes; aggregators; clients | 53; 16; 14; 7 | 35; 14; 7; 6 | | |
| Its median time to saved, s | 0.19 to 0.22 | **0.39 to 0.46** | | |
| Its close-to-model, s | 0.25 to 0.30 | **0.34 to 0.40** | | |
| CPU s of a burst | 49.1, 49.5, 45.8 | 40.9, 39.9, 37.6 | **0.81** | 0.5 |
| Idle cores | 0.68, 0.63, 0.65 | 0.51, 0.53, 0.51 | **0.78** | 0.33 |
| Its validators; storage nodes; aggregators | 0.34; 0.24; 0.08 | 0.19; 0.25; 0.07 | | |
| Idle cores of the whole machine, by `/proc/stat` | 0.65, 0.65, 0.70 | 0.49, 0.55, 0.50 | 0.77 | |

So the idle gain is the validators' alone. The storage nodes' shared ticks of [2171](2171-an-idle-consortium.md) show none on a quiet machine.

## Every burst

Times are in seconds, and "saved" is the members' median. The roles' columns are CPU seconds. I/O wait is in core seconds, for the whole run with its warm-up.
The host withheld 126 core seconds during the first run of release 0.3, 36 during the first two of d965f6fb, and at most 10 later.

| Series | Run | Burst | Saved | Close-to-model | CPU | Clients | Validators | Storage | Aggregators | Inspectors | I/O wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.3 | 1 | 6.98 | 2.92 | 3.61 | 195 | 36.3 | 34.0 | 61.2 | 62.3 | | 19 |
| 0.3 | 1 | 6.37 | 2.85 | 2.90 | 183 | 32.6 | 31.4 | 56.9 | 61.7 | | |
| 0.3 | 2 | 5.71 | 3.11 | 2.11 | 163 | 33.7 | 27.6 | 47.1 | 54.5 | | 29 |
| 0.3 | 2 | 5.54 | 2.92 | 2.27 | 157 | 29.8 | 28.7 | 45.7 | 52.3 | | |
| 0.3 | 3 | 6.17 | 3.46 | 2.35 | 175 | 32.8 | 29.3 | 50.7 | 62.1 | | 25 |
| 0.3 | 3 | 5.49 | 3.23 | 2.00 | 157 | 30.2 | 26.6 | 45.8 | 53.7 | | |
| Masked | 1 | 15.00 | 11.02 | 1.54 | 457 | 83.7 | 37.0 | 54.7 | 121.7 | 156.1 | 26 |
| Masked | 1 | 13.76 | 10.99 | 1.34 | 419 | 82.7 | 32.5 | 60.4 | 123.8 | 116.4 | |
| Masked | 2 | 33.80 | 32.43 | 1.23 | 548 | 130.6 | 33.1 | 158.5 | 108.1 | 111.3 | 698 |
| Masked | 2 | 14.17 | 11.03 | 1.21 | 433 | 85.7 | 31.7 | 50.8 | 132.2 | 129.9 | |
| Masked | 3 | 48.64 | 46.76 | 1.78 | 620 | 171.6 | 43.1 | 152.0 | 122.2 | 120.8 | 1,151 |
| Masked | 3 | 14.88 | 11.13 | 1.60 | 460 | 86.6 | 33.8 | 53.9 | 130.9 | 151.0 | |
| Plaintext | 1 | 5.98 | 3.64 | 1.94 | 167 | 37.5 | 21.9 | 47.7 | 59.2 | | 447 |
| Plaintext | 1 | 17.01 | 15.72 | 1.11 | 198 | 50.3 | 26.2 | 66.4 | 51.0 | | |
| Plaintext | 2 | 6.41 | 3.68 | 2.38 | 181 | 37.7 | 22.6 | 51.4 | 68.8 | | 476 |
| Plaintext | 2 | 15.95 | 14.54 | 1.31 | 178 | 44.6 | 23.3 | 59.2 | 47.0 | | |
| Plaintext | 3 | 13.84 | 12.63 | 1.05 | 174 | 40.4 | 22.6 | 56.2 | 51.3 | | 488 |
| Plaintext | 3 | 10.18 | 8.84 | 1.24 | 159 | 36.5 | 21.1 | 46.2 | 53.4 | | |
