# 2004. Bursts on one machine, against release 0.3

**Both goals are missed.** Each figure is the median of six bursts of 40 members with 60 MB and realistic traffic.

| Series | Release 0.3, seconds | 43e7c501, seconds | Ratio | Goal | Ratio of CPU time |
| --- | --- | --- | --- | --- | --- |
| A: masked | 6.47 (5.71 to 9.24) | 15.99 (15.36 to 17.23) | **2.47** | At most 1.3 | 2.87 |
| B: plaintext | 7.10 (6.35 to 21.48) | 10.51 (6.39 to 14.70) | **1.48** | At most 0.75 | 0.97 |
| C: plaintext, data in tmpfs | 6.09 (5.79 to 7.66) | 6.15 (5.31 to 6.35) | 1.01 | | 1.01 |

The disk stalled under both commits in B, and the ranges overlap, so 1.48 is uncertain. C was added afterwards to remove
the disk. It is no headline figure, because `fsync` costs nothing there.

## Method

Release 0.3 is e177f8dc, with its defaults. Each commit was built with `make install` and ran its own `bench`:

```sh
fedvault bench --rounds 2 --json --directory /var/tmp/RUN                     # B, and release 0.3 in A
fedvault bench --rounds 2 --privacy masked --json --directory /var/tmp/RUN    # 43e7c501 in A
fedvault bench --rounds 2 --arrivals burst --json --directory /dev/shm/RUN    # C
```

Each series had a fresh virtual machine that ran nothing else, on a shared host: 32 AMD EPYC cores and 128 GiB. Those of A and B
had VAES, no AVX-512, and ext4 on a virtual disk. The commits alternated three times, 0.3 first, and each run's data was deleted
before the next. All 18 runs passed their checks, and none is left out. Masked rounds had 40 aggregators and 3 inspectors,
and plaintext rounds 5 aggregators. In A and B, a shell loop read `/proc/stat` ten times a second.
The drivers differ in one call: that of 43e7c501 submits with `parent=`, as users do, and that of 0.3 with a round number.
The difference in the CPU time of the clients includes whatever that costs.

## What stands in the way

| Median CPU seconds of a burst | A, 0.3 | A, masked | Difference | C, 0.3 | C, plaintext | Difference |
| --- | --- | --- | --- | --- | --- | --- |
| Inspectors | | 167 | +167 | | | |
| Aggregators | 55 | 142 | +87 | 62 | 61 | -1 |
| Members' clients | 35 | 83 | +47 | 32 | 38 | +7 |
| Storage nodes | 55 | 62 | +8 | 52 | 51 | -1 |
| Validators | 28 | 35 | +8 | 31 | 26 | -5 |
| All, with the auditors | 172 | 493 | +322 | 177 | 178 | +1 |

**A masked burst is bound by CPU time.** 493 CPU seconds take 15.4 s on 32 cores, and the cores were idle or waited for I/O during
less than 4% of each burst. The goal of 8.4 s allows 269 CPU seconds, so 224 must go. Without any inspector, 326 would remain, which is 1.6 times
0.3's burst. So the aggregators or clients must become cheaper too.

- Masks add 322 CPU seconds, where the prototype's figures predicted 130.
- An inspector takes 1.4 CPU seconds for each update, against 0.46 for the kernel alone in [2001](2001-masking-kernels.md).
  That was another CPU, and one busy core instead of 32. No profile was taken, so the cause of the factor 3 is not known.
- A masked burst makes 136,000 to 140,000 requests, against 69,000 to 77,000.
- The time passes before the close: the median update is saved after 11.4 s instead of 3.5, while close-to-model takes 1.2 s instead of 1.9.

**A plaintext burst needs as much CPU time as in 0.3.** The validators save about what the clients add, and the aggregators and storage
nodes, which take 63%, are unchanged. In C, 178 CPU seconds take 5.5 s on 32 cores. The goal of 4.6 s allows 146.

**The slow plaintext bursts waited for the disk,** which [1690](1690-checks-of-the-last-fixes.md) suspected. In A and B, every plaintext burst of either
commit over 8 s had at least 61 core seconds of I/O wait, and every other one at most 20. No burst in tmpfs took over 7.7 s.
In B, five bursts of 43e7c501 and two of 0.3 were slow. Six bursts do not show whether 43e7c501 is more sensitive. One lead: its clients' stage
"reading the ledger" took a median of 0.6 to 5.7 s on the disk and 0.6 to 0.7 s in tmpfs, while 0.3 waited only in "sending shards to the storage nodes".

## Every burst

Times are in seconds, and "saved" is the members' median. The roles' columns are CPU seconds, and I/O wait is in core seconds.
In the second burst of B's first plaintext run, the host also withheld 78 core seconds, against at most 7 in the other bursts of A and B.

| Series | Run | Burst | Saved | Close-to-model | CPU | Clients | Validators | Storage | Aggregators | Inspectors | Auditors | I/O wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A, 0.3 | 1 | 6.92 | 3.02 | 3.63 | 198 | 36.8 | 33.6 | 63.7 | 62.7 |  | 1.3 | 3 |
| A, 0.3 | 1 | 9.24 | 7.88 | 1.25 | 221 | 44.0 | 27.9 | 91.3 | 54.5 |  | 3.6 | 61 |
| A, 0.3 | 2 | 5.71 | 3.31 | 2.02 | 156 | 31.3 | 27.7 | 45.9 | 50.9 |  | 0.5 | 13 |
| A, 0.3 | 2 | 6.01 | 3.12 | 2.48 | 165 | 29.1 | 27.3 | 48.7 | 57.6 |  | 1.9 | 11 |
| A, 0.3 | 3 | 5.80 | 3.72 | 1.71 | 166 | 33.8 | 29.0 | 48.2 | 54.7 |  | 0.7 | 7 |
| A, 0.3 | 3 | 8.26 | 7.19 | 1.03 | 177 | 37.1 | 26.1 | 60.3 | 50.4 |  | 2.7 | 77 |
| A, masked | 1 | 16.12 | 11.91 | 1.10 | 499 | 87.9 | 37.3 | 63.2 | 138.3 | 167.9 | 4.0 | 0 |
| A, masked | 1 | 15.36 | 11.18 | 0.99 | 472 | 85.3 | 32.1 | 59.4 | 133.4 | 158.2 | 3.7 | 1 |
| A, masked | 2 | 15.59 | 11.35 | 1.16 | 483 | 77.7 | 35.3 | 58.7 | 142.7 | 165.1 | 3.2 | 1 |
| A, masked | 2 | 17.23 | 12.43 | 1.24 | 530 | 83.4 | 35.3 | 66.7 | 155.5 | 183.7 | 5.0 | 2 |
| A, masked | 3 | 16.38 | 11.49 | 1.20 | 505 | 81.8 | 35.7 | 62.5 | 147.0 | 175.0 | 3.3 | 1 |
| A, masked | 3 | 15.86 | 11.16 | 1.27 | 487 | 80.0 | 34.0 | 62.0 | 140.3 | 166.9 | 3.8 | 3 |
| B, 0.3 | 1 | 7.08 | 3.06 | 3.55 | 205 | 37.8 | 35.6 | 65.0 | 65.5 |  | 1.3 | 3 |
| B, 0.3 | 1 | 6.35 | 2.95 | 3.02 | 182 | 33.7 | 31.3 | 55.5 | 59.5 |  | 2.0 | 3 |
| B, 0.3 | 2 | 7.11 | 3.71 | 2.68 | 199 | 36.5 | 32.2 | 57.5 | 72.0 |  | 1.0 | 9 |
| B, 0.3 | 2 | 19.55 | 18.28 | 1.23 | 254 | 64.0 | 34.1 | 94.6 | 55.8 |  | 5.9 | 354 |
| B, 0.3 | 3 | 6.92 | 3.93 | 2.32 | 200 | 36.2 | 33.5 | 56.7 | 73.2 |  | 0.8 | 6 |
| B, 0.3 | 3 | 21.48 | 20.24 | 1.20 | 252 | 65.4 | 35.5 | 92.7 | 52.5 |  | 5.7 | 418 |
| B, plaintext | 1 | 14.70 | 13.10 | 0.99 | 210 | 47.8 | 27.7 | 70.7 | 60.0 |  | 3.5 | 251 |
| B, plaintext | 1 | 14.64 | 11.58 | 2.01 | 278 | 61.2 | 34.8 | 102.8 | 72.7 |  | 6.1 | 118 |
| B, plaintext | 2 | 10.88 | 9.27 | 1.19 | 202 | 43.2 | 27.6 | 63.0 | 65.8 |  | 2.3 | 131 |
| B, plaintext | 2 | 10.14 | 8.70 | 0.97 | 192 | 39.3 | 25.0 | 59.5 | 64.1 |  | 3.7 | 124 |
| B, plaintext | 3 | 6.39 | 5.11 | 1.19 | 175 | 37.5 | 24.4 | 50.0 | 62.0 |  | 0.6 | 20 |
| B, plaintext | 3 | 8.34 | 6.86 | 1.18 | 179 | 38.4 | 24.7 | 52.8 | 60.2 |  | 2.8 | 77 |
| C, 0.3 | 1 | 7.26 | 2.78 | 3.39 | 212 | 34.2 | 36.1 | 77.6 | 62.8 |  | 1.3 |  |
| C, 0.3 | 1 | 7.66 | 2.69 | 3.34 | 218 | 32.6 | 35.5 | 79.1 | 69.2 |  | 1.8 |  |
| C, 0.3 | 2 | 6.20 | 2.17 | 3.30 | 180 | 32.5 | 31.3 | 52.1 | 63.7 |  | 0.6 |  |
| C, 0.3 | 2 | 5.79 | 2.06 | 3.12 | 169 | 30.1 | 30.3 | 49.8 | 57.9 |  | 0.6 |  |
| C, 0.3 | 3 | 5.82 | 2.16 | 2.85 | 170 | 30.7 | 29.9 | 49.2 | 59.8 |  | 0.5 |  |
| C, 0.3 | 3 | 5.98 | 2.14 | 3.29 | 173 | 30.0 | 31.0 | 51.4 | 60.2 |  | 0.6 |  |
| C, plaintext | 1 | 6.35 | 2.06 | 3.42 | 185 | 42.4 | 25.7 | 52.4 | 64.1 |  | 0.6 |  |
| C, plaintext | 1 | 6.20 | 2.20 | 2.91 | 180 | 38.5 | 26.0 | 54.9 | 59.9 |  | 0.7 |  |
| C, plaintext | 2 | 5.54 | 2.05 | 2.71 | 162 | 38.5 | 24.0 | 46.8 | 52.7 |  | 0.5 |  |
| C, plaintext | 2 | 5.31 | 2.00 | 2.46 | 154 | 35.2 | 23.1 | 44.6 | 50.9 |  | 0.4 |  |
| C, plaintext | 3 | 6.13 | 2.07 | 2.97 | 178 | 37.9 | 27.7 | 50.5 | 61.7 |  | 0.6 |  |
| C, plaintext | 3 | 6.16 | 2.06 | 3.25 | 177 | 37.1 | 26.0 | 51.5 | 61.8 |  | 0.7 |  |

## Every round with uneven arrivals

The arrivals are spread over 6 s. A masked round needs about 16 s of all cores, so its updates queue as in a burst. Each run has two consecutive values.

| Series | Close-to-model, seconds | Saved, seconds | CPU seconds |
| --- | --- | --- | --- |
| A, 0.3 | 2.90, 1.78, 1.25, 1.37, 1.57, 1.34 | 1.49, 1.24, 3.51, 1.17, 1.20, 1.26 | 270, 231, 193, 217, 224, 230 |
| A, masked | 1.19, 1.13, 1.22, 1.17, 1.18, 1.30 | 10.06, 7.93, 9.28, 8.04, 8.90, 6.93 | 524, 497, 532, 515, 502, 484 |
| B, 0.3 | 2.73, 1.74, 1.14, 1.11, 1.13, 1.04 | 1.67, 1.38, 4.80, 1.37, 6.28, 6.16 | 282, 259, 239, 253, 202, 234 |
| B, plaintext | 2.96, 1.98, 1.04, 1.09, 0.92, 1.70 | 1.85, 14.79, 2.76, 1.88, 1.87, 1.84 | 253, 287, 224, 219, 211, 225 |

## Release 0.3 against release 0.2

`docs/performance.md` had this comparison until the one above replaced it. It was not measured again.

These are three alternating runs of `fedvault bench --rounds 2` for each commit, on an idle 32-core AMD EPYC virtual
machine, over loopback. Uneven arrivals are spread over 6 s.

| Seconds, in each run | Release 0.2 (bc2ea0d) | d165b5c |
| --- | --- | --- |
| Burst | 6.7, 6.0, 7.3 | **26.5**, 6.5, 5.9 |
| Time to saved in a burst | 1.8, 2.2, 4.9 | **24.5**, 3.5, 3.6 |
| Close-to-model with uneven arrivals | 2.7, 1.8, 2.6 | 2.0, 1.8, 2.0 |
| Time to saved with uneven arrivals | 0.54, 0.58, 0.60 | **1.5, 1.6, 1.4** |
| CPU time of such a round | 194, 174, 181 | **259, 248, 244** |

So where all members share one machine, an update is saved about 1 s later, and a round takes 1.3 to 1.4 times the
CPU time. One burst took 47 s. Such [slow bursts](1690-checks-of-the-last-fixes.md) recur on that machine,
perhaps because of its disk.

## The masked demo

`fedvault demo` with 40 masked members passed in 135 s on 32 cores, and the machine's used memory rose by 33 GB. On 2 cores it rose by 31 GB, and the
first round had not ended when the run was interrupted after 470 s. So `make demo` without arguments stays in plaintext until that fits in 24 GB.
