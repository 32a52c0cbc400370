# Loopback rounds are bound by the aggregator's one process

## Problem

The goals are a close-to-model time 2 times shorter than MinIO's, and a burst 1.5 times shorter. **Both are missed, and loopback is slower than before the
partitioned round.** `fedvault bench --traffic plain --rounds 2 --spread-seconds 5` and `benchmarks/peers/minio_round.py --rounds 3` ran in turn, three
times, on 32 cores with AVX2. Medians and ranges:

| 40 members | Burst, s | Close-to-model, s | CPU s of a burst | Of which aggregators |
| --- | --- | --- | --- | --- |
| MinIO | 2.90 (2.80 to 2.95) | 1.19 (1.14 to 1.26) | 34 | |
| Whole updates, in worker processes (aa20d69) | 4.02 (3.83 to 4.24) | 0.66 (0.59 to 0.72) | 76 | 26 |
| Partitions, in one process (8a7b3fd) | 8.66 (8.43 to 8.96) | 3.87 (3.60 to 4.18) | 112 | 49 |
| The same with `--aggregator-machines 4` | 5.26 (4.84 to 10.98) | 1.10 (1.02 to 1.22) | 135 | 64 |

Every update of a burst is saved after 1.8 s, and the decision follows 6 s later. In that round each aggregator uses 10 CPU seconds, or 1.2 cores, for
2.4 GB. Arrivals over 5 s also exceed that rate, so most of close-to-model is the backlog. From the decision to the last member takes 0.7 s.

| One thread, on another machine | CPU s for each GB |
| --- | --- |
| Verify the chunks | 0.36 |
| Check the parity, decrypt, hash the slice | 0.93 |
| Measure | 0.50 |
| Add | 0.65 |
| 200 `Geometry` objects for each update | 0.02 |

I expected Python's work for each request to matter. At 7 members, `Scheduler.poll` had 5% of the 177 samples that held the interpreter lock.

## Attempts

Bursts of 12 members, with the variants alternating in one cluster (commit 586fe81). Medians of at least three rounds; the last two columns are for one aggregator.

| Variant | Burst, s | CPU s | Voluntary context switches |
| --- | --- | --- | --- |
| 2 threads | 3.39 (3.01 to 4.12) | 4.0 | 28,000 |
| `SSL_read` keeps the lock | 3.96 (3.66 to 4.04) | 4.5 | 38,000 |
| The same with 1 thread; with 4 | 3.89; 4.61 | 3.9; 5.3 | 13,000; 52,000 |
| The same with 2, which also verify the chunks | 4.92 (4.88 to 6.06) | 5.5 | 40,000 |
| 2 threads on disjoint sets of cores; 4 | 3.51; 3.91 | 4.2; 4.6 | 29,000; 39,000 |
| No worker thread | 2.66 (2.56 to 3.11) | 2.3 | 41 |

My first guess was that the event loop waits because CFFI releases the lock for each TLS record. Keeping it caused more switches, not fewer.
My second was that the kernel runs the threads on one core, but pinning changed nothing. Each switch costs about 60 microseconds of CPU time here, and
that exceeds what the threads gain.

Computing the model on the event loop would delay its messages, so commit 7e3888a moves only decoding and summing there. Three alternating runs of
`fedvault bench --members 12 --network equal --scale 1 --arrivals uneven --spread-seconds 9 --rounds 2`, on a heavily contended host:

| | Close-to-model, s | The aggregators' CPU s |
| --- | --- | --- |
| Threads (7c442b8) | 1.97 (1.72 to 2.43) | 30 (27 to 37) |
| Event loop (7e3888a) | 1.61 (1.36 to 2.32) | 27 (24 to 28) |

The ranges overlap. Of its three runs with 40 members on loopback, two exceeded their time limit of about 85 s, and one had a burst of 10.3 s.
I had no baseline for those on that host.

## Decision

No variant is adopted: the only promising one lacks a measurement at 40 members on a quiet host. None could meet the goals. A burst of 1.93 s allows
62 CPU seconds on 32 cores, and members, validators and storage nodes use 63 without any aggregator. On loopback, use `--aggregator-machines 4`.
