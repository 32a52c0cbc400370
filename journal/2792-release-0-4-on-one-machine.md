# 2792. Release 0.4 on one machine, against release 0.3

**Both goals for a burst are missed, on the disk and without it. So are those for tiny rounds and an idle consortium.**
Each figure is the median of six bursts of 40 members with 60 MB and realistic traffic. The ratios are to release 0.3 on the same file system.

| | Burst, seconds | Ratio | Goal | Saved, s | Close-to-model, s | CPU seconds | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Disk: release 0.3 (e177f8dc) | 6.54 (6.11 to **45.76**) | | | 3.7 | 2.1 | 190 (175 to 354) | |
| Disk: 36b2ba03, masked | 14.61 (12.75 to 17.09) | **2.23** | At most 1.3 | 12.5 | 1.2 | 414 (390 to 483) | 2.18 |
| Disk: 36b2ba03, plaintext | 16.53 (7.04 to **31.82**) | **2.53** | At most 0.75 | 14.9 | 1.3 | 204 (155 to 295) | 1.08 |
| tmpfs: release 0.3 | 6.87 (5.79 to 7.79) | | | 2.3 | 3.5 | 197 (167 to 226) | |
| tmpfs: 36b2ba03, masked | 12.37 (11.80 to 12.92) | **1.80** | At most 1.3 | 10.2 | 1.0 | 379 (363 to 396) | 1.92 |
| tmpfs: 36b2ba03, plaintext | 6.17 (5.93 to 6.24) | **0.90** | At most 0.75 | 2.0 | 3.2 | 179 (172 to 181) | 0.91 |

The disk's figures are the result, because `fsync` costs nothing on a tmpfs. Both plaintext ratios are uncertain: on the disk the stalls decide it,
and on the tmpfs all six bursts lie within release 0.3's range, so 0.90 proves no gain.

## Method

One fresh virtual machine on a shared host ran nothing else: 32 AMD EPYC cores without AVX-512, 128 GiB, and ext4 on a virtual disk.
Each commit was installed with `pip install -c constraints.txt .` in its own virtual environment, and ran its own `bench`:

```sh
fedvault bench --rounds 2 --arrivals burst --json --directory /var/tmp/RUN    # the disk
fedvault bench --rounds 2 --arrivals burst --json --directory /dev/shm/RUN    # the tmpfs
python benchmarks/fixed_costs.py --aggregators members                        # 36b2ba03's script for both commits
benchmarks/peers/minio_round.py --prefix PREFIX --work-directory /var/tmp/RUN --rounds 1    # and flower_round.py
```

This sequence ran three times: release 0.3 on the disk and on the tmpfs, and its fixed costs; 36b2ba03 masked on both, and with `--privacy plaintext` on both;
MinIO; Flower; the fixed costs of 36b2ba03. Each run's data was deleted before the next. All 30 runs exited with 0, and none is left out.

## What stands in the way

**The disk causes the stalls.** None of the 18 bursts on the tmpfs stalled. On the disk, two of release 0.3 took 40 and 46 s, and four in plaintext took 14 to 32 s.
Those five runs had 382 to 1,296 core seconds of I/O wait, and the host withheld at most 9. So release 0.3 stalls too, which it did not in [2471](2471-one-machine-against-release-0-3.md).
No warm-up round stalled. That would fit a host that throttles the disk after some GB, but no experiment tested it.

**36b2ba03 waits for the disk more often.** Four of release 0.3's six bursts were as fast on the disk as on the tmpfs, and no plaintext burst was.
The masked median is 2.2 s longer on the disk. That agrees with the 2.4 s that the outbox's sync cost in [2740](2740-what-a-burst-writes.md), but this benchmark did not isolate the sync.
Here 40 members share one disk, which a consortium's members do not.

**Without the disk, a burst is bound by CPU time.** A masked burst keeps 31 of the 32 cores busy, and one in plaintext 29.
The masked goal of 8.9 s allows 286 CPU seconds, and 297 would remain without any inspector. The plaintext goal of 5.1 s allows 165 of today's 179, if no core ever idled.

| Median CPU seconds on the tmpfs | Clients | Validators | Storage nodes | Aggregators | Inspectors |
| --- | --- | --- | --- | --- | --- |
| Release 0.3 | 34 | 36 | 57 | 65 | |
| Masked | 89 | 30 | 53 | 124 | 82 |
| Plaintext | 40 | 24 | 51 | 63 | |

## MinIO and Flower

**Both are faster than every burst of fedvault.** The masked median on the disk is 4.8 times MinIO's and 3.2 times Flower's.
Each is one trusted server that sees the updates, and has no clipping, revocation or audit reads. [benchmarks/peers](../benchmarks/peers/README.md) lists the other differences.

| One round after a warm-up, in each run | Seconds | CPU seconds | I/O wait of the run |
| --- | --- | --- | --- |
| MinIO, on the disk | 3.13, 3.05, 2.99 | 35.7, 34.7, 35.2 | 94, 88, 90 |
| Its uploads | 1.79, 1.75, 1.75 | | |
| Its average, and the model's upload and downloads | 1.30, 1.27, 1.21 | | |
| Flower, which stores nothing | 4.86, 4.48, 4.55 | 26.1, 22.5, 22.8 | 0 |

## Tiny updates, and an idle consortium

These are 40 members with 9 kB and realistic traffic, with release 0.3 in plaintext and 36b2ba03 masked. Semicolons separate the runs, and the roles' figures are medians.

| | Release 0.3 | 36b2ba03 | Ratio of medians | Goal |
| --- | --- | --- | --- | --- |
| CPU s of a round with arrivals over 10 s | 91.4, 92.6; 92.8, 90.2; 82.5, 82.1 | 60.1, 62.3; 60.1, 62.2; 58.0, 62.2 | **0.67** | 0.5 |
| Its validators, storage nodes, aggregators and clients | 53, 16, 14, 7 | 31, 14, 8, 6 | | |
| Its median time to saved, s | 0.18 to 0.21 | **0.37 to 0.46** | | |
| Its close-to-model, s | 0.23 to 0.34 | 0.28 to 0.33 | | |
| CPU s of a burst | 49.2; 46.6; 48.6 | 32.4; 36.7; 39.7 | **0.76** | 0.5 |
| Its seconds | 1.70; 1.63; 1.64 | 1.16; 1.28; 1.43 | 0.78 | |
| Idle cores | 0.74; 0.72; 0.68 | 0.66; 0.56; 0.55 | **0.78** | 0.33 |
| Its validators, storage nodes and aggregators | 0.37, 0.26, 0.08 | 0.19, 0.25, **0.12** | | |
| Idle cores of the whole machine, by `/proc/stat` | 0.77; 0.72; 0.71 | 0.65; 0.56; 0.54 | 0.78 | |

The idle gain is the validators' alone. [2600](2600-where-the-fixed-costs-go.md) says where the rest of the CPU time goes.

The same command had run earlier on another such machine, three times for each of e177f8dc and 3710c0da, alternately. The output of 3710c0da's third run was not printed.

| | Release 0.3 | 3710c0da, masked | Ratio of medians |
| --- | --- | --- | --- |
| CPU s of a round with arrivals over 10 s | 95.6, 96.8; 92.0, 93.5; 86.2, 86.3 | 66.5, 64.8; 62.7, 63.6 | 0.69 |
| CPU s of a burst | 50.4; 48.9; 44.0 | 39.7; 38.6 | 0.80 |
| Idle cores | 0.73; 0.75; 0.67 | 0.74; 0.49 | 0.84 |

## Every burst

Times are in seconds, and "saved" is the members' median. The roles' columns are CPU seconds, and "CPU" includes the auditors and fronts.
I/O wait and steal time are core seconds of the whole run, with its start-up and its warm-up round.

| Series | Run | Burst | Saved | Close-to-model | CPU | Clients | Validators | Storage | Aggregators | Inspectors | Warm-up | I/O wait | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.3, disk | 1 | 6.57 | 3.22 | 2.72 | 190 | 36.3 | 32.1 | 58.7 | 61.6 | | 11.4 | 19 | 5 |
| 0.3, disk | 1 | 6.29 | 2.94 | 3.05 | 180 | 32.2 | 29.5 | 57.0 | 60.1 | | | | |
| 0.3, disk | 2 | 6.51 | 3.55 | 2.41 | 189 | 33.8 | 31.9 | 54.6 | 68.0 | | 7.4 | 1,125 | 2 |
| 0.3, disk | 2 | 40.26 | 39.13 | 0.90 | 332 | 101.7 | 45.7 | 123.9 | 52.5 | | | | |
| 0.3, disk | 3 | 6.11 | 3.92 | 1.77 | 175 | 34.5 | 30.1 | 50.7 | 59.1 | | 7.8 | 1,258 | 9 |
| 0.3, disk | 3 | 45.76 | 44.62 | 1.11 | 354 | 112.8 | 46.6 | 128.7 | 56.7 | | | | |
| Masked, disk | 1 | 14.40 | 11.72 | 1.07 | 435 | 103.5 | 36.9 | 62.8 | 138.3 | 89.8 | 16.0 | 120 | 24 |
| Masked, disk | 1 | 17.06 | 15.59 | 1.35 | 483 | 119.7 | 28.7 | 107.5 | 135.2 | 87.9 | | | |
| Masked, disk | 2 | 13.06 | 10.70 | 1.04 | 396 | 90.4 | 33.2 | 53.2 | 130.5 | 85.4 | 15.3 | 80 | 27 |
| Masked, disk | 2 | 14.81 | 13.33 | 1.40 | 423 | 105.4 | 26.3 | 69.2 | 129.7 | 89.1 | | | |
| Masked, disk | 3 | 12.75 | 10.34 | 1.03 | 390 | 92.1 | 29.8 | 53.1 | 127.2 | 84.2 | 13.2 | 190 | 5 |
| Masked, disk | 3 | 17.09 | 15.60 | 1.33 | 404 | 100.7 | 25.8 | 70.2 | 122.3 | 81.6 | | | |
| Plaintext, disk | 1 | 31.82 | 30.22 | 1.24 | 295 | 90.0 | 30.0 | 113.0 | 55.3 | | 6.6 | 1,296 | 3 |
| Plaintext, disk | 1 | 18.97 | 17.28 | 1.61 | 219 | 57.9 | 23.4 | 73.0 | 60.4 | | | | |
| Plaintext, disk | 2 | 14.09 | 12.57 | 1.41 | 189 | 47.0 | 20.5 | 60.9 | 57.0 | | 6.2 | 382 | 1 |
| Plaintext, disk | 2 | 7.04 | 5.76 | 1.19 | 155 | 36.2 | 15.9 | 45.1 | 56.5 | | | | |
| Plaintext, disk | 3 | 22.64 | 20.85 | 1.65 | 238 | 64.2 | 24.2 | 86.8 | 55.8 | | 6.0 | 715 | 0 |
| Plaintext, disk | 3 | 8.97 | 7.40 | 0.98 | 156 | 36.5 | 20.0 | 48.6 | 49.5 | | | | |
| 0.3, tmpfs | 1 | 7.79 | 3.05 | 4.16 | 226 | 36.1 | 39.3 | 75.2 | 74.2 | | 8.2 | 0 | 10 |
| 0.3, tmpfs | 1 | 7.66 | 2.97 | 3.75 | 219 | 35.0 | 38.2 | 78.2 | 66.2 | | | | |
| 0.3, tmpfs | 2 | 6.55 | 2.20 | 3.26 | 189 | 35.3 | 34.7 | 54.5 | 63.8 | | 8.0 | 0 | 12 |
| 0.3, tmpfs | 2 | 7.18 | 2.48 | 3.85 | 205 | 33.6 | 36.5 | 60.1 | 73.3 | | | | |
| 0.3, tmpfs | 3 | 5.91 | 1.79 | 3.21 | 171 | 29.9 | 29.7 | 50.8 | 60.2 | | 7.1 | 0 | 0 |
| 0.3, tmpfs | 3 | 5.79 | 2.01 | 2.95 | 167 | 29.3 | 28.9 | 49.8 | 58.3 | | | | |
| Masked, tmpfs | 1 | 11.91 | 9.85 | 0.91 | 367 | 87.7 | 28.5 | 50.4 | 119.1 | 78.1 | 14.4 | 0 | 1 |
| Masked, tmpfs | 1 | 11.80 | 9.74 | 0.94 | 363 | 85.1 | 26.7 | 60.7 | 114.8 | 73.1 | | | |
| Masked, tmpfs | 2 | 12.53 | 10.76 | 0.94 | 385 | 88.7 | 30.7 | 52.5 | 125.4 | 84.8 | 15.5 | 0 | 5 |
| Masked, tmpfs | 2 | 12.81 | 10.40 | 1.05 | 391 | 89.8 | 31.0 | 52.5 | 126.7 | 88.1 | | | |
| Masked, tmpfs | 3 | 12.21 | 10.08 | 1.00 | 373 | 89.7 | 29.2 | 50.4 | 122.2 | 79.1 | 14.5 | 0 | 4 |
| Masked, tmpfs | 3 | 12.92 | 10.32 | 1.00 | 396 | 90.7 | 31.0 | 56.1 | 128.2 | 86.8 | | | |
| Plaintext, tmpfs | 1 | 6.17 | 2.00 | 3.06 | 180 | 42.4 | 23.0 | 51.3 | 62.7 | | 8.3 | 0 | 1 |
| Plaintext, tmpfs | 1 | 6.22 | 2.03 | 3.32 | 181 | 38.9 | 24.0 | 52.0 | 65.1 | | | | |
| Plaintext, tmpfs | 2 | 5.93 | 1.90 | 3.30 | 172 | 40.1 | 22.3 | 49.3 | 59.2 | | 7.9 | 0 | 1 |
| Plaintext, tmpfs | 2 | 6.07 | 1.88 | 3.25 | 176 | 37.9 | 23.7 | 50.4 | 63.1 | | | | |
| Plaintext, tmpfs | 3 | 6.16 | 2.07 | 3.20 | 178 | 39.8 | 23.9 | 50.6 | 63.4 | | 7.1 | 0 | 3 |
| Plaintext, tmpfs | 3 | 6.24 | 2.14 | 3.06 | 181 | 39.7 | 24.6 | 51.5 | 64.2 | | | | |
